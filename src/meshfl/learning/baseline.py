"""The seasonal baseline: the load that other days lead one to expect at each step.

    baseline = cluster profile of the day type (working day or weekend)
             + the device's mean deviation from it on other days of that type
             + blend . (further deviations on days of the other type, on the same weekday,
                        on recent days, yesterday, and in the two adjacent slots)

The device's mean counts the cluster profile as `prior_days` extra days, so that a short history
relies on the cluster. A day never enters its own baseline, and a lead of over a day has a baseline
without the day before its target.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.arrays import Floats, interpolate_slots, stack_shifts, sum_steps
from meshfl.learning.autoregression import ORDER
from meshfl.learning.calendar import DAY_TYPE_COUNT, Calendar, cache_by_calendar
from meshfl.learning.regression import solve_nonnegative
from meshfl.learning.segment import Layout, Segment
from meshfl.learning.window import LoadSeries, LoadWindow, draw_private_noise

MAX_HORIZON_DAYS = 2
BLEND_SIZE = 5
# The blend's terms for the same weekday, recent days and yesterday.
SIMILAR_DAY_TERMS = slice(1, 4)
MIN_PRIOR_DAYS = 0.05
# Weather that devices share inflates the estimate of `prior_days`, hence the low bound.
MAX_PRIOR_DAYS = 1.0
# A device shares the profile of a day type once it has this many days of that type.
MIN_PROFILE_DAYS = 1.5
# Deviation of the noise on a slot's sum, in deviations of one reading. It grows to the square root
# of the number of readings.
MIN_PROFILE_NOISE = 2.0
MAX_PROFILE_LOAD = 8.0
_BLEND_DAMPING = 0.003
# In a shorter window, a day type has too few days to leave one more out.
_MIN_DAYS_WITHOUT_NEXT = 15
_MEMORY_DAYS = 28.0
# A day of this weight counts only where no other has a reading.
_FALLBACK_WEIGHT = 1e-3
_RECENT_MEMORY_DAYS = 2.0
_WEAK_PRIOR = np.full(DAY_TYPE_COUNT, MIN_PRIOR_DAYS, np.float32)


@dataclass(frozen=True, slots=True)
class BaselineTerms:
    """Both arrays cover the window's steps and `horizon` more."""

    # [device, step]
    mean: Floats
    # [device, BLEND_SIZE, step]
    deviations: Floats
    # The terms for the leads of over a day, if the horizon has any.
    distant: "BaselineTerms | None" = None

    def apply_blend(self, blend: Floats) -> Floats:
        """Return the baseline for `blend`, which is [BLEND_SIZE] or [device, BLEND_SIZE]."""
        return self.mean + (blend[..., None, :] @ self.deviations)[:, 0]

    def stack_blends(self, blend: Floats, window: LoadWindow) -> list[Floats]:
        """Return the baseline for `blend`, and any distant one: [device, lead from 0, origin]."""
        all_terms = [self, self.distant] if self.distant else [self]
        return [stack_shifts(terms.apply_blend(blend), window.horizon + 1) for terms in all_terms]

    def stack_leads(
        self, build_series: Callable[["BaselineTerms"], Floats], window: LoadWindow
    ) -> Floats:
        """Convert `build_series` of the terms, [..., step], to [..., lead from 0, origin]."""
        leads = stack_shifts(build_series(self), window.horizon + 1)
        if self.distant is None:
            return leads
        distant, split = (
            self.distant.stack_leads(build_series, window),
            window.calendar.slot_count + 1,
        )
        return np.concatenate([leads[..., :split, :], distant[..., split:, :]], axis=-2)


def compute_baseline_terms(
    segment: Segment, profile: Floats | None = None, prior_days: Floats = _WEAK_PRIOR
) -> BaselineTerms:
    """Without a cluster `profile`, [day type, slot], the mean of all other days replaces it."""
    terms = _compute_terms(segment, profile, prior_days, 1)
    if segment.window.horizon <= segment.window.calendar.slot_count:
        return terms
    return replace(terms, distant=_compute_terms(segment, profile, prior_days, MAX_HORIZON_DAYS))


