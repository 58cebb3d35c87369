"""Polling for a condition."""

import asyncio
import time
from contextlib import suppress

from meshfl.client.node import NodeError

# Only a failing test waits this long, so it can be generous enough for two loaded cores.
TIMEOUT_SECONDS = 240


async def await_condition(condition):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not condition():
            await asyncio.sleep(0.005)


def wait_until(condition, timeout_seconds=TIMEOUT_SECONDS):
    """Return the first true result of `condition`. A failed request counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with suppress(NodeError):
            if result := condition():
                return result
        time.sleep(0.05)
    raise AssertionError(f"the condition still gives {condition()!r} after {timeout_seconds} s")
