"""Scores a device's forecasts for its newest day of readings, by replaying them.

A parent sees a leaf's score, and the difference of two exact scores is the newest reading's own
error. So a score uses a few secret origins and secret weights, which all change with the readings,
and it changes at most once an hour. Errors grow with the load, so their unit is the day's own mean,
which hides whether the day was unusually high (journal/live-accuracy.md).
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from meshfl.learning.arrays import Floats
from meshfl.learning.calendar import count_slots
from meshfl.learning.error_codes import remove_error_codes
from meshfl.learning.forecaster import find_new_sensors
from meshfl.learning.rounding import round_readings
from meshfl.learning.serving import Forecast
from meshfl.learning.stages import Stages
from meshfl.learning.window import (
    SECRET_WEIGHT_RANGE,
    WINDOW_STEPS,
    build_window,
    draw_private_noise,
    find_readings,
)
from meshfl.protocol.accuracy import MAX_ERROR, Score
from meshfl.readings.coarse_readings import RepeatedSeries
from meshfl.readings.series import Series, SeriesBatch

ORIGIN_COUNT = 8
# A score changes after this time, and after at least this many new steps.
REFRESH_SECONDS, MIN_REFRESH_STEPS = 3600, 4
# With steps over an hour, a score covers more than a day, so that it describes no single reading.
MIN_SCORED_STEPS = 24
# A spike of a faulty sensor counts as an error of this many times the day's mean load.
MAX_STEP_ERROR = 10
# The unit of an idle day's errors, as a share of the device's usual mean absolute load.
MIN_DAY_SCALE = 0.25
# The bias and the coverage also tell a high day from a low one, so each gets secret noise of up to
# this much: the bias in units of the served error. It averages out over a cluster.
BIAS_NOISE, COVERAGE_NOISE = 1.0, 0.2


class ScoredReadings(NamedTuple):
    # Rounded, and up to the last full block of steps. The last `scored_count` are the targets.
    series: Series
    step_seconds: int
    scored_count: int
    # The steps that repeat the previous one, since the meter's interval is longer than a step.
    repeated_steps: frozenset[int]

    def compute_hash(self) -> int:
        return hash((self.series.end_step, self.series.values.tobytes()))


def select_readings(window: RepeatedSeries, step_seconds: int) -> ScoredReadings | None:
    """Return None if over half of the newest day is missing, or if the sensor was new before it."""
    history, is_repeat = window
    if not len(indexes := np.flatnonzero(find_readings(history.values))):
        return None
    block_steps = max(REFRESH_SECONDS // step_seconds, MIN_REFRESH_STEPS)
    end_step = (history.first_step + int(indexes[-1]) + 1) // block_steps * block_steps
    first_step, values = history.copy_range(end_step - WINDOW_STEPS, end_step)
    values = round_readings(values)
    remove_error_codes(values[None], count_slots(step_seconds))
    scored_count = min(max(count_slots(step_seconds), MIN_SCORED_STEPS), WINDOW_STEPS // 2)
    if find_readings(values[-scored_count:]).mean() < 0.5:
        return None
    if find_new_sensors(values[:-scored_count], step_seconds):
        return None
    repeated_steps = (
        [] if is_repeat is None else (history.first_step + is_repeat.nonzero()[0]).tolist()
    )
    series = Series(first_step, values)
    return ScoredReadings(series, step_seconds, scored_count, frozenset(repeated_steps))


def score_forecasts(
    readings: ScoredReadings, horizon: int, replay_forecast: Callable[[int], Forecast | None]
) -> Stages[Score | None]:
    """`replay_forecast` forecasts from the readings before a step. Each call is one stage."""
    series, step_seconds, scored_count, repeated_steps = readings
    [draws] = draw_private_noise(series.values[None], 2 + ORIGIN_COUNT * (1 + horizon))
    noise = draws[2:].reshape(ORIGIN_COUNT, -1)
    targets = series.clip_range(series.end_step - scored_count, series.end_step)
    # One origin lies in each equal part of the origins that have a target.
    fractions = (np.arange(ORIGIN_COUNT) + (noise[:, 0] + 1) / 2) / ORIGIN_COUNT
    offsets = np.rint(fractions * (scored_count + horizon - 2)).astype(np.intp)
    terms = np.full((len(Score._fields), ORIGIN_COUNT, horizon), np.nan, np.float32)
    for row, offset in enumerate(offsets.tolist()):
        yield
        stop_step = series.end_step - 1 - offset
        # A forecast from inside a reading's interval would have seen its first targets.
        while stop_step in repeated_steps:
            stop_step -= 1
        if forecast := replay_forecast(stop_step):
            step = forecast.origin // step_seconds
            origin_kw = series.copy_range(step, step + 1).values
            actual_kw = targets.copy_range(step + 1, step + 1 + horizon).values
            terms[:, row] = _compare_forecast(forecast, origin_kw, actual_kw)
    is_scored = np.isfinite(terms).all(axis=0)
    weights = (1 + SECRET_WEIGHT_RANGE * noise[:, 1:])[is_scored]
    # At least half of the origins count, so that no score stands for one or two readings.
    if 2 * np.any(is_scored, axis=1).sum() < ORIGIN_COUNT or not weights.any():
        return None
    batch = SeriesBatch(series.values[None], series.first_step, step_seconds, "UTC")
    window = build_window(batch, horizon, is_training=False)
    is_target = window.observed[0, -scored_count:] > 0
    day_scale = np.abs(window.loads[0, -scored_count:][is_target]).mean()
    terms[:-1] /= window.scales * max(day_scale, MIN_DAY_SCALE)
    means = terms[:, is_scored].clip(-MAX_STEP_ERROR, MAX_STEP_ERROR) @ weights / weights.sum()
    means[2:] += draws[:2] * [BIAS_NOISE * means[0], COVERAGE_NOISE]
    return Score(*means.clip(-MAX_ERROR, MAX_ERROR).tolist())


def _compare_forecast(forecast: Forecast, origin_kw: Floats, actual_kw: Floats) -> Floats:
    """Return [field of Score, lead], with errors in kW."""
    mean, median, lower, upper = np.array(
        [forecast.load_kw, forecast.median_kw, forecast.lower_kw, forecast.upper_kw], np.float32
    )
    is_covered = (lower <= actual_kw) & (actual_kw <= upper)
    errors = np.abs(median - actual_kw), np.abs(origin_kw - actual_kw), mean - actual_kw
    return np.array([*errors, is_covered], np.float32)
