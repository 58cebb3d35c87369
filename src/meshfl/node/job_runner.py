"""Runs a node's updates and scores so that none blocks its event loop, with equal results.

A built-in model's job pauses between its stages. For example, one gradient of the network takes
100 ms, in ten stages. A custom model's job runs in a thread, which reads only copies of the
readings and has its own instance of the model. The event loop waits for a quick one, so only a job
of over MAX_WAIT_SECONDS runs beside the node's forecasts.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any, TypeVar

from meshfl.host.jobs import SlicedFuture, ThreadFuture
from meshfl.learning.registry import BUILT_IN_MODELS
from meshfl.learning.stages import Stages
from meshfl.node.model_threads import MAX_WAIT_SECONDS, THREAD_TIMEOUT_SECONDS
from meshfl.node.paced_workload import PacedWorkload
from meshfl.protocol.effects import Job, ScoreJob, UpdateJob
from meshfl.protocol.workload import MODEL_ERRORS, Workload
from meshfl.readings.series import SeriesBatch

# A slice ends with the first stage after this time. The former exceeds a usual batch.
SLICE_SECONDS, PACED_SLICE_SECONDS = 0.04, 0.004

T = TypeVar("T")

_logger = logging.getLogger(__name__)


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


class NodeJobRunner:
    """Implements host.jobs.JobRunner. Create it inside a running event loop."""

    def __init__(self, schedule_slice: Callable[[], None]) -> None:
        self._schedule_slice, self._loop = schedule_slice, asyncio.get_running_loop()
        self._workload: DetachedWorkload | None = None

    def start_job(
        self, workload: Workload, job: Job, devices: list[int], run_job: Callable[[Workload], Any]
    ) -> Future[Any] | None:
        if not isinstance(workload, PacedWorkload):
            return None
        if workload.settings.model in BUILT_IN_MODELS:
            return SlicedFuture(_run_slices(workload, job, devices, run_job))
        return self._start_thread(workload, devices, run_job)

    def _start_thread(
        self, source: PacedWorkload, devices: list[int], run_job: Callable[[Workload], T]
    ) -> Future[T] | None:
        try:
            if self._workload is None or self._workload.source is not source:
                self._workload = DetachedWorkload(source)
            self._workload.copy_inputs(devices)
        except MODEL_ERRORS:
            # The caller finds the devices whose readings cannot be read.
            return None
        result = ThreadFuture()
        result.add_done_callback(self._wake_loop)
        call = source.model_threads.start_call(partial(_run_job, self._workload, run_job), result)
        if not call.wait_for_result(MAX_WAIT_SECONDS):
            self._loop.call_later(THREAD_TIMEOUT_SECONDS, self._report_timeout, result)
        return result

    def _report_timeout(self, result: ThreadFuture) -> None:
        if not result.done():
            error = f"a call of the model has not returned in {THREAD_TIMEOUT_SECONDS} s"
            _logger.error("%s; if it hangs, restart the node", error)
            result.timeout_error = error
            self._schedule_slice()

    def _wake_loop(self, _: Future[Any]) -> None:
        # The loop is closed if the node has stopped meanwhile.
        with suppress(RuntimeError):
            self._loop.call_soon_threadsafe(self._schedule_slice)


def _run_job(workload: DetachedWorkload, run_job: Callable[[Workload], T]) -> T:
    value = run_job(workload)
    workload.source.batch_size, workload.batches = workload.batch_size, []
    return value


def _run_slices(
    workload: PacedWorkload, job: Job, devices: list[int], run_job: Callable[[Workload], Any]
) -> Stages[Any]:
    stages: Stages[Any]
    if isinstance(job, ScoreJob):
        stages = workload.stage_scores(devices, job.models)
    elif isinstance(job, UpdateJob) and not job.gossip_step:
        stages = workload.stage_updates(devices, job.model, job.round, job.member_count)
    else:
        return run_job(workload)
    total_seconds = 0.0
    while True:
        start_time = time.monotonic()
        deadline = start_time + (PACED_SLICE_SECONDS if workload.is_pacing() else SLICE_SECONDS)
        try:
            next(stages)
            while time.monotonic() < deadline:
                next(stages)
        except StopIteration as stop:
            if isinstance(job, UpdateJob):
                total_seconds += time.monotonic() - start_time
                workload.adapt_batch_size(len(devices), total_seconds)
            return stop.value
        except MODEL_ERRORS:
            break
        total_seconds += time.monotonic() - start_time
        yield
    # This finds the devices that cause the error.
    return run_job(workload)
