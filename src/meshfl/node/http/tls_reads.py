"""Keeps the TLS buffers of a connection small while none of its requests is being handled.

uvloop reads 256 kB at a time and copies them to OpenSSL, and neither buffer ever shrinks. It has no
setting for that size, so its TLS protocol is wrapped.
"""

import asyncio
import ssl
from typing import Any, cast

import uvloop.loop
from aiohttp import web

# The content of one TLS record.
UNHANDLED_READ_BYTES = 16 << 10


class PacedRequestHandler(web.RequestHandler):
    is_handling = False


class PacedTlsProtocol(asyncio.BufferedProtocol):
    """Unless `handler.is_handling`, reads UNHANDLED_READ_BYTES per iteration of the event loop."""

    def __init__(self, handler: PacedRequestHandler, context: ssl.SSLContext) -> None:
        self._loop, self._handler = asyncio.get_running_loop(), handler
        self._handshake: asyncio.Future[None] = self._loop.create_future()
        # Nothing awaits the error of a connection that is replaced at once.
        self._handshake.add_done_callback(lambda future: future.cancelled() or future.exception())
        # uvloop's type stubs omit this class.
        self._protocol: asyncio.BufferedProtocol = cast(Any, uvloop.loop).SSLProtocol(
            self._loop, handler, context, self._handshake, server_side=True
        )

    async def wait_for_handshake(self) -> None:
        await self._handshake
        if (transport := self._handler.transport) and not transport.is_closing():
            cast(Any, transport).set_read_buffer_limits(UNHANDLED_READ_BYTES)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._protocol.connection_lost(exc)

    def get_buffer(self, sizehint: int) -> memoryview:
        buffer = memoryview(self._protocol.get_buffer(sizehint))
        return buffer if self._handler.is_handling else buffer[:UNHANDLED_READ_BYTES]

    def buffer_updated(self, nbytes: int) -> None:
        self._protocol.buffer_updated(nbytes)
        # After a full buffer, libuv would read again before the handler can refuse the request.
        if nbytes == UNHANDLED_READ_BYTES and self._transport.is_reading():
            self._transport.pause_reading()
            self._loop.call_soon(self._resume_reading)

    def eof_received(self) -> bool | None:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def _resume_reading(self) -> None:
        if not self._transport.is_closing():
            self._transport.resume_reading()
