"""DTLS 1.3 sessions on one UDP port.

A datagram starts with its kind and a random session identifier that the dialer chose, so several
sessions can share a pair of addresses: a restarted peer's handshake runs beside the old session.

Only the dialer has a retransmission timer; the acceptor repeats its last flight when it receives
a repeated one. There is no cookie exchange, which would add a round trip to every link. A rate
limit bounds what unauthenticated hosts can make this node send.

A node answers a record of an unknown session with RESET, which echoes the end of that record. RESET
is unauthenticated, so it only starts another handshake, and the session stays in use until then.
"""

import asyncio
import logging
import math
import random
import secrets
import socket
import struct
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from enum import IntEnum
from typing import Any

from meshfl.errors import ProtocolError
from meshfl.node.addresses import Address
from meshfl.node.credentials import Credentials
from meshfl.node.transport.carrier import (
    HANDSHAKE_TIMEOUT_SECONDS,
    IPV6_HEADER_BYTES,
    MAX_ACCEPTED_HANDSHAKE_COUNT,
    Carrier,
    Session,
    SessionListener,
)
from meshfl.node.transport.secure_channel import RECORD_OVERHEAD_BYTES, SecureChannel

# Kind plus FROM_DIALER, session identifier.
HEADER = struct.Struct(">BH")
FROM_DIALER = 1
UDP_HEADER_BYTES = 8
# What the smallest MTU of IPv6 leaves after the headers.
MAX_BODY_BYTES = 1280 - IPV6_HEADER_BYTES - UDP_HEADER_BYTES - HEADER.size
# A flight and its answer take 0.35 s on an idle 50 kbit/s radio, and seconds while many neighbors
# dial one node. A shorter timeout repeats flights that are only queued.
INITIAL_RETRY_SECONDS = 1.5
RETRY_GROWTH = 1.5
MAX_RETRY_SECONDS = 4.0
# Datagrams sent in answer to unauthenticated ones: on average 40 kbit/s at most, after a burst that
# admits 200 neighbors at once.
ANSWERS_PER_SECOND = 5.0
MAX_ANSWER_BURST = 256.0
RESET_ECHO_BYTES = 8
# Records that a RESET can refer to: more than the link layer's window.
RECENT_RECORD_COUNT = 8
# RFC 9147, section 4. OpenSSL always ends a record's header with the length of its body.
PLAINTEXT_HEADER_BYTES = 13
CIPHERTEXT_HEADER_BYTES = 5
CIPHERTEXT_FIRST_BYTES = range(0x2C, 0x30)
HELLO_PREFIX = b"\x16"

SocketAddress = tuple[Any, ...]
# The dialer's address, or None if this node dialed, and the session identifier.
SessionKey = tuple[SocketAddress | None, int]

logger = logging.getLogger(__name__)


class DatagramKind(IntEnum):
    """The values are outside the first bytes of DTLS, and version this header."""

    HANDSHAKE = 0xE0
    RECORD = 0xE2
    RESET = 0xE4


def split_records(data: bytes) -> Iterator[bytes]:
    while data:
        is_ciphertext = data[0] in CIPHERTEXT_FIRST_BYTES
        header_bytes = CIPHERTEXT_HEADER_BYTES if is_ciphertext else PLAINTEXT_HEADER_BYTES
        end = header_bytes + int.from_bytes(data[header_bytes - 2 : header_bytes])
        if end <= len(data):
            yield data[:end]
        data = data[end:]


def pack_records(flight: bytes) -> list[bytes]:
    """Return datagram bodies. A flight needs several only if a certificate has a long host name."""
    bodies: list[bytes] = []
    for record in split_records(flight):
        if bodies and len(bodies[-1]) + len(record) <= MAX_BODY_BYTES:
            bodies[-1] += record
        else:
            bodies.append(record)
    return bodies


