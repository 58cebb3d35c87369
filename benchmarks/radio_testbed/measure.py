"""Measures time to model, bytes on the air and memory of real nodes on the radio testbed.

    python -m benchmarks.radio_testbed.measure [--devices 250] [--loss 0.01] [-- INIT_OPTION...]

Times run from the start of the first process. Bytes include all headers, handshakes and losses.
Prints JSON, and exits with 1 if a device got no model.
"""

import argparse
import csv
import json
import sys
import time
from collections import Counter

import psutil

from benchmarks.radio_testbed.fleet import add_fleet_options, open_radio_fleet
from benchmarks.radio_testbed.medium import Transmission

# A cluster's first rounds run back to back, and belong to no interval.
INITIAL_ROUND_COUNT = 3


def summarize_traffic(fleet, start_time, end_time):
    node_count = len(fleet.nodes)
    sent = [entry for entry in fleet.medium.transmissions if start_time <= entry.time < end_time]
    node_bytes, cause_bytes = Counter(), Counter()
    for entry in sent:
        node_bytes[entry.source] += entry.frame_bytes
        cause_bytes[entry.cause] += entry.frame_bytes
    links = {(entry.source, entry.target) for entry in sent}
    return {
        "mean_bytes": node_bytes.total() // node_count,
        "max_bytes": max(node_bytes.values(), default=0),
        "mean_bytes_by_cause": {cause: size // node_count for cause, size in cause_bytes.items()},
        "mean_packets": round(len(sent) / node_count, 1),
        "mean_links_used": round(len(links) / node_count, 1),
    }


def measure_fleet(fleet, options):
    start_time = time.monotonic()
    for node in fleet.nodes:
        fleet.start_node(node)
    result = {}
    for name, round_number in (
        ("nodes_up", 0),
        ("first_model", 1),
        ("third_round", INITIAL_ROUND_COUNT),
    ):
        is_reached = fleet.wait_for_round(round_number, options.timeout_seconds)
        now = time.monotonic()
        seconds = round(now - start_time, 1) if is_reached else None
        result[name] = {"seconds": seconds} | summarize_traffic(fleet, start_time, now)
        print(name, json.dumps(result[name]), file=sys.stderr)
        if not is_reached:
            return result
    if options.window_seconds:
        time.sleep(options.settle_seconds)
        window_start_time = time.monotonic()
        time.sleep(options.window_seconds)
        result["window"] = summarize_traffic(fleet, window_start_time, time.monotonic())
    rounds = list(map(fleet.get_served_round, fleet.nodes))
    sizes = [psutil.Process(process.pid).memory_info().rss for process in fleet.processes.values()]
    return result | {
        "final_rounds": [min(rounds), max(rounds)],
        "max_resident_megabytes": round(max(sizes) / 1e6, 1),
        "queue_overflows": fleet.medium.overflow_count,
        "max_medium_lateness_seconds": round(fleet.medium.max_lateness_seconds, 2),
    }


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    add_fleet_options(parser)
    parser.add_argument("--settle-seconds", type=float, default=60)
    parser.add_argument("--window-seconds", type=float, default=900, help="0 skips the window")
    options = parser.parse_intermixed_args()
    with open_radio_fleet(options, time.time()) as fleet:
        result = measure_fleet(fleet, options)
        with (fleet.directory / "packets.csv").open("w") as file:
            csv.writer(file).writerows([Transmission._fields, *fleet.medium.transmissions])
    print(json.dumps(result))
    sys.exit("final_rounds" not in result)


if __name__ == "__main__":
    main()
