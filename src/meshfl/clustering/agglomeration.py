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
        # Pairs with tied scores are joined in one pass, so that the tests run in batches.
        max_score, new_indexes = queue[0][0] * parameters.HYSTERESIS, []
        while queue and queue[0][0] <= max_score:
            _, (first, second) = heapq.heappop(queue)
            if first in parts and second in parts:
                index = max(parts) + 1
                parts[index] = build_part(np.append(parts.pop(first).rows, parts.pop(second).rows))
                means[index] = weight_weekly_blocks(parts[index].mean)
                new_indexes.append(index)
        enqueue_neighbors([index for index in new_indexes if index in parts])
    return list(parts.values())
