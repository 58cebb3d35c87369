"""A device's part in each wave.

A request passes through three stages: fetching the head and models that it names; applying it
(promise, accept or store); and waiting for the write and for computations. `resume` re-evaluates
them after every event that can end one. The device's own answer is built when the reply leaves, and
holds only what is durable by then.
"""

from __future__ import annotations

from collections.abc import Sequence
from functools import partial
from typing import TYPE_CHECKING

from meshfl.clustering.coarsening import summarize_signature
from meshfl.device.merging import Accumulator
from meshfl.protocol import history
from meshfl.protocol.answers import Answer, ClusterSum, Findings, TrialResult, Witness
from meshfl.protocol.effects import ScoreJob
from meshfl.protocol.records import Epoch
from meshfl.protocol.round_messages import Collect, Propose, Request, Trial
from meshfl.rounds.training import TrainingRound
from meshfl.rounds.trial import route_trial

if TYPE_CHECKING:
    from meshfl.device.device import Device

# A large subtree forwards its votes in batches. The root then has a majority before the deepest
# devices answer, and the last reply is small.
VOTE_BATCH_COUNT = 6
MIN_VOTE_BATCH = 500
# Progress of the device's own answer to the current request.
_CATCHING_UP, _WAITING, _READY, _REFUSED, _ANSWERED = range(5)


