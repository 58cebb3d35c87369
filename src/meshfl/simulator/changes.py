"""Drives the exchange of signed changes for one boot of a simulated node."""

import math
from abc import ABC, abstractmethod
from contextlib import suppress

from meshfl.errors import StorageError
from meshfl.host.host import Host
from meshfl.node.change_log import NO_NODE, ChangeLog
from meshfl.node.changes import PolicyChange, RevocationSet, skip_verification
from meshfl.node.storage.change_store import build_replacement_batch, read_stored_changes
from meshfl.node.transport.change_exchange import ChangeExchange
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES
from meshfl.protocol.index_gaps import decode_set
from meshfl.simulator.connections import Connections
from meshfl.simulator.events import Frame, PostChanges
from meshfl.simulator.store import MemoryStore


class NodeChanges(ABC):
    """Stores the changes that a node has, and applies them to its host."""

    def __init__(
        self, host: Host, store: MemoryStore, connections: Connections, now: float
    ) -> None:
        self.signed_changes: list[bytes] = []
        self.next_deadline = now
        self._host, self._store, self._connections = host, store, connections
        self._log = ChangeLog(skip_verification, NO_NODE, self.signed_changes)
        self.add_changes(read_stored_changes(store), now)

    def add_changes(self, signed_changes: list[bytes], now: float) -> None:
        log, self.next_deadline = self._log, now
        changes = list(filter(None, map(log.add_change, signed_changes)))
        for change in changes:
            if isinstance(change, PolicyChange):
                self._host.changes.add_directive(
                    change.sequence, log.directives[change.sequence], now
                )
            for index in decode_set(change.devices) if isinstance(change, RevocationSet) else ():
                self._host.changes.remove_device(index, now)
        if changes:
            self.request_roster_update(now)
            with suppress(StorageError):
                self._store.write_batch(build_replacement_batch(self._store, self.signed_changes))

    def request_roster_update(self, now: float) -> None:
        self._host.changes.request_roster_update(self._log.incarnations, now)

    @abstractmethod
    def post_changes(self, post: PostChanges, now: float) -> None: ...

    @abstractmethod
    def send_messages(self, now: float, time: float) -> None:
        """Call this in every slice, and at `next_deadline`."""


class StreamChanges(NodeChanges):
    """A session begins with the first frame from a boot of the peer, as after a real handshake."""

    def __init__(
        self, host: Host, store: MemoryStore, connections: Connections, now: float
    ) -> None:
        super().__init__(host, store, connections, now)
        self._exchange: ChangeExchange[int] = ChangeExchange(self._log, MAX_DATAGRAM_BYTES)
        # By peer node, the boot that its session belongs to.
        self._boot_counts: dict[int, int] = {}

    def post_changes(self, post: PostChanges, now: float) -> None:
        self.add_changes(post.signed_changes, now)

    def receive_frame(self, source: int, frame: Frame, now: float) -> None:
        """Call this for the host's frames too."""
        if self._boot_counts.get(source) != frame.boot_count:
            self._boot_counts[source], self.next_deadline = frame.boot_count, now
            self._exchange.remove_peer(source)
            self._exchange.add_peer(source)
        if frame.target_boot_count == self._connections.boot_count:
            self.add_changes(self._exchange.receive_message(source, frame.data), now)
        elif self.next_deadline < math.inf and self._exchange.reset_backoff(source, now):
            self.next_deadline = now

    def send_messages(self, now: float, time: float) -> None:
        if now < self.next_deadline:
            return
        host = self._host
        for target, message in self._exchange.take_messages(now):
            if not host.specs:
                # All devices of the node are revoked, and a real one would have exited.
                continue
            peer, device = self._connections.peers[target], next(iter(host.specs))
            host.add_wire_bytes(device, len(message))
            route = device, min(peer.devices), len(message)
            for _ in host.link_model.get_delays(*route, True, now) if host.link_model else [0.0]:
                self._connections.send_frame(peer.name, message, time, self._boot_counts[target])
        self.next_deadline = self._exchange.next_deadline
