from types import SimpleNamespace

import numpy as np

from meshfl.admin.placement import plan_placement
from meshfl.faults import schedule
from meshfl.faults.actions import (
    NodeConditions,
    SetConditions,
    SetCuts,
    SetDeviceRunning,
    SetPaused,
    SnapshotDisk,
    StartNode,
    StopNode,
)
from meshfl.faults.injector import FaultInjector
from meshfl.faults.observation import describe_action
from meshfl.protocol import history

# A line of 12 devices, 3 on each node.
PLACEMENT = plan_placement(
    SimpleNamespace(
        device_ids=[f"d{row}" for row in range(12)],
        positions=np.column_stack([np.arange(12.0), np.zeros(12)]),
        links=np.column_stack([np.arange(11), np.arange(1, 12)]),
    ),
    range(4),
)


def create_injector(*faults):
    return FaultInjector(schedule.FaultSchedule(faults), [PLACEMENT], seed=0)


def observe_event(injector, devices, event):
    injector.observe_entry(history.Entry(0.0, "node-0", list(devices), event))


def propose_epoch(injector, epoch, proposer=0, partition_hash="first", roster=((0, 12),)):
    head = history.HeadSummary("c1", 12, epoch, epoch - 1, "", "", "")
    proposal = history.Propose(epoch, str(epoch), "", roster, partition_hash, (head,))
    observe_event(injector, [proposer], proposal)


def decide_epoch(injector, epoch, **fields):
    propose_epoch(injector, epoch, **fields)
    observe_event(injector, [0], history.Decide(epoch, str(epoch), (), (1, 1)))


def test_overlapping_faults_restore_a_node_only_when_all_have_ended():
    injector = create_injector(
        schedule.FullDisk(targets=(1,), duration_seconds=9),
        schedule.Crash(targets=(1,), at_seconds=1, duration_seconds=2, disk="empty"),
        schedule.PowerLoss(targets=(1,), at_seconds=2, duration_seconds=2),
        schedule.Pause(targets=(1,), at_seconds=3, duration_seconds=2),
    )
    full_disk = SetConditions(1, NodeConditions(is_disk_full=True))
    timeline = {}
    while not injector.is_finished:
        now = injector.next_deadline
        timeline[now] = injector.take_actions(now)
    assert timeline == {
        0: [full_disk],
        1: [StopNode(1, "crash")],
        2: [],
        3: [],
        4: [StartNode(1, "empty", 1), SetPaused(1, True)],
        5: [SetPaused(1, False), full_disk],
        9: [SetConditions(1, NodeConditions())],
    }


def test_phase_trigger_hits_the_current_proposer_after_the_round():
    injector = create_injector(
        schedule.Crash(targets=("proposer",), at_round=1, at_phase="commit"),
        schedule.DeviceCrash(targets=("proposer",), at_phase="repartition"),
    )
    for epoch in (1, 2):
        decide_epoch(injector, epoch)
        assert injector.take_actions(epoch) == []
    propose_epoch(injector, 3, proposer=10)
    assert injector.take_actions(3) == [StopNode(3, "crash")]
    propose_epoch(injector, 3, proposer=4, partition_hash="second")
    assert injector.take_actions(4) == [SetDeviceRunning(1, 4, False)]


def test_witness_target_follows_the_newest_save():
    injector = create_injector(schedule.Pause(targets=("witnesses",)))
    observe_event(injector, [0], history.Save("c1", 2, 1, "", ("d0", "d1", "d11")))
    assert injector.take_actions(0) == [SetPaused(0, True), SetPaused(3, True)]


def test_old_disk_is_copied_at_the_snapshot_round():
    injector = create_injector(
        schedule.Crash(targets=(2,), at_seconds=5, duration_rounds=1, disk="old")
    )
    assert SnapshotDisk(2, 0) in injector.take_actions(0)
    decide_epoch(injector, 2)
    assert SnapshotDisk(2, 0) in injector.take_actions(1)
    assert injector.take_actions(5) == [StopNode(2, "crash")]
    decide_epoch(injector, 3)
    assert injector.take_actions(6) == [StartNode(2, "old", 0)]


