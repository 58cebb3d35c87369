"""Batches equal computations of different devices."""

import logging
from collections.abc import Callable, Generator, Iterable, Sequence
from concurrent.futures import Future
from functools import partial
from itertools import islice
from typing import Any, NamedTuple, Protocol

from meshfl.protocol.effects import Job, ScoreJob, SignatureJob, UpdateJob
from meshfl.protocol.workload import (
    MODEL_ERRORS,
    JobError,
    Workload,
    describe_error,
    format_traceback,
)

Callback = Callable[[Any], None]

# A whole fleet waits for the few devices that score, so they go first.
_PRIORITIES = (ScoreJob, UpdateJob, SignatureJob)
_JOB_NAMES = {SignatureJob: "the signature", UpdateJob: "training", ScoreJob: "validation"}

_logger = logging.getLogger(__name__)


class SlicedFuture(Future[Any]):
    """Completes only through calls of `run_slice`, between which the host handles its events."""

    def __init__(self, slices: Generator[None, None, Any]) -> None:
        super().__init__()
        self._slices = slices
        self.run_slice()

    def run_slice(self) -> None:
        try:
            next(self._slices)
        except StopIteration as stop:
            self.set_result(stop.value)


class ThreadFuture(Future[Any]):
    """Completes in another thread, while the host handles its events."""

    # Describes the delay once the thread has exceeded its timeout.
    timeout_error: str | None = None


class JobRunner(Protocol):
    def start_job(
        self,
        workload: Workload,
        job: Job,
        devices: list[int],
        run_job: Callable[[Workload], Any],
        /,
    ) -> Future[Any] | None:
        """Return the future result of `run_job(workload)`, or None to leave it to the caller."""


class _RunningBatch(NamedTuple):
    workload: Workload
    job: Job
    devices: list[int]
    operands: list[bytes]
    future: Future[Sequence[Any]]


