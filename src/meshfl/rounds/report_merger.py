"""Merges the training parts of collect answers. Sums can leave before the rest, by cluster."""

from collections.abc import Mapping

from meshfl.protocol.locations import merge_locations
from meshfl.protocol.workload import Aggregation
from meshfl.rounds.member_distances import Distances
from meshfl.rounds.settings_trial import merge_failures
from meshfl.rounds.sums import compact_sum, merge_sums
from meshfl.rounds.wire.reports import ClusterSum, TrainingReport, TrialFailures

_NO_DISTANCES: Mapping[int, Distances] = {}
_NO_MODELS: frozenset[bytes] = frozenset()


class TrainingMerger:
    __slots__ = ("child_counts", "distances", "domains", "origin_models", "sums", "trial_failures")

    def __init__(self) -> None:
        # By cluster index, the sums that were not yet forwarded.
        self.sums: dict[int, list[ClusterSum]] = {}
        # The child, the cluster index and the member count of each sum that was added; and by
        # child, the distances. They route the validations that follow.
        self.child_counts: list[tuple[int, int, int]] = []
        self.distances = _NO_DISTANCES
        self.domains: tuple[int, ...] = ()
        self.origin_models = _NO_MODELS
        # Those that were not yet forwarded.
        self.trial_failures: TrialFailures | None = None

    def count_members(self) -> dict[tuple[int, int], int]:
        """Return the members that have answered, by child and cluster index."""
        counts: dict[tuple[int, int], int] = {}
        for child, cluster_index, count in self.child_counts:
            counts[child, cluster_index] = counts.get((child, cluster_index), 0) + count
        return counts

    def add_own_report(self, report: TrainingReport) -> None:
        """`report` has at most one sum and one location."""
        for total in report.sums:
            self.sums.setdefault(total.cluster_index, []).append(total)
        if report.domains and report.domains[0] not in self.domains:
            self.domains = merge_locations(self.domains, report.domains)

    def add_report(self, child: int, report: TrainingReport) -> None:
        for total in report.sums:
            self.sums.setdefault(total.cluster_index, []).append(total)
            self.child_counts.append((child, total.cluster_index, total.member_count))
        if report.domains != self.domains and report.domains:
            self.domains = merge_locations(self.domains, report.domains)
        if report.origin_models:
            self.origin_models = self.origin_models.union(report.origin_models)
        if report.distances is not None:
            self.distances = {**self.distances, child: report.distances}
        if report.trial_failures is not None:
            self.trial_failures = merge_failures(self.trial_failures, report.trial_failures)

    def take_sums(
        self, max_cluster_index: int, aggregation: Aggregation, is_compact: bool
    ) -> tuple[ClusterSum, ...]:
        pending, sums = self.sums, []
        for cluster_index in sorted(pending):
            if cluster_index <= max_cluster_index:
                parts = pending.pop(cluster_index)
                sums.append(parts[0] if len(parts) == 1 else merge_sums(parts, aggregation))
        if not pending:
            # A dict keeps its table until it is cleared, and the merger lasts until the next round.
            pending.clear()
        if is_compact:
            return tuple(compact_sum(cluster_sum, aggregation) for cluster_sum in sums)
        return tuple(sums)
