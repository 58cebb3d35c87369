"""The forecast of a device whose history is too short for a daily profile.

It is the newest reading plus a predicted change. A ridge regression per lead predicts that change
from the recent trend and from yesterday's change at the same time. Without evidence, the forecast
repeats the newest reading, and likewise if the regression's leave-one-out error is the larger one.
"""

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.anomalies import MAX_FORECAST_PEAKS
from meshfl.learning.arrays import Floats, map_readings, stack_shifts
from meshfl.learning.backtest import convert_error_ratios
from meshfl.learning.calendar import count_slots
from meshfl.learning.correction import LoadDistribution
from meshfl.learning.placeholders import remove_placeholders
from meshfl.protocol.settings import FleetSettings

# With fewer days, the band and the correction lose to repeating the newest reading.
_MIN_MODEL_DAYS = 2
# The autoregression needs more readings than its order, also at steps of several hours.
_MIN_READING_COUNT = 36
# The interval extends at least this fraction of the forecast to either side.
_MIN_RELATIVE_WIDTH = 0.05
# The regression sees this many of the newest steps.
_MEMORY_STEPS = 288
# Its coefficients leave their prior after this many examples, and count fully at three times that.
_MIN_EXAMPLE_COUNT = 12
# The prior of the features of _build_features, and its weight as a number of examples.
_PRIOR_COEFFICIENTS = np.array([0, 0, 0.4, 0.15, 0.45])
_PRIOR_EXAMPLE_COUNT = 2
# The predicted change has half its weight if the regression's leave-one-out error equals that of
# repeating readings. Its weight is 0.96 at 0.9 times that error, and 0.05 at 1.1 times.
_WEIGHT_EXPONENT = 30
# The prior of the steady trend falls to 0 over this range of roughness: the mean second difference
# over the mean change. A random walk has 1.41, and white noise 1.73.
_ROUGHNESS_RANGE = (0.9, 1.2)
_TREND_FEATURE = 2
# A steady trend is extrapolated with the square root of the lead, up to this lead.
_MAX_TREND_LEADS = 9
# A feature is clipped to this multiple of its mean magnitude.
_MAX_FEATURE_MULTIPLE = 4
# A lone reading is a fault if it departs from its neighbors by this many mean changes per step,
# and either is zero or departs by this multiple of the highest lasting load.
_MIN_FAULT_CHANGES = 6
_MIN_FAULT_LEVELS = 2
# Fewer readings hardly show the mean change, so that multiple grows in inverse proportion.
_MIN_SCREENING_READINGS = 12
_EPSILON = 1e-30

_Doubles = NDArray[np.float64]


def count_required_readings(settings: FleetSettings) -> int:
    """Return the number of readings from which a device forecasts with a model."""
    return max(_MIN_MODEL_DAYS * count_slots(settings.step_seconds), _MIN_READING_COUNT)


def forecast_short_history(
    settings: FleetSettings,
    values: Floats,
    origin_count: int = 1,
    is_repeat: NDArray[np.bool_] | None = None,
) -> LoadDistribution:
    """Forecast from the last `origin_count` steps of one device's rounded `values`, [step].

    An origin without a reading gets zeros. `is_repeat` marks the repeats of coarse readings.
    """
    slot_count, horizon = count_slots(settings.step_seconds), settings.horizon
    fields = np.zeros((len(LoadDistribution._fields), horizon, origin_count), np.float32)
    is_repeat = np.zeros(len(values), np.bool_) if is_repeat is None else is_repeat
    for index in np.flatnonzero(np.isfinite(values[-origin_count:])).tolist():
        stop = len(values) - origin_count + index + 1
        past = slice(max(stop - _MEMORY_STEPS, 0), stop)
        fields[:, :, index] = _forecast_newest_step(
            values[past], is_repeat[past], slot_count, horizon
        )
    return LoadDistribution(*fields[:, None])


def _forecast_newest_step(
    values: Floats, is_repeat: NDArray[np.bool_], slot_count: int, horizon: int
) -> _Doubles:
    """Return [field of LoadDistribution, lead] for `values` that end with a reading."""
    values = remove_placeholders(values, slot_count)
    (steps,) = np.isfinite(values).nonzero()
    series = values.astype(np.float64)
    series[steps] = readings = map_readings(_replace_faults, series[steps], is_repeat[steps])
    center = readings[-1] + _predict_changes(series[steps[0] :], slot_count, horizon)
    day = np.sort(readings[-max(slot_count, 3) :])
    rank, margin = round(0.1 * (len(day) - 1)), _MIN_RELATIVE_WIDTH * np.abs(center)
    lower, upper = np.minimum(day[rank], center - margin), np.maximum(day[~rank], center + margin)
    limits = MAX_FORECAST_PEAKS * min(day[0], 0), MAX_FORECAST_PEAKS * max(day[-1], 0)
    return np.array([center, center, lower, upper]).clip(*limits)


