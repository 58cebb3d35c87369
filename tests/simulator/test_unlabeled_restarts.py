"""Restarts of devices that the first survey has counted, and the member table does not name yet."""

import pytest

from meshfl.admin.recovery import EPOCH_STRIDE
from meshfl.faults.actions import SetDeviceRunning
from meshfl.protocol.history import Propose, Save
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
        assert simulation.run_until(
            lambda: any(isinstance(entry.event, Propose) for entry in simulation.entries), 10
        )
        set_running(simulation, restarted, False)
        if has_changed:
            signatures[70:80] = signatures[80:90]
        set_running(simulation, restarted, True)
        simulation.run_for(20)
    assert not check.violations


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
