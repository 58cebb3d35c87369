"""The tree and its waves, observed through a simulated fleet whose model is a checksum."""

import pytest

from meshfl.device.device import Device
from meshfl.faults.actions import SetDeviceRunning
from meshfl.protocol.history import Train, WaveEnd
from meshfl.rounds.sampling import is_sampled
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES, LinkProfile
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import list_sent_bytes, run_to_round

DEVICE_COUNT = 600


def start_simulation(seed, round_interval_seconds=0, **fields):
    fleet = LightFleet(DEVICE_COUNT, 4, 1, round_interval_seconds=round_interval_seconds, **fields)
    options = SimulationOptions(seed=seed, profile=LINK_PROFILES["wisun-150"])
    return Simulation(plan_light_fleet(fleet, options))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("sample_size", "stride"), [(0, 1), (DEVICE_COUNT // 2, 2)])
def test_gossip_and_the_tree_count_every_update_exactly_once(seed, sample_size, stride):
    with start_simulation(seed, training_sample_size=sample_size) as simulation:
        before, after = run_to_round(simulation, 2), run_to_round(simulation, 3)
        workload = simulation.plan.load_node_data({0: "d0"})
    assert len(after) == DEVICE_COUNT
    for cluster_id in {status.cluster_id for status in after.values()}:
        members = [index for index, status in after.items() if status.cluster_id == cluster_id]
        (base,) = {before[index].served_model for index in members}
        (version,) = {after[index].serving.version for index in members}
        sample = [index for index in members if is_sampled(index, version - 1, stride)]
        total = workload.aggregation.merge_updates(workload.compute_updates(sample, base, 3))
        expected = workload.aggregation.build_candidate(base, total)
        assert {after[index].served_model for index in members} == {expected}


@pytest.mark.parametrize("seed", range(3))
def test_losing_the_busiest_relay_during_a_wave_does_not_cost_its_subtree_the_round(seed):
    with start_simulation(seed) as simulation:
        run_to_round(simulation, 2)
        (proposer,) = [i for host in simulation.get_hosts().values() for i in host.get_proposers()]
        neighbors = simulation.plan.placement.get_neighbors(proposer)
        relay = max(neighbors, key=list_sent_bytes(simulation).get)
        events = []
        simulation.entry_listeners.append(lambda entry: events.append(entry.event))
        assert simulation.run_until(lambda: Train(4, "c1") in events, 100)
        simulation.run_for(0.5)
        node = int(simulation.plan.placement.get_nodes([relay])[0])
        simulation.apply_action(SetDeviceRunning(node, relay, False))
        run_to_round(simulation, 4)
        clusters = simulation.get_hosts()[node].newest_epoch.record.clusters
    assert sum(entry.answered_count for entry in clusters) >= 0.95 * DEVICE_COUNT
    waves = [entry for entry in simulation.entries if isinstance(entry.event, WaveEnd)]
    assert not any(wave.event.timed_out for wave in waves)
    assert waves[-1].devices == [proposer]


def test_an_idle_fleet_is_almost_silent():
    with start_simulation(0, round_interval_seconds=900) as simulation:
        run_to_round(simulation, 4)
        before = sum(list_sent_bytes(simulation).values())
        simulation.run_for(800)
        assert sum(list_sent_bytes(simulation).values()) - before < 1500 * DEVICE_COUNT


def test_transient_loops_do_not_inflate_subtree_statistics(monkeypatch):
    counts = []
    receive_message = Device.receive_message

    def record_count(device, source, message):
        counts.append(getattr(message, "device_count", 0))
        receive_message(device, source, message)

    monkeypatch.setattr(Device, "receive_message", record_count)
    fleet = LightFleet(DEVICE_COUNT, 12, 1, mean_degree=10, round_interval_seconds=0)
    options = SimulationOptions(churn_per_hour=0.2, profile=LinkProfile(hop_seconds=0.01))
    with Simulation(plan_light_fleet(fleet, options)) as simulation:
        simulation.run_for(20)
    assert DEVICE_COUNT / 4 < max(counts) < 3 * DEVICE_COUNT
