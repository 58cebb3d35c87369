"""Divides a continuum, such as real meters, into a few clusters.

Its sparse tails have density valleys by chance, and further cuts soon stop improving the models.
After the first, a boundary therefore needs either two large sides or two distant ones. Only distant
sides may exceed CONTINUUM_CLUSTER_COUNT. journal/continuum-cuts.md has the measurements.
"""

from collections.abc import Callable

import numpy as np

from meshfl.clustering import parameters
from meshfl.clustering.coarsening import Supernodes
from meshfl.clustering.encoding import Indexes
from meshfl.clustering.parts import Part
from meshfl.clustering.separation import measure_distance, measure_radius
from meshfl.clustering.spectral import SweepCut, build_mass_graph, find_sweep_cut


def compute_min_side_count(nodes: Supernodes) -> float:
    """Return the size of a group that has MIN_SIDE_COUNT members in a survey's sample."""
    return parameters.MIN_SIDE_COUNT * max(1.0, float(nodes.counts.sum()) / parameters.SAMPLE_SIZE)


class ContinuumSplitter:
    def __init__(
        self, nodes: Supernodes, build_part: Callable[[Indexes], Part], *, is_recut: bool
    ) -> None:
        """With `is_recut`, the parts are existing clusters, and a boundary needs more evidence."""
        self._nodes, self._build_part = nodes, build_part
        self._is_recut = is_recut
        self._hysteresis = parameters.HYSTERESIS if is_recut else 1.0
        side_count = compute_min_side_count(nodes)
        self._min_large_count = side_count * (parameters.RECUT_SIDE_FACTOR if is_recut else 1)
        share_count = parameters.MIN_SMALL_SIDE_SHARE * float(nodes.counts.sum())
        self._min_count = min(side_count, max(parameters.MIN_SMALL_SIDE_COUNT, share_count))
        # The cuts that bisect_parts has taken.
        self.cuts: list[SweepCut] = []

    def join_fragments(self, groups: list[Part]) -> list[Part]:
        """Join each of `groups` that is neither large nor distant with its nearest other one."""
        groups = list(groups)
        while pair := self._find_fragment(groups):
            groups = [group for group in groups if group not in pair]
            groups.append(self._build_part(np.append(pair[0].rows, pair[1].rows)))
        return groups

    def bisect_parts(self, parts: list[Part]) -> list[Part]:
        """Cut the heterogeneous `parts`, in descending order of their sum of squares."""
        pending, final = list(parts), list[Part]()
        while pending:
            pending.sort(key=lambda part: part.count * measure_radius(part) ** 2)
            part = pending.pop()
            if sides := self._bisect_part(part, cluster_count=len(pending) + len(final) + 1):
                pending += sides
            else:
                final.append(part)
        return final

    def _find_fragment(self, groups: list[Part]) -> tuple[Part, Part] | None:
        """Return the smallest group to join, and its nearest other one."""
        is_first_boundary = len(groups) == 2 and not self._is_recut
        for group in sorted(groups, key=lambda part: part.count)[:-1]:
            others = (other for other in groups if other is not group)
            nearest = min(others, key=lambda other: measure_distance(group, other))
            if group.count < self._compute_required_count(group, nearest, is_first_boundary):
                return group, nearest
        return None

    def _compute_required_count(self, group: Part, nearest: Part, is_first_boundary: bool) -> float:
        if not self._are_distant(group, nearest):
            return self._min_count if is_first_boundary else self._min_large_count
        outlier_distance = parameters.OUTLIER_RADIUS_FACTOR * measure_radius(nearest)
        if measure_distance(group, nearest) > outlier_distance:
            # It lies beyond the tail of `nearest`, so it may be a rare cluster.
            return min(self._min_count, parameters.MIN_SIDE_COUNT)
        return self._min_count

    def _bisect_part(self, part: Part, cluster_count: int) -> tuple[Part, Part] | None:
        if len(part.rows) == 1 or measure_radius(part) <= parameters.MAX_RADIUS * self._hysteresis:
            return None
        needs_distance = (
            cluster_count >= parameters.CONTINUUM_CLUSTER_COUNT
            or part.count < 2 * self._min_large_count
        )
        min_count = self._min_count if needs_distance else self._min_large_count
        if cluster_count == 1:
            needs_distance, min_count = False, self._min_count
        graph = build_mass_graph(self._nodes, part.spreads.sum())
        cut = find_sweep_cut(graph, part.rows, self._nodes.counts / min_count)
        first, second = self._build_part(cut.first), self._build_part(cut.second)
        if min(first.count, second.count) < min_count:
            return None
        if needs_distance and not self._are_distant(first, second):
            return None
        self.cuts.append(cut)
        return first, second

    def _are_distant(self, first: Part, second: Part) -> bool:
        return measure_distance(first, second) > parameters.MIN_SIDE_DISTANCE * self._hysteresis
