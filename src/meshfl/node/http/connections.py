"""Accepts the API's connections up to a limit, which leaves descriptors for the mesh and the disk.

At the limit, a new connection waits until it can replace the one that has been idle for longest.
"""

import asyncio
import logging
import math
import resource
import socket
import ssl
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from aiohttp import web
from aiohttp.typedefs import Handler

from meshfl.node.http.tls_reads import PacedRequestHandler, PacedTlsProtocol

# The limit is this, or half of the process's descriptors if that is less.
MAX_CONNECTION_COUNT = 4096
# A connection is not replaced for this long after its accept or a response, which leaves it time
# to send a request.
IDLE_GRACE_SECONDS = 1.0
# The same after a request's first bytes and its headers, and after the end of its body.
BODY_GRACE_SECONDS = 3.0
REQUEST_GRACE_SECONDS = 60.0
# Discarding the bodies of refused requests at this rate takes about a fifth of a core.
DISCARDED_BYTES_PER_SECOND = 500e6
# Handlers start only after all ready connections were read. This bounds the large bodies that one
# iteration of the event loop buffers for them, and exceeds what they would admit.
MAX_UNADMITTED_BYTES = 32 << 20
RETRY_SECONDS = 0.01
# One iteration of the event loop uses up at most this much of a grace period, so that an overload
# does not make a request look idle before its handler has run.
MAX_ITERATION_SECONDS = 0.05
# Replaced connections close in a later iteration. This share of the limit may wait for that.
CLOSING_SHARE = 1 / 16
# A connection is closed if its client reads nothing of a pending response for this long.
WRITE_TIMEOUT_SECONDS = 60.0
LOG_INTERVAL_SECONDS = 60.0
# The field tcpi_bytes_acked of Linux's struct tcp_info.
_BYTES_ACKED = struct.Struct("120xQ")

logger = logging.getLogger(__name__)


@dataclass
class ApiConnection:
    task: asyncio.Task[None]
    accepted_socket: socket.socket
    grace_end_time: float
    # No byte of the next request has arrived.
    is_idle: bool = True
    closed: asyncio.Event = field(default_factory=asyncio.Event)
    # When the grace period began, by the monotonic clock.
    start_time: float = field(default_factory=lambda: time.monotonic())

    def is_in_grace_period(self, grace_time: float) -> bool:
        """The longest grace period also runs out while no connection waits."""
        age_seconds = time.monotonic() - self.start_time
        return grace_time < self.grace_end_time and age_seconds <= REQUEST_GRACE_SECONDS


def has_unread_input(accepted: socket.socket) -> bool:
    with suppress(OSError):
        return bool(accepted.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    return False


async def accept_connection(listening_socket: socket.socket) -> socket.socket:
    """Yield only if the kernel's queue is empty, where admission control cannot see a request."""
    with suppress(BlockingIOError):
        return listening_socket.accept()[0]
    return (await asyncio.get_running_loop().sock_accept(listening_socket))[0]


class WriteTimeout:
    """Aborts a transport whose peer acknowledges no further byte, until `cancel_timer`."""

    def __init__(self, transport: asyncio.Transport) -> None:
        self._transport = transport
        self._check_progress(-1)

    def cancel_timer(self) -> None:
        self._timer.cancel()

    def _check_progress(self, previous_bytes: int) -> None:
        # The transport's own buffer shrinks only after a third of the kernel's has drained.
        acknowledged_bytes = previous_bytes
        with suppress(OSError):
            connection = self._transport.get_extra_info("socket")
            info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_ACKED.size)
            (acknowledged_bytes,) = _BYTES_ACKED.unpack(info)
        if acknowledged_bytes == previous_bytes:
            self._transport.abort()
        else:
            self._timer = asyncio.get_running_loop().call_later(
                WRITE_TIMEOUT_SECONDS, self._check_progress, acknowledged_bytes
            )


