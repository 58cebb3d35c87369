"""Chooses the witnesses of a version, and routes the certification wave to them."""

from collections.abc import Iterable, Iterator, Mapping, Sequence

from meshfl.archive.wire.messages import Certification, PolledDevice
from meshfl.archive.wire.reports import Witness
from meshfl.protocol.locations import list_domains, select_locations
from meshfl.protocol.records import WITNESS_COUNT
from meshfl.protocol.tree_view import Children


def select_witnesses(witnesses: Iterable[Witness]) -> tuple[Witness, ...]:
    """Keep WITNESS_COUNT members, and the non-members that add failure domains or nodes.

    The result does not depend on the order of the replies, so few devices ever become witnesses.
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


def merge_witnesses(known: tuple[str, ...], announced: tuple[str, ...]) -> tuple[str, ...]:
    """Return the union of two lists of one version's witnesses.

    The union has no limit: disks that dropped different witnesses would never have equal digests.
    """
    return known if set(announced).issubset(known) else tuple(sorted({*known, *announced}))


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


def select_polled_devices(
    devices: Sequence[PolledDevice], requested_ids: Iterable[str]
) -> tuple[PolledDevice, ...]:
    """Keep the requested devices, and enough candidates to complete any list of witnesses."""
    candidates = _rank_candidates(devices)
    kept_ids = {candidates[key].device_id for key in select_locations(candidates, WITNESS_COUNT)}
    kept_ids.update(requested_ids)
    return tuple(device for device in devices if device.device_id in kept_ids)


def select_successors(
    running: Sequence[PolledDevice], devices: Iterable[PolledDevice]
) -> list[str]:
    """Return the `devices` that add the failure domains or nodes which the `running` ones lack."""
    candidates, locations = _rank_candidates(devices), [device.location for device in running]
    selected = select_locations((*locations, *candidates), WITNESS_COUNT)
    return [candidates[location].device_id for location in selected if location not in locations]


def _rank_candidates(devices: Iterable[PolledDevice]) -> dict[int, PolledDevice]:
    """Return the best device by location, best first. Every poll reaches the holders."""
    candidates: dict[int, PolledDevice] = {}
    for device in sorted(devices, key=lambda device: (not device.is_holder, device.device_id)):
        candidates.setdefault(device.location, device)
    return candidates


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
            device_ids = {device_id for _, device_id in witnesses + others}
            indexes = {key: index for key, index in request.indexes.items() if key in device_ids}
            yield child, Certification(request.header, witnesses, others, indexes)
