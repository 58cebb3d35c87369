"""Locates a fleet's metadata and readings. PyArrow is loaded only when a file must be parsed."""

from collections.abc import Sequence
from functools import cached_property
from pathlib import Path
from typing import Protocol

import msgspec

from meshfl.data.recipe import Recipe, RecipeSource
from meshfl.data.series import EMPTY_SERIES, STEP_CHOICES_SECONDS, Series
from meshfl.data.time_zones import load_zone
from meshfl.errors import InputError

METADATA_FILE_NAME = "fleet.json"
FLEET_FORMAT_VERSION = 1


class FleetMetadata(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The optional fleet.json. An absent step or zone is inferred from the readings."""

    format_version: int
    step_seconds: int | None = None
    time_zone: str | None = None
    recipe: Recipe | None = None


class ReadingSource(Protocol):
    def infer_step_and_zone(self) -> tuple[int, str]: ...

    def find_time_range(self) -> tuple[int, int] | None:
        """Return the fleet's first and last timestamp in Unix seconds; None without readings."""

    def load_series(self, device_ids: Sequence[str], step_seconds: int) -> list[Series]:
        """Return each device's whole history, which is empty for an unknown device."""


class FileSource:
    """readings.parquet if it exists, otherwise the files under readings/."""

    def __init__(self, fleet_path: Path) -> None:
        self.fleet_file = fleet_path / "readings.parquet"
        self._directory = fleet_path / "readings"

    @cached_property
    def device_files(self) -> dict[str, Path]:
        """Files by device_id. An identifier is matched against names, never used as a path."""
        if self.fleet_file.exists() or not self._directory.is_dir():
            return {}
        files: dict[str, Path] = {}
        for path in sorted(self._directory.iterdir(), key=str):
            if path.suffix.lower() in (".csv", ".parquet") and not path.name.startswith("._"):
                if path.stem in files:
                    raise InputError(f"{files[path.stem]} and {path} name one device; remove one")
                files[path.stem] = path
        return files

    def list_paths(self) -> list[Path]:
        return [self.fleet_file] if self.fleet_file.exists() else list(self.device_files.values())

    def infer_step_and_zone(self) -> tuple[int, str]:
        from meshfl.data.time_survey import infer_step_and_zone

        return infer_step_and_zone(self.list_paths())

    def find_time_range(self) -> tuple[int, int] | None:
        from meshfl.data.time_survey import find_time_range

        return find_time_range(self.list_paths())

    def load_series(self, device_ids: Sequence[str], step_seconds: int) -> list[Series]:
        from meshfl.data.reading_files import read_device_file, read_fleet_file

        if self.fleet_file.exists():
            return read_fleet_file(self.fleet_file, device_ids, step_seconds)
        paths = map(self.device_files.get, device_ids)
        return [read_device_file(path, step_seconds) if path else EMPTY_SERIES for path in paths]


def read_metadata(fleet_path: Path) -> FleetMetadata:
    path = fleet_path / METADATA_FILE_NAME
    if not path.exists():
        return FleetMetadata(FLEET_FORMAT_VERSION)
    try:
        metadata = msgspec.json.decode(path.read_text("utf-8-sig"), type=FleetMetadata)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path} is invalid: {error}") from None
    if metadata.format_version != FLEET_FORMAT_VERSION:
        raise InputError(
            f"{path} has format_version {metadata.format_version}; "
            f"this meshfl reads {FLEET_FORMAT_VERSION}"
        )
    if metadata.step_seconds not in (None, *STEP_CHOICES_SECONDS):
        raise InputError(f"{path}: step_seconds must be one of {STEP_CHOICES_SECONDS}")
    if metadata.time_zone is not None:
        load_zone(metadata.time_zone)
    return metadata


def write_metadata(
    fleet_path: Path, step_seconds: int, time_zone: str, recipe: Recipe | None = None
) -> None:
    metadata = FleetMetadata(FLEET_FORMAT_VERSION, step_seconds, time_zone, recipe)
    text = msgspec.json.format(msgspec.json.encode(metadata))
    (fleet_path / METADATA_FILE_NAME).write_bytes(text + b"\n")


def open_source(fleet_path: Path) -> ReadingSource:
    """Return the fleet's readings. Reading files take precedence over a recipe."""
    files, recipe = FileSource(fleet_path), read_metadata(fleet_path).recipe
    return files if recipe is None or files.list_paths() else RecipeSource(fleet_path, recipe)


def find_step_range(source: ReadingSource, step_seconds: int) -> range:
    bounds = source.find_time_range()
    return range(bounds[0] // step_seconds, bounds[1] // step_seconds + 1) if bounds else range(0)


def count_train_steps(step_count: int, train_fraction: float) -> int:
    # The epsilon keeps a product such as 0.29 * 100 from rounding down to 28.
    return int(step_count * train_fraction + 1e-6)
