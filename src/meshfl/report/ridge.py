"""Ridge regression on lags and calendar terms: the baseline that forecasts are compared with.

Inputs: the last LAG_COUNT loads, the loads from the origin to the last target both a day and a
week earlier, daily harmonics for working days and for weekends, and the weekday. A pooled fit has
enough data to add one term per time of day and day type.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from meshfl.learning.arrays import Floats, stack_lags, stack_shifts
from meshfl.learning.calendar import Calendar
from meshfl.learning.window import LoadWindow

LAG_COUNT = 24
HARMONIC_COUNT = 6
# Penalties, as numbers of origins. The local one is the best of a grid on real and generated data.
POOLED_PENALTY = 10.0
LOCAL_PENALTY = 300.0


@dataclass(frozen=True, slots=True)
class Ridge:
    # [horizon, feature] if pooled, else [device, horizon, feature].
    weights: Floats

    def predict_scaled_loads(self, window: LoadWindow) -> Floats:
        lags = _build_lag_features(window)
        terms = _build_calendar_terms(window.calendar, lags.shape[2], self.weights.ndim == 2)
        lag_weights, term_weights = np.split(self.weights, [lags.shape[1]], axis=-1)
        return np.asarray(window.loads[:, None] + lag_weights @ lags + term_weights @ terms)


def fit_local_ridge(window: LoadWindow, penalty: float = LOCAL_PENALTY) -> Ridge:
    """Fit one model per device."""
    lags, changes, origins = _build_samples(window)
    terms = _build_calendar_terms(window.calendar, lags.shape[2], False) * origins[:, None]
    features = np.concatenate([lags, terms], axis=1)
    return _solve_ridge(features @ features.mT, features @ changes.mT, lags.shape[1], penalty)


def fit_pooled_ridge(windows: Iterable[LoadWindow]) -> Ridge:
    """Fit one model to all devices. The windows must cover the same steps."""
    moments = sums = origin_counts = np.zeros(())
    for window in windows:
        lags, changes, origins = _build_samples(window)
        columns = np.concatenate([lags, changes], axis=1)
        moments = moments + (columns @ columns.mT).sum(axis=0)
        sums = sums + columns.sum(axis=0)
        origin_counts = origin_counts + origins.sum(axis=0)
    # Calendar terms are equal on all devices, so their products need only the sums over devices.
    terms = _build_calendar_terms(window.calendar, len(origin_counts), True)
    cross, size = terms @ sums.T, lags.shape[1]
    gram = np.block(
        [
            [moments[:size, :size], cross[:, :size].T],
            [cross[:, :size], (terms * origin_counts) @ terms.T],
        ]
    )
    products = np.concatenate([moments[:size, size:], cross[:, size:]], dtype=np.float32)
    return _solve_ridge(gram, products, size, POOLED_PENALTY)


def _solve_ridge(gram: Floats, products: Floats, lag_count: int, penalty: float) -> Ridge:
    damped = gram.astype(np.float64)
    diagonal = np.einsum("...ii->...i", damped)
    # Lags are penalized in units of the mean squared step. The last term is the constant.
    step_variance = diagonal[..., 1:2] / np.maximum(diagonal[..., -1:], 1)
    diagonal[..., :lag_count] += penalty * step_variance
    diagonal[..., lag_count:] += 0.1 * penalty
    diagonal += 1e-5 * diagonal + 1e-6
    return Ridge(np.ascontiguousarray(np.linalg.solve(damped, products).mT, np.float32))


def _build_samples(window: LoadWindow) -> tuple[Floats, Floats, Floats]:
    """Return features and targets, both 0 at unusable origins, and the mask of usable origins."""
    targets, is_target = window.get_targets()
    origins = window.observed * (is_target.mean(axis=1) >= 0.75)
    origins[:, -window.horizon :] = 0
    changes = (targets - window.loads[:, None]) * origins[:, None]
    return _build_lag_features(window) * origins[:, None], changes, origins


def _build_lag_features(window: LoadWindow) -> Floats:
    """Return the last load, then every other lag as its difference from the last load."""
    slot_count = window.calendar.slot_count
    day_ago = _shift_loads(window, slot_count, np.zeros((), np.float32))
    week_ago = _shift_loads(window, 7 * slot_count, day_ago)
    seasonal = [stack_shifts(series, window.horizon + 1) for series in (day_ago, week_ago)]
    # For a lead of over a day, the load of a day earlier lies after the origin.
    seasonal[0] = seasonal[0][:, : slot_count + 1]
    features = np.concatenate([stack_lags(window.loads, LAG_COUNT), *seasonal], axis=1)
    features[:, 1:] -= window.loads[:, None]
    return features


def _shift_loads(window: LoadWindow, period: int, default: Floats) -> Floats:
    """Return the loads `period` steps earlier, for the window's steps and `horizon` more.

    Before a device's first reading, training substitutes the loads one period later, so that it
    keeps those origins. `default` fills the rest.
    """
    size = window.loads.shape[1] + window.horizon
    has_started = np.maximum.accumulate(window.observed, axis=1) > 0
    known = np.where(has_started, window.loads, np.float32("nan"))
    padded = np.pad(known, [(0, 0), (period, period + window.horizon)], constant_values=np.nan)
    earlier, later = padded[:, :size], padded[:, -size:]
    if window.is_training:
        earlier = np.where(np.isnan(earlier), later, earlier)
    return np.where(np.isnan(earlier), default, earlier)


@lru_cache(maxsize=16)
def _build_calendar_terms(calendar: Calendar, step_count: int, with_slots: bool) -> Floats:
    days, slots = np.divmod(calendar.cells[:step_count], calendar.slot_count)
    weekdays = calendar.weekdays[days]
    is_weekend = calendar.day_types[days] > 0
    angles = np.outer(np.arange(1, HARMONIC_COUNT + 1), slots * (2 * np.pi / calendar.slot_count))
    harmonics = np.concatenate([np.cos(angles), np.sin(angles)])
    terms = [harmonics, harmonics * is_weekend, np.arange(7)[:, None] == weekdays]
    if with_slots:
        cells = slots + is_weekend * calendar.slot_count
        terms.append(np.arange(2 * calendar.slot_count)[:, None] == cells)
    return np.concatenate([*terms, np.ones((1, step_count))], dtype=np.float32)
