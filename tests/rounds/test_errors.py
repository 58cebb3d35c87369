"""An exception in a model's code affects one cluster or one device, whose status names it."""

from collections import Counter

import pytest

from meshfl.host.jobs import JobQueue
from meshfl.protocol.effects import ScoreJob, UpdateJob
from meshfl.protocol.history import Start
from meshfl.protocol.workload import JobError
from meshfl.rounds.sums import merge_sums
from meshfl.rounds.wire.reports import ClusterSum
from meshfl.simulator.light_fleet import LightAggregation, LightFleet, LightWorkload
from tests.learning.support import create_buffer, create_workload, generate_loads, train_model
from tests.rounds.support import create_simulation, get_rounds, list_events, run_to_round

FLEET = LightFleet(100, 5, 3)


@pytest.mark.parametrize(
    ("owner", "method_name", "error_type"),
    [
        (LightAggregation, "build_candidate", ValueError),
        (LightAggregation, "build_candidate", ZeroDivisionError),
        (LightAggregation, "build_candidate", SystemExit),
        (LightWorkload, "compute_updates", RuntimeError),
        (LightWorkload, "compute_updates", SystemExit),
        (LightWorkload, "score_models", IndexError),
    ],
)
def test_an_error_on_one_model_pauses_only_its_cluster(monkeypatch, owner, method_name, error_type):
    method = getattr(owner, method_name)

    def raise_for_model(self, *arguments):
        if model in arguments or (method_name == "score_models" and model in arguments[1]):
            raise error_type("singular system")
        return method(self, *arguments)

    with create_simulation(FLEET) as simulation:
        run_to_round(simulation, 4)
        simulation.run_for(0.3)
        statuses, start_count = simulation.get_statuses(), len(list_events(simulation, Start))
        cluster_id = Counter(status.cluster_id for status in statuses.values()).most_common()[-1][0]
        members = {index for index, status in statuses.items() if status.cluster_id == cluster_id}
        (model,) = {statuses[index].served_model for index in members}
        rounds = get_rounds(simulation)
        monkeypatch.setattr(owner, method_name, raise_for_model)
        simulation.run_for(5)
        reasons = set()
        for index, status in simulation.get_statuses().items():
            if index in members:
                assert (status.state, status.serving.round) == ("paused", rounds[index])
                assert status.stale_reason
                reasons.add(status.reason)
            else:
                # Each new proposer starts with a round of its own.
                assert status.state == "training" and status.serving.round >= rounds[index] + 5
        assert any(f"raised {error_type.__name__}" in reason for reason in reasons)
        assert len(list_events(simulation, Start)) == start_count

        monkeypatch.undo()
        run_to_round(simulation, 6)
        assert {status.state for status in simulation.get_statuses().values()} == {"training"}


@pytest.mark.parametrize("method_name", ["compute_signatures", "compute_updates", "refine_updates"])
def test_an_error_in_one_kernel_affects_only_its_device(monkeypatch, method_name):
    method = getattr(LightWorkload, method_name)

    def raise_for_device(self, devices, *arguments):
        if 7 in devices:
            raise TypeError("bad window")
        return method(self, devices, *arguments)

    monkeypatch.setattr(LightWorkload, method_name, raise_for_device)
    with create_simulation(LightFleet(100, 5, 3, has_local_steps=True)) as simulation:
        run_to_round(simulation, 4)
        statuses = simulation.get_statuses()
    failed = statuses.pop(7)
    assert (failed.state, failed.stale_reason) == ("paused", None)
    assert failed.reason.endswith("raised TypeError")
    assert {status.state for status in statuses.values()} == {"training"}


@pytest.mark.parametrize(
    ("owner", "method_name"),
    [(LightWorkload, "compute_updates"), (LightAggregation, "build_candidate")],
)
def test_no_status_or_log_quotes_an_exception(monkeypatch, caplog, owner, method_name):
    message = "load_1234.5"

    def raise_error(*arguments):
        raise KeyError(message) from ValueError(message)

    def list_reasons():
        return " ".join(str(status.reason) for status in simulation.get_statuses().values())

    with create_simulation(LightFleet(12, 3, 1)) as simulation:
        run_to_round(simulation, 1)
        monkeypatch.setattr(owner, method_name, raise_error)
        assert simulation.run_until(lambda: "raised KeyError" in list_reasons(), 600)
        assert "raise_error" in caplog.text and "load_1" not in list_reasons() + caplog.text


