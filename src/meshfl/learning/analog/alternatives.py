"""The loads that follow if the network misjudges the newest readings, and the evidence for them.

A residual is a scaled load minus the baseline of its time.
"""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.daytime import DAYTIME_FEATURE_COUNT, measure_daytime
from meshfl.learning.analog.durations import compute_survival
from meshfl.learning.analog.experts import Regressions, SameDays
from meshfl.learning.analog.history import History, clip_scaled_loads
from meshfl.learning.analog.idle_days import infer_schedule
from meshfl.learning.analog.reductions import (
    compute_mean,
    compute_quantiles,
    fill_missing,
    sum_spans,
)
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats, count_steps

# For a deviation that ends: the usual load of all days, and that of the newest three.
# For one that is no fault: the baseline plus the newest residual, and plus a recurring one.
# Last, for one that follows the daylight: the usual load plus that deviation.
ALTERNATIVE_COUNT = 5
# The newest residual counts if its load is within these multiples of the usual peak. A lower load
# hides no overload, and a higher one is a fault.
_NEW_PEAK_RATIOS = 1.15, 3
# The usual peak is at most this quantile of the daily peaks.
_USUAL_PEAK_LEVEL = 0.85
# A residual recurs if it is reached in each of the newest 3 windows of 4 steps.
_RECURRENCE_SHAPE = 3, 4
# A residual under this multiple of the usual one is noise, which the network's interval describes.
_MIN_OFFSET_SPREADS = 6
# Residuals are averaged between these ages, in steps.
_AGE_STEPS = 1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 144, 192, 288
# The newest residuals are compared with those at the same time on this many days.
_DAY_COUNT = 7
# A season is known if half of these newest days have a reading.
_SEASON_DAY_COUNT = 14
RESIDUAL_FEATURE_COUNT = 4 * len(_AGE_STEPS) + 2 * _DAY_COUNT + 9 + DAYTIME_FEATURE_COUNT
# In units of the scale.
_MIN_SPREAD = np.float32(0.003)


class Alternatives(NamedTuple):
    # [row, lead, alternative, median or lower or upper], in units of the scale.
    alternative_loads: Floats
    # [row, feature]
    residual_features: Floats
    # [row]: from 0 to 1, as the newest residuals grow from the usual size to twice that.
    deviation_levels: Floats
    # [row]: the same for the newest daytime.
    daytime_levels: Floats
    # [row, lead]: the probability that a new outage has ended. No deviation ends sooner.
    max_ended_shares: Floats
    # [row, lead]: the error of a forecast that contradicts the Schedule, or 0 without one.
    schedule_errors: Floats


def omit_alternatives(leads: Indexes) -> Alternatives:
    """Return empty arrays, for a caller that applies only the network."""
    return Alternatives._make([np.empty((*leads.shape, 0), np.float32)] * len(Alternatives._fields))


def build_alternatives(
    history: History, regressions: Regressions, same_days: SameDays, leads: Indexes
) -> Alternatives:
    stop, day_steps = history.windows.origin_column + 1, history.windows.day_steps
    baseline = np.sinh(history.past_loads - regressions.anomalies)
    residuals = history.scaled_loads[:, :stop] - baseline
    # [row, day, slot]. The last slot is the origin's.
    days = residuals.reshape(len(residuals), -1, day_steps)
    # [row, slot]. The mean of square roots is robust to a few faults.
    spreads = fill_missing(compute_mean(np.sqrt(np.abs(days[:, :-1]).mT, order="C")) ** 2)
    spreads += compute_mean(spreads)[:, None] / 5 + _MIN_SPREAD

    loads = history.scaled_loads[:, :stop].reshape(days.shape)
    peaks = _estimate_usual_peaks(loads, regressions.quantiles) + _MIN_SPREAD
    peak_ratios = np.sinh(np.abs(history.newest)) / peaks
    is_new_peak = peak_ratios.clip(*_NEW_PEAK_RATIOS) == peak_ratios
    recent = fill_missing(residuals[:, -np.prod(_RECURRENCE_SHAPE) :])
    windows = recent.reshape(-1, *_RECURRENCE_SHAPE)
    recurring = windows.max(2).min(1).clip(min=0) + windows.min(2).max(1).clip(max=0)
    offsets = np.column_stack([recent[:, -1:] * is_new_peak, recurring])
    offsets *= np.abs(offsets) > _MIN_OFFSET_SPREADS * spreads[:, -1:]

    levels = (np.abs(recent[:, -2] + recent[:, -1]) / (2 * spreads[:, -1]) - 1).clip(0, 1)
    # An irregular load has residuals as large as those of its outage.
    levels[offsets.any(1) | (history.newest[:, 0] == 0) & (recent[:, -1] != 0)] = 1

    usual = np.sinh(np.stack([same_days.typical, same_days.recent], -1))
    daytime = measure_daytime(history.windows, loads, days, spreads, leads)
    # After a long gap, an export beyond the usual one shows a new season, which does not end.
    signs = np.sign(history.scales)[:, None]
    lowest, usual_lowest = (
        np.fmin.reduce(signs * values[:, -day_steps:], 1)
        for values in (history.scaled_loads[:, :stop], baseline)
    )
    day_counts = count_steps(np.isfinite(days[:, -_SEASON_DAY_COUNT:]).any(2))
    is_known = ~(lowest < np.minimum(usual_lowest, 0)) | (day_counts >= _SEASON_DAY_COUNT / 2)
    profile = np.sinh(regressions.profile)[..., None]
    medians = np.concatenate(
        [usual, profile + offsets[:, None], profile + daytime.offsets[..., None]], 2
    )
    distances = np.sinh(same_days.typical[..., None] + same_days.deviations) - usual[..., :1]
    schedule = infer_schedule(history, leads)
    errors = schedule.idle_loads - usual[..., 0]
    # On a day off, the usual load is the idle one.
    errors[schedule.is_day_off] *= -1
    medians[schedule.is_day_off, 0] = schedule.idle_loads[schedule.is_day_off]
    distances[schedule.is_day_off] = 0
    features = [
        *_describe_residuals(days, spreads),
        np.arcsinh(offsets / peaks),
        np.arcsinh(peak_ratios),
        *_describe_origin_times(history),
        daytime.features,
    ]
    return Alternatives(
        clip_scaled_loads(medians[..., None] + distances[:, :, None]),
        fill_missing(np.concatenate(features, 1, dtype=np.float32)),
        levels * is_known,
        daytime.levels * is_known,
        1 - compute_survival(0, (leads - 0.5) * 24 / day_steps, is_outage=True).astype(np.float32),
        fill_missing(errors * (schedule.is_resuming | schedule.is_day_off)),
    )


