"""Runs the promise check on local processes: kills, pauses, old and empty disks, and one cut.

    python -m benchmarks.promise_check.local_run OUTPUT [--faults N] [--seed S]

A kill keeps the page cache, so only a run on machines that lose power tests fsync.
"""

import argparse
import json
import signal
import subprocess
import sys
import time
from pathlib import Path
from random import Random

from benchmarks.promise_check.availability import SETTLING_SECONDS
from benchmarks.promise_check.check import check_files
from benchmarks.promise_check.fault_log import log_event, prepare_node
from benchmarks.promise_check.stored_readings import record_stored_readings
from meshfl.launcher.fault_commands import BlockPeers, encode_command

NODE_NAMES = [f"node-{index}" for index in range(9)]
# Two of nine disks may be old or empty at once within the fault model.
DAMAGED_NODE_NAMES = NODE_NAMES[-2:]


class LocalNodes:
    def __init__(self, directory):
        self._directory = directory
        self.processes = {}

    def start_node(self, name, disk):
        config_path = self._directory / "state" / name / "node.toml"
        command = prepare_node(self._directory, disk, config_path, self._directory / name)
        with (self._directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                [*command, "--fault-control"], 0, stdin=subprocess.PIPE, stdout=log, stderr=log
            )

    def kill_node(self, name):
        self.processes[name].kill()
        self.processes[name].communicate()

    def inject_fault(self, random):
        kind = random.choice(["pause", "same", "same", "old", "empty"])
        name = random.choice(DAMAGED_NODE_NAMES if kind in ("old", "empty") else NODE_NAMES)
        if kind == "pause":
            self.processes[name].send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(1, 5))
            self.processes[name].send_signal(signal.SIGCONT)
        else:
            self.kill_node(name)
            self.start_node(name, kind)
        time.sleep(random.uniform(1, 4))

    def run_phase(self, minority=()):
        """Cut `minority` off from the other nodes, or heal the mesh if it is empty."""
        if not minority:
            log_event(self._directory, "healthy")
        for name, process in self.processes.items():
            peers = [peer for peer in NODE_NAMES if (peer in minority) != (name in minority)]
            process.stdin.write(encode_command(BlockPeers(send=peers, receive=peers)))
        if minority:
            log_event(self._directory, "cut", minority)
        time.sleep(SETTLING_SECONDS + 3)


def run_load(directory, fault_count, random):
    urls = [node["api_url"] for node in json.loads((directory / "state/nodes.json").read_text())]
    command = [sys.executable, "-m", "benchmarks.promise_check.load_client"]
    client = subprocess.Popen([*command, directory / "requests.record", *urls])
    nodes = LocalNodes(directory)
    try:
        for name in NODE_NAMES:
            nodes.start_node(name, "formatted")
        nodes.run_phase()
        nodes.run_phase(random.sample(NODE_NAMES, 3))
        nodes.run_phase()
        log_event(directory, "faults")
        for _ in range(fault_count):
            nodes.inject_fault(random)
        nodes.run_phase()
        client.terminate()
        client.wait()
    finally:
        client.kill()
        for name in nodes.processes:
            nodes.kill_node(name)


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--devices", default="450")
    parser.add_argument("--faults", type=int, default=12)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    init_options = ["--nodes", str(len(NODE_NAMES)), "--round-interval", "1"]
    for command in (
        ["generate", directory / "fleet", "--devices", arguments.devices],
        ["init", directory / "fleet", "--state", directory / "state", *init_options],
    ):
        subprocess.run([sys.executable, "-m", "meshfl", *command], check=True)
    run_load(directory, arguments.faults, Random(arguments.seed))
    for name in NODE_NAMES:
        config_path = directory / "state" / name / "node.toml"
        record_stored_readings(directory, config_path, directory / name / "data")
    results = check_files(directory / "requests.record", directory)
    sys.exit(results.get_exit_code())


if __name__ == "__main__":
    main()
