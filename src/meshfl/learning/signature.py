"""Novelty signatures by random network distillation (RND).

The fleet's seed fixes a random target network with three heads. A device distills each head into
a small predictor on its own standardized readings, in closed form. The predictors' errors on
public probes are its signature:

    head        target input        predictor input   probes                signature blocks
    load        reading             calendar          times of day, days    daily, weekend, weekday
    window      6 h of residuals    the same window   sinusoids             dynamics, level
    moments     reading, increment  constant          the mean load         moments

Each block is scaled so that distance 1 is a difference that clearly justifies a second model.
The window head's random weights cancel out, so it is a spectral estimate that no seed changes.
A sketch of the residuals follows the blocks, and tells whether two groups share their weather.
journal/signature.md compares this form with a single predictor on random features.
"""

from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from meshfl.clustering.encoding import (
    BLOCK_SIZES,
    MAX_UNCERTAINTY,
    SIGNATURE_FORMAT_VERSION,
    SKETCH_SIZE,
    Floats,
    Indexes,
    encode_signatures,
)
from meshfl.learning.calendar import Calendar, build_calendar
from meshfl.learning.standardization import compute_masked_mean, standardize_loads
from meshfl.readings.series import DAY_SECONDS, SeriesBatch

__all__ = ["SIGNATURE_FORMAT_VERSION", "compute_signatures"]

_MIN_HISTORY_SECONDS = 2 * DAY_SECONDS
# A gradual change in behavior dominates the signature after half of this time.
_RECENT_SECONDS = 28 * DAY_SECONDS
# Readings before a change point are ignored if the new daily shape has lasted this many days,
# the squared change is this multiple of the day-to-day variance, and the change is this many
# standard deviations of the load.
_MIN_CHANGE_DAYS = 6.5
_MIN_CHANGE_RATIO = 12.0
_MIN_CHANGE_SIZE = 0.4
_CHUNK_DEVICES = 32
_WINDOW_STEPS = 24
_PROBES_PER_BAND = 5
# [day of the week, day type]: Monday to Friday, and the weekend.
_DAY_TYPES = np.repeat(np.eye(2, dtype=np.float32), [5, 2], axis=0)

# Root mean square difference over a block's coordinates that counts as distance 1. Calendar blocks
# are in standard deviations of the load; dynamics and level are natural logarithms of power.
_BLOCK_RESOLUTIONS = {
    "daily": 0.33,
    "weekend": 0.3,
    "weekday": 0.2,
    "dynamics": 0.4,
    "level": 1.0,
    "moments": 0.2,
    "history": 0.5**0.5,  # Leaves both coordinates unscaled.
}
# A weekly effect under this many standard errors is dropped, since weather produces that much.
_WEEKEND_THRESHOLD = 1.5
_WEEKDAY_THRESHOLD = 2.0
# Residual power below these fractions of the load's and the residuals' variance is ignored, so
# that a sensor's own noise does not change the dynamics block.
_RIDGE = 0.003
_RELATIVE_RIDGE = 0.03
# Share of a sensor's rounding power that is subtracted from each band. The calendar predictor
# absorbs the rest.
_ROUNDING_CORRECTION = 0.7
_SKETCH_WEEKS = 8


@dataclass(frozen=True, slots=True)
class _TargetNetwork:
    load_weights: Floats
    load_biases: Floats
    moment_weights: Floats
    # [week number modulo _SKETCH_WEEKS, interval of the week, sketch coordinate]
    sketch_weights: Floats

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
            chunk = _compute_chunk(
                replace(source, values=source.values[rows]), _build_target_network(seed)
            )
            for row, signature in zip(rows, chunk, strict=True):
                signatures[row] = signature
    return signatures


@lru_cache(maxsize=4)
def _build_target_network(seed: int) -> _TargetNetwork:
    """Draw stratified weights, so that every seed gives a metric of the same scale."""
    random = np.random.default_rng([SIGNATURE_FORMAT_VERSION, seed % 2**64])
    load_head = random.uniform(0.3, 0.4, 2), random.uniform(0.4, 0.6, 2) * [-1, 1]
    # The format fixes the later draws, so the window head's unused ones are still taken.
    random.normal(size=_WINDOW_STEPS**2)
    weights = (
        *load_head,
        random.uniform(0.9, 1.1, 4) * [2.0, 1.5, 1.5, 1.5],
        random.choice([-1, 1], (_SKETCH_WEEKS, 7 * BLOCK_SIZES["weekend"], SKETCH_SIZE)),
    )
    return _TargetNetwork(*(array.astype(np.float32) for array in weights))


def _compute_chunk(batch: SeriesBatch, target: _TargetNetwork) -> list[bytes]:
    signatures, change_steps = _distill_network(batch, target)
    if len(rows := np.flatnonzero(change_steps)):
        is_obsolete = np.arange(batch.values.shape[1]) < change_steps[rows, None]
        changed = replace(batch, values=np.where(is_obsolete, np.nan, batch.values[rows]))
        for row, signature in zip(rows, _distill_network(changed, target)[0], strict=True):
            signatures[row] = signature
    return signatures


