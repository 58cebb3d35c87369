"""One command's signed changes in any number of regions, under one lock.

Nothing is saved before the command has issued all of them, and nothing is published before all are
saved in one transaction. For example, a file that enrolls devices in "north" and names an unknown
neighbor in "south" leaves both registries as they were. If the command is interrupted after that
transaction, the next one publishes its changes.
"""

import logging
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property
from itertools import groupby
from pathlib import Path

from msgspec import json

from meshfl.admin.discovery import connect_fleet
from meshfl.admin.publishing import FleetChange, begin_change, finish_change
from meshfl.admin.registry import (
    OperatorState,
    OperatorTransaction,
    Registry,
    list_active_regions,
    list_region_names,
    load_operator_state,
    lock_operator_directory,
    read_device_names,
    read_registry,
    select_regions,
)
from meshfl.client.regions import RegionLoop, describe_regions
from meshfl.errors import MeshflError
from meshfl.node.config import OPERATOR_DIRECTORY, decode_file
from meshfl.readings.identifiers import normalize_identifier
from meshfl.storage.files import write_file

# In the operator's directory: the regions with changes whose command has not reported on them.
UNPUBLISHED_FILE = "unpublished.json"

logger = logging.getLogger(__name__)


class RegionalChanges:
    def __init__(self, state_directory: Path, urls: Sequence[str], is_local: bool = False) -> None:
        """With `is_local`, a region catches up only if nodes.json differs from its registry."""
        self.state_directory, self._urls, self._is_local = state_directory, urls, is_local
        self.region_names = list_region_names(state_directory)
        # By name, the regions that were opened.
        self.changes: dict[str, FleetChange] = {}
        # The opened regions whose delivery the command needs, even if it signs nothing there.
        self.required_names: set[str] = set()
        self.transaction = OperatorTransaction(state_directory)
        self._change_counts: dict[str, int] = {}

    @cached_property
    def active_names(self) -> list[str]:
        """The regions that had a device left when the command started."""
        return list_active_regions(self.state_directory)

    def open_region(self, name: str) -> OperatorState:
        """Catch up with the region's running nodes, at the first call."""
        if name not in self.changes:
            state = load_operator_state(self.state_directory, name)
            if self._is_local and set(state.list_saved_entries()) == set(state.entries):
                self.changes[name] = FleetChange(state, [])
            else:
                self.changes[name] = begin_change(state, self._urls)
            self._change_counts[name] = len(state.registry.changes)
            state.transaction = self.transaction
        return self.changes[name].state

    def open_regions(self, names: Iterable[str]) -> dict[str, OperatorState]:
        loop = RegionLoop(names)
        states = loop.map_regions(self.open_region, is_concurrent=True)
        loop.check_errors(is_undone=True)
        return states

    def commit(self) -> None:
        """Write all that the opened regions have saved so far."""
        if names := set(self.list_signed()).intersection(self.transaction.states):
            content = json.encode(sorted(names.union(read_unpublished(self.state_directory))))
            self.transaction.stage_file(_get_unpublished_path(self.state_directory), content)
        self.transaction.commit()

    def publish_regions(self) -> None:
        """Publish to the farthest regions first, since a change may cut the routes behind it.

        If another copy has won the race for the first signed region, undo the whole command.
        """
        signed, may_undo = self.list_signed(), True
        for change in self.changes.values():
            change.state.transaction = None
        lengths = {
            name: change.route_length
            for name, change in self.changes.items()
            if name in signed or name in self.required_names or not change.is_published
        }
        loop = RegionLoop(self.changes)
        for _, group in groupby(sorted(lengths, key=lambda n: (-lengths[n], n)), lengths.get):
            names = list(group)
            if may_undo and (reached := [n for n in names if n in signed and signed[n].gateways]):
                may_undo = False
                names.remove(reached[0])
                self._publish_or_undo(reached[0])
            group_loop = RegionLoop(names)
            group_loop.map_regions(
                lambda name: finish_change(self.changes[name], self._urls), is_concurrent=True
            )
            loop.errors |= group_loop.errors
        loop.check_errors()

    def _publish_or_undo(self, name: str) -> None:
        finish_change(change := self.changes[name], self._urls)
        sequence = change.delivery.conflict_sequence
        if sequence is not None and sequence <= self._change_counts[name]:
            self.transaction.revert()
            raise MeshflError(
                "another copy of the state directory has just issued a change, so this one was "
                "undone; repeat the command"
            )

    def get_registry(self, name: str) -> Registry:
        """Return the region's registry, without opening the region."""
        if name in self.changes:
            return self.changes[name].state.registry
        return read_registry(self.state_directory, name)

    def list_signed(self) -> dict[str, FleetChange]:
        """Return the regions in which this command has issued a change."""
        items = self.changes.items()
        return {n: c for n, c in items if len(c.state.registry.changes) > self._change_counts[n]}

    def list_unreached(self) -> list[str]:
        """Return the regions with devices that the command has not caught up with."""
        reached_names = {name for name, change in self.changes.items() if change.gateways}
        return [name for name in self.active_names if name not in reached_names]

    def list_device_ids(self, name: str) -> list[str | None]:
        """Return Registry.device_ids, without opening the region."""
        if name in self.changes:
            return self.changes[name].state.registry.device_ids
        return list(read_device_names(self.state_directory, name).device_ids)

    def list_all_device_ids(self) -> list[str | None]:
        return [key for name in self.region_names for key in self.list_device_ids(name)]

    def map_device_regions(self) -> dict[str, str]:
        """Return the region of each device that is not revoked."""
        names = self.region_names
        return {key: name for name in names for key in self.list_device_ids(name) if key}

    def group_devices(self, device_ids: Sequence[str]) -> dict[str, list[str]]:
        """Like `group_saved_devices`, after catching up with the regions that decide the result.

        Another copy may have enrolled a device in any region, also one that it has revoked.
        """
        groups = self.group_saved_devices(device_ids)
        if len(self.region_names) == 1:
            return groups

        def has_all_devices() -> bool:
            return all(set(ids) <= set(self.list_device_ids(name)) for name, ids in groups.items())

        if has_all_devices() and self.open_regions(groups) and has_all_devices():
            return groups
        self.catch_up_regions()
        return self.group_saved_devices(device_ids)

    def catch_up_regions(self) -> None:
        """Learn of the devices that another copy of the state directory has enrolled."""
        RegionLoop(self.active_names).map_regions(self.open_region, is_concurrent=True)

    def group_saved_devices(self, device_ids: Iterable[str]) -> dict[str, list[str]]:
        """Return `device_ids` by region. The first region gets those that none has."""
        device_ids, groups = list(device_ids), defaultdict(list)
        if len(self.region_names) == 1:
            return {"": device_ids}
        regions = self.map_device_regions()
        if not regions.keys() >= set(device_ids):
            regions = {normalize_identifier(key): name for key, name in regions.items()} | regions
        for key in device_ids:
            name = regions.get(key) or regions.get(normalize_identifier(key), self.active_names[0])
            groups[name].append(key)
        return groups

    def open_device_region(self, device_id: str) -> OperatorState:
        [name] = self.group_devices([device_id])
        return self.open_region(name)


