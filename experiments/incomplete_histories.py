"""Rejected rules for devices that lack days of the week (journal/change-points.md).

    python experiments/incomplete_histories.py [--first-seed 1000] [--seeds 40]

The fleets are those of benchmarks/clustering/cluster_changes.py.
"""

import argparse
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.clustering.cluster_changes import DEFAULT_SCENARIOS, draw_fleet
from benchmarks.clustering.cluster_pipeline import (
    assign_devices,
    run_convergecast,
    score_assigned_devices,
)
from meshfl.clustering import encoding
from meshfl.clustering.parameters import MAX_EXCESS_IMBALANCE
from meshfl.clustering.partition import decode_partition, plan_partition
from meshfl.learning.signature import compute_signatures

DAILY_COORDINATES = np.repeat(
    [name not in ("weekend", "weekday", "history") for name in encoding.BLOCK_SIZES],
    list(encoding.BLOCK_SIZES.values()),
)


def assign_by_daily_blocks(partition, points, clusters, is_incomplete):
    """Move an incomplete device if another cluster is under half as far in the daily blocks."""
    rule = decode_partition(partition)
    offsets = (points[:, None] + rule.weights.T / 2)[..., DAILY_COORDINATES]
    landmark_ids, moved = np.array(rule.cluster_ids)[rule.labels], list(clusters)
    for row in np.flatnonzero(is_incomplete):
        distances = np.linalg.norm(offsets[row], axis=1)
        if 2 * distances.min() < distances[landmark_ids == clusters[row]].min():
            moved[row] = str(landmark_ids[distances.argmin()])
    return moved


def cluster_with_each_rule(tree, signatures):
    blank = bytes(encoding.SIGNATURE_BYTES)
    points = encoding.decode_signatures([signature or blank for signature in signatures])
    imbalances = points[:, encoding.IMBALANCE_INDEX]
    is_incomplete = imbalances > np.median(imbalances) + MAX_EXCESS_IMBALANCE * encoding.RESOLUTION
    complete = [None if flag else s for flag, s in zip(is_incomplete, signatures, strict=True)]
    full, reduced = (
        plan_partition(run_convergecast(tree, selection).summary, None)
        for selection in (signatures, complete)
    )
    finer = max(full, reduced, key=lambda partition: len(decode_partition(partition).cluster_ids))
    clusters = assign_devices(full, signatures)
    return {
        "product": clusters,
        "plan without them": assign_devices(reduced, signatures),
        "keep the finer plan": assign_devices(finer, signatures),
        "assign by daily blocks": assign_by_daily_blocks(full, points, clusters, is_incomplete),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--seeds", type=int, default=40)
    options = parser.parse_args()
    threadpool_limits(1)
    for scenario in DEFAULT_SCENARIOS:
        scores = defaultdict(list)
        for seed in range(options.first_seed, options.first_seed + options.seeds):
            tree, batch, labels = draw_fleet(scenario, seed)
            signatures = compute_signatures(batch, seed)
            for name, clusters in cluster_with_each_rule(tree, signatures).items():
                scores[name].append(score_assigned_devices(labels, clusters))
        for name, results in scores.items():
            passed_count = sum(score.is_passed for score in results)
            rand_index = np.mean([score.rand_index for score in results])
            print(f"{scenario}, {name}: {passed_count} passed, ARI {rand_index:.3f}", flush=True)


if __name__ == "__main__":
    main()
