"""Serves the forecasts of one node's devices, in batches.

A forecast is a function of the device's index, its readings and the model. The band and the
correction are fitted to the readings before a step that follows from those, and cached until that
step or those readings change. The cache therefore changes no forecast, and neither does a restart.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import numpy as np

from meshfl.learning import forecaster as pipeline
from meshfl.learning.aggregation import ModelAggregation
from meshfl.learning.arrays import Floats, Records, stack_records
from meshfl.learning.correction import LoadDistribution
from meshfl.learning.forecaster import Forecaster, round_readings
from meshfl.learning.model import ForecastModel
from meshfl.learning.short_history import count_required_readings, forecast_recent_level
from meshfl.learning.training import retain_heap
from meshfl.learning.window import (
    HISTORY_STEPS,
    MAX_FIT_LIFETIME_STEPS,
    MAX_PLAUSIBLE_LOAD_KW,
    WINDOW_STEPS,
    find_readings,
)
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.series import DAY_SECONDS, Series, SeriesBatch

# A fit needs as much temporary memory as a training batch of this many devices.
_FIT_HEAP_DEVICE_COUNT = 8
# A sensor is stuck if a day of readings, and at least this many, round to one value.
_MIN_STUCK_READINGS = 8
# A single forecast costs ten times one in a batch, so those of the busiest devices are kept.
MAX_RECENT_FORECASTS = 512

# The device, the revision, end step and newest value of its readings, and the model.
_ForecastKey = tuple[int, int, int, float, bytes | None]


@dataclass(frozen=True, slots=True)
class Forecast:
    # Unix time of the last reading used, and of the start of each forecast interval.
    origin: int
    timestamps: list[int]
    # The mean, and the 50%, 10% and 90% quantiles.
    load_kw: list[float]
    median_kw: list[float]
    lower_kw: list[float]
    upper_kw: list[float]
    source: Literal["cluster", "local"]


class SensorStatus(NamedTuple):
    # Unix time of the start of the newest step with a reading.
    newest_timestamp: int
    is_stuck: bool


class _Fit(NamedTuple):
    # The readings' first step, end step and revision, and the model if the fit depends on it.
    key: tuple[int, int, int, bytes | None]
    band: Records
    correction: Records


def get_fit_phase(device: int) -> int:
    """Return the offset that spreads a node's fits evenly over the steps.

    Consecutive fits with one phase share their cached calendar, kernels and taper.
    """
    return device % MAX_FIT_LIFETIME_STEPS


class ForecastService:
    def __init__(
        self, model: ForecastModel, aggregation: ModelAggregation, buffer: ReadingBuffer
    ) -> None:
        self._settings = model.settings
        self._model = model
        self._aggregation = aggregation
        self._buffer = buffer
        self.fits_depend_on_model = model.equivalent_history_days is None
        self._fits: dict[int, _Fit] = {}
        # From the least to the most recently used.
        self._recent_forecasts: dict[_ForecastKey, Forecast] = {}

    def compute_forecasts(
        self, devices: Sequence[int], model: bytes | None
    ) -> list[Forecast | None]:
        """Forecast from each device's newest reading, or return None for it if it has none.

        Without `model`, or with too short a history for it, a device uses its readings alone.
        """
        retain_heap(len(devices))
        self._buffer.load_histories(devices)
        groups: defaultdict[int, dict[int, Series]] = defaultdict(dict)
        forecasts: dict[int, Forecast] = {}
        keys: dict[int, _ForecastKey] = {}
        for device in devices:
            if (history := self._read_history(device)) is None:
                continue
            revision = self._buffer.get_revision(device)
            keys[device] = device, revision, history.end_step, history.values.item(-1), model
            if recent := self._recent_forecasts.pop(keys[device], None):
                forecasts[device] = recent
            else:
                groups[history.end_step][device] = history
        for end_step, histories in groups.items():
            forecasts |= self._forecast_group(histories, end_step, model)
        if len(devices) == 1:
            self._recent_forecasts.update((key, forecasts[device]) for device, key in keys.items())
            if len(self._recent_forecasts) > MAX_RECENT_FORECASTS:
                del self._recent_forecasts[next(iter(self._recent_forecasts))]
        return [forecasts.get(device) for device in devices]

    def refresh_fit(self, device: int, model: bytes | None) -> bool:
        """Cache the fit for the device's next forecast. Return whether one had to be computed."""
        if (history := self._read_history(device)) is None:
            return False
        step_count = pipeline.limit_step_count(WINDOW_STEPS, self._settings)
        reading_count = int(np.count_nonzero(find_readings(history.values[-step_count:])))
        if reading_count < count_required_readings(self._settings):
            return False
        return self._update_fit(device, history, reading_count, model)

    def get_sensor_status(self, device: int) -> SensorStatus | None:
        """Return None if the device has no readings."""
        if (history := self._read_history(device)) is None:
            return None
        values, step_seconds = history.values, self._settings.step_seconds
        is_stuck = False
        # Most sensors differ from their reading of 2 hours ago by more than rounding hides.
        newest, older = values.item(-1), values.item(max(len(values) - _MIN_STUCK_READINGS, 0))
        if not abs(newest - older) > 0.01 * abs(newest):
            count = max(DAY_SECONDS // step_seconds, _MIN_STUCK_READINGS)
            readings = round_readings(values[find_readings(values)][-count:])
            is_stuck = np.count_nonzero(readings == readings[-1]) == count
        return SensorStatus((history.end_step - 1) * step_seconds, bool(is_stuck))

    def _read_history(self, device: int) -> Series | None:
        """Return the device's series up to its newest valid reading."""
        series = self._buffer.get_window(device)
        if len(series.values) and abs(series.values.item(-1)) <= MAX_PLAUSIBLE_LOAD_KW:
            return series
        (steps,) = find_readings(series.values).nonzero()
        return Series(series.first_step, series.values[: steps[-1] + 1]) if len(steps) else None

    def _forecast_group(
        self, histories: dict[int, Series], end_step: int, model: bytes | None
    ) -> dict[int, Forecast]:
        """Forecast for the devices whose `histories` all end at `end_step`."""
        settings = self._settings
        step_count = pipeline.limit_step_count(WINDOW_STEPS, settings)
        values = np.full((len(histories), step_count), np.nan, np.float32)
        for row, history in enumerate(histories.values()):
            values[row, -len(history.values) :] = history.values[-step_count:]
        values = round_readings(values)
        counts = [np.count_nonzero(is_reading) for is_reading in values == values]
        required_count = count_required_readings(settings)
        forecasts: dict[int, Forecast] = {}
        rows, fits = [], {}
        for row, (device, history) in enumerate(histories.items()):
            if counts[row] < required_count:
                loads = forecast_recent_level(settings, values[row])
                (forecasts[device],) = self._list_forecasts(loads, end_step, "local")
                continue
            self._update_fit(device, history, int(counts[row]), model)
            rows.append(row)
            fits[device] = self._fits[device]
        if rows:
            loads = pipeline.forecast_loads(
                settings,
                self._build_batch(values[rows], end_step - step_count),
                stack_records([fit.band for fit in fits.values()]),
                stack_records([fit.correction for fit in fits.values()]),
                self._build_forecaster(model),
            )
            listed = self._list_forecasts(loads, end_step, "cluster" if model else "local")
            forecasts.update(zip(fits, listed, strict=True))
        return forecasts

    def _update_fit(
        self, device: int, history: Series, reading_count: int, model: bytes | None
    ) -> bool:
        # A fit excludes the newest step, which may still change.
        lifetime = pipeline.count_lifetime_steps(reading_count, self._settings)
        end_step = history.end_step - 1 - (history.end_step + get_fit_phase(device)) % lifetime
        model = model if self.fits_depend_on_model else None
        # Faulty readings move the window, but not `end_step`.
        first_step = max(history.first_step, end_step - HISTORY_STEPS)
        key = first_step, end_step, self._buffer.get_revision(device), model
        if device in self._fits and self._fits[device].key == key:
            return False
        forecaster = self._build_forecaster(model)
        self._fits[device] = _Fit(key, *self._fit_history(history, end_step, forecaster))
        return True

    def _build_forecaster(self, model: bytes | None) -> Forecaster | None:
        return Forecaster(self._model, self._aggregation.decode_model(model)) if model else None

    def _fit_history(
        self, series: Series, end_step: int, forecaster: Forecaster | None
    ) -> tuple[Records, Records]:
        retain_heap(_FIT_HEAP_DEVICE_COUNT)
        step_count = pipeline.limit_step_count(HISTORY_STEPS, self._settings)
        first_step, values = series.copy_range(end_step - step_count, end_step)
        history = pipeline.trim_history(self._build_batch(round_readings(values)[None], first_step))
        band = pipeline.fit_band(self._settings, history)
        return band, pipeline.fit_correction(self._settings, history, band, forecaster)

    def _build_batch(self, values: Floats, first_step: int) -> SeriesBatch:
        timing = first_step, self._buffer.step_seconds, self._buffer.time_zone
        return SeriesBatch(values, *timing, self._settings.holidays)

    def _list_forecasts(
        self, loads: LoadDistribution, end_step: int, source: Literal["cluster", "local"]
    ) -> list[Forecast]:
        step_seconds = self._settings.step_seconds
        origin = (end_step - 1) * step_seconds
        timestamps = [(end_step + lead) * step_seconds for lead in range(self._settings.horizon)]
        return [
            Forecast(origin, timestamps, mean, median, lower, upper, source)
            for mean, median, lower, upper in np.stack(loads, axis=1)[..., 0].tolist()
        ]