def test_an_update_that_is_not_finite_is_an_error_of_its_device():
    loads = generate_loads(3)
    loads[1] = -1 - abs(loads[1])
    model = "tests.rounds.faulty_models:PositiveLoadModel"
    jobs = JobQueue(create_workload(create_buffer(loads), model=model))
    for index in range(3):
        jobs.add_job(index, UpdateJob(None, 1, 0), print)
    assert [type(result) for *_, result in jobs.run_batch()] == [bytes, JobError, bytes]
    assert jobs.get_error(1) == "training raised FloatingPointError"


def test_a_device_without_a_finite_forecast_adds_no_loss_to_a_validation():
    loads = generate_loads(3)
    loads[1] = -1 - abs(loads[1])
    workload = create_workload(
        create_buffer(loads), model="tests.rounds.faulty_models:NotFiniteModel"
    )
    jobs, model = JobQueue(workload), train_model(workload, [0, 2])
    for index in range(3):
        jobs.add_job(index, ScoreJob((model, model)), print)
    assert [type(result) for *_, result in jobs.run_batch()] == [tuple, JobError, tuple]


def test_an_update_of_another_size_is_left_out():
    workload = create_workload(create_buffer(generate_loads(1)))
    (update,) = workload.compute_updates([0], None, 1)
    parts = [ClusterSum(0, 1, 0, 1, 1, update + bytes(4)), ClusterSum(0, 5, 0, 5, 1, update)]
    assert merge_sums(parts, workload.aggregation) == ClusterSum(0, 6, 0, 5, 1, update)
    assert merge_sums([*parts, parts[1]], workload.aggregation).update_count == 10
    parts = [*[ClusterSum(0, 1, 0, 1, 1, update)] * 3, ClusterSum(0, 2, 0, 2, 1, update + bytes(4))]
    assert merge_sums(parts, workload.aggregation).update_count == 3


@pytest.mark.parametrize("method_name", ["compute_updates", "refine_updates"])
def test_a_gossip_estimate_of_another_size_restarts_no_device(monkeypatch, caplog, method_name):
    kernel = getattr(LightWorkload, method_name)

    def lengthen_results(self, devices, *arguments):
        results = zip(devices, kernel(self, devices, *arguments), strict=True)
        return [bytes(device % 10 == 7) + result for device, result in results]

    def add_size_check(method):
        def check_sizes(self, *updates):
            if len(set(map(len, updates))) > 1:
                raise ValueError("updates must have one size")
            return method(self, *updates)

        return check_sizes

    monkeypatch.setattr(LightWorkload, method_name, lengthen_results)
    for name in ("mix_updates", "add_local_steps"):
        monkeypatch.setattr(LightAggregation, name, add_size_check(getattr(LightAggregation, name)))
    with create_simulation(LightFleet(100, 5, 1, has_local_steps=True)) as simulation:
        run_to_round(simulation, 4)
    assert "updates must have one size" in caplog.text
    assert not any(outcome.device_error_count for outcome in simulation.outcomes.values())


@pytest.mark.parametrize("aggregation_mode", ["shared-tree", "cluster-aggregators"])
def test_exceptions_on_the_members_nearest_to_the_root_pause_no_cluster(
    monkeypatch, aggregation_mode
):
    score_models, scoring_devices, failing_devices = LightWorkload.score_models, set(), set()

    def score_or_raise(workload, devices, models):
        scoring_devices.update(devices)
        if failing_devices.intersection(devices):
            raise ImportError("no module named custom_model")
        return score_models(workload, devices, models)

    monkeypatch.setattr(LightWorkload, "score_models", score_or_raise)
    with create_simulation(LightFleet(140, 7, 1, aggregation_mode=aggregation_mode)) as simulation:
        run_to_round(simulation, 4)
        failing_devices.update(scoring_devices)
        assert 12 <= len(failing_devices) < 70
        run_to_round(simulation, 8, timeout_seconds=30)
