"""CPU time that observing costs per round, on a scripted history of a mesh of degree 20."""

import argparse
import time
from collections.abc import Iterator

import numpy as np
from msgspec import json

from meshfl.checker.files import decode_entry
from meshfl.protocol import history
from meshfl.report.observer import RunObserver

CLUSTER_COUNT = 8
# 1.25% of the devices restart in each round, which is 5% per hour.
CHURN_STRIDE = 80

Events = Iterator[tuple[range, history.Event]]


def build_links(device_count: int) -> np.ndarray:
    """Link each device of a square grid to its 20 nearest."""
    width = int(device_count**0.5)
    offsets = [1, 2, *range(width - 2, width + 3), *range(2 * width - 1, 2 * width + 2)]
    sources = np.repeat(np.arange(device_count), len(offsets))
    links = np.column_stack([sources, sources + np.tile(offsets, device_count)])
    return links[links[:, 1] < device_count]


def script_round(device_count: int, round_number: int, entry_size: int) -> Events:
    epoch, roster, digest = round_number + 1, ((0, device_count),), f"{round_number:064x}"
    for index in range(round_number, device_count, CHURN_STRIDE):
        yield range(index, index + 1), history.Stop()
        yield range(index, index + 1), history.Start(round_number)
    yield range(1), history.Propose(epoch, digest, "", roster, "", ())
    yield range(1), history.Decide(epoch, digest, roster)
    for first in range(0, device_count, entry_size):
        devices = range(first, min(first + entry_size, device_count))
        cluster_id = f"c{first // entry_size % CLUSTER_COUNT}"
        yield devices, history.Persist(round_number, digest, (digest,))
        yield devices, history.Vote(epoch, digest, "confirmed")
        yield devices, history.Persist(epoch, None, (digest,))
        yield devices, history.Commit(epoch, digest, cluster_id)
        yield devices, history.Serve(cluster_id, epoch, round_number, digest)
        yield devices, history.Train(epoch, cluster_id)


def observe_events(observer: RunObserver, events: Events) -> float:
    """Return the CPU seconds that decoding and observing took."""
    entries = (history.Entry(0.0, "node-0", list(devices), event) for devices, event in events)
    lines = list(map(json.encode, entries))
    start_seconds = time.process_time()
    observer.add_entries(map(decode_entry, lines))
    return time.process_time() - start_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=400_000)
    parser.add_argument("--entry-size", type=int, default=25, help="devices per history entry")
    arguments = parser.parse_args()
    devices = range(arguments.devices)
    device_ids = tuple(map(str, devices))
    observer = RunObserver(device_ids, build_links(len(devices)))
    events = [(devices, history.Provision(device_ids)), (devices, history.Start(0))]
    print(f"start: {observe_events(observer, iter(events)):.2f} s")
    for round_number in range(1, 5):
        events = script_round(len(devices), round_number, arguments.entry_size)
        print(f"round {round_number}: {observe_events(observer, events):.2f} s")
        assert observer.completed_round == round_number


if __name__ == "__main__":
    main()
