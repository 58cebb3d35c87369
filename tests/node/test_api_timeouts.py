"""The API's timeouts and its replacement of connections, on a server without a node."""

import asyncio
import socket
import time
from contextlib import ExitStack, asynccontextmanager
from types import SimpleNamespace

import pytest
from aiohttp import web

from meshfl.errors import InputError
from meshfl.node.http import api, connections, requests

REQUEST = b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n"


@asynccontextmanager
async def serve_handler(monkeypatch, handler):
    """Yield a function that opens a connection without running the event loop."""
    application = web.Application()
    application.router.add_get("/", handler)
    node_api = SimpleNamespace(
        is_remote=False,
        build_application=lambda: application,
        start_forwarded_server=lambda: asyncio.sleep(0),
    )
    monkeypatch.setattr(api, "NodeApi", lambda _: node_api)
    with socket.create_server(("127.0.0.1", 0)) as listener, ExitStack() as stack:
        task = asyncio.create_task(api.serve_api(None, listener))
        yield lambda: stack.enter_context(socket.create_connection(listener.getsockname()))
        task.cancel()
        await asyncio.wait([task])


async def send_empty_response(_):
    return web.Response()


def test_a_client_that_stops_reading_is_disconnected(monkeypatch):
    monkeypatch.setattr(connections, "WRITE_TIMEOUT_SECONDS", 0.01)

    async def get_write_error():
        errors = asyncio.Queue()

        async def stream_response(request):
            response = web.StreamResponse()
            await response.prepare(request)
            try:
                while True:
                    await response.write(bytes(1 << 20))
            except ConnectionError as error:
                errors.put_nowait(error)
            return response

        async with serve_handler(monkeypatch, stream_response) as open_connection:
            open_connection().sendall(REQUEST)
            return await asyncio.wait_for(errors.get(), 60)

    assert isinstance(asyncio.run(get_write_error()), ConnectionError)


def test_a_client_that_reads_slowly_is_not_disconnected(monkeypatch):
    async def list_aborts():
        checks, aborts = [], []
        monkeypatch.setattr(
            asyncio.get_running_loop(), "call_later", lambda _, *call: checks.append(call)
        )
        with (
            socket.create_server(("127.0.0.1", 0)) as listener,
            socket.create_connection(listener.getsockname()) as client,
            listener.accept()[0] as accepted,
        ):
            transport = SimpleNamespace(
                get_extra_info=lambda _: accepted,
                get_write_buffer_size=lambda: 1 << 20,
                abort=lambda: aborts.append(len(checks)),
            )
            connections.WriteTimeout(transport)
            accepted.sendall(b"x")
            # The reply carries the acknowledgment.
            client.sendall(client.recv(1))
            accepted.recv(1)
            for check, argument in checks:
                check(argument)
        return aborts

    assert asyncio.run(list_aborts()) == [2]


