"""How the newest loads compare with the mean profile, before the compression.

A mean of compressed loads lacks the energy of peaks. These statistics keep it, and show whether a
change is a factor or an offset: a factor also moves the lowest load, and the highest.
"""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.experts import Regressions
from meshfl.learning.analog.history import History, take_columns
from meshfl.learning.analog.reductions import compute_median, fill_missing, sum_spans
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats, sum_steps

# Features describe all spans. The two shortest are too noisy for an estimate.
_SPAN_COUNT, LONG_SPAN_COUNT = 6, 4
_LONG_SPANS, _RECENT_SPAN, _DAY_SPAN = slice(-LONG_SPAN_COUNT, None), -3, -2
ESTIMATE_COUNT = 2 + 4 * LONG_SPAN_COUNT
LEVEL_FEATURE_COUNT = 8 * _SPAN_COUNT + 9
_MAX_RATIO = 50
# In units of the scale. Keeps the ratios of idle loads near 1.
_MIN_SIZE = np.float32(0.01)
# A day's offset of over this multiple of the usual one is an event rather than a drift.
_MAX_DRIFT_SPREADS = 4
# One of under this multiple can be noise.
_MAX_NOISE_SPREADS = 2
# The network follows a more persistent offset further by itself.
_MAX_DRIFT_SHARE = 0.5
# The days of readings at which the maturity is 0 and 1.
_MATURITY_DAYS = 2, 8


class Levels(NamedTuple):
    """Loads are in units of the scale."""

    # [row, lead, estimate]: estimates of the mean.
    estimates: Floats
    # [row, mean or median, long span]
    recent_levels: Floats
    # [row, feature]
    level_features: Floats
    # [row]: the root mean square of the loads minus their profile.
    deviations: Floats
    # [row]: the part of the newest day's mean offset from the profile that is expected to last.
    drifts: Floats
    # [row]: from 0 to 1, as the readings become enough for these statistics.
    maturities: Floats


class _Spread(NamedTuple):
    """Statistics, [row, 1], of the whole history minus its profile."""

    day_counts: Floats
    deviations: Floats
    mean_deviations: Floats
    # The mean magnitude of the compressed anomalies.
    anomaly_sizes: Floats
    # The mean magnitudes of a day's mean offset, and of its change to the next day.
    day_offsets: Floats
    day_changes: Floats


