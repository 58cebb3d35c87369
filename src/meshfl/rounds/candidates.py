"""Turns a collect wave's sums into candidates, and their validation's results into verdicts."""

import logging
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass

from meshfl.protocol.answers import ClusterSum, ValidationResult
from meshfl.protocol.records import WITNESS_COUNT, ClusterEntry, Epoch, Version, compute_hash
from meshfl.protocol.round_messages import ValidationGroup, ValidationScope
from meshfl.protocol.workload import Aggregation, describe_error
from meshfl.rounds.models import ModelCache
from meshfl.rounds.sums import count_required_updates

# Members that validate each candidate. More cost a longer validation wave.
SAMPLE_SIZE = 32
# The members of a large cluster can be far from the root, and it gains nothing from blends.
LARGE_CLUSTER_SIZE = 2000
LARGE_CLUSTER_SAMPLE_SIZE = 12
# A candidate is rejected if its loss exceeds the head's by this factor.
MAX_LOSS_RATIO = 1.1
# A blend with another cluster's model replaces the candidate if its loss is below this factor.
BLEND_LOSS_RATIO = 0.99

_logger = logging.getLogger(__name__)


@dataclass
class CandidateSet:
    """One cluster's models to validate: the head's if present, the candidate and its blends."""

    cluster_index: int
    head: Version
    head_model: bytes | None
    candidates: list[bytes]
    # Why there is no candidate, unless too few members answered.
    stall_reason: str | None = None

    def build_group(self, scope: ValidationScope, member_count: int) -> ValidationGroup:
        baseline = () if self.head_model is None else (self.head_model,)
        model_hashes = tuple(map(compute_hash, (*baseline, *self.candidates)))
        if not self.candidates:
            return ValidationGroup(
                self.cluster_index, 2 * WITNESS_COUNT, model_hashes, score_stride=0
            )
        stride = 1 if scope == ValidationScope.SAMPLE else max(1, member_count // (2 * SAMPLE_SIZE))
        quota = SAMPLE_SIZE if member_count < LARGE_CLUSTER_SIZE else LARGE_CLUSTER_SAMPLE_SIZE
        return ValidationGroup(self.cluster_index, quota, model_hashes, stride)

    def select_model(self, result: ValidationResult) -> tuple[bytes, float | None] | None:
        """Return the model to commit and its mean loss, or None if all are clearly worse."""
        if not self.candidates:
            return None
        if not result.scored_count:
            return (self.candidates[0], None) if self.head_model is None else None
        losses = result.loss_sums[-len(self.candidates) :]
        best = min(range(len(losses)), key=losses.__getitem__)
        if losses[best] > BLEND_LOSS_RATIO * losses[0]:
            best = 0
        if self.head_model is not None and losses[best] > MAX_LOSS_RATIO * result.loss_sums[0]:
            return None
        return self.candidates[best], losses[best] / result.scored_count


def build_candidate_sets(
    epoch: Epoch,
    sums: Mapping[int, ClusterSum],
    models: ModelCache,
    aggregation: Aggregation,
    exchange_interval_rounds: int,
) -> list[CandidateSet]:
    """Return a candidate set for each cluster with enough answering members to witness a model."""
    candidate_sets = []
    for cluster_index, entry in enumerate(epoch.record.clusters):
        total = sums.get(cluster_index)
        if total is None or total.member_count < WITNESS_COUNT:
            continue
        if total.base_model is not None:
            models.add_model(total.base_model)
        head_model = models.get_model(entry.head.model_hash)
        candidate_sets.append(
            candidate_set := CandidateSet(cluster_index, entry.head, head_model, [])
        )
        with _contain_errors(candidate_set):
            _add_candidates(candidate_set, entry, total, epoch.number, aggregation)
    plain = {c.cluster_index: c.candidates[0] for c in candidate_sets if c.candidates}
    for candidate_set in candidate_sets:
        own_index, round_number = candidate_set.cluster_index, candidate_set.head.round
        # Clusters take turns, which spreads the larger validations over the rounds.
        is_due = (
            round_number
            and exchange_interval_rounds
            and not (round_number + own_index) % exchange_interval_rounds
        )
        donors = [model for cluster_index, model in plain.items() if cluster_index != own_index]
        if is_due and donors and own_index in plain and (update := sums[own_index].update):
            with _contain_errors(candidate_set):
                blends = aggregation.build_blends(plain[own_index], update, donors)
                candidate_set.candidates += blends
    return candidate_sets


def _add_candidates(
    candidate_set: CandidateSet,
    entry: ClusterEntry,
    total: ClusterSum,
    epoch_number: int,
    aggregation: Aggregation,
) -> None:
    if total.member_count < entry.required_count:
        return
    head_model = candidate_set.head_model
    # Members that trained from an older model get the head's from here for the next epoch.
    is_stale = head_model is not None and total.base_round != entry.head.round
    update_count = 0 if is_stale else total.update_count
    required_count = count_required_updates(entry, total)
    if total.update is None or update_count < required_count:
        candidate_set.stall_reason = (
            f"too few updates: {update_count} received, {required_count} required"
        )
        return
    candidate = aggregation.build_candidate(head_model or total.base_model, total.update)
    if candidate is None:
        candidate_set.stall_reason = "the model's next parameters are not finite"
        return
    candidate_set.candidates.append(candidate)
    # Training is deterministic, so a rejected candidate would be rejected for ever.
    if head_model and (retry_count := epoch_number - entry.head.version):
        damped = aggregation.build_damped_candidate(head_model, candidate, retry_count)
        candidate_set.candidates.append(damped)


@contextmanager
def _contain_errors(candidate_set: CandidateSet) -> Iterator[None]:
    """Let an exception in the model's code cost only this cluster its round."""
    try:
        yield
    except Exception as error:
        _logger.exception("the model failed on cluster %s", candidate_set.head.cluster_id)
        candidate_set.candidates = []
        candidate_set.stall_reason = f"the model raised {describe_error(error)}"
