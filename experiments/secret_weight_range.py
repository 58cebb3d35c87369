"""Sweeps SECRET_WEIGHT_RANGE: what two consecutive updates reveal, and what accuracy costs."""

import argparse
import sys
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.forecasting.forecast_accuracy import (
    find_clusters,
    list_served,
    load_workload,
    train_round,
)
from experiments.reconstruct_readings import decode_differences, observe_round
from meshfl.learning import segment, window
from meshfl.readings.fleet import open_fleet
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.evaluation import evaluate_models


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="FLEET")
    parser.add_argument("--ranges", type=float, nargs="+", default=[0, 0.35, 0.7, 0.85, 1])
    parser.add_argument("--days", type=int, default=7)
    arguments = parser.parse_args()
    threadpool_limits(1)
    fleet = open_fleet(arguments.fleet)
    settings, workload = load_workload(fleet)
    clusters = find_clusters(fleet, workload)
    series = fleet.load_series(range(len(fleet.device_ids)))
    step_count = arguments.days * 86_400 // fleet.step_seconds
    print("range, error after round 1, R^2 from one update, R^2 from two")
    for weight_range in arguments.ranges:
        window.SECRET_WEIGHT_RANGE = segment.SECRET_WEIGHT_RANGE = np.float32(weight_range)
        models = {name: train_round(workload, rows, None, 1) for name, rows in clusters.items()}
        served = list_served(clusters, models)
        error = evaluate_models(fleet, settings, served, baselines=False, serving=False).error
        versions = [load_forecaster(settings, *served[0])]
        observe = partial(observe_round, versions, series, round_number=2, member_count=1)
        scores = decode_differences(observe, step_count)
        print(weight_range, f"{error['cluster']:.4f}", *(f"{s:.3f}" for s in scores), flush=True)


if __name__ == "__main__":
    main()
