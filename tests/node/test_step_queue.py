import asyncio
from types import SimpleNamespace

import pytest

from meshfl.node import step_queue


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
