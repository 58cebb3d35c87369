"""Compares designs of the prediction interval on a fleet's held-out range (journal/intervals.md).

python experiments/interval_variants.py FLEET --horizon 4

The fleet trains as one cluster.
"""

import argparse
import sys
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.forecast_accuracy import TRAIN_FRACTION, load_workload, train_round
from meshfl.learning import intervals
from meshfl.readings.fleet import open_fleet
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.served_replay import replay_served_loads

NOMINAL_COVERAGE = 0.8
# The interval always includes the median, so the residual layer must have trained.
ROUND_COUNT = 20
BATCH_SIZE = 16
VARIANTS = {
    "default": [],
    "whole-history": [patch.object(intervals, "adjust_bounds", lambda *_: None)],
    "nominal-levels": [patch.object(intervals, "QUANTILE_LEVELS", (0.1, 0.9))],
    "memory-3-days": [patch.object(intervals, "MEMORY_DAYS", 3)],
    "memory-14-days": [patch.object(intervals, "MEMORY_DAYS", 14)],
}


def score_devices(fleet, settings, forecaster, rows):
    """Return each device's coverage, and its Winkler interval score over its mean load."""
    series, horizon = fleet.load_series(rows), settings.horizon
    origins = range(fleet.get_train_step_count(TRAIN_FRACTION), fleet.step_count - horizon)
    _, _, lower, upper = replay_served_loads(settings, series, origins, forecaster)
    actual = np.ma.masked_invalid(series.values[:, np.arange(1, horizon + 1)[:, None] + origins])
    excess = np.maximum(lower - actual, actual - upper).clip(0, None)
    scores = (upper - lower + 2 / (1 - NOMINAL_COVERAGE) * excess).mean(axis=(1, 2))
    scales = np.nanmean(np.abs(series.values), axis=1)
    return np.ma.stack([(excess == 0).mean(axis=(1, 2)), scores / scales])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=open_fleet, metavar="FLEET")
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--stride", type=int, default=1, help="score every n-th device")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=VARIANTS)
    arguments = parser.parse_args()
    fleet, model = arguments.fleet, None
    settings, workload = load_workload(fleet, horizon=arguments.horizon)
    rows = list(range(len(fleet.device_ids)))
    for round_number in range(1, ROUND_COUNT + 1):
        model = train_round(workload, rows, model, round_number, len(rows))
    forecaster, rows = load_forecaster(settings, "all", model), rows[:: arguments.stride]
    for name in arguments.variants:
        with ExitStack() as stack:
            for change in VARIANTS[name]:
                stack.enter_context(change)
            batches = [
                score_devices(fleet, settings, forecaster, rows[start : start + BATCH_SIZE])
                for start in range(0, len(rows), BATCH_SIZE)
            ]
        coverages, scores = np.ma.concatenate(batches, axis=1)
        deviation = np.abs(coverages - NOMINAL_COVERAGE).mean()
        print(
            f"{name}: coverage {coverages.mean():.1%}, mean deviation of a device {deviation:.2%}, "
            f"interval score {scores.mean():.4f}"
        )


if __name__ == "__main__":
    main()
