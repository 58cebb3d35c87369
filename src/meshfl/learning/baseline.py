"""The seasonal baseline: the load that other days lead one to expect at each step.

    baseline = cluster profile of the day type (working day or weekend)
             + the device's mean deviation from it on other days of that type
             + blend . (further deviations on the same weekday, on recent days and yesterday)

The device's mean counts the cluster profile as `prior_days` extra days, so that a short history
relies on the cluster. A day never enters its own baseline.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.window import Floats, LoadWindow, draw_private_noise

DAY_TYPE_COUNT = 2
BLEND_SIZE = 3
MIN_PRIOR_DAYS = 0.05
# Weather that devices share inflates the estimate of `prior_days`, hence the low bound.
MAX_PRIOR_DAYS = 1.0
# A device shares the profile of a day type once it has this many days of that type.
MIN_PROFILE_DAYS = 1.5
# Deviation of the noise on a slot's sum, in deviations of one reading. It grows to the square root
# of the number of readings.
MIN_PROFILE_NOISE = 2.0
MAX_PROFILE_LOAD = 8.0
_MEMORY_DAYS = 28.0
_RECENT_MEMORY_DAYS = 2.0
_FIRST_WEEKEND_DAY = 5
_WEAK_PRIOR = np.full(DAY_TYPE_COUNT, MIN_PRIOR_DAYS, np.float32)


@dataclass(frozen=True, slots=True)
class BaselineTerms:
    """Both arrays cover the window's steps and `horizon` more."""

    # [device, step]
    mean: Floats
    # [device, BLEND_SIZE, step]
    deviations: Floats

    def apply_blend(self, blend: Floats) -> Floats:
        """Return the baseline for `blend`, which is [BLEND_SIZE] or [device, BLEND_SIZE]."""
        return self.mean + (blend[..., None, :] @ self.deviations)[:, 0]


def compute_baseline_terms(
    window: LoadWindow, profile: Floats | None = None, prior_days: Floats = _WEAK_PRIOR
) -> BaselineTerms:
    """Without a cluster `profile`, [day type, slot], the mean of all other days replaces it."""
    calendar = window.calendar
    any_day, same_type, blend_kernels = _build_day_kernels(
        calendar.first_weekday, calendar.day_count, window.is_training
    )
    is_usable = window.observed
    if not isinstance(calendar.cell_index, slice):
        # When clocks move forward, a slot can recur in fewer than `horizon` steps.
        spans = calendar.cells[window.horizon - 1 : -1] - calendar.cells[: -window.horizon]
        is_usable = is_usable * (spans < calendar.slot_count)
    observed = calendar.fold_series(is_usable)
    loads = calendar.fold_series(window.typical_loads * is_usable)
    day_types = _get_day_types(calendar.weekdays)
    prior = any_day @ loads / (any_day @ observed + 1e-6) if profile is None else profile[day_types]
    day_weights = prior_days[day_types, None].repeat(calendar.slot_count, axis=1)
    mean = same_type @ loads
    mean += day_weights * prior
    mean /= same_type @ observed + day_weights
    weights = blend_kernels @ observed[:, None]
    deviations = blend_kernels @ loads[:, None]
    deviations -= mean[:, None] * weights
    weights += MIN_PRIOR_DAYS
    deviations /= weights
    return BaselineTerms(calendar.unfold_grid(mean), calendar.unfold_grid(deviations))


def _get_day_types(weekdays: NDArray[np.int64]) -> NDArray[np.intp]:
    return (weekdays >= _FIRST_WEEKEND_DAY).astype(np.intp)


@lru_cache(maxsize=16)
def _build_day_kernels(
    first_weekday: int, day_count: int, is_training: bool
) -> tuple[Floats, Floats, Floats]:
    """Return weights [day, other day] for any day, the same day type, and the blended terms.

    In training, the following days stand in for those before the window's start. Every training
    origin then has as much history as a forecast has.
    """
    days = np.arange(day_count)
    offsets = days[:, None] - days
    ages = np.where(offsets > 0, offsets, days)
    is_usable = offsets != 0 if is_training else offsets > 0
    day_types = _get_day_types((first_weekday + days) % 7)
    is_same_type = day_types[:, None] == day_types
    any_day = is_usable * np.exp(-ages / _MEMORY_DAYS)
    same_weekday = any_day * (offsets % 7 == 0)
    recent_of_type = is_usable * is_same_type * np.exp((3 - ages) / _RECENT_MEMORY_DAYS)
    yesterday = is_usable * np.exp(3 - 1.5 * ages)
    blend_kernels = np.array([same_weekday, recent_of_type, yesterday], np.float32)
    # Subnormal weights would slow the products down.
    blend_kernels[blend_kernels < 1e-6] = 0
    return any_day.astype(np.float32), (any_day * is_same_type).astype(np.float32), blend_kernels