class Responder:
    __slots__ = (
        "_device",
        "_is_scoring",
        "_losses",
        "_member_counts",
        "_request",
        "_stage",
        "accumulator",
        "training",
    )

    def __init__(self, device: Device) -> None:
        self._device = device
        self._request: Request | None = None
        self._stage = _ANSWERED
        self.accumulator = Accumulator()
        # By child and cluster position, from the last collect wave; they route the trials.
        self._member_counts: dict[tuple[int, int], int] = {}
        self.training: TrainingRound | None = None
        self._is_scoring = False
        self._losses: tuple[float, ...] | None = None

    def handle_request(self, source: int, request: Request) -> None:
        device = self._device
        header = request.header
        if not device.tree.admit_wave(source, header):
            return
        self._request, self._stage = request, _CATCHING_UP
        self.accumulator = Accumulator()
        device.models.pushed_mask = 0
        if device.models.requests:
            device.models.repeat_requests()
        if type(request) is Trial:
            self._forward_trial(request)
        else:
            device.waves.open_wave(request, self)
            if type(request) is Collect:
                self._member_counts = {}
                if self.training is not None:
                    self.training.stop_waiting()
        device.replica.follow_head(header.head_epoch, header.head_hash, source)
        self.resume()

    def resume(self) -> None:
        request, device = self._request, self._device
        device.waves.own_cluster_mask = device.membership.cluster_mask
        device.waves.own_domains = (
            () if device.port.is_storage_failing() else (device.failure_domain,)
        )
        if self._stage > _WAITING or request is None:
            return
        replica = device.replica
        head = replica.head
        if self._stage == _CATCHING_UP:
            if head.number < request.header.head_epoch:
                return
            if type(request) is Trial and self._is_fetching(request):
                return
            self._stage = _WAITING
            self._apply_request(request)
        vote = None if type(request) is Trial else replica.vote
        if head.hash != request.header.head_hash or (vote is not None and not vote.is_granted):
            self._stage = _REFUSED
        else:
            if replica.is_durable if type(request) is Trial else vote is not None:
                if not self._advance_computations(request, head):
                    return
            elif not device.port.is_storage_failing():
                return
            self._stage = _READY
        device.waves.finish_own_answer()

    def add_answer(self, child: int, answer: Answer) -> None:
        self.accumulator.add_answer(child, answer)
        for cluster_sum in answer.sums:
            key = child, cluster_sum.position
            self._member_counts[key] = self._member_counts.get(key, 0) + cluster_sum.member_count

    def take_partial_answers(
        self, last: Answer, is_only_pending_child: bool, subtree_size: int
    ) -> Sequence[Answer]:
        sums = self._take_early_answers(last) if is_only_pending_child and last.sums else ()
        votes = self._take_votes(max(MIN_VOTE_BATCH, subtree_size // VOTE_BATCH_COUNT))
        return (*sums, votes) if votes else sums

    def take_final_answers(self) -> Sequence[Answer]:
        return (*self._take_early_answers(None), self.take_answer())

    def _take_early_answers(self, last: Answer | None) -> Sequence[Answer]:
        """Return one answer per finished cluster sum, in ascending position."""
        device = self._device
        if type(self._request) is not Collect or not device.settings.pipelined_waves:
            return ()
        self._add_own_answer()
        accumulator = self.accumulator
        if last is None:
            if len(accumulator.sums) < 2:
                return ()
            positions = sorted(accumulator.sums)[:-1]
        else:
            limit = last.sums[-1].position
            positions = [position for position in sorted(accumulator.sums) if position <= limit]
        return [Answer((accumulator.take_sum(p, device.aggregation),)) for p in positions]

    def _take_votes(self, min_count: int) -> Answer | None:
        accumulator, request = self.accumulator, self._request
        if accumulator.vote_count < min_count or (
            type(request) is Collect and request.needs_summary
        ):
            return None
        sums, accumulator.sums = accumulator.sums, {}
        answer = self._take_accumulated()
        self.accumulator.sums = sums
        return answer

    def take_answer(self) -> Answer:
        self._add_own_answer()
        return self._take_accumulated()

    def _take_accumulated(self) -> Answer:
        device = self._device
        accumulator, self.accumulator = self.accumulator, Accumulator()
        is_collect = type(self._request) is Collect
        votes = device.replica.merge_votes(accumulator.vote_parts, accumulator.own_vote, is_collect)
        return accumulator.build_answer(device.aggregation, votes)

    def continue_catch_up(self) -> None:
        if self._stage == _CATCHING_UP:
            self._device.replica.request_head(self._device.waves.parent)

    def _forward_trial(self, trial: Trial) -> None:
        device = self._device
        can_store = not device.port.is_storage_failing()
        is_member = can_store and device.replica.is_confirmed
        routes = route_trial(
            trial,
            device.waves.children,
            self._member_counts,
            device.membership.cluster_index if is_member else None,
            device.waves.own_domains,
        )
        device.waves.open_wave(trial, self, reversed(list(routes)))
        for group in trial.groups:
            for model_hash in group.model_hashes:
                device.models.request_model(model_hash)

    def _is_fetching(self, trial: Trial) -> bool:
        requests = self._device.models.requests
        return any(key in requests for group in trial.groups for key in group.model_hashes)

    def _apply_request(self, request: Request) -> None:
        replica, header = self._device.replica, request.header
        if type(request) is Propose:
            replica.accept(header.head_epoch, request.ballot, request.bundle)
        elif type(request) is Collect:
            replica.prepare(header.head_epoch, request.ballot)
        elif type(request) is Trial:
            self._pin_and_score(request)
            replica.persist_state()
        else:
            replica.poll(header.head_epoch)
        if header.saved is not None and replica.head.hash == header.head_hash:
            replica.set_saved(header.saved)

    def _pin_and_score(self, trial: Trial) -> None:
        device = self._device
        self._is_scoring, self._losses = False, None
        is_member = device.replica.is_confirmed
        for group in trial.groups:
            device.models.pin_models(group.model_hashes)
            is_drawn = group.score_stride and not hash((device.port.index, 0)) % group.score_stride
            if is_drawn and is_member and group.position == device.membership.cluster_index:
                models = tuple(filter(None, map(device.models.get_model, group.model_hashes)))
                self._is_scoring = len(models) == len(group.model_hashes)
                if self._is_scoring:
                    device.port.compute(ScoreJob(models), partial(self._handle_losses, trial))

    def _handle_losses(self, trial: Trial, losses: tuple[float, ...] | None) -> None:
        if trial is self._request:
            self._is_scoring, self._losses = False, losses
            self.resume()

    def _advance_computations(self, request: Request, head: Epoch) -> bool:
        """Start the round if it is due. Return whether all computations for `request` are done."""
        if type(request) is not Collect:
            return type(request) is not Trial or not self._is_scoring
        device = self._device
        cluster_id = device.replica.durable.cluster_id
        if cluster_id is None:
            return device.membership.is_signature_known or not request.needs_summary
        if self.training is None or self.training.epoch != head.number:
            self.start_training(head, cluster_id)
            return False
        return self.training.is_finished

    def start_training(self, epoch: Epoch, cluster_id: str) -> None:
        """Train from the head's model or, if that is unreachable, from the newest one here."""
        device = self._device
        head = epoch.get_head(cluster_id)
        base_round, base_model = head.round, device.models.get_model(head.model_hash)
        if base_model is None:
            if head.model_hash in device.models.requests:
                return
            base_round, serving = -1, device.replica.serving
            if serving is not None and serving.cluster_id == cluster_id:
                base_round, base_model = serving.round, device.replica.served_model
        if self.training is not None:
            self.training.abandon_round()
        device.port.record(history.Train(epoch.number, cluster_id))
        self.training = TrainingRound(
            device.port,
            device.aggregation,
            epoch.number,
            epoch.cluster_indexes[cluster_id],
            head.round + 1,
            base_round,
            base_model,
            epoch.record.clusters[epoch.cluster_indexes[cluster_id]].member_count,
            device.settings.gossip_steps,
            device.get_gossip_peers,
            self.resume,
        )

    def _add_own_answer(self) -> None:
        request, stage = self._request, self._stage
        if stage == _ANSWERED or request is None:
            return
        self._stage = _ANSWERED
        replica, accumulator = self._device.replica, self.accumulator
        if stage == _CATCHING_UP:
            return
        is_current = replica.head.hash == request.header.head_hash
        if type(request) is Trial:
            if is_current and replica.durable.head is replica.head:
                accumulator.findings += (Findings(trials=self._build_trial_results(request)),)
            return
        vote = accumulator.own_vote = replica.vote
        if type(request) is Collect and is_current and vote is not None and vote.is_granted:
            self._add_collect_answer(request, replica.head)

    def _add_collect_answer(self, request: Collect, head: Epoch) -> None:
        device = self._device
        accumulator = self.accumulator
        membership = device.membership
        accumulator.add_domains((device.failure_domain,))
        totals = {}
        if device.replica.durable.cluster_id is not None:
            accumulator.add_sum(self._build_own_sum(request, head))
            if request.needs_edges or membership.has_joined:
                cut_weight, volume, _ = membership.get_edges(head)
                totals[membership.cluster_index] = (int(membership.has_joined), cut_weight, volume)
        summary = None
        if request.needs_summary:
            membership.is_refreshed = False
            summary = summarize_signature(membership.signature) if membership.signature else None
        if totals or summary or membership.is_outlier or membership.is_refreshed:
            counts = int(membership.is_outlier), int(membership.is_refreshed)
            accumulator.findings += (Findings(*counts, totals or None, summary),)

    def _build_own_sum(self, request: Collect, head: Epoch) -> ClusterSum:
        position = self._device.membership.cluster_index
        training = self.training
        if training is None or training.epoch != head.number or not training.is_finished:
            return ClusterSum(position, 1, -1, None)
        training.is_submitted = True
        base_model = training.base_model if request.missing_mask >> position & 1 else None
        return ClusterSum(position, 1, training.base_round, training.update, base_model)

    def _build_trial_results(self, trial: Trial) -> tuple[TrialResult, ...]:
        device = self._device
        durable = device.replica.durable
        stored = {model.hash for model in durable.models}
        results = []
        for group in trial.groups:
            if stored.issuperset(group.model_hashes):
                is_member = (
                    durable.head.cluster_indexes.get(durable.cluster_id or "") == group.position
                )
                losses = self._losses or () if is_member else ()
                witness = Witness(device.device_id, device.failure_domain, is_member)
                results.append(TrialResult(group.position, (witness,), int(bool(losses)), losses))
        return tuple(results)
