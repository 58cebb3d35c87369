"""Locates a fleet's metadata and readings. PyArrow is loaded only when a file must be parsed."""

import os
from collections.abc import Iterable, Sequence
from itertools import chain, compress
from pathlib import Path
from typing import Protocol

import msgspec

from meshfl.errors import InputError
from meshfl.readings.averaging import Cadence, History
from meshfl.readings.decoded_file import open_decoded_file
from meshfl.readings.file_errors import is_system_error, redact_error
from meshfl.readings.identifiers import resolve_identifiers
from meshfl.readings.series import EMPTY_SERIES, STEP_CHOICES_SECONDS, Series
from meshfl.readings.time_zones import load_zone
from meshfl.synthetic.recipe import Recipe, RecipeSource

METADATA_FILE_NAME = "fleet.json"
FLEET_FORMAT_VERSION = 1

# The inode, size and status change time of each of a device's files; None without a file.
FileVersion = tuple[tuple[int, int, int], ...] | None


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
    """A device's own file, if it has readings, replaces its rows of readings.parquet."""

    # A file that raises one of these does not count for the time range.
    _ignored_errors: tuple[type[Exception], ...] = ()

    def __init__(
        self,
        fleet_path: Path,
        cache_directory: Path | None = None,
        decoded_path: Path | None = None,
    ) -> None:
        self.fleet_path = fleet_path
        self.cache_directory = cache_directory
        # By device_id, the readings that the latest read set aside for their dates.
        self.outliers: dict[str, str] = {}
        # By device_id, for the files that had readings finer than the step at the latest read.
        self.cadences: dict[str, Cadence | None] = {}
        # The devices whose latest read failed for another cause than the file's content.
        self.transient_failures: set[str] = set()
        self._decoded_path = decoded_path
        self._fleet_file = fleet_path / "readings.parquet"
        self._directory = fleet_path / "readings"

    def list_paths(self) -> list[Path]:
        names = chain.from_iterable(self._list_file_names().values())
        return [*self._list_fleet_file(), *(self._directory / name for name in sorted(names))]

    def _list_fleet_file(self) -> tuple[Path, ...]:
        return (self._fleet_file,) if self._fleet_file.exists() else ()

    def find_paths(self, device_ids: Sequence[str]) -> list[tuple[Path, ...]]:
        """Return each device's files. Identifiers are matched against names, never made paths."""
        names, shared_paths = self._list_file_names(), self._list_fleet_file()
        if not names:
            return [shared_paths] * len(device_ids)
        return [
            tuple(self._directory / name for name in names.get(device_id, ())) or shared_paths
            for device_id in resolve_identifiers(device_ids, names)
        ]

    def read_file_versions(self, device_ids: Sequence[str]) -> list[FileVersion]:
        paths = self.find_paths(device_ids)
        shared_paths = self._list_fleet_file()
        versions = {
            files: _read_file_version(dict.fromkeys(files + shared_paths)) for files in set(paths)
        }
        return [versions[files] for files in paths]

    def infer_step_and_zone(self) -> tuple[int, str]:
        from meshfl.readings.time_survey import infer_step_and_zone

        return infer_step_and_zone(self._list_fleet_file() or self.list_paths())

    def find_time_range(self) -> tuple[int, int] | None:
        paths = self.list_paths()
        with open_decoded_file(self._decoded_path, self._fleet_file) as decoded:
            if decoded and len(paths) == 1:
                return decoded.header.time_range
        from meshfl.readings.time_range import find_time_range

        return find_time_range(paths, self._ignored_errors)

    def load_series(self, device_ids: Sequence[str], step_seconds: int) -> list[Series]:
        shared_paths = self._list_fleet_file()
        series = [EMPTY_SERIES] * len(device_ids)
        if shared_paths:
            series = self._read_series(shared_paths, device_ids, step_seconds)
        for index, paths in enumerate(self.find_paths(device_ids)):
            if not paths:
                self._set_cadence(device_ids[index], None)
                self.outliers.pop(device_ids[index], None)
            elif paths != shared_paths:
                [own] = self._read_series(paths, [device_ids[index]], step_seconds)
                series[index] = own if len(own.values) or not shared_paths else series[index]
        return series

    def _read_series(
        self, paths: tuple[Path, ...], device_ids: Sequence[str], step_seconds: int
    ) -> list[Series]:
        path, *duplicates = paths
        if duplicates:
            raise InputError(
                f"{self._directory} has both {path.name} and {duplicates[0].name}; remove one"
            )
        histories = self._read_histories(path, device_ids, step_seconds)
        for device_id, (_, outliers, cadence) in zip(device_ids, histories, strict=True):
            self._set_cadence(device_id, cadence)
            self.outliers.pop(device_id, None)
            if outliers:
                self.outliers[device_id] = outliers
        return [history.series for history in histories]

    def _set_cadence(self, device_id: str, cadence: Cadence | None) -> None:
        if cadence or device_id in self.cadences:
            self.cadences[device_id] = cadence

    def _read_histories(
        self, path: Path, device_ids: Sequence[str], step_seconds: int
    ) -> list[History]:
        with open_decoded_file(self._decoded_path, path) as decoded:
            if decoded and decoded.header.step_seconds == step_seconds:
                return decoded.read_histories(device_ids)
        from meshfl.readings.files import read_histories

        selection = device_ids if path == self._fleet_file else None
        return read_histories(path, selection, step_seconds, self.cache_directory)

    def _list_file_names(self) -> dict[str, list[str]]:
        """Return the names of the files under readings/ by device_id."""
        names: dict[str, list[str]] = {}
        for name in os.listdir(self._directory) if self._directory.is_dir() else ():
            device_id, _, extension = name.rpartition(".")
            # macOS stores a file's attributes beside it under the prefix "._".
            if extension.lower() in ("csv", "parquet") and not name.startswith("._"):
                names.setdefault(device_id, []).append(name)
        return names


