"""Device-rounds per second of Apple's pfl on the peer workload, without a device network or disk.

    pip install pfl torch
    taskset -c 0-7 python benchmarks/pfl_throughput.py --devices 10000 --workers 8

This is pfl's fastest known configuration: a NumPy model, clients assigned to workers statically,
and torch only for the sum between the workers, which talk over loopback.
"""

import argparse
import os
import subprocess
import sys
from pathlib import Path

from meshfl.node.addresses import allocate_ports


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=10_000)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=20, help="timed rounds")
    arguments = parser.parse_args()
    ports = allocate_ports(arguments.workers)
    # pfl reads its rank and its peers when it is imported.
    environment = os.environ | {
        "PFL_WORKER_ADDRESSES": ",".join(f"127.0.0.1:{port}" for port in ports),
        "GLOO_SOCKET_IFNAME": "lo",
        "OMP_NUM_THREADS": "1",
        "OPENBLAS_NUM_THREADS": "1",
    }
    counts = arguments.devices, arguments.workers, arguments.rounds
    workers = [
        subprocess.Popen(
            [sys.executable, "-m", "benchmarks.peers.pfl_worker", *map(str, counts)],
            env=environment | {"PFL_WORKER_RANK": str(rank)},
            cwd=Path(__file__).parents[1],
        )
        for rank in range(arguments.workers)
    ]
    sys.exit(max(abs(worker.wait()) for worker in workers))


if __name__ == "__main__":
    main()