def _estimate_usual_peaks(loads: Floats, quantiles: Floats) -> Floats:
    """Return [row, 1]: the magnitude of the 99.5% quantile, unless a few earlier days cause it."""
    day_peaks = np.fmax.reduce(np.abs(loads[:, :-1]), 2)
    (usual_peaks,) = compute_quantiles(day_peaks, [_USUAL_PEAK_LEVEL])
    # The previous day keeps the peak of a lasting step.
    limits = np.fmax(usual_peaks, day_peaks[:, -1])[:, None]
    return np.asarray(np.fmin(np.sinh(np.abs(quantiles).max(0)), limits))


def _describe_residuals(days: Floats, spreads: Floats) -> list[Floats]:
    """Return features, [row, ...], of the newest deviation's size, age and earlier occurrences."""
    residuals, day_steps = days.reshape(len(days), -1), days.shape[2]
    newest, mean_spreads = fill_missing(residuals[:, -1:]), compute_mean(spreads)[:, None]
    references = np.where(np.abs(newest) > spreads[:, -1:], newest, np.float32(np.inf))
    ages = tuple(min(age, residuals.shape[1]) for age in _AGE_STEPS)
    days = days[:, -max(_DAY_COUNT + 1, -(-ages[-1] // day_steps)) :]
    # A ratio near 1 shows that the newest deviation was already present.
    scores, ratios = np.arcsinh(days / spreads[:, None]), (days / references[..., None]).clip(-1, 2)
    terms = np.stack([x.reshape(len(x), -1)[:, -ages[-1] :] for x in (scores, scores, ratios)], 1)
    terms[:, 1] = np.abs(terms[:, 1])
    terms = np.concatenate([fill_missing(terms), (terms == terms)[:, :1]], 1)
    sums = np.diff(sum_spans(terms, ages), prepend=np.float32(0))
    changes = np.abs(np.diff(residuals[:, -day_steps - 1 :]))
    return [
        (sums[:, :-1] / (sums[:, -1:] + np.float32(0.01))).reshape(len(sums), -1),
        1 - sums[:, -1] / np.diff(ages, prepend=0).clip(1),
        *(compute_mean(values[:, -_DAY_COUNT - 1 : -1, -3:]) for values in (scores, ratios)),
        np.asarray(np.log(mean_spreads) / 2 + 1),
        np.log(spreads[:, -1:] / mean_spreads),
        np.arcsinh(newest / mean_spreads) / 2,
        # A switching action changes the residual in one step, and clouds do so gradually.
        np.minimum(np.fmax.reduce(changes, 1, keepdims=True) / np.abs(references), 2),
    ]


def _describe_origin_times(history: History) -> list[Floats]:
    day_steps = history.windows.day_steps
    angles = 2 * np.pi * (history.windows.local_origins[:, None] % day_steps) / day_steps
    return [np.sin(angles), np.cos(angles)]
