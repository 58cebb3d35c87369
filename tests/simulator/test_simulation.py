from dataclasses import replace

import pytest

from benchmarks.radio.long_churn import simulate_churn
from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import (
    NodeConditions,
    SetConditions,
    SetCuts,
    SetPaused,
    SnapshotDisk,
    StartNode,
    StopNode,
)
from meshfl.faults.schedule import FaultSchedule, Pause
from meshfl.protocol.history import Decide, Propose, Save, Stop
from meshfl.simulator.campaign import draw_case
from meshfl.simulator.durability import DurabilityCheck
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation

FLEET = LightFleet(20, 5, group_count=1)


def create_simulation(fleet=FLEET, **options):
    return Simulation(plan_light_fleet(fleet, SimulationOptions(**options)))


def get_epoch(simulation, node):
    return simulation.get_hosts()[node].newest_epoch.number


def run_until_epoch(simulation, node, epoch):
    simulation.run_for(0.001)
    assert simulation.run_until(lambda: get_epoch(simulation, node) >= epoch, 10 * epoch)


def list_events(simulation, event_type):
    return [entry.event for entry in simulation.entries if isinstance(entry.event, event_type)]


def record_trace(fleet, options, seconds):
    with Simulation(plan_light_fleet(fleet, options)) as simulation:
        simulation.run_for(seconds)
    assert list_events(simulation, Decide)
    return simulation.entries, simulation.outcomes


@pytest.mark.parametrize("seed", range(4))
def test_trace_under_faults_does_not_depend_on_the_worker_count(seed):
    case = draw_case(seed)
    sharded = replace(case.options, worker_count=3)
    assert record_trace(case.fleet, case.options, 20) == record_trace(case.fleet, sharded, 20)


def test_radio_trace_depends_on_the_seed_only():
    options = SimulationOptions(1, LINK_PROFILES["wisun-50"], churn_per_hour=0.5)
    trace = record_trace(FLEET, options, 30)
    assert trace == record_trace(FLEET, replace(options, worker_count=2), 30)
    assert trace != record_trace(FLEET, replace(options, seed=2), 30)


def test_radio_trace_under_churn_does_not_depend_on_the_worker_count():
    # Churn follows the clock on radio, so this rate stops a third of the devices in 120 s.
    options = SimulationOptions(1, LINK_PROFILES["wisun-50"], churn_per_hour=10)
    trace = record_trace(FLEET, options, 120)
    assert any(isinstance(entry.event, Stop) for entry in trace[0])
    assert trace == record_trace(FLEET, replace(options, worker_count=2), 120)


@pytest.mark.parametrize(
    ("disk", "expected_epoch"), [("same", 6), ("old", 3), ("empty", -1), ("corrupt", -1)]
)
def test_node_restarts_with_the_requested_disk(disk, expected_epoch):
    with create_simulation() as simulation:
        run_until_epoch(simulation, 0, 3)
        simulation.apply_action(SnapshotDisk(0, 7))
        run_until_epoch(simulation, 0, 6)
        simulation.apply_action(StopNode(0, "power_loss"))
        simulation.apply_action(StartNode(0, disk, 7))
        simulation.run_for(1e-6)
        assert get_epoch(simulation, 0) == expected_epoch
        run_until_epoch(simulation, 0, 8)


@pytest.mark.parametrize(("has_power_loss", "expected_epoch"), [(True, 0), (False, 1)])
def test_power_loss_drops_the_write_in_flight(has_power_loss, expected_epoch):
    with create_simulation(replace(FLEET, node_count=1)) as simulation:
        simulation.apply_action(SetConditions(0, NodeConditions(write_delay_seconds=0.5)))
        assert simulation.run_until(lambda: list_events(simulation, Decide), 60)
        simulation.run_for(0.25)
        if has_power_loss:
            simulation.apply_action(StopNode(0, "power_loss"))
        simulation.run_for(1)
        simulation.apply_action(StopNode(0, "power_loss"))
        simulation.apply_action(StartNode(0))
        simulation.run_for(1e-6)
        assert get_epoch(simulation, 0) == expected_epoch


@pytest.mark.parametrize(
    ("fault", "repair"),
    [
        (SetPaused(0, True), SetPaused(0, False)),
        (SetConditions(0, NodeConditions(is_disk_full=True)), SetConditions(0, NodeConditions())),
        (SetCuts(frozenset((peer, 0) for peer in range(1, 5))), SetCuts(frozenset())),
    ],
)
def test_impaired_node_falls_behind_until_it_is_repaired(fault, repair):
    with create_simulation() as simulation:
        run_until_epoch(simulation, 0, 5)
        simulation.apply_action(fault)
        run_until_epoch(simulation, 1, 9)
        assert get_epoch(simulation, 0) == 5
        simulation.apply_action(repair)
        run_until_epoch(simulation, 0, 9)


def test_drift_causes_a_repartition_that_triggers_faults():
    pause = Pause(at_phase="repartition", duration_seconds=1)
    fleet = LightFleet(60, 5, drift_epoch=3)
    with create_simulation(fleet, faults=FaultSchedule((pause,))) as simulation:
        assert simulation.run_until(lambda: simulation.injector.is_finished, 30)
    assert len({proposal.partition_hash for proposal in list_events(simulation, Propose)}) > 1


def test_durability_check_finds_a_missing_model():
    with create_simulation() as simulation:
        durability = DurabilityCheck(simulation)
        run_until_epoch(simulation, 0, 4)
    assert list(durability.find_losses()) == []
    model = simulation.read_model(list_events(simulation, Save)[0].model_hash)
    for outcome in simulation.outcomes.values():
        rows = outcome.disk_images[-1].rows
        for key in [key for key, value in rows.items() if value == model]:
            del rows[key]
    assert "does not hold it" in next(durability.find_losses())


@pytest.mark.parametrize("is_proposer", [False, True])
def test_device_cut_off_for_100_rounds_serves_the_head_within_one_round(is_proposer):
    with create_simulation(LightFleet(12, 12, group_count=1, mean_degree=8)) as simulation:
        placement = simulation.plan.placement
        by_rank = placement.get_nodes(placement.election_ranks.argsort()).tolist()
        isolated, other = by_rank[0 if is_proposer else -1], by_rank[1]

        def get_status(node):
            return simulation.get_statuses()[placement.node_ranges[node].start]

        def get_round(node):
            return get_status(node).serving.round

        run_until_epoch(simulation, isolated, 5)
        simulation.run_for(0.5)
        pairs = [pair for peer in range(12) for pair in ((isolated, peer), (peer, isolated))]
        simulation.apply_action(SetCuts(frozenset(pairs)))
        cut_round = get_round(isolated)
        run_until_epoch(simulation, other, 107)
        head_round, head_epoch = get_round(other), get_epoch(simulation, other)
        assert get_round(isolated) == cut_round <= head_round - 100
        assert get_status(isolated).state == "paused"

        simulation.apply_action(SetCuts(frozenset()))
        run_until_epoch(simulation, other, head_epoch + 1)
        assert get_round(isolated) >= head_round
    assert verify_entries(simulation.entries, assume_complete=True).passed


def test_versions_flow_while_permanent_churn_replaces_most_of_the_fleet():
    result = simulate_churn(40, 5, hours=24, churn_per_hour=0.05, seed=0)
    assert result.replacement_count > 40
    assert result.passed, result
