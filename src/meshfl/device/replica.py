"""A device's copy of the epoch log: what it has committed, made durable and serves.

The head advances in memory at once, so that relaying never waits for the disk. Votes, training,
serving and the reported cluster follow `durable`.
"""

from meshfl.clustering.membership import Membership
from meshfl.consensus.acceptor import Acceptor
from meshfl.consensus.quorum import CONFIRMED, EMPTY
from meshfl.protocol.answers import SavedHeads
from meshfl.protocol.effects import DurableState, Port
from meshfl.protocol.history import Commit, Serve
from meshfl.protocol.records import Epoch, Version
from meshfl.protocol.round_messages import HeadRequest, HeadTransfer
from meshfl.protocol.wire import NO_DEVICE
from meshfl.rounds.models import ModelCache


class Replica:
    __slots__ = (
        "_head_requests",
        "_membership",
        "_models",
        "_port",
        "_submitted",
        "acceptor",
        "durable",
        "head_source",
        "is_durable",
        "saved",
        "served_model",
        "serving",
        "version_floor",
    )

    def __init__(
        self, port: Port, state: DurableState, membership: Membership, models: ModelCache
    ) -> None:
        self._port = port
        self._membership = membership
        self._models = models
        self.acceptor = Acceptor(state)
        self.durable = self._submitted = (
            state._replace(cluster_id=None) if state.cluster_id else state
        )
        self.is_durable = True
        self.saved: SavedHeads | None = None
        self.serving: Version | None = None
        self.served_model: bytes | None = None
        # The epoch of the last move or confirmation. Before it, the device may have served any
        # lower version of another cluster or in an earlier boot.
        self.version_floor = 0
        # The neighbor that was asked for a newer head, and the neighbors that wait for one.
        self.head_source = NO_DEVICE
        self._head_requests: dict[int, HeadRequest] = {}

    def commit_epoch(self, epoch: Epoch) -> None:
        if not self.acceptor.learn_epoch(epoch):
            return
        self.saved = None
        self.head_source = NO_DEVICE
        if self._head_requests:
            requests, self._head_requests = self._head_requests, {}
            for neighbor, request in requests.items():
                self.handle_head_request(neighbor, request)
        self._models.retain_heads(epoch)
        if self._membership.apply_rule(epoch):
            self.raise_version_floor()
        if self.acceptor.standing == CONFIRMED or not self.confirm_boot():
            self.persist_state()
        self.request_head_model()

    def confirm_boot(self) -> bool:
        """Become a member if a receipt allows it. The cluster is then fixed for this epoch."""
        if not (self._membership.is_signature_known and self.acceptor.confirm_boot()):
            return False
        self._membership.apply_rule(self.acceptor.head)
        self.version_floor = self.acceptor.head.number
        self.persist_state()
        return True

    def raise_version_floor(self) -> None:
        self.version_floor = self.acceptor.head.number

    def persist_state(self) -> None:
        acceptor, models = self.acceptor, self._models
        head_model = models.models.get(self._get_head_model_hash())
        self._submitted = state = DurableState(
            acceptor.head,
            acceptor.standing == EMPTY,
            acceptor.promised,
            acceptor.accepted_ballot,
            acceptor.accepted,
            self._membership.cluster_id if acceptor.standing == CONFIRMED else None,
            models.pinned if head_model is None else models.pinned | {head_model},
            self.saved,
        )
        self.is_durable = False
        self._port.persist(state)

    def persist_models(self) -> None:
        """Write newly received models. No vote depends on them, so none waits for this write."""
        was_durable = self.is_durable
        self.persist_state()
        self.is_durable = was_durable

    def handle_durable(self, state: DurableState) -> None:
        previous, self.durable = self.durable, state
        self.is_durable = self.is_durable or state is self._submitted
        if state.head is not previous.head or state.cluster_id != previous.cluster_id:
            self._port.record(Commit(state.head.number, state.head.hex_hash, state.cluster_id))
            self.serve_head()

    def serve_head(self) -> bool:
        """Serve the head of the durable cluster if it is newer and present; return whether so."""
        state = self.durable
        if state.cluster_id is None:
            return False
        head = state.head.get_head(state.cluster_id)
        if head.round == 0 or head.version < self.version_floor or head == self.serving:
            return False
        model = self._models.get_model(head.model_hash)
        if model is None:
            return False
        self.serving, self.served_model = head, model
        self._port.record(Serve(head.cluster_id, head.version, head.round, head.model_hash.hex()))
        return True

    def get_missing_model_hash(self) -> bytes | None:
        model_hash = self._get_head_model_hash()
        return model_hash if model_hash and model_hash not in self._models.models else None

    def _get_head_model_hash(self) -> bytes:
        if not self._membership.cluster_mask:
            return b""
        return self.acceptor.head.record.clusters[self._membership.position].head.model_hash

    def request_head_model(self) -> None:
        if model_hash := self.get_missing_model_hash():
            self._models.request_model(model_hash)

    def request_head(self, neighbor: int) -> None:
        self.head_source = neighbor
        record = self.acceptor.head.record
        self._port.send(
            neighbor, HeadRequest(record.number, record.roster_hash, record.partition_hash)
        )

    def handle_head_request(self, neighbor: int, request: HeadRequest) -> None:
        head = self.acceptor.head
        if head.number > request.head_epoch:
            bundle = head.build_bundle(request.roster_hash, request.partition_hash)
            self._port.send(neighbor, HeadTransfer(bundle))
        else:
            self._head_requests[neighbor] = request
