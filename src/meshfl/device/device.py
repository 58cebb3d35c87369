"""One device: wires its components together and dispatches events to them."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, NamedTuple

from meshfl.clustering.membership import Membership
from meshfl.consensus.confirmation import ReceiptRouter
from meshfl.consensus.promises import merge_votes
from meshfl.device.epoch_builder import EpochBuilder
from meshfl.device.proposer import EpochDriver
from meshfl.device.replica import Replica
from meshfl.device.responder import Responder
from meshfl.device.validation import ValidationDriver
from meshfl.mesh.runner import WaveRunner
from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import Waves
from meshfl.protocol import mesh_messages, messages
from meshfl.protocol.effects import DurableState, Port, SignatureJob
from meshfl.protocol.messages import NO_DEVICE
from meshfl.protocol.records import Epoch
from meshfl.protocol.settings import DeviceSpec, FleetSettings
from meshfl.protocol.workload import Aggregation
from meshfl.rounds.models import ModelCache
from meshfl.rounds.training import decline_offer

# A device that relays for more clusters is among the busiest senders, and does not gossip.
MAX_GOSSIP_RELAY_CLUSTERS = 4


class Platform(NamedTuple):
    """Constants that are the same for all devices of a node."""

    settings: FleetSettings
    aggregation: Aggregation
    failure_domain: int
    hop_seconds: float


class Device:
    __slots__ = (
        "aggregation",
        "device_id",
        "failure_domain",
        "membership",
        "min_hop_seconds",
        "models",
        "port",
        "proposer",
        "receipts",
        "replica",
        "responder",
        "settings",
        "tree",
        "waves",
    )

    def __init__(
        self, spec: DeviceSpec, platform: Platform, port: Port, state: DurableState, boot_nonce: int
    ) -> None:
        self.device_id = spec.device_id
        self.settings, self.aggregation, self.failure_domain, self.min_hop_seconds = platform
        self.port = port
        self.responder = Responder(self)
        self.waves = Waves(port, platform.hop_seconds)
        self.tree = Tree(port, self.waves, self, spec, boot_nonce)
        self.receipts = ReceiptRouter(spec.neighbors, boot_nonce)
        self.membership = Membership(state.cluster_id)
        self.models = ModelCache(port, self.waves, state.models)
        self.replica = Replica(
            port, state, self.membership, self.models, self.receipts, self.responder.resume
        )
        self.proposer: EpochDriver | None = None

    def start(self, neighbors: Iterable[int]) -> None:
        """Start with the links to `neighbors` up."""
        self.tree.start(neighbors)
        self.refresh_signature()

    def receive_message(self, source: int, message: messages.Message) -> None:
        if source in self.tree.links:
            _HANDLERS[type(message)](self, source, message)
        elif type(message) is messages.LinkUp:
            self._handle_link_up(source, message)

    def handle_durable(self, state: DurableState) -> None:
        self.replica.handle_durable(state)

    def handle_storage_failure(self) -> None:
        self.responder.resume()

    def refresh_signature(self) -> None:
        self.port.compute(SignatureJob(), self._handle_own_signature)

    def get_gossip_peers(self) -> list[int]:
        if self._is_busy_relay():
            return []
        links = self.tree.links
        return [peer for peer in self.membership.get_edges(self.get_head())[2] if peer in links]

    def get_head(self) -> Epoch:
        return self.replica.head

    def handle_parent_change(self) -> None:
        self.models.repeat_requests()
        self.responder.continue_catch_up()

    def start_proposing(self) -> None:
        self.proposer = self._build_proposer()
        self.proposer.start()

    def stop_proposing(self) -> None:
        assert self.proposer is not None
        self.proposer.runner.cancel_steps()
        self.proposer = None

    def _build_proposer(self) -> EpochDriver:
        port, settings, waves = self.port, self.settings, self.waves
        start_wave = partial(self.responder.handle_request, NO_DEVICE)
        runner = WaveRunner(port, self.tree, waves, self.get_head, start_wave, self.min_hop_seconds)
        validation = ValidationDriver(
            port,
            waves,
            runner,
            self.models,
            self.aggregation,
            settings.exchange_interval_rounds,
            self.get_head,
        )
        builder = EpochBuilder(settings.eviction_timeout_seconds, port.get_time)
        return EpochDriver(
            port,
            self.replica,
            self.tree,
            waves,
            runner,
            settings.round_interval_seconds,
            validation,
            builder,
            self.receipts.draw_nonce,
            lambda: merge_votes(votes for _, votes in self.responder.accumulator.vote_parts),
        )

    def _is_busy_relay(self) -> bool:
        return self.waves.measure_subtree()[2].bit_count() > MAX_GOSSIP_RELAY_CLUSTERS

    def _handle_own_signature(self, signature: bytes | None) -> None:
        membership = self.membership
        if membership.is_signature_known and signature == membership.signature:
            return
        membership.set_signature(signature)
        if signature is not None:
            self.port.multicast(self.tree.list_session_links(), messages.Signature(signature))
        if not self.replica.is_confirmed:
            membership.apply_rule(self.get_head())
            self.replica.confirm_boot()
        self.responder.resume()

    def _handle_link_up(self, neighbor: int, _: messages.LinkUp) -> None:
        self.tree.handle_link_up(neighbor)
        if self.membership.signature is not None:
            self.port.send(neighbor, messages.Signature(self.membership.signature))

    def _handle_link_down(self, neighbor: int, _: messages.LinkDown) -> None:
        if neighbor == self.replica.head_source:
            self.replica.head_source = NO_DEVICE
        self.tree.handle_link_down(neighbor)
        if self.responder.training is not None:
            self.responder.training.stop_waiting(neighbor)

    def _handle_beacon(self, source: int, beacon: messages.Beacon) -> None:
        self.tree.handle_beacon(source, beacon)
        replica = self.replica
        if beacon.head_epoch > replica.head.number and replica.head_source == NO_DEVICE:
            replica.request_head(source)

    def _handle_head_transfer(self, source: int, transfer: messages.HeadTransfer) -> None:
        self.replica.handle_head_transfer(transfer)
        if source != self.waves.parent and (model_hash := self.replica.get_missing_model_hash()):
            # The parent, if there is one, may be as far behind as this device was.
            self.port.send(source, messages.ModelRequest(model_hash))
        self.responder.continue_catch_up()

    def _handle_model_transfer(self, _: int, transfer: messages.ModelTransfer) -> None:
        was_requested = bool(self.models.requests)
        self.models.handle_transfer(transfer)
        if self.replica.serve_head():
            self.replica.persist_state()
        if was_requested:
            self.responder.resume()

    def _handle_model_missing(self, _: int, missing: messages.ModelMissing) -> None:
        self.models.handle_missing(missing)
        self.responder.resume()

    def _handle_gossip(self, source: int, gossip: messages.Gossip) -> None:
        if self.responder.training is not None and not (gossip.is_offer and self._is_busy_relay()):
            self.responder.training.handle_gossip(source, gossip)
        elif gossip.is_offer:
            decline_offer(self.port, source, gossip)


def _handle_request(device: Device, source: int, request: messages.Request) -> None:
    device.responder.handle_request(source, request)


_HANDLERS: dict[type, Callable[[Device, int, Any], None]] = {
    messages.LinkUp: Device._handle_link_up,
    messages.LinkDown: Device._handle_link_down,
    messages.Beacon: Device._handle_beacon,
    mesh_messages.ReparentRequest: lambda device, source, _: device.tree.handle_reparent_request(
        source
    ),
    mesh_messages.PathRequest: lambda device, *args: device.tree.handle_path_request(*args),
    mesh_messages.PathReply: lambda device, *args: device.tree.handle_path_reply(*args),
    mesh_messages.RootTransfer: lambda device, *args: device.tree.handle_root_transfer(*args),
    messages.Signature: lambda device, source, message: device.membership.set_neighbor_signature(
        source, message.signature
    ),
    messages.Census: _handle_request,
    messages.Collect: _handle_request,
    messages.Trial: _handle_request,
    messages.Propose: _handle_request,
    messages.Flush: lambda device, source, flush: device.tree.handle_flush(source, flush),
    messages.Reply: lambda device, source, reply: device.waves.handle_reply(source, reply),
    messages.Receipt: lambda device, _, receipt: device.replica.handle_receipt(
        receipt, device.tree.list_session_links()
    ),
    messages.HeadRequest: lambda device, source, request: device.replica.handle_head_request(
        source, request
    ),
    messages.HeadTransfer: Device._handle_head_transfer,
    messages.ModelRequest: lambda device, source, request: device.models.request_model(
        request.model_hash, source
    ),
    messages.ModelTransfer: Device._handle_model_transfer,
    messages.ModelMissing: Device._handle_model_missing,
    messages.Wake: lambda device, *_: device.waves.wake_root(),
    messages.Gossip: Device._handle_gossip,
}
