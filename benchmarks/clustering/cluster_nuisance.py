"""Score the clusters on the separable fleets of benchmarks/clustering/nuisance_fleets.py.

    python benchmarks/clustering/cluster_nuisance.py --first-seed 1000 --seeds 250

A fleet counts if a 3-nearest-neighbor classifier on simple features has an accuracy over 0.99 and
a recall of at least 0.9 for every group. Seeds under 380 were used for tuning.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import mean

from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import (
    build_tree,
    cluster_devices,
    score_assigned_devices,
)
from benchmarks.clustering.cluster_quality import print_scores
from benchmarks.clustering.nuisance_fleets import draw_fleet, measure_separability
from meshfl.learning.signature import compute_signatures


def score_fleet(seed):
    with threadpool_limits(1):
        fleet = draw_fleet(seed)
        accuracy, min_recall = measure_separability(fleet)
        if accuracy <= 0.99 or min_recall < 0.9:
            return None
        clusters = cluster_devices(build_tree(fleet), compute_signatures(fleet.batch, seed))
    score = score_assigned_devices(fleet.labels, clusters)
    if not score.is_passed:
        print_scores(f"seed {seed}", [score])
    return score


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--seeds", type=int, default=250)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    print("failed fleet      devices groups clusters      ARI min recall passed", flush=True)
    with ProcessPoolExecutor(options.workers) as pool:
        scores = list(filter(None, pool.map(score_fleet, seeds)))
    uniform = [score.is_passed for score in scores if score.group_count == 1]
    print(
        f"passed {sum(score.is_passed for score in scores)} of {len(scores)},"
        f" uniform {sum(uniform)} of {len(uniform)},"
        f" mean ARI {mean(score.rand_index for score in scores):.3f}"
    )


if __name__ == "__main__":
    main()
