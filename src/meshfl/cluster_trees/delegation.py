"""Elects each cluster's aggregator, on the way of a validation wave down the shared tree.

A cluster's delegation descends to the child that delivered most of its updates, as long as that
subtree has enough members to validate. The first device below the proposer that has no cluster yet
keeps it, and is the aggregator. In the next collect wave, the devices on that path retain the
cluster's sums instead of passing them up. The delegation gathers them, so the proposer gets none.

An aggregator holds nothing that must survive it, and any election is safe: only Paxos makes its
result a version.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from meshfl.archive.holders import has_enough_holders
from meshfl.cluster_trees.wire.delegation import Choice, Outcome
from meshfl.protocol.answers import ValidationResult
from meshfl.protocol.records import HOLDER_COUNT, ClusterEntry, open_model
from meshfl.protocol.round_messages import ValidationGroup, ValidationScope
from meshfl.protocol.wire import NO_DEVICE
from meshfl.rounds.model_deltas import build_transfer
from meshfl.rounds.models import ModelCache
from meshfl.rounds.selection import SAMPLE_SIZE, CandidateSet, Selection
from meshfl.rounds.wire.reports import ClusterSum

# A small cluster is validated by at least this share of its members. With more, no subtree would
# qualify, and the proposer would aggregate it.
MIN_SAMPLE_SHARE = 1 / 3
# Each donor costs the aggregator's ancestors a whole model. All 23 others cost them 20 kB.
MAX_DONOR_COUNT = 7

# By child and cluster index.
Counts = Mapping[tuple[int, int], int]


@dataclass(frozen=True, slots=True)
class Election:
    """One device's choices, from the answers of its children to a collect wave."""

    children: Collection[int]
    member_counts: Counts
    update_counts: Counts
    is_proposer: bool

    def route_clusters(
        self, totals: Sequence[ClusterSum], fixed_routes: Mapping[int, int]
    ) -> dict[int, int]:
        """Return, by cluster index, the child that gets the delegation, or NO_DEVICE to keep it."""
        routes = dict(fixed_routes)
        for total in totals:
            index, loads = total.cluster_index, Counter(routes.values())
            ranking = [
                (
                    2 * self.update_counts.get((child, index), 0) <= total.member_count,
                    loads[child],
                    -self.member_counts[child, index],
                    child,
                )
                for child in self.children
                if self._can_validate(child, total)
            ]
            routes.setdefault(index, min(ranking)[-1] if ranking else NO_DEVICE)
        free = [index for index in routes if index not in fixed_routes]
        if free and not self.is_proposer and NO_DEVICE not in routes.values():
            # The cluster with the fewest members below would be the first to lack a subtree.
            kept = min(free, key=lambda index: self.member_counts[routes[index], index])
            routes[kept] = NO_DEVICE
        return routes

    def plan_retention(
        self, totals: Sequence[ClusterSum], routes: Mapping[int, int]
    ) -> dict[int, int]:
        """Return the next epoch's routes. One stays if most updates were retained along it."""
        kept_routes = {
            total.cluster_index: routes[total.cluster_index]
            for total in totals
            if 2 * total.update_count <= total.member_count
            and self._can_validate(routes[total.cluster_index], total)
        }
        return self.route_clusters(totals, kept_routes)

    def _can_validate(self, child: int, total: ClusterSum) -> bool:
        sample_size = max(HOLDER_COUNT, min(SAMPLE_SIZE, MIN_SAMPLE_SHARE * total.member_count))
        return self.member_counts.get((child, total.cluster_index), 0) >= sample_size


@dataclass
class DelegatedSet(CandidateSet):
    """The proposer's view of an aggregator's choice. A further validation only finds holders."""

    def build_group(self, scope: ValidationScope) -> ValidationGroup:
        return replace(super().build_group(scope), quota=2 * HOLDER_COUNT, score_stride=0)

    def add_result(self, result: ValidationResult, locations: tuple[int, ...]) -> None:
        if has_enough_holders(result.holders, locations):
            self.holders, self.is_open = result.holders, False


def choose_donors(entries: Sequence[ClusterEntry], cluster_index: int) -> list[ClusterEntry]:
    """Return the clusters whose heads to fetch for blends. Each exchange draws them anew."""
    others = [entry for index, entry in enumerate(entries) if index != cluster_index]
    random = Random(entries[cluster_index].head.model_hash)
    return random.sample(others, min(len(others), MAX_DONOR_COUNT))


def build_outcome(candidate_set: CandidateSet, aggregator: int) -> Outcome:
    """An outcome includes the sum only if the aggregator's subtree could not validate."""
    total, selection, head_model = (
        candidate_set.total,
        candidate_set.selection,
        candidate_set.head_model,
    )
    if candidate_set.candidates and candidate_set.is_open:
        return Outcome(total, aggregator)
    choice = None
    if selection is not None:
        model = open_model(selection.model)
        transfer = build_transfer(model, open_model(head_model) if head_model else None)
        choice = Choice(
            model.hash,
            selection.validation_loss,
            selection.best_hash,
            transfer.model,
            transfer.base_hash,
        )
    return Outcome(
        replace(total, update=None, comparison=None),
        aggregator,
        choice,
        candidate_set.is_rejected,
        candidate_set.lacks_updates,
        candidate_set.stall_reason,
        candidate_set.has_failed,
    )


def open_outcome(outcome: Outcome, entry: ClusterEntry, models: ModelCache) -> DelegatedSet:
    delegated = DelegatedSet(
        entry,
        outcome.total,
        models.get_model(entry.head.model_hash),
        is_rejected=outcome.is_rejected,
        has_failed=outcome.has_failed,
        lacks_updates=outcome.lacks_updates,
        stall_reason=outcome.stall_reason,
        aggregator=outcome.aggregator,
    )
    if (choice := outcome.choice) and (model := models.get_model(choice.model_hash)):
        delegated.candidates = [model]
        delegated.selection = Selection(model, choice.validation_loss, choice.best_hash)
    return delegated
