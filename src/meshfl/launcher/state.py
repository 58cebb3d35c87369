"""Creates the state directory of a local run, or checks that an existing one fits the request."""

import math
import os
import secrets
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from msgspec.structs import asdict, replace

from meshfl.admin.provisioning import provision_fleet
from meshfl.admin.region_division import MeshDivision
from meshfl.admin.region_placement import NodeListener, list_region_shapes
from meshfl.admin.settings import (
    build_settings,
    get_run_defaults,
    read_changed_settings,
    read_run_config,
    write_changed_settings,
    write_run_record,
)
from meshfl.archive.layout import read_newest_epoch
from meshfl.errors import InputError, MeshflError
from meshfl.launcher.topology_check import divide_fleet
from meshfl.learning.registry import check_new_model, load_model
from meshfl.node.config import (
    CONFIG_FILE,
    DATA_DIRECTORY,
    NodeEntry,
    is_provisioned,
    read_config,
    read_fleet_path,
    read_node_list,
    read_provisioning,
    read_provisioning_header,
)
from meshfl.node.ratings import RatingsFile
from meshfl.node.storage.export import open_snapshot
from meshfl.protocol.policy import TRIED_SETTINGS
from meshfl.protocol.settings import DeviceSpec, FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.readings.fleet_weather import find_weather_file
from meshfl.storage.files import lock_directory

# A saved version needs three failure domains to survive the loss of two nodes.
MIN_DEFAULT_NODE_COUNT = 3
DEFAULT_DEVICES_PER_NODE = 500


def count_available_cores() -> int:
    if hasattr(os, "sched_getaffinity"):
        return len(os.sched_getaffinity(0))
    return os.cpu_count() or 1


def choose_node_count(*region_sizes: int) -> int:
    device_count = sum(region_sizes)
    useful_count = min(math.ceil(device_count / DEFAULT_DEVICES_PER_NODE), count_available_cores())
    return max(useful_count, sum(min(size, MIN_DEFAULT_NODE_COUNT) for size in region_sizes))


@dataclass(frozen=True)
class StatePlan:
    """A valid request. Nothing is written until `create_state`, so the caller can check more."""

    fleet: Fleet
    state_directory: Path
    # The settings of this run, and those of node.toml.
    settings: FleetSettings
    stored_settings: FleetSettings
    node_count: int
    # None if the state exists.
    division: MeshDivision | None

    @property
    def is_new(self) -> bool:
        return self.division is not None

    def list_region_shapes(self) -> list[tuple[int, int]]:
        """Return the numbers of each region's devices and nodes."""
        if self.division:
            return list_region_shapes(self.division, self.node_count)
        counts = defaultdict(list)
        for entry in read_node_list(self.state_directory):
            counts[entry.region].append(entry.device_count)
        return [(sum(sizes), len(sizes)) for sizes in counts.values()]

    def count_ignored_ratings(self) -> int:
        """Return the number of ratings in devices.csv that the existing nodes do not have."""
        try:
            requested_kw = {} if self.is_new else self.fleet.load_ratings()
        except InputError:
            # The nodes do not read this file, and `meshfl device rate` names the invalid cell.
            return 0
        if not requested_kw:
            return 0
        actual_kw: dict[str, float] = {}
        for entry in read_node_list(self.state_directory):
            actual_kw |= RatingsFile(Path(entry.config).parent).load_ratings()
        return len(requested_kw.items() - actual_kw.items())

    def create_state(self, on_nodes: NodeListener | None = None) -> None:
        """Provision the nodes on loopback addresses, unless they exist, and record the run."""
        if self.is_new:
            provision_fleet(
                self.fleet,
                self.stored_settings,
                self.state_directory,
                node_count=self.node_count,
                division=self.division,
                on_nodes=on_nodes,
            )
        with lock_directory(self.state_directory):
            write_run_record(self.state_directory, self.settings)


