"""How far a device's past peaks rose above what their predecessors suggested.

Normal tails misjudge a peak that a limit caps, such as that of a solar plant, and one that has rare
extremes. The device's own peaks show both (journal/peak-forecasts.md).
"""

import numpy as np

from meshfl.learning.analog.floors import MIN_IDLE_PROBABILITY
from meshfl.learning.analog.reductions import compute_quantiles
from meshfl.learning.arrays import Floats, count_steps
from meshfl.learning.calendar import Calendar
from meshfl.learning.error_codes import is_frequent, is_scheduled

_DAY_COUNT = 28
# With fewer errors, their 90% quantile lies beyond the highest.
_MIN_ERROR_COUNT = 9
# A burst exceeds this multiple of the 90% quantile of the magnitudes, so no step's bound shows it.
_MIN_BURST_RATIO = 10
# The bursts of this many of the newest days count.
_BURST_DAY_COUNT = 14


def measure_past_rises(readings: Floats, horizon: int, slot_count: int) -> Floats:
    """Return [peak or trough, device]: from the 50% to the 90% quantile of the errors, or NaN.

    The errors are those of an autoregression on the extremes of each past day, over the times of
    day that the horizon covers.
    """
    day_count = min(readings.shape[1] // slot_count, _DAY_COUNT)
    if day_count <= _MIN_ERROR_COUNT:
        return np.full((2, len(readings)), np.nan, np.float32)
    days = readings[:, -day_count * slot_count :].reshape(-1, day_count, slot_count)[..., :horizon]
    peaks = np.array([np.fmax.reduce(days, axis=2), -np.fmin.reduce(days, axis=2)], np.float64)
    counts = np.maximum(count_steps(peaks == peaks), 1)[..., None]
    deviations = peaks - np.nansum(peaks, axis=2, keepdims=True) / counts
    earlier, later = deviations[..., :-1], deviations[..., 1:]
    products, squares = (np.nansum(earlier * x, axis=2, keepdims=True) for x in (later, earlier))
    slopes = products / (squares + 1e-30)
    # Kendall's correction of the bias of a short series.
    slopes = (slopes + (1 + 3 * slopes) / counts).clip(0, 1)
    errors = np.sort(later - slopes * earlier)
    error_counts = count_steps(errors == errors)
    positions = np.maximum((error_counts[..., None] + 1) * np.array([0.5, 0.9]) - 1, 0)
    below, above = (
        np.take_along_axis(errors, ranks.astype(np.intp), axis=2)
        for ranks in (np.floor(positions), np.ceil(positions))
    )
    rises = np.diff(below + positions % 1 * (above - below))[..., 0]
    return np.where(error_counts >= _MIN_ERROR_COUNT, rises, np.nan).astype(np.float32)


def include_bursts(
    extremes: Floats, readings: Floats, horizon: int, slot_count: int, calendar: Calendar | None
) -> None:
    """Edit `extremes`, [peak or negated trough, device, path], for bursts at varying times.

    At least as many paths then have a burst as past days of that type had one in the hours of the
    horizon. `calendar` covers the steps of `readings` and of the horizon.
    """
    day_count = min(readings.shape[1] // slot_count, _BURST_DAY_COUNT)
    if not day_count:
        return
    recent = readings[:, -day_count * slot_count :]
    magnitudes = np.abs(recent)
    is_burst = magnitudes > _MIN_BURST_RATIO * compute_quantiles(magnitudes, [0.9])[0, :, None]
    for row in np.flatnonzero(is_burst.any(1)):
        arguments = is_burst[row], slot_count
        if is_scheduled(*arguments) or not is_frequent(recent[row], *arguments):
            continue
        days = (recent[row] * is_burst[row]).reshape(day_count, slot_count)
        has_burst = (np.abs(days) > 0).any(1)
        # The site can rest on this weekday.
        if day_count >= 7 and not has_burst[-7::-7].any():
            continue
        is_used = np.isfinite(days[:, :horizon]).any(1)
        if calendar is not None:
            steps = readings.shape[1] + horizon // 2 - slot_count * np.arange(day_count, -1, -1)
            is_rest_day = calendar.day_types[calendar.cells[steps] // slot_count] > 0
            is_used &= is_rest_day[:-1] == is_rest_day[-1]
        if not (has_burst := has_burst[is_used]).any():
            continue
        idle_count = int(has_burst[::-1].argmax())
        earlier_count = len(has_burst) - idle_count
        if (1 - has_burst.sum() / (earlier_count + 1)) ** idle_count < MIN_IDLE_PROBABILITY:
            continue
        days = days[is_used, :horizon]
        ranks = np.arange(extremes.shape[2]) * len(days) // extremes.shape[2]
        for paths, loads in zip(extremes[:, row], (days, -days), strict=True):
            bursts = np.sort(np.fmax.reduce(loads, 1))[ranks]
            order = paths.argsort(kind="stable")[bursts > 0]
            paths[order] = np.maximum(paths[order], bursts[bursts > 0])
