import subprocess
import sys
from itertools import pairwise
from pathlib import Path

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
