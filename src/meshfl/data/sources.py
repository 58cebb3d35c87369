"""Locates a fleet's metadata and readings. PyArrow is loaded only when a file must be parsed."""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

import msgspec

from meshfl.data.recipe import Recipe, RecipeSource
from meshfl.data.series import EMPTY_SERIES, STEP_CHOICES_SECONDS, Series
from meshfl.data.time_zones import load_zone
from meshfl.errors import InputError

METADATA_FILE_NAME = "fleet.json"
FLEET_FORMAT_VERSION = 1

# Size in bytes and modification time in nanoseconds; None without a file.
FileVersion = tuple[int, int] | None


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

    def __init__(self, fleet_path: Path, cache_directory: Path | None = None) -> None:
        self.fleet_path = fleet_path
        self.cache_directory = cache_directory
        self._fleet_file = fleet_path / "readings.parquet"
        self._directory = fleet_path / "readings"

    def list_paths(self) -> list[Path]:
        if self._fleet_file.exists():
            return [self._fleet_file]
        return [self._directory / name for name in sorted(self._list_file_names().values())]

    def find_paths(self, device_ids: Sequence[str]) -> list[Path | None]:
        """Return each device's file. Identifiers are matched against names, never made paths."""
        if self._fleet_file.exists():
            return [self._fleet_file] * len(device_ids)
        names = map(self._list_file_names().get, device_ids)
        return [self._directory / name if name else None for name in names]

    def read_file_versions(self, device_ids: Sequence[str]) -> list[FileVersion]:
        paths = self.find_paths(device_ids)
        statuses = {path: path.stat() for path in set(paths) if path}
        return [(statuses[p].st_size, statuses[p].st_mtime_ns) if p else None for p in paths]

    def infer_step_and_zone(self) -> tuple[int, str]:
        from meshfl.data.time_survey import infer_step_and_zone

        return infer_step_and_zone(self.list_paths())

    def find_time_range(self) -> tuple[int, int] | None:
        from meshfl.data.time_survey import find_time_range

        return find_time_range(self.list_paths())

    def load_series(self, device_ids: Sequence[str], step_seconds: int) -> list[Series]:
        from meshfl.data.reading_files import read_series

        if self._fleet_file.exists():
            return read_series(self._fleet_file, device_ids, step_seconds, self.cache_directory)
        return [
            read_series(path, None, step_seconds, self.cache_directory)[0] if path else EMPTY_SERIES
            for path in self.find_paths(device_ids)
        ]

    def _list_file_names(self) -> dict[str, str]:
        """Return the names of the files under readings/ by device_id."""
        names: dict[str, str] = {}
        for name in os.listdir(self._directory) if self._directory.is_dir() else ():
            device_id, _, extension = name.rpartition(".")
            # macOS stores a file's attributes beside it under the prefix "._".
            if extension.lower() in ("csv", "parquet") and not name.startswith("._"):
                if device_id in names:
                    raise InputError(
                        f"{self._directory} has both {names[device_id]} and {name}; remove one"
                    )
                names[device_id] = name
        return names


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
