"""Keeps the cycle collector away from the devices' state, which is large and almost never garbage.

The driver freezes all objects after each long slice, so that young collections see only what I/O
allocates between slices. Reference counting frees frozen objects as usual. Frozen cycles wait for a
full collection, which takes up to 120 us per device.
"""

import asyncio
import gc
import resource
import sys
import time
from collections.abc import Callable

# The oldest generation is left to `collect_frozen_garbage`.
GC_THRESHOLDS = (20_000, 5, 1_000)
# A full collection runs once the heap has this many times the blocks that the previous one left.
MAX_HEAP_GROWTH = 1.75
# It also runs after this time, since a few blocks can hold large arrays.
MAX_COLLECTION_INTERVAL_SECONDS = 900.0
# That takes over 0.1 s above this many blocks, and so waits for this growth of the peak memory.
MAX_SMALL_HEAP_BLOCKS = 1_000_000
MAX_MEMORY_GROWTH = 1.25
HEAP_POLL_SECONDS = 2.0


def enable_collection() -> None:
    """Call once the devices exist."""
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    gc.enable()


async def collect_frozen_garbage(get_phase: Callable[[], object] = lambda: None) -> None:
    """Growth of the heap before the last change of `get_phase` starts no collection."""
    phase, limits = get_phase(), _HeapLimits()
    deadline = time.monotonic() + MAX_COLLECTION_INTERVAL_SECONDS
    while True:
        await asyncio.sleep(HEAP_POLL_SECONDS)
        if phase != (phase := get_phase()):
            limits = _HeapLimits()
        block_count = sys.getallocatedblocks()
        if block_count > limits.block_count or (
            time.monotonic() >= deadline
            and (block_count <= MAX_SMALL_HEAP_BLOCKS or _get_peak_memory() > limits.peak_memory)
        ):
            gc.unfreeze()
            gc.collect()
            gc.freeze()
            limits, deadline = _HeapLimits(), time.monotonic() + MAX_COLLECTION_INTERVAL_SECONDS


class _HeapLimits:
    def __init__(self) -> None:
        self.block_count = MAX_HEAP_GROWTH * sys.getallocatedblocks()
        self.peak_memory = MAX_MEMORY_GROWTH * _get_peak_memory()


def _get_peak_memory() -> int:
    """The unit depends on the system."""
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