def test_a_connection_with_an_unread_request_is_not_replaced(monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTION_COUNT", 2)
    monkeypatch.setattr(connections, "IDLE_GRACE_SECONDS", 0)

    async def read_status_lines():
        async with serve_handler(monkeypatch, send_empty_response) as open_connection:
            clients = [open_connection() for _ in range(8)]
            for client in clients:
                client.sendall(REQUEST)
            return [await asyncio.to_thread(client.recv, 12) for client in clients]

    assert asyncio.run(read_status_lines()) == [b"HTTP/1.1 200"] * 8


def test_a_lag_before_the_limit_uses_up_no_grace_period(monkeypatch):
    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(connections, "time", clock)
    monkeypatch.setattr(connections, "MAX_CONNECTION_COUNT", 1)

    async def read_status_line():
        events = asyncio.Queue()
        for name in ("record_input", "_log_warning"):
            monkeypatch.setattr(
                connections.ConnectionLimiter, name, lambda *_: events.put_nowait(0)
            )
        async with serve_handler(monkeypatch, send_empty_response) as open_connection:
            (client := open_connection()).sendall(REQUEST[:1])
            await events.get()
            clock.seconds += 10
            open_connection()
            for _ in range(3):
                await asyncio.wait_for(events.get(), 10)
            client.sendall(REQUEST[1:])
            return await asyncio.to_thread(client.recv, 12)

    assert asyncio.run(read_status_line()) == b"HTTP/1.1 200"


@pytest.mark.parametrize("remaining_seconds", [0, 5])
def test_an_expired_request_is_replaced_without_a_further_grace_period(
    monkeypatch, caplog, remaining_seconds
):
    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(connections, "time", clock)
    monkeypatch.setattr(connections, "MAX_CONNECTION_COUNT", 1)

    async def read_status_line():
        is_blocked = asyncio.Event()

        async def block_first_request(_):
            if not is_blocked.is_set():
                is_blocked.set()
                await asyncio.Future()
            return web.Response()

        async with serve_handler(monkeypatch, block_first_request) as open_connection:
            open_connection().sendall(REQUEST)
            await is_blocked.wait()
            clock.seconds += connections.REQUEST_GRACE_SECONDS + 1 - remaining_seconds
            (client := open_connection()).sendall(REQUEST)
            while "reached its limit" not in caplog.text:
                await asyncio.sleep(0.01)
            clock.seconds += remaining_seconds
            client.settimeout(30)
            return await asyncio.to_thread(client.recv, 12)

    assert asyncio.run(read_status_line()) == b"HTTP/1.1 200"


def test_an_idle_connection_is_replaced_before_an_expired_request(monkeypatch):
    clock = SimpleNamespace(offset=0, monotonic=lambda: time.monotonic() + clock.offset)
    monkeypatch.setattr(connections, "time", clock)
    monkeypatch.setattr(connections, "MAX_CONNECTION_COUNT", 2)

    async def read_status_line():
        has_first_request, has_second_request = asyncio.Event(), asyncio.Event()

        async def wait_for_second_request(_):
            (has_second_request if has_first_request.is_set() else has_first_request).set()
            await has_second_request.wait()
            return web.Response()

        async with serve_handler(monkeypatch, wait_for_second_request) as open_connection:
            (client := open_connection()).sendall(REQUEST)
            await has_first_request.wait()
            clock.offset += connections.REQUEST_GRACE_SECONDS + 1
            open_connection()
            open_connection().sendall(REQUEST)
            client.settimeout(30)
            return await asyncio.to_thread(client.recv, 12)

    assert asyncio.run(read_status_line()) == b"HTTP/1.1 200"


def test_replaced_connections_close_before_many_more_are_accepted(monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTION_COUNT", 16)
    monkeypatch.setattr(connections, "IDLE_GRACE_SECONDS", 0)
    accept_connection, accepted = connections.accept_connection, []

    async def count_open_sockets():
        counts = asyncio.Queue()

        async def record_connection(listener):
            accepted.append(await accept_connection(listener))
            counts.put_nowait(sum(connection.fileno() >= 0 for connection in accepted))
            return accepted[-1]

        monkeypatch.setattr(connections, "accept_connection", record_connection)
        async with serve_handler(monkeypatch, send_empty_response) as open_connection:
            clients = [open_connection() for _ in range(64)]
            return max([await counts.get() for _ in clients])

    # One more waits for capacity, one is being cancelled, and one closes after its task has ended.
    assert asyncio.run(count_open_sockets()) <= 16 + 3


def test_a_large_body_has_one_timeout(monkeypatch):
    async def read_slow_body():
        loop, clock = asyncio.get_running_loop(), SimpleNamespace(seconds=0)
        monkeypatch.setattr(loop, "time", lambda: clock.seconds)
        chunks = [bytes(requests.SMALL_BODY_BYTES + 1), b""]

        async def read_chunk():
            clock.seconds += 0.8 * requests.BODY_TIMEOUT_SECONDS
            for _ in range(3):
                await asyncio.sleep(0)
            return chunks.pop(0)

        request = SimpleNamespace(content_length=None, content=SimpleNamespace(readany=read_chunk))
        gate = SimpleNamespace(wait_for_listing_turn=lambda: asyncio.sleep(0))
        async with requests.BodyReader(gate).read_body(request):
            pass

    with pytest.raises(InputError, match="incomplete"):
        asyncio.run(read_slow_body())
