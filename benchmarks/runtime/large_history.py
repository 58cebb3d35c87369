"""Time and memory of a real one-device node whose history has one reading a second.

The fleet has three one-device nodes, the fewest that can save a model; one has the large file.
That node starts cold, then restarts after a day of readings was added. Resident memory is the
sum over the node and its child processes. The file is in the page cache unless --evict is given.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, suppress
from datetime import datetime
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as compute
import pyarrow.csv as arrow_csv
import pyarrow.parquet as parquet

MESHFL = (sys.executable, "-m", "meshfl")
FIRST_TIMESTAMP = 1_420_070_400
CHUNK_ROWS = 1 << 20
DAY_SECONDS = 86_400
SCHEMA = pa.schema({"timestamp": pa.timestamp("s", "UTC"), "load_kw": pa.float64()})


def build_rows(first_row, row_count, interval_seconds=1):
    seconds = FIRST_TIMESTAMP + first_row + interval_seconds * np.arange(row_count)
    noise = np.random.default_rng(first_row).normal(0, 4, row_count)
    return pa.table(
        [seconds, 40 + 15 * np.sin(2 * np.pi * seconds / DAY_SECONDS) + noise], schema=SCHEMA
    )


def append_csv(path, rows):
    # PyArrow formats timestamps without a zone many times faster.
    times = rows["timestamp"].cast(pa.timestamp("s")).cast(pa.string())
    times = compute.binary_join_element_wise(times, "Z", "")
    rows = pa.table([times, rows["load_kw"].to_numpy().round(3)], SCHEMA.names)
    with path.open("ab") as file:
        arrow_csv.write_csv(rows, file, arrow_csv.WriteOptions(include_header=not file.tell()))


def write_history(path, size_bytes, extra_row_count=0):
    """Write at least `size_bytes`, and return the row count without `extra_row_count`."""
    row_count = 0
    with ExitStack() as stack:
        is_csv = path.suffix == ".csv"
        writer = None if is_csv else stack.enter_context(parquet.ParquetWriter(path, SCHEMA))
        while not row_count or path.stat().st_size < size_bytes:
            rows = build_rows(row_count, CHUNK_ROWS)
            append_csv(path, rows) if is_csv else writer.write_table(rows)
            row_count += CHUNK_ROWS
        if extra_row_count:
            writer.write_table(build_rows(row_count, extra_row_count))
    return row_count


def fetch_json(url):
    with suppress(OSError), urllib.request.urlopen(url, timeout=0.05) as response:
        return json.load(response)
    return {}


def measure_resident_bytes(node):
    total = 0
    for process in (node, *node.children(recursive=True)):
        # Between vfork and exec, a child has the node's command line and shares its pages.
        with suppress(psutil.Error):
            if process is node or process.cmdline() != node.cmdline():
                total += process.memory_info().rss
    return total


def run_fleet(state_directory, expected_origin):
    """Start all nodes, and measure the large device's node until it has served three rounds."""
    entries = json.loads((state_directory / "nodes.json").read_text())
    start_time = time.monotonic()
    with ExitStack() as stack:
        log = stack.enter_context((state_directory / "nodes.log").open("ab"))
        nodes = {}
        for entry in entries:
            node = psutil.Popen([*MESHFL, "node", entry["config"]], stdout=log, stderr=log)
            stack.enter_context(node)
            stack.callback(node.terminate)
            nodes[f"{entry['api_url']}/v1/devices/large"] = node
        peak_bytes, result, rounds = 0, {}, set()
        while len(rounds) < 3:
            if time.monotonic() - start_time > 300 or any(node.poll() for node in nodes.values()):
                sys.exit((state_directory / "nodes.log").read_text() or "timed out")
            time.sleep(0.01)
            for url, node in nodes.items():
                peak_bytes = max(peak_bytes, measure_resident_bytes(node))
                if not (forecast := fetch_json(f"{url}/forecast")):
                    continue
                assert datetime.fromisoformat(forecast["origin"]).timestamp() == expected_origin
                result.setdefault("first_forecast_seconds", time.monotonic() - start_time)
                if forecast["serving"]:
                    result.setdefault("cluster_model_seconds", time.monotonic() - start_time)
                    rounds.add(forecast["serving"]["round"])
                    result["read_mb"] = node.io_counters().read_chars / 1e6
                    result["steady_mb"] = measure_resident_bytes(node) / 1e6
    return {**result, "peak_mb": peak_bytes / 1e6}


def evict_file(path):
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--format", choices=("csv", "parquet"), default="csv")
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--evict", action="store_true", help="drop the file from the page cache")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        fleet, state = Path(directory, "fleet"), Path(directory, "state")
        path = fleet / "readings" / f"large.{arguments.format}"
        path.parent.mkdir(parents=True)
        (fleet / "devices.csv").write_text("device_id\nlarge\na\nb\n")
        (fleet / "links.csv").write_text("source,target\nlarge,a\nlarge,b\na,b\n")
        for index, name in enumerate(("a.csv", "b.csv")):
            append_csv(path.with_name(name), build_rows(900 * index, 28 * 96, 900))
        row_count = write_history(path, arguments.gigabytes * 1e9)
        print(f"{path.name}: {path.stat().st_size / 1e9:.2f} GB, {row_count:,} readings")
        options = ("--state", state, "--nodes", "3", "--round-interval", "1")
        subprocess.run([*MESHFL, "init", fleet, *options], check=True, stdout=subprocess.DEVNULL)
        for phase in ("cold start", "restart"):
            if phase == "restart":
                if arguments.format == "csv":
                    append_csv(path, build_rows(row_count, DAY_SECONDS))
                else:
                    write_history(path, arguments.gigabytes * 1e9, DAY_SECONDS)
                row_count += DAY_SECONDS
            if arguments.evict:
                evict_file(path)
            result = run_fleet(state, (FIRST_TIMESTAMP + row_count - 1) // 900 * 900)
            print(f"{phase}:", " ".join(f"{name}={value:.1f}" for name, value in result.items()))


if __name__ == "__main__":
    main()
