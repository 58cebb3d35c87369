"""Turns a collect wave's sums into each cluster's candidates."""

import logging
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from typing import Any, NamedTuple, TypeVar

from meshfl.consensus.majority import count_required_members
from meshfl.protocol.records import HOLDER_COUNT, ClusterEntry
from meshfl.protocol.workload import (
    MODEL_ERRORS,
    Aggregation,
    PendingSolveError,
    Platform,
    describe_error,
    format_traceback,
)
from meshfl.rounds.comparison import MAX_LOSS_RATIO, compute_regression
from meshfl.rounds.models import ModelCache
from meshfl.rounds.selection import CandidateSet
from meshfl.rounds.sums import count_required_updates
from meshfl.rounds.wire.reports import ClusterSum

# By the arguments of a solve that has raised PendingSolveError, its result.
SlowSolves = dict[tuple[object, ...], Future[Any]]
_Result = TypeVar("_Result")

_logger = logging.getLogger(__name__)


class RoundInputs(NamedTuple):
    entries: Sequence[ClusterEntry]
    sums: Mapping[int, ClusterSum]
    # By cluster identifier; see CandidateSet.rejection_count.
    rejection_counts: Mapping[str, int]
    # For these cluster indexes, the only candidate is this model, if it is cached.
    forced_hashes: Mapping[int, bytes]
    # By cluster index, an unchecked model of an adjacent region, and whether the cluster is young.
    neighbor_models: Mapping[int, tuple[bytes, bool]] = {}
    # By cluster index, the provisional members that did not answer.
    absent_provisional_counts: Mapping[int, int] = {}


def is_exchange_due(entry: ClusterEntry, cluster_index: int, interval_rounds: int) -> bool:
    """Clusters take turns, which spreads the larger validations over the rounds."""
    if not (entry.head.round and interval_rounds):
        return False
    return (entry.head.round + cluster_index) % interval_rounds == 0


def build_candidate_sets(
    inputs: RoundInputs,
    models: ModelCache,
    platform: Platform,
    slow_solves: SlowSolves | None = None,
) -> list[CandidateSet]:
    """Return a candidate set for each cluster with enough answering members to hold a model.

    A blend uses the other clusters' candidates, and the cached heads of those without a sum here.
    After PendingSolveError, wait for its result, and repeat the call with the same `slow_solves`.
    """
    slow_solves = {} if slow_solves is None else slow_solves
    entries, sums, rejection_counts, forced_hashes, neighbor_models, absent_counts = inputs
    aggregation, interval_rounds = platform.aggregation, platform.settings.exchange_interval_rounds
    candidate_sets = []
    for cluster_index, entry in enumerate(entries):
        total = sums.get(cluster_index)
        if total is None or total.member_count < HOLDER_COUNT:
            continue
        if total.base_model is not None:
            models.add_model(total.base_model)
        candidate_set = CandidateSet(entry, total, models.get_model(entry.head.model_hash))
        candidate_set.rejection_count = rejection_counts.get(entry.head.cluster_id, 0)
        candidate_set.absent_provisional_count = absent_counts.get(cluster_index, 0)
        candidate_sets.append(candidate_set)
        if cluster_index in forced_hashes:
            model = models.get_model(forced_hashes[cluster_index])
            if model is not None and total.member_count >= count_required_members(
                entry.member_count
            ):
                candidate_set.candidates, candidate_set.is_rollback = [model], True
            continue
        with _contain_errors(candidate_set):
            _add_candidates(candidate_set, aggregation, slow_solves)
        is_trained = candidate_set.candidates and not candidate_set.is_rollback
        if is_trained and candidate_set.head_model is not None and total.comparison is None:
            candidate_set.best_model = models.get_model(entry.best_hash)
    plain = {
        c.cluster_index: c.candidates[0]
        for c in candidate_sets
        if c.candidates and not c.is_rollback
    }
    heads = {i: models.get_model(e.head.model_hash) for i, e in enumerate(entries) if i not in sums}
    for candidate_set in candidate_sets:
        own_index = candidate_set.cluster_index
        is_due = is_exchange_due(candidate_set.entry, own_index, interval_rounds)
        donors = [model for index, model in (heads | plain).items() if model and index != own_index]
        if is_due and donors and own_index in plain and (update := sums[own_index].update):
            with _contain_errors(candidate_set):
                arguments = plain[own_index], update, tuple(donors)
                blends = _run_solve(slow_solves, aggregation.build_blends, *arguments)
                candidate_set.candidates += blends
        if own_index in neighbor_models and own_index in plain and candidate_set.candidates:
            _add_neighbor_candidates(candidate_set, aggregation, *neighbor_models[own_index])
    return candidate_sets


