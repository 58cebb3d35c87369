"""The division of time between the host and requests, on a virtual clock."""

import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from meshfl.node import request_gate
from meshfl.node.request_gate import REQUEST_SECONDS_PER_HOST_SECOND, RequestGate


@pytest.mark.parametrize("wait", [RequestGate.wait_for_turn, RequestGate.wait_for_listing_turn])
@pytest.mark.parametrize("request_seconds", [0.0005, 0.003, 0.05])
def test_requests_get_their_share_of_a_busy_host_and_all_of_an_idle_one(
    monkeypatch, request_seconds, wait
):
    seconds = Counter()
    monkeypatch.setattr(request_gate, "time", SimpleNamespace(monotonic=seconds.total))

    async def run_client(gate):
        while True:
            await wait(gate)
            seconds["requests"] += request_seconds

    async def run_host():
        gate = RequestGate(lambda: seconds["host"] < 10)
        clients = [asyncio.create_task(run_client(gate)) for _ in range(16)]
        await asyncio.sleep(0)
        # The first client holds the gate's lock while it waits for credit.
        clients[0].cancel()
        while seconds["host"] < 10:
            for _ in range(8):
                await asyncio.sleep(0)
            seconds["host"] += 0.004
            gate.record_slice(0.004)
        assert seconds["requests"] == pytest.approx(10 * REQUEST_SECONDS_PER_HOST_SECOND, rel=0.1)
        seconds["requests"] = 0
        for _ in range(1000):
            await asyncio.sleep(0)
        assert seconds["requests"] > 300 * request_seconds

    asyncio.run(run_host())
