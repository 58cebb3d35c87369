"""Sheds load: bounds the time that requests wait, and the memory of those in progress.

Each route has its own queue, and only its oldest request waits at the request gate. A flood of one
route therefore delays another, such as /healthz, by one request. A refused request has no effect.
journal/load-shedding.md has the measurements.
"""

import asyncio
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager

from aiohttp import web

MAX_WAIT_SECONDS = 1.0
RETRY_AFTER_SECONDS = 1
# A queue of up to this length refuses nothing, so neither does a slow node with this many clients.
GUARANTEED_QUEUE_LENGTH = 32


def build_overload_error(cause: str) -> web.HTTPServiceUnavailable:
    return web.HTTPServiceUnavailable(
        text=f"the node is overloaded: {cause}", headers={"Retry-After": str(RETRY_AFTER_SECONDS)}
    )


class RouteQueue:
    def __init__(self, wait_for_turn: Callable[[], Awaitable[None]]) -> None:
        self._wait_for_turn = wait_for_turn
        self._lock = asyncio.Lock()
        self._arrival_times: deque[float] = deque()

    async def admit_request(self) -> None:
        """Return at the start of the request's turn, or raise an overload error."""
        arrival_times, arrival_time = self._arrival_times, time.monotonic()
        # A request that would probably time out is refused without waiting.
        if len(arrival_times) > 2 * GUARANTEED_QUEUE_LENGTH:
            self._check_delay(arrival_times[0], MAX_WAIT_SECONDS / 2)
        arrival_times.append(arrival_time)
        try:
            async with self._lock:
                if len(arrival_times) > GUARANTEED_QUEUE_LENGTH:
                    self._check_delay(arrival_time, MAX_WAIT_SECONDS)
                await self._wait_for_turn()
        finally:
            arrival_times.remove(arrival_time)

    def _check_delay(self, arrival_time: float, max_seconds: float) -> None:
        if time.monotonic() - arrival_time > max_seconds:
            raise build_overload_error(f"{len(self._arrival_times)} such requests are queued")


class Budget:
    """A fair semaphore with weights and a timeout. `unit` names what `capacity` counts."""

    def __init__(self, capacity: int, unit: str, timeout_seconds: float = MAX_WAIT_SECONDS) -> None:
        self._capacity = self._available = capacity
        self._unit, self._timeout_seconds = unit, timeout_seconds
        self._lock = asyncio.Lock()
        self._released = asyncio.Event()

    @asynccontextmanager
    async def reserve_capacity(self, amount: int) -> AsyncIterator[None]:
        """Raise an overload error unless `amount` is available within `timeout_seconds`."""
        try:
            async with asyncio.timeout(self._timeout_seconds), self._lock:
                while amount > self._available:
                    if not self._timeout_seconds:
                        # The timer would fire only after the loop has read more of each body.
                        raise TimeoutError
                    self._released.clear()
                    await self._released.wait()
                self._available -= amount
        except TimeoutError:
            cause = f"it processes at most {self._capacity} {self._unit} at a time"
            raise build_overload_error(cause) from None
        try:
            yield
        finally:
            self._available += amount
            self._released.set()
