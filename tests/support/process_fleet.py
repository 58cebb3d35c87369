"""Runs the nodes of a small fleet as real processes."""

import subprocess
import sys
from pathlib import Path

from meshfl.admin.discovery import connect_fleet
from meshfl.checker.verify import verify_histories
from meshfl.launcher.fault_commands import encode_command
from meshfl.node.config import read_node_list
from meshfl.synthetic.generator import generate_fleet
from tests.support.commands import run_command
from tests.support.running_fleet import wait_for_new_version
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

# Counts from when the nodes respond. A fleet that recovers more slowly fails the test.
RECOVERY_TIMEOUT_SECONDS = 30


class ProcessFleet:
    def __init__(
        self,
        directory,
        device_count,
        node_count,
        scenario="uniform",
        transport="stream",
        init_options=(),
        **fleet_options,
    ):
        """The default scenario has one cluster, which keeps 3 members while a node is down."""
        self.directory, self.state = directory, directory / "state"
        self.processes = {}
        generate_fleet(
            directory / "fleet", device_count, scenario=scenario, **{"days": 7} | fleet_options
        )
        arguments = ["--state", self.state, "--nodes", node_count, "--round-interval", 0.5]
        arguments += ["--transport", transport, *init_options]
        assert run_command("init", directory / "fleet", *arguments).exit_code == 0

    def get_entry(self, node):
        return next(entry for entry in read_node_list(self.state) if entry.name == f"node-{node}")

    def get_client(self, node):
        urls = [self.get_entry(node).api_url]
        return connect_fleet(self.state, urls=urls, timeout_seconds=TIMEOUT_SECONDS).nodes[0]

    def enable_remote_api(self, encoding="utf-8"):
        """Make the nodes require TLS and tokens from their next start."""
        for path in self.state.glob("*/node.toml"):
            text = path.read_text("utf-8-sig")
            path.write_text(
                text.replace('api_listen = "127.0.0.1', 'api_listen = "0.0.0.0'), encoding
            )
        path = self.state / "nodes.json"
        path.write_text(path.read_text().replace("http:", "https:"))

    def get_directory(self, node):
        return Path(self.get_entry(node).config).parent

    def get_device_id(self, node):
        return wait_until(self.get_client(node).list_devices)[0].device_id

    def read_log(self, node):
        return (self.directory / f"node-{node}.log").read_text()

    def start_node(self, node, *options, config=None):
        command = [sys.executable, "-m", "meshfl", "node", config or self.get_entry(node).config]
        command += ["--history", self.directory / f"node-{node}.jsonl", "--fault-control", *options]
        self.start_process(node, command)

    def start_process(self, node, command):
        with (self.directory / f"node-{node}.log").open("ab") as log:
            # In pytest's process group, a stopped node would get SIGHUP when the shell exits.
            process = subprocess.Popen(
                command, stdin=subprocess.PIPE, stderr=log, bufsize=0, process_group=0
            )
        assert node not in self.processes or self.processes[node].poll() is not None
        self.processes[node] = process

    def start_all(self):
        for node in range(len(read_node_list(self.state))):
            self.start_node(node)
        self.wait_for_new_version(*self.processes)

    def wait_for_exit(self, node):
        self.processes[node].stdin.close()
        return self.processes[node].wait(TIMEOUT_SECONDS)

    def kill_nodes(self, *nodes):
        for node in nodes:
            self.processes[node].kill()
        for node in nodes:
            self.wait_for_exit(node)

    def stop_node(self, node):
        self.processes[node].terminate()
        assert self.wait_for_exit(node) == 0

    def send_command(self, node, command):
        self.processes[node].stdin.write(encode_command(command))

    def wait_for_new_version(self, *nodes):
        """Wait until all devices of `nodes` serve a version that did not exist at the call."""
        clients = [self.get_client(node) for node in nodes]
        wait_for_new_version(clients, RECOVERY_TIMEOUT_SECONDS)

    def check_histories(self):
        for node, process in self.processes.items():
            if process.poll() is None:
                self.stop_node(node)
            assert "Traceback" not in self.read_log(node)
        verdict = verify_histories(sorted(self.directory.glob("*.jsonl")))
        assert verdict.is_mostly_proven, verdict.format_text()

    def close(self):
        for node, process in self.processes.items():
            process.kill()
            self.wait_for_exit(node)
            print(f"Log of node-{node}:\n{self.read_log(node)[-3000:]}")
