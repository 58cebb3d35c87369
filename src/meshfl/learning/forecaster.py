"""Turns a model's output into forecasts in kW. Nodes and offline evaluation share this path.

    readings -> rounding -> anomalies.py -> model and correction.py -> shifts.py -> bounds

The band and the correction are fitted to older readings, and can be kept for many forecasts.
"""

from dataclasses import dataclass, replace

import numpy as np

from meshfl.learning import anomalies, correction, intervals
from meshfl.learning.arrays import Floats, Records, stack_lags
from meshfl.learning.calendar import count_slots
from meshfl.learning.codec import Parameters
from meshfl.learning.correction import CorrectionInputs, LoadDistribution
from meshfl.learning.model import ForecastModel
from meshfl.learning.stages import Stages
from meshfl.learning.window import (
    MAX_FIT_LIFETIME_STEPS,
    MAX_PLAUSIBLE_LOAD_KW,
    MAX_SCALED_LOAD,
    LoadWindow,
    build_batch_calendar,
    build_window,
    slice_batch,
)
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import DAY_SECONDS, SeriesBatch

# The cost of a baseline grows with the square of the days. This bound matters for steps over 1 h.
MAX_WINDOW_DAYS = 224
_MIN_LIFETIME_STEPS = 12
# An irregular load's own regression cannot tell the weather from its noise, yet the weather is what
# remains in a total. Between these leads, its mean therefore moves this far toward the last day.
_LAST_DAY_LEAD_HOURS = (2, 12)
MAX_LAST_DAY_SHARE = 0.8
# Forecasts see the sign, the exponent and 7 fraction bits of a reading: an interval of 0.4% to
# 0.8%. The other bits are set to a pattern near the middle, which no round number has.
_KEPT_BITS = np.uint32(0xFFFF0000)
_FILL_BITS = np.uint32(0x00007A5B)


@dataclass(frozen=True, slots=True)
class Forecaster:
    model: ForecastModel
    parameters: Parameters

    def predict_scaled_loads(self, window: LoadWindow, origin_count: int | None = None) -> Floats:
        """Return the model's forecasts from the last `origin_count` steps, finite and bounded."""
        origin_count = origin_count or window.loads.shape[1]
        forecasts = self.model.predict_newest_loads(self.parameters, window, origin_count)
        limit = np.float32(2 * MAX_SCALED_LOAD)
        return np.fmax(np.fmin(np.asarray(forecasts, np.float32), limit), -limit)


def round_readings(values: Floats) -> Floats:
    """Drop the low bits of each reading, so that no forecast can reveal them. Faults become NaN."""
    bits = np.asarray(values, np.float32).view(np.uint32) & _KEPT_BITS
    bits |= _FILL_BITS
    rounded, magnitudes = bits.view(np.float32), np.abs(values)
    rounded[magnitudes < 1e-30] = 0
    rounded[magnitudes > MAX_PLAUSIBLE_LOAD_KW] = np.nan
    return rounded


def limit_step_count(step_count: int, settings: FleetSettings) -> int:
    """Shorten a window of `step_count` steps to MAX_WINDOW_DAYS."""
    return min(step_count, MAX_WINDOW_DAYS * count_slots(settings.step_seconds))


def count_lifetime_steps(reading_count: int, settings: FleetSettings) -> int:
    """Return how long a fit to `reading_count` readings lasts.

    That is two days, or 96 steps if those take longer, and less while it would add over an eighth
    to the readings.
    """
    step_count = MAX_FIT_LIFETIME_STEPS
    if step_count * settings.step_seconds > 2 * DAY_SECONDS:
        step_count //= 2
    while step_count > _MIN_LIFETIME_STEPS and 8 * step_count > reading_count:
        step_count //= 2
    return step_count


def trim_history(history: SeriesBatch) -> SeriesBatch:
    """Drop the gap before the first rounded reading of a one-device `history`."""
    first_column = int(np.isfinite(history.values[0]).argmax())
    return slice_batch(history, slice(1), first_column, history.values.shape[1])


def fit_band(settings: FleetSettings, history: SeriesBatch) -> Records:
    """`history` holds the rounded readings of one device, and at least one."""
    return anomalies.fit_band(history.values[0], build_batch_calendar(history, settings.horizon))


