"""A node that can take part again does not wait for the next regular round."""

from dataclasses import replace

import pytest
from msgspec import structs
from pyroaring import BitMap

from meshfl.consensus.majority import count_required_members, lacks_majority
from meshfl.device.missing_members import MissingMembers
from meshfl.device.validation import ValidationDriver
from meshfl.faults.actions import NodeConditions, SetConditions, SetCuts
from meshfl.protocol.history import WaveEnd
from meshfl.simulator.light_fleet import LightFleet
from tests.mesh.support import list_roots
from tests.rounds.support import restart_node, run_to_round, run_until_ready
from tests.support.simulated_fleet import (
    check_promises,
    collect_entries,
    cut_off_nodes,
    find_smallest_cluster,
    get_cluster_entry,
    get_newest_epoch,
    set_running,
    start_simulation,
)

# One of 40 devices is under the share that makes a census start an early round.
FLEET = LightFleet(40, 40, 1, mean_degree=8, round_interval_seconds=900)
SMALL_FLEET = LightFleet(3, 3, 1, mean_degree=2, round_interval_seconds=900)


def set_disk_full(simulation, node, is_full):
    simulation.apply_action(SetConditions(node, NodeConditions(is_disk_full=is_full)))


def list_reasons(simulation):
    return [status.reason for status in simulation.get_statuses().values() if status.reason]


@pytest.mark.parametrize(("profile", "timeout_seconds"), [("lan", 10), ("wisun-150", 200)])
@pytest.mark.parametrize("disk", ["same", "empty"])
def test_a_small_node_is_ready_soon_after_a_crash(profile, timeout_seconds, disk):
    with start_simulation(FLEET, profile) as simulation:
        simulation.run_for(1000)
        restart_node(simulation, 33, disk)
        run_until_ready(simulation, 33, timeout_seconds)
        assert len(collect_entries(simulation, 600)) == 0
    check_promises(simulation)


@pytest.mark.parametrize("disk", ["same", "empty"])
def test_a_node_that_starts_behind_a_cut_is_ready_soon_after_it_heals(disk):
    with start_simulation(FLEET) as simulation:
        simulation.run_for(1000)
        cut_off_nodes(simulation, {33})
        restart_node(simulation, 33, disk)
        simulation.run_for(300)
        simulation.apply_action(SetCuts(frozenset()))
        run_until_ready(simulation, 33, timeout_seconds=20)


def test_the_restart_of_one_device_in_a_running_node_starts_no_round():
    with start_simulation(FLEET) as simulation:
        simulation.run_for(1000)
        for is_running in (False, True):
            set_running(simulation, [33], is_running)
        assert collect_entries(simulation, 600) == []


@pytest.mark.parametrize(("profile", "timeout_seconds"), [("lan", 10), ("wisun-150", 250)])
@pytest.mark.parametrize("reason", ["too few members", "too few witnesses"])
def test_a_paused_cluster_resumes_soon_after_a_full_disk_is_freed(
    monkeypatch, profile, timeout_seconds, reason
):
    with start_simulation(SMALL_FLEET, profile) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(895 - simulation.time)
        node = next(n for n, host in simulation.get_hosts().items() if not host.get_proposers())
        calls, validate_candidates = [], ValidationDriver.validate_candidates
        monkeypatch.setattr(
            ValidationDriver,
            "validate_candidates",
            lambda *arguments: calls.append(validate_candidates(*arguments)),
        )
        while reason == "too few witnesses" and not calls:
            simulation.run_for(simulation.plan.options.profile.hop_seconds / 4)
        set_disk_full(simulation, node, True)
        simulation.run_for(300)
        assert any("too few" in text for text in list_reasons(simulation))
        set_disk_full(simulation, node, False)
        assert simulation.run_until(lambda: not list_reasons(simulation), timeout_seconds)
        assert len(collect_entries(simulation, 600)) == 0
    check_promises(simulation)


