"""The division of time between the host and requests, on a virtual clock."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from meshfl.node import event_loop, request_gate
from meshfl.node.http.admission import RouteQueue
from meshfl.node.request_gate import (
    MIN_BURST_SECONDS,
    REQUEST_SECONDS_PER_HOST_SECOND,
    RequestGate,
)


@pytest.fixture
def seconds(monkeypatch):
    """Return the seconds by consumer, whose total is the clock."""
    seconds = Counter()
    for module in (request_gate, event_loop):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=seconds.total))
    return seconds


async def run_slices(gate, seconds, end_host_seconds):
    while seconds["host"] < end_host_seconds:
        await event_loop.yield_until_idle()
        seconds["host"] += 0.004
        gate.record_slice(0.004)


async def run_client(wait_for_turn, seconds, consumer, step_seconds):
    while True:
        await wait_for_turn()
        seconds[consumer] += step_seconds


@pytest.mark.parametrize("method_name", ["wait_for_turn", "wait_for_listing_turn"])
@pytest.mark.parametrize("request_seconds", [0.0005, 0.003, 0.05])
def test_requests_get_their_share_of_a_busy_host_and_all_of_an_idle_one(
    seconds, request_seconds, method_name
):
    async def run_host():
        gate = RequestGate(lambda: seconds["host"] < 10)
        arguments = getattr(gate, method_name), seconds, "requests", request_seconds
        clients = [asyncio.create_task(run_client(*arguments)) for _ in range(16)]
        await asyncio.sleep(0)
        clients[0].cancel()
        await run_slices(gate, seconds, 10)
        share_seconds = 10 * REQUEST_SECONDS_PER_HOST_SECOND
        assert 0 <= seconds["requests"] - share_seconds <= MIN_BURST_SECONDS + request_seconds
        start_seconds = seconds["requests"]
        # A listing's step also waits for idle iterations, which take no virtual time.
        for _ in range(1000 if method_name == "wait_for_turn" else 4000):
            await asyncio.sleep(0)
        assert seconds["requests"] - start_seconds > 300 * request_seconds

    asyncio.run(run_host())


def test_a_request_that_is_cancelled_while_it_waits_for_credit_releases_the_gate(seconds):
    async def run_host():
        gate = RequestGate(lambda: True)
        for _ in range(2):
            start_seconds = seconds["requests"]
            client = asyncio.create_task(run_client(gate.wait_for_turn, seconds, "requests", 0.05))
            await run_slices(gate, seconds, seconds["host"] + 1.1)
            client.cancel()
            assert seconds["requests"] > start_seconds

    asyncio.run(run_host())


@pytest.mark.parametrize("has_host_work", [False, True])
def test_a_burst_of_short_requests_overtakes_a_listing_and_waits_for_no_slice(
    seconds, has_host_work
):
    async def send_burst(gate):
        for _ in range(50):
            await gate.wait_for_turn()
            seconds["requests"] += 0.008

    async def run_host():
        gate = RequestGate(lambda: has_host_work, 12_500)
        listing = asyncio.create_task(
            run_client(gate.wait_for_listing_turn, seconds, "listing", 0.01)
        )
        await run_slices(gate, seconds, 10)
        listing_seconds = seconds["listing"]
        burst = asyncio.create_task(send_burst(gate))
        for _ in range(500):
            if not burst.done():
                await asyncio.sleep(0)
        assert burst.done()
        assert seconds["listing"] - listing_seconds < seconds["requests"] / 2
        listing.cancel()

    asyncio.run(run_host())


def test_a_listing_advances_beside_clients_that_exhaust_the_credit(seconds):
    async def run_host():
        gate = RequestGate(lambda: True)
        clients = asyncio.gather(
            run_client(gate.wait_for_listing_turn, seconds, "listing", 0.01),
            *(run_client(gate.wait_for_turn, seconds, "requests", 0.001) for _ in range(16)),
        )
        await run_slices(gate, seconds, 10)
        clients.cancel()
        assert 0.25 < seconds["listing"] < seconds["requests"] / 3

    asyncio.run(run_host())


def test_sustained_requests_leave_a_listing_a_third_of_an_idle_host(seconds):
    async def run_clients():
        gate = RequestGate(lambda: False)
        queue = RouteQueue(gate.wait_for_turn)
        clients = asyncio.gather(
            run_client(gate.wait_for_listing_turn, seconds, "listing", 0.005),
            *(run_client(queue.admit_request, seconds, "requests", 0.002) for _ in range(16)),
        )
        while seconds.total() < 10:
            await asyncio.sleep(0)
        clients.cancel()

    asyncio.run(run_clients())
    assert 1 / 3 < seconds["listing"] / seconds.total() < 2 / 3