def _run_solve(slow_solves: SlowSolves, solve: Callable[..., _Result], *arguments: Any) -> _Result:
    if slow_solves and arguments in slow_solves:
        result: _Result = slow_solves[arguments].result(0)
        return result
    try:
        return solve(*arguments)
    except PendingSolveError as error:
        slow_solves[arguments] = error.result
        raise


def _add_candidates(
    candidate_set: CandidateSet, aggregation: Aggregation, slow_solves: SlowSolves
) -> None:
    entry, total = candidate_set.entry, candidate_set.total
    if total.member_count < count_required_members(entry.member_count):
        return
    head_model = candidate_set.head_model
    # Members that trained from an older model get the head's from here for the next epoch.
    is_stale = head_model is not None and total.base_round != entry.head.round
    update_count = 0 if is_stale else total.update_count
    required_count = count_required_updates(entry, total, candidate_set.absent_provisional_count)
    if total.update is None or update_count < required_count:
        candidate_set.lacks_updates = True
        candidate_set.stall_reason = (
            f"too few updates: {update_count} received, {required_count} required"
        )
        if total.ineligible_count:
            candidate_set.stall_reason += f"; {total.ineligible_count} members lack history"
            # That lasts for days, and a restarted member serves only a version newer than its boot.
            if head_model is not None:
                candidate_set.candidates, candidate_set.is_rollback = [head_model], True
        return
    best_model = total.comparison and total.comparison.best_model
    if best_model and compute_regression(total.comparison) > MAX_LOSS_RATIO:
        candidate_set.candidates, candidate_set.is_rollback = [best_model], True
        candidate_set.has_failed = True
        return
    base_model = head_model or total.base_model
    candidate = _run_solve(slow_solves, aggregation.build_candidate, base_model, total.update)
    if candidate is None:
        candidate_set.stall_reason = "the model's next parameters are not finite"
        candidate_set.has_failed = True
        return
    candidate_set.candidates.append(candidate)
    # Training is deterministic, so a rejected candidate would be rejected for ever.
    if head_model and (retry_count := candidate_set.rejection_count):
        damped = aggregation.build_damped_candidate(head_model, candidate, retry_count)
        candidate_set.candidates.append(damped)


def _add_neighbor_candidates(
    candidate_set: CandidateSet, aggregation: Aggregation, model: bytes, is_young: bool
) -> None:
    """Add the mean of `model` and the cluster's candidate and, if `is_young`, `model` itself.

    Both are encoded again, so no foreign byte is committed. An unusable `model` changes nothing.
    """
    partners = [candidate_set.candidates[0], *[model] * is_young]
    try:
        means = [aggregation.build_damped_candidate(partner, model, 1) for partner in partners]
    except MODEL_ERRORS as error:
        _logger.warning("ignoring a model of another region: %s", describe_error(error))
        return
    candidate_set.candidates += means
    candidate_set.preferred_count = len(means)


@contextmanager
def _contain_errors(candidate_set: CandidateSet) -> Iterator[None]:
    """Let an exception in the model's code cost only this cluster its round."""
    try:
        yield
    except PendingSolveError:
        raise
    except MODEL_ERRORS as error:
        cluster_id = candidate_set.entry.head.cluster_id
        _logger.error("the model failed on cluster %s\n%s", cluster_id, format_traceback(error))
        candidate_set.candidates, candidate_set.has_failed = [], True
        candidate_set.stall_reason = f"the model raised {describe_error(error)}"
