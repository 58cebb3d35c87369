import os
from pathlib import Path

import pytest

from meshfl.launcher.state import plan_state
from meshfl.launcher.supervisor import (
    RunOptions,
    check_outcome,
    preload_nodes,
    provision_nodes,
    run_fleet,
)
from meshfl.readings.fleet import open_fleet

OPTIONS = RunOptions(rounds=1, capture_directory=Path("capture"))


@pytest.fixture
def plan(uniform_fleet, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("meshfl.launcher.supervisor.count_available_cores", lambda: 2)
    default_values = {"round_interval_seconds": 0.0, "train_fraction": 0.75}
    return plan_state(open_fleet(uniform_fleet), Path("state"), 3, {}, default_values)


def test_run_uses_a_preloaded_process_and_replaces_one_that_ended(plan):
    affinities = {}

    def record_affinity(local_fleet):
        process_id = local_fleet.nodes[0].pid
        affinities[process_id] = os.sched_getaffinity(process_id)

    with preload_nodes(plan, OPTIONS) as preloaded:
        running, ended = preloaded.processes.values()
        ended.kill()
        ended.wait()
        provision_nodes(plan, preloaded)
        local_fleet = run_fleet(
            plan.fleet,
            plan.state_directory,
            OPTIONS,
            record_affinity,
            preloaded_processes=preloaded,
        )
    check_outcome(local_fleet)
    node = local_fleet.nodes[0]
    assert affinities == {running.pid: os.sched_getaffinity(0)}
    assert running.args[-len(node.arguments) :] == node.arguments
    assert "node-0 hosts" in node.log_path.read_text()
    assert "using prepared readings" in node.log_path.read_text()
    assert "using prepared readings" not in local_fleet.nodes[1].log_path.read_text()


def test_failed_provisioning_leaves_no_process(plan):
    with pytest.raises(OSError), preload_nodes(plan, OPTIONS) as preloaded:
        plan.state_directory.write_text("not a directory")
        plan.create_state()
    assert [process.poll() is None for process in preloaded.processes.values()] == [False, False]


def test_preloaded_process_exits_without_writing_when_the_launcher_ends(plan):
    with preload_nodes(plan, OPTIONS) as preloaded:
        plan.create_state()
        expected_paths = set(plan.state_directory.rglob("*"))
        preloaded.processes["node-0"].stdin.close()
        assert preloaded.processes["node-0"].wait() == 0
    assert set(plan.state_directory.rglob("*")) == expected_paths
