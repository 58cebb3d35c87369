"""Lets long computations on the event loop give way to I/O."""

import asyncio
import time
from collections.abc import Callable

# A request on a new connection takes about seven iterations of the event loop. A single `sleep(0)`
# would put a computation between each two.
IDLE_ITERATION_COUNT = 8
IDLE_ITERATION_SECONDS = 0.0001
IO_BUDGET_SECONDS = 0.02


async def yield_until_idle(
    budget_seconds: float = IO_BUDGET_SECONDS,
    get_excluded_seconds: Callable[[], float] = lambda: 0.0,
) -> None:
    """Run the event loop until it has no other work, for at most `budget_seconds`.

    `get_excluded_seconds` returns the total time so far of any work to ignore.
    """

    def get_time() -> float:
        return time.monotonic() - get_excluded_seconds()

    deadline, idle_count = get_time() + budget_seconds, 0
    while idle_count < IDLE_ITERATION_COUNT and (start_time := get_time()) < deadline:
        await asyncio.sleep(0)
        is_idle = get_time() - start_time < IDLE_ITERATION_SECONDS
        idle_count = idle_count + 1 if is_idle else 0
