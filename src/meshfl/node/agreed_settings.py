"""Which settings of node.toml may be edited, and the checks that refuse any other edit.

FIXED_SETTINGS never change there. Two nodes form a link only if their SHARED_SETTINGS are equal.
Any other setting may differ between nodes.
"""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

from msgspec import json

from meshfl.archive.layout import read_model, read_newest_epoch
from meshfl.errors import InputError
from meshfl.learning.codec import decode_model
from meshfl.learning.registry import load_model
from meshfl.node.config import read_provisioning_header
from meshfl.protocol.settings import FleetSettings
from meshfl.storage.store import SqliteStore

# Stored models and signatures have a meaning only under the values that produced them.
FIXED_SETTINGS = ("seed", "step_seconds", "time_zone", "horizon", "model")
# Every release compares exactly these, so a new setting makes no peers refuse each other.
SHARED_SETTINGS = (
    "fleet_id",
    *FIXED_SETTINGS,
    "holidays",
    "gossip_steps",
    "exchange_interval_rounds",
    "training_sample_size",
    "pipelined_waves",
    "aggregation_mode",
)
# JSON of the fixed settings, for a node whose devices.msgpack does not record them.
FIXED_SETTINGS_KEY = b"node/fixed-settings"


def select_fixed_settings(settings: FleetSettings) -> dict[str, Any]:
    return {name: getattr(settings, name) for name in FIXED_SETTINGS}


def select_shared_settings(settings: FleetSettings) -> dict[str, Any]:
    """Return the settings that peers compare, as they arrive after encoding."""
    values: dict[str, Any] = json.decode(json.encode(settings))
    return {name: value for name, value in values.items() if name in SHARED_SETTINGS}


def describe_differences(actual: Mapping[str, Any], expected: Mapping[str, Any]) -> str:
    """Name the settings that both mappings hold with different values; empty if there are none."""
    return " and ".join(
        f"{name} = {json.encode(actual[name]).decode()} instead of {json.encode(value).decode()}"
        for name, value in expected.items()
        if name in actual and actual[name] != value
    )


def check_fixed_settings(config_path: Path, settings: FleetSettings, store: SqliteStore) -> None:
    """Raise InputError if a fixed setting differs from the value that the fleet started with."""
    actual = select_fixed_settings(settings)
    stored = json.decode(store.read_value(FIXED_SETTINGS_KEY) or b"{}")
    expected = read_provisioning_header(config_path).fixed_settings or stored
    if differences := describe_differences(actual, expected):
        raise _build_edit_error(config_path, differences)
    if not expected and _check_stored_model(config_path, settings, store):
        store.write_or_defer_batch({FIXED_SETTINGS_KEY: json.encode(actual)})


def _check_stored_model(config_path: Path, settings: FleetSettings, store: SqliteStore) -> bool:
    """Return whether `store` holds a model. Raise InputError if `settings` cannot use it."""
    record = read_newest_epoch(store).record
    heads = (entry.head for entry in record.clusters)
    model = next(filter(None, (read_model(store, head.model_hash) for head in heads)), None)
    if model is None:
        return False
    template = load_model(record.policy.override_settings(settings)).create_parameters()
    try:
        decode_model(model, template)
    except ValueError as error:
        raise _build_edit_error(
            config_path,
            f'horizon = {settings.horizon} and model = "{settings.model}", '
            f"which do not fit the stored model ({error})",
        ) from None
    return True


def _build_edit_error(config_path: Path, differences: str) -> InputError:
    return InputError(
        f"{config_path} has {differences}; restore the value, then change horizon or model with "
        "`meshfl fleet set`, or create a new fleet with `meshfl init`"
    )
