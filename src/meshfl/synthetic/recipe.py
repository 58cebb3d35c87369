"""Expands a generated fleet's recipe into the readings of any of its devices.

A recipe is an entry of fleet.json plus recipe.npy, which has three bytes per device: its initial
group, its final group and its weather zone. A device's identifier holds its number.
"""

import re
import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import numpy as np
from msgspec import UNSET, Meta, Struct, UnsetType
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.readings.series import DEFAULT_STEP_SECONDS, EMPTY_SERIES, Series
from meshfl.synthetic.load_model import DeviceStreams, Floats, LoadModel
from meshfl.synthetic.scenarios import CHANGE_FRACTION, get_scenario
from meshfl.synthetic.tags import TAG_LENGTH
from meshfl.synthetic.weather import DAY_STEPS

# Increase it with any change to the values that a recipe expands to.
RECIPE_FORMAT_VERSION = 1
RECIPE_TABLE_NAME = "recipe.npy"
# Monday, 2025-04-07T00:00:00Z.
FIRST_STEP = 1_743_984_000 // DEFAULT_STEP_SECONDS
TIME_ZONE = "UTC"
MAX_DAYS = 3660
# Readings per expansion. With half as many, the overhead of NumPy calls adds up to 8%.
_CHUNK_READINGS = 80 * 28 * DAY_STEPS
_DEVICE_ID_PATTERN = re.compile(r"d([0-9]{7})")


class Recipe(Struct, frozen=True, forbid_unknown_fields=True):
    format_version: int
    scenario: str
    seed: Annotated[int, Meta(ge=0)]
    days: Annotated[int, Meta(ge=1, le=MAX_DAYS)]
    tag_samples: bool = False
    # A device's number is the checksum of its identifier, which may have any form.
    covers_any_id: bool | UnsetType = UNSET


def format_device_id(number: int) -> str:
    """Return a generated device's identifier. Numbers beyond the fleet have readings too."""
    return f"d{number:07d}"


