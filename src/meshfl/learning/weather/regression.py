"""Fits how a device's load follows the weather, on its own last 28 days.

1. The *signal* is the part of the load's anomaly that the drivers explain. Each past day's signal
   comes from a fit to other days, so a load that ignores the weather shows no skill.
2. For a few leads, two autoregressions forecast the anomaly, one with the signal and one without.

Each device's row depends on that device alone. Nothing here leaves the device.
"""

from typing import NamedTuple

import numpy as np

from meshfl.learning.weather.grid import MIN_HISTORY_DAYS, Doubles, Grid, Mask

# In blocks of a typical anomaly.
RIDGE_PENALTY = 3.0
STANDARD_ERROR_COUNT = 2.0
FOLD_COUNT = 4
FOLD_DAYS = 2
# Anomalies are clipped to this multiple of their mean magnitude.
MAX_ANOMALY = 8.0
# The autoregressions of the other leads, in blocks, are interpolated.
FITTED_LEADS = (1, 2, 4, 8, 16, 24, 48)
_LOAD_FEATURE_COUNT = 2


class WeatherFit(NamedTuple):
    # [device, future block], in kW: the forecasts with the signal and without it.
    weather_loads: Doubles
    plain_loads: Doubles
    # [device, future block]: the past error of the former over that of the latter.
    error_ratios: Doubles
    # [device]: the share of the past anomalies that the signal surely explains. It is NaN with too
    # few readings.
    skills: Doubles
    # [device], in kW: the largest anomaly of the last day that the signal leaves unexplained.
    recent_errors: Doubles


def fit_weather(grid: Grid, drivers: Doubles, loads: Doubles, lead_count: int) -> WeatherFit:
    """`drivers` has rows of Drivers.anomalies, and `loads` is from Grid.average_readings."""
    past_count, profiles = grid.past_count, grid.compute_profiles(loads)
    anomalies = (loads - profiles)[:, :past_count]
    has_anomaly = anomalies == anomalies
    anomalies = np.where(has_anomaly, anomalies, 0)
    recent = slice(past_count - grid.day_blocks, past_count)
    recent_anomalies = anomalies[:, recent]
    scales = np.abs(anomalies).sum(axis=1, keepdims=True) / _count_blocks(has_anomaly)[:, None]
    anomalies = (anomalies / (scales + 1e-12)).clip(-MAX_ANOMALY, MAX_ANOMALY)
    # Where only some variables have a gap, those count as usual for the time of day.
    is_fitted = has_anomaly & np.isfinite(drivers[:, :past_count]).any(axis=0)
    signals = _fit_signals(grid, np.nan_to_num(drivers), anomalies, is_fitted)
    skills = _estimate_skills(grid, anomalies * is_fitted, signals[:, :past_count] * is_fitted)
    skills[is_fitted.sum(axis=1) < (MIN_HISTORY_DAYS - 1) * grid.day_blocks] = np.nan
    past_signals = signals[:, :past_count] * has_anomaly
    # [device, feature, origin]
    states = np.stack(
        [
            part
            for series in (anomalies, past_signals)
            for part in (series, _average_days(series, grid.day_blocks))
        ],
        axis=1,
    )
    leads = [lead for lead in FITTED_LEADS if lead < lead_count] + [lead_count]
    fits = [_fit_lead(states, signals, anomalies, is_fitted, lead) for lead in leads]
    weights = [np.interp(range(1, lead_count + 1), leads, row) for row in np.eye(len(leads))]
    # [device, term, lead]
    terms = np.stack(fits, axis=2) @ np.array(weights)
    future = slice(past_count, past_count + lead_count)
    weather_anomalies = terms[:, 0] + terms[:, 1] * signals[:, future]
    return WeatherFit(
        profiles[:, future] + weather_anomalies * scales,
        profiles[:, future] + terms[:, 2] * scales,
        terms[:, 3],
        skills,
        np.abs(recent_anomalies - past_signals[:, recent] * scales).max(axis=1),
    )


