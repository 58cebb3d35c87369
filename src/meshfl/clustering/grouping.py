"""Recursive spectral partitioning of the coarse graph. The number of clusters is a result.

1. Fiedler sweep cuts divide the graph while the Cheeger bounds are conclusive: a low upper bound
   makes a cut final, and a high lower bound makes a part one group. Between the bounds, the
   separation test decides which of the part's vertices belong together.
2. If the largest group is too heterogeneous for one model, the fleet is a continuum, as real
   meters are. It is then cut further, without density valleys.
3. Parts that are too small are dropped, and each record joins the most likely remaining one.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from itertools import combinations

import numpy as np

from meshfl.clustering import parameters
from meshfl.clustering.agglomeration import join_inseparable_parts
from meshfl.clustering.certificates import CutCertificate, Verdict, build_certificate
from meshfl.clustering.coarsening import (
    Supernodes,
    combine_supernodes,
    find_nearest,
    plan_contraction,
)
from meshfl.clustering.continuum import ContinuumSplitter
from meshfl.clustering.encoding import (
    IMBALANCE_INDEX,
    MAX_UNCERTAINTY,
    RESOLUTION,
    UNCERTAINTY_INDEX,
    Indexes,
)
from meshfl.clustering.parts import Part, PartBuilder, weight_weekly_blocks
from meshfl.clustering.separation import (
    classify_supernodes,
    measure_daily_distance,
    measure_gap_ratio,
    measure_radius,
    measure_separations,
)
from meshfl.clustering.spectral import SweepCut, build_graph, find_sweep_cut

# A version is saved on three members.
MIN_MEMBER_COUNT = 3


@dataclass(frozen=True, slots=True)
class Grouping:
    # Cluster of each supernode, numbered from 0.
    labels: Indexes
    is_continuum: bool
    certificates: tuple[CutCertificate, ...] = ()


# Returns the clusters of supernodes under the previous partition.
PreviousRule = Callable[[Supernodes], Grouping]


def find_groups(
    records: Supernodes, find_previous: PreviousRule | None
) -> tuple[Supernodes, Grouping]:
    """Partition a summary's `records`. Return them, or a contraction of them, with the labels."""
    return _Partitioner(records, find_previous).find_groups()


def _get_count(part: Part) -> float:
    return part.count


def _is_constant(part: Part) -> bool:
    return bool(part.mean[UNCERTAINTY_INDEX] > MAX_UNCERTAINTY * RESOLUTION / 2)


def _has_only_shallow_valleys(parts: list[Part]) -> bool:
    """Among the many pairs that a uniform fleet tests, one can have a density valley by chance.

    So a first partition needs one gap ratio that exceeds MIN_GAP_RATIO by more than a tie.
    """
    min_ratio = parameters.HYSTERESIS * parameters.MIN_GAP_RATIO
    ratios = (measure_gap_ratio(*pair) for pair in combinations(parts, 2))
    return all(ratio < min_ratio for ratio in ratios)