class TolerantFileSource(FileSource):
    """A node's source: an unreadable file counts as empty, so that the other devices run."""

    _ignored_errors = (Exception,)

    def __init__(
        self,
        fleet_path: Path,
        cache_directory: Path | None = None,
        decoded_path: Path | None = None,
    ) -> None:
        super().__init__(fleet_path, cache_directory, decoded_path)
        # By device_id, why the latest read of its file failed. No message quotes the file.
        self.errors: dict[str, str] = {}

    def read_file_versions(self, device_ids: Sequence[str]) -> list[FileVersion]:
        versions = super().read_file_versions(device_ids)
        self.clear_errors(compress(device_ids, (version is None for version in versions)))
        return versions

    def clear_errors(self, device_ids: Iterable[str]) -> None:
        for device_id in device_ids:
            self.errors.pop(device_id, None)
            self.transient_failures.discard(device_id)

    def _read_series(
        self, paths: tuple[Path, ...], device_ids: Sequence[str], step_seconds: int
    ) -> list[Series]:
        try:
            histories = super()._read_series(paths, device_ids, step_seconds)
        except self._ignored_errors as error:
            self.errors.update(dict.fromkeys(device_ids, redact_error(error, paths[0])))
            if is_system_error(error) or isinstance(error, MemoryError):
                self.transient_failures.update(device_ids)
            else:
                self.transient_failures.difference_update(device_ids)
            return [EMPTY_SERIES] * len(device_ids)
        self.clear_errors(device_ids)
        return histories


def _read_file_version(paths: Iterable[Path]) -> FileVersion:
    version = []
    for path in paths:
        try:
            status = path.stat()
            version.append((status.st_ino, status.st_size, status.st_ctime_ns))
        except OSError:
            version.append((0, 0, 0))
    return tuple(version) or None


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


def open_source(fleet_path: Path, decoded_path: Path | None = None) -> ReadingSource:
    """Return the fleet's readings. Reading files take precedence over a recipe."""
    files, recipe = FileSource(fleet_path, None, decoded_path), read_metadata(fleet_path).recipe
    return files if recipe is None or files.list_paths() else RecipeSource(fleet_path, recipe)


def find_step_range(source: ReadingSource, step_seconds: int) -> range:
    bounds = source.find_time_range()
    return range(bounds[0] // step_seconds, bounds[1] // step_seconds + 1) if bounds else range(0)


def count_train_steps(step_count: int, train_fraction: float) -> int:
    # The epsilon keeps a product such as 0.29 * 100 from rounding down to 28.
    return int(step_count * train_fraction + 1e-6)
