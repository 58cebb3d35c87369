"""Lets long computations on the event loop give way to I/O, and reports the loop's errors."""

import asyncio
import time
from collections.abc import Callable
from typing import Any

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


def report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Log the error, unless uvloop has flushed TLS records to a connection that was just lost.

    uvloop raises RuntimeError there, and so logs what it ignores for any OSError. It also leaves
    the error of a handshake unread if the peer resets the connection while its dial is cancelled.
    """
    error, is_tls = context.get("exception"), context["message"] == "Fatal error on SSL protocol"
    is_unread = context["message"] == "Future exception was never retrieved"
    if is_unread and isinstance(error, ConnectionResetError):
        return
    if not (is_tls and isinstance(error, RuntimeError) and "the handler is closed" in str(error)):
        loop.default_exception_handler(context)