def _compute_terms(
    segment: Segment, profile: Floats | None, prior_days: Floats, min_age_days: int
) -> BaselineTerms:
    window = segment.window
    day_types, kernels = _build_part_kernels(segment.layout, window.is_training, min_age_days)
    day_types, kernels = day_types[segment.parts], kernels[segment.parts]
    sums, weights = (
        (kernels @ grid).reshape(len(grid), BLEND_SIZE, -1) for grid in window.day_grids
    )
    if profile is None:
        total_weights, shape = weights[:, 0] + weights[:, 1], (-1, window.calendar.slot_count)
        prior = np.divide(sums[:, 0] + sums[:, 1], total_weights + 1e-6)
        if not total_weights.all():
            interpolate_slots(prior.reshape(shape), total_weights.reshape(shape) > 0)
    else:
        prior = profile[day_types].reshape(len(day_types), -1)
    day_weights = prior_days[day_types].repeat(window.calendar.slot_count, axis=1)
    grid = np.empty((len(sums), 1 + BLEND_SIZE, sums.shape[2]), np.float32)
    mean, deviations, adjacent = grid[:, 0], grid[:, 1:-1], grid[:, -1]
    np.divide(sums[:, 0] + day_weights * prior, weights[:, 0] + day_weights, out=mean)
    np.multiply(mean[:, None], weights[:, 1:], out=deviations)
    np.subtract(sums[:, 1:], deviations, out=deviations)
    # With a blend weight of 1, days of the other type count as much as those of the same type.
    weights[:, 1] += weights[:, 0]
    weights += MIN_PRIOR_DAYS
    deviations /= weights[:, 1:]
    adjacent.fill(0)
    # A day ahead, the next slot of the previous day lies after the origin.
    if 2 * window.horizon <= window.calendar.slot_count:
        adjacent[:, 1:-1] = np.diff(mean, 2) * np.float32(1 / 3)
    terms = segment.unfold_grid(grid)
    return BaselineTerms(terms[:, 0], terms[:, 1:])


def compute_anomalies(series: LoadSeries, expected_loads: Floats) -> Floats:
    """Return the load minus the baseline. A gap repeats the anomaly before it."""
    anomalies = series.typical_loads - expected_loads
    # A leading gap has no load to repeat, and holds 0.
    anomalies[:, 0] *= series.observed[:, 0]
    series.fill_gaps(anomalies)
    return anomalies


def compute_blend_statistics(
    series: LoadSeries, terms: BaselineTerms, secret_weights: Floats
) -> tuple[Floats, Floats, Floats]:
    """Return the normal equations of the blend on two-step changes, and each device's weight.

    The weight turns sums of squares into the units of the mean absolute error.
    """
    step_count = series.loads.shape[1]
    residuals = series.typical_loads - terms.mean[:, :step_count]
    rows = np.concatenate([terms.deviations[:, :, :step_count], residuals[:, None]], axis=1)
    changes = rows[:, :, 2:] - rows[:, :, :-2]
    weights = series.observed[:, 2:] * series.observed[:, :-2] * secret_weights[:, 2:]
    weighted_changes = changes * weights[:, None]
    products = np.vecdot(weighted_changes[:, :, None], changes[:, None, :-1])
    total_errors = sum_steps(np.abs(weighted_changes[:, -1:]))
    return products[:, :-1], products[:, -1:], 1 / (total_errors + np.float32(1e-3 * step_count))


def solve_blend(gram: Floats, products: Floats) -> Floats:
    """Return the blend [device, BLEND_SIZE] for the normal equations of each device.

    The baseline stays a weighted mean. Negative weights would exploit that a cycle cancels over
    all days, so that the other days of the training window predict the missing one.
    """
    blend = solve_nonnegative(gram, products, _BLEND_DAMPING)
    blend[:, :-1] /= np.maximum(blend[:, :-1].sum(axis=1, keepdims=True), 1)
    return np.asarray(np.minimum(blend, 1))