@pytest.mark.parametrize(("profile", "timeout_seconds"), [("lan", 10), ("wisun-150", 100)])
@pytest.mark.parametrize("device_count", [5, 100])
def test_freed_disks_restore_the_quorum_soon(profile, timeout_seconds, device_count):
    fleet = LightFleet(device_count, 5, 1, mean_degree=4, round_interval_seconds=900)
    with start_simulation(fleet, profile) as simulation:
        simulation.run_for(890)
        nodes = [n for n, host in simulation.get_hosts().items() if not host.get_proposers()]
        for node in nodes:
            set_disk_full(simulation, node, True)
        assert collect_entries(simulation, 2000) == []
        # Two of five nodes are no quorum, and their requests must not end the root's backoff.
        set_disk_full(simulation, nodes[0], False)
        assert len(collect_entries(simulation, 900, WaveEnd)) < 30
        while not collect_entries(simulation, 5, WaveEnd):
            assert simulation.time < 6000
        set_disk_full(simulation, nodes[1], False)
        assert collect_entries(simulation, timeout_seconds)
    check_promises(simulation)


@pytest.mark.parametrize("has_failed_probe", [False, True])
def test_an_idle_node_notices_that_its_slow_disk_has_recovered(has_failed_probe):
    fleet = LightFleet(25, 5, 1, mean_degree=8, round_interval_seconds=900)
    with start_simulation(fleet) as simulation:
        simulation.run_for(890)
        node = next(n for n, host in simulation.get_hosts().items() if not host.get_proposers())
        simulation.apply_action(SetConditions(node, NodeConditions(write_delay_seconds=80)))
        simulation.run_for(400)
        host = simulation.get_hosts()[node]
        assert not simulation.run_until(lambda: "slow" not in (host.disk_problem or ""), 200)
        if has_failed_probe:
            set_disk_full(simulation, node, True)
            assert simulation.run_until(lambda: "full" in (host.disk_problem or ""), 90)
        set_disk_full(simulation, node, False)
        assert simulation.run_until(lambda: not list_reasons(simulation), 90)
        restart_node(simulation, node)
        run_until_ready(simulation, node, timeout_seconds=10)
    check_promises(simulation)


def test_a_disk_that_fails_in_each_round_does_not_run_rounds_back_to_back():
    with start_simulation(SMALL_FLEET) as simulation:
        simulation.run_for(895)
        node = next(n for n, host in simulation.get_hosts().items() if not host.get_proposers())
        epoch_counts = []
        for _ in range(300):
            set_disk_full(simulation, node, True)
            epoch_counts.append(len(collect_entries(simulation, 3.4)))
            set_disk_full(simulation, node, False)
            epoch_counts.append(len(collect_entries(simulation, 0.6)))
        assert sum(epoch_counts) < 60


def test_a_crashed_node_on_a_busy_radio_is_ready_with_the_next_regular_round(monkeypatch):
    # A round then exceeds the budget, as it does in a fleet of thousands.
    monkeypatch.setattr("meshfl.mesh.cadence.ROUND_DUTY_CYCLE", 0.001)
    with start_simulation(FLEET, "wisun-150") as simulation:
        simulation.run_for(1000)
        restart_node(simulation, 33)
        run_until_ready(simulation, 33, timeout_seconds=900)
    check_promises(simulation)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_crashed_node_on_a_busy_radio_is_ready_before_the_next_round(monkeypatch):
    monkeypatch.setattr("meshfl.mesh.cadence.ROUND_DUTY_CYCLE", 0.001)
    with start_simulation(FLEET, "wisun-150") as simulation:
        simulation.run_for(1000)
        restart_node(simulation, 33)
        run_until_ready(simulation, 33, timeout_seconds=200)


