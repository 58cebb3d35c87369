"""Scores `load_kw` beside `median_kw`, by the measures that suit a mean: RMSE, and the total."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from meshfl.learning.arrays import Floats
from meshfl.learning.forecaster import LoadDistribution
from meshfl.report.held_out import DeviceErrors, HeldOutBatch

FIELD_NAMES = ("load_kw", "median_kw")


class ScoredLoads(NamedTuple):
    rows: list[int]
    # [FIELD_NAMES and the actual load, device, lead, origin] in kW; 0 where nothing is scored.
    loads: Floats
    # The normalized RMSE of each of FIELD_NAMES.
    device_errors: list[DeviceErrors]


def select_scored_loads(batch: HeldOutBatch, served: LoadDistribution) -> ScoredLoads:
    fields = [served.mean, served.median]
    loads = np.where(batch.is_scored, [*fields, batch.get_actual_loads()], np.float32(0))
    return ScoredLoads(batch.rows, loads, [batch.measure_errors(f, power=2) for f in fields])


class LoadScorer:
    def __init__(self, weights: Mapping[int, float]) -> None:
        """`weights` holds the number of devices that each row of the fleet stands for."""
        self._weights = weights
        self._totals = np.zeros((len(FIELD_NAMES) + 1, 1, 1))
        self._device_errors: list[DeviceErrors] = [{} for _ in FIELD_NAMES]

    def add_loads(self, scored: ScoredLoads) -> None:
        weights = [self._weights[row] for row in scored.rows]
        self._totals = self._totals + np.einsum("d,fdlo->flo", weights, scored.loads)
        for errors, added_errors in zip(self._device_errors, scored.device_errors, strict=True):
            errors |= added_errors

    def compute_scores(self) -> dict[str, dict[str, float]] | None:
        """Return the scores by field, or None if no scored load differs from zero."""
        *totals, actual = self._totals
        magnitude = float(np.abs(actual).mean())
        if not magnitude or not self._device_errors[0]:
            return None
        scores = {}
        for name, total, errors in zip(FIELD_NAMES, totals, self._device_errors, strict=True):
            weights = [self._weights[row] for row in errors]
            relative_errors = (total - actual) / magnitude
            scores[name] = {
                "rmse": float(np.average(list(errors.values()), weights=weights)),
                "total_mae": float(np.abs(relative_errors).mean()),
                "first_lead_total_mae": float(np.abs(relative_errors[0]).mean()),
                "total_bias": float(relative_errors.mean()),
            }
        return scores
