import asyncio
import gc
import resource
import sys
import weakref
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from meshfl.node import garbage_collection


class Cycle:
    def __init__(self):
        self.reference = self


@pytest.mark.parametrize(("start_count", "limit_count"), [(1000, 2000), (1500, 3000)])
def test_a_frozen_cycle_is_freed_once_the_heap_has_grown(monkeypatch, start_count, limit_count):
    """The bootstrap ends at `start_count` blocks."""
    block_counts = [1000]
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: block_counts[-1])
    monkeypatch.setattr(garbage_collection, "HEAP_POLL_SECONDS", 0)

    async def grow_heap():
        cycle = Cycle()
        reference = weakref.ref(cycle)
        gc.freeze()
        del cycle
        task = asyncio.create_task(
            garbage_collection.collect_frozen_garbage(lambda: block_counts[-1] >= start_count)
        )
        freed_states = []
        for block_count in (1000, 1500, 1.7 * start_count, limit_count):
            block_counts.append(block_count)
            await asyncio.sleep(0)
            freed_states.append(reference() is None)
        task.cancel()
        return freed_states

    try:
        assert asyncio.run(grow_heap()) == [False, False, False, True]
    finally:
        gc.unfreeze()


@pytest.mark.parametrize(
    ("block_count", "peak_memory", "is_collected"),
    [(1000, 100, True), (5_000_000, 120, False), (5_000_000, 130, True)],
)
def test_a_large_heap_is_collected_periodically_only_if_its_memory_has_grown(
    monkeypatch, block_count, peak_memory, is_collected
):
    usage, collect = SimpleNamespace(ru_maxrss=100), Mock()
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: block_count)
    monkeypatch.setattr(resource, "getrusage", lambda _: usage)
    monkeypatch.setattr(garbage_collection, "gc", Mock(collect=collect))
    monkeypatch.setattr(garbage_collection, "HEAP_POLL_SECONDS", 0)
    monkeypatch.setattr(garbage_collection, "MAX_COLLECTION_INTERVAL_SECONDS", 0)

    async def grow_memory():
        task = asyncio.create_task(garbage_collection.collect_frozen_garbage())
        await asyncio.sleep(0)
        usage.ru_maxrss = peak_memory
        await asyncio.sleep(0)
        task.cancel()

    asyncio.run(grow_memory())
    assert collect.called == is_collected
