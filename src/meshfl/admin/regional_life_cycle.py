"""Routes enrollments, replacements, revocations and link changes to the regions of their devices.

A device's region is fixed, and logs never merge: a link between two regions is a border link. The
exception is an island that has always been too small for a version. It joins the linked region.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Mapping, Sequence, Set
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec import msgpack

from meshfl.admin import enrollment, link_changes, revocation
from meshfl.admin.borders import (
    BorderEnd,
    align_borders,
    announce_revoked_regions,
    change_border_links,
    check_region_routes,
    list_border_links,
    list_linked_regions,
    list_unaligned_regions,
)
from meshfl.admin.enrollment import NewDevice
from meshfl.admin.enrollment_bodies import list_single_changes
from meshfl.admin.fleet_index import FleetIndex
from meshfl.admin.mesh_graph import build_mesh_graph, iterate_specs
from meshfl.admin.regional_changes import RegionalChanges
from meshfl.admin.registry import OperatorState, Registry
from meshfl.client.regions import describe_regions
from meshfl.client.status import format_names
from meshfl.errors import FieldError, InputError
from meshfl.node.changes import Enrollment, LinkChange
from meshfl.node.config import NodeEntry, is_provisioned, read_node_list
from meshfl.protocol.records import HOLDER_COUNT
from meshfl.protocol.settings import DeviceSpec
from meshfl.readings.identifiers import map_spellings, normalize_identifier

# Each node's files list all regions, and the count of regions fixes their blocks of node numbers.
_NEW_REGION_ADVICE = (
    "only `meshfl init` creates regions, so nothing was changed; enroll these devices in an "
    "existing region, or give them a fleet of their own"
)


class LinkOutcome(NamedTuple):
    # The regions of the two devices, after the change.
    regions: tuple[str, str]
    # By identifier, the new node of each device that has changed its region.
    moved_devices: dict[str, NodeEntry]


def find_reusable_identifiers(changes: RegionalChanges) -> set[str]:
    """Return the revoked identifiers of all regions that no present device has."""
    identifiers: set[str] = set()
    for name in changes.region_names:
        if None in changes.list_device_ids(name):
            identifiers |= FleetIndex(changes.get_registry(name)).find_reusable_identifiers()
    return identifiers


def enroll_devices(
    changes: RegionalChanges, devices: Sequence[NewDevice], api_port: int | None = None
) -> list[NodeEntry]:
    """Return the entry of each device's node. A neighbor in another region gets a border link."""
    if not any(changes.region_names):
        # `init` leaves the only region unnamed, whatever the column `region` says.
        names = list(dict.fromkeys(normalize_identifier(d.region) for d in devices if d.region))
        if len(names) > 1:
            message = f"the file names {describe_regions(names[:2])}, but the fleet has only one"
            raise FieldError(f"{message}; {_NEW_REGION_ADVICE}", "region", names[1])
        return enrollment.enroll_devices(changes.open_region(""), devices, api_port)
    regions = _choose_regions(changes, devices)
    new_devices: dict[str, list[NewDevice]] = defaultdict(list)
    pairs = []
    for device in devices:
        own = BorderEnd(regions[device.device_id], device.device_id)
        ends = [BorderEnd(regions.get(key, own.region), key) for key in device.neighbor_ids]
        pairs += [(own, end) for end in ends if end.region != own.region]
        neighbor_ids = [end.device_id for end in ends if end.region == own.region]
        new_devices[own.region].append(device._replace(neighbor_ids=neighbor_ids))
    has_new_node = any(device.node_name is None for device in devices)
    entries: dict[str, NodeEntry] = {}
    for name, state in changes.open_regions(new_devices).items():
        group = new_devices[name]
        uses_port = not has_new_node or any(device.node_name is None for device in group)
        region_entries = enrollment.enroll_devices(state, group, api_port if uses_port else None)
        entries.update(zip((device.device_id for device in group), region_entries, strict=True))
    change_border_links(changes, pairs, is_added=True)
    return [entries[device.device_id] for device in devices]


def replace_device(
    changes: RegionalChanges,
    device_id: str,
    *,
    whole_node: bool = False,
    address: str | None = None,
    api_port: int | None = None,
) -> NodeEntry | None:
    state = changes.open_device_region(device_id)
    entry = enrollment.replace_device(
        state, device_id, whole_node=whole_node, address=address, api_port=api_port
    )
    if entry is not None:
        record = FleetIndex(state.registry).find_node(entry.name)
        indexes = {*range(*record.initial_devices), *record.enrolled_devices}
        align_borders(changes, list_linked_regions(state.registry, indexes))
    return entry


