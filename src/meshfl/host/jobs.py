"""Batches equal computations of different devices."""

import logging
from collections.abc import Callable, Sequence
from itertools import islice
from typing import Any

from meshfl.protocol.effects import Job, ScoreJob, SignatureJob, UpdateJob
from meshfl.protocol.workload import Workload

Callback = Callable[[Any], None]

# A whole fleet waits for the few devices that score, so they go first.
_PRIORITIES = (ScoreJob, UpdateJob, SignatureJob)

_logger = logging.getLogger(__name__)


class JobQueue:
    """Holds at most one job per device and job type."""

    def __init__(self, workload: Workload) -> None:
        self._workload = workload
        self.batches: dict[Job, dict[int, tuple[Callback, bytes]]] = {}
        self._jobs: dict[type, dict[int, Job]] = {job_type: {} for job_type in _PRIORITIES}
        self.update_count = 0

    def add_job(self, index: int, job: Job, callback: Callback, operand: bytes) -> None:
        jobs = self._jobs[type(job)]
        if index in jobs:
            self._remove_job(index, jobs[index])
        jobs[index] = job
        self.batches.setdefault(job, {})[index] = (callback, operand)

    def remove_device(self, index: int) -> None:
        for jobs in self._jobs.values():
            if index in jobs:
                self._remove_job(index, jobs[index])

    def run_batch(self) -> list[tuple[int, Callback, Any]]:
        """Run the most urgent batch. Return each device with its callback and result."""
        batch_size = self._workload.batch_size
        # Among jobs of one type, fuller batches go first, then older ones.
        job = min(
            self.batches,
            key=lambda job: (
                _PRIORITIES.index(type(job)),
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
        try:
            results = self._run_job(job, devices, operands)
        except ValueError:
            _logger.exception("%s has a malformed model or update", type(job).__name__)
            results = [None] * len(devices)
        return list(zip(devices, callbacks, results, strict=True))

    def _run_job(self, job: Job, devices: list[int], operands: Sequence[bytes]) -> Sequence[Any]:
        workload = self._workload
        if isinstance(job, SignatureJob):
            return workload.compute_signatures(devices)
        if isinstance(job, ScoreJob):
            return workload.score_models(devices, job.models)
        if job.gossip_step:
            return workload.refine_updates(devices, job.model, job.round, job.gossip_step, operands)
        self.update_count += len(devices)
        return workload.compute_updates(devices, job.model, job.round, job.member_count)

    def _remove_job(self, index: int, job: Job) -> None:
        del self._jobs[type(job)][index]
        del self.batches[job][index]
        if not self.batches[job]:
            del self.batches[job]
