"""The private correction: regressions of a forecast's errors on one device's history.

One regression minimizes the absolute error and gives the median; cross-validation scales it down,
to zero if it does not help. Another minimizes the squared error and gives the mean. They work
with any model, never leave the device and are no part of a version.
"""

from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning import autoregression, baseline, intervals, regression
from meshfl.learning.arrays import (
    Floats,
    Records,
    build_record,
    compute_moving_mean,
    stack_lags,
    stack_shifts,
)
from meshfl.learning.features import group_blocks, select_leads
from meshfl.learning.segment import select_tail
from meshfl.learning.window import LoadWindow

NEWTON_STEP_COUNT = 2
# The ridge penalty, as a number of origins at which the uncorrected forecast had no error.
PRIOR_ORIGINS = 200.0
# The mean forgets with this time constant, since its distance from the median follows the season.
MEAN_MEMORY_STEPS = 2000
# An irregular load's mean moves by this many widths of its interval per unit of the last day's mean
# anomaly, which is in units of the device's scale and clipped to MAX_DAY_ANOMALY.
DAY_ANOMALY_GAIN = 0.3
MAX_DAY_ANOMALY = 0.5
# A history counts once more against the cluster's model for each 1/150 of the error that the
# correction removes. Such a device has habits that no shared model knows.
GAIN_WEIGHT = 150
_SHRINKAGE_FACTORS = np.linspace(0, 1, 4, dtype=np.float32)


class LoadDistribution(NamedTuple):
    """Each array is [device, horizon, origin]."""

    mean: Floats
    median: Floats
    lower: Floats
    upper: Floats


class CorrectionInputs:
    """The features of the last `origin_count` origins of a window."""

    def __init__(self, window: LoadWindow, origin_count: int) -> None:
        segment = select_tail(window, origin_count)
        self.window, self._series = window, segment.series
        self._terms = terms = baseline.compute_baseline_terms(segment)
        loads, slot_count = segment.series.loads, window.calendar.slot_count
        self._origins = origins = slice(loads.shape[1] - origin_count, loads.shape[1])
        # Views [device, mean or deviation of similar days, lead from 0, origin].
        stack_terms = partial(_stack_seasonal_terms, origins.start, window.horizon)
        self._seasonal = stack_terms(terms)
        self._distant_seasonal = stack_terms(terms.distant) if terms.distant else None
        all_lags = stack_lags(loads, 9)
        lags = all_lags[:, :, origins]
        self._loads = lags[:, :1]
        anomalies = self._loads - self._seasonal[:, :1, 0]
        changes = np.abs(loads - all_lags[:, 1])
        mean_change = compute_moving_mean(changes, slot_count)[:, None, origins]
        distances = np.abs(loads - terms.mean[:, : loads.shape[1]])
        # The last day's mean absolute anomaly predicts the size of the errors.
        self.volatility = compute_moving_mean(distances, slot_count)[:, None, origins]
        day_mean = compute_moving_mean(loads, slot_count)[:, origins]
        day_anomaly = day_mean - compute_moving_mean(terms.mean, slot_count)[:, origins]
        self.day_anomalies = day_anomaly[:, None]
        stop = window.loads.shape[1]
        phase = window.calendar.harmonics[None, :, stop - origin_count : stop]
        levels = [
            lags[:, :2].min(axis=1),
            lags[:, :4].min(axis=1),
            lags[:, :4].max(axis=1),
            lags.min(axis=1),
            lags.max(axis=1),
            day_mean,
        ]
        self._state = np.concatenate(
            [
                lags[:, 1:] - self._loads,
                np.stack(levels, axis=1) - self._loads,
                anomalies,
                np.abs(anomalies),
                anomalies * phase,
                self._seasonal[:, 1:, 0],
                0.1 * phase.repeat(len(loads), axis=0),
                self.day_anomalies,
                mean_change,
                np.full_like(anomalies, 0.1),
            ],
            axis=1,
        )

    def build_features(self, forecasts: Floats, blocks: list[slice]) -> Floats:
        """`forecasts` holds the leads that select_leads(blocks) selects."""
        seasonal = self._select_seasonal(blocks) - self._seasonal[:, :, :1]
        seasonal = seasonal.reshape(len(seasonal), -1, seasonal.shape[-1])
        return np.concatenate([forecasts - self._loads, seasonal, self._state], axis=1)

    def _select_seasonal(self, blocks: list[slice]) -> Floats:
        near = select_leads(self._seasonal[:, :, 1:], blocks)
        if self._distant_seasonal is None:
            return near
        is_distant = np.arange(self.window.horizon)[:, None] >= self.window.calendar.slot_count
        is_distant = np.broadcast_to(is_distant, (len(is_distant), near.shape[-1]))
        distant = select_leads(self._distant_seasonal[:, :, 1:], blocks)
        return np.where(select_leads(is_distant, blocks), distant, near)

    def fit_autoregression(self) -> tuple[Floats, Floats]:
        """Return each device's own blend and filters: stages 2 and 3 of the linear model."""
        series = self._series
        weights = np.ones_like(series.loads)
        gram, products, _ = baseline.compute_blend_statistics(series, self._terms, weights)
        blend = baseline.solve_blend(gram, products)
        anomalies = baseline.compute_anomalies(
            series, self._terms.apply_blend(blend)[:, : -series.horizon]
        )
        tapered = anomalies * series.observed * autoregression.compute_taper(weights)
        autocovariances = autoregression.compute_autocovariances(tapered, series.horizon)
        return blend, autoregression.solve_filters(autocovariances)

    def apply_autoregression(self, blend: Floats, filters: Floats) -> Floats:
        expected_loads, *distant_baselines = self._terms.stack_blends(blend, self.window)
        anomalies = baseline.compute_anomalies(self._series, expected_loads[:, 0])
        lags = stack_lags(anomalies, autoregression.ORDER)[:, :, self._origins].copy()
        forecasts: Floats = filters.astype(np.float32) @ lags
        split = self.window.calendar.slot_count
        forecasts[:, :split] += expected_loads[:, 1 : split + 1, self._origins]
        for distant_loads in distant_baselines:
            forecasts[:, split:] += distant_loads[:, split + 1 :, self._origins]
        return forecasts


