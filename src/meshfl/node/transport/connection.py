"""Length-prefixed frames on one mutually authenticated TLS connection."""

import asyncio
import math
import socket
import struct
from collections.abc import Iterator
from enum import IntEnum
from time import monotonic
from typing import Protocol, cast

from meshfl.errors import ProtocolError
from meshfl.node.credentials import NodeCertificate, parse_certificate
from meshfl.node.transport.peer_timeout import PeerTimeout
from meshfl.protocol.frames import MAX_FRAME_BYTES, MAX_MESSAGE_BYTES, is_fragment

FRAMING_VERSION = 1
# Framing version, frame kind, payload length.
HEADER = struct.Struct(">BBI")
# A peer that stays this far behind for this long loses the connection, and catches up on the next
# one. With large models, the many device links to one peer can exceed the limit at once.
MAX_SEND_BUFFER_BYTES = max(64 << 20, 2 * MAX_FRAME_BYTES)
DRAIN_TIMEOUT_SECONDS = 60.0
# At this multiple of the limit, the connection closes at once. That bounds the memory of a burst.
MAX_BURST_FACTOR = 16


class FrameKind(IntEnum):
    KEEPALIVE = 0
    GREETING = 1
    OPEN = 2
    CHANGE = 3
    HOST = 4
    DUPLICATE = 5
    STATUS = 6
    # The sender refuses the receiver's certificate as revoked.
    REVOKED = 7
    # A frame of meshfl.host.border_router.
    BORDER = 8
    # A later authority, or a later certificate of either end; see meshfl.node.renewals.
    RENEWAL = 9


def encode_frame(kind: FrameKind, payload: bytes = b"") -> bytes:
    return HEADER.pack(FRAMING_VERSION, kind, len(payload)) + payload


class FrameDecoder:
    """Splits a byte stream into frames. It rejects a bad header without awaiting the payload."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def decode_frames(self, data: bytes) -> Iterator[tuple[FrameKind, bytes]]:
        buffer = self._buffer
        buffer += data
        while len(buffer) >= HEADER.size:
            version, kind, length = HEADER.unpack_from(buffer)
            if version != FRAMING_VERSION or kind >= len(FrameKind):
                raise ProtocolError(f"unknown framing version {version} or frame kind {kind}")
            if length > MAX_FRAME_BYTES:
                raise ProtocolError(f"a frame has {length} bytes; the limit is {MAX_FRAME_BYTES}")
            end = HEADER.size + length
            if len(buffer) < end:
                return
            payload = bytes(memoryview(buffer)[HEADER.size : end])
            del buffer[:end]
            yield FrameKind(kind), payload


class ConnectionListener(Protocol):
    """A ProtocolError from `admit_connection` or `receive_frame` closes that connection."""

    def admit_connection(self, connection: "Connection") -> None: ...

    def receive_frame(self, connection: "Connection", kind: FrameKind, payload: bytes) -> None: ...

    def record_refusal(self, reason: str) -> None: ...

    def remove_connection(self, connection: "Connection") -> None: ...


class Connection(asyncio.Protocol):
    certificate: NodeCertificate

    def __init__(self, listener: ConnectionListener, dialed_name: str | None = None) -> None:
        # None on an accepted connection.
        self.dialed_name = dialed_name
        self.connection_id = b""
        # From the peer's GREETING and its newest OPEN frame.
        self.greeted_change_count: int | None = None
        self.peer_max_level: int | None = None
        self.opened_id: bytes | None = None
        self.timeout = PeerTimeout()
        self.close_reason = "the connection was closed"
        self.is_refused = False
        self._max_buffer_bytes = MAX_SEND_BUFFER_BYTES
        self._drain_deadline = math.inf
        self.closed = asyncio.Event()
        # Set by fault injection, for the rest of the connection's life.
        self.drops_output = self.drops_input = False
        self._listener = listener
        self._decoder = FrameDecoder()
        self.is_open = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.is_open = True
        try:
            self.certificate = parse_certificate(transport.get_extra_info("ssl_object"))
            self._listener.admit_connection(self)
        except ProtocolError as error:
            self.refuse_peer(str(error))

    def get_remote_host(self) -> str:
        """Return the peer's IP address, or an empty string once the socket is closed."""
        return str((self._transport.get_extra_info("peername") or [""])[0])

    def data_received(self, data: bytes) -> None:
        if self.drops_input or not self.is_open:
            return
        self.timeout.record_bytes()
        try:
            for kind, payload in self._decoder.decode_frames(data):
                if self.is_open and kind != FrameKind.KEEPALIVE:
                    self._listener.receive_frame(self, kind, payload)
        except ProtocolError as error:
            self.refuse_peer(f"{self.certificate.name}: {error}")

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self.closed.set()
        self._listener.remove_connection(self)

    def send_frame(self, kind: FrameKind, payload: bytes = b"") -> None:
        if self.is_open and not self.drops_output:
            self._transport.write(encode_frame(kind, payload))
            if kind is FrameKind.HOST and is_fragment(payload):
                # All fragments of a message are written at once.
                self._max_buffer_bytes = MAX_SEND_BUFFER_BYTES + MAX_MESSAGE_BYTES
            self._check_send_buffer()

    def _check_send_buffer(self) -> None:
        """Keepalives repeat this check while nothing else is sent."""
        buffered_bytes = self._transport.get_write_buffer_size()
        if buffered_bytes <= self._max_buffer_bytes:
            self._drain_deadline = math.inf
        elif buffered_bytes > (max_bytes := MAX_BURST_FACTOR * self._max_buffer_bytes):
            self.abort(f"the send buffer exceeded {max_bytes} bytes")
        elif self._drain_deadline == math.inf:
            self._drain_deadline = monotonic() + DRAIN_TIMEOUT_SECONDS
        elif monotonic() >= self._drain_deadline:
            self.abort(
                f"the send buffer exceeded {self._max_buffer_bytes} bytes "
                f"for {DRAIN_TIMEOUT_SECONDS:.0f} s"
            )

    def send_mtu_probe(self) -> None:
        """Fill one TCP segment. No later frame arrives if the path drops packets of that size."""
        if self.is_open and not self._transport.is_closing():
            connected_socket = self._transport.get_extra_info("socket")
            segment_bytes = connected_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG)
            self.send_frame(FrameKind.KEEPALIVE, bytes(segment_bytes))

    def refuse_peer(self, reason: str) -> None:
        """Ignore further input, and close the connection once queued frames are sent."""
        if not self.is_refused:
            # The close waits for the peer, so it can come long after the status names the cause.
            self._listener.record_refusal(reason)
        self.is_open, self.is_refused, self.close_reason = False, True, reason
        self._transport.close()

    def abort(self, reason: str) -> None:
        if self.is_open:
            self.is_open, self.close_reason = False, reason
            self._transport.abort()