@contextmanager
def open_regional_changes(
    state_directory: Path,
    urls: Sequence[str] = (),
    *,
    publishes: bool = True,
    is_local: bool = False,
) -> Iterator[RegionalChanges]:
    """Let the caller issue and save changes, then commit and publish them.

    The caller must then report each FleetChange.delivery that it depends on.
    """
    with lock_operator_directory(state_directory):
        if publishes:
            _publish_interrupted_changes(state_directory, urls)
        changes = RegionalChanges(state_directory, urls, is_local)
        earlier_names = set(read_unpublished(state_directory))
        try:
            yield changes
            changes.commit()
            if publishes:
                changes.publish_regions()
        except BaseException:
            changes.transaction.abort()
            if set(read_unpublished(state_directory)) - earlier_names:
                logger.warning(
                    "warning: the change is signed and saved, but may not have been published; "
                    "`meshfl device publish` or the next command completes that"
                )
            raise
        mark_published(state_directory, changes.list_signed().keys() - earlier_names)


def _publish_interrupted_changes(state_directory: Path, urls: Sequence[str]) -> None:
    """A region that is unreachable, or has a conflict, stays listed for the next command."""
    if not (names := read_unpublished(state_directory)):
        return
    changes = RegionalChanges(state_directory, urls)
    changes.required_names.update(names)
    with suppress(MeshflError):
        RegionLoop(names).map_regions(changes.open_region, is_concurrent=True)
        changes.publish_regions()
    published = [name for name, change in changes.changes.items() if change.is_delivered]
    mark_published(state_directory, published)
    for group, text in (
        (published, "have now been published"),
        (sorted(set(names).difference(published)), "still need `meshfl device publish`"),
    ):
        if group:
            label = f" in the {describe_regions(group)}" if any(group) else ""
            logger.warning("warning: the changes of an interrupted command%s %s", label, text)


def read_unpublished(state_directory: Path) -> list[str]:
    path = _get_unpublished_path(state_directory)
    return decode_file(path, json.Decoder(list[str]).decode) if path.exists() else []


def mark_published(state_directory: Path, names: Iterable[str]) -> None:
    """The caller holds the lock. If this write is lost, the next command publishes again."""
    listed, path = read_unpublished(state_directory), _get_unpublished_path(state_directory)
    with suppress(OSError):
        if not (remaining := sorted(set(listed).difference(names))):
            path.unlink()
        elif remaining != listed:
            write_file(path, json.encode(remaining))


def _get_unpublished_path(state_directory: Path) -> Path:
    return state_directory.absolute() / OPERATOR_DIRECTORY / UNPUBLISHED_FILE


def create_region_loop(state_directory: Path, region_name: str | None) -> RegionLoop:
    """Return the loop over one region, or by default over all that have a device left."""
    if region_name is None:
        return RegionLoop(list_active_regions(state_directory))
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
