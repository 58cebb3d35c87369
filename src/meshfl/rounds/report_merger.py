"""Merges the training parts of collect answers. Sums can leave before the rest, by cluster."""

from msgspec import Struct, field

from meshfl.protocol.locations import merge_locations
from meshfl.protocol.workload import Aggregation
from meshfl.rounds.member_distances import Distances
from meshfl.rounds.settings_trial import merge_failures
from meshfl.rounds.sums import compact_sum, merge_sums
from meshfl.rounds.wire.reports import ClusterSum, TrainingReport, TrialFailures


class TrainingMerger(Struct, eq=False):
    # By cluster index, the sums that were not yet forwarded.
    sums: dict[int, list[ClusterSum]] = field(default_factory=dict)
    # By child and cluster index, and by child. They route the validations that follow.
    member_counts: dict[tuple[int, int], int] = field(default_factory=dict)
    distances: dict[int, Distances] = field(default_factory=dict)
    domains: tuple[int, ...] = ()
    origin_models: frozenset[bytes] = frozenset()
    # Those that were not yet forwarded.
    trial_failures: TrialFailures | None = None

    def add_report(self, child: int, report: TrainingReport) -> None:
        for cluster_sum in report.sums:
            self.sums.setdefault(cluster_sum.cluster_index, []).append(cluster_sum)
            key = child, cluster_sum.cluster_index
            self.member_counts[key] = self.member_counts.get(key, 0) + cluster_sum.member_count
        if not self.domains:
            self.domains = report.domains
        elif report.domains and report.domains != self.domains:
            self.domains = merge_locations(self.domains, report.domains)
        if report.origin_models:
            self.origin_models = self.origin_models.union(report.origin_models)
        if report.distances is not None:
            self.distances[child] = report.distances
        if report.trial_failures is not None:
            self.trial_failures = merge_failures(self.trial_failures, report.trial_failures)

    def take_sums(
        self, max_cluster_index: int, aggregation: Aggregation, is_compact: bool
    ) -> tuple[ClusterSum, ...]:
        sums: tuple[ClusterSum, ...] = ()
        for cluster_index in sorted(self.sums):
            if cluster_index <= max_cluster_index:
                parts = self.sums.pop(cluster_index)
                sums += (parts[0] if len(parts) == 1 else merge_sums(parts, aggregation),)
        if is_compact:
            return tuple(compact_sum(cluster_sum, aggregation) for cluster_sum in sums)
        return sums