def _fit_signals(grid: Grid, drivers: Doubles, anomalies: Doubles, is_fitted: Mask) -> Doubles:
    """Return [device, block]. The future blocks, and the newest day, use a fit to all days."""
    past_count = grid.past_count
    past = drivers[:, :past_count]
    folds = np.arange(past_count) // (FOLD_DAYS * grid.day_blocks) % FOLD_COUNT
    weights = is_fitted * _weigh_residuals(anomalies)
    coefficients = _solve_ridge(past, anomalies, weights)
    weights = is_fitted * _weigh_residuals(anomalies - (coefficients @ past)[:, 0])
    signals = (_solve_ridge(past, anomalies, weights) @ drivers)[:, 0]
    for fold in range(FOLD_COUNT):
        is_held_out = folds == fold
        coefficients = _solve_ridge(past, anomalies, weights * ~is_held_out)
        is_held_out[-grid.day_blocks :] = False
        signals[:, :past_count][:, is_held_out] = (coefficients @ past)[:, 0, is_held_out]
    return np.asarray(signals)


def _estimate_skills(grid: Grid, anomalies: Doubles, signals: Doubles) -> Doubles:
    """Return a lower confidence bound. Unrelated weather can match a few days by chance."""
    totals, residuals = (
        np.abs(part).reshape(len(part), -1, grid.day_blocks).sum(axis=2)
        for part in (anomalies, anomalies - signals)
    )
    sums = totals.sum(axis=1) + 1e-9
    ratios = (residuals.sum(axis=1) + 1e-9) / sums
    standard_errors = np.sqrt(((residuals - ratios[:, None] * totals) ** 2).sum(axis=1)) / sums
    return np.asarray(1 - ratios - STANDARD_ERROR_COUNT * standard_errors)


def _fit_lead(
    states: Doubles, signals: Doubles, anomalies: Doubles, is_fitted: Mask, lead: int
) -> Doubles:
    """Return [device, term]: with the signal, the forecast's intercept and the weight of the
    target's signal; the forecast without the signal; and the ratio of their past errors."""
    past_count = anomalies.shape[1]
    features = np.concatenate([states[..., :-lead], signals[:, None, lead:past_count]], axis=1)
    targets, is_used = anomalies[:, lead:], is_fitted[:, lead:] & is_fitted[:, :-lead]
    terms, residuals = [], []
    for used in (features, features[:, :_LOAD_FEATURE_COUNT]):
        coefficients = _solve_ridge(used, targets, is_used.astype(np.float64))
        weights = is_used * _weigh_residuals(targets - (coefficients @ used)[:, 0])
        coefficients = _solve_ridge(used, targets, weights)
        residuals.append(targets - (coefficients @ used)[:, 0])
        count = min(used.shape[1], states.shape[1])
        terms.append((coefficients[:, 0, :count] * states[:, :count, -1]).sum(axis=1))
        terms.extend(coefficients[:, 0, count:].T)
    return np.stack([*terms, _compare_errors(residuals[0], residuals[1], is_used)], axis=1)


def _solve_ridge(features: Doubles, targets: Doubles, weights: Doubles) -> Doubles:
    """Return [device, 1, feature]. `features` is [feature, block] or [device, feature, block]."""
    weighted = features * weights[:, None]
    gram = weighted @ features.mT + RIDGE_PENALTY * np.eye(features.shape[-2])
    return np.asarray(np.linalg.solve(gram, weighted @ targets[..., None]).mT)


def _weigh_residuals(residuals: Doubles) -> Doubles:
    """Return the weights of a Huber loss whose knee is the mean magnitude."""
    magnitudes = np.abs(residuals)
    knees = magnitudes.mean(axis=1, keepdims=True) + 1e-9
    return np.asarray(knees / np.maximum(magnitudes, knees))


def _compare_errors(errors: Doubles, base_errors: Doubles, is_used: Mask) -> Doubles:
    sums = [(np.abs(part) * is_used).sum(axis=1) + 1e-9 for part in (errors, base_errors)]
    return np.asarray(sums[0] / sums[1])


def _average_days(series: Doubles, day_blocks: int) -> Doubles:
    """Return each block's mean over the day that ends with it."""
    sums = np.cumsum(series, axis=1)
    sums[:, day_blocks:] -= sums[:, :-day_blocks].copy()
    return sums / day_blocks


def _count_blocks(mask: Mask) -> Doubles:
    return np.asarray(np.maximum(mask.sum(axis=1), 1), np.float64)