def _replace_faults(readings: _Doubles) -> _Doubles:
    """Replace each lone spike or zero with an adjacent reading."""
    if len(readings) < 3:
        levels, mean_change = np.full(len(readings), readings[0]), 0.0
    else:
        medians = np.sort(stack_shifts(readings, 3), axis=0)[1]
        levels = np.concatenate([medians[:1], medians, medians[-1:]])
        mean_change = np.abs(levels[1:] - levels[:-1]).mean()
    deviations = np.abs(readings - levels)
    multiple = _MIN_FAULT_LEVELS * max(_MIN_SCREENING_READINGS / len(readings), 1)
    is_fault = (deviations > multiple * np.abs(levels).max()) | (readings == 0)
    is_fault &= deviations > _MIN_FAULT_CHANGES * mean_change
    replaced = np.where(is_fault, levels, readings)
    if is_fault[-1]:
        replaced[-1] = replaced[-2]
    return replaced


def _predict_changes(series: _Doubles, slot_count: int, horizon: int) -> _Doubles:
    """Return the change from the last value of `series` to each lead. NaN is a gap."""
    features = _build_features(series, slot_count, horizon)
    changes = stack_shifts(np.append(series[1:], np.full(horizon, np.nan)), horizon) - series
    is_known = changes == changes
    counts = np.maximum(is_known.sum(axis=1, keepdims=True), 1)
    prior = _compute_prior(series)
    errors = np.where(is_known, changes - prior @ features, 0)
    # These weights approximate an absolute loss, so that no single jump decides the fit.
    distances, sizes = np.abs(errors), np.abs(features).max(axis=1)
    mean_distances = distances.sum(axis=1, keepdims=True) / counts + _EPSILON
    weights = is_known / (mean_distances + distances + sizes)
    weighted = features * weights[:, None]
    example_weights = np.vecdot(weights, errors**2 + sizes**2)[:, None] / counts + _EPSILON
    penalties = _PRIOR_EXAMPLE_COUNT * example_weights[:, None] * np.eye(len(_PRIOR_COEFFICIENTS))
    gains = np.linalg.inv(weighted @ features.mT + penalties) @ weighted
    corrections = ((gains @ errors[:, :, None]).mT @ features)[:, 0]
    shares = ((counts / _MIN_EXAMPLE_COUNT - 1) / 2).clip(0, 1)
    leverages = (gains * features).sum(axis=1)
    held_out_corrections = (corrections - leverages * errors) / np.maximum(1 - leverages, _EPSILON)
    held_out_errors = np.abs(errors - shares * held_out_corrections).sum(axis=1, where=is_known)
    repetition_errors = np.abs(changes).sum(axis=1, where=is_known)
    ratios = (held_out_errors + _EPSILON) / (repetition_errors + _EPSILON)
    predicted = features[..., -1] @ prior + shares[:, 0] * corrections[:, -1]
    return np.asarray(predicted * (1 - convert_error_ratios(ratios, _WEIGHT_EXPONENT)))


def _compute_prior(series: _Doubles) -> _Doubles:
    """Three changes of one sign look smooth by themselves, so the last two are no evidence."""
    changes = np.diff(series[:-2])
    bends = np.abs(np.diff(changes))
    is_known = bends == bends
    change_sum = (np.abs(changes[1:]) + np.abs(changes[:-1]))[is_known].sum() / 2
    roughness = bends[is_known].sum() / change_sum if change_sum else np.inf
    prior = _PRIOR_COEFFICIENTS.copy()
    prior[_TREND_FEATURE] *= np.interp(roughness, _ROUGHNESS_RANGE, (1, 0))
    return prior


def _build_features(series: _Doubles, slot_count: int, horizon: int) -> _Doubles:
    """Return [lead, feature, origin], with 0 for what is unknown.

    The features are the last change, the changes before it, the smallest of the last three changes
    if they have one sign, and yesterday's change over the same lead, both as it was and smoothed.
    """
    radius, trend_steps = 1 + slot_count // 96, max(slot_count // 32, 1)
    origin = slot_count + radius
    # [offset from the origin, plus `origin`; origin]
    lags = stack_shifts(np.append(np.full(origin, np.nan), series), origin + 1)
    width = 2 * radius + 1
    # Yesterday's readings end at the origin, and a longer lead repeats the day.
    leads = np.minimum(np.arange(1, horizon + 1) % slot_count, slot_count - radius)
    smoothed = np.sum([lags[start : start + leads.max() + 1] for start in range(width)], axis=0)
    features = np.empty((horizon, len(_PRIOR_COEFFICIENTS), len(series)))
    features[:, 0] = series - lags[origin - 1]
    features[:, 1] = lags[origin - 1] - lags[origin - 1 - trend_steps]
    changes = np.diff(lags[-4:], axis=0)
    steady = np.maximum(changes.min(axis=0), 0) + np.minimum(changes.max(axis=0), 0)
    features[:, _TREND_FEATURE] = (
        steady * np.sqrt(np.minimum(np.arange(1, horizon + 1), _MAX_TREND_LEADS))[:, None]
    )
    features[:, 3] = lags[radius + leads] - lags[radius]
    features[:, 4] = (smoothed[leads] - smoothed[0]) / width
    features[np.isnan(features)] = 0
    # A large jump, such as a load transfer, neither continues nor recurs.
    known_counts = np.maximum(np.count_nonzero(features, axis=2, keepdims=True), 1)
    limits = _MAX_FEATURE_MULTIPLE * np.abs(features).sum(axis=2, keepdims=True) / known_counts
    return np.asarray(features.clip(-limits, limits))