class DtlsSession(Session):
    def __init__(
        self, carrier: "DtlsCarrier", key: SessionKey, address: SocketAddress, name: str | None
    ) -> None:
        context = carrier.select_context(None if name else address[0])
        super().__init__(SecureChannel(context, name is not None, MAX_BODY_BYTES), name)
        self.key, self.address = key, address
        self.start_time = time.monotonic()
        self.flight_count = 0
        # Set when the handshake sends a new flight, completes or fails.
        self.progress = asyncio.Event()
        self._carrier, self._listener = carrier, carrier.listener
        self._flight: list[bytes] = []
        self._flight_time = -math.inf
        # The datagram body that `_flight` answers.
        self._request = b""
        self._recent_records: deque[tuple[bytes, bytes]] = deque(maxlen=RECENT_RECORD_COUNT)

    def get_remote_host(self) -> str:
        return str(self.address[0])

    def send_record(self, record: bytes) -> None:
        try:
            body = self.channel.encrypt_record(record)
        except ProtocolError:
            self.close()
            return
        self._recent_records.append((body[-RESET_ECHO_BYTES:], record))
        self._carrier.send_datagram(DatagramKind.RECORD, self.key, body, self.address)

    def close(self) -> None:
        self.progress.set()
        self._carrier.remove_session(self)

    def send_flight(self) -> None:
        self._flight_time = time.monotonic()
        for body in self._flight:
            self._carrier.send_datagram(DatagramKind.HANDSHAKE, self.key, body, self.address)

    def receive_handshake(self, body: bytes, source: SocketAddress) -> None:
        if self._flight and body == self._request:
            self._answer_repeated_request()
            return
        if self.is_established:
            return
        try:
            self.advance_handshake(body)
        except ProtocolError as error:
            self._listener.record_refusal(f"{self.dialed_name or source[0]}: {error}")
            if self.dialed_name is None:
                self._carrier.record_failed_handshake(source[0])
            self.close()
        if flight := self.channel.take_output():
            self._flight, self._request, self.address = pack_records(flight), body, source
            self.flight_count += 1
            self.progress.set()
            self.send_flight()
        if self.is_established:
            self.progress.set()
            self._carrier.admit_session(self)

    def receive_ciphertext(self, body: bytes) -> None:
        # OpenSSL gets only whole encrypted records, which it discards unless they are authentic.
        if [*split_records(body)] != [body] or body[0] not in CIPHERTEXT_FIRST_BYTES:
            return
        try:
            for record in self.channel.decrypt_records(body):
                self._listener.receive_record(self, record)
        except ProtocolError:
            self.close()

    def receive_reset(self, echo: bytes) -> None:
        for entry in self._recent_records:
            if entry[0] == echo:
                self._recent_records.remove(entry)
                self._listener.redial_peer(self, entry[1])
                return

    def _answer_repeated_request(self) -> None:
        # A request that arrives sooner was sent before the flight could have arrived.
        is_due = time.monotonic() - self._flight_time > INITIAL_RETRY_SECONDS / 2
        if self.dialed_name is None and is_due and self._carrier.acquire_answer_token():
            self.send_flight()