def count_profile_statistics(slot_count: int) -> int:
    return DAY_TYPE_COUNT * (slot_count + 1) + 3


def compute_profile_statistics(window: LoadWindow) -> Floats:
    """Return each device's noised mean day per day type, its weights and three variance terms.

    The newest day, which is incomplete, is left out, so that the noise changes once a day.
    """
    calendar = window.calendar
    device_count, step_count = window.loads.shape
    slot_count = calendar.slot_count
    days = slice(-(-calendar.cells[0] // slot_count), calendar.cells[step_count] // slot_count)
    day_types = _get_day_types(calendar.weekdays[days])
    membership = (np.arange(DAY_TYPE_COUNT)[:, None] == day_types).astype(np.float32)
    observed = calendar.fold_series(window.observed)[:, days]
    loads = calendar.fold_series(window.typical_loads)[:, days]

    counts = membership @ observed
    means = (membership @ (loads * observed) / np.maximum(counts, 1)).clip(
        -MAX_PROFILE_LOAD, MAX_PROFILE_LOAD
    )
    is_shared = (counts.mean(axis=2) >= MIN_PROFILE_DAYS) & counts.all(axis=2)
    day_counts = counts.mean(axis=2) * is_shared
    deviations = (loads - means[:, day_types]) * observed
    degrees_of_freedom = np.maximum(np.maximum(counts - 1, 0).sum(axis=(1, 2)), 1)
    day_variances = _compute_mean_square(deviations).sum(axis=1) * slot_count / degrees_of_freedom

    # The order of the readings is a secret that does not change with the device's scale.
    rises = np.diff(calendar.fold_series(window.loads)[:, days]) > 0
    noise = draw_private_noise(rises, DAY_TYPE_COUNT * slot_count).reshape(means.shape)
    noise *= np.sqrt(3 * day_variances[:, None, None] * np.maximum(counts, MIN_PROFILE_NOISE**2))
    noised = means + noise / np.maximum(counts, 1)
    # Erratic devices count less, which also bounds the variance terms.
    mean_squares = _compute_mean_square(means)
    trust = 1 / np.maximum(day_variances + mean_squares.max(axis=1), 3)
    weights = day_counts * trust[:, None]
    type_weights = is_shared.sum(axis=1) * trust
    variance_terms = [
        (weights * mean_squares).sum(axis=1),
        type_weights * day_variances,
        type_weights,
    ]
    sums = (noised * weights[:, :, None]).reshape(device_count, -1)
    return np.concatenate([sums, weights, np.transpose(variance_terms)], axis=1, dtype=np.float32)


def solve_profile(statistics: Floats) -> tuple[Floats, Floats] | None:
    """Return the cluster's profile and `prior_days`, or None if no device shared a mean day.

    `prior_days` is the ratio of the variance between a device's days to that between devices.
    """
    sums, weights, (total_square, sampling_variance, type_weight) = np.split(
        statistics, [-3 - DAY_TYPE_COUNT, -3]
    )
    if not weights.sum() > 0:
        return None
    sums = sums.reshape(DAY_TYPE_COUNT, -1)
    # A day type that no device shared takes the profile of the other.
    sources = np.where(weights > 0, np.arange(DAY_TYPE_COUNT), weights.argmax())
    profile = sums[sources] / weights[sources, None]
    excess_variance = total_square - weights @ _compute_mean_square(profile) - sampling_variance
    device_variance = max(excess_variance / weights.sum(), 1e-12)
    prior_days = sampling_variance / type_weight / device_variance
    return profile, np.clip(prior_days * (weights > 0), MIN_PRIOR_DAYS, MAX_PRIOR_DAYS)


def _compute_mean_square(days: Floats) -> Floats:
    return np.asarray(np.vecdot(days, days) / days.shape[-1])