class _Partitioner:
    def __init__(self, records: Supernodes, find_previous: PreviousRule | None) -> None:
        self._records = records
        if find_previous and (previous := find_previous(records)).is_continuum:
            # The boundaries lie in no valley, so free contraction would erase small clusters. These
            # vertices are also the landmarks, which a further contraction could move across one.
            vertex_rows = plan_contraction(records, parameters.MAX_SUPERNODES, previous.labels)
        else:
            weighted = replace(records, centroids=weight_weekly_blocks(records.centroids))
            vertex_rows = plan_contraction(weighted, parameters.MAX_VERTICES)
        self._vertex_rows = vertex_rows
        self._nodes = nodes = combine_supernodes(records, vertex_rows)
        self._previous = find_previous(nodes) if find_previous else None
        self._device_count = float(nodes.counts.sum())
        self._graph = build_graph(nodes)
        self._build_part = PartBuilder(records, self._vertex_rows).build_part
        # Every cut tried, by the rows of its sides.
        self._cuts: dict[tuple[bytes, bytes], tuple[SweepCut, Verdict]] = {}

    def find_groups(self) -> tuple[Supernodes, Grouping]:
        rows, previous = np.arange(len(self._nodes)), self._previous
        parts = self._split_at_valleys(rows, 1.0)
        radius = self._measure_largest_radius(parts)
        is_continuum = radius > parameters.MAX_RADIUS
        if (
            previous
            and previous.is_continuum
            and radius > parameters.MAX_RADIUS / parameters.HYSTERESIS**2
        ):
            # A continuum has no natural boundaries, so the previous ones stay.
            clusters = [
                self._split_at_valleys(rows[previous.labels == label], parameters.HYSTERESIS**2)
                for label in sorted(set(previous.labels.tolist()))
            ]
            is_continuum, parts = True, self._split_continuum(clusters, is_recut=True)
        elif is_continuum:
            parts = self._split_continuum([parts], is_recut=False)
        elif previous:
            parts = self._split_at_valleys(rows, parameters.HYSTERESIS)
        parts = self._join_history_artifacts(parts)
        parts = [part for part in parts if self._is_viable(part)] or [max(parts, key=_get_count)]
        if self._device_count < parameters.SMALL_FLEET_DEVICES:
            self._add_spare_members(parts)
        parts = sorted(parts, key=_get_count, reverse=True)[: parameters.MAX_CLUSTER_COUNT]
        if not (previous or is_continuum or self._has_final_cut()) and _has_only_shallow_valleys(
            parts
        ):
            parts = [self._join_parts(*parts)]
        nodes, labels = self._label_supernodes(parts, is_continuum)
        return nodes, Grouping(labels, is_continuum, self._certify_cuts(parts))

    def _split_at_valleys(self, rows: Indexes, hysteresis: float) -> list[Part]:
        def apply_hysteresis(pair: tuple[Part, Part], score: float) -> float:
            if not 1 / hysteresis < score < hysteresis:
                return score
            if all(map(self._continues_cluster, pair)):
                return score * hysteresis
            return score if self._were_apart(*pair) else score / hysteresis

        def score_pairs(pairs: Sequence[tuple[Part, Part]]) -> list[float]:
            return list(map(apply_hysteresis, pairs, measure_separations(pairs).tolist()))

        def split_rows(rows: Indexes) -> list[Part]:
            if len(rows) == 1:
                return [self._build_part(rows)]
            cut = find_sweep_cut(self._graph, rows)
            if cut.lower_bound > parameters.CONNECTED_CONDUCTANCE:
                return [self._build_part(rows)]
            self._record_cut(cut, "separated")
            if cut.upper_bound < parameters.SEPARATED_CONDUCTANCE:
                return split_rows(cut.first) + split_rows(cut.second)
            vertices = list(map(self._build_part, rows[:, None]))
            return join_inseparable_parts(vertices, self._build_part, score_pairs)

        return split_rows(rows)

    def _split_continuum(self, clusters: list[list[Part]], *, is_recut: bool) -> list[Part]:
        """`clusters` holds the groups of each previous cluster, or else of the whole fleet."""
        splitter = ContinuumSplitter(self._nodes, self._build_part, is_recut=is_recut)
        joined = [part for groups in clusters for part in splitter.join_fragments(groups)]
        parts = splitter.bisect_parts(joined)
        for cut in splitter.cuts:
            self._record_cut(cut, "heterogeneous")
        return parts

    def _measure_largest_radius(self, parts: list[Part]) -> float:
        """Return the radius of the largest cluster that `parts` would give."""
        varying = [part for part in parts if not _is_constant(part)]
        counts = sorted(part.count for part in varying)[:-1]
        # A cut cannot isolate fewer devices than a side needs, and would divide the largest part.
        if sum(counts) >= parameters.MIN_SMALL_SIDE_COUNT and max(counts) <= MIN_MEMBER_COUNT:
            # A kind with few devices can consist of fragments, which one cluster would absorb.
            return measure_radius(self._join_parts(*varying))
        return measure_radius(max(parts, key=_get_count))

    def _is_viable(self, part: Part) -> bool:
        share = (
            parameters.MIN_MEMBER_SHARE / 2
            if self._continues_cluster(part)
            else parameters.MIN_MEMBER_SHARE
        )
        is_large = part.count >= max(MIN_MEMBER_COUNT, share * self._device_count)
        return is_large and not _is_constant(part)

    def _join_history_artifacts(self, parts: list[Part]) -> list[Part]:
        artifacts = [part for part in parts if self._is_history_artifact(part)]
        others = [part for part in parts if part not in artifacts and self._is_viable(part)]
        if not others:
            return parts
        for artifact in artifacts:
            index = int(np.argmin([measure_daily_distance(artifact, other) for other in others]))
            others[index] = self._join_parts(others[index], artifact)
        return others

    def _is_history_artifact(self, part: Part) -> bool:
        """Return whether `part` may differ only in the days of the week that its members lack.

        A part with most of the incomplete histories is more likely a new kind of load.
        """
        imbalances, counts = self._records.centroids[:, IMBALANCE_INDEX], self._records.counts
        median = np.quantile(imbalances, 0.5, weights=counts, method="inverted_cdf")
        max_imbalance = median + parameters.MAX_EXCESS_IMBALANCE * RESOLUTION
        return bool(
            part.mean[IMBALANCE_INDEX] > max_imbalance
            and 2 * part.count < counts[imbalances > max_imbalance].sum()
            and not (_is_constant(part) or self._continues_cluster(part))
        )

    def _add_spare_members(self, parts: list[Part]) -> None:
        """Join each new cluster of exactly MIN_MEMBER_COUNT members with the nearest other one."""
        for part in tuple(parts):
            lacks_spare = part.count == MIN_MEMBER_COUNT and not self._continues_cluster(part)
            if lacks_spare and part in parts and len(parts) > 1:
                parts.remove(part)
                costs = [
                    (self._were_apart(part, other), float(np.linalg.norm(part.mean - other.mean)))
                    for other in parts
                ]
                parts.append(self._join_parts(part, parts.pop(costs.index(min(costs)))))

    def _join_parts(self, *parts: Part) -> Part:
        return self._build_part(np.concatenate([part.rows for part in parts]))

    def _find_previous_label(self, part: Part) -> int | None:
        """Return the previous cluster that holds the most members of `part`."""
        if self._previous is None:
            return None
        counts = np.bincount(self._previous.labels[part.rows], self._nodes.counts[part.rows])
        return int(counts.argmax())

    def _were_apart(self, first: Part, second: Part) -> bool:
        return self._find_previous_label(first) != self._find_previous_label(second)

    def _continues_cluster(self, part: Part) -> bool:
        """Return whether `part` holds over half of the members of its previous cluster."""
        if self._previous is None:
            return False
        counts = self._nodes.counts * (self._previous.labels == self._find_previous_label(part))
        return bool(2 * counts[part.rows].sum() > counts.sum())

    def _label_supernodes(
        self, parts: list[Part], is_continuum: bool
    ) -> tuple[Supernodes, Indexes]:
        if not is_continuum and self._device_count >= parameters.SMALL_FLEET_DEVICES:
            # Each part is one group. Reclassifying corrects joins made on a few members' evidence.
            refined = classify_supernodes(self._records, parts)
            if np.bincount(refined, self._records.counts, len(parts)).min() >= MIN_MEMBER_COUNT:
                return self._records, refined
        rows = np.concatenate([part.rows for part in parts])
        part_labels = np.repeat(np.arange(len(parts)), [len(part.rows) for part in parts])
        labels = part_labels[find_nearest(self._nodes.centroids, self._nodes.centroids[rows])]
        labels[rows] = part_labels
        return self._nodes, labels

    def _has_final_cut(self) -> bool:
        bounds = (cut.upper_bound for cut, _ in self._cuts.values())
        return any(bound < parameters.SEPARATED_CONDUCTANCE for bound in bounds)

    def _record_cut(self, cut: SweepCut, verdict: Verdict) -> None:
        self._cuts[cut.first.tobytes(), cut.second.tobytes()] = cut, verdict

    def _certify_cuts(self, parts: list[Part]) -> tuple[CutCertificate, ...]:
        """Return the cuts that divide the clusters, then the best remaining cut inside each."""
        counts = self._nodes.counts
        # Each cluster is represented by its largest supernode.
        cores = {part.rows[counts[part.rows].argmax()] for part in parts}
        cuts: list[tuple[SweepCut, Verdict]] = []
        # Innermost cuts first: those of a continuum, then the others in reverse order of recursion.
        # Once a cut has divided two cores, one of them represents both.
        tried = sorted(self._cuts.values(), key=lambda entry: entry[1] == "heterogeneous")
        for cut, verdict in reversed(tried):
            if cores & set(cut.first) and (second_cores := cores & set(cut.second)):
                cores -= second_cores
                cuts.insert(0, (cut, verdict))
        divisible = [part.rows for part in parts if len(part.rows) > 1]
        cuts += [(find_sweep_cut(self._graph, rows), "rejected") for rows in divisible]
        return tuple(build_certificate(cut, counts, verdict) for cut, verdict in cuts)