def test_rolling_wipe_waits_until_the_previous_node_is_confirmed():
    injector = create_injector(schedule.RollingRestart(disk="empty"))
    assert injector.take_actions(0) == [StopNode(0, "shutdown"), StartNode(0, "empty")]
    observe_event(injector, range(3), history.Commit(1, "", None))
    assert injector.take_actions(100) == []
    observe_event(injector, range(3), history.Commit(2, "", "c1"))
    assert injector.take_actions(101) == [StopNode(1, "shutdown"), StartNode(1, "empty")]


def test_one_way_partition_flaps_until_faults_end():
    injector = create_injector(
        schedule.Partition(sides=((0, 1), (2,)), one_way=True, flap_seconds=1)
    )
    cut, heal = SetCuts(frozenset({(0, 2), (1, 2), (0, 3), (1, 3), (2, 3)})), SetCuts(frozenset())
    assert [injector.take_actions(now) for now in range(3)] == [[cut], [heal], [cut]]
    assert not injector.has_timed_faults
    injector.end_faults()
    assert injector.take_actions(2.5) == [heal]
    assert injector.is_finished


def test_permanent_churn_replaces_devices_at_its_rate():
    injector = create_injector(schedule.DeviceChurn(fraction_per_hour=0.5, permanent=True))
    replacement_count = 0
    while injector.next_deadline < 200 * 3600:
        replacement_count += len(injector.take_actions(injector.next_deadline))
    assert 1100 < replacement_count < 1300


def test_a_device_crash_spreads_its_stops_and_its_returns():
    spreads = {"stop_spread_seconds": 5, "return_spread_seconds": 100}
    injector = create_injector(
        schedule.DeviceCrash(targets=("all",), fraction=0.5, duration_seconds=50, **spreads)
    )
    times = {False: {}, True: {}}
    while not injector.is_finished:
        now = injector.next_deadline
        for action in injector.take_actions(now):
            times[action.is_running][action.device] = now
    assert times[False].keys() == times[True].keys()
    assert len({time for time in times[False].values() if 0 < time < 5}) == 6
    assert len({time for time in times[True].values() if 50 < time < 150}) == 6


def test_a_crash_of_many_devices_has_one_annotation_for_its_stops_and_one_for_its_returns():
    injector = create_injector(schedule.DeviceCrash(targets=("all",), duration_seconds=1))
    texts = filter(None, map(describe_action, injector.take_actions(0) + injector.take_actions(1)))
    assert list(texts) == ["12 devices begin to crash", "12 devices begin to restart"]


def test_device_stays_stopped_through_a_node_restart_and_an_overlapping_crash():
    injector = create_injector(
        schedule.DeviceCrash(targets=(0,), duration_seconds=9),
        schedule.DeviceCrash(targets=(0,), duration_seconds=1, wipe=True),
        schedule.Crash(targets=(0,), at_seconds=2, duration_seconds=1),
        schedule.Crash(targets=(0,), at_seconds=10, duration_seconds=1),
    )
    timeline = {time: injector.take_actions(time) for time in (0, 1, 2, 3, 9, 10, 11)}
    assert timeline[1] == []
    assert timeline[3] == [StartNode(0), SetDeviceRunning(0, 0, False, annotated_count=0)]
    assert timeline[9] == [SetDeviceRunning(0, 0, True, wipe=True)]
    assert timeline[11] == [StartNode(0)]


def test_rolling_restart_does_not_wait_for_a_revoked_device():
    injector = create_injector(schedule.RollingRestart(targets=(0, 1)))
    assert injector.take_actions(0) == [StopNode(0, "shutdown"), StartNode(0)]
    decide_epoch(injector, 2, roster=((1, 12),))
    assert injector.take_actions(1) == []
    observe_event(injector, [1, 2], history.Commit(2, "2", "c1"))
    assert injector.take_actions(2) == [StopNode(1, "shutdown"), StartNode(1)]
