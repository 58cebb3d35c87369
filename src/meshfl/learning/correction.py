"""The private correction: a regression of the cluster model's errors on one device's history.

It works with any model, never leaves the device and is no part of a version. Cross-validation
scales it down, to zero if it does not help.
"""

import numpy as np

from meshfl.learning import regression
from meshfl.learning.arrays import Floats, compute_moving_mean, stack_lags, stack_shifts
from meshfl.learning.baseline import SIMILAR_DAY_TERMS, compute_baseline_terms
from meshfl.learning.features import group_blocks
from meshfl.learning.segment import select_whole_window
from meshfl.learning.window import LoadWindow

NEWTON_STEP_COUNT = 2
# The ridge penalty, as a number of origins at which the cluster model had no error.
PRIOR_ORIGINS = 200.0
_SHRINKAGE_FACTORS = np.linspace(0, 1, 4, dtype=np.float32)


class _CorrectionFeatures:
    def __init__(self, window: LoadWindow, forecasts: Floats) -> None:
        loads = window.loads
        step_count = loads.shape[1]
        terms = compute_baseline_terms(select_whole_window(window))
        deviations = terms.deviations[:, SIMILAR_DAY_TERMS]
        self._changes = forecasts - loads[:, None]
        seasonal_series = [terms.mean, *deviations.swapaxes(0, 1)]
        self._seasonal = [stack_shifts(series, window.horizon + 1) for series in seasonal_series]
        anomalies = (loads - terms.mean[:, :step_count])[:, None]
        lags = stack_lags(loads, 9)
        phase = window.calendar.harmonics[None, :, :step_count].repeat(len(loads), axis=0)
        levels = [
            lags[:, :2].min(axis=1),
            lags[:, :4].min(axis=1),
            lags[:, :4].max(axis=1),
            lags.min(axis=1),
            lags.max(axis=1),
            compute_moving_mean(loads, window.calendar.slot_count),
        ]
        self._state = np.concatenate(
            [
                lags[:, 1:] - lags[:, :1],
                np.stack(levels, axis=1) - lags[:, :1],
                anomalies,
                np.abs(anomalies),
                anomalies * phase,
                deviations[:, :, :step_count],
                0.1 * phase,
                np.full_like(anomalies, 0.1),
            ],
            axis=1,
        )

    def build_features(self, block: slice) -> Floats:
        seasonal = [shifts[:, 1:][:, block] - shifts[:, :1] for shifts in self._seasonal]
        return np.concatenate([self._changes[:, block], *seasonal, self._state], axis=1)


def fit_correction(window: LoadWindow, forecasts: Floats) -> Floats:
    """Return weights [device, group, lead, feature] from a training window and its forecasts."""
    builder = _CorrectionFeatures(window, forecasts)
    targets, is_target = window.get_targets()
    days = window.calendar.cells[: window.loads.shape[1]] // window.calendar.slot_count
    folds = [np.flatnonzero(days % 2 == parity) for parity in (0, 1)]
    weights = []
    for blocks in group_blocks(window.horizon):
        block = blocks[len(blocks) // 2]
        errors = (targets[:, block] - forecasts[:, block]) * is_target[:, block]
        samples = builder.build_features(block), errors, is_target[:, block], window.observed
        halves = [[array.take(fold, axis=-1) for array in samples] for fold in folds]
        weights.append(_fit_cross_validated(*halves))
    return np.stack(weights, axis=1)


def _fit_cross_validated(first: list[Floats], second: list[Floats]) -> Floats:
    """Average the fits to two folds, scaled by the factor that suits each on the other fold.

    A fold holds the arguments of _fit_weights.
    """
    fits = _fit_weights(*first), _fit_weights(*second)
    losses = np.zeros((len(_SHRINKAGE_FACTORS), len(fits[0])))
    for fit, (features, errors, is_target, origins) in zip(fits, (second, first), strict=True):
        offsets = fit @ features * is_target * origins[:, None]
        losses += [np.abs(errors - factor * offsets).sum((1, 2)) for factor in _SHRINKAGE_FACTORS]
    factors = _SHRINKAGE_FACTORS[losses.argmin(axis=0)]
    return np.asarray(np.mean(fits, axis=0) * factors[:, None, None])


def _fit_weights(features: Floats, errors: Floats, is_target: Floats, origins: Floats) -> Floats:
    weights = np.zeros((len(errors), errors.shape[1], features.shape[1]), np.float32)
    prior_share = PRIOR_ORIGINS / np.maximum(origins.sum(axis=1, keepdims=True), 1)
    for _ in range(NEWTON_STEP_COUNT):
        remaining = errors - (weights @ features) * is_target
        curvature, descent = regression.compute_newton_statistics(features, remaining, origins)
        diagonal = np.einsum("...ii->...i", curvature)
        # The median term restrains features that a short history has hardly varied yet.
        penalty = prior_share * (diagonal + np.median(diagonal, axis=1, keepdims=True)) / 2
        diagonal += penalty
        step = regression.solve_step(curvature, descent - weights * penalty[:, None], 1e-3)
        weights += regression.RELAXATION * step
    return weights


def apply_correction(weights: Floats, window: LoadWindow, forecasts: Floats) -> Floats:
    builder = _CorrectionFeatures(window, forecasts)
    corrected = np.empty_like(forecasts)
    for group, blocks in enumerate(group_blocks(window.horizon)):
        for block in blocks:
            offsets = weights[:, group] @ builder.build_features(block)
            corrected[:, block] = forecasts[:, block] + offsets
    return corrected