def plan_state(
    fleet: Fleet,
    state_directory: Path,
    node_count: int | None,
    setting_values: Mapping[str, Any],
    default_values: Mapping[str, Any] | None = None,
    region_size: int | None = None,
) -> StatePlan:
    """Both mappings hold fields of FleetSettings.

    New state stores `setting_values`, and `default_values` other than those of `get_run_defaults`.
    """
    open_ended_values = get_run_defaults(None, needs_held_out_range=False)
    default_values = {**open_ended_values, **(default_values or {})}
    division = None if is_provisioned(state_directory) else divide_fleet(fleet, region_size)
    if division:
        stored_values = {**default_values, **open_ended_values, **setting_values}
        stored = build_settings(secrets.token_hex(8), fleet, stored_values)
        sizes = (len(mesh.device_ids) for mesh in division.regions)
        actual_count = node_count or choose_node_count(*sizes)
        trained_fraction = 0.0
    else:
        entries = read_node_list(state_directory)
        _check_devices(fleet, state_directory, entries)
        if region_size is not None:
            _check_region_size(fleet, state_directory, entries[0], region_size)
        stored, actual_count = read_config(entries[0].config).settings, len(entries)
        if node_count not in (None, actual_count) and node_count == _count_initial_nodes(
            state_directory
        ):
            # Nodes were enrolled or revoked since the same command created the state.
            node_count = actual_count
        _discard_refused_settings(state_directory, entries)
        trained_fraction = read_run_config(entries[0].config).settings.train_fraction
    run_values = {}
    for name, open_ended_value in open_ended_values.items():
        stored_value = getattr(stored, name)
        default_value = default_values[name] if stored_value == open_ended_value else stored_value
        run_values[name] = setting_values.get(name, default_value)
    # Readings that an earlier run trained on cannot be held out again.
    run_values["train_fraction"] = max(run_values["train_fraction"], trained_fraction)
    settings = replace(stored, **run_values | read_changed_settings(state_directory))
    requested_values = {**setting_values, "nodes": node_count or actual_count}
    _check_values(state_directory, asdict(settings) | {"nodes": actual_count}, requested_values)
    (check_new_model if division else load_model)(settings)
    return StatePlan(fleet, state_directory, settings, stored, actual_count, division)


def _discard_refused_settings(state_directory: Path, entries: Sequence[NodeEntry]) -> None:
    """A `fleet set` that did not wait has noted its values, although the fleet may refuse them."""
    if not TRIED_SETTINGS & read_changed_settings(state_directory).keys():
        return
    for entry in entries:
        data_directory = Path(entry.config).with_name(DATA_DIRECTORY)
        # The node itself repairs or reports a store that cannot be read.
        with suppress(MeshflError), open_snapshot(data_directory) as store:
            if (epoch := read_newest_epoch(store)).partition:
                if epoch.record.policy.refusal:
                    write_changed_settings(state_directory, dict(epoch.record.policy.settings))
                return


def _count_initial_nodes(state_directory: Path) -> int:
    paths = state_directory.glob(f"*/{CONFIG_FILE}")
    return len(
        {read_config(path).name for path in paths if read_provisioning(path).initial_device_count}
    )


def _check_values(
    state_directory: Path, actual_values: Mapping[str, Any], requested_values: Mapping[str, Any]
) -> None:
    conflicts = [
        f"{name}={actual_values[name]} (requested: {value})"
        for name, value in requested_values.items()
        if actual_values[name] != value
    ]
    if conflicts:
        raise InputError(
            f"{state_directory} was created with {', '.join(conflicts)}; to resume it, omit the "
            "options that differ; to start a new fleet, choose another --state directory"
        )


def _check_region_size(
    fleet: Fleet, state_directory: Path, entry: NodeEntry, region_size: int
) -> None:
    actual_count = len(read_provisioning_header(Path(entry.config)).region.names)
    requested_count = len(divide_fleet(fleet, region_size).regions)
    _check_values(state_directory, {"regions": actual_count}, {"regions": requested_count})


def _check_weather_zones(zones: Mapping[str, str], specs: Sequence[DeviceSpec]) -> None:
    """Otherwise the nodes and the evaluation would select different rows of the weather file."""
    for spec in specs:
        if (zone := zones.get(spec.device_id, "")) != spec.weather_zone:
            raise InputError(
                f"{spec.device_id!r} has the weather_zone {zone!r} in devices.csv, but was "
                f"provisioned with {spec.weather_zone!r}; restore that column, or choose another "
                "--state directory"
            )


def _check_devices(fleet: Fleet, state_directory: Path, entries: list[NodeEntry]) -> None:
    """Accept the fleet directory that the state was created for, or that directory moved."""
    original_path = read_fleet_path(entries[0].config)
    if original_path.exists() and not original_path.samefile(fleet.path):
        raise InputError(
            f"{state_directory} was created for the fleet {original_path}, not {fleet.path}; "
            "pass that fleet, or choose another --state directory"
        )
    device_ids, region_sizes, is_subset = set(fleet.device_ids), {}, True
    zones = fleet.load_weather_zones() if find_weather_file(fleet.path) else None
    for provisioning in (read_provisioning(entry.config) for entry in entries):
        if provisioning.initial_device_count is not None:
            if zones is not None and device_ids.issuperset(s.device_id for s in provisioning.specs):
                _check_weather_zones(zones, provisioning.specs)
            is_subset &= device_ids.issuperset(spec.device_id for spec in provisioning.specs)
            region_sizes[provisioning.region] = provisioning.initial_device_count
    is_complete = any(len(region.names) == len(region_sizes) for region in region_sizes)
    if not is_subset or (is_complete and sum(region_sizes.values()) != len(device_ids)):
        raise InputError(
            f"the devices of {fleet.path} have changed since {state_directory} was created; "
            "restore devices.csv and use `meshfl device`, or choose another --state directory"
        )
