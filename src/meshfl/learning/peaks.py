"""The distribution of the highest load within the horizon, for a forecast of any model.

A peak is at least as high as each of its steps. With 96 independent steps, for example, the load
exceeds one of their 90% quantiles almost surely. So the forecast's quantiles give each step's
distribution, fixed sample paths join the steps, and the device's readings select how strongly the
steps of a path correlate (journal/peak-forecasts.md).
"""

import hashlib
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, count_steps
from meshfl.learning.calendar import count_slots
from meshfl.learning.error_codes import remove_error_codes
from meshfl.learning.forecaster import LoadDistribution, compute_load_limits
from meshfl.learning.rounding import MAX_COARSE_RATIO, round_coarsely, round_readings

# With this count, the 50% and the 90% quantile each fall on one path.
PATH_COUNT = 505
_QUANTILE_RANKS = [PATH_COUNT // 2, PATH_COUNT * 9 // 10]
# The correlation is estimated from this many of the newest steps, and rounded to so many levels.
_CORRELATION_STEPS = 672
_LEVEL_COUNT = 32
# A table of paths takes 1 kB per lead. The correlation of one device spans few levels.
_MAX_CACHED_TABLES = _LEVEL_COUNT + 1


class Peak(NamedTuple):
    # The 50% and 90% quantiles of the highest load.
    median_kw: float
    upper_kw: float
    # The highest absolute load of each path, as float32.
    magnitudes_kw: bytes

    def compute_overload_probability(self, rating_kw: float) -> float:
        """Return the probability that import or export exceeds `rating_kw`."""
        magnitudes_kw = np.frombuffer(self.magnitudes_kw, np.float32)
        overload_count = np.count_nonzero(magnitudes_kw > np.float64(rating_kw))
        return round(int(overload_count) / PATH_COUNT, 3)


def estimate_peaks(
    loads: LoadDistribution,
    values: Floats,
    step_seconds: int,
    *,
    is_new: bool = False,
    is_repeat: NDArray[np.bool_] | None = None,
) -> list[Peak]:
    """Return the peak of each device. `loads` has one origin, with which `values` ends.

    The other arguments are those of forecaster.forecast_loads, whose rounding and bound apply.
    """
    readings = round_readings(values)
    remove_error_codes(readings)
    remove_error_codes(readings)
    readings = round_coarsely(readings) if is_new else readings
    levels = _estimate_correlation_levels(readings, count_slots(step_seconds))
    if is_repeat is not None:
        readings[is_repeat] = np.nan
    lowest, highest = compute_load_limits(readings / np.float32(MAX_COARSE_RATIO if is_new else 1))
    peaks, troughs = np.empty((2, len(values), PATH_COUNT), np.float32)
    rises, falls = loads.upper - loads.median, loads.median - loads.lower
    for level in set(levels.tolist()):
        deviations = _get_deviations().take(_draw_ranks(level, loads.median.shape[1]))
        above, below = np.maximum(deviations, 0), np.minimum(deviations, 0)
        for row in np.flatnonzero(levels == level).tolist():
            paths = above * rises[row]
            paths += below * falls[row]
            paths += loads.median[row]
            paths.max(axis=0, out=peaks[row])
            paths.min(axis=0, out=troughs[row])
    # The bound of an earlier origin, which an incomplete step blends in, can be wider.
    highest_upper = loads.upper.max(axis=1)
    lowest, highest = np.fmin(lowest, loads.lower.min(axis=1)), np.fmax(highest, highest_upper)
    peaks, troughs = peaks.clip(lowest, highest), troughs.clip(lowest, highest)
    medians, uppers = np.sort(peaks)[:, _QUANTILE_RANKS].T
    # The sum of a median and a rise can be one unit in the last place below the quantile.
    uppers = np.maximum(uppers, highest_upper[:, 0])
    magnitudes = map(np.ndarray.tobytes, np.maximum(peaks, -troughs))
    return list(map(Peak, (medians + 0).tolist(), (uppers + 0).tolist(), magnitudes))


def _estimate_correlation_levels(readings: Floats, slot_count: int) -> NDArray[np.intp]:
    """Return, per device, how often the error of a seasonal forecast changes its sign.

    Level 0 is never, and _LEVEL_COUNT as often as white noise does. Signs are immune to spikes.
    """
    change_counts = np.zeros(len(readings), np.float32) + 0.5
    pair_counts = 2 * change_counts
    for lag in (slot_count, 7 * slot_count):
        recent = readings[:, -_CORRELATION_STEPS - lag :]
        signs = np.sign(recent[:, lag:] - recent[:, :-lag])
        # Rounding makes small errors 0. A step to or from 0 is half of a change.
        changes = np.abs(signs[:, 1:] - signs[:, :-1])
        change_counts += (count_steps(changes > 0) + count_steps(changes > 1)) / 2
        pair_counts += count_steps(changes + np.abs(signs[:, 1:]) > 0)
    levels = np.rint(np.minimum(2 * change_counts / pair_counts, 1) * _LEVEL_COUNT)
    return np.asarray(levels, np.intp)


@cache
def _get_deviations() -> Floats:
    """Return nearly normal quantiles (Tukey's lambda of 0.14), in units of the 90% quantile."""
    probabilities = (np.arange(PATH_COUNT) + 0.5) / PATH_COUNT
    quantiles = probabilities**0.14 - probabilities[::-1] ** 0.14
    return np.asarray(quantiles / quantiles[_QUANTILE_RANKS[1]], np.float32)


@lru_cache(maxsize=_MAX_CACHED_TABLES)
def _draw_ranks(level: int, horizon: int) -> NDArray[np.uint16]:
    """Return [lead, path]: the ranks of an autoregression that starts without an error.

    Each lead has every rank once, so the paths reproduce each step's quantiles exactly.
    """
    # The signs of two normal variables with this correlation differ as often as `level` says.
    correlation = np.float32(np.cos(np.pi / 2 * level / _LEVEL_COUNT))
    ranks = np.empty((horizon, PATH_COUNT), np.uint16)
    errors = np.zeros(PATH_COUNT, np.float32)
    for lead in range(horizon):
        stream = hashlib.shake_128(b"%d,%d" % (level, lead)).digest(4 * PATH_COUNT)
        order = np.frombuffer(stream, "<u4").argsort(kind="stable")
        errors = correlation * errors + _get_deviations()[order]
        ranks[lead, errors.argsort(kind="stable")] = np.arange(PATH_COUNT)
    return ranks
