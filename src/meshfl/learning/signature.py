"""Novelty signatures by random network distillation (RND).

The fleet's seed fixes a random target network with three heads. A device distills each head into
a small predictor on its own standardized readings, in closed form. The predictors' errors on
public probes are its signature:

    head        target input        predictor input   probes                signature blocks
    load        reading             calendar          times of day, days    daily, weekend, weekday
    window      6 h of residuals    the same window   sinusoids             dynamics, level
    moments     reading, increment  constant          the mean load         moments

Each block is scaled so that distance 1 is the smallest difference that justifies a second model.
journal/signature.md compares this form with a single predictor on random features.
"""

from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np

from meshfl.clustering.encoding import (
    BLOCK_SIZES,
    MAX_UNCERTAINTY,
    SIGNATURE_FORMAT_VERSION,
    Floats,
    Indexes,
    encode_signatures,
)
from meshfl.data.series import DAY_SECONDS, SeriesBatch
from meshfl.learning.calendar import build_calendar

__all__ = ["SIGNATURE_FORMAT_VERSION", "compute_signatures"]

_MIN_HISTORY_SECONDS = 2 * DAY_SECONDS
# A change in behavior dominates the signature after half of this time.
_RECENT_SECONDS = 28 * DAY_SECONDS
_CHUNK_DEVICES = 32
_WINDOW_STEPS = 24
_PROBES_PER_BAND = 5
# [day of the week, day type]: Monday to Friday, and the weekend.
_DAY_TYPES = np.repeat(np.eye(2, dtype=np.float32), [5, 2], axis=0)

# Root mean square difference over a block's coordinates that counts as distance 1. Calendar blocks
# are in standard deviations of the load; dynamics and level are natural logarithms of power.
_BLOCK_RESOLUTIONS = {
    "daily": 0.33,
    "weekend": 0.35,
    "weekday": 0.2,
    "dynamics": 0.4,
    "level": 1.0,
    "moments": 0.2,
    "history": 0.5**0.5,  # Leaves both coordinates unscaled.
}
# A weekly effect is shrunk by this many standard errors, since weather alone produces that much.
_WEEKLY_SHRINKAGE = 1.5
# Residual power below these fractions of the load's and the residuals' variance is ignored, so
# that a sensor's own noise does not change the dynamics block.
_RIDGE = 0.003
_RELATIVE_RIDGE = 0.03


@dataclass(frozen=True, slots=True)
class _TargetNetwork:
    load_weights: Floats
    load_biases: Floats
    window_weights: Floats
    moment_weights: Floats

    def apply_load_head(self, loads: Floats) -> Floats:
        """Return a monotone, saturating function of `loads` with value 0 and slope 1 at 0."""
        outputs = np.zeros_like(loads)
        for weight, bias in zip(self.load_weights, self.load_biases, strict=True):
            outputs += np.tanh(weight * loads + bias) - np.tanh(bias)
        outputs /= self.load_weights @ np.cosh(self.load_biases) ** -2
        return outputs


