"""The operator's changes to border links. Both regions of a link sign their own end of it."""

from collections import defaultdict, deque
from collections.abc import Callable, Container, Iterable
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.change_signing import issue_change
from meshfl.admin.fleet_index import FleetIndex
from meshfl.admin.regional_changes import RegionalChanges
from meshfl.admin.registry import NodeRecord, OperatorState, Registry
from meshfl.client.regions import describe_regions
from meshfl.errors import InputError
from meshfl.node.changes import BorderChange
from meshfl.protocol.borders import BorderLink


class BorderEnd(NamedTuple):
    region: str
    device_id: str


def list_border_links(registry: Registry, devices: Container[int]) -> list[BorderLink]:
    """Return the present border links of the indexes `devices`."""
    decoder = msgpack.Decoder(list[BorderLink])
    initial = (link for r in registry.nodes for link in decoder.decode(r.initial_border_links))
    return registry.build_change_log().borders.list_links(initial, devices)


def change_border_links(
    changes: RegionalChanges, pairs: Iterable[tuple[BorderEnd, BorderEnd]], *, is_added: bool
) -> None:
    directed_pairs = [ends for pair in pairs for ends in (pair, pair[::-1])]
    states = changes.open_regions({own.region for own, _ in directed_pairs})
    fleets = {name: FleetIndex(state.registry) for name, state in states.items()}
    links: dict[str, dict[BorderLink, tuple[str, str]]] = defaultdict(dict)
    addresses: dict[str, dict[str, str]] = defaultdict(dict)
    for own, foreign in directed_pairs:
        neighbor = fleets[foreign.region].find_device(foreign.device_id)
        entry = fleets[foreign.region].hosts[neighbor].entry
        index = fleets[own.region].find_device(own.device_id)
        link = BorderLink(index, foreign.region, neighbor, entry.name)
        links[own.region][link] = own.device_id, foreign.device_id
        addresses[own.region][entry.name] = entry.mesh_address
    changed = {}
    for name, requested in links.items():
        present = set(list_border_links(states[name].registry, {k.device for k in requested}))
        # A discarded change may have left a link with one end, which this completes.
        changed[name] = [link for link in requested if (link in present) != is_added]
    if directed_pairs and not any(changed.values()):
        first, second = (end.device_id for end in directed_pairs[0])
        raise InputError(f"{first!r} and {second!r} are {'already' if is_added else 'not'} linked")
    for name, region_links in changed.items():
        if region_links and is_added:
            _issue_border_change(states[name], BorderChange(0, region_links, [], addresses[name]))
        elif region_links:
            _issue_border_change(states[name], BorderChange(0, [], region_links))


def announce_revocations(
    changes: RegionalChanges, state: OperatorState, indexes: Container[int]
) -> list[str]:
    """Make the adjacent regions drop their links to revoked devices, and refuse emptied nodes.

    Return the names of those regions.
    """
    if not state.registry.region.name:
        return []
    hosts, serial = state.registry.map_device_hosts(), state.registry.last_serial
    groups = _group_by_region(list_border_links(state.registry, indexes))
    for name, links in groups.items():
        entries = [hosts[link.device].entry for link in links]
        removed = [
            BorderLink(link.neighbor, state.registry.region.name, link.device, entry.name)
            for link, entry in zip(links, entries, strict=True)
        ]
        serials = {entry.name: serial for entry in entries if not entry.device_count}
        _issue_border_change(changes.open_region(name), BorderChange(0, [], removed, {}, serials))
    return list(groups)


def list_adjacent_regions(registry: Registry) -> set[str]:
    devices = {index for index, device_id in enumerate(registry.device_ids) if device_id}
    return {link.region for link in list_border_links(registry, devices)}


def find_separated_regions(
    starts: Iterable[str], targets: Iterable[str], list_adjacent: Callable[[str], set[str]]
) -> list[str]:
    """Return the regions of `targets` to which no border links lead from any of `starts`."""
    reached, missing = set(starts), set(targets)
    pending = deque(reached)
    while pending and not missing <= reached:
        adjacent_regions = list_adjacent(pending.popleft())
        pending.extend(adjacent_regions - reached)
        reached |= adjacent_regions
    return sorted(missing - reached)


def check_region_routes(changes: RegionalChanges, start: str, targets: Iterable[str]) -> None:
    """Raise InputError unless border links still lead from the region `start` to `targets`."""
    if names := find_separated_regions(
        [start], targets, lambda name: list_adjacent_regions(changes.get_registry(name))
    ):
        raise InputError(
            f"this would leave no route between the region {start!r} and the "
            f"{describe_regions(names)}, so nothing was changed; each side would need its own "
            "gateway; add a route with `meshfl link add`, or pass --force to ignore this warning"
        )


def announce_replacement(
    changes: RegionalChanges, state: OperatorState, record: NodeRecord
) -> None:
    """Make the adjacent regions refuse the node's earlier keys, and dial its present address."""
    indexes, entry = {*range(*record.initial_devices), *record.enrolled_devices}, record.entry
    change = BorderChange(0, [], [], {entry.name: entry.mesh_address}, {entry.name: record.serial})
    links = list_border_links(state.registry, indexes) if state.registry.region.name else []
    for name in _group_by_region(links):
        _issue_border_change(changes.open_region(name), change)


def _group_by_region(links: Iterable[BorderLink]) -> dict[str, list[BorderLink]]:
    groups = defaultdict(list)
    for link in links:
        groups[link.region].append(link)
    return groups


def _issue_border_change(state: OperatorState, change: BorderChange) -> None:
    issue_change(state, lambda sequence: replace(change, sequence=sequence))
    state.save_registry()
