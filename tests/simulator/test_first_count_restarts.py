"""Restarts of devices between the first survey and the first models, on field links."""

import pytest
from pyroaring import BitMap

from meshfl.faults.actions import SetDeviceRunning, StartNode, StopNode
from meshfl.membership.member_entries import Attendance, plan_members
from meshfl.protocol.history import Propose, Save, Vote
from meshfl.protocol.member_table import SELF_ASSIGNED
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import ClusterEntry, Version, build_epoch
from meshfl.simulator.light_fleet import LightFleet, compute_signature_pool
from meshfl.simulator.minorities import MinorityCheck
from tests.support.simulated_fleet import (
    collect_entries,
    control_signatures,
    get_newest_epoch,
    set_running,
    start_simulation,
)

SMALL_CLUSTER = list(range(80, 100))


@pytest.fixture
def signatures(monkeypatch):
    pool = compute_signature_pool()
    result = [*pool[0][:80], *pool[1][:20]]
    control_signatures(monkeypatch, result)
    return result


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.usefixtures("signatures")
def test_dead_devices_pause_no_complete_cluster(is_wiped):
    with start_fleet() as simulation:
        simulation.run_for(1e-4)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == 1, 300)
        set_running(simulation, list(range(60, 80)), False)
        for index in SMALL_CLUSTER:
            simulation.apply_action(SetDeviceRunning(0, index, False, is_wiped))
            simulation.apply_action(SetDeviceRunning(0, index, True, is_wiped))
        simulation.run_for(300)
        assert list_member_counts(simulation) == [80, 20]
        assert len({e.event.cluster_id for e in collect_entries(simulation, 100, Save)}) == 2


@pytest.mark.parametrize("has_changed", [False, True])
def test_a_restart_before_the_first_commit_leaves_no_count_too_low(has_changed, signatures):
    with start_fleet() as simulation:
        check, restarted = MinorityCheck(simulation), list(range(70, 80))
        run_until_first_proposal(simulation)
        set_running(simulation, restarted, False)
        if has_changed:
            signatures[70:80] = signatures[80:90]
        set_running(simulation, restarted, True)
        simulation.run_for(200)
    assert not check.violations


def start_fleet():
    return start_simulation(LightFleet(100, 1, round_interval_seconds=60), "wisun-150")


def run_until_first_proposal(simulation):
    assert simulation.run_until(
        lambda: any(isinstance(entry.event, Propose) for entry in simulation.entries), 300
    )


def list_member_counts(simulation):
    return [entry.member_count for entry in get_newest_epoch(simulation).record.clusters]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_restart_with_another_signature_hides_no_absent_member(is_wiped, signatures):
    """13 of the 20 members are absent, and the signatures of 5 other devices select the cluster."""
    with start_fleet() as simulation:
        check, restarted = MinorityCheck(simulation), list(range(75, 80))
        run_until_first_proposal(simulation)
        set_running(simulation, restarted, False)
        signatures[75:80] = signatures[80:85]
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == 1, 300)
        set_running(simulation, SMALL_CLUSTER[7:], False)
        for index in restarted:
            simulation.apply_action(SetDeviceRunning(0, index, True, is_wiped))
        saves = collect_entries(simulation, 200, Save)
        entries = get_newest_epoch(simulation).record.clusters
    assert not check.violations
    assert {entry.event.cluster_id for entry in saves} == {entries[0].head.cluster_id}


def test_a_blackout_before_the_first_commit_counts_no_device_twice(signatures):
    """The signatures of 5 devices change meanwhile, and 20 members of their cluster stay dead."""
    with start_fleet() as simulation:
        check = MinorityCheck(simulation)
        assert simulation.run_until(
            lambda: any(isinstance(entry.event, Vote) for entry in simulation.entries), 300
        )
        assert get_newest_epoch(simulation).number == 0
        simulation.apply_action(StopNode(0, "power_loss"))
        signatures[75:80] = signatures[80:85]
        simulation.apply_action(StartNode(0))
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > 0, 300)
        assert list_member_counts(simulation) == [80, 20]
        set_running(simulation, list(range(55, 75)), False)
        simulation.run_for(300)
        assert list_member_counts(simulation) == [75, 25]
    assert not check.violations


@pytest.mark.usefixtures("signatures")
def test_devices_that_are_down_at_the_first_commit_are_counted_once():
    with start_fleet() as simulation:
        run_until_first_proposal(simulation)
        set_running(simulation, SMALL_CLUSTER, False)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == 2, 300)
        set_running(simulation, list(range(60, 80)), False)
        set_running(simulation, SMALL_CLUSTER, True)
        simulation.run_for(300)
        assert list_member_counts(simulation) == [80, 20]
        assert len({e.event.cluster_id for e in collect_entries(simulation, 100, Save)}) == 2


def test_two_boots_that_answer_one_wave_are_counted_once():
    """The first boot of device 0 has sent its sum. The second is unconfirmed, and reports."""
    entries = ClusterEntry(Version("c1"), 4), ClusterEntry(Version("c2"), 6)
    table, roster = bytes([SELF_ASSIGNED] * 10), BitMap(range(10))
    head = build_epoch(2, roster, b"partition", entries, member_table=table)
    attendance = Attendance(roster, roster[1:], {0: 4, 1: 6}, reported={0: BitMap([0])})
    entries, _ = plan_members(head, attendance, Policy())
    assert [entry.member_count for entry in entries] == [4, 6]
