"""Moves a large node's heap to huge pages, since a wave visits its devices in random memory order.

Python's arenas ignore glibc's setting for huge pages, so a thread collapses the resident ranges
afterwards. That needs Linux 6.1, and does nothing elsewhere. See journal/round-time.md.
"""

import asyncio
import ctypes
import mmap
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

# The devices of a smaller node fit into the 16 MB that a TLB covers with ordinary pages.
MIN_DEVICE_COUNT = 2000
HUGE_PAGE_BYTES = 2 << 20
# A range is collapsed only if this share of it is resident, which bounds the additional memory.
MIN_RESIDENT_SHARE = 0.9
# Copying a range takes about 5 ms. The pause leaves most of a core to the running round.
PAUSE_SECONDS = 0.03
START_POLL_SECONDS = 1.0
INTERVAL_SECONDS = 300.0
_MADV_COLLAPSE = 25
_SETTING_PATH = Path("/sys/kernel/mm/transparent_hugepage/enabled")

_libc = ctypes.CDLL(None)


def list_anonymous_ranges(maps: str) -> Iterator[int]:
    """Yield the start of each aligned huge page inside the heap mappings of /proc/self/maps."""
    for line in maps.splitlines():
        bounds, permissions, _, _, _, *name = line.split()
        if permissions == "rw-p" and name in ([], ["[heap]"]):
            start, stop = (int(bound, 16) for bound in bounds.split("-"))
            start += -start % HUGE_PAGE_BYTES
            yield from range(start, stop - HUGE_PAGE_BYTES + 1, HUGE_PAGE_BYTES)


def list_heap_ranges() -> list[int]:
    """Return those of this process, or none if the machine has huge pages turned off."""
    with suppress(OSError):
        if "[never]" not in _SETTING_PATH.read_text():
            return list(list_anonymous_ranges(Path("/proc/self/maps").read_text()))
    return []


def collapse_range(start: int) -> bool:
    """Return whether the range is mostly resident, and now a huge page. Its content is kept."""
    address, length = ctypes.c_void_p(start), ctypes.c_size_t(HUGE_PAGE_BYTES)
    flags = (ctypes.c_ubyte * (HUGE_PAGE_BYTES // mmap.PAGESIZE))()
    if _libc.mincore(address, length, flags):
        return False
    is_resident = sum(flag & 1 for flag in flags) >= MIN_RESIDENT_SHARE * len(flags)
    return is_resident and not _libc.madvise(address, length, _MADV_COLLAPSE)


async def collapse_heap(has_started: Callable[[], bool]) -> None:
    """Begin once `has_started` returns True."""
    while not has_started():
        await asyncio.sleep(START_POLL_SECONDS)
    while True:
        for start in list_heap_ranges():
            if await asyncio.to_thread(collapse_range, start):
                await asyncio.sleep(PAUSE_SECONDS)
        await asyncio.sleep(INTERVAL_SECONDS)
