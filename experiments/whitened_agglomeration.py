"""An alternative to the spectral cuts: join parts of an exact sample in a whitened metric.

    python experiments/whitened_agglomeration.py [FLEET_COUNT]

The root gets 1,024 whole signatures, so each part has its true covariance. The script reports an
upper bound for any stopping rule: a fleet passes if some step of the agglomeration does. See
journal/tree-independent-groups.md.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from itertools import combinations
from pathlib import Path

import numpy as np
from scipy.cluster.hierarchy import fcluster, linkage
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.clustering.cluster_ablation import draw_random_fleet
from benchmarks.clustering.cluster_pipeline import score_clusters
from meshfl.clustering.coarsening import compute_squared_distances, find_nearest
from meshfl.clustering.encoding import UNCERTAINTY_INDEX, decode_signatures
from meshfl.learning.signature import compute_signatures

SAMPLE_SIZE = 1024
INITIAL_PART_COUNT = 60
# Weight, in members, of the covariance between near neighbors in a part's own.
PRIOR_MEMBERS = 25


def estimate_local_covariance(sample):
    neighbors = np.argpartition(compute_squared_distances(sample, sample), 5)[:, :5]
    covariance = np.cov(0.8 * np.vstack(sample[neighbors] - sample[:, None]).T)
    return covariance + np.eye(len(covariance)) * (0.3 * covariance.diagonal().mean() + 0.5)


def has_passing_step(seed):
    threadpool_limits(1)
    _, labels, batch = draw_random_fleet(seed)
    points = decode_signatures(compute_signatures(batch, seed))[:, :UNCERTAINTY_INDEX]
    rows = np.random.default_rng(seed).permutation(len(points))[:SAMPLE_SIZE]
    points = points @ np.linalg.cholesky(np.linalg.inv(estimate_local_covariance(points[rows])))
    sample = points[rows]
    cells = fcluster(linkage(sample, "ward"), min(INITIAL_PART_COUNT, len(rows) // 4), "maxclust")
    kept = np.flatnonzero(np.bincount(cells) >= 3)
    centroids = np.array([sample[cells == cell].mean(axis=0) for cell in kept])
    device_cells = kept[find_nearest(points, centroids)].tolist()

    @cache
    def compute_moments(part):
        members = sample[np.isin(cells, part)]
        scatter = np.cov(members.T) * (len(members) - 1) + PRIOR_MEMBERS * np.eye(UNCERTAINTY_INDEX)
        return members.mean(axis=0), scatter / (len(members) - 1 + PRIOR_MEMBERS)

    @cache
    def score_pair(pair):
        means, covariances = zip(*map(compute_moments, pair), strict=True)
        offset = means[0] - means[1]
        direction = np.linalg.solve(sum(covariances), offset)
        deviation = sum(np.sqrt(direction @ covariance @ direction) for covariance in covariances)
        return direction @ offset / deviation * np.linalg.norm(offset) ** 0.5

    parts = [(cell,) for cell in kept.tolist()]
    while True:
        part_by_cell = {cell: part[0] for part in parts for cell in part}
        if score_clusters(labels, [part_by_cell[cell] for cell in device_cells]).is_passed:
            return True
        if len(parts) == 1:
            return False
        pair = min(combinations(parts, 2), key=score_pair)
        parts = [*(part for part in parts if part not in pair), pair[0] + pair[1]]


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("fleet_count", nargs="?", type=int, default=150)
    fleet_count = parser.parse_args().fleet_count
    with ProcessPoolExecutor(2) as pool:
        pass_count = sum(pool.map(has_passing_step, range(3000, 3000 + fleet_count)))
    print(f"some step passes in {pass_count} of {fleet_count} fleets")


if __name__ == "__main__":
    main()