def _distill_network(batch: SeriesBatch, target: _TargetNetwork) -> tuple[list[bytes], Indexes]:
    """Return each device's signature, and the column of its change point or 0."""
    loads, mask, variation, rounding_power = standardize_loads(batch.values, batch.step_seconds)
    calendar = build_calendar(batch.first_step, loads.shape[1], batch.step_seconds, batch.time_zone)
    loads, mask = _arrange_by_week(loads, calendar), _arrange_by_week(mask, calendar)
    blocks, residuals = _distill_load_head(target.apply_load_head(loads), mask)
    interval_means = residuals @ _build_time_probes(calendar.slot_count, BLOCK_SIZES["weekend"])
    change_days = _find_change_days(interval_means, mask.mean(axis=3)) - calendar.first_weekday
    # Weeks since 1970 begin on Thursdays, so the time zone does not change a Monday's week.
    first_monday = batch.first_step * batch.step_seconds // DAY_SECONDS - calendar.first_weekday
    sketches = _sketch_residuals(interval_means, first_monday // 7, target)
    loads, mask, residuals = (array.reshape(len(array), -1) for array in (loads, mask, residuals))
    powers = _distill_window_head(residuals, mask)
    min_powers = np.maximum(_RIDGE, powers / 5)
    log_powers = np.log(np.maximum(powers - _ROUNDING_CORRECTION * rounding_power, min_powers))
    mean_log_power = log_powers.mean(axis=1, keepdims=True)
    blocks["dynamics"] = log_powers - mean_log_power
    blocks["level"] = np.hstack([mean_log_power + 2, 2 * np.log(variation + 0.05) + 2])
    blocks["history"][variation[:, 0] == 0, 0] = MAX_UNCERTAINTY
    blocks["moments"] = _distill_moment_head(loads, residuals, mask, target)
    coordinates = [
        blocks[name] / (_BLOCK_RESOLUTIONS[name] * size**0.5) for name, size in BLOCK_SIZES.items()
    ]
    change_steps = np.searchsorted(calendar.cells, change_days * calendar.slot_count)
    return encode_signatures(np.hstack(coordinates), sketches), change_steps


def _find_change_days(interval_means: Floats, coverage: Floats) -> Indexes:
    """Return the day, from the first Monday, on which each device's daily shape changed, or 0.

    `interval_means` are residuals by [device, week, day, interval], which sum to 0 for a day type.
    """
    device_count, week_count, _, interval_count = interval_means.shape
    # Weather shifts the level of whole days for weeks, so only the shape counts.
    shapes = interval_means.reshape(device_count, 1, -1, interval_count)
    shapes = shapes @ (np.eye(interval_count, dtype=np.float32) - 1 / interval_count)
    # The arrays below are by [device, day type, last day before the change].
    day_types = np.tile(_DAY_TYPES.T, week_count)
    sums = (shapes * day_types[:, :, None]).cumsum(axis=2)
    days_before = (coverage.reshape(device_count, 1, -1) * day_types).cumsum(axis=2)
    days_after = days_before[:, :, -1:] - days_before
    weights = 1 / np.maximum(days_before, 1) + 1 / np.maximum(days_after, 1)
    explained = np.vecdot(sums, sums) * weights
    last_days = explained.sum(axis=1).argmax(axis=1)
    best = np.arange(device_count), slice(None), last_days
    unexplained = (shapes**2).sum(axis=(1, 2, 3)) - explained[best].sum(axis=1)
    day_variance = unexplained / np.maximum(coverage.sum(axis=(1, 2)) - 4, 1)
    min_square = np.maximum(_MIN_CHANGE_RATIO * day_variance, interval_count * _MIN_CHANGE_SIZE**2)
    change_square = (explained * weights)[best].max(axis=1)
    is_changed = (change_square > min_square) & (days_after[best].sum(axis=1) >= _MIN_CHANGE_DAYS)
    return np.where(is_changed, last_days + 1, 0)


def _sketch_residuals(interval_means: Floats, first_week: int, target: _TargetNetwork) -> Floats:
    """Normalize `interval_means` and project them on random signs that are fixed for each date."""
    means = interval_means.reshape(len(interval_means), -1)
    weeks = first_week + np.arange(interval_means.shape[1])
    weights = target.sketch_weights[weeks % _SKETCH_WEEKS]
    norms = np.linalg.norm(means, axis=1, keepdims=True) + 1e-6
    sketches: Floats = means @ weights.reshape(-1, SKETCH_SIZE) / norms
    return sketches


def _arrange_by_week(values: Floats, calendar: Calendar) -> Floats:
    """Return `values` as [device, week, day, slot] in local time, padded with 0."""
    padding = calendar.first_weekday, -(calendar.first_weekday + calendar.day_count) % 7
    grid = np.pad(calendar.fold_series(np.asarray(values, np.float32)), ((0, 0), padding, (0, 0)))
    return grid.reshape(len(values), -1, 7, calendar.slot_count)


@lru_cache(maxsize=8)
def _build_time_probes(day_slots: int, probe_count: int) -> Floats:
    """Return [slot, probe] weights that average a daily profile over equal intervals."""
    overlaps = np.repeat(np.eye(probe_count, dtype=np.float32), day_slots, axis=0)
    weights: Floats = overlaps.reshape(day_slots, probe_count, probe_count).sum(axis=1) / day_slots
    return weights


def _shrink_effects(effects: Floats, variances: Floats, threshold: float) -> Floats:
    """Apply the nonnegative garrote, which leaves a clearly significant effect almost whole."""
    shrunk: Floats = effects * np.maximum(0, 1 - threshold**2 * variances / (effects**2 + 1e-12))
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
    effects = (profiles[:, 1] - profiles[:, 0]) @ probes
    weekend = _shrink_effects(effects, variances * (1 / day_counts).sum(axis=1), _WEEKEND_THRESHOLD)

    coverage, day_sums = mask.mean(axis=3), residuals.mean(axis=3)
    week_counts = coverage.sum(axis=1) + epsilon
    effects = day_sums.sum(axis=1) / week_counts
    squares = ((day_sums - effects[:, None] * coverage) ** 2).sum(axis=(1, 2))
    freedom = np.maximum(week_counts - 1, 0).sum(axis=1)
    day_variances = ((squares + 0.05) / (freedom + 0.05))[:, None]
    weekday = _shrink_effects(effects, day_variances / week_counts, _WEEKDAY_THRESHOLD)

    daily = profiles[:, 0] @ _build_time_probes(day_slots, BLOCK_SIZES["daily"])
    standard_error = np.sqrt((variances / day_counts.sum(axis=1)).mean(axis=1))
    imbalance = np.abs(week_counts / week_counts.sum(axis=1, keepdims=True) - 1 / 7).sum(axis=1) / 2
    # The weekend block is unknown unless both day types have readings at every time of day.
    imbalance += 0.6 * np.exp(-day_counts.min(axis=1)).mean(axis=1)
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


def _correlate_rows(first: Floats, second: Floats) -> Floats:
    """Return [device, lag]: the sum over steps of first[step] * second[step + lag]."""
    padded = np.hstack([second, np.zeros((len(second), _WINDOW_STEPS - 1), second.dtype)])
    sums: Floats = np.vecdot(first[:, None], sliding_window_view(padded, first.shape[1], axis=1))
    return sums


def _distill_window_head(residuals: Floats, mask: Floats) -> Floats:
    """Return ridge / error per band of probes, which estimates the power in the band.

    Ridge regression on windows of covariance C leaves the error ridge * W (C + ridge)^-1 p for
    target weights W and probe p: small for a familiar probe, large for a novel one. An orthogonal
    W does not change the norm of the error, so it is omitted.
    """
    lags, squares = np.arange(_WINDOW_STEPS), residuals**2
    energies = _correlate_rows(squares, mask) + _correlate_rows(mask, squares)
    pair_counts = np.maximum(_correlate_rows(mask, mask), 1)
    variograms = (energies / 2 - _correlate_rows(residuals, residuals)) / pair_counts
    variance = compute_masked_mean(squares, mask)
    covariances = (variance - variograms) * np.cos(np.pi / 2 * lags / _WINDOW_STEPS) ** 2
    covariances[:, :1] += _RIDGE + _RELATIVE_RIDGE * variance
    precisions = np.linalg.inv(covariances[:, np.abs(lags[:, None] - lags)]).astype(np.float32)
    errors = precisions @ _build_window_probes()
    squared_errors = (errors**2).reshape(len(errors), -1, BLOCK_SIZES["dynamics"], _PROBES_PER_BAND)
    powers: Floats = (squared_errors.sum(axis=1) ** -0.5).mean(axis=2)
    return powers


def _distill_moment_head(
    loads: Floats, residuals: Floats, mask: Floats, target: _TargetNetwork
) -> Floats:
    """Return the means of random Fourier features, which respond to skewness and switching."""
    pair_mask = mask[:, 1:] * mask[:, :-1]
    steps = np.diff(residuals, axis=1)
    steps /= np.sqrt(compute_masked_mean(steps**2, pair_mask) + 0.003)
    weights = target.moment_weights
    return np.hstack(
        [
            compute_masked_mean(np.cos(weights[0] * loads), mask),
            compute_masked_mean(np.sin(weights[1] * loads), mask),
            compute_masked_mean(np.cos(weights[2] * steps), pair_mask),
            compute_masked_mean(np.sin(weights[3] * steps), pair_mask),
        ]
    )