def test_a_busy_radio_repeats_an_incomplete_round_once_until_the_tree_grows(monkeypatch):
    monkeypatch.setattr("meshfl.mesh.cadence.ROUND_DUTY_CYCLE", 0.001)
    fleet = LightFleet(40, 40, 2, round_interval_seconds=900)
    with start_simulation(fleet, "wisun-150") as simulation:
        simulation.run_for(500)
        [root] = [
            index for host in simulation.get_hosts().values() for index in host.get_proposers()
        ]
        members = [index for index in find_smallest_cluster(simulation)[1] if index != root]
        stopped = members[: len(members) // 2 + 2]
        set_running(simulation, stopped, False)
        other = min(set(range(40)) - {root, *stopped})
        epochs = set()
        for _ in range(20):
            # Each restart requests a round.
            restart_node(simulation, int(simulation.plan.placement.device_nodes[other]))
            epochs |= {entry.event.epoch for entry in collect_entries(simulation, 100)}
        # The regular rounds at about 900 s and 2,025 s, and one repeat between them.
        assert len(epochs) == 3
        while not collect_entries(simulation, 10):
            assert simulation.time < 3600
        set_running(simulation, stopped, True)
        assert collect_entries(simulation, 300)
    check_promises(simulation)


@pytest.mark.parametrize(("profile", "timeout_seconds"), [("lan", 130), ("wisun-150", 520)])
def test_a_cluster_that_one_device_restores_does_not_wait_for_the_regular_round(
    profile, timeout_seconds
):
    """On radio, a quarter of the interval precedes the device's confirmation, and its training."""
    with start_simulation(LightFleet(100, 4, 3, round_interval_seconds=900), profile) as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        cluster_id, members = find_smallest_cluster(simulation)
        others = sorted(set(members) - set(list_roots(simulation)))
        stopped = others[: len(members) - count_required_members(len(members)) + 1]
        set_running(simulation, stopped, False)
        assert simulation.run_until(
            lambda: lacks_majority(get_cluster_entry(simulation, cluster_id)), 1000
        )
        version = get_cluster_entry(simulation, cluster_id).head.version
        simulation.run_for(30)
        set_running(simulation, stopped[:1], True)
        simulation.run_for(timeout_seconds)
        assert get_cluster_entry(simulation, cluster_id).head.version > version
    check_promises(simulation)


def test_a_member_that_answers_only_censuses_causes_two_rounds():
    with start_simulation(LightFleet(20, 4, 1)) as simulation:
        run_to_round(simulation, 3)
        epoch = get_newest_epoch(simulation)
    entry = structs.replace(epoch.record.clusters[0], answered_count=10)
    epoch = replace(epoch, record=structs.replace(epoch.record, clusters=(entry,)))
    missing_members, results = MissingMembers(), []
    for _ in range(4):
        assert missing_members.add_epoch(epoch, BitMap(range(10))) == [1]
        assert not missing_members.take_restoration(BitMap(range(10)))
        results.append(missing_members.take_restoration(BitMap(range(11))))
    assert results == [True, True, False, False]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/reference/known-issues.md")
def test_a_cluster_whose_members_return_from_a_cut_does_not_wait_for_the_regular_round():
    fleet = LightFleet(20, 20, 2, round_interval_seconds=900)
    with start_simulation(fleet, "wisun-150") as simulation:
        run_to_round(simulation, 3)
        simulation.run_for(60)
        cluster_id, members = find_smallest_cluster(simulation)
        others = sorted(set(members) - set(list_roots(simulation)))
        isolated = others[: len(members) - count_required_members(len(members)) + 1]
        cut_off_nodes(simulation, set(simulation.plan.placement.device_nodes[isolated].tolist()))
        # These early rounds end before the isolated devices expect a round, and so leave the tree.
        other = min(set(range(20)) - set(members) - set(list_roots(simulation)))
        for _ in range(2):
            restart_node(simulation, int(simulation.plan.placement.device_nodes[other]))
            simulation.run_for(20)
        simulation.run_for(40)
        if not lacks_majority(entry := get_cluster_entry(simulation, cluster_id)):
            pytest.fail("the cut has not paused the cluster")
        simulation.apply_action(SetCuts(frozenset()))
        simulation.run_for(450)
        assert get_cluster_entry(simulation, cluster_id).head.version > entry.head.version
