import runpy
import subprocess
import sys
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from meshfl.admin.rolling_restart import RollingRestart, wait_until_current, wait_until_ready
from meshfl.client.node import NodeClient
from meshfl.errors import MeshflError
from meshfl.protocol.status import ELECTING, NO_QUORUM
from tests.support.commands import run_command
from tests.support.waiting import TIMEOUT_SECONDS

SCRIPT = Path(__file__).parents[2] / "deploy/rolling_restart.py"
# The test owns the node processes, so the command asks it for each restart and awaits the reply.
RESTART_COMMAND = ["sh", "-c", 'echo "restart $0 $1"; read reply', "{name}", "{host}"]


def test_versions_continue_through_a_rolling_restart(create_fleet):
    fleet = create_fleet(30, 3)
    fleet.start_all()
    clients = [fleet.get_client(node) for node in range(3)]
    restarted_nodes, versions = [], []
    with subprocess.Popen(
        [sys.executable, SCRIPT, "--state", fleet.state, "--timeout", "60", "--", *RESTART_COMMAND],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as script:
        for line in script.stdout:
            if not line.startswith("restart "):
                continue
            _, name, host = line.split()
            assert host == "127.0.0.1"
            assert all(client.is_ready() for client in clients)
            versions.append(max(client.get_fleet().clusters[0].version for client in clients))
            restarted_nodes.append(node := int(name.removeprefix("node-")))
            fleet.stop_node(node)
            fleet.start_node(node)
            print(file=script.stdin, flush=True)
    assert (script.returncode, restarted_nodes) == (0, [0, 1, 2])
    assert all(earlier < later for earlier, later in pairwise(versions))
    fleet.wait_for_new_version(0, 1, 2)
    fleet.check_histories()


def test_nothing_restarts_while_a_node_is_down(create_fleet, tmp_path):
    fleet = create_fleet(9, 3)
    command = [SCRIPT, "--state", fleet.state, "--timeout", "0", "touch", tmp_path / "{name}"]
    result = subprocess.run([sys.executable, *command], capture_output=True, text=True)
    assert result.returncode == 1
    assert "node-1: Connection refused" in result.stderr
    assert "node-1: Connection refused" in result.stdout
    assert not list(tmp_path.iterdir())


def test_no_command_starts_after_a_failure(tmp_path):
    restart_nodes = runpy.run_path(str(SCRIPT))["restart_nodes"]
    entries = [SimpleNamespace(name=f"node-{n}", mesh_address="127.0.0.1:1") for n in range(3)]
    with pytest.raises(MeshflError, match="node-0 exited with code 1"):
        restart_nodes(entries, ["sh", "-c", f"touch {tmp_path}/{{name}}; sleep 0.1; exit 1"], 1)
    assert [path.name for path in tmp_path.iterdir()] == ["node-0"]


def test_nothing_restarts_while_a_ready_node_is_absent_from_the_rounds(create_fleet, monkeypatch):
    fleet, get_summary = create_fleet(9, 3), NodeClient.get_summary
    fleet.start_all()

    def get_lagging_summary(client, **options):
        summary = get_summary(client, **options)
        return replace(summary, epoch=1) if client.name == "node-1" else summary

    monkeypatch.setattr(NodeClient, "get_summary", get_lagging_summary)
    wait_until_ready([fleet.get_client(node) for node in range(3)], TIMEOUT_SECONDS)
    with pytest.raises(MeshflError, match="node-1: it is at epoch 1, and the fleet at epoch"):
        RollingRestart(fleet.state, (), 3).restart_fleet(lambda _: pytest.fail("restarted"), print)


@pytest.mark.parametrize("restored_names", [["operator"], ["operator", "nodes.json"]])
def test_a_restored_backup_restarts_a_node_that_was_enrolled_later(create_fleet, restored_names):
    fleet = create_fleet(3, 3)
    fleet.start_all()
    paths = (fleet.state / name for name in restored_names)
    backup = {f: f.read_bytes() for path in paths for f in (path, *path.glob("*")) if f.is_file()}
    options = "--neighbors", fleet.get_device_id(0), "--state", fleet.state
    assert run_command("device", "enroll", "d0000003", *options).exit_code == 0
    fleet.start_node(3)
    fleet.wait_for_new_version(*range(4))
    for path, content in backup.items():
        path.write_bytes(content)
    entries = []
    RollingRestart(fleet.state, (), TIMEOUT_SECONDS).restart_fleet(entries.extend, print)
    assert sorted(entry.name for entry in entries) == [f"node-{node}" for node in range(4)]


@pytest.mark.parametrize("reason", [f"{NO_QUORUM}: 2 voters", f"{ELECTING}: 1 voter"])
def test_a_node_outside_a_tree_with_a_quorum_is_not_current(create_fleet, monkeypatch, reason):
    fleet, get_summary = create_fleet(3, 1), NodeClient.get_summary
    fleet.start_all()

    def get_paused_summary(client, **options):
        summary = get_summary(client, **options)
        groups = [replace(group, state="paused", reason=reason) for group in summary.groups]
        return replace(summary, groups=groups)

    monkeypatch.setattr(NodeClient, "get_summary", get_paused_summary)
    with pytest.raises(MeshflError, match=reason):
        wait_until_current([fleet.get_client(0)], 3)
