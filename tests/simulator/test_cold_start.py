import pytest

from meshfl.device.step_down import StepDown
from meshfl.faults.actions import StartNode, StopNode
from meshfl.mesh.runner import WaveRunner
from meshfl.protocol.history import Decide, WaveEnd
from meshfl.simulator.light_fleet import LightFleet
from tests.rounds.support import list_events
from tests.support.simulated_fleet import (
    check_promises,
    get_newest_epoch,
    set_running,
    start_simulation,
)

DEVICE_COUNT = 200
FLEET = LightFleet(DEVICE_COUNT, 4, group_count=2)


def run_until_partitioned(simulation):
    simulation.run_for(0.001)
    assert simulation.run_until(lambda: get_newest_epoch(simulation).partition, 120)


def get_root_node(simulation):
    placement = simulation.plan.placement
    return int(placement.device_nodes[placement.election_ranks.argmin()])


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
def test_new_fleet_is_partitioned_without_a_census(profile):
    with start_simulation(FLEET, profile) as simulation:
        run_until_partitioned(simulation)
        events = [entry.event for entry in simulation.entries]
    kinds = {event.kind for event in events if isinstance(event, WaveEnd)}
    assert kinds == {"collect", "choice", "propose"}


@pytest.mark.parametrize("delay_seconds", [0.01, 0.1, 3.0])
def test_first_partition_counts_a_node_that_starts_late(delay_seconds):
    with start_simulation(FLEET) as simulation:
        late_node = (get_root_node(simulation) + 1) % 4
        simulation.apply_action(StopNode(late_node, "kill"))
        simulation.run_for(delay_seconds)
        simulation.apply_action(StartNode(late_node))
        run_until_partitioned(simulation)
        entries = get_newest_epoch(simulation).record.clusters
        assert sum(entry.member_count for entry in entries) == DEVICE_COUNT
        check_promises(simulation)


@pytest.mark.parametrize("has_search", [True, False])
def test_subtree_whose_uplinks_never_start_joins_without_an_election(monkeypatch, has_search):
    if not has_search:
        # As in a first survey that takes several seconds.
        monkeypatch.setattr("meshfl.mesh.pacing.choose_absent_ranges", lambda *_, **__: ())
    with start_simulation(LightFleet(600, 12, group_count=2)) as simulation:
        placement = simulation.plan.placement
        nodes, uplinks = placement.device_nodes, placement.uplinks
        is_entry = (uplinks[:, 0] >= 0) & (nodes[uplinks[:, 0]] != nodes)
        leaf_node = min(set(nodes[is_entry]) - set(nodes[uplinks[is_entry, 0]]))
        stopped = {
            int(i) for i in uplinks[nodes == leaf_node].flat if i >= 0 and nodes[i] != leaf_node
        }
        simulation.run_for(1e-6)
        set_running(simulation, sorted(stopped), False)
        run_until_partitioned(simulation)
        waves = [entry for entry in simulation.entries if isinstance(entry.event, WaveEnd)]
    assert len({entry.devices[0] for entry in waves}) == 1
    assert waves[-2].event.reply_count == 600 - len(stopped)


@pytest.mark.parametrize("stopped_count", [0, 12])
def test_first_version_is_served_without_a_further_wave(monkeypatch, stopped_count):
    finish_epoch = StepDown.finish_epoch

    def stop_after_first_version(step_down, parent, epoch):
        finish_epoch(step_down, parent, epoch)
        if epoch.last_rounds:
            monkeypatch.setattr(WaveRunner, "run_wave", lambda *_: None)

    monkeypatch.setattr(StepDown, "finish_epoch", stop_after_first_version)
    with start_simulation(FLEET) as simulation:
        assert simulation.run_until(lambda: len(list_events(simulation, Decide)) == 2, 10)
        placement = simulation.plan.placement
        relays = sorted(
            {*placement.uplinks[:, 0].tolist()} - {-1, placement.election_ranks.argmin()}
        )
        set_running(simulation, relays[::3][:stopped_count], False)
        simulation.run_for(2)
        served = [status.serving for status in simulation.get_statuses().values()]
    assert [version and version.round for version in served] == [1] * (DEVICE_COUNT - stopped_count)
