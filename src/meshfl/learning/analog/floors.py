"""Lower limits of the mean and of the interval's width, which the device's own history shows.

For example, bursts of 50 times the base load in 4% of the time hold two thirds of the energy. No
quantile shows them, and the calibration moves the mean by only a few widths of the interval.
"""

from typing import NamedTuple

import numpy as np

from meshfl.learning.analog.experts import Regressions
from meshfl.learning.analog.history import History, take_columns
from meshfl.learning.analog.idle_days import Mask
from meshfl.learning.analog.levels import divide_sizes
from meshfl.learning.analog.reductions import (
    compute_mean,
    compute_median,
    compute_quantiles,
    count_values,
    fill_missing,
    move_last_axis,
)
from meshfl.learning.analog.windows import Indexes, Windows
from meshfl.learning.arrays import Floats

# A burst exceeds the baseline by this multiple of the range from the 10% to the 90% quantile.
_MIN_BURST_RANGES = 3
# Bursts count up to this multiple of their median load over blocks of this many days, so faults in
# under half of the blocks add nothing. They must occur in this many blocks, and the mean of this
# many newest blocks limits them likewise.
_MAX_BLOCK_RATIO, _BLOCK_DAYS, _MIN_BLOCK_COUNT = 2, 3, 3
# A run of days without a burst that is less likely than this shows that they have stopped.
MIN_IDLE_PROBABILITY = 0.02
# The noise is measured on this many of the newest steps, or on a day.
_NOISE_STEPS = 168
# It counts as normal up to this ratio of its 95% quantile to its median, whose ideal is 2.9.
_MAX_TAIL_RATIO = 3.6
# In units of the scale. Wider changes are those of appliances that switch, which are predictable.
_MAX_NOISE_WIDTH = 0.3
# For normal noise, the 90% quantile over the median magnitude of a second difference.
_NOISE_FACTOR = np.float32(1.2816 / 0.6745 / 6**0.5)


class Floors(NamedTuple):
    """Loads are in units of the scale."""

    # [row, lead]: the mean load of the bursts, and the baseline.
    burst_loads: Floats
    usual_loads: Floats
    # [row]: the 90% quantile of the newest noise if that is normal, or else 0.
    noise_widths: Floats


def omit_floors(leads: Indexes) -> Floors:
    """Return empty arrays, for a caller that applies only the network."""
    return Floors._make([np.empty((*leads.shape, 0), np.float32)] * len(Floors._fields))


def measure_floors(history: History, regressions: Regressions, leads: Indexes) -> Floors:
    stop, day_steps = history.windows.origin_column + 1, history.windows.day_steps
    loads = history.scaled_loads[:, :stop]
    residuals = loads - np.sinh(history.past_loads - regressions.anomalies)
    return Floors(
        _estimate_burst_loads(residuals, regressions, leads, history.windows),
        np.sinh(regressions.profile),
        # The loads also have the curvature of their profile, and the residuals its noise.
        np.minimum(*(_estimate_noise_widths(values, day_steps) for values in (loads, residuals))),
    )


def apply_floors(loads: Floats, floors: Floors) -> None:
    """Edit `loads`, the result of apply_network."""
    means, medians, lowers, uppers = move_last_axis(loads)
    # An outage or a lower load also lowers the bursts and the noise.
    shares = np.minimum(divide_sizes(medians, floors.usual_loads), 1)
    min_means = np.minimum(medians, floors.usual_loads) + shares * floors.burst_loads
    np.maximum(means, min_means, out=means, where=floors.burst_loads > 0)
    widths = shares * floors.noise_widths[:, None]
    np.minimum(lowers, medians - widths, out=lowers)
    np.maximum(uppers, medians + widths, out=uppers)


