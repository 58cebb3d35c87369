"""The boundary between the field transport and the protocol that carries its records."""

import socket
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Sequence
from typing import ClassVar, Protocol

from OpenSSL import SSL

from meshfl.node.addresses import Address
from meshfl.node.credentials import Credentials, NodeCertificate
from meshfl.node.transport.dialing import Resolver
from meshfl.node.transport.secure_channel import SecureChannel, build_context

# As long as the link layer's attempts last; an answer may wait for seconds in a radio's queue.
HANDSHAKE_TIMEOUT_SECONDS = 30.0
# Handshakes of unauthenticated hosts, at about 100 kB each.
MAX_ACCEPTED_HANDSHAKE_COUNT = 32
IPV4_HEADER_BYTES = 20
IPV6_HEADER_BYTES = 40


class Session(ABC):
    # Set when the handshake completes.
    certificate: NodeCertificate

    def __init__(self, channel: SecureChannel, dialed_name: str | None) -> None:
        self.channel = channel
        # None on an accepted session.
        self.dialed_name = dialed_name
        self.is_established = False

    def advance_handshake(self, data: bytes = b"") -> None:
        if self.channel.advance_handshake(data):
            self.certificate = self.channel.read_peer_certificate()
            self.is_established = True

    @abstractmethod
    def get_remote_host(self) -> str:
        """Return the peer's IP address."""

    @abstractmethod
    def send_record(self, record: bytes) -> None:
        """Send `record` in one packet, without any guarantee of delivery."""

    @abstractmethod
    def close(self) -> None: ...


class SessionListener(Protocol):
    def admit_session(self, session: Session) -> None:
        """Called when the peer is authenticated."""

    def receive_record(self, session: Session, record: bytes) -> None: ...

    def remove_session(self, session: Session) -> None:
        """Called at least once for a session that has ended, admitted or not."""

    def redial_peer(self, session: Session, lost_record: bytes) -> None:
        """The peer claims, without proof, that it does not know `session`."""

    def record_refusal(self, reason: str) -> None: ...

    def count_packet(self, payload_bytes: int) -> None:
        """Count a packet that carries no record. `payload_bytes` excludes only the IP header."""


class Carrier(ABC):
    is_datagram: ClassVar[bool]
    # What a record's packet adds to it, without the IP header.
    packet_overhead_bytes: ClassVar[int]

    def __init__(
        self, credentials: Credentials, protocol_names: Sequence[bytes], listener: SessionListener
    ) -> None:
        self.listener = listener
        self._resolver = Resolver()
        self._credentials, self._protocol_names = credentials, protocol_names
        # By whether the context accepts expired peers.
        self._contexts: dict[bool, SSL.Context] = {}
        # The hosts whose next accepted handshake gets that context.
        self._failed_hosts: deque[str] = deque(maxlen=MAX_ACCEPTED_HANDSHAKE_COUNT)
        self._load_context()
        credentials.renewal_callbacks.append(self._load_context)

    def record_failed_handshake(self, host: str) -> None:
        """`host` has dialed, and may have an expired certificate or have missed a rotation."""
        self._failed_hosts.append(host)

    def select_context(self, dialing_host: str | None) -> SSL.Context:
        """Let a dialer's retry complete, so that the transport can name the peer that it refuses.

        Only this handshake carries the endorsements. `dialing_host` is None if this node dials.
        """
        if is_retry := dialing_host in self._failed_hosts:
            assert dialing_host is not None
            self._failed_hosts.remove(dialing_host)
        if is_retry not in self._contexts:
            self._contexts[is_retry] = build_context(
                self._credentials,
                self._protocol_names,
                is_datagram=self.is_datagram,
                accepts_expired_peers=is_retry,
            )
        return self._contexts[is_retry]

    def _load_context(self) -> None:
        self._contexts.clear()
        self.select_context(None)

    @abstractmethod
    async def start(self, listening_socket: socket.socket) -> None: ...

    @abstractmethod
    def close(self) -> None: ...

    @abstractmethod
    async def dial_peer(self, name: str, address: Address, is_needed: Callable[[], bool]) -> None:
        """Run one handshake. While not `is_needed()`, a silent peer may be sent nothing more.

        It tries every IP address of `address`. The caller applies HANDSHAKE_TIMEOUT_SECONDS, and
        handles OSError.
        """
