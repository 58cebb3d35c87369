import signal
import subprocess
import sys

import pytest

from meshfl.errors import InputError
from meshfl.node.config import read_node_list
from tests.support.commands import run_command
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

SIGNAL_IN_PROVISIONING = """
from meshfl.node import config
write_node_list = config.write_node_list
config.write_node_list = lambda *arguments: (signal.raise_signal({}), write_node_list(*arguments))
"""
SIGNAL_IN_IMPORT = """
class InterruptingFinder:
    def find_spec(self, name, *_):
        if name == "numpy":
            try:
                signal.raise_signal(signal.SIGINT)
            except KeyboardInterrupt:
                raise {} from None
signal.signal(signal.SIGINT, signal.default_int_handler)
sys.meta_path.insert(0, InterruptingFinder())
"""


def run_up_after(setup_code, fleet_path, state):
    program = f"import signal, sys\n{setup_code}\nfrom meshfl.__main__ import main\nmain()"
    command = [sys.executable, "-c", program, "up", fleet_path, "--state", state, "--rounds", "1"]
    return subprocess.run(
        command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
    )


@pytest.mark.parametrize("exception_name", ["KeyboardInterrupt", "ImportError"])
def test_ctrl_c_during_the_imports_exits_130(tmp_path, uniform_fleet, exception_name):
    result = run_up_after(
        SIGNAL_IN_IMPORT.format(exception_name), uniform_fleet, tmp_path / "state"
    )
    assert (result.returncode, result.stderr) == (130, "")


@pytest.mark.parametrize("arguments", [("demo", "--devices", 60), ("audit",)])
def test_interrupted_run_gives_no_verdict(tmp_path, monkeypatch, start_command, arguments):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    command = start_command(*arguments)
    wait_until(lambda: list(tmp_path.glob("*/state/node-0/node.pid")))
    command.signal_group(signal.SIGINT)
    output = command.wait_for_exit(130)
    assert "P1 to P4" not in output
    assert "Traceback" not in output


@pytest.mark.parametrize(("number", "exit_code"), [(signal.SIGTERM, 130), (signal.SIGKILL, -9)])
def test_up_runs_again_after_a_signal_in_provisioning(tmp_path, uniform_fleet, number, exit_code):
    state = tmp_path / "state"
    result = run_up_after(SIGNAL_IN_PROVISIONING.format(number), uniform_fleet, state)
    assert result.returncode == exit_code, result.stderr
    result = run_up_after("", uniform_fleet, state)
    assert result.returncode == 0, result.stderr


def test_complete_state_that_lacks_its_node_list_is_kept(tmp_path, uniform_fleet):
    state = tmp_path / "state"
    run_command("init", uniform_fleet, "--state", state, "--nodes", 3)
    assert len(read_node_list(state)) == 3
    key = (state / "operator/ca.key").read_bytes()
    (state / "nodes.json").unlink()
    with pytest.raises(InputError, match="already holds"):
        run_command("init", uniform_fleet, "--state", state, "--nodes", 3)
    assert (state / "operator/ca.key").read_bytes() == key
