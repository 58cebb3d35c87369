"""Rounds that lack one of their three quorums: of members, of voters, or of durable witnesses."""

from itertools import product

from pyroaring import BitMap

from meshfl.faults.actions import (
    NodeConditions,
    SetConditions,
    SetDeviceRunning,
    StartNode,
    StopNode,
)
from meshfl.protocol.history import Decide, Save
from meshfl.protocol.policy import SetFrozen, StartFleet
from meshfl.simulator.light_fleet import LightFleet
from tests.support.simulated_fleet import (
    collect_entries,
    find_smallest_cluster,
    get_cluster_entry,
    set_running,
    start_simulation,
)


def check_only_cluster_pauses(simulation, cluster_id):
    head = get_cluster_entry(simulation, cluster_id).head
    assert collect_entries(simulation, 10, Save)
    assert get_cluster_entry(simulation, cluster_id).head == head
    # A proposer that builds a minority's version raises an error instead of proposing it.
    for host in simulation.get_hosts().values():
        assert host.counters.device_errors == host.counters.invalid_messages == 0


def test_members_that_join_and_fall_silent_raise_the_majority_at_once():
    with start_simulation(LightFleet(120, 4, 3)) as simulation:
        simulation.run_for(3)
        cluster_id, members = find_smallest_cluster(simulation)
        enrolled = [simulation.enroll_device(site) for site in members]

        def are_all_admitted():
            entry = get_cluster_entry(simulation, cluster_id)
            return entry.member_count + entry.joining_count == len(members + enrolled)

        assert simulation.run_until(are_all_admitted, 10)
        for node, index in product(range(4), enrolled):
            simulation.apply_action(SetDeviceRunning(node, index, is_running=False))
        check_only_cluster_pauses(simulation, cluster_id)


def test_a_minority_of_a_frozen_cluster_does_not_commit_its_model_again():
    with start_simulation(LightFleet(120, 4, 3)) as simulation:
        simulation.run_for(3)
        cluster_id, members = find_smallest_cluster(simulation)
        set_running(simulation, members[::2], False)
        simulation.run_for(3)
        simulation.issue_directive(0, SetFrozen(True, cluster_id))
        set_running(simulation, members[1:2], False)
        simulation.run_for(3)
        set_running(simulation, members[1:2], True)
        check_only_cluster_pauses(simulation, cluster_id)


def test_the_installed_devices_are_a_quorum_for_the_first_epoch_only():
    with start_simulation(LightFleet(30, 5, 1)) as simulation:
        simulation.run_for(0.01)
        simulation.issue_directive(0, StartFleet(BitMap(range(18)).serialize()))
        assert collect_entries(simulation, 10, Save)
        for node in range(5):
            simulation.apply_action(StopNode(node, "power_loss"))
        simulation.run_for(1)
        for node in range(3):
            simulation.apply_action(StartNode(node))
        assert not collect_entries(simulation, 30)
        simulation.apply_action(StartNode(3))
        assert collect_entries(simulation, 30, Save)


def test_a_version_is_not_saved_while_no_disk_can_store_it():
    with start_simulation(LightFleet(18, 3, 1)) as simulation:
        simulation.run_for(3.5)
        start = len(simulation.entries)
        assert simulation.run_until(
            lambda: any(isinstance(entry.event, Decide) for entry in simulation.entries[start:]), 5
        )
        for is_disk_full in (True, False):
            for node in range(3):
                simulation.apply_action(
                    SetConditions(node, NodeConditions(is_disk_full=is_disk_full))
                )
            assert bool(collect_entries(simulation, 20, Save)) is not is_disk_full
