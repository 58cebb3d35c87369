"""Signatures with a chosen geometry, in units of RESOLUTION."""

import numpy as np

from benchmarks.clustering.cluster_pipeline import Tree, run_convergecast
from meshfl.clustering.encoding import DIMENSION, UNCERTAINTY_INDEX, encode_signatures


def draw_points(count, axis, *, deviation=0.08, seed=0):
    """Return a Gaussian group centered at distance 2 along `axis`."""
    points = np.random.default_rng([seed, axis]).normal(0, deviation, (count, DIMENSION))
    points[:, axis] += 2
    points[:, UNCERTAINTY_INDEX:] = 0
    return points


def draw_groups(*counts, seed=0):
    groups = [draw_points(count, axis, seed=seed) for axis, count in enumerate(counts)]
    return encode_signatures(np.vstack(groups))


def draw_wide_kinds(*counts, seed=0):
    """Return groups that are as wide as a kind of real meter, and 5 to 6 apart."""
    groups = []
    for axis, count in enumerate(counts):
        points = draw_points(count, axis, deviation=0.3, seed=seed)
        points[:, axis] += 2
        groups.append(points)
    return encode_signatures(np.vstack(groups))


def summarize_fleet(signatures, fan_out=3, seed=0):
    order = np.random.default_rng(seed).permutation(len(signatures))
    parents = np.full(len(order), -1)
    parents[order[1:]] = order[np.arange(len(order) - 1) // fan_out]
    tree = Tree(order.tolist(), parents.tolist(), list(map(str, range(len(order)))))
    return run_convergecast(tree, signatures).summary
