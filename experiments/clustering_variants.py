"""Compare signature forms and stopping rules on random fleets that were not used for tuning.

    python experiments/clustering_variants.py [FLEET_COUNT]

Each variant changes one thing in the product. See journal/signature.md and
journal/stopping-rule.md.
"""

import argparse
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from sklearn.cluster import AgglomerativeClustering
from sklearn.metrics import balanced_accuracy_score
from sklearn.neighbors import KNeighborsClassifier
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.clustering.cluster_ablation import draw_random_fleet
from benchmarks.clustering.cluster_pipeline import cluster_devices, score_clusters
from meshfl.clustering import grouping, parameters
from meshfl.clustering.coarsening import contract_supernodes
from meshfl.clustering.encoding import decode_signatures
from meshfl.clustering.spectral import build_graph, find_sweep_cut
from meshfl.learning.signature import compute_signatures

# Seeds below this were used for tuning.
FIRST_SEED = 2000


def compute_dense_errors(batch):
    """Textbook RND: one ridge predictor on random features of windows, and 64 random probes."""
    random = np.random.default_rng(0)
    weights, biases = random.normal(0, 0.35, (9, 64)), random.uniform(0, 2 * np.pi, 64)
    steps = batch.first_step + np.arange(batch.values.shape[1])
    angles, is_weekend = steps * np.pi / 48, (steps // 96 + 3) % 7 >= 5
    calendar = np.column_stack([2 * np.sin(angles), 2 * np.cos(angles), is_weekend])

    def apply_network(load):
        scores = np.nan_to_num((load - np.nanmean(load)) / np.nanstd(load))
        windows = sliding_window_view(scores, 6)
        inputs = np.hstack([2 * windows[:, -1:], np.diff(windows), calendar[5:]])
        return np.hsplit(np.cos((inputs @ weights + biases).astype(np.float32)), [48])

    probe_load = np.convolve(random.normal(size=len(steps)), np.ones(8), "same")
    probe_rows = random.integers(len(steps) - 5, size=64)
    probe_features, probe_targets = (part[probe_rows] for part in apply_network(probe_load))
    errors = []
    for features, targets in map(apply_network, batch.values):
        gram = features.T @ features + 0.05 * len(features) * np.eye(48)
        predictions = probe_features @ np.linalg.solve(gram, features.T @ targets)
        errors.append(((predictions - probe_targets) ** 2).mean(axis=1))
    return np.log(errors)


def split_by_conductance(threshold, records, _previous):
    """The textbook rule: take every sweep cut whose conductance is under `threshold`."""
    nodes = contract_supernodes(records, parameters.MAX_SUPERNODES)
    graph, labels = build_graph(nodes), np.zeros(len(nodes), np.intp)
    minimum = max(grouping.MIN_MEMBER_COUNT, parameters.MIN_MEMBER_SHARE * nodes.counts.sum())
    pending = [np.arange(len(nodes))]
    while pending:
        rows = pending.pop()
        if len(rows) > 1 and (cut := find_sweep_cut(graph, rows)).conductance < threshold:
            sides = [
                side for side in (cut.first, cut.second) if nodes.counts[side].sum() >= minimum
            ]
            if len(sides) == 2:
                labels[cut.second] = labels.max() + 1
            pending += sides
    return nodes, grouping.Grouping(labels, False)


FORMS = {
    "three heads": lambda batch: decode_signatures(compute_signatures(batch, 0)),
    "one predictor, 64 probes": compute_dense_errors,
    "scalar error": lambda batch: compute_dense_errors(batch).mean(axis=1, keepdims=True),
}
VARIANTS = {
    "default": ("clustering.parameters.MAX_RADIUS", parameters.MAX_RADIUS),
    **{
        f"conductance under {threshold}": (
            "clustering.landmarks.find_groups",
            partial(split_by_conductance, threshold),
        )
        for threshold in (0.03, 0.1, 0.2, 0.3, 0.4)
    },
}


def measure_form(compute_points, labels, batch):
    start = time.thread_time()
    points = compute_points(batch)
    microseconds = 1e6 * (time.thread_time() - start) / len(labels)
    predictions = KNeighborsClassifier(3).fit(points, labels).predict(None)
    clusters = AgglomerativeClustering(len(set(labels)), linkage="average").fit_predict(points)
    rand_index = score_clusters(labels, clusters.tolist()).rand_index
    return balanced_accuracy_score(labels, predictions), rand_index, microseconds


def run_fleet(seed):
    threadpool_limits(1)
    tree, labels, batch = draw_random_fleet(seed)
    signatures, scores = compute_signatures(batch, seed), {}
    for name, (target, value) in VARIANTS.items():
        with patch(f"meshfl.{target}", value):
            scores[name] = score_clusters(labels, cluster_devices(tree, signatures))
    forms = FORMS if len(set(labels)) > 1 else {}
    return scores, {name: measure_form(form, labels, batch) for name, form in forms.items()}


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("fleet_count", nargs="?", type=int, default=150)
    fleet_count = parser.parse_args().fleet_count
    with ProcessPoolExecutor(6) as pool:
        results = list(pool.map(run_fleet, range(FIRST_SEED, FIRST_SEED + fleet_count)))
    for name in FORMS:
        means = np.mean([forms[name] for _, forms in results if forms], axis=0)
        print("{:26} 3-NN accuracy {:.3f}, ARI given k {:.3f}, {:.0f} µs".format(name, *means))
    for name in results[0][0]:
        scores = [variants[name] for variants, _ in results]
        uniform = [score.is_passed for score in scores if score.group_count == 1]
        print(
            f"{name:26} passed {sum(score.is_passed for score in scores):3},"
            f" mean ARI {np.mean([score.rand_index for score in scores]):.3f},"
            f" too many {sum(score.cluster_count > score.group_count for score in scores):3},"
            f" too few {sum(score.cluster_count < score.group_count for score in scores):3},"
            f" uniform {sum(uniform)}/{len(uniform)}"
        )


if __name__ == "__main__":
    main()
