"""Disk use, memory and start time of real one-device nodes.

posts   bytes per reading after single posts over HTTP, with the node still running
start   start time and memory with one stored reading a second
state   yearly growth of state.sqlite, apart from the versions that name the node as a witness
"""

import argparse
import sys
import tempfile
import time
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
import psutil

sys.path.insert(0, str(Path(__file__).parents[2]))

from meshfl.archive.layout import ARCHIVE_PREFIXES, list_versions
from meshfl.client.schema import Reading
from meshfl.node.config import read_provisioning
from meshfl.node.storage.export import open_snapshot
from meshfl.readings.log import READING_TYPE, ReadingLog
from meshfl.storage.data_directory import READINGS_FILE, STATE_FILE
from meshfl.storage.store import SqliteStore
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import wait_until

ROUNDS_PER_YEAR = 365 * 96
# The end of the history of a ProcessFleet: 2025-04-14T00:00:00Z.
FIRST_TIMESTAMP = 1_744_588_800


def write_readings(data_directory, timestamps, loads_by_device):
    """Store readings as a node leaves them after a compaction."""
    readings = np.empty(len(timestamps), READING_TYPE)
    readings["timestamp_us"] = timestamps * 1_000_000
    with SqliteStore(data_directory / READINGS_FILE, sync_writes=False) as store:
        for device, loads in loads_by_device:
            readings["load_kw"] = loads
            store.write_batch(ReadingLog().build_chunk_rows(device, readings))


def count_file_bytes(fleet, node, file_name):
    return sum(path.stat().st_size for path in fleet.get_directory(node).glob(f"data/{file_name}*"))


def measure_posts(fleet, arguments):
    fleet.start_node(0)
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    random, reading_count = np.random.default_rng(0), 96 * arguments.days
    for number in range(reading_count):
        seconds = FIRST_TIMESTAMP + 900 * number + arguments.jitter * random.random()
        client.post_readings(
            device_id, [Reading(datetime.fromtimestamp(seconds, UTC), random.random())]
        )
    running_bytes = count_file_bytes(fleet, 0, READINGS_FILE)
    fleet.stop_node(0)
    print(
        f"{reading_count:,} single posts: {running_bytes / reading_count:.1f} bytes each, and "
        f"{count_file_bytes(fleet, 0, READINGS_FILE) / reading_count:.1f} after a clean stop"
    )


def measure_start(fleet, arguments):
    timestamps = FIRST_TIMESTAMP + np.arange(arguments.days * 86_400)
    loads = np.random.default_rng(0).random(len(timestamps))
    (spec,) = read_provisioning(fleet.get_entry(0).config).specs
    write_readings(fleet.get_directory(0) / "data", timestamps, [(spec.index, loads)])
    start_time = time.monotonic()
    fleet.start_node(0)
    origin = fleet.get_client(0).get_forecast(fleet.get_device_id(0)).origin
    assert origin.timestamp() == timestamps[-1] // 900 * 900, origin
    resident_bytes = psutil.Process(fleet.processes[0].pid).memory_info().rss
    print(
        f"{len(timestamps):,} readings: a forecast after {time.monotonic() - start_time:.1f} s, "
        f"{resident_bytes / 1e6:.0f} MB resident"
    )


def count_archive_bytes(fleet, node, device_id):
    """Return the bytes of all rows that are never deleted, and of those for other witnesses."""
    with open_snapshot(fleet.get_directory(node) / "data") as store:
        rows = [row for prefix in ARCHIVE_PREFIXES for row in store.scan_prefix(prefix)]
        versions = [saved.version for saved in list_versions(store) if device_id in saved.holders]
    names = {version.model_hash for version in versions}
    names |= {version.version.to_bytes(8) + version.cluster_id.encode() for version in versions}
    other_rows = [row for row in rows if row[0].split(b"/", 2)[2] not in names]
    return [sum(len(key) + len(value) for key, value in part) for part in (rows, other_rows)]


def measure_state(fleet, arguments):
    def get_round():
        return min(cluster.round for cluster in fleet.get_client(0).get_fleet().clusters)

    fleet.start_all()
    device_ids = {node: fleet.get_device_id(node) for node in fleet.processes}
    wait_until(lambda: get_round() >= arguments.rounds, 10 * arguments.rounds)
    year_count = get_round() / ROUNDS_PER_YEAR
    fleet.kill_nodes(*device_ids)
    results = []
    for node, device_id in device_ids.items():
        archive_bytes, other_bytes = count_archive_bytes(fleet, node, device_id)
        fixed_bytes = count_file_bytes(fleet, node, STATE_FILE) - archive_bytes
        results.append((fixed_bytes, other_bytes / year_count, archive_bytes / year_count))
    labels = "Logs and free pages", "Growth per year, not as a witness", "Growth per year in all"
    for label, megabytes in zip(labels, np.transpose(results) / 1e6, strict=True):
        print(f"{label}: median {np.median(megabytes):.1f} MB, max {megabytes.max():.1f} MB")


def main():
    measurements = {"posts": measure_posts, "start": measure_start, "state": measure_state}
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--days", type=int, default=365)
    parser.add_argument("--jitter", type=float, default=0, help="seconds added to each timestamp")
    parser.add_argument("--rounds", type=int, default=300)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(prefix="meshfl-benchmark-") as directory,
        closing(ProcessFleet(Path(directory), arguments.nodes, arguments.nodes)) as fleet,
    ):
        measurements[arguments.measurement](fleet, arguments)
        fleet.kill_nodes(*fleet.processes)
        # `close` prints the logs of the remaining nodes, which matter only after a failure.
        fleet.processes.clear()


if __name__ == "__main__":
    main()
