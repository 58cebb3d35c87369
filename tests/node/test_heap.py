import asyncio
import time
from unittest.mock import Mock

from meshfl.node import heap


def test_the_heap_is_trimmed_once_after_work(monkeypatch):
    get_cpu_seconds, trim_heap = Mock(), Mock(wraps=heap.trim_heap)
    monkeypatch.setattr(time, "process_time", get_cpu_seconds)
    monkeypatch.setattr(heap, "trim_heap", trim_heap)
    monkeypatch.setattr(heap, "TRIM_POLL_SECONDS", 0)

    async def count_trims():
        task = asyncio.create_task(heap.trim_heap_after_work())
        counts = []
        for cpu_seconds in (0, 0.001, 1, 1.001):
            get_cpu_seconds.return_value = cpu_seconds
            await asyncio.sleep(0)
            counts.append(trim_heap.call_count)
        task.cancel()
        return counts

    assert asyncio.run(count_trims()) == [0, 0, 1, 1]