def revoke_devices(
    changes: RegionalChanges, device_ids: Sequence[str], *, force: bool = False
) -> dict[str, tuple[int, list[NodeEntry]]]:
    """Return, by region, the number of revoked devices and the entries of their nodes."""
    groups, results, revoked = changes.group_devices(device_ids), {}, {}
    states = changes.open_regions(groups)
    for name, state in states.items():
        revoked[name] = set(map(FleetIndex(state.registry).find_device, groups[name]))
        entries = revocation.revoke_devices(state, groups[name], force=force)
        results[name] = len(revoked[name]), entries
    linked = {name: list_linked_regions(states[name].registry, revoked[name]) for name in states}
    align_borders(changes, sorted(set().union(*linked.values())))
    if not force:
        for name, adjacent_regions in linked.items():
            check_region_routes(changes, name, adjacent_regions)
    if not all(state.entries for state in states.values()):
        announce_revoked_regions(changes)
    return results


def repeat_revocation(changes: RegionalChanges, device_ids: Sequence[str]) -> list[str]:
    """If all `device_ids` are revoked, require their delivery, and return their regions."""
    groups = changes.group_devices(device_ids)
    if any(
        not set(groups[name]).isdisjoint(state.registry.device_ids)
        for name, state in changes.open_regions(groups).items()
    ) or not (device_ids and set(device_ids) <= find_reusable_identifiers(changes)):
        return []
    fleets = {name: FleetIndex(changes.get_registry(name)) for name in changes.region_names}
    if any(key in fleet.devices for fleet in fleets.values() for key in device_ids):
        return []
    names = [name for name, fleet in fleets.items() if any(map(fleet.is_revoked, device_ids))]
    changes.required_names.update(changes.open_regions(names))
    align_borders(changes, list_unaligned_regions(changes))
    # These include the adjacent regions that have missed their part.
    changes.required_names.update(n for n, c in changes.changes.items() if not c.is_published)
    return names


def change_link(
    changes: RegionalChanges, device_ids: tuple[str, str], *, is_added: bool, force: bool = False
) -> LinkOutcome:
    states = list(map(changes.open_device_region, device_ids))
    first, second = (
        BorderEnd(state.registry.region.name, device_id)
        for state, device_id in zip(states, device_ids, strict=True)
    )
    if first.region == second.region:
        link_changes.change_link(states[0], device_ids, is_added=is_added, force=force)
        return LinkOutcome((first.region, second.region), {})
    for own, other in ((0, 1), (1, 0)) if is_added else ():
        if island := _find_small_island(states[own], device_ids[own]):
            _check_unserved(states[own].registry, island.keys(), device_ids[own])
            entries = _move_island(changes, states[own], island, states[other], device_ids[other])
            return LinkOutcome(((first, second)[other].region,) * 2, entries)
    change_border_links(changes, [(first, second)], is_added=is_added)
    if not (is_added or force):
        check_region_routes(changes, first.region, [second.region])
    return LinkOutcome((first.region, second.region), {})


def map_node_regions(state_directory: Path) -> dict[str, str]:
    entries = read_node_list(state_directory) if is_provisioned(state_directory) else []
    return {entry.name: entry.region for entry in entries}


def _resolve_region(changes: RegionalChanges, name: str | None) -> str | None:
    if not name:
        return None
    if (resolved := normalize_identifier(name)) not in changes.region_names:
        names = format_names(list(map(repr, changes.region_names)))
        message = f"the fleet has no region {name!r}, only {names}; {_NEW_REGION_ADVICE}"
        raise FieldError(message, "region", name)
    if resolved not in changes.active_names:
        message = f"all devices of the region {name!r} are revoked; {_NEW_REGION_ADVICE}"
        raise FieldError(message, "region", name)
    return resolved


