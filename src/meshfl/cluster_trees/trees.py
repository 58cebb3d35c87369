"""Connects a device's relays in the trees per cluster with its waves on the shared tree."""

from collections.abc import Container, Mapping, Sequence
from typing import Any, NamedTuple

from meshfl.cluster_trees.collect_task import ClusterCollectTask
from meshfl.cluster_trees.delegation_task import DelegationTask
from meshfl.cluster_trees.models import ClusterModelCache
from meshfl.cluster_trees.relay import ClusterRelay
from meshfl.cluster_trees.validation_driver import ClusterValidationDriver
from meshfl.cluster_trees.wire.messages import (
    ClusterJoin,
    ClusterMessage,
    ClusterModelRequest,
    Retain,
    SumReply,
    SumRequest,
)
from meshfl.device.aggregation import SharedTreePaths, ValidationRoutes
from meshfl.device.tasks.validation import ValidationTask
from meshfl.device.wave_participant import WaveParticipant
from meshfl.mesh.waves import Waves
from meshfl.protocol.durable import DurableState
from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import Validation
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.workload import Platform
from meshfl.rounds.models import ModelRoute
from meshfl.rounds.sums import compact_sum, merge_sums
from meshfl.rounds.wire.reports import ClusterSum

# A tick covers a handshake and a round trip.
TICK_REPAIR_COUNT = 2
# Stream links report failures themselves, so there a timeout should outlast a busy host's delays.
MIN_TICK_SECONDS = 0.5


class _Route(NamedTuple):
    cluster_mask: int


