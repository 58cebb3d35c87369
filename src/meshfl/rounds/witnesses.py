"""Chooses the witnesses of a version, and routes the certification wave to them."""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from meshfl.protocol.answers import Witness
from meshfl.protocol.records import WITNESS_COUNT
from meshfl.protocol.round_messages import Certification
from meshfl.protocol.tree_view import Children

# Each certification names up to 5 witnesses, so this holds at least 6 of one version.
MAX_LISTED_WITNESS_COUNT = 32


def select_witnesses(witnesses: Iterable[Witness]) -> tuple[Witness, ...]:
    """Keep WITNESS_COUNT members in as many domains as possible, and non-members to add domains.

    The result does not depend on the order of the replies, so few devices ever become witnesses.
    """
    distinct = dict.fromkeys(sorted(witnesses, key=lambda w: (not w.is_member, w.device_id)))
    by_domain: dict[int, Witness] = {}
    for witness in distinct:
        by_domain.setdefault(witness.failure_domain, witness)
    selected = list(by_domain.values())[:WITNESS_COUNT]
    members = [witness for witness in selected if witness.is_member]
    members += [witness for witness in distinct if witness.is_member and witness not in members]
    return (*members[:WITNESS_COUNT], *(w for w in selected if not w.is_member))


def merge_witnesses(known: tuple[str, ...], announced: tuple[str, ...]) -> tuple[str, ...]:
    """Return the union of two lists of one version's witnesses. Past the limit, drop the oldest."""
    if set(announced).issubset(known):
        return known
    others = (device_id for device_id in known if device_id not in announced)
    return (*others, *announced)[-MAX_LISTED_WITNESS_COUNT:]


def has_enough_witnesses(witnesses: Sequence[Witness], available_domain_count: int) -> bool:
    member_count = len({witness.device_id for witness in witnesses if witness.is_member})
    domain_count = len({witness.failure_domain for witness in witnesses})
    required_domain_count = min(WITNESS_COUNT, available_domain_count)
    return member_count >= WITNESS_COUNT and domain_count >= required_domain_count


def route_certification(
    request: Certification, children: Children, holder_children: Mapping[str, int]
) -> Iterator[tuple[int, Certification]]:
    """Yield each child's part of `request`. `holder_children` maps identifiers to children."""
    for child in reversed(list(children)):
        witnesses = tuple(
            pair for pair in request.witnesses if holder_children.get(pair[1]) == child
        )
        if witnesses:
            cluster_indexes = dict(witnesses)
            others = tuple(
                pair
                for pair in request.witnesses + request.other_witnesses
                if pair[0] in cluster_indexes and pair not in witnesses
            )
            yield child, Certification(request.header, witnesses, others)
