import os
import subprocess
import sys

import pytest

from meshfl.launcher import core_rotation
from meshfl.launcher.core_rotation import CoreRotation, move_processes, read_running_core

CORES = sorted(os.sched_getaffinity(0)) if sys.platform == "linux" else []
pytestmark = pytest.mark.skipif(len(CORES) < 2, reason="needs Linux and two cores")


@pytest.fixture
def pids():
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as first,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as second,
    ):
        yield first.pid, second.pid


@pytest.fixture
def affinity_changes(monkeypatch):
    changes, set_affinity = [], os.sched_setaffinity

    def record_change(pid, cores):
        changes.append((pid, set(cores)))
        set_affinity(pid, cores)

    monkeypatch.setattr(os, "sched_setaffinity", record_change)
    return changes


def test_a_move_pins_both_processes_and_then_restores_their_affinities(pids, affinity_changes):
    move_processes({pids[0]: CORES[1], pids[1]: CORES[0]})
    assert affinity_changes[:2] == [(pids[0], {CORES[1]}), (pids[1], {CORES[0]})]
    assert [os.sched_getaffinity(pid) for pid in pids] == [set(CORES)] * 2


def test_a_process_is_not_moved_outside_its_affinity(pids, affinity_changes):
    os.sched_setaffinity(pids[1], {CORES[1]})
    move_processes({pids[0]: CORES[1], pids[1]: CORES[0]})
    assert affinity_changes == [(pids[1], {CORES[1]})]


def test_a_process_that_ends_during_a_move_leaves_the_other_unpinned(pids, monkeypatch):
    set_affinity = os.sched_setaffinity

    def fail_for_second(pid, cores):
        if pid == pids[1]:
            raise ProcessLookupError
        set_affinity(pid, cores)

    monkeypatch.setattr(os, "sched_setaffinity", fail_for_second)
    move_processes({pids[0]: CORES[1], pids[1]: CORES[0]})
    assert os.sched_getaffinity(pids[0]) == set(CORES)


def test_only_a_running_process_has_a_core():
    assert read_running_core(os.getpid()) in CORES
    with subprocess.Popen(["true"]) as process:
        os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT)
        assert read_running_core(process.pid) is None
    assert read_running_core(process.pid) is None


@pytest.mark.parametrize(
    ("core_count", "expected_moves"), [(3, [{101: 7, 103: 5}]), (2, [])], ids=["fits", "exceeds"]
)
def test_running_processes_exchange_cores_once_per_interval(
    monkeypatch, core_count, expected_moves
):
    moves = []
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(core_count)))
    monkeypatch.setattr(core_rotation, "ROTATION_INTERVAL_SECONDS", 3600)
    monkeypatch.setattr(core_rotation, "read_running_core", {101: 5, 103: 7}.get)
    monkeypatch.setattr(core_rotation, "move_processes", moves.append)
    rotation = CoreRotation()
    for _ in range(2):
        rotation.rotate_cores([101, 102, 103])
    assert moves == expected_moves
