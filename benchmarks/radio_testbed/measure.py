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
from collections import Counter, defaultdict
from contextlib import suppress
from random import Random

import psutil

from benchmarks.radio_testbed.fleet import (
    MESHFL_COMMAND,
    add_fleet_options,
    open_testbed,
    provision_fleet,
)
from benchmarks.radio_testbed.medium import FRAME_HEADER_BYTES, Transmission
from benchmarks.radio_testbed.simulated import SimulatedRun
from meshfl.checker.capture import read_capture
from meshfl.checker.files import read_history
from meshfl.errors import ProtocolError
from meshfl.protocol.frames import decode_message
from meshfl.protocol.history import Serve

# A cluster's first three rounds run back to back, and belong to no interval.
MILESTONE_ROUNDS = {"first_model": 1, "third_round": 3}


class RealRun:
    def __init__(self, fleet, options):
        self._fleet, self._start_time = fleet, time.monotonic()
        self._capture_directory = fleet.directory / "capture"
        self.wait_for_round, self.wait_seconds = fleet.wait_for_round, time.sleep
        for node in Random(options.seed).sample(fleet.nodes, options.devices):
            time.sleep(options.boot_spread_seconds / options.devices)
            command = [*MESHFL_COMMAND, "node", fleet.get_config_path(node)]
            command += ["--history", fleet.directory / f"node-{node}.jsonl"]
            fleet.start_node(node, [*command, "--capture", self._capture_directory])

    def get_time(self):
        return time.monotonic() - self._start_time

    def read_boot_times(self):
        start_unix_time, boot_times = time.time() - self.get_time(), {}
        for node in self._fleet.nodes:
            with (self._fleet.directory / f"node-{node}.jsonl").open() as history:
                boot_times[node] = json.loads(history.readline())["time"] - start_unix_time
        return boot_times

    def read_first_model(self):
        """Return the time and the bytes until the last node served, by the nodes' histories.

        Polling 250 nodes notices that some seconds later, when round 2 has sent its sums.
        """
        fleet, serve_times = self._fleet, []
        for node in fleet.nodes:
            entries = read_history(fleet.directory / f"node-{node}.jsonl")
            serve_times.append(next(e.time for e in entries if isinstance(e.event, Serve)))
        end_time = max(serve_times) - time.time() + time.monotonic()
        byte_count = sum(p.frame_bytes for p in fleet.medium.transmissions if p.time <= end_time)
        return {
            "seconds": round(end_time - self._start_time, 1),
            "mean_bytes": byte_count // len(fleet.nodes),
        }

    def count_traffic(self):
        """Return the totals since the start."""
        totals = defaultdict(Counter)
        for packet in list(self._fleet.medium.transmissions):
            totals["node"][packet.source] += packet.frame_bytes
            totals["mean_bytes_by_cause"][packet.cause] += packet.frame_bytes
            totals["mean_packets_by_cause"][packet.cause] += 1
        for path in self._capture_directory.iterdir():
            for _, _, payload in read_capture(path):
                # A node may be in the middle of writing its last record.
                with suppress(ProtocolError):
                    name = type(decode_message(payload)).__name__
                    totals["mean_payload_bytes_by_message"][name] += len(payload)
                    totals["mean_messages"][name] += 1
        return totals


def summarize_traffic(totals, node_count):
    node_bytes = totals.pop("node")
    summary = {
        "mean_bytes": node_bytes.total() // node_count,
        "max_bytes": max(node_bytes.values(), default=0),
    }
    for name, counts in totals.items():
        summary[name] = {key: round(count / node_count, 1) for key, count in counts.most_common()}
    return summary


def measure_run(run, options):
    result = {}
    for name, round_number in MILESTONE_ROUNDS.items():
        is_reached = run.wait_for_round(round_number, options.timeout_seconds)
        result[name] = {"seconds": round(run.get_time(), 1) if is_reached else None}
        result[name] |= summarize_traffic(run.count_traffic(), options.devices)
        print(name, json.dumps(result[name]), file=sys.stderr)
        if not is_reached:
            return result
    if options.window_seconds:
        run.wait_seconds(options.settle_seconds)
        before = run.count_traffic()
        run.wait_seconds(options.window_seconds)
        totals = {name: counts - before[name] for name, counts in run.count_traffic().items()}
        result["window"] = summarize_traffic(totals, options.devices)
    return result


def compare_results(simulated, real):
    """Return simulated over real values. Times count from the boot of the last node."""
    ratios = {}
    for name in simulated.keys() & real.keys():
        ratios[f"{name}_bytes"] = simulated[name]["mean_bytes"] / max(real[name]["mean_bytes"], 1)
        if simulated[name].get("seconds") and real[name].get("seconds"):
            times = [
                result[name]["seconds"] - real["start_up_seconds"] for result in (simulated, real)
            ]
            ratios[f"{name}_seconds"] = times[0] / times[1]
    return {name: round(ratio, 2) for name, ratio in sorted(ratios.items())}


def measure_fleet(fleet, run, options):
    result = measure_run(run, options)
    with (fleet.directory / "packets.csv").open("w") as file:
        csv.writer(file).writerows([Transmission._fields, *fleet.medium.transmissions])
    rounds = list(map(fleet.get_served_round, fleet.nodes))
    sizes = [psutil.Process(process.pid).memory_info().rss for process in fleet.processes.values()]
    used_links = {(packet.source, packet.target) for packet in fleet.medium.transmissions}
    summaries = [client.get_summary(with_devices=True) for client in fleet.clients]
    counted_bytes = sum(summary.devices.sent_bytes[0] for summary in summaries)
    ip_bytes = sum(packet.frame_bytes - FRAME_HEADER_BYTES for packet in fleet.medium.transmissions)
    return result | {
        "node_counters_over_ip_bytes": round(counted_bytes / ip_bytes, 3),
        "start_up_seconds": round(max(run.read_boot_times().values()), 1),
        "final_rounds": [min(rounds), max(rounds)],
        "mean_links_used": round(len(used_links) / options.devices, 1),
        "max_resident_megabytes": round(max(sizes) / 1e6, 1),
        "queue_overflows": fleet.medium.overflow_count,
        "max_medium_lateness_seconds": round(fleet.medium.max_lateness_seconds, 2),
    }


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    add_fleet_options(parser)
    parser.add_argument("--boot-spread-seconds", type=float, default=0)
    parser.add_argument("--settle-seconds", type=float, default=60)
    parser.add_argument("--window-seconds", type=float, default=900, help="0 skips the window")
    parser.add_argument("--simulate", action="store_true", help="then compare with the simulator")
    options = parser.parse_args()
    with open_testbed(options.devices, options) as fleet:
        provision_fleet(fleet, options, time.time())
        real_run = RealRun(fleet, options)
        result = measure_fleet(fleet, real_run, options)
        fleet.kill_nodes(fleet.nodes)
        if options.simulate and result["first_model"]["seconds"] is not None:
            run = SimulatedRun(fleet, options)
            with run.simulation:
                run.replay_boots(real_run.read_boot_times())
                result["simulated"] = measure_run(run, options)
            result["first_model_served"] = served = real_run.read_first_model()
            real = result | {"first_model": served}
            result["simulated_over_real"] = compare_results(result["simulated"], real)
    print(json.dumps(result))
    sys.exit(result["first_model"]["seconds"] is None)


if __name__ == "__main__":
    main()
