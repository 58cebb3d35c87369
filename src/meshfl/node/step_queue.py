"""Runs long work on the event loop in slices, in the order of submission.

Short work is complete when `add_steps` returns. For example, the enrollment of one device applies
at once, while that of 25,000 continues between rounds and requests, and later changes follow it.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterator

from meshfl.node.event_loop import yield_until_idle

SLICE_SECONDS = 0.02
# Work that takes less runs in one call, even beside other processes.
FIRST_SLICE_SECONDS = 0.1


async def run_steps(steps: Iterator[None]) -> None:
    deadline = time.monotonic() + SLICE_SECONDS
    for _ in steps:
        if time.monotonic() >= deadline:
            await yield_until_idle()
            deadline = time.monotonic() + SLICE_SECONDS


class StepQueue:
    def __init__(self, fail_node: Callable[[BaseException], None]) -> None:
        self._fail_node = fail_node
        self._pending: deque[Iterator[None]] = deque()
        self._task: asyncio.Task[None] | None = None
        self.is_paused = False

    @property
    def has_pending_steps(self) -> bool:
        return bool(self._pending)

    def add_steps(self, steps: Iterator[None]) -> None:
        """The event loop may run wherever `steps` yields."""
        self._pending.append(steps)
        if len(self._pending) == 1:
            self._start_steps()

    def resume_steps(self) -> None:
        self.is_paused = False
        self._start_steps()

    def _start_steps(self) -> None:
        self._run_slice(FIRST_SLICE_SECONDS)
        if self._pending and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(self._run_remaining_slices())

    def discard_steps(self) -> None:
        self._pending.clear()

    def _run_slice(self, slice_seconds: float) -> None:
        deadline = time.monotonic() + slice_seconds
        while self._pending and not self.is_paused and time.monotonic() < deadline:
            try:
                next(self._pending[0])
            except StopIteration:
                self._pending.popleft()

    async def _run_remaining_slices(self) -> None:
        try:
            while self._pending and not self.is_paused:
                await yield_until_idle()
                self._run_slice(SLICE_SECONDS)
        except Exception as error:
            self._fail_node(error)
