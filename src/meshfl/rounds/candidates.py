"""Turns a collect wave's sums into candidates, and a trial's results into verdicts."""

from collections.abc import Mapping
from dataclasses import dataclass

from meshfl.protocol.answers import ClusterSum, TrialResult
from meshfl.protocol.records import WITNESS_COUNT, Epoch, Version, compute_hash
from meshfl.protocol.round_messages import TrialGroup, TrialScope
from meshfl.protocol.workload import Aggregation
from meshfl.rounds.models import ModelCache

# Members that validate each candidate. More cost a longer trial wave.
SAMPLE_SIZE = 32
# The members of a large cluster can be far from the root, and it gains nothing from blends.
LARGE_CLUSTER_SIZE = 2000
LARGE_CLUSTER_SAMPLE_SIZE = 12
# A candidate is rejected if its loss exceeds the head's by this factor.
MAX_LOSS_RATIO = 1.1
# A blend with another cluster's model replaces the candidate if its loss is below this factor.
BLEND_LOSS_RATIO = 0.99


@dataclass
class CandidateSet:
    """One cluster's models in a trial: the head's if present, then the candidate and its blends."""

    position: int
    head: Version
    head_model: bytes | None
    candidates: list[bytes]

    def build_group(self, scope: TrialScope, member_count: int) -> TrialGroup:
        baseline = () if self.head_model is None else (self.head_model,)
        model_hashes = tuple(map(compute_hash, (*baseline, *self.candidates)))
        if not self.candidates:
            return TrialGroup(self.position, 2 * WITNESS_COUNT, model_hashes, score_stride=0)
        stride = 1 if scope == TrialScope.SAMPLE else max(1, member_count // (2 * SAMPLE_SIZE))
        quota = SAMPLE_SIZE if member_count < LARGE_CLUSTER_SIZE else LARGE_CLUSTER_SAMPLE_SIZE
        return TrialGroup(self.position, quota, model_hashes, stride)

    def select_model(self, result: TrialResult) -> tuple[bytes, float | None] | None:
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
    for position, entry in enumerate(epoch.record.clusters):
        cluster_sum = sums.get(position)
        if cluster_sum is None or cluster_sum.member_count < WITNESS_COUNT:
            continue
        if cluster_sum.base_model is not None:
            models.add_model(cluster_sum.base_model)
        candidate_set = CandidateSet(
            position, entry.head, models.get_model(entry.head.model_hash), []
        )
        candidate_sets.append(candidate_set)
        # Members that trained from an older model get the head's from here for the next epoch.
        is_stale = (
            candidate_set.head_model is not None and cluster_sum.base_round != entry.head.round
        )
        if cluster_sum.update and cluster_sum.member_count >= entry.required_count and not is_stale:
            base_model = candidate_set.head_model or cluster_sum.base_model
            if candidate := aggregation.build_candidate(base_model, cluster_sum.update):
                candidate_set.candidates.append(candidate)
                # Training is deterministic, so a rejected candidate would be rejected for ever.
                if candidate_set.head_model and (retry_count := epoch.number - entry.head.version):
                    candidate_set.candidates.append(
                        aggregation.build_damped_candidate(
                            candidate_set.head_model, candidate, retry_count
                        )
                    )
    plain = {
        candidate_set.position: candidate_set.candidates[0]
        for candidate_set in candidate_sets
        if candidate_set.candidates
    }
    for candidate_set in candidate_sets:
        # Clusters take turns, which spreads the larger trials over the rounds.
        turn = candidate_set.head.round + candidate_set.position
        is_due = (
            candidate_set.head.round
            and exchange_interval_rounds
            and not turn % exchange_interval_rounds
        )
        donors = [model for position, model in plain.items() if position != candidate_set.position]
        if (
            is_due
            and donors
            and candidate_set.candidates
            and (update := sums[candidate_set.position].update)
        ):
            candidate_set.candidates += aggregation.build_blends(
                candidate_set.candidates[0], update, donors
            )
    return candidate_sets
