"""Replays forecasts over the held-out range, as devices would have made them."""

from collections.abc import Callable, Iterator, Sequence
from copy import copy
from dataclasses import replace
from functools import cached_property
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.learning.arrays import Floats, stack_shifts
from meshfl.learning.forecaster import Forecaster, LoadDistribution, convert_to_kilowatts
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.learning.window import (
    WINDOW_STEPS,
    LoadWindow,
    build_window,
    find_readings,
    slice_batch,
)
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import Fleet
from meshfl.readings.series import SeriesBatch
from meshfl.report.served_replay import replay_peaks, replay_served_forecasts

# A live device recomputes its scale at every forecast; the replay does so after this many steps.
_SEGMENT_STEPS = 1024
# Readings per HeldOutBatch, and per call to Fleet.load_series.
_BATCH_READING_COUNT = 16 * WINDOW_STEPS
_LOAD_READING_COUNT = 1 << 23
# Multiples of this fraction spread over a range without aliasing with the day or the week.
_GOLDEN_FRACTION = (5**0.5 - 1) / 2

# Error by row of the fleet. Rows whose error is undefined are absent.
DeviceErrors = dict[int, float]


class HeldOutBatch:
    """The readings of a few devices, split at the end of the training range.

    Origins run from the last training step to the last step that has a full horizon after it.
    """

    def __init__(
        self,
        rows: list[int],
        device_ids: list[str],
        series: SeriesBatch,
        train_step_count: int,
        horizon: int,
        weathers: Sequence[ZoneWeather | None] = (),
    ) -> None:
        self.rows = rows
        self.device_ids = device_ids
        self.weathers = weathers
        self.training = slice_batch(series, slice(None), 0, train_step_count)
        self._series = series
        self._horizon = horizon
        self._origins = range(train_step_count - 1, series.values.shape[1] - horizon)
        # The positions in `_origins` that this batch covers.
        self.origin_indexes = np.arange(len(self._origins))
        self.origin_timestamps = (series.first_step + np.array(self._origins)) * series.step_seconds
        self._readings = stack_shifts(series.values[:, train_step_count - 1 :], horizon + 1)
        # [device, origin]
        self.has_reading = find_readings(self._readings[:, 0])

    def sample_origins(self, count: int) -> "HeldOutBatch":
        """Return this batch with about `count` of its origins, the same for all of a fleet."""
        total = len(self.origin_indexes)
        if count >= total:
            return self
        indexes = np.unique((np.arange(count) * _GOLDEN_FRACTION % 1 * total).astype(np.intp))
        sample = copy(self)
        sample.origin_indexes = self.origin_indexes[indexes]
        sample.origin_timestamps = self.origin_timestamps[indexes]
        sample._readings = self._readings[..., indexes]
        sample.has_reading = self.has_reading[:, indexes]
        sample.is_scored = self.is_scored[..., indexes]
        return sample

    def build_training_window(self) -> LoadWindow:
        return build_window(self.training, self._horizon, is_training=True)

    @cached_property
    def _segments(self) -> list[tuple[SeriesBatch, LoadWindow, int]]:
        """Series, window and first origin of each segment."""
        segments = []
        for start in self._origins[::_SEGMENT_STEPS]:
            stop = min(start + _SEGMENT_STEPS, self._origins.stop)
            series = slice_batch(self._series, slice(None), start + 1 - WINDOW_STEPS, stop)
            past_step_count = min(start + 1, WINDOW_STEPS)
            window = build_window(
                series, self._horizon, is_training=False, scale_step_count=past_step_count
            )
            segments.append((series, window, past_step_count - 1))
        return segments

    def forecast_loads(self, predict_scaled_loads: Callable[[LoadWindow], Floats]) -> Floats:
        """Return forecasts in kW, as [device, horizon, origin]."""
        parts = [
            convert_to_kilowatts(predict_scaled_loads(window), window, series)[:, :, first_origin:]
            for series, window, first_origin in self._segments
        ]
        return np.concatenate(parts, axis=2).take(self.origin_indexes, axis=2)

    def forecast_served_loads(
        self, settings: FleetSettings, forecaster: Forecaster | None
    ) -> LoadDistribution:
        """Return what the devices would serve. Without `forecaster`, that is the local fallback."""
        return self.replay_forecasts(settings, forecaster)[0]

    def replay_forecasts(
        self, settings: FleetSettings, forecaster: Forecaster | None
    ) -> tuple[LoadDistribution, NDArray[np.object_]]:
        """Return those loads, and [device, origin]: the time of the weather issue used, or None."""
        origins = self._origins.start + self.origin_indexes
        return replay_served_forecasts(
            self._series, origins, settings.horizon, forecaster, self.weathers
        )

    def estimate_served_peaks(self, served: LoadDistribution) -> Floats:
        """Return the 50% and 90% quantiles of the peaks of `served`, as [2, device, origin]."""
        quantiles = np.empty((2, *self.has_reading.shape), np.float32)
        origins = self._origins.start + self.origin_indexes
        for row, index, peak in replay_peaks(self._series, origins, served):
            quantiles[:, row, index] = peak.median_kw, peak.upper_kw
        return quantiles

    def get_actual_loads(self) -> Floats:
        """Return the readings after each origin, as [device, horizon, origin]; NaN is a gap."""
        targets = self._readings[:, 1:]
        return np.where(find_readings(targets), targets, np.float32(np.nan))

    def forecast_persistence(self) -> Floats:
        return self._readings[:, :1]

    @cached_property
    def is_scored(self) -> NDArray[np.bool_]:
        """[device, horizon, origin]: whether both the origin and the target have a reading."""
        return find_readings(self._readings[:, 1:]) & self.has_reading[:, None]

    def measure_errors(self, forecasts: Floats, power: int = 1) -> DeviceErrors:
        """Return each device's normalized MAE, or with `power=2` its normalized RMSE."""
        targets, is_scored = self._readings[:, 1:], self.is_scored
        is_training = find_readings(self.training.values)
        with np.errstate(all="ignore"):
            errors = np.where(is_scored, np.abs(forecasts - targets), 0) ** power
            means = errors.sum((1, 2), np.float64) / is_scored.sum(axis=(1, 2))
            loads = np.where(is_training, np.abs(self.training.values), 0).sum(1, np.float64)
            normalized = means ** (1 / power) / (loads / is_training.sum(axis=1))
        pairs = zip(self.rows, normalized.tolist(), strict=True)
        return dict(compress(pairs, (loads > 0) & is_scored.any(axis=(1, 2))))


