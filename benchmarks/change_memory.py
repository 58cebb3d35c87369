"""Measures a one-device node's memory and start time after many devices were enrolled elsewhere.

python benchmarks/change_memory.py --devices 400000

The enrolled nodes exist only in the signed changes. None is this node's peer, so none is dialed.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
from msgspec import Raw, msgpack

from meshfl import api
from meshfl.admin.publishing import publish_changes
from meshfl.admin.registry import open_operator_state
from meshfl.node.assembly import MAINTENANCE_INTERVAL_SECONDS
from meshfl.node.changes import EnrollmentBatch, sign_change
from meshfl.protocol.settings import DeviceSpec

FIRST_INDEX = 100
# A spec names the half of a device's neighbors that have a lower index.
LOWER_NEIGHBOR_COUNT = 10


def build_batch(sequence, indexes):
    specs = [
        DeviceSpec(i, f"d{i:07}", tuple(range(i - LOWER_NEIGHBOR_COUNT, i)), i) for i in indexes
    ]
    nodes = {i: f"node-{i}" for i in range(indexes.start - LOWER_NEIGHBOR_COUNT, indexes.stop)}
    addresses = {name: f"[2001:db8::{i >> 16:x}:{i & 0xFFFF:x}]:7600" for i, name in nodes.items()}
    return EnrollmentBatch(sequence, [Raw(msgpack.encode(s)) for s in specs], nodes, addresses, {})


@contextmanager
def measure_node(entry, label):
    start_time, summary = time.monotonic(), None
    command = [sys.executable, "-m", "meshfl", "node", entry.config]
    with psutil.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            while summary is None and process.poll() is None:
                time.sleep(0.05)
                with suppress(api.NodeError):
                    summary = api.NodeClient(entry.api_url).get_summary()
            seconds = time.monotonic() - start_time
            yield
            time.sleep(2 * MAINTENANCE_INTERVAL_SECONDS)
            print(f"{label}: {process.memory_info().rss / 1e6:.0f} MB; start in {seconds:.1f} s")
        finally:
            process.terminate()


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--devices", type=int, default=400_000)
    parser.add_argument("--batch-size", type=int, default=40_000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        fleet = api.generate_fleet(Path(directory, "fleet"), 3)
        entry = api.init_fleet(fleet, Path(directory, "state"), node_count=3)[0]
        with measure_node(entry, "Without changes"):
            pass
        with (
            open_operator_state(Path(directory, "state")) as state,
            measure_node(entry, "Received"),
        ):
            changes, size = state.registry.changes, arguments.batch_size
            for start in range(FIRST_INDEX, FIRST_INDEX + arguments.devices, size):
                batch = build_batch(len(changes), range(start, start + size))
                changes.append(sign_change(batch, state.authority.sign_payload))
                assert publish_changes(state, [entry.api_url])
        with measure_node(entry, "Restarted"):
            pass


if __name__ == "__main__":
    main()
