"""The part of a device that starts a task for each wave that reaches it."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from meshfl.archive.restoration import Restorer
from meshfl.archive.wire.messages import Certification
from meshfl.archive.witnesses import route_certification
from meshfl.cluster_trees.delegation_task import DelegationTask
from meshfl.cluster_trees.trees import ClusterTrees
from meshfl.device.chain_peer import ChainPeer
from meshfl.device.proposal_parts import ProposalRelay
from meshfl.device.tasks.base import WaveTask
from meshfl.device.tasks.certification import CertificationTask
from meshfl.device.tasks.choice import ChoiceTask
from meshfl.device.tasks.collect import CollectTask
from meshfl.device.tasks.sweep import create_sweep_task
from meshfl.device.tasks.validation import ValidationTask
from meshfl.device.tasks.voting import CensusTask, ProposeTask, VotingTask
from meshfl.membership.membership import Membership
from meshfl.membership.survey import Surveyor
from meshfl.membership.wire.messages import ChoiceRequest
from meshfl.protocol import round_messages
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.round_messages import Census, Collect, Propose, Request, Validation
from meshfl.protocol.workload import Platform
from meshfl.rounds.member_distances import Distances
from meshfl.rounds.models import ModelCache
from meshfl.rounds.trainer import Trainer
from meshfl.rounds.validation import route_validation


class WaveParticipant(ChainPeer):
    __slots__ = (
        "_cluster_trees",
        "_device_id",
        "_holder_children",
        "_member_counts",
        "_member_distances",
        "_platform",
        "_proposal_relay",
        "_surveyor",
        "_task",
        "membership",
        "models",
        "restorer",
        "stall_reasons",
        "trainer",
    )

    _cluster_trees: ClusterTrees | None
    _device_id: str
    _platform: Platform
    # Set between the first part of a proposal and the last.
    _proposal_relay: ProposalRelay | None
    _surveyor: Surveyor
    # The device's part in the newest wave.
    _task: WaveTask[Any] | None
    # Where the newest collect wave found members, and the validations since then holders.
    _member_counts: dict[tuple[int, int], int]
    _member_distances: dict[int, Distances]
    _holder_children: dict[str, int]
    membership: Membership
    models: ModelCache
    restorer: Restorer
    # From the newest propose wave.
    stall_reasons: dict[int, str]
    trainer: Trainer

    def _handle_census(self, source: int, request: Census) -> None:
        if self.tree.admit_wave(source, request.header):
            request = self.tree.neighbors.forward_path_cost(request)
            task = CensusTask(
                request=request, port=self.port, waves=self.waves, replica=self.replica
            )
            self._start_task(source, task)

    def _handle_collect(self, source: int, request: Collect) -> None:
        if not self.tree.admit_wave(source, request.header):
            return
        self.tree.restore_planned_parent()
        if self._platform.aggregation.has_local_steps:
            self.trainer.stop_waiting()
        substitute = request.substitutes.get(self.membership.cluster_index)
        if substitute and substitute[1]:
            self.models.request_model(substitute[1])
        trees = self._cluster_trees
        create_task = CollectTask if trees is None else trees.create_collect_task
        task = create_task(
            request=request,
            port=self.port,
            waves=self.waves,
            replica=self.replica,
            trainer=self.trainer,
            surveyor=self._surveyor,
            restorer=self.restorer,
            platform=self._platform,
        )
        self._member_counts, self._holder_children = task.member_counts, {}
        self._member_distances = task.distances
        self._start_task(source, task)

    def _handle_choice(self, source: int, request: ChoiceRequest) -> None:
        if self.tree.admit_wave(source, request.header):
            task = ChoiceTask(
                request=request,
                port=self.port,
                waves=self.waves,
                replica=self.replica,
                membership=self.membership,
                is_first_wave=self._task is None,
            )
            self._start_task(source, task)

    def _handle_validation(self, source: int, request: Validation) -> None:
        if not self.tree.admit_wave(source, request.header):
            return
        create_task: Callable[..., ValidationTask] = ValidationTask
        if request.delegations and self._cluster_trees and self._cluster_trees.collect:
            # The task forwards the request itself, with the groups that it adds.
            routes, create_task = (
                [],
                partial(
                    DelegationTask,
                    collect=self._cluster_trees.collect,
                    route_request=self._route_validation,
                ),
            )
        else:
            routes = self._route_validation(request)
        task = create_task(
            request=request,
            port=self.port,
            waves=self.waves,
            replica=self.replica,
            membership=self.membership,
            models=self.models,
            device_id=self._device_id,
            platform=self._platform,
            holder_children=self._holder_children,
        )
        self._start_task(source, task, reversed(routes))

    def _route_validation(self, request: Validation) -> list[tuple[int, Validation]]:
        waves, is_member = self.waves, self.waves.own_domains and self.replica.is_confirmed
        own_index = self.membership.cluster_index if is_member else None
        return list(
            route_validation(
                request,
                waves.children,
                self._member_counts,
                own_index,
                waves.own_domains,
                self._member_distances,
            )
        )

    def _handle_proposal_part(self, source: int, part: round_messages.ProposalPart) -> None:
        if source != self.waves.position.parent:
            if part.is_last:
                self.tree.send_beacon(source)
            return
        relay = self._proposal_relay if part.index else self._create_proposal_relay()
        self._proposal_relay = None if part.is_last else relay
        if relay is not None and relay.add_part(part) and part.is_last:
            self._handle_propose(source, relay.join_parts(), relay)
        elif part.is_last:
            self.waves.release_parent(part.wave_id)

    def _create_proposal_relay(self) -> ProposalRelay:
        return ProposalRelay(self.port, reversed(self.waves.children))

    def _handle_propose(
        self, source: int, request: Propose, relay: ProposalRelay | None = None
    ) -> None:
        if self.tree.admit_wave(source, request.header):
            self.stall_reasons = request.stall_reasons
            if request.marker_list is not None and not self.replica.is_confirmed:
                self.replica.freshness.handle_marker_list(request.marker_list)
            if request.health is not None:
                self.port.record_health(request.health, request.header.head_epoch)
            self.restorer.handle_proposal(
                request.lacking_witnesses, request.witness_filter, request.header.head_epoch
            )
            create_task: Callable[..., ProposeTask] = ProposeTask
            if self.port.has_field_links:
                create_task = create_sweep_task
                if self._cluster_trees is None:
                    self.models.defer_pushes()
                if self.waves.position.is_root:
                    relay = self._create_proposal_relay()
                    relay.split_proposal(request)
            task = create_task(
                request=request, port=self.port, waves=self.waves, replica=self.replica
            )
            self._start_task(source, task, relay=relay)

    def _handle_certification(self, source: int, request: Certification) -> None:
        if not self.tree.admit_wave(source, request.header):
            return
        task = CertificationTask(
            archive=self._platform.archive,
            request=request,
            port=self.port,
            waves=self.waves,
            replica=self.replica,
            models=self.models,
            device_id=self._device_id,
            location=self._platform.location,
        )
        children, header = self.waves.children, request.header
        routes = dict(route_certification(request, children, self._holder_children))
        self._start_task(source, task, routes.items())
        if task.needs_commit_notice():
            notice = round_messages.CommitNotice(header.head_epoch, header.head_hash)
            unrouted = [child for child in children if child not in routes]
            self._commit_relay.forward_notice(notice, unrouted)

    def _handle_commit_notice(self, source: int, notice: round_messages.CommitNotice) -> None:
        if source == self.waves.position.parent:
            self.models.send_deferred_pushes()
            self._commit_relay.forward_notice(notice, list(self.waves.children))
            self.replica.commit_accepted(notice.number, notice.epoch_hash)

    def _start_task(
        self,
        source: int,
        task: WaveTask[Any],
        routes: Iterable[tuple[int, Request]] | None = None,
        relay: ProposalRelay | None = None,
    ) -> None:
        request, models = task.request, self.models
        self._task = task
        models.pushed_mask = 0
        if models.deferred_batches is not None and type(request) is not Propose:
            models.send_deferred_pushes()
        if type(request) is not Certification:
            self._commit_relay.start_wave(is_proposal=type(request) is Propose)
        if models.requests:
            models.repeat_requests()
        self.waves.open_wave(request, task, routes, relay.send_proposal if relay else None)
        self.replica.follow_head(request.header, source)
        if request.header.head_epoch < self.replica.head.number:
            self.tree.announce_head()
        self.replica.freshness.set_deferring(isinstance(task, (VotingTask, ChoiceTask)))
        if not self.replica.is_confirmed:
            self.replica.request_marker(request.header, type(request) is Collect)
        self.waves.own_cluster_mask = self.membership.cluster_mask
        if type(request) is Validation:
            for group in request.groups:
                for model_hash in group.model_hashes:
                    models.request_model(model_hash, base_hash=group.model_hashes[0])
        task.resume()

    def _resume_task(self) -> None:
        if self._task is not None:
            self._task.resume()

    def _continue_catch_up(self) -> None:
        if self._task and self.replica.head.number < self._task.request.header.head_epoch:
            self.replica.request_head(self.waves.position.parent)

    def _handle_hand_over(self, source: int, hand_over: round_messages.HandOver) -> None:
        if self._task is not None and hand_over.wave_id == self.waves.wave_id:
            self._task.add_answer(source, CollectAnswer((hand_over.cluster_sum,)))
