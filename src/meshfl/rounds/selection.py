"""Chooses which of a cluster's candidates to commit, if any.

Two samples of members decide. Those near the root score the candidates against the head. A
sample that is drawn anew from the whole cluster in each epoch scores the head against the best
earlier version. The product of the two ratios limits a candidate's loss relative to that best one.
After a rejection, the head's model is committed again.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from meshfl.archive.holders import has_enough_holders
from meshfl.archive.wire.reports import VersionHolder
from meshfl.protocol.answers import ValidationResult
from meshfl.protocol.history import Candidate
from meshfl.protocol.records import ClusterEntry, compute_hash
from meshfl.protocol.round_messages import ValidationGroup, ValidationScope
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.rounds.comparison import MAX_LOSS_RATIO, compute_regression
from meshfl.rounds.sums import count_eligible_members
from meshfl.rounds.wire.reports import ClusterSum, Comparison

# Members that validate each candidate. More cost a longer validation wave.
SAMPLE_SIZE = 12
# A sample in which fewer members validated is repeated, if that many sent an update.
MIN_SCORED_COUNT = 3
# Each repetition of a sample is this many times as large.
SAMPLE_GROWTH_FACTOR = 4
# Blends differ from the candidate by about 1%, which takes more members to see. Those of a large
# cluster can be far from the root, and it gains nothing from blends.
BLEND_SAMPLE_SIZE = 32
LARGE_CLUSTER_SIZE = 2000
# A blend with another cluster's model replaces the candidate if its loss is below this factor.
BLEND_LOSS_RATIO = 0.99
# After this many failures in a row, shorter steps and a further proposer have failed too.
REPORTED_FAILURE_COUNT = 20


class Selection(NamedTuple):
    """The new values of a ClusterEntry."""

    model: bytes
    validation_loss: float | None
    best_hash: bytes


# By cluster index.
Selections = Mapping[int, Selection]


class RoundOutcome(NamedTuple):
    selections: Selections
    # By cluster index, CandidateSet.has_failed where it is known.
    failures: Mapping[int, bool]
    # By cluster identifier, the devices that have stored each selection.
    holders: Mapping[str, tuple[VersionHolder, ...]]


@dataclass
class CandidateSet:
    """One cluster's models to validate: the head's if present, the candidate and its blends."""

    entry: ClusterEntry
    total: ClusterSum
    head_model: bytes | None
    candidates: list[bytes] = field(default_factory=list)
    # This many last candidates hold a neighbor's model. Validation origins lie among the members'
    # own readings and favor their solution, so the last of these within the limit wins.
    preferred_count: int = 0
    # The epochs just before this one in which all candidates were rejected.
    rejection_count: int = 0
    # The only candidate is the best earlier model, which replaces a clearly worse head.
    is_rollback: bool = False
    is_rejected: bool = False
    # Whether the solution of the sum, or the head before it, proved unusable. None if unknown.
    has_failed: bool | None = None
    # Enough members answered, but too few of their updates arrived.
    lacks_updates: bool = False
    # Why the cluster gets no new model, unless too few members answered.
    stall_reason: str | None = None
    # Another validation wave may change the outcome.
    is_open: bool = True
    # The calls of build_group so far, except the one that led to `scored_result`.
    attempt_count: int = 0
    # Of the newest call.
    scope: ValidationScope = ValidationScope.SAMPLE
    # A result with enough losses, but too few holders. Further waves only store the models.
    scored_result: ValidationResult | None = None
    # Enough devices to hold a version, which have stored the models.
    holders: tuple[VersionHolder, ...] = ()
    selection: Selection | None = None
    aggregator: int | None = None
    # Set if the collect wave had no comparison. The nearest members then score this model too.
    best_model: bytes | None = None
    # See count_eligible_members.
    absent_provisional_count: int = 0

    @property
    def cluster_index(self) -> int:
        return self.total.cluster_index

    def build_group(self, scope: ValidationScope) -> ValidationGroup:
        baseline = [model for model in (self.head_model, self.best_model) if model is not None]
        model_hashes = tuple(map(compute_hash, (*baseline, *self.candidates)))
        # Outdated routes can fail a sample of one size again and again.
        growth = SAMPLE_GROWTH_FACTOR**self.attempt_count
        self.attempt_count, self.scope = self.attempt_count + 1, scope
        member_count = self.total.member_count
        has_close_choice = len(self.candidates) > 1 and member_count < LARGE_CLUSTER_SIZE
        sample_size = BLEND_SAMPLE_SIZE if has_close_choice else SAMPLE_SIZE
        quota = min(growth * sample_size, MAX_DEVICE_COUNT)
        reached_count = (
            min(quota, member_count) if scope == ValidationScope.SAMPLE else member_count
        )
        if ineligible_count := self.total.ineligible_count:
            # Only members with history can score, so the stride must draw enough of those.
            sampled_count = max(member_count - self.total.unsampled_count, ineligible_count)
            reached_count = reached_count * (sampled_count - ineligible_count) // sampled_count
        stride = 0 if self.scored_result else max(1, reached_count // (2 * sample_size))
        return ValidationGroup(self.cluster_index, quota, model_hashes, stride)

    def add_result(self, result: ValidationResult, locations: tuple[int, ...]) -> None:
        if self.scored_result is not None:
            result = replace(self.scored_result, holders=result.holders)
        if not has_enough_holders(result.holders, locations):
            is_conclusive = result.scored_count >= MIN_SCORED_COUNT and not result.failed_count
            if is_conclusive and self.scored_result is None:
                # The routes to the members work, so the next sample need not be larger.
                self.scored_result, self.attempt_count = result, self.attempt_count - 1
            return
        self.holders, self.selection = result.holders, self._select_model(result)
        is_scored = result.scored_count + result.failed_count > 0
        self.is_open = bool(self.candidates) and self.selection is None and not is_scored
        has_raised = self.selection is None and result.failed_count > result.scored_count
        is_too_small = 0 < result.scored_count < MIN_SCORED_COUNT <= self.total.update_count
        may_pass = has_raised and result.failed_count < self.total.member_count
        if (may_pass or is_too_small) and self.scope == ValidationScope.SAMPLE:
            # The members nearest to the root may share one faulty node, or be unrepresentative.
            self.is_open = True
        elif has_raised:
            self.stall_reason = (
                f"validation raised an exception on {result.failed_count} members, "
                "whose status names it"
            )

    def describe_selection(self) -> Candidate:
        assert self.selection is not None
        return Candidate(
            self.entry.head.cluster_id,
            self.entry.head.round + 1,
            compute_hash(self.selection.model).hex(),
            self.total.update_count,
            count_eligible_members(self.entry, self.total, self.absent_provisional_count),
            self.aggregator,
        )

    def _select_model(self, result: ValidationResult) -> Selection | None:
        if not self.candidates:
            return None
        if result.failed_count > result.scored_count:
            # A chain's first model is validated alone, so the failure may be that of its solution.
            if not self.entry.head.model_hash:
                self.has_failed = True
            return None
        comparison = self.total.comparison
        if self.best_model is not None and result.scored_count:
            comparison = Comparison(result.loss_sums[0], result.loss_sums[1], None)
        regression = compute_regression(comparison)
        best_hash = self.entry.best_hash if regression > 1 else self.entry.head.model_hash
        if self.is_rollback and comparison is None:
            # A model is committed again for members that may have neither of the two yet.
            best_hash = self.entry.best_hash or best_hash
        if not result.scored_count:
            return self._select_unscored_model(best_hash)
        losses = result.loss_sums[-len(self.candidates) :]
        winner = min(range(len(losses)), key=losses.__getitem__)
        if losses[winner] > BLEND_LOSS_RATIO * losses[0]:
            winner = 0
        is_limited = self.head_model is not None and not self.is_rollback
        max_loss = MAX_LOSS_RATIO * result.loss_sums[0] / regression if is_limited else math.inf
        for index in range(len(losses) - self.preferred_count, len(losses)):
            if losses[index] <= min(max_loss, MAX_LOSS_RATIO * min(losses)):
                winner = index
        if not self.is_rollback:
            # A shorter step or a blend can pass although the solution itself is wrong.
            self.has_failed = losses[0] > max_loss
        if self.head_model is None or losses[winner] <= max_loss:
            mean_loss = losses[winner] / result.scored_count
            return Selection(self.candidates[winner], mean_loss, best_hash)
        self.is_rejected = True
        if self.entry.failure_count >= REPORTED_FAILURE_COUNT:
            self.stall_reason = "every candidate validates clearly worse than its best version"
        # A restarted member serves only a version that is newer than its boot.
        return Selection(self.head_model, result.loss_sums[0] / result.scored_count, best_hash)

    def _select_unscored_model(self, best_hash: bytes) -> Selection | None:
        if self.candidates == [self.head_model]:
            return Selection(self.candidates[0], self.entry.validation_loss, self.entry.best_hash)
        # No loss could reject a rollback. A wider scope may still measure one.
        is_final = self.is_rollback and self.scope != ValidationScope.SAMPLE
        needs_loss = self.head_model and not is_final
        return None if needs_loss else Selection(self.candidates[0], None, best_hash)
