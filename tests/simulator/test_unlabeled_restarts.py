"""Restarts of devices that the first survey has counted, and the member table does not name yet."""

import pytest
from pyroaring import BitMap

from meshfl.admin.recovery import EPOCH_STRIDE
from meshfl.clustering.partition import decode_partition
from meshfl.faults.actions import SetDeviceRunning, StartNode, StopNode
from meshfl.membership.member_entries import Attendance, plan_members
from meshfl.membership.membership import Membership
from meshfl.protocol.history import Propose, Save, Vote
from meshfl.protocol.member_table import SELF_ASSIGNED
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import NO_EPOCH, ClusterEntry, Version, build_epoch
from meshfl.simulator.light_fleet import LightFleet, compute_signature_pool
from meshfl.simulator.minorities import MinorityCheck
from tests.support.simulated_fleet import (
    collect_entries,
    control_signatures,
    get_newest_epoch,
    group_members,
    set_running,
    start_simulation,
)
from verification.fault_campaign import defer_first_count

SMALL_CLUSTER = list(range(80, 100))
KNOWN_ISSUE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="docs/reference/known-issues.md"
)


@pytest.fixture
def signatures(monkeypatch):
    defer_first_count(monkeypatch.setattr)
    pool = compute_signature_pool()
    result = [*pool[0][:80], *pool[1][:20]]
    control_signatures(monkeypatch, result)
    return result


@pytest.mark.parametrize("is_wiped", [False, pytest.param(True, marks=KNOWN_ISSUE)])
@pytest.mark.usefixtures("signatures")
def test_dead_devices_without_a_label_pause_no_complete_cluster(is_wiped):
    with start_simulation(LightFleet(100, 1)) as simulation:
        simulation.run_for(1e-4)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == 2, 10)
        set_running(simulation, list(range(60, 80)), False)
        for index in SMALL_CLUSTER:
            simulation.apply_action(SetDeviceRunning(0, index, False, is_wiped))
            simulation.apply_action(SetDeviceRunning(0, index, True, is_wiped))
        simulation.run_for(30)
        assert len({entry.event.cluster_id for entry in collect_entries(simulation, 10, Save)}) == 2


@pytest.mark.parametrize("has_changed", [False, True])
def test_a_restart_before_the_first_commit_leaves_no_count_too_low(has_changed, signatures):
    with start_simulation(LightFleet(100, 1)) as simulation:
        check, restarted = MinorityCheck(simulation), list(range(70, 80))
        run_until_first_proposal(simulation)
        set_running(simulation, restarted, False)
        if has_changed:
            signatures[70:80] = signatures[80:90]
        set_running(simulation, restarted, True)
        simulation.run_for(20)
    assert not check.violations


def run_until_first_proposal(simulation):
    assert simulation.run_until(
        lambda: any(isinstance(entry.event, Propose) for entry in simulation.entries), 10
    )


def list_member_counts(simulation):
    return [entry.member_count for entry in get_newest_epoch(simulation).record.clusters]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_a_restart_with_another_signature_hides_no_absent_member(is_wiped, signatures):
    """13 of the 20 members are absent, and the signatures of 5 other devices select the cluster."""
    with start_simulation(LightFleet(100, 1)) as simulation:
        check, restarted = MinorityCheck(simulation), list(range(75, 80))
        run_until_first_proposal(simulation)
        set_running(simulation, restarted, False)
        signatures[75:80] = signatures[80:85]
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == 1, 10)
        set_running(simulation, SMALL_CLUSTER[7:], False)
        for index in restarted:
            simulation.apply_action(SetDeviceRunning(0, index, True, is_wiped))
        saves = collect_entries(simulation, 20, Save)
        entries = get_newest_epoch(simulation).record.clusters
    assert not check.violations
    assert {entry.event.cluster_id for entry in saves} == {entries[0].head.cluster_id}


@pytest.mark.parametrize("is_disk_replaced", [False, True])
def test_a_replaced_disk_does_not_rely_on_its_answer_to_the_survey(is_disk_replaced, signatures):
    """A relay that is still in the wave resends its request to a child that has restarted."""
    with start_simulation(LightFleet(100, 1)) as simulation:
        run_until_first_proposal(simulation)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == 1, 10)
        epoch = get_newest_epoch(simulation)
    membership = Membership(79, None, NO_EPOCH, is_disk_replaced=is_disk_replaced)
    membership.set_signature(signatures[80])
    membership.record_first_survey(decode_partition(epoch.partition).survey_wave_id)
    membership.apply_rule(epoch)
    assert membership.is_counted != is_disk_replaced
    assert bool(membership.choose_target(epoch)) == is_disk_replaced


def test_a_blackout_before_the_first_commit_counts_no_device_twice(signatures):
    """The signatures of 5 devices change meanwhile, and 20 members of their cluster stay dead."""
    with start_simulation(LightFleet(100, 1)) as simulation:
        check = MinorityCheck(simulation)
        assert simulation.run_until(
            lambda: any(isinstance(entry.event, Vote) for entry in simulation.entries), 10
        )
        assert get_newest_epoch(simulation).number == 0
        simulation.apply_action(StopNode(0, "power_loss"))
        signatures[75:80] = signatures[80:85]
        simulation.apply_action(StartNode(0))
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > 0, 10)
        assert list_member_counts(simulation) == [80, 20]
        set_running(simulation, list(range(55, 75)), False)
        simulation.run_for(30)
        assert list_member_counts(simulation) == [75, 25]
    assert not check.violations


@pytest.mark.usefixtures("signatures")
def test_devices_that_are_down_at_the_first_commit_are_counted_once():
    with start_simulation(LightFleet(100, 1)) as simulation:
        run_until_first_proposal(simulation)
        set_running(simulation, SMALL_CLUSTER, False)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == 2, 10)
        set_running(simulation, list(range(60, 80)), False)
        set_running(simulation, SMALL_CLUSTER, True)
        simulation.run_for(30)
        assert list_member_counts(simulation) == [80, 20]
        assert len({entry.event.cluster_id for entry in collect_entries(simulation, 10, Save)}) == 2


def test_two_boots_that_answer_one_wave_are_counted_once():
    """The first boot of device 0 has sent its sum. The second is unconfirmed, and reports."""
    entries = ClusterEntry(Version("c1"), 4), ClusterEntry(Version("c2"), 6)
    table, roster = bytes([SELF_ASSIGNED] * 10), BitMap(range(10))
    head = build_epoch(2, roster, b"partition", entries, member_table=table)
    attendance = Attendance(roster, roster[1:], {0: 4, 1: 6}, reported={0: BitMap([0])})
    entries, _ = plan_members(head, attendance, Policy())
    assert [entry.member_count for entry in entries] == [4, 6]


@pytest.mark.parametrize("storm_epoch", [12, 3])
@pytest.mark.usefixtures("signatures")
def test_a_generation_counts_its_survivors_from_its_first_epoch(storm_epoch):
    with start_simulation(LightFleet(100, 1)) as simulation:
        simulation.run_for(1e-4)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number == storm_epoch, 20)
        set_running(simulation, list(range(100)), False)
        set_running(simulation, list(range(30, 100)), True)
        simulation.run_for(10)
        simulation.declare_destroyed(0, range(30), EPOCH_STRIDE)
        assert simulation.run_until(lambda: get_newest_epoch(simulation).number > EPOCH_STRIDE, 60)
        entries = get_newest_epoch(simulation).record.clusters
        simulation.run_for(10)
        assert sorted(map(len, group_members(simulation).values())) == [20, 50]
    assert [entry.member_count for entry in entries] == [50, 20]