def _choose_regions(changes: RegionalChanges, devices: Sequence[NewDevice]) -> Mapping[str, str]:
    """Return the region of each new and each present device.

    It is the declared one, or that of the device's node, or that of most of its neighbors.
    """
    new_ids = {device.device_id for device in devices}
    # Another copy of the state directory may have enrolled one of `new_ids` in any region.
    changes.catch_up_regions()
    regions, node_regions = changes.map_device_regions(), map_node_regions(changes.state_directory)
    spellings = map_spellings(regions)
    for device_id in sorted(new_ids):
        if present_id := spellings.get(device_id):
            raise FieldError(
                f"the device identifier {device_id!r} is in use in the region "
                f"{regions[present_id]!r}; for new hardware, use `meshfl device replace`",
                "device_id",
                device_id,
            )
    neighbors = defaultdict(list)
    for device in devices:
        if name := _resolve_region(changes, device.region) or node_regions.get(
            device.node_name or ""
        ):
            regions[device.device_id] = name
        for key in device.neighbor_ids:
            neighbors[device.device_id].append(key)
            neighbors[key].append(device.device_id)
    pending = deque(device.device_id for device in devices)
    while pending:
        counts = Counter(regions[key] for key in neighbors[pending[0]] if key in regions)
        if (device_id := pending.popleft()) not in regions and counts:
            regions[device_id] = counts.most_common(1)[0][0]
            pending.extend(new_ids.intersection(neighbors[device_id]))
    return dict.fromkeys(new_ids, changes.active_names[0]) | regions


def _find_small_island(state: OperatorState, device_id: str) -> dict[int, list[int]]:
    """Return the neighbors of each index on the device's island, starting with the device.

    The result is empty if the island is large enough to save a version.
    """
    index, graph = (
        FleetIndex(state.registry).find_device(device_id),
        build_mesh_graph(state.registry),
    )
    labels = graph.label_components()
    members = np.flatnonzero(labels == labels[index]).tolist()
    if len(members) >= HOLDER_COUNT:
        return {}
    links = graph.links[labels[graph.links[:, 0]] == labels[index]]
    return {i: links[links[:, 1] == i, 0].tolist() for i in dict.fromkeys([index, *members])}


def _check_unserved(registry: Registry, island: Set[int], device_id: str) -> None:
    """Each region numbers its own versions, so a move could lower the one that a device serves."""
    specs = [
        s for r in registry.nodes for s in msgpack.decode(r.initial_specs, type=list[DeviceSpec])
    ]
    changes = list(list_single_changes(registry))
    specs += [change.spec for change in changes if isinstance(change, Enrollment)]
    links = [change.devices for change in changes if isinstance(change, LinkChange)]
    links += [(spec.index, neighbor) for spec in specs for neighbor in spec.neighbors]
    if any((first in island) != (second in island) for first, second in links):
        raise InputError(
            f"{device_id!r} had a route in the region {registry.region.name!r}, and may have "
            "served higher versions than another region has, so nothing was changed; link it to a "
            "device of its own region, or revoke it and enroll it in the other as a new device"
        )


def _move_island(
    changes: RegionalChanges,
    source: OperatorState,
    island: dict[int, list[int]],
    target: OperatorState,
    anchor_id: str,
) -> dict[str, NodeEntry]:
    """Revoke the island's devices, and enroll them with all their links beside `anchor_id`.

    A device that has a node to itself keeps its address. Any other joins the anchor's node.
    """
    hosts, target_fleet = source.registry.map_device_hosts(), FleetIndex(target.registry)
    anchor_node = target_fleet.hosts[target_fleet.find_device(anchor_id)].entry.name
    specs = {spec.index: spec for _, spec in iterate_specs(source.registry) if spec.index in island}
    neighbor_ids = {i: [specs[neighbor].device_id for neighbor in island[i]] for i in island}
    neighbor_ids[next(iter(island))].append(anchor_id)
    for link in list_border_links(source.registry, island):
        foreign_ids = changes.open_region(link.region).registry.device_ids
        neighbor_ids[link.device] += filter(None, foreign_ids[link.neighbor : link.neighbor + 1])
    devices: list[NewDevice] = []
    for index in island:
        spec, record = specs[index], hosts[index]
        device = NewDevice(
            spec.device_id,
            list(dict.fromkeys(neighbor_ids[index])),
            rating_kw=record.ratings_kw.get(spec.device_id),
            region=target.registry.region.name,
            weather_zone=spec.weather_zone,
        )
        if record.entry.device_count == 1:
            devices.append(device._replace(address=record.entry.mesh_address))
        else:
            devices.append(device._replace(node_name=anchor_node))
    device_ids = [device.device_id for device in devices]
    revoke_devices(changes, device_ids, force=True)
    return dict(zip(device_ids, enroll_devices(changes, devices), strict=True))
