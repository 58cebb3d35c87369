"""Load shedding: the queues on a virtual clock, and the body budget of a real node."""

import asyncio
import json
import time
from contextlib import AsyncExitStack, ExitStack, closing, suppress
from http.client import HTTPConnection
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from aiohttp import web

from meshfl.client import node as node_client
from meshfl.client.node import NodeError, NodeOverloadError, build_device_path
from meshfl.node.http import admission
from meshfl.node.http.admission import GUARANTEED_QUEUE_LENGTH, MAX_WAIT_SECONDS, Budget, RouteQueue
from meshfl.node.http.requests import MAX_BODY_BYTES, BufferLimiter
from tests.support.waiting import wait_until

BODY = b'[{"timestamp": "2025-01-01T00:00Z", "load_kw": 1}]'


def run_queue(monkeypatch, arrival_counts, service_seconds):
    """Add each count of requests before one turn. Return the delays of the admitted and refused."""
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(admission, "time", clock)
    admitted_delays, refused_delays = [], []

    async def send_request(queue):
        start_time = clock.now
        try:
            await queue.admit_request()
            admitted_delays.append(clock.now - start_time)
        except web.HTTPServiceUnavailable:
            refused_delays.append(clock.now - start_time)

    async def run_turns():
        turns, counts = asyncio.Semaphore(0), iter(arrival_counts)
        queue = RouteQueue(turns.acquire)
        async with asyncio.TaskGroup() as tasks:
            while len(admitted_delays) + len(refused_delays) < sum(arrival_counts):
                for _ in range(next(counts, 0)):
                    tasks.create_task(send_request(queue))
                turns.release()
                for _ in range(50):
                    await asyncio.sleep(0)
                clock.now += service_seconds

    asyncio.run(run_turns())
    return admitted_delays, refused_delays


def test_tenfold_overload_uses_every_turn_and_bounds_the_delay(monkeypatch):
    admitted_delays, refused_delays = run_queue(monkeypatch, [10] * 500, 0.02)
    assert len(admitted_delays) >= 500
    max_seconds = MAX_WAIT_SECONDS + 0.02 * (GUARANTEED_QUEUE_LENGTH + 1)
    assert max(admitted_delays + refused_delays) <= max_seconds
    assert refused_delays.count(0) > len(refused_delays) / 2


@pytest.mark.parametrize(
    ("request_count", "service_seconds"), [(GUARANTEED_QUEUE_LENGTH, 10), (900, 0.001)]
)
def test_a_short_or_fast_queue_refuses_nothing(monkeypatch, request_count, service_seconds):
    assert run_queue(monkeypatch, [request_count], service_seconds)[1] == []


def test_a_refused_or_failed_request_returns_its_capacity():
    async def reserve_amounts():
        budget = Budget(10, "bytes", timeout_seconds=0)
        with pytest.raises(web.HTTPServiceUnavailable):
            async with budget.reserve_capacity(6), budget.reserve_capacity(5):
                pass
        async with budget.reserve_capacity(6), budget.reserve_capacity(4):
            return True

    assert asyncio.run(reserve_amounts())


def test_the_buffers_of_large_bodies_are_bounded_and_exclude_no_small_body():
    async def count_reservations(sizes):
        limiter, reserved_count = BufferLimiter(), 0
        async with AsyncExitStack() as stack:
            for size_bytes in sizes:
                request = SimpleNamespace(body_exists=True, content_length=size_bytes)
                with suppress(web.HTTPServiceUnavailable):
                    await stack.enter_async_context(limiter.reserve_buffer(request))
                    reserved_count += 1
        return reserved_count

    sizes = [MAX_BODY_BYTES, None] * 100 + [len(BODY)] * 1000
    assert asyncio.run(count_reservations(sizes)) == GUARANTEED_QUEUE_LENGTH + 1000


def test_a_tls_client_receives_the_refusal_of_a_large_body(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.enable_remote_api()
    fleet.start_node(0)
    wait_until(fleet.get_client(0).list_devices)
    read_token = node_client.read_token(fleet.state / "api.token")
    client = node_client.NodeClient(fleet.get_entry(0).api_url, read_token, fleet.state / "ca.crt")
    with pytest.raises(NodeError, match="HTTP 403"):
        client.send_request("POST", "/v1/devices/x/readings", bytes(MAX_BODY_BYTES))
    fleet.stop_node(0)
    assert "Traceback" not in fleet.read_log(0)


def test_stalled_uploads_refuse_only_large_posts_and_the_client_retries(create_fleet, monkeypatch):
    fleet = create_fleet(3, 1)
    fleet.start_node(0)
    client, path = fleet.get_client(0), f"{build_device_path(fleet.get_device_id(0))}/readings"
    address, large_body = urlsplit(client.url).netloc, BODY.ljust(MAX_BODY_BYTES)

    def find_refusal():
        try:
            client.send_request("POST", path, large_body)
        except NodeOverloadError as error:
            return error

    with ExitStack() as uploads:
        for _ in range(2):
            upload = uploads.enter_context(closing(HTTPConnection(address)))
            upload.request("POST", path, large_body[:-1], {"Content-Length": MAX_BODY_BYTES})
        with monkeypatch.context() as patch:
            patch.setattr(node_client, "RETRY_TIMEOUT_FACTOR", 0)
            error = wait_until(find_refusal)
            assert (error.status, error.retry_after_seconds) == (503, 1)
            receipt = client.send_request("POST", path, BODY)
        clock = SimpleNamespace(monotonic=time.monotonic, sleep=lambda _: uploads.close())
        monkeypatch.setattr(node_client, "time", clock)
        assert client.send_request("POST", path, large_body) == receipt
    with closing(HTTPConnection(address)) as connection:
        # An iterator is sent in chunks, without Content-Length.
        connection.request("POST", path, iter([large_body]))
        assert json.load(connection.getresponse()) == json.loads(receipt)
        connection.request("POST", path, iter([large_body, b" "]))
        assert connection.getresponse().status == 413
