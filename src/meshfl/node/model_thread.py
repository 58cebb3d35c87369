"""Runs the jobs of a custom model in a thread, so that a slow or hung one does not block its node.

The thread reads only copies of the readings, and has its own instance of the model. The event loop
waits for a quick job, so only a job of over MAX_WAIT_SECONDS runs beside the node's forecasts.
"""

import asyncio
import threading
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import suppress
from dataclasses import replace
from typing import TypeVar

from meshfl.learning.registry import BUILT_IN_MODELS
from meshfl.node.paced_workload import PacedWorkload
from meshfl.protocol.workload import MODEL_ERRORS, Workload
from meshfl.readings.series import SeriesBatch

MAX_WAIT_SECONDS = 0.25

T = TypeVar("T")


class DetachedWorkload(PacedWorkload):
    """Computes updates and scores from the readings that `copy_inputs` has taken."""

    def __init__(self, source: PacedWorkload) -> None:
        super().__init__(source.settings, source._buffer)
        self.source = source
        self.batches: list[tuple[list[int], SeriesBatch]] = []

    def copy_inputs(self, devices: Sequence[int]) -> None:
        self.batches = list(self.source._read_batches(devices))
        self.batch_size = self.source.batch_size

    def is_pacing(self) -> bool:
        return self.source.is_pacing()

    def _read_batches(self, devices: Sequence[int]) -> Iterator[tuple[list[int], SeriesBatch]]:
        selected = set(devices)
        for members, batch in self.batches:
            if rows := [row for row, device in enumerate(members) if device in selected]:
                yield [members[row] for row in rows], replace(batch, values=batch.values[rows])


class ModelThread:
    """Implements host.jobs.JobRunner. Create it inside a running event loop."""

    def __init__(self, schedule_slice: Callable[[], None]) -> None:
        self._schedule_slice, self._loop = schedule_slice, asyncio.get_running_loop()
        self._workload: DetachedWorkload | None = None

    def start_job(
        self, source: Workload, devices: Sequence[int], run_job: Callable[[Workload], T]
    ) -> Future[T] | None:
        if not isinstance(source, PacedWorkload) or source.settings.model in BUILT_IN_MODELS:
            return None
        try:
            if self._workload is None or self._workload.source is not source:
                self._workload = DetachedWorkload(source)
            self._workload.copy_inputs(devices)
        except MODEL_ERRORS:
            # The caller finds the devices whose readings cannot be read.
            return None
        result: Future[T] = Future()
        # A thread of an executor would keep a node with a hung model from exiting.
        arguments = self._workload, run_job, result
        threading.Thread(target=self._run_job, args=arguments, name="model", daemon=True).start()
        wait([result], MAX_WAIT_SECONDS)
        return result

    def _run_job(
        self, workload: DetachedWorkload, run_job: Callable[[Workload], T], result: Future[T]
    ) -> None:
        try:
            value = run_job(workload)
            workload.source.batch_size, workload.batches = workload.batch_size, []
            result.set_result(value)
        except BaseException as error:
            result.set_exception(error)
        # The loop is closed if the node has stopped meanwhile.
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._schedule_slice)