class ClusterTrees:
    """Implements device.aggregation.AggregationPaths, RelayContext, ModelRoutes and Relays."""

    __slots__ = ("_links", "_platform", "_port", "_relays", "_spec", "_waves", "collect", "models")

    def __init__(
        self,
        spec: DeviceSpec,
        platform: Platform,
        port: Port,
        waves: Waves,
        links: Container[int],
        state: DurableState,
    ) -> None:
        self._spec = spec
        self._platform = platform
        self._port = port
        self._waves = waves
        self._links = links
        self._relays: dict[int, ClusterRelay] = {}
        self.models = ClusterModelCache(port, waves.position, state, self)
        # The device's part in the newest collect wave.
        self.collect: ClusterCollectTask | None = None

    def create_collect_task(self, *fields: Any) -> ClusterCollectTask:
        """`fields` are those of WaveTask."""
        routes = {} if self.collect is None else self.collect.planned_routes
        self.collect = ClusterCollectTask(*fields, relays=self, planned_routes=routes)
        self.collect.get_training()
        return self.collect

    def create_validation_task(
        self, request: Validation, participant: WaveParticipant
    ) -> tuple[ValidationTask, ValidationRoutes]:
        if not (request.delegations and self.collect):
            return SharedTreePaths.create_validation_task(request, participant)
        # The task forwards the request itself, with the groups that it adds.
        fields = request, participant, self._waves, participant.replica
        return DelegationTask(*fields, collect=self.collect), ()

    def create_validation_driver(self, *arguments: Any) -> ClusterValidationDriver:
        return ClusterValidationDriver(lambda: self.collect, *arguments)

    def handle_field_proposal(self) -> None:
        """Push the models at once, since their paths differ from that of the proposal."""

    def handle_message(self, source: int, message: ClusterMessage) -> None:
        match message:
            case ClusterJoin():
                self._get_relay(message.cluster_index).handle_join(source, message)
            case SumRequest():
                self._get_relay(message.cluster_index).handle_request(source, message)
            case SumReply():
                self._get_relay(message.cluster_index).handle_reply(source, message)
            case ClusterModelRequest():
                self.models.handle_request(source, message)
            case Retain() if (
                self.collect and self.collect.request.header.wave_id == message.wave_id
            ):
                self.collect.retain_sums(message.cluster_mask)

    def remove_link(self, neighbor: int) -> None:
        for relay in list(self._relays.values()):
            relay.remove_link(neighbor)

    def open_wave(self) -> None:
        task, own_mask = self.collect, self._waves.own_cluster_mask
        assert task is not None
        for index, relay in list(self._relays.items()):
            relay.close_wave()
            if relay.is_idle():
                del self._relays[index]
        own_index = own_mask.bit_length() - 1
        if own_mask and own_index not in self._relays:
            self._relays[own_index] = ClusterRelay(self._port, self, own_index)
        if not task.request.uses_cluster_trees:
            task.planned_routes = {}
            # In a partition's first round, the handshakes would delay the first models.
            if own_mask and not task.request.needs_edges:
                self._relays[own_index].join_tree()
            return
        if own_mask:
            task.diverted_counts[own_index] = 0
        if self._waves.position.is_root:
            indexes = task.planned_routes.keys() - task.request.substitutes
            task.retain_sums(sum(1 << index for index in indexes))
        for index in self._relays:
            self._open_relay(index, is_member=index == own_index)

    def add_own_sum(self, own_sum: ClusterSum) -> None:
        self._get_relay(own_sum.cluster_index).add_own_sum(own_sum)

    def end_training(self) -> None:
        for relay in self._relays.values():
            relay.end_training()

    def list_parents(self, cluster_index: int) -> list[int]:
        """No hint names a device without hints, so its shared parent closes no cycle."""
        uplinks = self._spec.list_cluster_uplinks(cluster_index) or (self._waves.position.parent,)
        return [uplink for uplink in uplinks if uplink in self._links]

    def is_relay(self, cluster_index: int) -> bool:
        """Return whether the newest collect wave used this device in the cluster's tree."""
        return cluster_index in self._relays and self._relays[cluster_index].wave_id != 0

    def get_tick_seconds(self) -> float:
        return max(MIN_TICK_SECONDS, TICK_REPAIR_COUNT * self._waves.get_repair_seconds())

    def is_training(self, wave_id: int) -> bool:
        return self._waves.wave_id == wave_id and self._waves.is_own_answer_pending

    def build_sum(self, parts: Sequence[ClusterSum]) -> ClusterSum:
        aggregation = self._platform.aggregation
        total = parts[0] if len(parts) == 1 else merge_sums(parts, aggregation)
        return compact_sum(total, aggregation) if self._port.has_field_links else total

    def update_hub(self, cluster_index: int, parts: Sequence[ClusterSum], is_waiting: bool) -> None:
        task, waves = self.collect, self._waves
        if task is not None and task.request.header.wave_id == waves.wave_id:
            if parts:
                task.get_training().sums.setdefault(cluster_index, []).extend(parts)
            if parts or is_waiting:
                waves.defer_reply(cluster_index)
            if not is_waiting:
                waves.end_deferral(cluster_index)

    def list_model_routes(self) -> Mapping[int, ModelRoute]:
        """A model goes to the neighbors that sent its sums, and to subtrees that did not answer."""
        task, children = self.collect, self._waves.children
        if task is None or not task.request.uses_cluster_trees:
            return children
        masks = {child: subtree.cluster_mask for child, subtree in children.items()}
        for child, index, _ in task.get_training().child_counts:
            if child in masks:
                masks[child] &= ~(1 << index)
        senders = [(child, i) for i, relay in self._relays.items() for child in relay.children]
        senders += [(child, index) for index, child in task.retaining_children.items()]
        for child, index in (*senders, *task.update_counts):
            masks[child] = masks.get(child, 0) | 1 << index
        return {child: _Route(mask) for child, mask in masks.items()}

    def _get_relay(self, cluster_index: int) -> ClusterRelay:
        if cluster_index not in self._relays:
            self._relays[cluster_index] = ClusterRelay(self._port, self, cluster_index)
            self._open_relay(cluster_index, is_member=False)
        return self._relays[cluster_index]

    def _open_relay(self, cluster_index: int, *, is_member: bool) -> None:
        if (task := self.collect) is not None and task.request.uses_cluster_trees:
            entries = task.replica.head.record.clusters[cluster_index : cluster_index + 1]
            member_count = sum(entry.member_count for entry in entries)
            wave_id = task.request.header.wave_id
            self._relays[cluster_index].open_wave(wave_id, member_count, is_member=is_member)
