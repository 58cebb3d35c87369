"""The boundary between the field transport and the protocol that carries its records."""

import socket
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from typing import ClassVar, Protocol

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
        self._load_context()
        credentials.renewal_callbacks.append(self._load_context)

    def _load_context(self) -> None:
        self.context = build_context(
            self._credentials, self._protocol_names, is_datagram=self.is_datagram
        )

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