def _estimate_burst_loads(
    residuals: Floats, regressions: Regressions, leads: Indexes, windows: Windows
) -> Floats:
    day_steps, stop = windows.day_steps, windows.origin_column + 1
    low, high = np.sinh(regressions.quantiles[[1, -2]])
    is_high = residuals > _MIN_BURST_RANGES * (high - low)
    # A single high reading is as likely a fault.
    is_burst = is_high & (np.roll(is_high, 1, 1) | np.roll(is_high, -1, 1))
    if not is_burst.any():
        return np.zeros(leads.shape, np.float32)
    # Bursts that recur two days or a week apart are a schedule, which the network follows.
    is_regular = np.zeros_like(is_burst)
    for lag in 2 * day_steps, 7 * day_steps:
        is_regular[:, lag:] |= is_burst[:, :-lag]
        is_regular[:, :-lag] |= is_burst[:, lag:]
    # Fewer than half of them recur by chance.
    is_regular &= (2 * (is_regular & is_burst).sum(1) > is_burst.sum(1))[:, None]
    block_steps = _BLOCK_DAYS * day_steps
    bursts = (residuals * (is_burst & ~is_regular))[:, stop % block_steps :]
    block_loads = compute_mean(bursts.reshape(len(bursts), -1, block_steps))
    limits = _MAX_BLOCK_RATIO * np.fmin(
        compute_median(block_loads), compute_mean(block_loads[:, -_MIN_BLOCK_COUNT:])
    )
    limits *= (block_loads > 0).sum(1) >= _MIN_BLOCK_COUNT
    # The first harmonic of the time of day. Each slot shares its bursts with the hours around it.
    slot_loads = fill_missing(bursts).reshape(len(bursts), -1, day_steps).sum(1)
    angles = np.arange(day_steps, dtype=np.float32) * np.float32(2 * np.pi / day_steps)
    weights = np.ones(leads.shape, np.float32)
    for wave in np.cos(angles), np.sin(angles):
        amplitudes = np.vecdot(slot_loads, wave - wave.mean()) / slot_loads.sum(1)
        weights += amplitudes[:, None] * wave[(leads - 1) % day_steps]
    # Soon after the origin, the load still depends on the newest readings.
    weights *= 1 - regressions.anomaly_model.correlations.clip(0, 1)
    is_rest_day = windows.is_rest_day[:, stop % block_steps : stop]
    rest_loads, working_loads = (
        compute_mean(np.where(mask, bursts, np.float32(np.nan)))[:, None]
        for mask in (is_rest_day, ~is_rest_day)
    )
    weights *= np.where(
        take_columns(windows.is_rest_day, stop - 1 + leads), rest_loads, working_loads
    )
    weights *= _expects_bursts(is_burst, residuals == residuals, leads, windows)
    return fill_missing(weights * np.minimum(limits / compute_mean(bursts), 1)[:, None])


def _expects_bursts(is_burst: Mask, is_reading: Mask, leads: Indexes, windows: Windows) -> Mask:
    """Return [row, lead]: False after too many days without a burst, lately or on that weekday."""
    day_steps, row_count = windows.day_steps, len(is_burst)
    slots = windows.local_origins[:, None] % day_steps
    lead_days = (slots + leads) // day_steps
    days = (np.arange(is_burst.shape[1])[::-1] + day_steps - 1 - slots) // day_steps
    # [row, calendar day], from the origin's backward. That day counts only with a burst.
    has_burst, is_known = np.zeros((2, row_count, days.max() + 1), np.bool_)
    for has_any, mask in (has_burst, is_burst), (is_known, is_reading & (days > 0) | is_burst):
        has_any[mask.nonzero()[0], days[mask]] = True
    idle_shares = 1 - has_burst.sum(1, keepdims=True) / (is_known.sum(1, keepdims=True) + 1)
    newest_counts = (is_known & (has_burst.cumsum(1) == 0)).sum(1, keepdims=True)
    # [row, lead, calendar day]
    is_same_weekday = (np.arange(is_known.shape[1]) + lead_days[..., None]) % 7 == 0
    weekday_counts = (is_same_weekday & is_known[:, None]).sum(2)
    weekday_counts *= ~(is_same_weekday & has_burst[:, None]).any(2)
    return np.asarray(
        idle_shares ** np.maximum(newest_counts, weekday_counts) > MIN_IDLE_PROBABILITY
    )


def _estimate_noise_widths(values: Floats, day_steps: int) -> Floats:
    """A second difference keeps the noise that no forecast can explain, and removes the rest."""
    sizes = np.abs(np.diff(values[:, -max(_NOISE_STEPS, day_steps) :], 2))
    medians, highs = compute_quantiles(sizes, [0.5, 0.95])
    is_normal = (highs < _MAX_TAIL_RATIO * medians) & (count_values(sizes) >= _NOISE_STEPS / 2)
    widths = _NOISE_FACTOR * medians
    return np.where(is_normal & (widths < _MAX_NOISE_WIDTH), widths, 0)
