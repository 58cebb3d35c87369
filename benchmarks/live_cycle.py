"""The live cycle over HTTP on real nodes: a durable reading, a round and a forecast per device.

Rounds start at a fixed interval. After each, the client fetches all forecasts and posts the next
readings, with one request per node. A cycle's time is the sum of its three phases, without the idle
time before the round. Single forecasts of Zipf-distributed devices are timed during those phases.
Exits 1 if a forecast ignores a reading or a round, or if the histories do not prove the promises.
"""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import psutil

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.node_probes import ForecastProbe, ResourceSampler
from benchmarks.node_storage import write_readings
from meshfl.checker.verify import verify_histories
from meshfl.client.node import NodeClient
from meshfl.client.schema import DeviceReading
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.launcher.state import plan_state
from meshfl.launcher.supervisor import RunOptions, check_outcome
from meshfl.node.config import read_node_list, read_provisioning
from meshfl.readings.fleet import open_fleet
from meshfl.synthetic.generator import generate_fleet

# The first rounds run back to back, whatever the interval.
WARM_UP_ROUND_COUNT = 3
PROBE_INTERVAL_SECONDS = 0.005
REQUEST_TIMEOUT_SECONDS = 600


def prepare_node(fleet_path, stored_days, cycle_count, entry):
    """Store `stored_days` of readings, and return the request bodies. Loads repeat the history."""
    fleet, specs = open_fleet(fleet_path), read_provisioning(entry.config).specs
    rows = {device_id: row for row, device_id in enumerate(fleet.device_ids)}
    history = np.nan_to_num(fleet.load_series(rows[spec.device_id] for spec in specs).values)
    offsets = np.arange(96 * stored_days + cycle_count + 1)
    timestamps = (fleet.first_step + fleet.step_count + offsets) * fleet.step_seconds
    columns, stored = offsets % fleet.step_count, slice(96 * stored_days)
    if stored_days:
        loads = (
            (spec.index, row[columns[stored]]) for spec, row in zip(specs, history, strict=True)
        )
        write_readings(Path(entry.config).with_name("data"), timestamps[stored], loads)
    bodies = []
    for offset in offsets[stored.stop :]:
        timestamp = datetime.fromtimestamp(timestamps[offset], UTC)
        pairs = zip(specs, history[:, columns[offset]].tolist(), strict=True)
        readings = [DeviceReading(spec.device_id, timestamp, round(kw, 3)) for spec, kw in pairs]
        bodies.append(msgspec.json.encode(readings))
    return bodies


def draw_zipf_targets(entries):
    targets = [
        (entry.api_url, spec.device_id)
        for entry in entries
        for spec in read_provisioning(entry.config).specs
    ]
    random = np.random.default_rng(0)
    weights = 1 / (1 + random.permutation(len(targets)))
    return [targets[i] for i in random.choice(len(targets), 100_000, p=weights / weights.sum())]


class CycleDriver:
    def __init__(self, local_fleet, bodies_by_node):
        self.sampler = ResourceSampler()
        # The Unix start and end time of each phase.
        self.phases = []
        self._fleet, self._bodies_by_node = local_fleet, bodies_by_node
        self._clients = [
            NodeClient(node.entry.api_url, timeout_seconds=REQUEST_TIMEOUT_SECONDS)
            for node in local_fleet.nodes
        ]

    def wait_until(self, condition):
        while not condition():
            self._fleet.poll_nodes()
            self.sampler.sample_nodes(self._fleet)
            time.sleep(0.02)

    def run_cycle(self, number):
        """Return the seconds of the three phases, and the nodes' CPU seconds."""
        observer, start_cpu_seconds = self._fleet.observer, self._read_cpu_seconds()
        bodies = [bodies[number] for bodies in self._bodies_by_node]
        self._send_requests("POST", "/v1/readings", bodies)
        posted_seconds = time.time() - observer.start_time
        self.wait_until(lambda: observer.rounds[-1].start_seconds >= posted_seconds)
        completed, start_time = observer.rounds[-1], observer.start_time
        self.phases.append(
            (start_time + completed.start_seconds, start_time + completed.elapsed_seconds)
        )
        responses = self._send_requests("GET", "/v1/forecasts", [None] * len(bodies))
        cpu_seconds = self._read_cpu_seconds() - start_cpu_seconds
        check_forecasts(bodies, responses, completed.round)
        return [end - start for start, end in self.phases[-3:]], cpu_seconds

    def _send_requests(self, method, path, bodies):
        def send_request(client, body):
            return client.send_request(method, path, body)

        start_time = time.time()
        with ThreadPoolExecutor(len(bodies)) as executor:
            responses = list(executor.map(send_request, self._clients, bodies))
        self.phases.append((start_time, time.time()))
        return responses

    def _read_cpu_seconds(self):
        return sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in self._fleet.nodes)


