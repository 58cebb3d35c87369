"""How far a device's past peaks rose above what their predecessors suggested.

Normal tails misjudge a peak that a limit caps, such as that of a solar plant, and one that has rare
extremes. The device's own peaks show both (journal/peak-forecasts.md).
"""

import numpy as np

from meshfl.learning.arrays import Floats, count_steps

_DAY_COUNT = 28
# With fewer errors, their 90% quantile lies beyond the highest.
_MIN_ERROR_COUNT = 9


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
