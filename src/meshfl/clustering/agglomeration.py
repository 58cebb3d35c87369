"""Joins the parts that the Cheeger bounds leave undecided, the least separated pair first."""

import heapq
from collections.abc import Callable, Sequence

import numpy as np

from meshfl.clustering import parameters
from meshfl.clustering.coarsening import compute_squared_distances
from meshfl.clustering.encoding import Indexes
from meshfl.clustering.parts import Part, weight_weekly_blocks

# Returns a score per pair. Above 1, the pair stays apart.
PairScorer = Callable[[Sequence[tuple[Part, Part]]], Sequence[float]]


def join_inseparable_parts(
    initial: list[Part], build_part: Callable[[Indexes], Part], score_pairs: PairScorer
) -> list[Part]:
    """Return parts of which each is separated from its nearest neighbors."""
    parts = dict(enumerate(initial))
    # By part index. The second half is overwritten by the results of joins.
    means = weight_weekly_blocks(np.array([part.mean for part in initial] * 2))
    queue: list[tuple[float, tuple[int, int]]] = []

    def enqueue_neighbors(new_indexes: list[int]) -> None:
        indexes = np.array(list(parts))
        distances = compute_squared_distances(means[new_indexes], means[indexes])
        nearest = indexes[distances.argsort(kind="stable")[:, : parameters.JOIN_CANDIDATES + 1]]
        edges = sorted(
            {
                (min(index, other), max(index, other))
                for index, others in zip(new_indexes, nearest.tolist(), strict=True)
                for other in others
                if other != index
            }
        )
        if not edges:
            return
        scores = score_pairs([(parts[first], parts[second]) for first, second in edges])
        for score, edge in zip(scores, edges, strict=True):
            if score <= 1:
                heapq.heappush(queue, (score, edge))

    enqueue_neighbors(list(parts))
    while queue:
        _, (first, second) = heapq.heappop(queue)
        if first in parts and second in parts:
            index = max(parts) + 1
            parts[index] = build_part(np.append(parts.pop(first).rows, parts.pop(second).rows))
            means[index] = weight_weekly_blocks(parts[index].mean)
            enqueue_neighbors([index])
    return list(parts.values())
