"""A run of `meshfl up` in which nodes are revoked, killed, restarted by hand and stopped."""

import json
import os
import re
import shlex
import signal

from meshfl.admin.discovery import connect_fleet
from meshfl.launcher.pid_file import read_pid
from tests.support.commands import run_command
from tests.support.running_fleet import wait_for_new_version
from tests.support.waiting import wait_until


def test_pid_files_and_reports_follow_the_nodes(uniform_fleet, start_command, tmp_path):
    state = tmp_path / "state"
    options = "--state", state, "--nodes", 6, "--round-interval", 0.3, "--report", "live.json"
    up = start_command("up", uniform_fleet, *options)
    up.wait_for_output("round 2 served")
    clients = connect_fleet(state).nodes
    device_ids = [device.device_id for device in clients[5].list_devices()]
    (tmp_path / "revoked.csv").write_text("\n".join(["device_id", *device_ids]))
    run_command("device", "revoke", "--from", tmp_path / "revoked.csv", "--state", state, "--force")
    up.wait_for_output("revoked this certificate of node-5")

    os.kill(read_pid(state / "node-2"), signal.SIGKILL)
    up.wait_for_output("to restart it")
    arguments = shlex.split(re.search("to restart it: meshfl (.*)", up.read_output())[1])
    for signal_number in (signal.SIGTERM, signal.SIGKILL):
        node = start_command(*arguments)
        wait_for_new_version(clients[:5])
        assert start_command(*arguments).process.wait() == 2
        assert read_pid(state / "node-2") == node.process.pid
        node.process.send_signal(signal_number)
        node.process.wait()
        wait_until(lambda: not (state / "node-2/node.pid").exists())
    up.process.terminate()
    up.wait_for_exit()

    run_command("report", uniform_fleet, state, "--report", tmp_path / "later.json")
    live, later = (json.loads((tmp_path / f"{n}.json").read_text()) for n in ("live", "later"))
    assert (live["node_count"], later["node_count"], later["device_count"]) == (5, 5, 50)
    assert [event["text"] for event in later["events"] if ": " not in event["text"]] == [
        "node-5 stopped; its devices are revoked",
        "node-2 crashed, or its history ends",
        "node-2 stopped",
        "node-2 crashed, or its history ends",
    ]
