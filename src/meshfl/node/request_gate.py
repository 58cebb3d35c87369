"""Divides the event loop's time between the host and HTTP requests.

Requests pass one at a time, in order of arrival, so that a frame or a timer waits for one request
and not for all. While the host is idle, they may take all the time. While it has work, they spend
the credit of a token bucket, which refills whenever no request runs. Listings have a lower priority
than short requests. journal/request-gate.md has the measurements.
"""

import asyncio
import time
from collections.abc import Callable

from meshfl.node.event_loop import IO_BUDGET_SECONDS, yield_until_idle

# Request time per second of the host's time. Clients then slow a round by a factor of about 1.25.
REQUEST_SECONDS_PER_HOST_SECOND = 0.25
# The bucket holds about a quarter of a round's CPU time, and at least 25 first forecasts.
BURST_SECONDS_PER_DEVICE = 0.00012
MIN_BURST_SECONDS = 0.25
# Listings leave this fraction of the bucket to short requests.
RESERVED_FRACTION = 0.5
# A listing's step of 10 ms ignores the reserve after this delay: a quarter of the requests' share.
MAX_LISTING_DELAY_SECONDS = 0.2
# After this much request time, a listing lets new connections reach the gate before its next step.
YIELD_INTERVAL_SECONDS = 0.002
# Each step of a listing lets short requests delay it by this much, about the step's own length. The
# allowance accumulates up to the size of the bucket.
YIELD_SECONDS_PER_STEP = 0.004
# A longer turn includes a pause of the whole process, such as a full garbage collection. Its debt
# would block all requests for four times that pause.
MAX_CHARGE_SECONDS = 0.1


class RequestGate:
    def __init__(self, has_host_work: Callable[[], bool], device_count: int = 1) -> None:
        self._has_host_work = has_host_work
        self._lock = asyncio.Lock()
        self._listing_lock = asyncio.Lock()
        self._slice_finished = asyncio.Event()
        self._burst_seconds = max(BURST_SECONDS_PER_DEVICE * device_count, MIN_BURST_SECONDS)
        self._credit_seconds = self._burst_seconds
        self._refill_time = time.monotonic()
        self._host_seconds = 0.0
        self._seconds_since_yield = 0.0
        self._yield_credit_seconds = self._burst_seconds

    def record_slice(self, slice_seconds: float) -> None:
        self._host_seconds += slice_seconds
        if not self._has_host_work():
            self._credit_seconds = max(self._credit_seconds, 0.0)
        self._slice_finished.set()

    async def wait_for_turn(self) -> None:
        """Call before a request's first step, which lasts until the caller's next suspension."""
        await self._lock.acquire()
        try:
            await self._wait_for_credit(0.0)
        except asyncio.CancelledError:
            self._lock.release()
            raise
        self._credit_seconds, self._refill_time = self._compute_credit(), time.monotonic()
        # The callback runs after the step, so that the charge includes sending the response.
        asyncio.get_running_loop().call_soon(self._end_turn, self._host_seconds)

    async def wait_for_listing_turn(self) -> None:
        """Call before each further step. All listings together queue as one request."""
        async with self._listing_lock:
            deadline = time.monotonic() + MAX_LISTING_DELAY_SECONDS
            # This lets `_end_turn` charge the listing's previous step.
            await asyncio.sleep(0)
            if self._seconds_since_yield >= YIELD_INTERVAL_SECONDS:
                await self._yield_to_requests()
            await self._wait_for_credit(RESERVED_FRACTION * self._burst_seconds, deadline)
            await self.wait_for_turn()

    async def _yield_to_requests(self) -> None:
        credit_seconds = min(
            self._yield_credit_seconds + YIELD_SECONDS_PER_STEP, self._burst_seconds
        )
        start_time = time.monotonic() - self._host_seconds
        await yield_until_idle(min(credit_seconds, IO_BUDGET_SECONDS), lambda: self._host_seconds)
        yielded_seconds = time.monotonic() - self._host_seconds - start_time
        self._yield_credit_seconds = credit_seconds - min(yielded_seconds, MAX_CHARGE_SECONDS)
        self._seconds_since_yield = 0.0

    async def _wait_for_credit(self, credit_seconds: float, deadline: float = float("inf")) -> None:
        while (
            self._compute_credit() <= credit_seconds
            and self._has_host_work()
            and time.monotonic() < deadline
        ):
            self._slice_finished.clear()
            await self._slice_finished.wait()

    def _compute_credit(self) -> float:
        refill_seconds = REQUEST_SECONDS_PER_HOST_SECOND * (time.monotonic() - self._refill_time)
        return min(self._credit_seconds + refill_seconds, self._burst_seconds)

    def _end_turn(self, start_host_seconds: float) -> None:
        now, host_seconds = time.monotonic(), self._host_seconds - start_host_seconds
        request_seconds = now - self._refill_time - host_seconds
        self._seconds_since_yield += request_seconds
        if host_seconds or self._has_host_work():
            self._credit_seconds -= min(request_seconds, MAX_CHARGE_SECONDS)
        self._refill_time = now - host_seconds
        self._lock.release()
