"""Returns free memory to the system, which glibc would otherwise keep for good."""

import asyncio
import ctypes
import time

# Up to this size, the 5 MB of temporary arrays of a fit exceed the state of all devices. A larger
# node reuses them so often that it would only pay the page faults.
MAX_TRIMMED_DEVICE_COUNT = 100
TRIM_POLL_SECONDS = 2.0
# About one fit. Requiring this much work between trims keeps them off an idle node.
TRIM_CPU_SECONDS = 0.01

_malloc_trim = getattr(ctypes.CDLL(None), "malloc_trim", None)


def trim_heap() -> None:
    if _malloc_trim:
        _malloc_trim(0)


async def trim_heap_after_work() -> None:
    while True:
        cpu_deadline = time.process_time() + TRIM_CPU_SECONDS
        await asyncio.sleep(TRIM_POLL_SECONDS)
        if time.process_time() >= cpu_deadline:
            trim_heap()
