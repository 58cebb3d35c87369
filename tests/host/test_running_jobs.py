"""Jobs that continue outside the host, as those of a slow custom model do."""

from types import SimpleNamespace

from meshfl.host.jobs import JobQueue, ThreadFuture
from meshfl.protocol.effects import SignatureJob, UpdateJob
from meshfl.protocol.workload import JobError

JOB, NEXT_JOB = UpdateJob(None, 1, 0, 1), UpdateJob(None, 2, 0, 1)


class DeferringRunner:
    def start_job(self, workload, job, devices, run_job):
        self.future = future = ThreadFuture()
        self.finish_job = lambda: future.set_result(run_job(workload))
        return future


def create_workload():
    return SimpleNamespace(
        batch_size=8,
        compute_signatures=lambda devices: [b"signature"] * len(devices),
        compute_updates=lambda devices, model, number, _: [b"%d" % number] * len(devices),
    )


def start_batch():
    jobs = JobQueue(create_workload(), runner := DeferringRunner())
    for index in range(4):
        jobs.add_job(index, JOB, "first")
    assert jobs.run_batch() == [] and not jobs.has_work
    return jobs, runner


def test_a_late_result_reaches_only_the_devices_that_still_wait_for_it():
    jobs, runner = start_batch()
    jobs.remove_device(0)
    jobs.add_job(1, NEXT_JOB, "next")
    jobs.add_job(2, JOB, "repeated")
    assert not jobs.has_work
    runner.finish_job()
    assert jobs.has_work
    assert jobs.run_batch() == [(2, "repeated", b"1"), (3, "first", b"1")]
    assert jobs.run_batch() == []
    runner.finish_job()
    assert jobs.run_batch() == [(1, "next", b"2")] and not jobs.has_work


def test_a_hung_job_delays_neither_signatures_nor_a_new_workload():
    jobs, runner = start_batch()
    jobs.add_job(0, SignatureJob(), "signature")
    assert jobs.has_work
    assert jobs.run_batch() == [(0, "signature", b"signature")] and not jobs.has_work
    jobs.workload = create_workload()
    while jobs.has_work:
        assert jobs.run_batch() == []
    runner.finish_job()
    assert len(jobs.run_batch()) == 4


def test_queued_updates_await_a_thread_between_batches_but_not_past_its_timeout():
    jobs, runner = start_batch()
    jobs.add_job(4, JOB, "queued")
    assert jobs.is_awaiting_thread(4) and not jobs.is_job_running(4)
    runner.finish_job()
    assert len(jobs.run_batch()) == 4
    assert jobs.is_awaiting_thread(4) and not jobs.is_awaiting_thread(0)
    assert jobs.run_batch() == []
    runner.future.timeout_error = "no return"
    assert not jobs.is_awaiting_thread(4)


def test_jobs_fail_at_once_while_a_thread_is_past_its_timeout():
    jobs, runner = start_batch()
    runner.future.timeout_error, error = "no return", JobError("training raised TimeoutError")
    assert jobs.has_work and jobs.run_batch() == [(index, "first", error) for index in range(4)]
    assert not jobs.has_work
    jobs.add_job(0, NEXT_JOB, "next")
    assert jobs.run_batch() == [(0, "next", error)] and jobs.get_error(0) == "no return"
    runner.finish_job()
    assert jobs.has_work and jobs.run_batch() == [] and not jobs.has_work
    jobs.add_job(0, NEXT_JOB, "next")
    assert jobs.run_batch() == []
    runner.finish_job()
    assert jobs.run_batch() == [(0, "next", b"2")] and jobs.get_error(0) is None
