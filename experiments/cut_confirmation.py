"""Measure whether forecast loss could decide the cuts (journal/stopping-rule.md).

    python experiments/cut_confirmation.py FLEET...

Prints the held-out error for several values of MAX_RADIUS. For a fleet with labels, it also prints
what two models gain over one for each pair of true groups, and for each true group cut in half
along its principal component. A loss test works only if the two ranges do not overlap.
"""

import argparse
import sys
from itertools import combinations
from pathlib import Path
from unittest.mock import patch

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.clustering.cluster_pipeline import build_tree, cluster_devices
from benchmarks.forecasting.forecast_accuracy import (
    find_grown_rows,
    list_served,
    load_workload,
    train_round,
)
from meshfl.clustering import parameters
from meshfl.clustering.encoding import decode_signatures
from meshfl.readings.fleet import open_fleet
from meshfl.report.evaluation import evaluate_models


def group_rows(labels):
    return [np.flatnonzero(np.array(labels) == label).tolist() for label in sorted(set(labels))]


def halve_group(rows, signatures):
    points = decode_signatures([signatures[row] for row in rows])
    scores = np.linalg.svd(points - points.mean(axis=0), full_matrices=False).U[:, 0]
    return [half.tolist() for half in np.array_split(np.array(rows)[scores.argsort()], 2)]


def report_fleet(fleet):
    settings, workload = load_workload(fleet)
    signatures = workload.compute_signatures(range(len(fleet.device_ids)))
    grown_rows = find_grown_rows(fleet)

    def measure_errors(clusters):
        models = dict.fromkeys(range(len(clusters)))
        for round_number in (1, 2, 3):
            for key, rows in enumerate(clusters):
                models[key] = train_round(workload, rows, models[key], round_number)
        scored = {key: set(rows) - grown_rows for key, rows in enumerate(clusters)}
        return evaluate_models(fleet, settings, list_served(scored, models), baselines=False).error

    def describe_gains(cuts):
        gains = [
            1 - measure_errors(sides)["cluster"] / measure_errors([sides[0] + sides[1]])["cluster"]
            for sides in cuts
        ]
        return " ".join(f"{gain:.1%}" for gain in sorted(gains))

    previous_clusters = None
    for radius in (np.inf, 1.8, parameters.MAX_RADIUS, 1.4, 1.2):
        with patch.object(parameters, "MAX_RADIUS", radius):
            clusters = group_rows(cluster_devices(build_tree(fleet), signatures))
        if clusters != previous_clusters:
            errors = measure_errors(previous_clusters := clusters)
            print(
                f"{fleet.path.name}, MAX_RADIUS {radius}: sizes {[*map(len, clusters)]},"
                f" cluster error {errors['cluster']:.4f}, served error {errors['served']:.4f}"
            )
    if labels := fleet.load_labels():
        groups = group_rows(labels)
        print("  between groups:", describe_gains(combinations(groups, 2)))
        print("  inside groups:", describe_gains(halve_group(rows, signatures) for rows in groups))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("fleets", nargs="+")
    for path in parser.parse_args().fleets:
        report_fleet(open_fleet(path))
