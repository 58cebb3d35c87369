"""Chooses a version's holders among the devices that have stored it."""

from collections.abc import Iterable, Sequence

from meshfl.archive.wire.reports import VersionHolder
from meshfl.protocol.locations import list_domains, select_locations
from meshfl.protocol.records import HOLDER_COUNT


def select_holders(holders: Iterable[VersionHolder]) -> tuple[VersionHolder, ...]:
    """Keep HOLDER_COUNT members, and the non-members that add failure domains or nodes.

    The result does not depend on the order of the replies, so most records repeat their holders.
    """
    distinct = dict.fromkeys(sorted(holders, key=lambda h: (not h.is_member, h.device_id)))
    by_location: dict[int, VersionHolder] = {}
    for holder in distinct:
        by_location.setdefault(holder.location, holder)
    selected = [by_location[location] for location in select_locations(by_location, HOLDER_COUNT)]
    members = [holder for holder in selected if holder.is_member]
    members += [h for h in (*by_location.values(), *distinct) if h.is_member]
    members = list(dict.fromkeys(members))
    return (*members[:HOLDER_COUNT], *(h for h in selected if not h.is_member))


def has_enough_holders(
    holders: Sequence[VersionHolder], available_locations: Sequence[int]
) -> bool:
    """Return whether `holders` span as many domains and nodes as `available_locations` allow."""
    member_count = len({holder.device_id for holder in holders if holder.is_member})
    locations = {holder.location for holder in holders}
    required = select_locations(available_locations, HOLDER_COUNT)
    return (
        member_count >= HOLDER_COUNT
        and len(locations) >= len(required)
        and len(list_domains(locations)) >= len(list_domains(required))
    )
