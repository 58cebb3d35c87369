"""Measures a one-device node's memory, disk and start time after many enrollments elsewhere.

python benchmarks/runtime/change_memory.py --devices 400000

The enrolled nodes exist only in the signed changes. None is this node's peer, so none is dialed.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

import psutil

from meshfl import api
from meshfl.admin.change_signing import issue_change
from meshfl.admin.publishing import publish_changes
from meshfl.admin.registry import open_operator_state
from meshfl.node.assembly import MAINTENANCE_INTERVAL_SECONDS
from meshfl.node.changes import NodeContact, build_revocation_set, list_chain_hashes
from meshfl.node.enrollments import build_body, build_enrollment_range, sign_body
from meshfl.protocol.settings import DeviceSpec

FIRST_INDEX = 100
NEIGHBOR_COUNT = 20


def get_contact(index):
    address = f"[2001:db8::{index >> 16:x}:{index & 0xFFFF:x}]:7600"
    return NodeContact(index, f"node-{index}", address, (index, index + 1))


def enroll_batch(state, indexes, is_held):
    registry, sequence = state.registry, len(state.registry.changes)
    specs = (DeviceSpec(i, f"d{i:07}", tuple(range(i - NEIGHBOR_COUNT, i)), i) for i in indexes)
    bodies = [build_body(spec, get_contact, bytes(50)) for spec in specs]
    issue_change(state, lambda _: build_enrollment_range(sequence, bodies, 1))
    chain_hash = list_chain_hashes(registry.changes)[-1]
    for body in bodies if is_held else ():
        signed_body = sign_body(body, sequence, chain_hash, state.authority.sign_payload)
        registry.enrollments[body.spec.index] = signed_body
        registry.unpublished_enrollments.append(body.spec.index)


def revoke_batch(state, indexes):
    issue_change(state, lambda n: build_revocation_set(n, indexes, get_contact, set(indexes), 1))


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
            path = Path(entry.config).with_name("data") / "state.sqlite"
            print(
                f"{label}: {process.memory_info().rss / 1e6:.0f} MB of memory, "
                f"{path.stat().st_size / 1e6:.1f} MB in {path.name}; start in {seconds:.1f} s"
            )
        finally:
            process.terminate()


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--devices", type=int, default=400_000)
    parser.add_argument("--batch-size", type=int, default=5000)
    parser.add_argument("--revoked", type=int, default=0, help="how many of them are revoked")
    parser.add_argument("--held", type=int, default=0, help="how many bodies the node gets")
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
            indexes, size = (
                range(FIRST_INDEX, FIRST_INDEX + arguments.devices),
                arguments.batch_size,
            )
            revoked = Random(1).sample(indexes, arguments.revoked)
            for start in range(0, len(indexes), size):
                enroll_batch(state, indexes[start : start + size], start < arguments.held)
                assert publish_changes(state, [entry.api_url])
            for start in range(0, len(revoked), size):
                revoke_batch(state, revoked[start : start + size])
                assert publish_changes(state, [entry.api_url])
        with measure_node(entry, "Restarted"):
            pass


if __name__ == "__main__":
    main()