def count_training_steps(fleet: Fleet, settings: FleetSettings) -> int:
    train_step_count = fleet.get_train_step_count(settings.train_fraction)
    if not 0 < train_step_count <= fleet.step_count - settings.horizon:
        raise InputError(
            f"--train-fraction {settings.train_fraction} splits {fleet.step_count} steps into "
            f"{train_step_count} for training and {fleet.step_count - train_step_count} held out; "
            f"evaluation needs at least 1 and {settings.horizon}: use a fraction such as 0.8"
        )
    return train_step_count


def load_batches(
    fleet: Fleet, settings: FleetSettings, rows: Sequence[int], keys: Sequence[int] = ()
) -> Iterator[HeldOutBatch]:
    """Yield the readings of `rows`. The rows of a batch have equal `keys`, if those are given."""
    keys = keys or [0] * len(rows)
    train_step_count = count_training_steps(fleet, settings)
    load_size = max(_LOAD_READING_COUNT // fleet.step_count, 1)
    batch_size = max(_BATCH_READING_COUNT // fleet.step_count, 1)
    zone_weathers = {zone: ZoneWeather(issues) for zone, issues in fleet.load_weather().items()}
    zones = fleet.load_weather_zones() if zone_weathers else {}
    for first in range(0, len(rows), load_size):
        loaded = fleet.load_series(rows[first : first + load_size])
        loaded_keys = np.array(keys[first : first + load_size])
        for key in np.unique(loaded_keys):
            members = np.flatnonzero(loaded_keys == key)
            for positions in np.split(members, range(batch_size, len(members), batch_size)):
                series = replace(
                    loaded, values=loaded.values[positions], holidays=settings.holidays
                )
                batch_rows = [rows[first + position] for position in positions]
                device_ids = [fleet.device_ids[row] for row in batch_rows]
                weathers = [zone_weathers.get(zones.get(name, "")) for name in device_ids]
                yield HeldOutBatch(
                    batch_rows, device_ids, series, train_step_count, settings.horizon, weathers
                )
