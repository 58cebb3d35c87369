"""Validates the fleet settings that a user gives, and supplies the defaults of a run.

The defaults of one `up` are never written to node.toml, because they would outlive it: a fleet that
was evaluated once would ignore its newest readings for good. `up` passes them to its nodes as
arguments, and records them in RUN_FILE for `report`, `collect` and nodes that are started by hand.
"""

from collections.abc import Iterable, Mapping
from math import isfinite
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from meshfl.errors import InputError
from meshfl.node.config import NodeConfig, decode_file, read_config
from meshfl.protocol.policy import Policy, find_exceeded_limits
from meshfl.protocol.settings import FleetSettings
from meshfl.storage.files import is_locked, sync_directory, write_file

if TYPE_CHECKING:
    from meshfl.readings.fleet import Fleet

# In a state directory.
RUN_FILE = "last-up.json"
# The values of `meshfl fleet set`, for commands that read no epoch.
CHANGED_SETTINGS_FILE = "changed-settings.json"
# Defaults of `up` and `simulate`. Those of `init` are the defaults of FleetSettings.
OPEN_ENDED_ROUND_INTERVAL_SECONDS = 10.0
EVALUATION_TRAIN_FRACTION = 0.8
DERIVED_SETTINGS = ("fleet_id", "step_seconds", "time_zone")


class RunRecord(Struct, frozen=True):
    """Content of RUN_FILE: the settings of the latest `up` that may differ from node.toml's."""

    round_interval_seconds: float
    train_fraction: float
    format_version: Literal[1] = 1
    # The further options of each `meshfl node`, such as --replay and --capture.
    node_arguments: tuple[str, ...] = ()
    # The Unix time at which `up` stopped its nodes. None while it runs, or if it was killed.
    end_time: float | None = None


# A change starts an epoch at once. On radio, one takes about 3 minutes at 400,000 devices.
DEFAULT_WAIT_SECONDS = 600.0


def parse_assignments(assignments: Iterable[str] | None) -> dict[str, Any]:
    """Return the validated values of `NAME=VALUE` texts by name."""
    values = {}
    for assignment in assignments or ():
        name, separator, value = assignment.partition("=")
        if not separator:
            raise InputError(f"invalid fleet setting {assignment!r}: expected NAME=VALUE")
        values[name] = value
    return convert_values(values)


def convert_values(values: Mapping[str, Any]) -> dict[str, Any]:
    """Validate values by the name of their FleetSettings field, and convert them to its type.

    A value of None stands for an omitted option, and is left out.
    """
    values = {name: value for name, value in values.items() if value is not None}
    names = [name for name in FleetSettings.__struct_fields__ if name not in DERIVED_SETTINGS]
    if unknown_names := values.keys() - names:
        raise InputError(
            f"unknown fleet setting {min(unknown_names)!r}: expected one of {', '.join(names)}"
        )
    settings = _convert_settings({"fleet_id": "", **values})
    return {name: getattr(settings, name) for name in values}


def check_limits(values: Mapping[str, Any]) -> None:
    """Refuse new `values` above their limit. Stored ones of release 0.2 must still open."""
    for name, limit in find_exceeded_limits(values).items():
        raise InputError(
            f"invalid fleet setting: {name} is {values[name]}, expected at most {limit}"
        )


def build_settings(fleet_id: str, fleet: "Fleet", values: Mapping[str, Any]) -> FleetSettings:
    """Return the settings of a new fleet."""
    check_limits(values)
    derived_values = fleet_id, fleet.step_seconds, fleet.time_zone
    return _convert_settings({**values, **dict(zip(DERIVED_SETTINGS, derived_values, strict=True))})


def get_run_defaults(rounds: int | None, *, needs_held_out_range: bool) -> dict[str, Any]:
    """Return the settings that `up` and `simulate` use where the user gives none."""
    return {
        "round_interval_seconds": 0.0 if rounds else OPEN_ENDED_ROUND_INTERVAL_SECONDS,
        "train_fraction": EVALUATION_TRAIN_FRACTION if needs_held_out_range else 1.0,
    }


def write_run_record(state_directory: Path, settings: FleetSettings) -> None:
    record = RunRecord(settings.round_interval_seconds, settings.train_fraction)
    _save_run_record(state_directory, record)


def update_run_record(state_directory: Path, **fields: Any) -> None:
    if record := read_run_record(state_directory):
        _save_run_record(state_directory, replace(record, **fields))


def _save_run_record(state_directory: Path, record: RunRecord) -> None:
    write_file(state_directory / RUN_FILE, msgspec.json.encode(record) + b"\n")
    sync_directory(state_directory)


def read_run_record(state_directory: Path) -> RunRecord | None:
    path = state_directory / RUN_FILE
    return decode_file(path, msgspec.json.Decoder(RunRecord).decode) if path.exists() else None


def find_current_run(config_path: Path) -> RunRecord | None:
    """Return the record of the `up` that is running the state directory of a node.toml, if any."""
    state_directory = config_path.resolve().parent.parent
    is_running = (state_directory / RUN_FILE).exists() and is_locked(state_directory)
    return read_run_record(state_directory) if is_running else None


def read_run_end_time(config_path: Path) -> float | None:
    """Return `end_time` of the latest `up` in the state directory of a node.toml."""
    record = read_run_record(config_path.resolve().parent.parent)
    return record.end_time if record else None


def write_changed_settings(state_directory: Path, values: Mapping[str, Any]) -> None:
    write_file(state_directory / CHANGED_SETTINGS_FILE, msgspec.json.encode(values) + b"\n")
    sync_directory(state_directory)


def read_changed_settings(state_directory: Path) -> dict[str, Any]:
    path = state_directory / CHANGED_SETTINGS_FILE
    decoder = msgspec.json.Decoder(dict[str, Any])
    values = decode_file(path, decoder.decode) if path.exists() else {}
    return convert_values(Policy(settings=tuple(values.items())).select_known_settings())


def read_run_config(config_path: Path | str) -> NodeConfig:
    """Read a node.toml, with the settings of its state directory's latest `up` and `fleet set`."""
    config, state_directory = read_config(config_path), Path(config_path).resolve().parent.parent
    values = read_changed_settings(state_directory)
    if record := read_run_record(state_directory):
        values.setdefault("round_interval_seconds", record.round_interval_seconds)
        values["train_fraction"] = record.train_fraction
    return replace(config, settings=replace(config.settings, **values))


def _convert_settings(values: dict[str, Any]) -> FleetSettings:
    try:
        settings = msgspec.convert(values, FleetSettings, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid fleet setting: {error}") from error
    for name, value in msgspec.structs.asdict(settings).items():
        if isinstance(value, float) and not isfinite(value):
            raise InputError(f"invalid fleet setting: {name} is {value}, expected a finite number")
    return settings
