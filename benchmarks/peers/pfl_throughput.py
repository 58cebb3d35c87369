"""Device-rounds per second of meshfl over those of Apple's pfl, in alternating runs.

    pip install pfl torch
    taskset -c 0-7 python benchmarks/peers/pfl_throughput.py --devices 10000 --workers 8

meshfl runs as in peer_throughput.py. pfl has no device network and no disk, and runs in its fastest
known configuration: a NumPy model, clients assigned to workers statically, and torch only for the
sum between the workers, which talk over loopback.
"""

import argparse
import os
import re
import statistics
import subprocess
import sys
from pathlib import Path

from meshfl.node.addresses import allocate_ports


def read_rate(processes: list[subprocess.Popen[str]]) -> float:
    """Wait for `processes`, and return the device-rounds per second that one of them prints."""
    output = "".join(process.communicate()[0] for process in processes)
    match = re.search(r"(\d+) device-rounds/s", output)
    if match is None or any(process.returncode for process in processes):
        sys.exit(f"{output}error: exit codes {[process.returncode for process in processes]}")
    return float(match[1])


def start_module(module: str, arguments: list[object], **variables: str) -> subprocess.Popen[str]:
    return subprocess.Popen(
        [sys.executable, "-m", module, *map(str, arguments)],
        env=os.environ | {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"} | variables,
        cwd=Path(__file__).parents[2],
        stdout=subprocess.PIPE,
        text=True,
    )


def measure_pfl(device_count: int, worker_count: int, round_count: int) -> float:
    addresses = ",".join(f"127.0.0.1:{port}" for port in allocate_ports(worker_count))
    # pfl reads its rank and its peers when it is imported.
    workers = [
        start_module(
            "benchmarks.peers.pfl_worker",
            [device_count, worker_count, round_count],
            PFL_WORKER_ADDRESSES=addresses,
            PFL_WORKER_RANK=str(rank),
            GLOO_SOCKET_IFNAME="lo",
        )
        for rank in range(worker_count)
    ]
    return read_rate(workers)


def measure_meshfl(device_count: int, node_count: int, round_count: int) -> float:
    options = ["--devices", device_count, "--nodes", node_count, "--rounds", round_count]
    return read_rate([start_module("benchmarks.peers.peer_throughput", options)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=10_000)
    parser.add_argument("--workers", type=int, default=8, help="and nodes of meshfl")
    parser.add_argument("--rounds", type=int, default=20, help="timed rounds")
    parser.add_argument("--runs", type=int, default=3, help="of each system")
    arguments = parser.parse_args()
    counts, ratios = (arguments.devices, arguments.workers, arguments.rounds), []
    for _ in range(arguments.runs):
        pfl_rate, meshfl_rate = measure_pfl(*counts), measure_meshfl(*counts)
        ratios.append(meshfl_rate / pfl_rate)
        print(f"Device-rounds/s: pfl {pfl_rate:.0f}, meshfl {meshfl_rate:.0f}", flush=True)
    median = statistics.median(ratios)
    print(f"meshfl over pfl: {median:.2f} ({min(ratios):.2f} to {max(ratios):.2f})")


if __name__ == "__main__":
    main()
