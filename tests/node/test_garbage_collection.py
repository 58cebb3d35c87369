import asyncio
import gc
import sys
import weakref

from meshfl.node import garbage_collection


class Cycle:
    def __init__(self):
        self.reference = self


def test_a_frozen_cycle_is_freed_once_the_heap_has_grown(monkeypatch):
    block_counts = [1000]
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: block_counts[-1])
    monkeypatch.setattr(garbage_collection, "HEAP_POLL_SECONDS", 0)

    async def grow_heap():
        cycle = Cycle()
        reference = weakref.ref(cycle)
        gc.freeze()
        del cycle
        task = asyncio.create_task(garbage_collection.collect_frozen_garbage())
        freed_states = []
        for block_count in (1000, 1500, 2000):
            block_counts.append(block_count)
            await asyncio.sleep(0)
            freed_states.append(reference() is None)
        task.cancel()
        return freed_states

    try:
        assert asyncio.run(grow_heap()) == [False, False, True]
    finally:
        gc.unfreeze()