def measure_levels(history: History, regressions: Regressions, leads: Indexes) -> Levels:
    period, stop = history.spans[-1], history.windows.origin_column + 1
    spans = 4, 8, max(period // 5, 12), max(period * 2 // 5, 14), period, 3 * period
    lowest, low, median, high, highest = regressions.quantiles
    loads = _clip_outliers(history.scaled_loads[:, :stop], lowest, highest, spans[-1])
    residuals = fill_missing(loads - regressions.scaled_baseline[:, :stop])
    is_reading = (loads == loads).astype(np.float32)
    spread = _measure_spread(
        residuals, is_reading, regressions.anomalies, history.windows.day_steps
    )

    loads, residuals, is_reading, compressed, anomalies = (
        values[:, -spans[-1] :]
        for values in (loads, residuals, is_reading, history.past_loads, regressions.anomalies)
    )
    terms = [loads, np.abs(loads), np.abs(loads - residuals), residuals, compressed, anomalies]
    stacked = fill_missing(np.stack([*terms, np.abs(anomalies), is_reading], 1))
    sums = sum_spans(stacked, spans).swapaxes(0, 1)
    means, sizes, expected_sizes, offsets, typical, shifts, noise = sums[:-1] / (sums[-1] + 1e-6)
    medians = np.stack([compute_median(loads[:, -span:]) for span in spans[-LONG_SPAN_COUNT:]], 1)
    starts = spans[-1] - np.array(spans[::-1])
    minimums, maximums = (
        function.accumulate(function.reduceat(compressed, starts, 1)[:, ::-1], 1)
        for function in (np.fmin, np.fmax)
    )
    ratios = divide_sizes(
        np.stack([sizes, *np.sinh([typical, minimums, maximums])], 1),
        np.stack(
            np.broadcast_arrays(expected_sizes, *map(np.sinh, (typical - shifts, low, highest))), 1
        ),
    )
    features = [
        2 * np.log(ratios.reshape(len(ratios), -1)),
        np.arcsinh(offsets / spread.day_offsets),
        np.arcsinh(4 * shifts / spread.anomaly_sizes),
        2 * np.log((noise + 0.003) / spread.anomaly_sizes),
        2 * (1 - sums[-1] / np.array(spans, np.float32)),
        np.log(spread.deviations) / 2,
        2 * np.log(spread.deviations / spread.mean_deviations) - 1,
        np.log(spread.day_offsets / spread.deviations) + 1,
        3 * np.log(spread.day_changes / spread.day_offsets),
        np.log(np.abs(low - lowest) / (np.abs(low) + _MIN_SIZE) + 0.03) + 1,
        *np.arcsinh([lowest, low, high, highest - median]),
    ]
    profile = take_columns(regressions.scaled_baseline, stop - 1 + leads)[..., None]
    estimates = [
        profile,
        np.sinh(regressions.profile)[..., None],
        profile * ratios[:, :2, _LONG_SPANS].reshape(len(ratios), 1, -1),
        profile + offsets[:, None, _LONG_SPANS],
        means[:, None, _LONG_SPANS].repeat(leads.shape[1], 1),
    ]
    return Levels(
        np.concatenate(estimates, 2),
        np.stack([means[:, _LONG_SPANS], fill_missing(medians)], 1),
        fill_missing(np.concatenate(features, 1)),
        spread.deviations[:, 0],
        _estimate_drifts(offsets[:, _DAY_SPAN, None], offsets[:, _RECENT_SPAN, None], spread)[:, 0],
        np.interp(spread.day_counts[:, 0], _MATURITY_DAYS, (0, 1)).astype(np.float32),
    )


def divide_sizes(values: Floats, references: Floats) -> Floats:
    """Return bounded ratios of magnitudes, and 1 for NaN."""
    ratios = (np.abs(values) + _MIN_SIZE) / (np.abs(references) + _MIN_SIZE)
    return fill_missing(ratios.clip(1 / _MAX_RATIO, _MAX_RATIO), np.float32(1))


def _clip_outliers(loads: Floats, lowest: Floats, highest: Floats, recent_count: int) -> Floats:
    """Bound `loads` near their compressed quantiles `lowest` and `highest`.

    Among the newest `recent_count`, a load exceeds a quantile only as far as an adjacent one does.
    """
    margins = (highest - lowest) / 3
    loads = loads.clip(np.sinh(lowest - margins), np.sinh(highest + margins))
    recent = loads[:, -recent_count:]
    before = loads[:, -recent_count - 1 : -1]
    after = np.concatenate([recent[:, 1:], before[:, -1:]], 1)
    floors = np.fmin(np.fmin(before, after), np.sinh(lowest))
    recent.clip(floors, np.fmax(np.fmax(before, after), np.sinh(highest)), out=recent)
    return loads


def _measure_spread(
    residuals: Floats, is_reading: Floats, anomalies: Floats, day_steps: int
) -> _Spread:
    day_sums, step_counts = (
        sum_steps(values.reshape(len(values), -1, day_steps)) for values in (residuals, is_reading)
    )
    counts = sum_steps(step_counts)[:, None] + 1
    deviations = np.sqrt(np.vecdot(residuals, residuals)[:, None] / counts) + _MIN_SIZE / 10
    # The newest two days are left out, so that a step does not hide itself.
    days = day_sums[:, :-2] / (step_counts[:, :-2] + 1e-6)
    day_counts = sum_steps(step_counts[:, :-2])[:, None] / day_steps + 0.01
    return _Spread(
        np.divide(counts, day_steps, dtype=np.float32),
        deviations,
        sum_steps(np.abs(residuals))[:, None] / counts + _MIN_SIZE / 10,
        sum_steps(fill_missing(np.abs(anomalies)))[:, None] / counts + 0.003,
        sum_steps(np.abs(days))[:, None] / day_counts + deviations / 100,
        sum_steps(np.abs(np.diff(days)))[:, None] / day_counts + deviations / 100,
    )


def _estimate_drifts(offsets: Floats, recent_offsets: Floats, spread: _Spread) -> Floats:
    """`offsets` are the newest day's. `recent_offsets`, of its last hours, show their end."""
    correlations = (1 - (spread.day_changes / spread.day_offsets) ** 2 / 2).clip(0, 1)
    excess = offsets / (_MAX_DRIFT_SPREADS * spread.day_offsets)
    # The square suppresses the correlations that a few weeks of independent days show by chance.
    shares = np.minimum(correlations**2, _MAX_DRIFT_SHARE)
    drifts = shares * np.abs(offsets) / (1 + excess**4)
    # The first day of a cold spell follows days without a correlation, but exceeds their noise.
    noise = _MAX_NOISE_SPREADS * spread.day_offsets
    sizes = np.minimum(np.abs(offsets), 2 * np.sign(offsets) * recent_offsets)
    drifts = np.maximum(drifts, _MAX_DRIFT_SHARE * (sizes - noise).clip(0, noise))
    return np.asarray(np.sign(offsets) * drifts)
