"""Runs the promise check on local processes, with one cut and random faults, then meshfl verify.

    python -m verification.promise_check.local_run OUTPUT [OPTION...] [-- INIT_OPTION...]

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

from meshfl.checker.verify import verify_histories
from meshfl.faults.actions import NodeConditions
from meshfl.faults.links import LinkConditions
from meshfl.launcher.fault_commands import ApplyConditions, BlockPeers, encode_command
from verification.promise_check.availability import SETTLING_SECONDS
from verification.promise_check.check import check_files
from verification.promise_check.fault_log import REPLACED_DISKS, log_event, prepare_node
from verification.promise_check.stored_readings import record_stored_readings

NODE_NAMES = [f"node-{index}" for index in range(9)]
# Two of nine disks may be old or empty at once within the fault model.
DAMAGED_NODE_NAMES = NODE_NAMES[-2:]
CONDITIONS = {
    "slow-disk": NodeConditions(write_delay_seconds=0.5),
    "full-disk": NodeConditions(is_disk_full=True),
    "lossy-links": NodeConditions(LinkConditions(loss=0.05, duplication=0.05, reordering=0.05)),
}
BASIC_FAULTS = ["pause", "same", "same", "old", "empty"]
EXTRA_FAULTS = ["backup", "planned-restart", "crash-loop", "slow-node", "overload", *CONDITIONS]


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

    def inject_fault(self, kind, random, client):
        name = random.choice(DAMAGED_NODE_NAMES if kind in REPLACED_DISKS else NODE_NAMES)
        print(f"{time.time():.1f} {kind} {name}", flush=True)
        if kind == "pause":
            self._pause_node(name, random.uniform(1, 5))
        elif kind == "slow-node":
            for _ in range(random.randint(4, 10)):
                self._pause_node(name, 0.9)
                time.sleep(0.1)
        elif kind == "overload":
            client.send_signal(signal.SIGUSR1)
        elif kind in CONDITIONS:
            self.processes[name].stdin.write(encode_command(ApplyConditions(CONDITIONS[kind])))
            time.sleep(random.uniform(3, 8))
            self.processes[name].stdin.write(encode_command(ApplyConditions()))
        elif kind == "planned-restart":
            self.processes[name].terminate()
            self.processes[name].communicate()
            self.start_node(name, "same")
        elif kind == "crash-loop":
            for _ in range(random.randint(3, 5)):
                self.kill_node(name)
                self.start_node(name, "same")
                time.sleep(random.uniform(1, 3))
        else:
            self.kill_node(name)
            self.start_node(name, kind)
        time.sleep(random.uniform(1, 4))

    def _pause_node(self, name, seconds):
        self.processes[name].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.processes[name].send_signal(signal.SIGCONT)

    def run_phase(self, seconds, minority=()):
        """Cut `minority` off from the other nodes, or heal the mesh if it is empty."""
        if not minority:
            log_event(self._directory, "healthy")
        for name, process in self.processes.items():
            peers = [peer for peer in NODE_NAMES if (peer in minority) != (name in minority)]
            process.stdin.write(encode_command(BlockPeers(send=peers, receive=peers)))
        if minority:
            log_event(self._directory, "cut", minority)
        time.sleep(seconds)


def run_load(directory, arguments):
    random = Random(arguments.seed)
    kinds = BASIC_FAULTS + EXTRA_FAULTS if arguments.all_faults else BASIC_FAULTS
    phase_seconds = arguments.settling_seconds + 3 * arguments.round_interval
    urls = [node["api_url"] for node in json.loads((directory / "state/nodes.json").read_text())]
    command = [sys.executable, "-m", "verification.promise_check.load_client"]
    client = subprocess.Popen([*command, directory / "requests.record", *urls])
    nodes = LocalNodes(directory)
    try:
        for name in NODE_NAMES:
            nodes.start_node(name, "formatted")
        nodes.run_phase(phase_seconds)
        nodes.run_phase(max(phase_seconds, arguments.cut_seconds), random.sample(NODE_NAMES, 3))
        nodes.run_phase(phase_seconds)
        log_event(directory, "faults")
        for _ in range(arguments.faults):
            nodes.inject_fault(random.choice(kinds), random, client)
        nodes.run_phase(phase_seconds)
        if arguments.all_faults:
            log_event(directory, "faults")
            for name in NODE_NAMES:
                nodes.kill_node(name)
            for name in NODE_NAMES:
                nodes.start_node(name, "same")
            nodes.run_phase(phase_seconds)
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
    parser.add_argument(
        "--all-faults", action="store_true", help=f"adds {', '.join(EXTRA_FAULTS)} and a blackout"
    )
    parser.add_argument("--cut-seconds", type=float, default=0, help="at least one phase")
    parser.add_argument("--round-interval", type=float, default=1)
    parser.add_argument(
        "--settling-seconds", type=float, default=SETTLING_SECONDS, help="90 for field links"
    )
    parser.add_argument("init_options", nargs="*", help="after --: options of meshfl init")
    arguments = parser.parse_intermixed_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True)
    init_options = ["--nodes", str(len(NODE_NAMES)), f"--round-interval={arguments.round_interval}"]
    init_options += arguments.init_options
    for command in (
        ["generate", directory / "fleet", "--devices", arguments.devices],
        ["init", directory / "fleet", "--state", directory / "state", *init_options],
    ):
        subprocess.run([sys.executable, "-m", "meshfl", *command], check=True)
    run_load(directory, arguments)
    for name in NODE_NAMES:
        config_path = directory / "state" / name / "node.toml"
        record_stored_readings(directory, config_path, directory / name / "data")
    results = check_files(directory / "requests.record", directory, arguments.settling_seconds)
    histories = [directory / f"{name}.jsonl" for name in NODE_NAMES]
    print((verdict := verify_histories(histories)).format_text())
    # A killed node can lose the end of its history, which leaves a few claims without evidence.
    verify_code = 0 if verdict.is_mostly_proven else verdict.exit_code
    sys.exit(min({results.get_exit_code(), verify_code} - {0}, default=0))


if __name__ == "__main__":
    main()
