"""Merges the answers to a wave. The size of the result does not grow with their number."""

from collections.abc import Sequence

from meshfl.clustering.coarsening import merge_summaries
from meshfl.protocol.answers import Answer, ClusterSum, Findings
from meshfl.protocol.votes import Votes
from meshfl.protocol.wire import MAX_DOMAIN_COUNT
from meshfl.protocol.workload import Aggregation
from meshfl.rounds.trial import merge_trial_results


class Accumulator:
    """The answers that a device has received and not yet passed on."""

    __slots__ = ("domains", "findings", "own_vote", "sums", "vote_count", "vote_parts")

    def __init__(self) -> None:
        self.sums: dict[int, list[ClusterSum]] = {}
        self.vote_parts: tuple[tuple[int, Votes], ...] = ()
        self.vote_count = 0
        self.own_vote: Votes | None = None
        self.domains: tuple[int, ...] = ()
        self.findings: tuple[Findings, ...] = ()

    def add_answer(self, child: int, answer: Answer) -> None:
        for cluster_sum in answer.sums:
            self.add_sum(cluster_sum)
        if answer.votes is not None:
            self.vote_parts += ((child, answer.votes),)
            self.vote_count += answer.votes.count
        if answer.domains:
            self.add_domains(answer.domains)
        if answer.findings is not None:
            self.findings += (answer.findings,)

    def add_sum(self, cluster_sum: ClusterSum) -> None:
        self.sums.setdefault(cluster_sum.position, []).append(cluster_sum)

    def add_domains(self, domains: tuple[int, ...]) -> None:
        if not self.domains:
            self.domains = domains
        elif domains != self.domains:
            self.domains = tuple(dict.fromkeys(self.domains + domains))[:MAX_DOMAIN_COUNT]

    def take_sum(self, position: int, aggregation: Aggregation) -> ClusterSum:
        sums = self.sums.pop(position)
        return sums[0] if len(sums) == 1 else merge_sums(sums, aggregation)

    def build_answer(self, aggregation: Aggregation, votes: Votes | None) -> Answer:
        sums: tuple[ClusterSum, ...] = ()
        while self.sums:
            sums += (self.take_sum(min(self.sums), aggregation),)
        findings = merge_findings(self.findings) if self.findings else None
        return Answer(sums, votes, self.domains, findings)


def merge_sums(sums: Sequence[ClusterSum], aggregation: Aggregation) -> ClusterSum:
    """Add the sums of one cluster. Only updates from the newest base model are kept."""
    member_count = 0
    newest = sums[0]
    updates: list[bytes] = []
    for cluster_sum in sums:
        member_count += cluster_sum.member_count
        if cluster_sum.update is None:
            continue
        if not updates or cluster_sum.base_round > newest.base_round:
            newest, updates = cluster_sum, [cluster_sum.update]
        elif cluster_sum.base_round == newest.base_round:
            updates.append(cluster_sum.update)
    update = aggregation.merge_updates(updates) if len(updates) > 1 else newest.update
    return ClusterSum(newest.position, member_count, newest.base_round, update, newest.base_model)


def merge_findings(parts: Sequence[Findings]) -> Findings:
    if len(parts) == 1:
        return parts[0]
    first = parts[0]
    outlier_count = refreshed_count = 0
    totals: dict[int, tuple[int, float, float]] = {}
    summaries = []
    trials = first.trials[:0]
    for part in parts:
        outlier_count += part.outlier_count
        refreshed_count += part.refreshed_count
        trials += part.trials
        if part.totals:
            for position, new in part.totals.items():
                old = totals.get(position)
                totals[position] = (
                    (old[0] + new[0], old[1] + new[1], old[2] + new[2]) if old else new
                )
        if part.summary:
            summaries.append(part.summary)
    return Findings(
        outlier_count,
        refreshed_count,
        totals or None,
        merge_summaries(summaries) if len(summaries) > 1 else next(iter(summaries), None),
        merge_trial_results(trials) if trials else (),
    )
