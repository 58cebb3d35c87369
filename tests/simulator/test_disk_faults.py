"""One bad disk pauses its own devices, and no others."""

from collections import Counter
from dataclasses import replace
from itertools import pairwise
from typing import get_args

import pytest

from meshfl.faults.actions import NodeConditions, SetConditions, SetDeviceRunning
from meshfl.protocol.history import Save, WaveEnd
from meshfl.protocol.policy import Rollback, SetFrozen
from meshfl.protocol.settings import AggregationMode
from meshfl.simulator.light_fleet import LightFleet
from meshfl.simulator.simulation import Simulation
from tests.mesh.support import plan_fleet
from tests.rounds.support import list_events
from tests.support.simulated_fleet import check_promises, collect_entries, start_simulation

FLEET = LightFleet(50, 5, 1, round_interval_seconds=1.0)
SMALL_NODE_FLEET = LightFleet(30, 15, 2, round_interval_seconds=1.0)


@pytest.mark.parametrize("is_on_proposer", [False, True])
@pytest.mark.parametrize(
    ("conditions", "cause"),
    [
        (NodeConditions(is_disk_full=True), "disk is full"),
        (NodeConditions(write_delay_seconds=0.5), "disk is slow"),
        (NodeConditions(write_delay_seconds=16), "frozen"),
    ],
)
def test_one_bad_disk_slows_no_round_by_half(conditions, cause, is_on_proposer):
    with start_simulation(FLEET) as simulation:
        simulation.run_for(4)
        hosts = simulation.get_hosts()
        node = next(n for n, host in hosts.items() if bool(host.get_proposers()) == is_on_proposer)
        simulation.apply_action(SetConditions(node, conditions))
        times = [4, *(entry.time for entry in collect_entries(simulation, 15, Save)), 19]
        assert max(later - earlier for earlier, later in pairwise(times)) <= 1.5
        assert not hosts[node].get_proposers()
        for index, status in simulation.get_statuses().items():
            if index in hosts[node].specs:
                assert status.state == "paused" and cause in status.reason == status.stale_reason
            else:
                assert (status.state, status.stale_reason) == ("training", None)
        simulation.apply_action(SetConditions(node, NodeConditions()))
        simulation.run_for(4)
        assert {status.state for status in simulation.get_statuses().values()} == {"training"}
    check_promises(simulation)


