"""Drives the exchange of signed changes for one boot of a simulated node.

A session begins with the first frame from a boot of the peer, as after a real handshake.
"""

import math
from contextlib import suppress

from meshfl.errors import StorageError
from meshfl.host.host import Host
from meshfl.node.change_log import ChangeLog
from meshfl.node.changes import PolicyChange, list_chain_hashes, sign_change, skip_verification
from meshfl.node.storage.change_store import build_replacement_batch, read_stored_changes
from meshfl.node.transport.change_exchange import ChangeExchange
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES
from meshfl.protocol.policy import Directive
from meshfl.simulator.connections import Connections
from meshfl.simulator.events import Frame
from meshfl.simulator.profiles import RadioProfile
from meshfl.simulator.store import MemoryStore

# The mean size of an ECDSA signature. The simulator pays for it, and verifies none.
SIGNATURE_BYTES = 71


def sign_directive(earlier_changes: list[bytes], directive: Directive) -> bytes:
    parent_hash = list_chain_hashes(earlier_changes)[-1]
    change = PolicyChange(len(earlier_changes), directive, parent_hash=parent_hash)
    return sign_change(change, lambda payload: bytes(SIGNATURE_BYTES))


class SimulatedChanges:
    def __init__(
        self,
        host: Host,
        store: MemoryStore,
        connections: Connections,
        radio: RadioProfile | None,
        now: float,
    ) -> None:
        self._host, self._store, self._connections = host, store, connections
        self._header_bytes = radio.header_bytes if radio else 0
        self._signed_changes: list[bytes] = []
        self._log = ChangeLog(skip_verification, signed_changes=self._signed_changes)
        self._exchange: ChangeExchange[int] = ChangeExchange(self._log, MAX_DATAGRAM_BYTES)
        # By peer node, the boot that its session belongs to.
        self._boot_counts: dict[int, int] = {}
        self.next_deadline = now
        self.add_changes(read_stored_changes(store), now)

    def add_changes(self, signed_changes: list[bytes], now: float) -> None:
        log, self.next_deadline = self._log, now
        for change in filter(None, map(log.add_change, signed_changes)):
            self._host.add_directive(change.sequence, log.directives[change.sequence], now)
            with suppress(StorageError):
                self._store.write_batch(build_replacement_batch(self._store, self._signed_changes))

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
            peer, device = self._connections.peers[target], next(iter(host.specs))
            host.add_wire_bytes(device, len(message) + self._header_bytes)
            route = device, min(peer.devices), len(message)
            for _ in host.link_model.get_delays(*route, True, now) if host.link_model else [0.0]:
                self._connections.send_frame(peer.name, message, time, self._boot_counts[target])
        self.next_deadline = self._exchange.next_deadline
