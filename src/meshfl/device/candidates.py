"""Turns a collect wave's sums into candidates, and a trial's results into verdicts."""

from collections.abc import Mapping
from dataclasses import dataclass

from meshfl.device.models import ModelCache
from meshfl.protocol.messages import ClusterSum, TrialGroup, TrialResult, TrialScope
from meshfl.protocol.records import WITNESS_COUNT, Epoch, Version, compute_hash
from meshfl.protocol.workload import Aggregation

# Members that validate each candidate. More cost a longer trial wave.
SAMPLE_SIZE = 32
# A candidate is rejected if its loss exceeds the head's by this factor.
MAX_LOSS_RATIO = 1.1
# A blend with another cluster's model replaces the candidate if its loss is below this factor.
BLEND_LOSS_RATIO = 0.99


@dataclass
class Contest:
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
        return TrialGroup(self.position, SAMPLE_SIZE, model_hashes, stride)

    def choose_winner(self, result: TrialResult) -> tuple[bytes, float | None] | None:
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


def build_contests(
    epoch: Epoch,
    sums: Mapping[int, ClusterSum],
    models: ModelCache,
    aggregation: Aggregation,
    exchange_interval_rounds: int,
) -> list[Contest]:
    """Return a contest for each cluster with enough answering members to witness a model."""
    contests = []
    for position, entry in enumerate(epoch.record.clusters):
        cluster_sum = sums.get(position)
        if cluster_sum is None or cluster_sum.member_count < WITNESS_COUNT:
            continue
        if cluster_sum.base_model is not None:
            models.add_model(cluster_sum.base_model)
        contest = Contest(position, entry.head, models.get_model(entry.head.model_hash), [])
        contests.append(contest)
        # Members that trained from an older model get the head's from here for the next epoch.
        is_stale = contest.head_model is not None and cluster_sum.base_round != entry.head.round
        if cluster_sum.update and cluster_sum.member_count >= entry.required_count and not is_stale:
            base_model = contest.head_model or cluster_sum.base_model
            if candidate := aggregation.build_candidate(base_model, cluster_sum.update):
                contest.candidates.append(candidate)
                # Training is deterministic, so a rejected candidate would be rejected for ever.
                if contest.head_model and (retry_count := epoch.number - entry.head.version):
                    contest.candidates.append(
                        aggregation.build_damped_candidate(
                            contest.head_model, candidate, retry_count
                        )
                    )
    plain = {contest.position: contest.candidates[0] for contest in contests if contest.candidates}
    for contest in contests:
        # Clusters take turns, which spreads the larger trials over the rounds.
        turn = contest.head.round + contest.position
        is_due = (
            contest.head.round and exchange_interval_rounds and not turn % exchange_interval_rounds
        )
        donors = [model for position, model in plain.items() if position != contest.position]
        if is_due and donors and contest.candidates and (update := sums[contest.position].update):
            contest.candidates += aggregation.build_blends(contest.candidates[0], update, donors)
    return contests
