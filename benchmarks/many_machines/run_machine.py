"""Runs one machine's node in a benchmark on many machines, and collects its results.

All machines get the same --start-time, and need clocks that agree within 0.1 s. Each applies its
part of the faults by its own clock, so that a fault begins everywhere at once.
Needs only the standard library and the offline bundle.
"""

import argparse
import json
import re
import signal
import subprocess
import sys
import time
import tomllib
import urllib.request
from pathlib import Path

API_PORT = 7700
# Each fault lasts FAULT_SECONDS, and the next begins FAULT_PERIOD_SECONDS after its start.
FAULT_NAMES = ("freeze", "cut-first", "freeze", "cut-last")
FAULT_SECONDS = 12
FAULT_PERIOD_SECONDS = 22
# A freeze stops the proposer's node and every node at this stride, without closing a connection.
FREEZE_STRIDE = 20
MINORITY_SHARE = 0.4
STOP_TIMEOUT_SECONDS = 60


def list_fault_times(first_time):
    return [
        (first_time + index * FAULT_PERIOD_SECONDS, name) for index, name in enumerate(FAULT_NAMES)
    ]


def is_in_minority(fault_name, node_index, node_count):
    rank = node_index if fault_name == "cut-first" else node_count - 1 - node_index
    return rank < int(MINORITY_SHARE * node_count)


def sleep_until(unix_time):
    time.sleep(max(0.0, unix_time - time.time()))


def has_proposer():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{API_PORT}/metrics", timeout=10) as response:
        return bool(re.search(rb"^meshfl_proposers\S* [1-9]", response.read(), re.MULTILINE))


def block_peers(process, peers):
    command = {"type": "block_peers", "send": peers, "receive": peers}
    print(json.dumps(command), file=process.stdin, flush=True)


def apply_faults(process, arguments, peers):
    index, count = arguments.node_index, arguments.node_count
    for start_time, name in list_fault_times(arguments.start_time + arguments.seconds):
        sleep_until(start_time - 1)
        if name != "freeze":
            side = is_in_minority(name, index, count)
            indexes = {peer: int(peer.removeprefix("node-")) for peer in peers}
            others = [peer for peer in peers if is_in_minority(name, indexes[peer], count) != side]
            sleep_until(start_time)
            block_peers(process, others)
            sleep_until(start_time + FAULT_SECONDS)
            block_peers(process, [])
        elif index % FREEZE_STRIDE == FREEZE_STRIDE // 2 or has_proposer():
            sleep_until(start_time)
            process.send_signal(signal.SIGSTOP)
            sleep_until(start_time + FAULT_SECONDS)
            process.send_signal(signal.SIGCONT)
    sleep_until(start_time + FAULT_PERIOD_SECONDS)


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path, help="from prepare.sh")
    parser.add_argument("node_index", type=int)
    parser.add_argument("node_count", type=int)
    parser.add_argument("--meshfl", default="meshfl", help="the bundle's bin/meshfl")
    parser.add_argument("--start-time", type=float, required=True, help="Unix time")
    parser.add_argument("--seconds", type=float, default=20, help="how long to run without faults")
    parser.add_argument("--faults", action="store_true", help=f"then apply {FAULT_NAMES}")
    parser.add_argument("--work-directory", type=Path, required=True, help="for data and history")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--max-bytes", default="50000", help="as in meshfl collect")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    meshfl, name = arguments.meshfl, f"node-{arguments.node_index}"
    config_path = arguments.run_directory / "state" / name / "node.toml"
    arguments.work_directory.mkdir(parents=True)
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    paths = [config_path, "--data-dir", arguments.work_directory / "data"]
    subprocess.run([meshfl, "format", *paths], check=True, stdout=subprocess.DEVNULL)
    paths += ["--history", arguments.work_directory / "history.jsonl"]
    options = ["--fleet", arguments.run_directory / "fleet", "--churn", "0.05"]
    options += ["--fault-control"] if arguments.faults else []
    if (late_seconds := time.time() - arguments.start_time) > 0:
        print(f"warning: {name} starts {late_seconds:.1f} s after --start-time", file=sys.stderr)
    sleep_until(arguments.start_time)
    with (arguments.work_directory / "node.log").open("w") as log:
        process = subprocess.Popen(
            [meshfl, "node", *paths, *options], stdin=subprocess.PIPE, stderr=log, text=True
        )
    try:
        if arguments.faults:
            apply_faults(process, arguments, tomllib.loads(config_path.read_text())["peers"])
        sleep_until(arguments.start_time + arguments.seconds)
    finally:
        process.send_signal(signal.SIGCONT)
        process.terminate()
    exit_code = process.wait(STOP_TIMEOUT_SECONDS)
    options = ["--output", arguments.output_directory / f"{name}.xz"]
    options += ["--max-bytes", arguments.max_bytes]
    subprocess.run([meshfl, "collect", *paths, *options], check=True, stdout=subprocess.DEVNULL)
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
