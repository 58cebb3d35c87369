"""The operator's changes to border links. Both regions of a link sign their own end of it.

Invariant: a region has no link to a revoked foreign device, and refuses each revoked key of the
nodes that its links lead to. `align_borders` signs what is missing, whatever the cause.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Container, Iterable
from functools import cache
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from meshfl.admin.change_signing import issue_change
from meshfl.admin.fleet_index import FleetIndex
from meshfl.admin.regional_changes import RegionalChanges
from meshfl.admin.registry import OperatorState, Registry
from meshfl.client.regions import RegionLoop, describe_regions
from meshfl.errors import InputError
from meshfl.node.changes import BorderChange
from meshfl.node.config import parse_node_number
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
    planner = _BorderPlanner(changes)
    for name, region_links in changed.items():
        if region_links and is_added:
            change = BorderChange(0, region_links, [], addresses[name])
            _issue_border_change(states[name], planner.plan_change(name, change))
        elif region_links:
            _issue_border_change(states[name], BorderChange(0, [], region_links))


class _BorderPlanner:
    """Compares the registries as they are at its first use of each."""

    def __init__(self, changes: RegionalChanges) -> None:
        self._get_registry = get_registry = cache(changes.get_registry)
        self._get_log = cache(lambda name: get_registry(name).build_change_log())

    def plan_alignment(self, name: str) -> BorderChange | None:
        """Return the change that the region `name` needs for its present links, if any."""
        links = _list_present_links(self._get_registry(name))
        change = self.plan_change(name, BorderChange(0, [], []), links)
        return change if change.removed or change.minimum_serials else None

    def plan_change(
        self, name: str, change: BorderChange, present_links: Iterable[BorderLink] = ()
    ) -> BorderChange:
        """Extend `change` by the revocations at the far ends of its links and `present_links`."""
        removed, addresses, serials = [], dict(change.addresses), {}
        for link in (*change.added, *present_links):
            foreign = self._get_registry(link.region)
            # This copy may lack the neighbor's enrollment, or have discarded it.
            if link.neighbor >= len(foreign.device_ids) or not (
                record := foreign.find_node(parse_node_number(link.node))
            ):
                continue
            if foreign.device_ids[link.neighbor] is None:
                removed.append(link)
            is_revoked = self._get_log(link.region).is_key_revoked
            if not record.entry.device_count or is_revoked(link.node, record.serial):
                needed_serial = record.serial + 1
            else:
                needed_serial = record.serial if is_revoked(link.node, record.serial - 1) else 0
            if needed_serial > self._get_log(name).get_minimum_serial(link.node):
                if record.entry.device_count:
                    serials[link.node] = needed_serial
                    addresses[link.node] = record.entry.mesh_address
                else:
                    # Another copy may have issued a later key.
                    serials[link.node] = max(needed_serial, foreign.last_serial)
        return replace(change, removed=removed, addresses=addresses, minimum_serials=serials)


def align_borders(changes: RegionalChanges, names: Iterable[str]) -> None:
    """Sign, in each region of `names`, the foreign revocations and replacements that it lacks."""
    names = list(changes.open_regions(names))
    planner = _BorderPlanner(changes)
    for name, change in {name: planner.plan_alignment(name) for name in names}.items():
        if change:
            _issue_border_change(changes.open_region(name), change)


def announce_revoked_regions(changes: RegionalChanges) -> None:
    """Tell each region that can be reached which others have no device left.

    The list can shrink, since another copy may have enrolled devices that this one did not know.
    This copy may lack a revocation too, so it removes only the name of a region that it reaches.
    """
    active_names = [name for name in changes.region_names if any(changes.list_device_ids(name))]

    @cache
    def is_running(name: str) -> bool:
        states = RegionLoop([name]).map_regions(changes.open_region)
        return bool(states and states[name].entries and changes.changes[name].gateways)

    def plan_announcement(name: str) -> list[str] | None:
        """Return the new `revoked_regions` of the region `name`, or None if they are current."""
        announced_names = changes.get_registry(name).build_change_log().borders.revoked_regions
        revoked_names = [
            other
            for other in changes.region_names
            if other not in active_names or (other in announced_names and not is_running(other))
        ]
        return None if revoked_names == announced_names else revoked_names

    loop = RegionLoop([name for name in active_names if plan_announcement(name) is not None])
    for name, state in loop.map_regions(changes.open_region, is_concurrent=True).items():
        if changes.changes[name].gateways and (names := plan_announcement(name)) is not None:
            _issue_border_change(state, BorderChange(0, [], [], revoked_regions=names))


def list_unaligned_regions(changes: RegionalChanges) -> list[str]:
    """Return those in which `align_borders` would sign, without opening a region."""
    planner = _BorderPlanner(changes)
    return [name for name in changes.active_names if name and planner.plan_alignment(name)]


def list_linked_regions(registry: Registry, devices: Container[int]) -> list[str]:
    """Return the regions that the indexes `devices` are linked to, or were until revoked."""
    links = list_border_links(registry, devices) if registry.region.name else []
    return sorted({link.region for link in links})


def _list_present_links(registry: Registry) -> list[BorderLink]:
    devices = {index for index, device_id in enumerate(registry.device_ids) if device_id}
    return list_border_links(registry, devices)


def list_adjacent_regions(registry: Registry) -> set[str]:
    return {link.region for link in _list_present_links(registry)}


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
    """Raise InputError unless border links still join those of the regions that have devices.

    It catches up with each region that the search crosses.
    """
    ends = [name for name in (start, *targets) if any(changes.list_device_ids(name))]
    if names := find_separated_regions(
        ends[:1], ends, lambda name: list_adjacent_regions(changes.open_region(name).registry)
    ):
        raise InputError(
            f"this would leave no route between the region {ends[0]!r} and the "
            f"{describe_regions(names)}, so nothing was changed; each side would need its own "
            "gateway; add a route with `meshfl link add`, or pass --force to ignore this warning"
        )


def _issue_border_change(state: OperatorState, change: BorderChange) -> None:
    issue_change(state, lambda sequence: replace(change, sequence=sequence))
    state.save_registry()
