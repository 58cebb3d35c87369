"""A mean daily profile, and autoregressions that are solved anew for each forecast."""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.history import History, take_columns
from meshfl.learning.analog.reductions import compute_quantiles, count_values, fill_missing
from meshfl.learning.analog.windows import Indexes
from meshfl.learning.arrays import Floats, pad_steps, stack_shifts, sum_steps
from meshfl.learning.toeplitz import solve_toeplitz

_ORDER = 24
# A day's weight in the profile decays by 1 / e in this many days.
_PROFILE_DECAY_DAYS = 14
# A day of the other type has this weight in the profile, and the overall median has its square.
_OTHER_TYPE_WEIGHT = np.float32(0.03)
# Values are clipped to this multiple of their mean magnitude.
_CLIP_FACTOR = np.float32(4)
_RIDGE = np.float32(0.01)


class Autoregression(NamedTuple):
    # [row, lead]: the forecasts, and the standard deviation of their errors.
    forecasts: Floats
    deviations: Floats
    # [row, lead]: the correlation at each lead. [row, 2]: those at the lags of a day and a week.
    correlations: Floats
    seasonal_correlations: Floats


def compute_baselines(history: History, quantiles: Floats) -> tuple[Floats, Floats]:
    """Return two means, [row, column], of the loads at that time on other days of that type.

    The first is a trimmed mean of compressed loads. The second is a mean of scaled loads, which
    keeps all but the highest peaks. `quantiles` is [level, row, 1], symmetric around the median.
    """
    windows, row_count = history.windows, len(history.loads)
    shape = row_count, -1, windows.day_steps
    days = history.past_loads.reshape(shape)
    day_count = days.shape[1]
    low, high = compute_quantiles(days.swapaxes(1, 2), [0.1, 0.9])
    lowest, median, highest = quantiles[[0, len(quantiles) // 2, -1], ..., None]
    margins = (highest - lowest) / 3
    # The terms are the weights, then the weighted deviations of each kind of load from the median.
    terms = np.empty((3, *days.shape), np.float32)
    decays = np.exp(np.arange(1 - day_count, 1, dtype=np.float32) / _PROFILE_DECAY_DAYS)
    np.multiply(days == days, decays[:, None], out=terms[0])
    # np.fmax turns the gaps into values, whose weight is 0.
    terms[1] = np.fmin(np.fmax(days, fill_missing(low)[:, None]), high[:, None]) - median
    terms[2] = np.sinh(np.fmin(np.fmax(days, lowest - margins), highest + margins))
    terms[2] -= np.sinh(median)
    terms[1:] *= terms[0]
    is_rest_day = windows.is_rest_day.reshape(shape)
    rest_weights = is_rest_day[:, :day_count].astype(np.float32)
    rest = np.einsum("trds,rds->trs", terms, rest_weights)[:, :, None]
    working = terms.sum(2, keepdims=True) - rest
    sums = (working + _OTHER_TYPE_WEIGHT * rest).repeat(is_rest_day.shape[1], 2)
    np.copyto(sums, rest + _OTHER_TYPE_WEIGHT * working, where=is_rest_day)
    sums[:, :, :day_count] -= terms
    means = sums[1:] / (sums[0] + _OTHER_TYPE_WEIGHT**2)
    return (means[0] + median).reshape(row_count, -1), (means[1] + np.sinh(median)).reshape(
        row_count, -1
    )


def forecast_series(series: Floats, leads: Indexes, day_steps: int) -> Autoregression:
    """Solve the Yule-Walker equations for each lead. `series` is centered, and NaN at gaps."""
    counts, clipped = count_values(series)[:, None] + 1, fill_missing(series)
    for _ in range(2):
        limits = _CLIP_FACTOR * sum_steps(np.abs(clipped))[:, None] / counts + np.float32(1e-6)
        clipped = clipped.clip(-limits, limits)
    values, step_count = clipped / limits, series.shape[1]
    lag_count, lags = int(leads.max()) + _ORDER, np.arange(_ORDER)
    shifted = stack_shifts(pad_steps(values, 0, lag_count - 1), lag_count)
    covariances = np.vecdot(shifted, values[:, None])
    seasonal = [
        np.vecdot(values[:, lag:], values[:, : step_count - lag])
        for lag in (day_steps, 7 * day_steps)
    ]
    variances = covariances[:, :1] * (1 + _RIDGE) + np.float32(0.02)
    correlations = np.divide(covariances, variances)
    correlations[:, 0] = 1
    targets = take_columns(correlations, leads[..., None] + lags)
    weights = solve_toeplitz(correlations[:, :_ORDER], targets)
    unexplained = np.maximum(1 - np.vecdot(weights, targets), 0)
    return Autoregression(
        np.vecdot(weights, clipped[:, None, : -_ORDER - 1 : -1].copy()),
        limits * np.sqrt(unexplained * variances / counts),
        targets[..., 0],
        np.stack(seasonal, 1) / variances,
    )