@cache_by_calendar
def _build_part_kernels(
    layout: Layout, is_training: bool, min_age_days: int
) -> tuple[NDArray[np.intp], Floats]:
    """Return the day types [part, day] and the weights [part, kernel and day, other day]."""
    calendar = layout.calendar
    kernels = _build_day_kernels(calendar, is_training, min_age_days)
    horizon = layout.cells.shape[1] - layout.step_count
    for day in range(1, -(-horizon // calendar.slot_count) + 1):
        is_overlapping = day * calendar.slot_count < ORDER + horizon
        if is_overlapping and calendar.day_count > _MIN_DAYS_WITHOUT_NEXT:
            # That day would put an origin's targets into the baseline of its oldest lags.
            kernels *= 1 - np.eye(calendar.day_count, k=day, dtype=np.float32)
    rows = kernels[:, layout.days].swapaxes(0, 1).reshape(len(layout.days), -1, calendar.day_count)
    return calendar.day_types[layout.days], rows


def _build_day_kernels(calendar: Calendar, is_training: bool, min_age_days: int) -> Floats:
    """Return weights [kernel, day, other day]: the same day type, then the blended days.

    In training, the following days stand in for those before the window's start. Every training
    origin then has as much history as a forecast has.
    """
    days = np.arange(calendar.day_count)
    offsets = days[:, None] - days
    ages = np.where(offsets >= min_age_days, offsets + 1 - min_age_days, days)
    is_usable = (offsets >= min_age_days) | (offsets < 0) & is_training
    is_same_type = calendar.day_types[:, None] == calendar.day_types
    any_day = is_usable * np.exp(-ages / _MEMORY_DAYS)
    same_weekday = any_day * (calendar.weekdays[:, None] == calendar.weekdays)
    if is_training and min_age_days > 1:
        # The last day of a two-day history has no other day than the previous one.
        any_day = any_day + _FALLBACK_WEIGHT * (offsets == 1)
    recent_of_type = is_usable * is_same_type * np.exp((3 - ages) / _RECENT_MEMORY_DAYS)
    yesterday = is_usable * np.exp(3 - 1.5 * ages)
    kernels = np.array(
        [any_day * is_same_type, any_day * ~is_same_type, same_weekday, recent_of_type, yesterday],
        np.float32,
    )
    # Subnormal weights would slow the products down.
    kernels[kernels < 1e-6] = 0
    return kernels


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
    day_types = calendar.day_types[days]
    membership = (np.arange(DAY_TYPE_COUNT)[:, None] == day_types).astype(np.float32)
    loads, observed = (grid[:, days] for grid in window.day_grids)

    counts, totals = membership @ observed, membership @ loads
    divisors = np.maximum(counts, 1)
    means = (totals / divisors).clip(-MAX_PROFILE_LOAD, MAX_PROFILE_LOAD)
    day_counts = sum_steps(counts) / slot_count
    is_shared = (day_counts >= MIN_PROFILE_DAYS) & (counts.min(axis=2) > 0)
    day_counts *= is_shared
    deviations = means.take(day_types, axis=1)
    deviations *= observed
    deviations -= loads
    deviations = deviations.reshape(device_count, -1)
    degrees_of_freedom = np.maximum(sum_steps(divisors.reshape(device_count, -1) - 1), 1)
    day_variances = np.vecdot(deviations, deviations) / degrees_of_freedom

    # The order of the readings is a secret that does not change with the device's scale.
    start, stop = calendar.cells.searchsorted([days.start * slot_count, days.stop * slot_count])
    readings = window.loads[:, start:stop]
    rises = np.packbits(readings[:, 1:] > readings[:, :-1], axis=1)
    noise = draw_private_noise(rises, DAY_TYPE_COUNT * slot_count).reshape(means.shape)
    noise *= np.sqrt(3 * day_variances[:, None, None] * np.maximum(counts, MIN_PROFILE_NOISE**2))
    noised = means + noise / divisors
    # Erratic devices count less, which also bounds the variance terms.
    mean_squares = _compute_mean_square(means)
    precisions = 1 / np.maximum(day_variances + mean_squares.max(axis=1), 3)
    weights = day_counts * precisions[:, None]
    type_weights = is_shared.sum(axis=1) * precisions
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