class ConnectionLimiter:
    def __init__(self) -> None:
        descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._max_count = min(MAX_CONNECTION_COUNT, descriptor_count // 2)
        self._connections: dict[web.RequestHandler, ApiConnection] = {}
        self._closing_tasks: set[asyncio.Task[None]] = set()
        # The clock of grace periods. It runs only while a connection waits, when lag is measured.
        self._grace_time = 0.0
        self._unadmitted_bytes = 0
        self._log_time = self._discard_time = -math.inf

    async def accept_connections(
        self,
        listening_socket: socket.socket,
        create_handler: Callable[[], PacedRequestHandler],
        tls_context: ssl.SSLContext | None,
    ) -> None:
        """Run until cancelled. Each handler must call `remove_connection` when it is closed."""
        loop = asyncio.get_running_loop()
        listening_socket.setblocking(False)

        async def serve_connection(handler: PacedRequestHandler, accepted: socket.socket) -> None:
            closed = self._connections[handler].closed
            with suppress(OSError):
                protocol = tls_context and PacedTlsProtocol(handler, tls_context)
                transport, _ = await loop.connect_accepted_socket(
                    lambda: protocol or handler, accepted
                )
                try:
                    if protocol:
                        await protocol.wait_for_handshake()
                    await closed.wait()
                finally:
                    transport.abort()
            self.remove_connection(handler)

        while True:
            try:
                accepted = await accept_connection(listening_socket)
            except OSError as error:
                self._log_warning(f"the API cannot accept a connection: {error.strerror}")
                await asyncio.sleep(RETRY_SECONDS)
                continue
            await self._wait_for_capacity()
            handler = create_handler()
            self._connections[handler] = ApiConnection(
                asyncio.create_task(serve_connection(handler, accepted)),
                accepted,
                self._grace_time + IDLE_GRACE_SECONDS,
            )

    def remove_connection(self, handler: web.RequestHandler) -> None:
        if connection := self._connections.pop(handler, None):
            connection.closed.set()

    def record_input(self, handler: web.RequestHandler) -> None:
        """Extend the grace period at the first bytes of a request."""
        if (connection := self._connections.get(handler)) and connection.is_idle:
            self._set_grace(handler, BODY_GRACE_SECONDS)

    def reserve_unadmitted_bytes(self, byte_count: int) -> bool:
        """Return whether this iteration may buffer `byte_count` more bytes ahead of any handler."""
        if not self._unadmitted_bytes:
            asyncio.get_running_loop().call_soon(self._reset_unadmitted_bytes)
        self._unadmitted_bytes += byte_count
        return self._unadmitted_bytes <= MAX_UNADMITTED_BYTES

    def _reset_unadmitted_bytes(self) -> None:
        self._unadmitted_bytes = 0

    def throttle_discarding(self, transport: asyncio.Transport, byte_count: int) -> None:
        """Pause `transport` after it discarded `byte_count` bytes. All share one rate."""
        now = time.monotonic()
        self._discard_time = max(self._discard_time, now) + byte_count / DISCARDED_BYTES_PER_SECOND

        def resume_reading() -> None:
            if not transport.is_closing():
                transport.resume_reading()

        transport.pause_reading()
        asyncio.get_running_loop().call_later(self._discard_time - now, resume_reading)

    @web.middleware
    async def track_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self._set_grace(request.protocol, BODY_GRACE_SECONDS)
        grace_seconds = REQUEST_GRACE_SECONDS
        request.content.on_eof(lambda: self._set_grace(request.protocol, grace_seconds))
        response = await handler(request)
        # The body of a refused request can end after the response.
        grace_seconds = IDLE_GRACE_SECONDS
        self._set_grace(request.protocol, grace_seconds)
        if len(self._connections) >= self._max_count:
            # Clients that are never idle would otherwise exclude all others.
            response.force_close()
        return response

    def _set_grace(self, handler: web.RequestHandler, grace_seconds: float) -> None:
        if connection := self._connections.pop(handler, None):
            # Among equal grace periods, the connection that was active last is replaced last.
            self._connections[handler] = connection
            connection.grace_end_time = self._grace_time + grace_seconds
            connection.start_time = time.monotonic()
            connection.is_idle = grace_seconds == IDLE_GRACE_SECONDS

    async def _wait_for_capacity(self) -> None:
        connections = self._connections
        while len(connections) >= self._max_count:
            self._log_warning(
                f"the API has reached its limit of {self._max_count} connections, "
                "and closes idle ones for new ones"
            )
            handler = min(connections, key=lambda handler: connections[handler].grace_end_time)
            connection, can_close = (
                connections[handler],
                len(self._closing_tasks) < CLOSING_SHARE * self._max_count,
            )
            if connection.is_in_grace_period(self._grace_time) or not can_close:
                start_time = time.monotonic()
                await asyncio.sleep(RETRY_SECONDS)
                self._grace_time += min(time.monotonic() - start_time, MAX_ITERATION_SECONDS)
            elif connection.is_idle and has_unread_input(connection.accepted_socket):
                self.record_input(handler)
            else:
                del connections[handler]
                self._closing_tasks.add(connection.task)
                connection.task.add_done_callback(self._closing_tasks.discard)
                # A task that is cancelled before its first step would not close its socket.
                asyncio.get_running_loop().call_soon(connection.task.cancel)

    def _log_warning(self, warning: str) -> None:
        if time.monotonic() - self._log_time >= LOG_INTERVAL_SECONDS:
            self._log_time = time.monotonic()
            logger.warning("%s", warning)
