"""Attention over a device's history: which earlier moments predict what follows an origin.

The moments are the origin's analogs and its time on earlier days. What followed each is a candidate
for the target. A head weights the candidates of one source by a softmax of their attributes, and
moves them toward the current level in one of two ways. Its coefficients belong to the cluster, and
maximize the likelihood of the targets under a kernel around each candidate.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.learning.analogs import ANALOG_COUNT
from meshfl.learning.arrays import Floats, stack_shifts
from meshfl.learning.window import LoadWindow

# As many as the analogs. Of the oldest days, only those of the same weekday add anything.
_AGES_DAYS = np.array([*range(1, ANALOG_COUNT - 1), 21, 28])
# Analogs, then days, each moved by the mean difference over a day; the same, by the last one.
HEAD_COUNT = 4
# Each attribute grows with the dissimilarity: the distance over the last steps and over a day, the
# difference of the last load and of the day's mean, the time of day and the age. The last two
# depend on the lead: another day type, and another weekday.
ATTRIBUTE_COUNT = 8
_LEAD_ATTRIBUTE_COUNT = 2
# The model stores each coefficient minus this, so that a model of zeros prefers similar moments.
_DEFAULT_COEFFICIENT = np.float32(-1)
# The share of the day's mean difference that moves [analogs, days]. Analogs match in level already.
_DAY_SHIFT_SHARES = np.array([[0], [0.5]], np.float32)
# The distance over the last steps decays as the metric of the analogs does.
_RECENT_STEPS = 8
# In units of the device's scale. Smaller distances count as equal.
_MIN_DISTANCE = np.float32(0.01)
_MIN_DIFFERENCE = np.float32(1e-3)
_AGE_UNIT_DAYS = 10
# Width of the likelihood's kernel, in standard deviations of the error. 0.1 to 0.5 do as well.
KERNEL_WIDTH = 0.25
# Keeps weights out of the subnormal range, in which arithmetic is slow.
_MIN_LOGIT = np.float32(-20)
TINY_WEIGHT = np.float32(1e-30)
_ONES = np.ones(ANALOG_COUNT, np.float32)


class Candidates(NamedTuple):
    # [device, origin, lead, head, candidate]. The weight is 0 where there is no reading.
    loads: Floats
    weights: Floats
    # [attribute, device, origin, lead, 1, source, candidate]
    lead_attributes: NDArray[np.bool_]


def sum_candidates(values: Floats) -> Floats:
    """Sum over the last axis. One matrix product is several times faster than `ndarray.sum`."""
    count = values.shape[-1]
    return (values.reshape(len(values), -1, count) @ _ONES[:count]).reshape(values.shape[:-1])


class Attention:
    """The moments for the last origins of some `rows` of a window, given their `analogs`."""

    def __init__(
        self, coefficients: Floats, window: LoadWindow, rows: slice, analogs: NDArray[np.int32]
    ) -> None:
        loads, calendar = window.loads[rows], window.calendar
        (device_count, _, origin_count), step_count = analogs.shape, loads.shape[1]
        self._calendar, self._coefficients = calendar, coefficients + _DEFAULT_COEFFICIENT
        self._loads, self._observed = loads, window.observed[rows]
        self._origins = origins = np.arange(step_count - origin_count, step_count)[:, None, None]
        # [device, origin, source, candidate]; negative if the window has no such moment.
        self._steps = steps = np.empty((device_count, origin_count, 2, ANALOG_COUNT), np.intp)
        steps[:, :, 0] = analogs.mT
        steps[:, :, 1:] = origins - calendar.slot_count * _AGES_DAYS
        # [last step or 3 hours or day, device, origin, source, candidate]
        self._differences, distances = _compare_contexts(loads, steps, calendar.slot_count)
        magnitudes = np.abs(self._differences[::2]) * (steps >= 0)
        magnitudes /= magnitudes.mean(axis=(0, 3, 4), keepdims=True) + _MIN_DIFFERENCE
        ages = (origins - steps).astype(np.float32) / calendar.slot_count
        attributes = np.empty((ATTRIBUTE_COUNT - _LEAD_ATTRIBUTE_COUNT, *steps.shape), np.float32)
        attributes[:2] = np.log(distances + _MIN_DISTANCE)
        attributes[2:4] = np.log(1 + magnitudes)
        attributes[4] = 4 - 4 * np.cos(np.float32(2 * np.pi) * ages)
        attributes[5] = ages / _AGE_UNIT_DAYS
        self._attributes = attributes.transpose(1, 2, 3, 4, 0)[:, :, None]
        logits = self._attributes @ self._coefficients.reshape(2, 2, -1, 1)[:, :, :-2]
        logits = np.where(steps[:, :, None] < 0, np.float32(-1e9), logits[..., 0])
        self._logits = np.maximum(logits - logits.max(axis=-1, keepdims=True), _MIN_LOGIT)

    def collect_candidates(self, leads: NDArray[np.intp]) -> Candidates:
        """Return the candidates for `leads`, which count from 1."""
        device_count, step_count = self._loads.shape
        offsets = leads[:, None, None, None]
        starts, origins = self._steps[:, :, None, None], self._origins[:, None, None]
        steps = np.minimum(np.maximum(starts, 0) + offsets, step_count - 1)
        targets = origins + offsets
        indexes = steps + step_count * np.arange(device_count).reshape(-1, 1, 1, 1, 1, 1)
        is_known = (starts >= 0) & (offsets <= origins - starts)
        calendar = self._calendar
        weekdays = calendar.weekdays[calendar.cells // calendar.slot_count]
        lead_attributes = np.array(
            [days.take(steps) != days[targets] for days in (calendar.step_day_types, weekdays)]
        )
        by_type, by_weekday = self._coefficients[:, -2:].T.repeat(ANALOG_COUNT).reshape(2, 2, 2, -1)
        weights = by_type * lead_attributes[0] + by_weekday * lead_attributes[1]
        weights += self._logits[:, :, None]
        np.exp(weights, out=weights)
        weights *= self._observed.take(indexes) * is_known
        loads, differences = np.empty_like(weights), self._differences[:, :, :, None]
        loads[:, :, :, 0] = _DAY_SHIFT_SHARES * differences[2]
        loads[:, :, :, 1] = differences[0] / np.sqrt(offsets[..., 0], dtype=np.float32)
        loads += self._loads.take(indexes)
        shape = *loads.shape[:3], HEAD_COUNT, ANALOG_COUNT
        return Candidates(loads.reshape(shape), weights.reshape(shape), lead_attributes)

    def sum_differences(self, weights: Floats) -> Floats:
        """Return [device, origin, lead, source, 3], weighted by the first head of each source."""
        differences = self._differences.transpose(1, 2, 3, 4, 0)
        return (weights[:, :, :, :2].swapaxes(2, 3) @ differences).swapaxes(2, 3)

    def compute_scores(self, candidates: Candidates, targets: Floats, units: Floats) -> Floats:
        """Return the gradient of the log likelihood, [device, origin, lead, head, attribute].

        `targets` and `units` are [device, origin, lead].
        """
        weights, axes = candidates.weights, (..., None, None)
        errors = (candidates.loads - targets[axes]) / (KERNEL_WIDTH * units[axes])
        changes = _normalize_weights(weights / (1 + errors * errors)) - _normalize_weights(weights)
        changes = changes.reshape(*targets.shape, 2, 2, ANALOG_COUNT)
        scores = [
            (changes[..., None, :] @ self._attributes[:, :, None])[..., 0, :],
            np.moveaxis(sum_candidates(changes * candidates.lead_attributes), 0, -1),
        ]
        return np.concatenate(scores, axis=-1).reshape(*targets.shape, HEAD_COUNT, -1)


def _normalize_weights(weights: Floats) -> Floats:
    return weights / (sum_candidates(weights)[..., None] + TINY_WEIGHT)


def _compare_contexts(
    loads: Floats, steps: NDArray[np.intp], slot_count: int
) -> tuple[Floats, Floats]:
    """Compare the day before each origin with that before its `steps`: differences, distances."""
    means, metrics = _build_context_weights(slot_count)
    padded = np.concatenate([loads[:, :1].repeat(means.shape[2] - 1, axis=1), loads], axis=1)
    contexts = stack_shifts(padded, loads.shape[1])
    differences = contexts[np.arange(len(loads))[:, None, None, None], np.maximum(steps, 0)]
    np.subtract(contexts[:, -steps.shape[1] :, None, None], differences, out=differences)
    rows = differences.reshape(len(loads), -1, means.shape[2])
    mean_differences = (rows @ means).reshape(-1, *steps.shape)
    return mean_differences, (np.abs(rows, out=rows) @ metrics).reshape(-1, *steps.shape)


@lru_cache(maxsize=2)
def _build_context_weights(slot_count: int) -> tuple[Floats, Floats]:
    """Return [mean, 1, step, 1] for the last step, 3 hours and a day, then for both distances."""
    lags = np.arange(max(slot_count, _RECENT_STEPS))[::-1]
    columns = [lags < 1, lags < max(slot_count // 8, 4), lags >= 0, np.exp(-lags / _RECENT_STEPS)]
    weights = np.array([column / column.sum() for column in columns], np.float32)
    return weights[:3, None, :, None], weights[[3, 2], None, :, None]
