"""One command's signed changes in any number of regions, under one lock.

Nothing is published before the command has issued all of them, so invalid input changes no region.
For example, a file that enrolls devices in "north" and names an unknown neighbor in "south" leaves
both registries as they were.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

from meshfl.admin.discovery import connect_fleet
from meshfl.admin.publishing import FleetChange, begin_change, finish_change, undo_change
from meshfl.admin.registry import (
    OperatorState,
    Registry,
    list_region_names,
    load_operator_state,
    lock_operator_directory,
    read_device_names,
    read_registry,
    select_regions,
)
from meshfl.client.regions import RegionLoop
from meshfl.readings.identifiers import normalize_identifier


class RegionalChanges:
    def __init__(self, state_directory: Path, urls: Sequence[str]) -> None:
        self.state_directory, self._urls = state_directory, urls
        self.region_names = list_region_names(state_directory)
        # By name, the regions that were opened.
        self.changes: dict[str, FleetChange] = {}
        self._change_counts: dict[str, int] = {}

    def open_region(self, name: str) -> OperatorState:
        """Catch up with the region's running nodes, at the first call."""
        if name not in self.changes:
            state = load_operator_state(self.state_directory, name)
            self.changes[name] = begin_change(state, self._urls)
            self._change_counts[name] = len(state.registry.changes)
        return self.changes[name].state

    def open_regions(self, names: Iterable[str]) -> dict[str, OperatorState]:
        loop = RegionLoop(names)
        states = loop.map_regions(self.open_region, is_concurrent=True)
        loop.check_errors(is_undone=True)
        return states

    def publish_regions(self) -> None:
        """Publish to the farthest regions first, since a change may cut the routes behind it."""
        lengths = {name: change.route_length for name, change in self.changes.items()}
        loop = RegionLoop(self.changes)
        for length in sorted(set(lengths.values()), reverse=True):
            group = RegionLoop(name for name in lengths if lengths[name] == length)
            group.map_regions(
                lambda name: finish_change(self.changes[name], self._urls), is_concurrent=True
            )
            loop.errors |= group.errors
        loop.check_errors()

    def get_registry(self, name: str) -> Registry:
        """Return the region's registry, without opening the region."""
        if name in self.changes:
            return self.changes[name].state.registry
        return read_registry(self.state_directory, name)

    def list_signed(self) -> list[FleetChange]:
        """Return the regions in which this command has issued a change."""
        items = self.changes.items()
        return [c for n, c in items if len(c.state.registry.changes) > self._change_counts[n]]

    def list_device_ids(self, name: str) -> list[str | None]:
        """Return Registry.device_ids, without opening the region."""
        if name in self.changes:
            return self.changes[name].state.registry.device_ids
        return list(read_device_names(self.state_directory, name).device_ids)

    def list_all_device_ids(self) -> list[str | None]:
        return [key for name in self.region_names for key in self.list_device_ids(name)]

    @cached_property
    def device_regions(self) -> dict[str, str]:
        """The region of each device that is not revoked, when it is first read."""
        names = self.region_names
        return {key: name for name in names for key in self.list_device_ids(name) if key}

    def group_devices(self, device_ids: Sequence[str]) -> dict[str, list[str]]:
        """Like `group_saved_devices`. For an unknown device, it catches up with all regions."""
        if any(self.region_names) and not self.device_regions.keys() >= set(device_ids):
            self.catch_up_regions()
        return self.group_saved_devices(device_ids)

    def catch_up_regions(self) -> None:
        """Learn of the devices that another copy of the state directory has enrolled."""
        RegionLoop(self.region_names).map_regions(self.open_region, is_concurrent=True)
        vars(self).pop("device_regions", None)

    def group_saved_devices(self, device_ids: Iterable[str]) -> dict[str, list[str]]:
        """Return `device_ids` by region. The first region gets those that none has."""
        device_ids, groups = list(device_ids), defaultdict(list)
        if len(self.region_names) == 1:
            return {"": device_ids}
        regions = self.device_regions
        if not regions.keys() >= set(device_ids):
            regions = {normalize_identifier(key): name for key, name in regions.items()} | regions
        for key in device_ids:
            name = regions.get(key) or regions.get(normalize_identifier(key), self.region_names[0])
            groups[name].append(key)
        return groups

    def open_device_region(self, device_id: str) -> OperatorState:
        [name] = self.group_devices([device_id])
        return self.open_region(name)


@contextmanager
def open_regional_changes(
    state_directory: Path, urls: Sequence[str] = ()
) -> Iterator[RegionalChanges]:
    """Let the caller issue and save changes, then publish them. If it fails, undo them."""
    with lock_operator_directory(state_directory):
        changes = RegionalChanges(state_directory, urls)
        try:
            yield changes
        except Exception:
            for change in changes.changes.values():
                undo_change(change)
            raise
        changes.publish_regions()


def create_region_loop(state_directory: Path, region_name: str | None) -> RegionLoop:
    """Return the loop over one region, or by default over all."""
    return RegionLoop(select_regions(state_directory, region_name))


def sort_farthest_first(
    state_directory: Path, names: Sequence[str], urls: Sequence[str]
) -> list[str]:
    """Order the regions `names` as `RegionalChanges.publish_regions` does."""
    if len(names) == 1 or not urls:
        return list(names)
    groups = connect_fleet(state_directory, urls=urls).group_by_region()
    lengths = {name: len(node.route) for name, group in groups.items() for node in group}
    return sorted(names, key=lambda name: -lengths.get(name, 0))