def _stack_seasonal_terms(first_step: int, horizon: int, terms: baseline.BaselineTerms) -> Floats:
    deviations = terms.deviations[:, baseline.SIMILAR_DAY_TERMS, first_step:]
    series = np.concatenate([terms.mean[:, None, first_step:], deviations], axis=1)
    return stack_shifts(series, horizon + 1)


def fit_correction(window: LoadWindow, forecasts: Floats | None) -> Records:
    """Fit to a one-device training window. Without `forecasts`, correct its own autoregression."""
    step_count = window.loads.shape[1]
    inputs = CorrectionInputs(window, step_count)
    own_model = {}
    if forecasts is None:
        blend, filters = inputs.fit_autoregression()
        own_model = {"blend": blend[0], "filters": filters[0].astype(np.float16)}
        forecasts = inputs.apply_autoregression(blend, filters)
    selections = [
        (blocks, select_leads(forecasts, blocks).copy()) for blocks in group_blocks(window.horizon)
    ]
    # All leads take 2 MB at the longest horizon.
    del forecasts
    targets, is_target = window.get_targets()
    days = window.calendar.cells[:step_count] // window.calendar.slot_count
    folds = [np.flatnonzero((days % 2 == parity) & (window.observed[0] > 0)) for parity in (0, 1)]
    history_days = window.reading_counts[0] / window.calendar.slot_count
    groups = []
    adjustments = np.empty((len(intervals.QUANTILE_LEVELS), window.horizon), np.float16)
    for blocks, selected in selections:
        features = inputs.build_features(selected, blocks)
        is_scored = select_leads(is_target, blocks) * window.observed[:, None]
        errors = (select_leads(targets, blocks) - selected) * is_scored
        median_weights, residuals = _fit_median(features, errors, is_scored, folds)
        mean_weights = _fit_mean(features, errors, is_scored)
        *interval, group_adjustments = intervals.fit_spreads(
            residuals, is_scored, inputs.volatility, window, blocks
        )
        for block in blocks:
            adjustments[:, block] = group_adjustments
        gain = max(1 - np.abs(residuals).sum() / (np.abs(errors).sum() + 1e-6), 0)
        weighted_days = history_days * (1 + GAIN_WEIGHT * gain)
        groups.append((np.concatenate([mean_weights, median_weights]), *interval, weighted_days))
    weights, spreads, quantiles, effective_days = map(np.array, zip(*groups, strict=True))
    return build_record(
        **own_model,
        history_days=effective_days.mean(dtype=np.float32),
        # [group, mean or median, lead, feature]
        weights=weights.astype(np.float16),
        spreads=spreads.astype(np.float16),
        quantiles=quantiles,
        adjustments=adjustments,
    )


def apply_correction(
    corrections: Records, inputs: CorrectionInputs, forecasts: Floats | None
) -> LoadDistribution:
    """`forecasts` must be None if it was in fit_correction."""
    if forecasts is None:
        forecasts = inputs.apply_autoregression(corrections["blend"], corrections["filters"])
    results = np.empty((len(LoadDistribution._fields), *forecasts.shape), np.float32)
    weights = corrections["weights"].astype(np.float32)
    for group, blocks in enumerate(group_blocks(inputs.window.horizon)):
        spreads, quantiles = corrections["spreads"][:, group], corrections["quantiles"][:, group]
        for block in blocks:
            features = inputs.build_features(forecasts[:, block], [block])
            offsets = weights[:, group] @ features[:, None]
            results[:2, :, block] = forecasts[:, block] + offsets.swapaxes(0, 1)
            results[2:, :, block] = results[1, :, block] + intervals.compute_offsets(
                spreads, quantiles, inputs.volatility, inputs.window, [block]
            )
    return LoadDistribution(*results)