def fit_correction(
    settings: FleetSettings, history: SeriesBatch, band: Records, forecaster: Forecaster | None
) -> Records:
    """The result depends on `forecaster` only if is_corrected_directly(forecaster)."""
    calendar = build_batch_calendar(history, settings.horizon)
    loads = anomalies.remove_anomalies(band, history.values, calendar)
    window = build_window(replace(history, values=loads), settings.horizon, is_training=True)
    if forecaster and is_corrected_directly(forecaster):
        return correction.fit_correction(window, forecaster.predict_scaled_loads(window))
    return correction.fit_correction(window, None)


def is_corrected_directly(forecaster: Forecaster | None) -> bool:
    return forecaster is not None and forecaster.model.equivalent_history_days is None


def forecast_loads(
    settings: FleetSettings,
    batch: SeriesBatch,
    bands: Records,
    corrections: Records,
    forecaster: Forecaster | None,
    origin_count: int = 1,
) -> Stages[LoadDistribution]:
    """Forecast in kW from the last `origin_count` steps of `batch`, which holds rounded readings.

    Without `forecaster`, this is the local fallback.
    """
    calendar = build_batch_calendar(batch, settings.horizon)
    screened = anomalies.screen_readings(bands, batch.values, calendar, origin_count)
    yield "batch"
    window = build_window(
        replace(batch, values=screened.loads),
        settings.horizon,
        is_training=False,
        scale_step_count=batch.values.shape[1] - origin_count + 1,
    )
    yield "batch"
    inputs = CorrectionInputs(window, origin_count)
    yield "batch"
    distribution = yield from _predict_distribution(inputs, corrections, forecaster, origin_count)
    yield "batch"
    loads = np.array(distribution)
    intervals.adjust_bounds(loads[2:], corrections["adjustments"])
    lead_hours = np.arange(1, settings.horizon + 1)[:, None] * settings.step_seconds / 3600
    if (shares := np.interp(lead_hours, _LAST_DAY_LEAD_HOURS, (0, MAX_LAST_DAY_SHARE))).any():
        is_irregular = ~bands["is_regular"][:, None, None]
        loads[0] += is_irregular * shares * (inputs.repeat_last_day() - loads[0])
    loads *= window.scales[:, None, None]
    if shift := screened.shift:
        shifted = shift.forecasts + shift.ratios * (loads - loads[1])
        # A few shifts last very long, which keeps the mean up longer than the quantiles.
        loads[0] += shift.weights**0.25 * (shifted[1] - loads[0])
        shifted[1] = shift.limit_medians(loads[1], shifted[1])
        loads[1:] += shift.weights * (shifted[1:] - loads[1:])
    mean, median, lower, upper = np.fmax(np.fmin(loads, screened.max_loads), screened.min_loads)
    return LoadDistribution(mean, median, np.minimum(lower, median), np.maximum(upper, median))


def _predict_distribution(
    inputs: CorrectionInputs, corrections: Records, forecaster: Forecaster | None, origin_count: int
) -> Stages[LoadDistribution]:
    window = inputs.window
    if forecaster is None:
        return correction.apply_correction(corrections, inputs, None)
    forecasts = forecaster.predict_scaled_loads(window, origin_count)
    model = forecaster.model
    loads = correction.blend_forecasts(
        corrections, inputs, forecasts, model.equivalent_history_days
    )
    yield "batch"
    return loads._replace(
        median=model.refine_medians(forecaster.parameters, window, loads, forecasts)
    )


def convert_to_kilowatts(forecasts: Floats, window: LoadWindow, batch: SeriesBatch) -> Floats:
    """Undo the scaling. Load that clipping hid from the model is assumed to persist, mostly."""
    limits = window.scales[:, None] * np.float32(MAX_SCALED_LOAD)
    readings = np.where(window.observed > 0, batch.values, np.float32(0))
    excess = readings - readings.clip(-limits, limits)
    persistent_excess = np.float32(0.9) * stack_lags(excess, 2).mean(axis=1, keepdims=True)
    return np.asarray(forecasts * window.scales[:, None, None] + persistent_excess)