def check_forecasts(bodies, responses, round_number):
    are_current = []
    for body, response in zip(bodies, responses, strict=True):
        forecasts = msgspec.json.decode(response)
        origins = {forecast["device_id"]: forecast["origin"] for forecast in forecasts}
        if origins != {r["device_id"]: r["timestamp"] for r in msgspec.json.decode(body)}:
            sys.exit("error: a forecast does not start from its device's posted reading")
        are_current += [(f["serving"] or {}).get("round", 0) >= round_number for f in forecasts]
    # Churn stops 1.25% of the devices a round, and they need up to three rounds to return.
    if np.mean(are_current) < 0.95:
        sys.exit(
            f"error: only {np.mean(are_current):.1%} of the forecasts use round {round_number}"
        )


def print_latencies(samples, phases):
    latencies = [
        seconds for sent, seconds in samples if any(start <= sent <= end for start, end in phases)
    ]
    p50, p99, maximum = 1000 * np.percentile(latencies, [50, 99, 100], method="higher")
    print(f"Single forecast: p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {maximum:.1f} ms, ", end="")
    print(f"{len(latencies):,} requests")


def run_benchmark(arguments, directory):
    fleet, state = generate_fleet(directory / "fleet", arguments.devices), directory / "state"
    settings = {"round_interval_seconds": arguments.round_interval}
    plan_state(fleet, state, arguments.nodes, settings).create_state()
    entries = read_node_list(state)
    with ProcessPoolExecutor(arguments.nodes) as executor:
        prepare = partial(prepare_node, fleet.path, arguments.stored_days, arguments.cycles)
        bodies_by_node = list(executor.map(prepare, entries))
    probe = ForecastProbe(draw_zipf_targets(entries), PROBE_INTERVAL_SECONDS)
    node_arguments = RunOptions(churn_per_hour=arguments.churn).build_node_arguments()
    with LocalFleet(fleet, state, node_arguments) as local_fleet:
        driver = CycleDriver(local_fleet, bodies_by_node)
        driver.wait_until(lambda: local_fleet.observer.completed_round >= WARM_UP_ROUND_COUNT)
        print(f"Nodes started in {local_fleet.observer.startup_seconds:.1f} s")
        for number in range(arguments.cycles + 1):
            (post, training, forecast), cpu_seconds = driver.run_cycle(number)
            print(
                f"{f'Cycle {number}' if number else 'Cycle with cold caches'}: "
                f"{post + training + forecast:.2f} s (readings {post:.2f}, round {training:.2f}, "
                f"forecasts {forecast:.2f}), {cpu_seconds / arguments.devices * 1e6:.0f} us of "
                "CPU per device",
                flush=True,
            )
            probe.start_requests()
        print_latencies(probe.collect_samples(), driver.phases)
    memory_bytes = driver.sampler.peak_resident_bytes / arguments.devices
    print(f"Memory per device: {memory_bytes / 1000:.1f} kB (peak RSS)")
    check_outcome(local_fleet)
    verdict = verify_histories(local_fleet.history_paths)
    print(verdict.format_text())
    return 0 if verdict.passed else 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, required=True)
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--cycles", type=int, default=3)
    parser.add_argument("--round-interval", type=float, default=20, help="seconds")
    parser.add_argument("--churn", type=float, default=0.05, help="fraction per hour")
    parser.add_argument("--stored-days", type=int, default=0, help="of earlier posted readings")
    with tempfile.TemporaryDirectory(prefix="meshfl-benchmark-") as directory:
        sys.exit(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