def blend_forecasts(
    corrections: Records, own: LoadDistribution, forecasts: Floats, model_days: float | None
) -> LoadDistribution:
    """Average `own` with a model's `forecasts`. `model_days` is its equivalent_history_days."""
    if model_days is None:
        return own
    model_shares = model_days / (model_days + corrections["history_days"][:, None, None])
    offsets = model_shares * (forecasts - own.median)
    # The model forecasts a median, so it counts less toward the mean.
    mean = own.mean + model_shares * offsets
    return LoadDistribution(mean, *(quantile + offsets for quantile in own[1:]))


def _fit_median(
    features: Floats, errors: Floats, is_scored: Floats, folds: list[NDArray[np.intp]]
) -> tuple[Floats, Floats]:
    """Average the fits to two folds, scaled by the factor that suits each on the other fold.

    Return the weights, and the errors that each fit leaves on the other fold.
    """
    halves = [
        [array.take(fold, 2, mode="wrap") for array in (features, errors, is_scored)]
        for fold in folds
    ]
    fits, offsets = [_fit_fold(*half) for half in halves], np.zeros_like(errors)
    for fit, fold, (fold_features, _, is_fold_scored) in zip(
        fits[::-1], folds, halves, strict=True
    ):
        offsets[:, :, fold] = fit @ fold_features * is_fold_scored
    losses = [np.abs(errors - factor * offsets).sum() for factor in _SHRINKAGE_FACTORS]
    factor = _SHRINKAGE_FACTORS[np.argmin(losses)]
    return np.mean(fits, axis=0) * factor, errors - factor * offsets


def _fit_fold(features: Floats, errors: Floats, is_scored: Floats) -> Floats:
    weights = np.zeros((1, errors.shape[1], features.shape[1]), np.float32)
    origins = np.ones_like(errors[:, 0])
    for _ in range(NEWTON_STEP_COUNT):
        remaining = errors - (weights @ features) * is_scored
        curvature, descent = regression.compute_newton_statistics(features, remaining, origins)
        penalty = _add_penalty(curvature, PRIOR_ORIGINS / max(origins.size, 1))
        step = regression.solve_step(curvature, descent - weights * penalty[:, None], 1e-3)
        weights += regression.RELAXATION * step
    return weights


def _fit_mean(features: Floats, errors: Floats, is_scored: Floats) -> Floats:
    """Ridge regression with a free intercept, so that the remaining errors sum to zero."""
    is_origin = is_scored[0].max(axis=0)
    origin_count = max(float(is_origin.sum()), 1)
    ages = np.arange(len(is_origin), 0, -1, dtype=np.float32)
    roots = is_origin * np.exp(ages / (-2 * MEAN_MEMORY_STEPS))
    features = features * roots
    # All leads share one Gram matrix, so each makes up for its gaps.
    errors = errors * roots * (origin_count / np.maximum(is_scored.sum(axis=2, keepdims=True), 1))
    gram = features @ features.mT
    _add_penalty(gram, PRIOR_ORIGINS / origin_count)
    return regression.solve_step(gram, errors @ features.mT, 1e-5)


def compute_weather_offsets(loads: LoadDistribution, day_anomalies: Floats) -> Floats:
    """Return what to add to `loads.mean`. All values are in units of the device's scale.

    A regression on a noisy device lets the last day's anomaly decay, because much of it is noise.
    In a total the noise cancels and the weather remains, so totals would lag a cold spell. An
    offset is at most 0.15 widths, which bounds its share of the device's error. A regular load
    gets none, since its regression already follows the weather (journal/expected-load.md).
    """
    widths, limits = loads.upper - loads.lower, MAX_DAY_ANOMALY * np.abs(loads.mean)
    noise_shares = np.minimum(widths, 1) ** 2
    anomalies = day_anomalies.clip(-MAX_DAY_ANOMALY, MAX_DAY_ANOMALY)
    return np.asarray(DAY_ANOMALY_GAIN * widths * noise_shares * anomalies).clip(-limits, limits)


def _add_penalty(curvature: Floats, prior_share: float) -> Floats:
    """Raise the diagonal of `curvature` in place, and return the amounts."""
    diagonal = np.einsum("...ii->...i", curvature)
    # The median term restrains features that a short history has hardly varied yet.
    median = np.sort(diagonal)[:, diagonal.shape[1] // 2, None]
    penalty: Floats = prior_share * (diagonal + median) / 2
    # The last feature is the intercept.
    penalty[:, -1] = 0
    diagonal += penalty
    return penalty