class JobQueue:
    """Holds at most one job per device and job type."""

    def __init__(self, workload: Workload, runner: JobRunner | None = None) -> None:
        self.workload = workload
        self.batches: dict[Job, dict[int, tuple[Callback, bytes]]] = {}
        self._jobs: dict[type, dict[int, Job]] = {job_type: {} for job_type in _PRIORITIES}
        self._errors: dict[type, dict[int, str]] = {job_type: {} for job_type in _JOB_NAMES}
        # By device, the first model of the ScoreJob that last failed, which is normally the head's.
        self._unscored_models: dict[int, bytes] = {}
        self.update_count = 0
        # It runs one batch at a time. Only signatures, which need no model, go on meanwhile.
        self._runner = runner
        self._running: _RunningBatch | None = None
        # Whether the newest batch got a thread. It stays true between two batches.
        self._uses_threads = False

    def add_job(self, index: int, job: Job, callback: Callback, operand: bytes = b"") -> None:
        jobs = self._jobs[type(job)]
        if index in jobs:
            self._remove_job(index, jobs[index])
        jobs[index] = job
        if (
            index in self._unscored_models
            and type(job) is UpdateJob
            and job.model not in (None, self._unscored_models[index])
        ):
            # The cluster has moved on, and this device may never validate again.
            del self._unscored_models[index]
            self._errors[ScoreJob].pop(index, None)
        self.batches.setdefault(job, {})[index] = (callback, operand)

    def remove_device(self, index: int) -> None:
        for errors in self._errors.values():
            errors.pop(index, None)
        for jobs in self._jobs.values():
            if index in jobs:
                self._remove_job(index, jobs[index])

    @property
    def has_work(self) -> bool:
        if (running := self._running) is None or self._get_timeout_error():
            return bool(self.batches) or (running is not None and self._has_ended(running))
        return (
            isinstance(running.future, SlicedFuture)
            or self._has_ended(running)
            or any(type(job) is SignatureJob for job in self.batches)
        )

    def run_batch(self) -> list[tuple[int, Callback, Any]]:
        """Run the most urgent batch. Return each finished device with its callback and result."""
        if (running := self._running) and self._has_ended(running):
            return self._finish_running_batch(running)
        if running and isinstance(running.future, SlicedFuture):
            running.future.run_slice()
            return self._finish_running_batch(running) if running.future.done() else []
        batch_size, timeout_error = self.workload.batch_size, self._get_timeout_error()
        is_waiting = running is not None and timeout_error is None
        # Among equally urgent jobs, fuller batches go first, then older ones.
        job = min(
            (job for job in self.batches if not is_waiting or type(job) is SignatureJob),
            key=lambda job: (
                _PRIORITIES.index(type(job)),
                isinstance(job, SignatureJob) and not job.is_urgent,
                -min(len(self.batches[job]), batch_size),
            ),
        )
        devices = list(islice(self.batches[job], batch_size))
        if timeout_error and type(job) is not SignatureJob:
            # Each wave would otherwise wait for these devices until its own timeout.
            return self._finish_jobs(job, devices, [TimeoutError(timeout_error)] * len(devices))
        operands = [entry[1] for entry in islice(self.batches[job].values(), batch_size)]
        run_job = partial(_isolate_errors, job=job, devices=devices, operands=operands)
        runner = None if type(job) is SignatureJob else self._runner
        if runner and (future := runner.start_job(self.workload, job, devices, run_job)):
            self._uses_threads = isinstance(future, ThreadFuture)
            self._running = running = _RunningBatch(self.workload, job, devices, operands, future)
            return self._finish_running_batch(running) if future.done() else []
        return self._finish_jobs(job, devices, run_job(self.workload))

    def get_error(self, index: int) -> str | None:
        """Describe a hung thread, or a job type whose last run on `index` raised an exception."""
        if timeout_error := self._get_timeout_error():
            return timeout_error
        for errors in self._errors.values():
            if index in errors:
                return errors[index]
        return None

    def is_job_running(self, index: int) -> bool:
        """Return whether a thread within its timeout computes a job of device `index`."""
        running = self._running
        if running is None or not isinstance(running.future, ThreadFuture):
            return False
        return running.future.timeout_error is None and index in running.devices

    def is_awaiting_thread(self, index: int) -> bool:
        """Return whether an update of device `index` is queued for a thread, and none hangs."""
        return (
            self._uses_threads and index in self._jobs[UpdateJob] and not self._get_timeout_error()
        )

    def _get_timeout_error(self) -> str | None:
        future = self._running.future if self._running else None
        return future.timeout_error if isinstance(future, ThreadFuture) else None

    def _has_ended(self, running: _RunningBatch) -> bool:
        """A new workload does not wait for the former model, which may hang."""
        return running.future.done() or running.workload is not self.workload

    def _finish_running_batch(self, running: _RunningBatch) -> list[tuple[int, Callback, Any]]:
        """Its jobs have stayed in `batches`, where a device may have replaced or repeated one."""
        self._running = None
        if running.workload is not self.workload:
            return []
        batch = self.batches.get(running.job, {})
        outcomes = zip(running.devices, running.operands, running.future.result(), strict=True)
        results = {
            index: result
            for index, operand, result in outcomes
            if index in batch and batch[index][1] == operand
        }
        return self._finish_jobs(running.job, list(results), results.values()) if results else []

    def _finish_jobs(
        self, job: Job, devices: list[int], results: Iterable[Any]
    ) -> list[tuple[int, Callback, Any]]:
        batch, jobs, errors = self.batches[job], self._jobs[type(job)], self._errors[type(job)]
        completions, is_update = [], type(job) is UpdateJob and not job.gossip_step
        for index, result in zip(devices, results, strict=True):
            del jobs[index]
            if isinstance(result, BaseException):
                completions.append(
                    (index, batch.pop(index)[0], self._record_error(job, index, result))
                )
                continue
            if errors:
                errors.pop(index, None)
            self.update_count += is_update
            completions.append((index, batch.pop(index)[0], result))
        if not batch:
            del self.batches[job]
        return completions

    def _record_error(self, job: Job, index: int, error: BaseException) -> JobError:
        description = f"{_JOB_NAMES[type(job)]} raised {describe_error(error)}"
        errors = self._errors[type(job)]
        if description not in errors.values():
            _logger.error("device index %d: %s\n%s", index, description, format_traceback(error))
        errors[index] = description
        if type(job) is ScoreJob:
            self._unscored_models[index] = job.models[0]
        return JobError(description)

    def _remove_job(self, index: int, job: Job) -> None:
        del self._jobs[type(job)][index]
        del self.batches[job][index]
        if not self.batches[job]:
            del self.batches[job]


def _isolate_errors(
    workload: Workload, job: Job, devices: list[int], operands: list[bytes]
) -> Sequence[Any]:
    """Run `job`. After an exception, bisect `devices`, and return it for those that cause it."""
    try:
        return _run_job(workload, job, devices, operands)
    except MODEL_ERRORS as error:
        if len(devices) == 1:
            return [error]
    middle = len(devices) // 2
    return [
        *_isolate_errors(workload, job, devices[:middle], operands[:middle]),
        *_isolate_errors(workload, job, devices[middle:], operands[middle:]),
    ]


def _run_job(
    workload: Workload, job: Job, devices: list[int], operands: Sequence[bytes]
) -> Sequence[Any]:
    if isinstance(job, SignatureJob):
        return workload.compute_signatures(devices)
    if isinstance(job, ScoreJob):
        return workload.score_models(devices, job.models)
    if job.gossip_step:
        return workload.refine_updates(devices, job.model, job.round, job.gossip_step, operands)
    return workload.compute_updates(devices, job.model, job.round, job.member_count)
