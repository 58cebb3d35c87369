"""Each kind of fault takes effect on real processes, and the fleet recovers from it."""

import time
from contextlib import closing

import pytest

from meshfl.checker.verify import verify_histories
from meshfl.faults import schedule
from meshfl.launcher.fault_driver import FaultDriver
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.launcher.state import plan_state
from meshfl.launcher.supervisor import check_outcome
from meshfl.protocol import history
from meshfl.readings.fleet import open_fleet
from tests.support.waiting import wait_until


@pytest.fixture
def run_faults(tmp_path, uniform_fleet):
    """Apply faults to 5 nodes, check safety and recovery, and return the nodes and the entries."""

    def run_schedule(*faults):
        fleet, state = open_fleet(uniform_fleet), tmp_path / "state"
        plan_state(fleet, state, 5, {"round_interval_seconds": 0.4}).create_state()
        local_fleet = LocalFleet(fleet, state, fault_control=True)
        observer, entries = local_fleet.observer, []
        local_fleet.entry_listeners.append(entries.append)
        driver = FaultDriver(local_fleet, schedule.FaultSchedule(faults))

        def run_until(condition):
            def poll_condition():
                local_fleet.poll_nodes()
                driver.apply_due_actions()
                return condition()

            wait_until(poll_condition)

        with closing(driver), local_fleet:
            run_until(lambda: driver.injector.is_finished)
            end_time = time.time()
            run_until(lambda: observer.connected_count == 60)
            last_round = observer.heads[0].round + 3
            run_until(lambda: observer.has_finished_round(last_round))
        check_outcome(local_fleet)
        verdict = verify_histories(local_fleet.history_paths, faults_end_time=end_time)
        assert verdict.is_mostly_proven, verdict.format_text()
        return local_fleet, entries

    return run_schedule


def list_events(entries, node, event_type):
    events = (entry.event for entry in entries if entry.node == f"node-{node}")
    return [event for event in events if isinstance(event, event_type)]


def count_missed_epochs(entries, node):
    epochs = {vote.epoch for vote in list_events(entries, node, history.Vote)}
    return max(epochs) - min(epochs) + 1 - len(epochs)


def test_restart_with_an_old_an_empty_and_a_corrupt_disk(run_faults):
    timing = {"at_round": 6, "after_recovery": True, "duration_rounds": 1}
    local_fleet, entries = run_faults(
        schedule.PowerLoss(targets=(0,), disk="old", snapshot_round=1, **timing),
        schedule.Crash(targets=(1,), disk="empty", **timing),
        schedule.Crash(targets=(2,), disk="corrupt", **timing),
    )
    old, empty, corrupt = (list_events(entries, node, history.Start)[-1] for node in range(3))
    assert 0 <= old.epoch < 6
    assert empty.epoch == corrupt.epoch == -1
    assert any(local_fleet.nodes[2].data_directory.glob("corrupt-*"))


def test_blackout_and_rolling_restart(run_faults):
    _, entries = run_faults(
        schedule.Blackout(at_round=2, duration_seconds=0.1),
        schedule.RollingRestart(targets=(0, 1), at_round=6),
    )
    boot_counts = [len(list_events(entries, node, history.Boot)) for node in range(5)]
    assert boot_counts == [3, 3, 2, 2, 2]


def test_cut_off_paused_and_full_nodes_miss_epochs_and_catch_up(run_faults):
    _, entries = run_faults(
        schedule.Partition(sides=((0,),), at_round=3, duration_rounds=4),
        schedule.Partition(sides=((1,),), one_way=True, at_round=8, duration_rounds=4),
        schedule.Pause(targets=(2,), at_round=13, duration_rounds=4),
        schedule.FullDisk(targets=(3,), at_round=18, duration_rounds=4),
    )
    assert min(count_missed_epochs(entries, node) for node in range(4)) > 0


def test_churn_under_faulty_links_disks_and_clocks(run_faults):
    timing = {"at_round": 2, "duration_rounds": 5}
    local_fleet, entries = run_faults(
        schedule.LossyLinks(loss=0.002, duplication=0.1, reordering=0.05, **timing),
        schedule.SlowDisk(targets=(1,), write_delay_seconds=0.05, **timing),
        schedule.ClockSkew(targets=("proposer",), rate=1.5, jump_seconds=5, **timing),
        schedule.DeviceCrash(targets=(0,), wipe=True, **timing),
        schedule.DeviceChurn(fraction_per_hour=0.2, permanent=True, max_replacements=3, **timing),
    )
    assert local_fleet.observer.device_count == 63
    assert any(entry.event == history.Start(-1) and entry.devices == [0] for entry in entries)
