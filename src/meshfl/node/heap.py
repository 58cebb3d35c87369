"""Returns free memory to the system, which glibc would otherwise keep for good."""

import asyncio
import ctypes
import sqlite3
import time
from contextlib import closing

from meshfl.learning.calendar import clear_calendar_caches
from meshfl.protocol.caches import ROUND_CACHES

# Up to this size, the 5 MB of temporary arrays of a fit exceed the state of all devices. A larger
# node reuses them so often that it would only pay the page faults.
MAX_TRIMMED_DEVICE_COUNT = 100
TRIM_POLL_SECONDS = 2.0
# About one fit. Requiring this much work between trims keeps them off an idle node.
TRIM_CPU_SECONDS = 0.01
# By default each of a node's connections caches 2 MB of pages, which the kernel also caches.
SQLITE_HEAP_BYTES = 256 << 10
# glibc's M_MMAP_THRESHOLD, and the size of the smallest array that gets its own mapping.
_MMAP_THRESHOLD_PARAMETER, _MMAP_THRESHOLD_BYTES = -3, 64 << 10

_libc = ctypes.CDLL(None)
_malloc_trim = getattr(_libc, "malloc_trim", None)


def trim_heap() -> None:
    if _malloc_trim:
        _malloc_trim(0)


def map_large_arrays() -> None:
    """Keep large arrays out of the heap, whose holes raise the peak. Each then faults its pages."""
    if _malloc_trim:
        _libc.mallopt(_MMAP_THRESHOLD_PARAMETER, _MMAP_THRESHOLD_BYTES)


def limit_sqlite_heap() -> None:
    """Make all connections of this process recycle cached pages beyond SQLITE_HEAP_BYTES."""
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.execute(f"PRAGMA soft_heap_limit={SQLITE_HEAP_BYTES}")


async def trim_heap_after_work() -> None:
    while True:
        cpu_deadline = time.process_time() + TRIM_CPU_SECONDS
        await asyncio.sleep(TRIM_POLL_SECONDS)
        if time.process_time() >= cpu_deadline:
            # Each new reading brings a new calendar, and a small node reuses no old one.
            clear_calendar_caches()
            ROUND_CACHES.clear()
            trim_heap()
