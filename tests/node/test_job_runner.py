"""A node pauses the jobs of a built-in model between stages, with the results of one call."""

import asyncio
import threading

import numpy as np
import pytest

from meshfl.host.jobs import JobQueue
from meshfl.node import job_runner
from meshfl.node.paced_workload import PacedWorkload
from meshfl.protocol.effects import ScoreJob, UpdateJob
from meshfl.protocol.settings import FleetSettings
from meshfl.protocol.workload import JobError
from tests.learning.support import (
    create_buffer,
    generate_loads,
    list_adapter_rounds,
    train_model,
    train_network,
)

DEVICES = [0, 1]


@pytest.fixture
def workload(monkeypatch):
    monkeypatch.setattr(job_runner, "SLICE_SECONDS", 0)
    return PacedWorkload(FleetSettings(fleet_id="test"), create_buffer(generate_loads(2, days=28)))


def run_slices(workload, job):
    """Return the results, and the number of slices."""

    async def run_job():
        jobs, slice_count = JobQueue(workload, job_runner.NodeJobRunner(pytest.fail)), 1
        for device in DEVICES:
            jobs.add_job(device, job, print)
        while not (completions := jobs.run_batch()):
            assert jobs.has_work and np.getbufsize() == buffer_size
            slice_count += 1
        return [result for *_, result in completions], slice_count

    buffer_size = np.getbufsize()
    return asyncio.run(run_job())


def test_the_network_trains_and_is_scored_in_many_slices(workload):
    model = train_model(workload, DEVICES, 3)
    round_number = list_adapter_rounds(workload, model)[0]
    updates, slice_count = run_slices(workload, UpdateJob(model, round_number, 0, 1))
    assert updates == workload.compute_updates(DEVICES, model, round_number)
    assert slice_count >= 10 * len(DEVICES)
    models = model, train_network(workload, DEVICES, model, 3)
    assert models[0] != models[1]
    scores, slice_count = run_slices(workload, ScoreJob(models))
    assert scores == workload.score_models(DEVICES, models)
    assert slice_count >= 4 * len(DEVICES)


def test_an_error_in_a_later_stage_pauses_only_its_device(workload, monkeypatch):
    stage_updates = workload.stage_updates

    def fail_on_device(devices, *arguments):
        updates = yield from stage_updates(devices, *arguments)
        if 1 in devices:
            raise FloatingPointError
        return updates

    monkeypatch.setattr(workload, "stage_updates", fail_on_device)
    updates, _ = run_slices(workload, UpdateJob(None, 1, 0, 1))
    assert list(map(type, updates)) == [bytes, JobError]


def test_a_hung_thread_is_awaited_until_its_timeout_and_then_reported(monkeypatch, caplog):
    monkeypatch.setattr(job_runner, "THREAD_TIMEOUT_SECONDS", 0)
    release = threading.Event()
    monkeypatch.setattr(
        job_runner.DetachedWorkload, "compute_updates", lambda *_: [b"%d" % release.wait(60)]
    )
    settings = FleetSettings(fleet_id="test", model="tests.rounds.faulty_models:SlowModel")
    workload = PacedWorkload(settings, create_buffer(generate_loads(2, days=28)))

    async def run_job():
        finished = asyncio.Event()
        jobs = JobQueue(workload, job_runner.NodeJobRunner(finished.set))
        jobs.add_job(0, UpdateJob(None, 1, 0, 1), print)
        assert jobs.run_batch() == [] and jobs.get_error(0) is None
        assert jobs.is_job_running(0) and not jobs.is_job_running(1)
        await asyncio.sleep(0.01)
        assert "has not returned" in jobs.get_error(0) and not jobs.is_job_running(0)
        finished.clear()
        release.set()
        await finished.wait()
        assert jobs.run_batch() == [(0, print, b"1")] and jobs.get_error(0) is None

    asyncio.run(run_job())
    assert caplog.text.count("has not returned") == 1
