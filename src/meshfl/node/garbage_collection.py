"""Keeps the cycle collector away from the devices' state, which is large and almost never garbage.

The driver freezes all objects after each long slice, so that young collections see only what I/O
allocates between slices. Reference counting frees frozen objects as usual. Frozen cycles wait for a
full collection, which takes up to 120 us per device.
"""

import asyncio
import gc
import sys
import time
from collections.abc import Callable

# The oldest generation is left to `collect_frozen_garbage`.
GC_THRESHOLDS = (20_000, 5, 1_000)
# A full collection runs once the heap has this many times the blocks that the previous one left.
# Before the first one, the base is the heap after the bootstrap, which grows it by up to half.
MAX_HEAP_GROWTH = 1.75
# It also runs after this time, since a few blocks can hold large arrays.
MAX_COLLECTION_INTERVAL_SECONDS = 900.0
HEAP_POLL_SECONDS = 2.0


def enable_collection() -> None:
    """Call once the devices exist."""
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    gc.enable()


async def collect_frozen_garbage(has_started: Callable[[], bool] = lambda: True) -> None:
    is_starting = not has_started()
    while True:
        max_block_count = MAX_HEAP_GROWTH * sys.getallocatedblocks()
        deadline = time.monotonic() + MAX_COLLECTION_INTERVAL_SECONDS
        while sys.getallocatedblocks() <= max_block_count and time.monotonic() < deadline:
            await asyncio.sleep(HEAP_POLL_SECONDS)
            if is_starting and has_started():
                is_starting, max_block_count = False, MAX_HEAP_GROWTH * sys.getallocatedblocks()
        gc.unfreeze()
        gc.collect()
        gc.freeze()