def compute_signatures(batch: SeriesBatch, seed: int) -> list[bytes | None]:
    """Return each device's signature, or None if it has under two days of readings."""
    start = max(0, batch.values.shape[1] - _RECENT_SECONDS // batch.step_seconds)
    recent = replace(batch, values=batch.values[:, start:], first_step=batch.first_step + start)
    is_valid = np.isfinite(batch.values)
    is_eligible = is_valid.sum(axis=1) >= max(3, _MIN_HISTORY_SECONDS / batch.step_seconds)
    # After a long outage, older readings describe a device better than its few recent ones.
    has_recent = is_valid[:, start:].sum(axis=1) * batch.step_seconds >= _RECENT_SECONDS / 4
    signatures: list[bytes | None] = [None] * len(is_valid)
    for source, is_selected in ((recent, has_recent), (batch, ~has_recent)):
        selected = np.flatnonzero(is_eligible & is_selected)
        for offset in range(0, len(selected), _CHUNK_DEVICES):
            rows = selected[offset : offset + _CHUNK_DEVICES]
            coordinates = _compute_coordinates(source, rows, _build_target_network(seed))
            for row, signature in zip(rows, encode_signatures(coordinates), strict=True):
                signatures[row] = signature
    return signatures


@lru_cache(maxsize=4)
def _build_target_network(seed: int) -> _TargetNetwork:
    """Draw stratified weights, so that every seed gives a metric of the same scale."""
    random = np.random.default_rng([SIGNATURE_FORMAT_VERSION, seed % 2**64])
    weights = (
        random.uniform(0.3, 0.4, 2),
        random.uniform(0.4, 0.6, 2) * [-1, 1],
        np.linalg.qr(random.normal(size=(_WINDOW_STEPS, _WINDOW_STEPS)))[0],
        random.uniform(0.9, 1.1, 4) * [2.0, 1.5, 1.5, 1.5],
    )
    return _TargetNetwork(*(array.astype(np.float32) for array in weights))


def _compute_coordinates(batch: SeriesBatch, rows: Indexes, target: _TargetNetwork) -> Floats:
    loads, mask, variation = _standardize_loads(batch.values[rows], batch.step_seconds)
    loads, mask = _arrange_by_week(loads, batch), _arrange_by_week(mask, batch)
    blocks, residuals = _distill_load_head(target.apply_load_head(loads), mask)
    loads, mask, residuals = (array.reshape(len(rows), -1) for array in (loads, mask, residuals))
    log_powers = _distill_window_head(residuals, mask, target)
    mean_log_power = log_powers.mean(axis=1, keepdims=True)
    blocks["dynamics"] = log_powers - mean_log_power
    blocks["level"] = np.hstack([mean_log_power + 2, 2 * np.log(variation + 0.05) + 2])
    blocks["history"][variation[:, 0] == 0, 0] = MAX_UNCERTAINTY
    blocks["moments"] = _distill_moment_head(loads, residuals, mask, target)
    return np.hstack(
        [
            blocks[name] / (_BLOCK_RESOLUTIONS[name] * size**0.5)
            for name, size in BLOCK_SIZES.items()
        ]
    )


def _compute_quantiles(values: Floats, levels: list[float]) -> list[Floats]:
    """Return one column per level, ignoring NaN. np.nanquantile loops over rows in Python."""
    last_indexes = np.maximum((values == values).sum(axis=1, keepdims=True) - 1, 0)
    indexes = np.rint(last_indexes * levels).astype(np.intp)
    return np.hsplit(np.take_along_axis(np.sort(values, axis=1), indexes, axis=1), len(levels))


def _compute_mean(values: Floats, mask: Floats) -> Floats:
    means: Floats = np.vecdot(values, mask) / np.maximum(mask.sum(axis=1), 1)
    return means[:, None]


def _remove_defects(values: Floats, step_seconds: int) -> None:
    """Replace stuck readings and isolated spikes in `values` with NaN."""
    steps = np.diff(values, axis=1)
    run_steps = max(3, 7200 // step_seconds)
    is_repeat = np.pad(steps == 0, ((0, 0), (0, run_steps)))
    width = values.shape[1]
    starts_run = np.logical_and.reduce([is_repeat[:, i : i + width] for i in range(run_steps)])
    is_stuck = starts_run.copy()
    for shift in range(1, run_steps + 1):
        is_stuck[:, shift:] |= starts_run[:, :-shift]
    # A load that is constant for much of the time, such as lighting, is not defective.
    is_stuck[is_stuck.sum(axis=1) > 0.3 * np.isfinite(values).sum(axis=1)] = False
    (typical_step,) = _compute_quantiles(np.abs(steps), [0.9])
    rises, falls = steps > 2.5 * typical_step, steps < -2.5 * typical_step
    values[:, 1:-1][rises[:, :-1] & falls[:, 1:] | falls[:, :-1] & rises[:, 1:]] = np.nan
    values[is_stuck] = np.nan


def _standardize_loads(values: Floats, step_seconds: int) -> tuple[Floats, Floats, Floats]:
    """Return z-scores (0 in gaps), the mask of valid readings, and deviation / root mean square."""
    values = np.where(np.isfinite(values), values / 16, np.nan)  # Differences cannot overflow.
    _remove_defects(values, step_seconds)
    minimum, low, high, maximum = _compute_quantiles(values, [0, 0.02, 0.98, 1])
    # A load that is rarely on consists of its extreme values.
    low, high = np.where(high > low, [low, high], [minimum, maximum])
    is_valid = np.isfinite(values)
    margin = (high - low) / 4
    values = np.minimum(np.maximum(values, low - margin), high + margin)
    values = np.where(is_valid, values / np.maximum(np.maximum(high, -low), 1e-30), 0)
    mask = is_valid.astype(np.float32)
    mean = _compute_mean(values, mask)
    centered = (values - mean) * mask
    deviation = np.sqrt(_compute_mean(centered**2, mask)) + 1e-4
    variation = np.where(high > low, deviation / np.hypot(mean, deviation), 0)
    return centered / deviation, mask, variation


def _arrange_by_week(values: Floats, batch: SeriesBatch) -> Floats:
    """Return `values` as [device, week, day, slot] in local time, padded with 0."""
    calendar = build_calendar(
        batch.first_step, values.shape[1], batch.step_seconds, batch.time_zone
    )
    padding = calendar.first_weekday, -(calendar.first_weekday + calendar.day_count) % 7
    grid = np.pad(calendar.fold_series(np.asarray(values, np.float32)), ((0, 0), padding, (0, 0)))
    return grid.reshape(len(values), -1, 7, calendar.slot_count)


@lru_cache(maxsize=8)
def _build_time_probes(day_slots: int, probe_count: int) -> Floats:
    """Return [slot, probe] weights that average a daily profile over equal intervals."""
    overlaps = np.repeat(np.eye(probe_count, dtype=np.float32), day_slots, axis=0)
    weights: Floats = overlaps.reshape(day_slots, probe_count, probe_count).sum(axis=1) / day_slots
    return weights


def _shrink_effects(effects: Floats, variances: Floats) -> Floats:
    margins = _WEEKLY_SHRINKAGE * np.sqrt(variances)
    shrunk: Floats = effects - np.clip(effects, -margins, margins)
    return shrunk


def _distill_load_head(targets: Floats, mask: Floats) -> tuple[dict[str, Floats], Floats]:
    """Fit `targets` by day type and slot. Return the calendar blocks and the residuals."""
    epsilon = 1e-3
    day_slots = targets.shape[-1]
    sums, counts = _DAY_TYPES.T @ targets.sum(axis=1), _DAY_TYPES.T @ mask.sum(axis=1)
    daily = sums.sum(axis=1) / (counts.sum(axis=1) + epsilon)
    profiles = (sums + epsilon * daily[:, None]) / (counts + epsilon)
    residuals = (targets - (_DAY_TYPES @ profiles)[:, None]) * mask
    # Corrects the residual variance for the fitted means, which matters in short histories.
    inflation = counts.sum(axis=(1, 2)) / (np.maximum(counts - 1, 0).sum(axis=(1, 2)) + 1)
    residuals *= np.sqrt(inflation)[:, None, None, None]

    probes = _build_time_probes(day_slots, BLOCK_SIZES["weekend"])
    day_counts = counts @ probes + epsilon
    variances = ((residuals @ probes) ** 2).sum(axis=(1, 2)) / day_counts.sum(axis=1)
    weekend = _shrink_effects(
        (profiles[:, 1] - profiles[:, 0]) @ probes, variances * (1 / day_counts).sum(axis=1)
    )

    coverage, day_sums = mask.mean(axis=3), residuals.mean(axis=3)
    week_counts = coverage.sum(axis=1) + epsilon
    effects = day_sums.sum(axis=1) / week_counts
    squares = ((day_sums - effects[:, None] * coverage) ** 2).sum(axis=(1, 2))
    freedom = np.maximum(week_counts - 1, 0).sum(axis=1)
    weekday = _shrink_effects(effects, ((squares + 0.05) / (freedom + 0.05))[:, None] / week_counts)

    daily = profiles[:, 0] @ _build_time_probes(day_slots, BLOCK_SIZES["daily"])
    standard_error = np.sqrt((variances / day_counts.sum(axis=1)).mean(axis=1))
    imbalance = np.abs(week_counts / week_counts.sum(axis=1, keepdims=True) - 1 / 7).sum(axis=1) / 2
    history = np.column_stack([standard_error / _BLOCK_RESOLUTIONS["daily"], imbalance])
    return {"daily": daily, "weekend": weekend, "weekday": weekday, "history": history}, residuals


@lru_cache(maxsize=1)
def _build_window_probes() -> Floats:
    """Return [step, probe]: cosines, then sines, with periods from 48 steps down to 2."""
    probe_count = BLOCK_SIZES["dynamics"] * _PROBES_PER_BAND
    frequencies = np.linspace((1 / 48) ** 0.5, 0.5**0.5, probe_count) ** 2
    phases = 2 * np.pi * np.outer(np.arange(_WINDOW_STEPS), frequencies)
    probes: Floats = np.hstack([np.cos(phases), np.sin(phases)]) / _WINDOW_STEPS**0.5
    return probes.astype(np.float32)


def _distill_window_head(residuals: Floats, mask: Floats, target: _TargetNetwork) -> Floats:
    """Return -log(error / ridge) per band of probes, which estimates the log power in the band.

    Ridge regression on windows of covariance C leaves the error ridge * W (C + ridge)^-1 p for
    target weights W and probe p: small for a familiar probe, large for a novel one.
    """
    lags, width = np.arange(_WINDOW_STEPS), residuals.shape[1]
    sums = [np.vecdot(residuals[:, lag:], residuals[:, : max(0, width - lag)]) for lag in lags]
    squares = residuals**2
    variograms = np.zeros((len(residuals), _WINDOW_STEPS))
    for lag in range(1, min(_WINDOW_STEPS, width)):
        energy = np.vecdot(squares[:, lag:], mask[:, :-lag])
        energy += np.vecdot(squares[:, :-lag], mask[:, lag:])
        pair_counts = np.vecdot(mask[:, lag:], mask[:, :-lag])
        variograms[:, lag] = (energy / 2 - sums[lag]) / np.maximum(pair_counts, 1)
    variance = _compute_mean(squares, mask)
    covariances = (variance - variograms) * np.cos(np.pi / 2 * lags / _WINDOW_STEPS) ** 2
    covariances[:, :1] += _RIDGE + _RELATIVE_RIDGE * variance
    precisions = np.linalg.inv(covariances[:, np.abs(lags[:, None] - lags)]).astype(np.float32)
    errors = target.window_weights @ precisions @ _build_window_probes()
    squared_errors = (errors**2).reshape(len(errors), -1, BLOCK_SIZES["dynamics"], _PROBES_PER_BAND)
    log_powers: Floats = np.log((squared_errors.sum(axis=1) ** -0.5).mean(axis=2))
    return log_powers


def _distill_moment_head(
    loads: Floats, residuals: Floats, mask: Floats, target: _TargetNetwork
) -> Floats:
    """Return the means of random Fourier features, which respond to skewness and switching."""
    pair_mask = mask[:, 1:] * mask[:, :-1]
    steps = np.diff(residuals, axis=1)
    steps /= np.sqrt(_compute_mean(steps**2, pair_mask) + 0.003)
    weights = target.moment_weights
    return np.hstack(
        [
            _compute_mean(np.cos(weights[0] * loads), mask),
            _compute_mean(np.sin(weights[1] * loads), mask),
            _compute_mean(np.cos(weights[2] * steps), pair_mask),
            _compute_mean(np.sin(weights[3] * steps), pair_mask),
        ]
    )
