"""Batches equal computations of different devices."""

import logging
from collections.abc import Callable, Sequence
from itertools import islice
from typing import Any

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


class JobQueue:
    """Holds at most one job per device and job type."""

    def __init__(self, workload: Workload) -> None:
        self.workload = workload
        self.batches: dict[Job, dict[int, tuple[Callback, bytes]]] = {}
        self._jobs: dict[type, dict[int, Job]] = {job_type: {} for job_type in _PRIORITIES}
        self._errors: dict[type, dict[int, str]] = {job_type: {} for job_type in _JOB_NAMES}
        # By device, the first model of the ScoreJob that last failed, which is normally the head's.
        self._unscored_models: dict[int, bytes] = {}
        self.update_count = 0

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

    def run_batch(self) -> list[tuple[int, Callback, Any]]:
        """Run the most urgent batch. Return each device with its callback and result."""
        batch_size = self.workload.batch_size
        # Among equally urgent jobs, fuller batches go first, then older ones.
        job = min(
            self.batches,
            key=lambda job: (
                _PRIORITIES.index(type(job)),
                isinstance(job, SignatureJob) and not job.is_urgent,
                -min(len(self.batches[job]), batch_size),
            ),
        )
        batch, jobs = self.batches[job], self._jobs[type(job)]
        devices = list(islice(batch, batch_size))
        callbacks, operands = zip(*map(batch.pop, devices), strict=True)
        for index in devices:
            del jobs[index]
        if not batch:
            del self.batches[job]
        return list(
            zip(devices, callbacks, self._isolate_errors(job, devices, operands), strict=True)
        )

    def get_error(self, index: int) -> str | None:
        """Describe a job type whose last run on device `index` raised an exception."""
        for errors in self._errors.values():
            if index in errors:
                return errors[index]
        return None

    def _isolate_errors(
        self, job: Job, devices: list[int], operands: Sequence[bytes]
    ) -> Sequence[Any]:
        """Run `job`. After an exception, bisect `devices` to find those that cause it."""
        errors = self._errors[type(job)]
        try:
            results = self._run_job(job, devices, operands)
        except MODEL_ERRORS as error:
            if len(devices) == 1:
                return [self._record_error(job, devices[0], error)]
        else:
            for index in errors.keys() & devices if errors else ():
                del errors[index]
            return results
        middle = len(devices) // 2
        return [
            *self._isolate_errors(job, devices[:middle], operands[:middle]),
            *self._isolate_errors(job, devices[middle:], operands[middle:]),
        ]

    def _record_error(self, job: Job, index: int, error: BaseException) -> JobError:
        description = f"{_JOB_NAMES[type(job)]} raised {describe_error(error)}"
        errors = self._errors[type(job)]
        if description not in errors.values():
            _logger.error("device index %d: %s\n%s", index, description, format_traceback(error))
        errors[index] = description
        if type(job) is ScoreJob:
            self._unscored_models[index] = job.models[0]
        return JobError(description)

    def _run_job(self, job: Job, devices: list[int], operands: Sequence[bytes]) -> Sequence[Any]:
        workload = self.workload
        if isinstance(job, SignatureJob):
            return workload.compute_signatures(devices)
        if isinstance(job, ScoreJob):
            return workload.score_models(devices, job.models)
        if job.gossip_step:
            return workload.refine_updates(devices, job.model, job.round, job.gossip_step, operands)
        updates = workload.compute_updates(devices, job.model, job.round, job.member_count)
        self.update_count += len(devices)
        return updates

    def _remove_job(self, index: int, job: Job) -> None:
        del self._jobs[type(job)][index]
        del self.batches[job][index]
        if not self.batches[job]:
            del self.batches[job]
