"""Divides the event loop's time between the host and HTTP requests.

Requests pass one at a time, in order of arrival, so that a frame or a timer waits for one request
and not for all. While the host is idle, they may take all the time. While it has work, they spend
a credit that its slices earn. journal/request-gate.md has the measurements.
"""

import asyncio
import time
from collections.abc import Callable

# Request time per second of the host's time. Clients then slow a round by a factor of about 1.25.
REQUEST_SECONDS_PER_HOST_SECOND = 0.25
# A burst of requests that takes this long passes without waiting for slices.
MAX_CREDIT_SECONDS = 0.05
# A listing leaves this much credit to short requests, unless it has waited this many slices for it.
RESERVED_SECONDS = 0.04
MAX_DEFERRED_SLICE_COUNT = 8


class RequestGate:
    def __init__(self, has_host_work: Callable[[], bool]) -> None:
        self._has_host_work = has_host_work
        self._lock = asyncio.Lock()
        self._listing_lock = asyncio.Lock()
        self._slice_finished = asyncio.Event()
        self._credit_seconds = 0.0
        self._host_seconds = 0.0

    def record_slice(self, slice_seconds: float) -> None:
        self._host_seconds += slice_seconds
        credit_seconds = self._credit_seconds + REQUEST_SECONDS_PER_HOST_SECOND * slice_seconds
        if not self._has_host_work():
            credit_seconds = max(credit_seconds, 0.0)
        self._credit_seconds = min(credit_seconds, MAX_CREDIT_SECONDS)
        self._slice_finished.set()

    async def wait_for_turn(self) -> None:
        """Call before a request's first step, which lasts until the caller's next suspension."""
        await self._lock.acquire()
        try:
            while self._credit_seconds <= 0 and self._has_host_work():
                self._slice_finished.clear()
                await self._slice_finished.wait()
        except asyncio.CancelledError:
            self._lock.release()
            raise
        # The callback runs after the step, so that the charge includes sending the response.
        asyncio.get_running_loop().call_soon(self._end_turn, time.monotonic(), self._host_seconds)

    async def wait_for_listing_turn(self) -> None:
        """Call before each further step. All listings together queue as one request."""
        async with self._listing_lock:
            for _ in range(MAX_DEFERRED_SLICE_COUNT):
                if self._credit_seconds >= RESERVED_SECONDS or not self._has_host_work():
                    break
                self._slice_finished.clear()
                await self._slice_finished.wait()
            await self.wait_for_turn()

    def _end_turn(self, start_time: float, start_host_seconds: float) -> None:
        host_seconds = self._host_seconds - start_host_seconds
        if host_seconds or self._has_host_work():
            self._credit_seconds -= time.monotonic() - start_time - host_seconds
        self._lock.release()