class DtlsCarrier(Carrier):
    is_datagram = True
    packet_overhead_bytes = UDP_HEADER_BYTES + HEADER.size + RECORD_OVERHEAD_BYTES

    def __init__(
        self, credentials: Credentials, protocol_names: Sequence[bytes], listener: SessionListener
    ) -> None:
        super().__init__(credentials, protocol_names, listener)
        self._sessions: dict[SessionKey, DtlsSession] = {}
        # Unauthenticated accepted sessions, oldest first, with their timeouts.
        self._handshakes: dict[DtlsSession, asyncio.TimerHandle] = {}
        self._answer_tokens, self._token_time = MAX_ANSWER_BURST, time.monotonic()

    async def start(self, listening_socket: socket.socket) -> None:
        self._socket = listening_socket
        listening_socket.setblocking(False)
        asyncio.get_running_loop().add_reader(listening_socket.fileno(), self._read_datagram)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self._socket.fileno())
        for session in list(self._sessions.values()):
            session.close()

    async def dial_peer(self, name: str, address: Address, is_needed: Callable[[], bool]) -> None:
        first_address, *untried = await self._resolve_address(address)
        while (key := (None, secrets.randbits(16))) in self._sessions:
            continue
        session = self._sessions[key] = DtlsSession(self, key, first_address, name)
        session.receive_handshake(b"", session.address)
        retry_seconds = INITIAL_RETRY_SECONDS
        try:
            while key in self._sessions and not session.is_established:
                session.progress.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(retry_seconds * random.uniform(0.9, 1.1)):
                        await session.progress.wait()
                        continue
                if session.flight_count == 1:
                    if not (untried or is_needed()):
                        retry_seconds = INITIAL_RETRY_SECONDS
                        continue
                    untried = untried or await self._resolve_address(address)
                    if session.progress.is_set():
                        continue
                    session.address, *untried = untried
                session.send_flight()
                retry_seconds = min(RETRY_GROWTH * retry_seconds, MAX_RETRY_SECONDS)
        finally:
            if not session.is_established:
                session.close()

    def admit_session(self, session: DtlsSession) -> None:
        self._end_handshake(session)
        self.listener.admit_session(session)

    def remove_session(self, session: DtlsSession) -> None:
        self._end_handshake(session)
        if self._sessions.get(session.key) is session:
            del self._sessions[session.key]
            self.listener.remove_session(session)

    def acquire_answer_token(self) -> bool:
        now = time.monotonic()
        tokens = self._answer_tokens + (now - self._token_time) * ANSWERS_PER_SECOND
        if tokens >= 1:
            self._answer_tokens, self._token_time = min(tokens, MAX_ANSWER_BURST) - 1, now
        return tokens >= 1

    def send_datagram(
        self, kind: DatagramKind, key: SessionKey, body: bytes, address: SocketAddress
    ) -> None:
        datagram = HEADER.pack(kind + FROM_DIALER * (key[0] is None), key[1]) + body
        try:
            self._socket.sendto(datagram, address)
        except OSError as error:
            logger.debug("cannot send to %s: %r", address, error)
            return
        if kind != DatagramKind.RECORD:
            self.listener.count_packet(UDP_HEADER_BYTES + len(datagram))

    def _end_handshake(self, session: DtlsSession) -> None:
        if timeout := self._handshakes.pop(session, None):
            timeout.cancel()

    async def _resolve_address(self, address: Address) -> list[SocketAddress]:
        family, flags = self._socket.family, socket.AI_NUMERICHOST | socket.AI_V4MAPPED
        addresses = await self._resolver.resolve_address(address)
        usable = [entry for entry in addresses if family == socket.AF_INET6 or not entry.is_ipv6]
        # Without a usable address, getaddrinfo raises the error.
        return [
            socket.getaddrinfo(*entry, family, socket.SOCK_DGRAM, 0, flags)[0][4]
            for entry in usable or addresses
        ]

    def _read_datagram(self) -> None:
        try:
            datagram, source = self._socket.recvfrom(HEADER.size + MAX_BODY_BYTES)
            first_byte, session_id = HEADER.unpack_from(datagram)
        except (OSError, struct.error):
            return
        is_from_dialer, body = first_byte & FROM_DIALER, datagram[HEADER.size :]
        key = (source if is_from_dialer else None, session_id)
        session = self._sessions.get(key)
        match first_byte - is_from_dialer:
            case DatagramKind.RECORD if session:
                if session.is_established:
                    session.receive_ciphertext(body)
            case DatagramKind.RECORD if self.acquire_answer_token():
                self.send_datagram(DatagramKind.RESET, key, body[-RESET_ECHO_BYTES:], source)
            case DatagramKind.HANDSHAKE if session:
                session.receive_handshake(body, source)
            case DatagramKind.HANDSHAKE if is_from_dialer and body.startswith(HELLO_PREFIX):
                self._accept_session(key, source, body)
            case DatagramKind.RESET if session:
                session.receive_reset(body)

    def _accept_session(self, key: SessionKey, source: SocketAddress, hello: bytes) -> None:
        if len(self._handshakes) == MAX_ACCEPTED_HANDSHAKE_COUNT:
            oldest = next(iter(self._handshakes))
            # Otherwise many neighbors that dial at once would evict each other without end.
            if time.monotonic() - oldest.start_time < MAX_RETRY_SECONDS:
                return
            oldest.close()
        if self.acquire_answer_token():
            session = self._sessions[key] = DtlsSession(self, key, source, None)
            loop = asyncio.get_running_loop()
            self._handshakes[session] = loop.call_later(HANDSHAKE_TIMEOUT_SECONDS, session.close)
            session.receive_handshake(hello, source)
