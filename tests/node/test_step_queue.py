import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from meshfl.node import step_queue
from meshfl.readings.series import Series
from tests.node.test_reading_owners import open_node
from tests.node.test_reading_writer import run_async
from tests.readings.files import START


def test_long_work_yields_to_the_event_loop_and_keeps_its_order(monkeypatch):
    clock, events = iter(range(10_000)), []
    monkeypatch.setattr(step_queue, "time", SimpleNamespace(monotonic=lambda: next(clock)))
    monkeypatch.setattr(step_queue, "SLICE_SECONDS", 5)
    monkeypatch.setattr(step_queue, "FIRST_SLICE_SECONDS", 5)

    def run_steps(name, step_count):
        for _ in range(step_count):
            events.append(name)
            yield

    async def add_work():
        queue = step_queue.StepQueue(pytest.fail)
        queue.add_steps(run_steps("short", 1))
        assert events == ["short"] and not queue.has_pending_steps
        queue.add_steps(run_steps("long", 20))
        queue.add_steps(run_steps("later", 1))
        counts = {len(events)}
        while queue.has_pending_steps:
            await asyncio.sleep(0)
            counts.add(len(events))
        return sorted(counts)

    assert asyncio.run(add_work()) == [5, 9, 13, 17, 21, 22]
    assert events == ["short", *["long"] * 20, "later"]


@run_async
async def test_changed_files_of_many_devices_apply_in_slices(tmp_path, monkeypatch):
    monkeypatch.setattr(step_queue, "SLICE_SECONDS", 0)
    devices = {index: f"pole-{index}" for index in range(5)}
    async with open_node(tmp_path, devices) as node:
        buffer, counts = node.buffer, set()
        buffer.load_histories(devices)
        history = Series(START // 900, np.ones(10, np.float32))
        buffer.read_changed_files = lambda: dict.fromkeys(devices.values(), history)
        task = asyncio.create_task(node.reload_changed_files())
        while not task.done():
            await asyncio.sleep(0)
            counts.add(sum(buffer.get_window(index).values[-1] == 1 for index in devices))
        assert counts == set(range(6))
