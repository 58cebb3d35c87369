"""Remove each stage of the clustering in turn, on the fleets of experiments/random_fleets.py.

    python benchmarks/clustering/cluster_ablation.py [--first-seed 3000] [--seeds 150] \\
        [--only product]

"Changed" counts the fleets in which any device is grouped differently than by the product. Seeds
under 360 were used for tuning.
"""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import build_tree, cluster_devices, score_clusters
from experiments.random_fleets import draw_fleet
from meshfl.clustering import parameters
from meshfl.clustering.spectral import find_sweep_cut
from meshfl.learning.signature import compute_signatures
from meshfl.synthetic.generator import generate_fleet


def cut_randomly(graph, rows, sizes=None):
    first, second = np.array_split(np.random.default_rng(0).permutation(rows), 2)
    return replace(find_sweep_cut(graph, rows, sizes), first=first, second=second)


ABLATIONS = {
    "product": ("clustering.parameters.TOLERANCE", parameters.TOLERANCE),
    "no defect masking": ("learning.standardization._remove_defects", lambda *_: 0),
    "no random load head": ("learning.signature._TargetNetwork.apply_load_head", lambda _, x: x),
    "no window head": (
        "learning.signature._distill_window_head",
        lambda residuals, _: np.ones((len(residuals), 9)),
    ),
    "no moment head": (
        "learning.signature._distill_moment_head",
        lambda loads, *_: np.zeros((len(loads), 4)),
    ),
    "no weekly shrinkage": ("learning.signature._shrink_effects", lambda effects, *_: effects),
    "no rare clusters": ("clustering.landmarks.compute_min_side_count", lambda _: 0),
    "no Fiedler vector": ("clustering.grouping.find_sweep_cut", cut_randomly),
    "no lower bound": ("clustering.parameters.CONNECTED_CONDUCTANCE", 1),
    "no upper bound": ("clustering.parameters.SEPARATED_CONDUCTANCE", 0),
    "bounds alone": ("clustering.grouping.measure_separations", lambda pairs: np.zeros(len(pairs))),
    "no valley condition": ("clustering.parameters.MIN_GAP_RATIO", 1e-9),
    "no base tolerance": ("clustering.parameters.TOLERANCE", 1e-3),
    "no weather tolerance": ("clustering.parameters.WEATHER_GAIN", 0),
    "no defect tolerance": ("clustering.parameters.DEFECT_TOLERANCE", 0),
    "no near-neighbor prior": ("clustering.parameters.PRIOR_MEMBERS", 0),
    "no time-shift prior": ("clustering.parameters.PRIOR_SHIFT_HOURS", 0),
    "no weekly weight": ("clustering.parameters.WEEKLY_WEIGHT", 1),
    "no soft minimum": ("clustering.parameters.CONDITION_NORM_ORDER", np.inf),
    "no reclassification": (
        "clustering.grouping.classify_supernodes",
        lambda nodes, _: np.zeros(len(nodes), np.intp),
    ),
    "no condensing": ("clustering.partition.condense_landmarks", lambda landmarks: landmarks),
}


def draw_random_fleet(seed):
    """Return the tree, the labels and the readings of a fleet of 200, 700 or 2,000 devices."""
    with tempfile.TemporaryDirectory() as directory:
        mesh = generate_fleet(directory, (200, 700, 2000)[seed % 3], seed=seed)
        return build_tree(mesh), *draw_fleet(seed, mesh.positions)[1:]


def score_ablations(names, seed):
    """Return, by ablation, its score and whether it changed the product's clusters."""
    threadpool_limits(1)
    tree, labels, batch = draw_random_fleet(seed)
    signatures, results = compute_signatures(batch, seed), {}
    expected = cluster_devices(tree, signatures)
    for name in names:
        target, value = ABLATIONS[name]
        with patch(f"meshfl.{target}", value):
            variant = compute_signatures(batch, seed) if "learning" in target else signatures
            clusters = cluster_devices(tree, variant)
        is_changed = score_clusters(expected, clusters).rand_index < 1
        results[name] = score_clusters(labels, clusters), is_changed
    return results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=3000)
    parser.add_argument("--seeds", type=int, default=150)
    parser.add_argument("--only", nargs="+", choices=ABLATIONS, default=list(ABLATIONS))
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.workers) as pool:
        results = list(pool.map(partial(score_ablations, options.only), seeds))
    print("ablation                     passed mean ARI too many too few uniform changed")
    for name in options.only:
        scores, changes = zip(*(result[name] for result in results), strict=True)
        uniform = [score.is_passed for score in scores if score.group_count == 1]
        print(
            f"{name:28}{sum(score.is_passed for score in scores):7}"
            f"{np.mean([score.rand_index for score in scores]):9.3f}"
            f"{sum(score.cluster_count > score.group_count for score in scores):9}"
            f"{sum(score.cluster_count < score.group_count for score in scores):8}"
            f"{f'{sum(uniform)}/{len(uniform)}':>8}{sum(changes):8}"
        )


if __name__ == "__main__":
    main()
