import asyncio
import sqlite3
import time
from contextlib import closing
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


def test_the_sqlite_limit_applies_to_connections_that_are_already_open():
    with closing(sqlite3.connect(":memory:")) as connection:
        heap.limit_sqlite_heap()
        limit_bytes = connection.execute("PRAGMA soft_heap_limit").fetchone()[0]
        connection.execute("PRAGMA soft_heap_limit=0")
    assert limit_bytes == heap.SQLITE_HEAP_BYTES
