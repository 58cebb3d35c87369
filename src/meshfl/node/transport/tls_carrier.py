"""One TLS 1.3 connection on TCP for each link in use. A TLS record carries one record."""

import asyncio
import socket
from collections.abc import Callable
from typing import cast

from meshfl.errors import ProtocolError
from meshfl.node.addresses import Address
from meshfl.node.transport.carrier import (
    HANDSHAKE_TIMEOUT_SECONDS,
    MAX_ACCEPTED_HANDSHAKE_COUNT,
    Carrier,
    Session,
)
from meshfl.node.transport.dialing import connect_socket, dial_any_address
from meshfl.node.transport.secure_channel import RECORD_OVERHEAD_BYTES, SecureChannel

# With the timestamp option.
TCP_HEADER_BYTES = 32
# The link layer has given up by then. Linux would retransmit for 15 minutes, at up to 2 min apart.
UNACKNOWLEDGED_TIMEOUT_MILLISECONDS = 30_000
# The delay between the dials of a name's IP addresses. It covers a handshake on an idle radio.
NEXT_ADDRESS_SECONDS = 1.5
# Covers 4 SYN packets. The kernel's later ones are over 8 s apart, so a new attempt is faster.
CONNECT_TIMEOUT_SECONDS = 9.0


class TlsSession(Session, asyncio.Protocol):
    def __init__(self, carrier: "TlsCarrier", name: str | None = None) -> None:
        self._carrier, self.dialed_name, self.is_established = carrier, name, False
        self.handshake_ended = asyncio.Event()
        self._handshakes, self._listener = carrier.accepted_handshakes, carrier.listener

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, name = cast(asyncio.Transport, transport), self.dialed_name
        context = self._carrier.select_context(None if name else self.get_remote_host())
        super().__init__(SecureChannel(context, name is not None, None), name)
        if hasattr(socket, "TCP_USER_TIMEOUT"):
            transport.get_extra_info("socket").setsockopt(
                socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, UNACKNOWLEDGED_TIMEOUT_MILLISECONDS
            )
        self._timeout = asyncio.get_running_loop().call_later(HANDSHAKE_TIMEOUT_SECONDS, self.close)
        self._listener.count_packet(TCP_HEADER_BYTES)
        if self.dialed_name is not None:
            self.data_received(b"")
            return
        if len(self._handshakes) == MAX_ACCEPTED_HANDSHAKE_COUNT:
            self._handshakes[0].close()
        self._handshakes.append(self)

    def data_received(self, data: bytes) -> None:
        try:
            if not self.is_established:
                self._receive_handshake(data)
                data = b""
            if self.is_established:
                for record in self.channel.decrypt_records(data):
                    self._listener.receive_record(self, record)
        except ProtocolError as error:
            peer = self.dialed_name or self.get_remote_host()
            self._listener.record_refusal(f"{peer}: {error}")
            if self.dialed_name is None and not self.is_established:
                self._carrier.record_failed_handshake(peer)
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close()

    def get_remote_host(self) -> str:
        return str((self._transport.get_extra_info("peername") or ("a peer",))[0])

    def send_record(self, record: bytes) -> None:
        # Once the kernel's buffer is full, records are dropped like datagrams.
        if not self._transport.is_closing() and not self._transport.get_write_buffer_size():
            self._transport.write(self.channel.encrypt_record(record))

    def close(self) -> None:
        self._end_handshake()
        self._transport.close()
        self._listener.remove_session(self)

    def _receive_handshake(self, data: bytes) -> None:
        try:
            self.advance_handshake(data)
        finally:
            # After an error, this is the alert.
            if flight := self.channel.take_output():
                self._transport.write(flight)
                self._listener.count_packet(TCP_HEADER_BYTES + len(flight))
        if self.is_established:
            self._end_handshake()
            self._listener.admit_session(self)

    def _end_handshake(self) -> None:
        self._timeout.cancel()
        self.handshake_ended.set()
        if self in self._handshakes:
            self._handshakes.remove(self)


class TlsCarrier(Carrier):
    """The kernel's acknowledgments and retransmissions are missing from the byte counts."""

    is_datagram = False
    packet_overhead_bytes = TCP_HEADER_BYTES + RECORD_OVERHEAD_BYTES

    async def start(self, listening_socket: socket.socket) -> None:
        # Unauthenticated accepted sessions, oldest first.
        self.accepted_handshakes: list[TlsSession] = []
        self._server = await asyncio.get_running_loop().create_server(
            lambda: TlsSession(self), sock=listening_socket
        )

    def close(self) -> None:
        self._server.close()

    async def dial_peer(self, name: str, address: Address, is_needed: Callable[[], bool]) -> None:
        async def dial_address(ip_address: Address) -> None:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                connected_socket = await connect_socket(ip_address)
            _, session = await asyncio.get_running_loop().create_connection(
                lambda: TlsSession(self, name), sock=connected_socket
            )
            await session.handshake_ended.wait()

        addresses = await self._resolver.resolve_address(address)
        await dial_any_address(addresses, dial_address, NEXT_ADDRESS_SECONDS)
