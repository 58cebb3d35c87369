"""Compare a new partition's member counts, and their high estimates, with the true counts.

python benchmarks/survey_counts.py --devices 3000 20000 --reach 0 0.5 1
"""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks import cluster_pipeline as pipeline
from benchmarks.cluster_quality import STATIC_SCENARIOS
from meshfl.clustering import survey_counts
from meshfl.clustering.partition import decode_partition, plan_partition
from meshfl.synthetic.generator import generate_fleet


def measure_ratios(reaches, case):
    """Return, by reach and cluster, the high estimate over the true member count."""
    scenario, device_count, seed = case
    with threadpool_limits(1), tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(directory, device_count, seed=seed, scenario=scenario)
        signatures = pipeline.compute_fleet_signatures(fleet, fleet.get_train_step_count(0.8), seed)
        summary = pipeline.run_convergecast(pipeline.build_tree(fleet), signatures).summary
    return compute_ratios(reaches, signatures, summary)


def compute_ratios(reaches, signatures, summary):
    partition = plan_partition(summary, None)
    clusters = pipeline.assign_devices(partition, signatures)
    counts = [clusters.count(name) for name in decode_partition(partition).cluster_ids]
    ratios = []
    for reach in reaches:
        survey_counts.REACH_RADIUS_COUNT = reach
        bounds = np.array(survey_counts.estimate_surveyed_members(summary, partition))
        ratios.append(bounds[:, 1] / counts)
    return np.array(ratios)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, nargs="+", default=[3000])
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument(
        "--reach", type=float, nargs="+", default=[survey_counts.REACH_RADIUS_COUNT]
    )
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    cases = product(STATIC_SCENARIOS, arguments.devices, arguments.seeds)
    with ProcessPoolExecutor(arguments.workers) as pool:
        results = np.hstack(list(pool.map(partial(measure_ratios, arguments.reach), cases)))
    for reach, ratios in zip(arguments.reach, results, strict=True):
        print(
            f"reach {reach}: of {len(ratios)} clusters, {np.sum(ratios < 1)} are undercounted and "
            f"{np.sum(ratios <= 1.05)} are at most 5% over; bound over count: "
            f"min {ratios.min():.3f}, median {np.median(ratios):.2f}, max {ratios.max():.1f}"
        )


if __name__ == "__main__":
    main()
