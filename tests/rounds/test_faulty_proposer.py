"""One node with faulty arithmetic neither stops nor spoils the models for long."""

from itertools import cycle, pairwise

import pytest

from meshfl.device.step_down import FAILED_PROPOSER_SECONDS
from meshfl.protocol.health import CAUSES, COUNT_NAMES
from meshfl.protocol.history import Decide
from meshfl.protocol.workload import JobError
from meshfl.rounds.comparison import MAX_LOSS_RATIO
from meshfl.simulator.light_fleet import LightAggregation, LightFleet, LightWorkload
from tests.rounds.support import run_rounds, run_to_round
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    get_newest_epoch,
    start_simulation,
)

OPTIMAL_LOSS = 0.1


@pytest.fixture(autouse=True)
def converged_model(monkeypatch):
    """A model is its own loss as text, and a sound solution is the optimum."""
    monkeypatch.setattr(LightAggregation, "build_candidate", lambda *_: b"%r" % OPTIMAL_LOSS)
    monkeypatch.setattr(LightAggregation, "build_blends", lambda *_: [])
    monkeypatch.setattr(
        LightAggregation,
        "build_damped_candidate",
        lambda _, model, candidate, count: b"%r" % (0.99 * float(model) + 0.01 * float(candidate)),
    )
    monkeypatch.setattr(
        LightWorkload,
        "score_models",
        lambda _, devices, models: [tuple(map(float, models))] * len(devices),
    )


def return_no_solution(model, update):
    return None


def raise_error(model, update):
    raise ArithmeticError


def flip_step(model, update):
    """A step away from the optimum doubles the distance, and so quadruples the excess loss."""
    return b"%r" % (OPTIMAL_LOSS + 4 * max(float(model) - OPTIMAL_LOSS, 1e-4))


def find_proposer_nodes(simulation):
    return [node for node, host in simulation.get_hosts().items() if host.get_proposers()]


def inject_fault(simulation, node, build_candidate):
    simulation.get_hosts()[node]._platform.aggregation.build_candidate = build_candidate


def list_served_losses(simulation):
    return {float(status.served_model) for status in simulation.get_statuses().values()}


def list_failed_proposers(simulation):
    reports = (host.health.newest_report for host in simulation.get_hosts().values())
    health = max(reports, key=lambda report: report.arrival_time).health
    names = [p.device_id for p in health.worst if CAUSES[p.cause_index] == "failed_proposer"]
    assert health.counts[COUNT_NAMES.index("failed_proposer")] == len(names)
    return names


@pytest.mark.parametrize("build_candidate", [return_no_solution, raise_error, flip_step])
@pytest.mark.parametrize(
    ("profile", "nodes_per_domain"), [("lan", 1), ("lan", 5), ("wisun-150", 1)]
)
def test_a_proposer_whose_solutions_fail_steps_down(profile, nodes_per_domain, build_candidate):
    fleet = LightFleet(60, 5, 2, nodes_per_domain=nodes_per_domain, round_interval_seconds=300)
    with start_simulation(fleet, profile) as simulation:
        run_to_round(simulation, 3)
        [faulty_node] = find_proposer_nodes(simulation)
        faulty_host = simulation.get_hosts()[faulty_node]
        [proposer_id] = (faulty_host.specs[i].device_id for i in faulty_host.get_proposers())
        inject_fault(simulation, faulty_node, build_candidate)
        for _ in range(24 if build_candidate is flip_step else 4):
            simulation.run_for(300)
            assert max(list_served_losses(simulation)) <= MAX_LOSS_RATIO * OPTIMAL_LOSS
        assert faulty_node not in find_proposer_nodes(simulation)
        assert list_served_losses(simulation) == {OPTIMAL_LOSS}
        assert {status.state for status in simulation.get_statuses().values()} == {"training"}
        assert list_failed_proposers(simulation) == [proposer_id]
    check_promises(simulation)


def test_the_health_forgets_a_failed_proposer_after_a_day():
    with start_simulation(LightFleet(20, 3, 1, round_interval_seconds=7200)) as simulation:
        run_to_round(simulation, 3)
        inject_fault(simulation, *find_proposer_nodes(simulation), return_no_solution)
        simulation.run_for(4 * 7200)
        assert len(list_failed_proposers(simulation)) == 1
        simulation.run_for(FAILED_PROPOSER_SECONDS)
        assert not list_failed_proposers(simulation)


