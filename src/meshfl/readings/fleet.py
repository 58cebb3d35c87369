"""The fleet directory. A "row" is a device's position in devices.csv."""

import importlib
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.coarse_readings import repeat_readings
from meshfl.readings.fleet_weather import find_weather_file
from meshfl.readings.link_survey import LinkSurvey
from meshfl.readings.series import SeriesBatch
from meshfl.readings.sources import (
    ReadingSource,
    count_train_steps,
    find_step_range,
    open_source,
    read_metadata,
)
from meshfl.weather.wire.messages import Issue

FLEET_FILE_NAMES = (
    *("fleet.json", "devices.csv", "links.csv", "labels.csv"),
    *("readings.parquet", "recipe.npy", "tags.json"),
)


class Fleet:
    """A fleet directory. Each attribute reads its file on first use."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.metadata = read_metadata(path)
        self._labels: dict[str, list[str | None]] = {}

    @property
    def device_ids(self) -> list[str]:
        return self._devices[0]

    @property
    def positions(self) -> NDArray[np.float64] | None:
        """Meters, indexed by [row, axis]; None unless every device has x and y."""
        return self._devices[1]

    @property
    def links(self) -> NDArray[np.int64]:
        """Each undirected link once, as a pair of ascending rows."""
        return self._link_table[0]

    @property
    def link_survey(self) -> LinkSurvey:
        """The `loss` and `availability` of each of `links`."""
        return self._link_table[1]

    @property
    def step_seconds(self) -> int:
        return self.metadata.step_seconds or self._inferred_step_and_zone[0]

    @property
    def time_zone(self) -> str:
        return self.metadata.time_zone or self._inferred_step_and_zone[1]

    @property
    def first_step(self) -> int:
        return self._step_range.start

    @property
    def step_count(self) -> int:
        return len(self._step_range)

    def get_train_step_count(self, train_fraction: float) -> int:
        return count_train_steps(self.step_count, train_fraction)

    def load_series(self, rows: Iterable[int]) -> SeriesBatch:
        """Return the readings of `rows` over the fleet's whole time range."""
        device_ids = [self.device_ids[row] for row in rows]
        values = np.empty((len(device_ids), self.step_count), np.float32)
        for index, series in enumerate(self._source.load_series(device_ids, self.step_seconds)):
            repeated = repeat_readings(series, self.step_seconds).series
            values[index] = repeated.copy_range(self.first_step, self._step_range.stop).values
        return SeriesBatch(values, self.first_step, self.step_seconds, self.time_zone)

    def load_labels(self, column: str = "label") -> list[str | None] | None:
        """Return each row's true group, or None without labels.csv. For evaluation only."""
        from meshfl.readings.topology import read_labels

        path = self.path / "labels.csv"
        if not path.exists():
            return None
        if column not in self._labels:
            self._labels[column] = read_labels(path, self.device_ids, column)
        return list(self._labels[column])

    def load_ratings(self) -> dict[str, float]:
        """Return the `rating_kw` of the devices that have one, by identifier."""
        from meshfl.readings.device_columns import read_ratings

        if (ratings_kw := read_ratings(self.path / "devices.csv")) is None:
            return {}
        return {name: kw for name, kw in zip(self.device_ids, ratings_kw, strict=True) if kw}

    def load_weather_zones(self) -> dict[str, str]:
        """Return the `weather_zone` of the devices that have one, by identifier."""
        from meshfl.readings.weather_file import read_device_zones

        zones = read_device_zones(self.path / "devices.csv")
        return {name: zone for name, zone in zip(self.device_ids, zones, strict=False) if zone}

    def load_weather(self) -> dict[str, list[Issue]]:
        """Return the issues of the weather file by zone; nothing without such a file."""
        return self._weather

    def count_devices_without_weather(self) -> int:
        """Return how many devices have no forecast in the weather file; 0 without such a file."""
        if not self._weather:
            return 0
        zones = self.load_weather_zones()
        covered_zones = {
            zone
            for zone, issues in self._weather.items()
            if any(issue.observation_delay is None for issue in issues)
        }
        return sum(zones.get(name, "") not in covered_zones for name in self.device_ids)

    @contextmanager
    def prefetch_topology(self) -> Iterator[None]:
        """Read the devices and links on a thread. Their next use raises any error again."""
        # Two threads that import PyArrow at once could see its modules half initialized.
        importlib.import_module("meshfl.readings.topology")
        with ThreadPoolExecutor(1) as executor:
            executor.submit(lambda: self.links)
            yield

    @cached_property
    def _devices(self) -> tuple[list[str], NDArray[np.float64] | None]:
        from meshfl.readings.topology import read_devices

        return read_devices(self.path / "devices.csv")

    @cached_property
    def _link_table(self) -> tuple[NDArray[np.int64], LinkSurvey]:
        from meshfl.readings.topology import read_links

        return read_links(self.path / "links.csv", self.device_ids)

    @cached_property
    def _weather(self) -> dict[str, list[Issue]]:
        if (path := find_weather_file(self.path)) is None:
            return {}
        from meshfl.readings.weather_file import check_zones, read_weather_file

        issues, zones = read_weather_file(path), self.load_weather_zones()
        check_zones(path, issues.keys(), {zones.get(name, "") for name in self.device_ids})
        return issues

    @cached_property
    def _source(self) -> ReadingSource:
        return open_source(self.path)

    @cached_property
    def _inferred_step_and_zone(self) -> tuple[int, str]:
        return self._source.infer_step_and_zone()

    @cached_property
    def _step_range(self) -> range:
        return find_step_range(self._source, self.step_seconds)


def open_fleet(path: str | os.PathLike[str]) -> Fleet:
    if not Path(path, "devices.csv").is_file():
        raise InputError(
            f"{path} is not a fleet directory: it has no devices.csv; "
            "create one with `meshfl generate` or `meshfl import`"
        )
    return Fleet(Path(path))


@contextmanager
def create_fleet_directory(path: Path, overwrite: bool) -> Iterator[Path]:
    """Yield a staging directory whose files replace the fleet at `path` on success."""
    if path.exists() and not path.is_dir():
        raise InputError(f"{path} is a file; give a directory for the fleet")
    if (path / "readings").exists():
        raise InputError(f"{path} holds a readings directory; choose another output directory")
    existing = [name for name in FLEET_FILE_NAMES if (path / name).exists()]
    if existing and not overwrite:
        raise InputError(
            f"{path} already holds {existing[0]}; choose another directory or pass --overwrite"
        )
    ancestor = next(parent for parent in (path, *path.absolute().parents) if parent.is_dir())
    with tempfile.TemporaryDirectory(prefix=".meshfl-", dir=ancestor) as staging:
        yield Path(staging)
        path.mkdir(parents=True, exist_ok=True)
        for name in (*FLEET_FILE_NAMES, "weather.parquet"):
            if Path(staging, name).exists():
                shutil.move(Path(staging, name), path / name)
            elif name in FLEET_FILE_NAMES:
                (path / name).unlink(missing_ok=True)
