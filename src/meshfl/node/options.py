"""Inputs and results of `run_node`."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum
from pathlib import Path

from meshfl.errors import MeshflError
from meshfl.node.preparation import PreparedReadings
from meshfl.protocol.settings import DeviceSpec, FleetSettings
from meshfl.protocol.workload import Workload

WorkloadFactory = Callable[[FleetSettings, Sequence[DeviceSpec]], Workload]


@dataclass(frozen=True)
class NodeOptions:
    """The options of `meshfl node`."""

    config_path: Path
    data_directory: Path | None = None
    fleet_directory: Path | None = None
    history_path: Path | None = None
    capture_directory: Path | None = None
    # Fields of FleetSettings that replace those of node.toml for this process.
    setting_overrides: Mapping[str, object] = field(default_factory=dict)
    # The node takes their content.
    prepared_readings: PreparedReadings | None = None


class ExitCode(IntEnum):
    STOPPED = 0
    # An unexpected exception, which Python itself reports.
    CRASHED = 1
    # Also a port or data directory that is in use, or another node's data directory.
    INVALID_CONFIGURATION = 2
    STORAGE_UNAVAILABLE = 3
    # Found while running. The next start sets the store aside.
    STORE_CORRUPTED = 4
    REVOKED = 5


class RevokedError(MeshflError):
    """The operator revoked this node's certificate."""