def test_a_fault_of_every_node_moves_the_role_ever_more_rarely(monkeypatch):
    with start_simulation(LightFleet(40, 8, 1)) as simulation:
        run_to_round(simulation, 3)
        with monkeypatch.context() as patch:
            patch.setattr(LightAggregation, "build_candidate", lambda *_: None)
            proposers = [entry.devices for entry in collect_entries(simulation, 50, Decide)]
        [entry] = get_newest_epoch(simulation).record.clusters
        change_count = sum(a != b for a, b in pairwise(proposers))
        assert entry.failure_count > 32 and change_count == entry.failure_count.bit_length() - 1
        assert len(list_failed_proposers(simulation)) == 1
        run_rounds(simulation, 2)
        assert get_newest_epoch(simulation).record.clusters[0].failure_count == 0


def test_candidates_that_often_fail_move_no_proposer(monkeypatch):
    losses = cycle([2 * OPTIMAL_LOSS] * 11 + [OPTIMAL_LOSS])
    with start_simulation(LightFleet(20, 4, 1)) as simulation:
        run_to_round(simulation, 3)
        monkeypatch.setattr(LightAggregation, "build_candidate", lambda *_: b"%r" % next(losses))
        assert len({entry.devices[0] for entry in collect_entries(simulation, 40, Decide)}) == 1
        assert not list_failed_proposers(simulation)


def test_the_role_passes_over_several_faulty_nodes():
    with start_simulation(LightFleet(40, 4, 1)) as simulation:
        run_to_round(simulation, 3)
        sound_node = max(set(range(4)) - set(find_proposer_nodes(simulation)))
        for node in set(range(4)) - {sound_node}:
            inject_fault(simulation, node, return_no_solution)
        run_to_round(simulation, 10, timeout_seconds=30)
        assert find_proposer_nodes(simulation) == [sound_node]


def test_a_faulty_aggregator_stops_no_cluster():
    fleet = LightFleet(200, 5, 2, aggregation_mode="cluster-aggregators")
    with start_simulation(fleet) as simulation:
        run_to_round(simulation, 5)
        for node in set(range(5)) - set(find_proposer_nodes(simulation)):
            inject_fault(simulation, node, return_no_solution)
        run_to_round(simulation, 12, timeout_seconds=30)


def test_a_faulty_proposer_stays_named_after_later_rejections(monkeypatch):
    with start_simulation(LightFleet(20, 4, 1)) as simulation:
        run_to_round(simulation, 3)
        inject_fault(simulation, *find_proposer_nodes(simulation), return_no_solution)
        run_rounds(simulation, 10)
        [name] = list_failed_proposers(simulation)
        losses = iter([2 * OPTIMAL_LOSS] * 4)
        monkeypatch.setattr(
            LightAggregation, "build_candidate", lambda *_: b"%r" % next(losses, OPTIMAL_LOSS)
        )
        run_rounds(simulation, 12)
        assert list(list_failed_proposers(simulation)) == [name]


def test_a_proposer_whose_first_model_forecasts_nan_steps_down(monkeypatch):
    faulty_aggregations = []

    def build_candidate(aggregation, *_):
        faulty_aggregations.append(aggregation)
        return b"nan" if aggregation is faulty_aggregations[0] else b"%r" % OPTIMAL_LOSS

    def score_models(_, devices, models):
        error = JobError("no forecast is finite")
        return [error if set(models) == {b"nan"} else tuple(map(float, models))] * len(devices)

    monkeypatch.setattr(LightAggregation, "build_candidate", build_candidate)
    monkeypatch.setattr(LightWorkload, "score_models", score_models)
    with start_simulation(LightFleet(40, 8, 1)) as simulation:
        simulation.run_for(60)
        assert get_newest_epoch(simulation).record.clusters[0].head.round
        assert list_served_losses(simulation) == {OPTIMAL_LOSS}
        assert len(list_failed_proposers(simulation)) == 1