class RecipeSource:
    def __init__(self, fleet_path: Path, recipe: Recipe) -> None:
        if recipe.format_version != RECIPE_FORMAT_VERSION:
            raise InputError(
                f"{fleet_path} has a recipe of format_version {recipe.format_version}, but this "
                f"meshfl expands {RECIPE_FORMAT_VERSION}; run `meshfl generate` again"
            )
        self._recipe = recipe
        self._scenario = get_scenario(recipe.scenario)
        self._step_count = recipe.days * DAY_STEPS
        self._model: LoadModel | None = None
        self._expanded_numbers: set[int] = set()
        self._gap_streams, self._sensor_streams, self._tag_streams = (
            DeviceStreams(recipe.seed, purpose) for purpose in (3, 4, 5)
        )
        try:
            self._table: NDArray[np.uint8] = np.load(fleet_path / RECIPE_TABLE_NAME)
        except (OSError, ValueError, EOFError):
            raise InputError(
                f"{fleet_path / RECIPE_TABLE_NAME} is missing or corrupt; "
                "copy it with fleet.json or run `meshfl generate` again"
            ) from None

    def infer_step_and_zone(self) -> tuple[int, str]:
        return DEFAULT_STEP_SECONDS, TIME_ZONE

    def find_time_range(self) -> tuple[int, int]:
        last_step = FIRST_STEP + self._step_count - 1
        return FIRST_STEP * DEFAULT_STEP_SECONDS, last_step * DEFAULT_STEP_SECONDS

    def load_series(self, device_ids: Sequence[str], step_seconds: int) -> list[Series]:
        if step_seconds != DEFAULT_STEP_SECONDS:
            raise InputError(
                f"a recipe has step_seconds {DEFAULT_STEP_SECONDS}, not {step_seconds}"
            )
        if self._recipe.covers_any_id is True:
            checksums = (zlib.crc32(device_id.encode()) for device_id in device_ids)
            device_ids = [format_device_id(checksum % 10**7) for checksum in checksums]
        matches = [_DEVICE_ID_PATTERN.fullmatch(device_id) for device_id in device_ids]
        rows = iter(self.expand_devices([int(match[1]) for match in matches if match]))
        return [Series(FIRST_STEP, next(rows)) if match else EMPTY_SERIES for match in matches]

    def expand_devices(self, numbers: Sequence[int]) -> Floats:
        """Return the readings of the devices `numbers`, indexed by [device, step]."""
        if self._model is None:
            self._expanded_numbers.update(numbers[:2])
        model, values = self._load_model(), np.empty((len(numbers), self._step_count), np.float32)
        chunk_size = max(1, _CHUNK_READINGS // self._step_count)
        for start in range(0, len(numbers), chunk_size):
            chunk = slice(start, start + chunk_size)
            values[chunk] = self._expand_chunk(model, numbers[chunk])
        return values

    def list_tag_columns(self) -> NDArray[np.int64]:
        """Return the tagged columns, indexed by [run, sample]: a run from 10:00 every 6 days."""
        starts = np.arange(DAY_STEPS * 10 // 24, self._step_count, 6 * DAY_STEPS)
        return starts[:, None] + np.arange(TAG_LENGTH)

    def _load_model(self) -> LoadModel:
        """Keep the model's tables of over 1 MB only once they have served several devices."""
        model = self._model or LoadModel(self._scenario, self._recipe.seed, self._recipe.days)
        self._model = model if len(self._expanded_numbers) > 1 else None
        return model

    def _expand_chunk(self, model: LoadModel, numbers: Sequence[int]) -> Floats:
        initial, final, zones = self._table[np.array(numbers) % len(self._table)].T
        values = model.compute_loads(numbers, initial, zones)
        if len(rows := np.flatnonzero(initial != final).tolist()):
            changed = model.compute_loads([numbers[i] for i in rows], final[rows], zones[rows])
            column = int(self._step_count * CHANGE_FRACTION)
            values[rows, column:] = changed[:, column:]
        scales = np.abs(values).mean(axis=1, keepdims=True) if self._recipe.tag_samples else None
        self._apply_sensor_effects(values, numbers)
        self._apply_gaps(values, numbers)
        if scales is not None:
            columns = self.list_tag_columns().ravel()
            draws = self._tag_streams.draw_uniform(numbers, len(columns))
            values[:, columns] = scales * (0.3 + 1.4 * draws)
        return values

    def _apply_gaps(self, values: Floats, numbers: Sequence[int]) -> None:
        """Drop single readings everywhere, and up to 2% of the range on a quarter of devices."""
        gap_count = round(self._step_count * self._scenario.gap_fraction)
        draws = self._gap_streams.draw_uniform(numbers, 3 + gap_count)
        columns = (draws * self._step_count).astype(np.int64)
        np.put_along_axis(values, columns[:, 3:], np.nan, axis=1)
        for row in np.flatnonzero(draws[:, 0] < 0.25):
            values[row, columns[row, 1] : columns[row, 1] + columns[row, 2] // 50] = np.nan

    def _apply_sensor_effects(self, values: Floats, numbers: Sequence[int]) -> None:
        scenario = self._scenario
        if not (scenario.defect_fraction or scenario.short_fraction or scenario.late_fraction):
            return
        draws = self._sensor_streams.draw_uniform(numbers, 4)
        for series, number, (defect, short, late, start) in zip(
            values, numbers, draws, strict=True
        ):
            if defect < scenario.defect_fraction:
                _apply_defect(series, np.random.default_rng([self._recipe.seed, 6, number]))
            if short < scenario.short_fraction:
                history_steps = 2.1 * (10 / 2.1) ** start * DAY_STEPS
                series[: max(0, int(0.8 * len(series) - history_steps))] = np.nan
            if late < scenario.late_fraction:
                series[: int(len(series) * CHANGE_FRACTION * (1 + start))] = np.nan


def _apply_defect(series: Floats, random: np.random.Generator) -> None:
    start = random.integers(len(series))
    period = slice(start, start + random.integers(DAY_STEPS // 4, 2 * DAY_STEPS))
    match random.choice(["spikes", "stuck", "zeros", "quantized", "gain"]):
        case "spikes":
            series[random.random(len(series)) < 0.003] *= random.uniform(5, 20)
        case "stuck":
            series[period] = series[start]
        case "zeros":
            series[period] = 0
        case "quantized":
            resolution = 0.15 * np.abs(series).mean()
            series[:] = np.rint(series / resolution) * resolution
        case "gain":
            series *= np.linspace(1, random.uniform(0.75, 1.3), len(series), dtype=np.float32)
