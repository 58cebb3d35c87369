"""Recursive spectral partitioning of the coarse graph. The number of groups is a result."""

from functools import cache
from itertools import combinations

import numpy as np

from meshfl.clustering.coarsening import Supernodes, compute_squared_distances
from meshfl.clustering.encoding import Indexes
from meshfl.clustering.separation import Part, SeparationTest
from meshfl.clustering.spectral import SweepCut, build_graph, find_sweep_cut

MIN_MEMBER_COUNT = 3
MIN_MEMBER_SHARE = 0.002


def find_groups(nodes: Supernodes) -> tuple[Indexes, list[SweepCut]]:
    graph, test = build_graph(nodes), SeparationTest(nodes)
    measure = cache(test.measure_separation)
    cuts = []

    def split_rows(rows: Indexes) -> list[Part]:
        if len(rows) == 1:
            return [test.build_part(rows)]
        cut = find_sweep_cut(graph, rows)
        cuts.append(cut)
        parts = split_rows(cut.first) + split_rows(cut.second)
        while len(parts) > 1:
            pair = min(combinations(parts, 2), key=lambda pair: measure(*pair))
            if measure(*pair) > 1:
                break
            parts = [part for part in parts if part not in pair]
            parts.append(test.build_part(np.concatenate([part.rows for part in pair])))
        return parts

    parts = split_rows(np.arange(len(nodes)))
    minimum = max(MIN_MEMBER_COUNT, MIN_MEMBER_SHARE * float(nodes.counts.sum()))
    labels = np.full(len(nodes), -1)
    parts.sort(key=lambda part: -part.count)
    for label, part in enumerate(parts):
        if label == 0 or part.count >= minimum:
            labels[part.rows] = label
    distances = compute_squared_distances(nodes.centroids, nodes.centroids[labels >= 0])
    return labels[labels >= 0][distances.argmin(axis=1)], cuts
