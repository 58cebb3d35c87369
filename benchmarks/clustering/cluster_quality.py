"""Score the clusters against the true groups, and time each stage of the pipeline.

    python benchmarks/clustering/cluster_quality.py --devices 200 2000 20000 --seeds 5
    python benchmarks/clustering/cluster_quality.py --devices 1000000 \\
        --scenarios regional skewed uniform
    python benchmarks/clustering/cluster_quality.py FLEET...

A run passes with an adjusted Rand index of at least 0.95, a recall of at least 0.9 for every
group, and at most 1.5 times the true number of clusters. Times are CPU times.
"""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import (
    assign_devices,
    build_tree,
    iterate_batches,
    run_convergecast,
    score_clusters,
)
from meshfl.clustering.partition import decode_partition, plan_partition
from meshfl.learning.signature import compute_signatures
from meshfl.readings.fleet import open_fleet
from meshfl.synthetic.generator import SCENARIOS, generate_fleet

STATIC_SCENARIOS = [name for name, scenario in SCENARIOS.items() if not scenario.drifts]


def time_call(function, *arguments):
    start = time.thread_time()
    return function(*arguments), time.thread_time() - start


def measure_fleet(fleet, seed):
    signatures, signature_seconds = [], 0.0
    for batch in iterate_batches(fleet, fleet.get_train_step_count(0.8)):
        results, seconds = time_call(compute_signatures, batch, seed)
        signatures += results
        signature_seconds += seconds
    convergecast = run_convergecast(build_tree(fleet), signatures)
    partition, plan_seconds = time_call(plan_partition, convergecast.summary, None)
    clusters, assign_seconds = time_call(assign_devices, partition, signatures)
    decoded = decode_partition(partition)
    actual_counts = np.array([clusters.count(cluster_id) for cluster_id in decoded.cluster_ids])
    figures = {
        "signature µs": 1e6 * signature_seconds / len(signatures),
        "merge mean µs": 1e6 * convergecast.merge_seconds.mean(),
        "merge p99.9 µs": 1e6 * np.quantile(convergecast.merge_seconds, 0.999),
        "merge max µs": 1e6 * convergecast.merge_seconds.max(),
        "plan ms": 1e3 * plan_seconds,
        "assign µs": 1e6 * assign_seconds / len(signatures),
        "summary mean bytes": convergecast.sent_bytes.mean(),
        "summary max bytes": convergecast.sent_bytes.max(),
        "partition bytes": len(partition),
        "member count error %": 100 * np.abs(decoded.member_counts / actual_counts - 1).max(),
    }
    return score_clusters(fleet.load_labels() or [""] * len(clusters), clusters), figures


def run_case(source, device_count, seed):
    with threadpool_limits(1), tempfile.TemporaryDirectory() as directory:
        if isinstance(source, Path):
            return measure_fleet(open_fleet(source), seed)
        fleet = generate_fleet(directory, device_count, seed=seed, scenario=source)
        return measure_fleet(fleet, seed)


def print_scores(name, scores):
    counts = [score.cluster_count for score in scores]
    print(
        f"{name:16}{scores[0].device_count:9}{scores[0].group_count:7}"
        f"{f'{min(counts)}-{max(counts)}':>9}{min(score.rand_index for score in scores):9.3f}"
        f"{min(score.min_recall for score in scores):11.3f}"
        f"{sum(score.is_passed for score in scores):5}/{len(scores)}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("fleets", nargs="*", type=Path, help="default: generate the scenarios")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=STATIC_SCENARIOS)
    parser.add_argument("--devices", nargs="+", type=int, default=[2000])
    parser.add_argument("--seeds", type=int, default=1, help="number of runs of each case")
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    sizes = [None] if options.fleets else options.devices
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    print("fleet             devices groups clusters  min ARI min recall passed")
    results = []
    with ProcessPoolExecutor(options.workers) as pool:
        cases = [
            (Path(source).name, [pool.submit(run_case, source, size, seed) for seed in seeds])
            for source, size in product(options.fleets or options.scenarios, sizes)
        ]
        for name, futures in cases:
            print_scores(name, [future.result()[0] for future in futures])
            results += [future.result() for future in futures]
    for name in results[0][1]:
        values = [figures[name] for _, figures in results]
        print(f"{name:22} median {np.median(values):8.1f}   worst {max(values):8.1f}")
    print(f"passed {sum(score.is_passed for score, _ in results)} of {len(results)}")


if __name__ == "__main__":
    main()