@pytest.mark.parametrize("write_seconds", [10, 60])
def test_a_flush_waits_for_disks_that_are_within_the_write_timeout(write_seconds):
    with start_simulation(LightFleet(24, 3, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(890)
        for node, host in simulation.get_hosts().items():
            if not host.get_proposers():
                conditions = NodeConditions(write_delay_seconds=write_seconds)
                simulation.apply_action(SetConditions(node, conditions))
        for _ in range(800):
            simulation.run_for(1)
            statuses = simulation.get_statuses().values()
            assert {status.reason for status in statuses} == {None}
        assert {status.serving.round for status in statuses} == {4}
    check_promises(simulation)


@pytest.mark.parametrize("write_seconds", [20, 600])
def test_no_round_waits_for_a_disk_that_the_quorum_does_not_need(write_seconds):
    with start_simulation(LightFleet(40, 5, 1, round_interval_seconds=900)) as simulation:
        simulation.run_for(890)
        node = next(n for n, host in simulation.get_hosts().items() if not host.get_proposers())
        conditions = NodeConditions(write_delay_seconds=write_seconds)
        simulation.apply_action(SetConditions(node, conditions))
        for _ in range(2):
            assert collect_entries(simulation, 10 + 20, Save)
            simulation.run_for(870)
    check_promises(simulation)


def test_no_wave_on_field_links_waits_for_a_disk_that_the_quorum_does_not_need():
    with Simulation(plan_fleet(5)) as simulation:
        simulation.run_for(890)
        node = next(n for n, host in simulation.get_hosts().items() if not host.get_proposers())
        simulation.apply_action(SetConditions(node, NodeConditions(write_delay_seconds=30)))
        waves = collect_entries(simulation, 9000, WaveEnd)
        assert max(entry.event.duration_seconds for entry in waves) < 20


def test_rounds_wait_for_slow_disks_that_the_quorum_needs():
    with start_simulation(FLEET) as simulation:
        simulation.run_for(4)
        for node in range(FLEET.node_count):
            simulation.apply_action(SetConditions(node, NodeConditions(write_delay_seconds=1)))
        simulation.run_for(20)
        # An epoch has at most 6 writes in a row.
        assert len(collect_entries(simulation, 120, Save)) >= 120 / 6 / 1.5
    check_promises(simulation)


@pytest.mark.parametrize("fault_seconds", [0, 3])
@pytest.mark.parametrize(
    "conditions", [NodeConditions(is_disk_full=True), NodeConditions(write_delay_seconds=16)]
)
def test_a_replaced_device_on_a_bad_disk_starts_and_relays(conditions, fault_seconds):
    with start_simulation(FLEET) as simulation:
        simulation.run_for(4)
        node, host = next(
            item for item in simulation.get_hosts().items() if not item[1].get_proposers()
        )
        simulation.apply_action(SetConditions(node, conditions))
        simulation.run_for(fault_seconds)
        index = min(host.specs)
        simulation.apply_action(SetDeviceRunning(node, index, False))
        simulation.apply_action(SetDeviceRunning(node, index, True, wipe=True))
        simulation.run_for(3)
        assert collect_entries(simulation, 3, WaveEnd)[-1].event.tree_size == FLEET.device_count
        assert "the disk is" in host.get_status(index).reason
        simulation.apply_action(SetConditions(node, NodeConditions()))
        simulation.run_for(20)
        assert {status.state for status in simulation.get_statuses().values()} == {"training"}
    check_promises(simulation)


def find_nodes_of_cluster_majority(simulation):
    """Return a cluster and the fewest nodes with half of its members. They hold no quorum."""
    statuses, hosts = simulation.get_statuses(), simulation.get_hosts()
    cluster_ids = {index: status.serving.cluster_id for index, status in statuses.items()}
    cluster_id, member_count = Counter(cluster_ids.values()).most_common()[-1]
    counts = Counter(n for n in hosts for i in hosts[n].specs if cluster_ids[i] == cluster_id)
    nodes = []
    while 2 * sum(counts[node] for node in nodes) < member_count:
        nodes.append(counts.most_common()[len(nodes)][0])
    assert 2 * (len(nodes) + 1) < len(hosts)
    return cluster_id, nodes


def set_conditions(simulation, nodes, **conditions):
    for node in nodes:
        simulation.apply_action(SetConditions(node, NodeConditions(**conditions)))


def count_saved_versions(simulation, seconds):
    saves = (entry.event for entry in collect_entries(simulation, seconds, Save))
    return Counter(cluster_id for cluster_id, _ in {(s.cluster_id, s.version) for s in saves})


@pytest.mark.parametrize(("interval_seconds", "write_seconds"), [(1, 0.5), (1, 8), (900, 20)])
def test_rounds_wait_for_slow_disks_that_a_cluster_needs(interval_seconds, write_seconds):
    fleet = replace(SMALL_NODE_FLEET, round_interval_seconds=interval_seconds)
    with start_simulation(fleet) as simulation:
        simulation.run_for(7.5 * interval_seconds)
        cluster_id, nodes = find_nodes_of_cluster_majority(simulation)
        set_conditions(simulation, nodes, write_delay_seconds=write_seconds)
        # No cluster needs this disk.
        other_node = min(simulation.get_hosts().keys() - nodes)
        set_conditions(simulation, [other_node], write_delay_seconds=10 * write_seconds)
        simulation.run_for(3 * write_seconds)
        # An epoch has at most 6 writes in a row.
        counts = count_saved_versions(simulation, 20 * max(interval_seconds, 6 * write_seconds))
        assert counts[cluster_id] == max(counts.values()) >= 20 / 1.5
    check_promises(simulation)


@pytest.mark.parametrize("profile", ["lan", "wisun-150"])
@pytest.mark.parametrize(("interval_seconds", "write_seconds"), [(4, 0.55), (8, 0.8), (60, 7)])
def test_rounds_wait_for_slow_witnesses(interval_seconds, write_seconds, profile):
    """These disks finish their writes between rounds, so their members answer each collect wave."""
    fleet = LightFleet(11, 11, 3, mean_degree=8, round_interval_seconds=interval_seconds)
    with start_simulation(fleet, profile) as simulation:
        simulation.run_for(7.5 * interval_seconds)
        cluster_id, nodes = find_nodes_of_cluster_majority(simulation)
        set_conditions(simulation, nodes, write_delay_seconds=write_seconds)
        simulation.run_for(3 * interval_seconds)
        counts = count_saved_versions(simulation, 30 * interval_seconds)
        assert counts[cluster_id] >= 10 and max(counts.values()) <= counts[cluster_id] + 1 <= 32
    check_promises(simulation)


@pytest.mark.parametrize("conditions", [{"is_disk_full": True}, {"write_delay_seconds": 45}])
def test_rounds_stop_waiting_for_a_cluster_whose_slow_disks_fill_up_or_freeze(conditions):
    with start_simulation(SMALL_NODE_FLEET) as simulation:
        simulation.run_for(7.5)
        cluster_id, nodes = find_nodes_of_cluster_majority(simulation)
        set_conditions(simulation, nodes, write_delay_seconds=0.5)
        assert count_saved_versions(simulation, 15)[cluster_id] >= 3
        set_conditions(simulation, nodes, **conditions)
        simulation.run_for(5)
        counts = count_saved_versions(simulation, 100)
        assert counts[cluster_id] == 0 and max(counts.values()) >= 99
    check_promises(simulation)


@pytest.mark.parametrize("write_seconds", [0, 0.5])
def test_a_frozen_cluster_on_slow_disks_commits_a_rollback(write_seconds):
    with start_simulation(SMALL_NODE_FLEET) as simulation:
        simulation.run_for(4)
        saves = [entry.event for entry in collect_entries(simulation, 3.5, Save)]
        cluster_id, nodes = find_nodes_of_cluster_majority(simulation)
        version = min(save.version for save in saves if save.cluster_id == cluster_id)
        simulation.issue_directive(0, SetFrozen(True, cluster_id))
        simulation.run_for(5)
        set_conditions(simulation, nodes, write_delay_seconds=write_seconds)
        simulation.run_for(5)
        simulation.issue_directive(0, Rollback(cluster_id, version))
        assert count_saved_versions(simulation, 30)[cluster_id] >= 1


@pytest.mark.parametrize("write_seconds", [0.5, 0.8, 1.1, 1.5])
@pytest.mark.parametrize("mode", get_args(AggregationMode))
def test_a_member_whose_late_vote_is_counted_has_trained(write_seconds, mode):
    """One write of most relays exceeds the timeout, but ends before their children's replies."""
    links = [(index, index + 1) for index in range(29)]
    plan = plan_fleet(30, 30, links=links, round_seconds=0, aggregation_mode=mode)
    with Simulation(plan) as simulation:
        simulation.run_until(lambda: len(list_events(simulation, Save)) > 6, 600)
        version = list_events(simulation, Save)[-1].version
        wave_count = len(list_events(simulation, WaveEnd))
        delayed_nodes = set(range(5, 25))
        for node in delayed_nodes:
            conditions = NodeConditions(write_delay_seconds=write_seconds)
            simulation.apply_action(SetConditions(node, conditions))
        simulation.run_for(1)
        for node in delayed_nodes:
            simulation.apply_action(SetConditions(node, NodeConditions()))
        simulation.run_until(lambda: list_events(simulation, Save)[-1].version > version, 600)
    assert list_events(simulation, Save)[-1].version == version + 1
    # With cluster trees, a missing update would repeat the wave on the shared tree.
    assert [wave.kind for wave in list_events(simulation, WaveEnd)[wave_count:]].count(
        "collect"
    ) == 1
    check_promises(simulation)
