"""Chooses a version's holders among the devices that have stored it."""

from collections.abc import Iterable, Sequence

from meshfl.archive.wire.reports import Witness
from meshfl.protocol.locations import list_domains, select_locations
from meshfl.protocol.records import WITNESS_COUNT


def select_witnesses(witnesses: Iterable[Witness]) -> tuple[Witness, ...]:
    """Keep WITNESS_COUNT members, and the non-members that add failure domains or nodes.

    The result does not depend on the order of the replies, so most records repeat their holders.
    """
    distinct = dict.fromkeys(sorted(witnesses, key=lambda w: (not w.is_member, w.device_id)))
    by_location: dict[int, Witness] = {}
    for witness in distinct:
        by_location.setdefault(witness.location, witness)
    selected = [by_location[location] for location in select_locations(by_location, WITNESS_COUNT)]
    members = [witness for witness in selected if witness.is_member]
    members += [w for w in (*by_location.values(), *distinct) if w.is_member]
    members = list(dict.fromkeys(members))
    return (*members[:WITNESS_COUNT], *(w for w in selected if not w.is_member))


def has_enough_witnesses(witnesses: Sequence[Witness], available_locations: Sequence[int]) -> bool:
    """Return whether `witnesses` span as many domains and nodes as `available_locations` allow."""
    member_count = len({witness.device_id for witness in witnesses if witness.is_member})
    locations = {witness.location for witness in witnesses}
    required = select_locations(available_locations, WITNESS_COUNT)
    return (
        member_count >= WITNESS_COUNT
        and len(locations) >= len(required)
        and len(list_domains(locations)) >= len(list_domains(required))
    )
