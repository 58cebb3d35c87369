"""The live cycle over HTTP on real nodes: a durable reading, a round and a forecast per device.

Rounds start at a fixed interval. After each, the client fetches all forecasts and posts the next
readings, with one request per node. A cycle's time is the sum of its three phases, without the idle
time before the round.

Single forecasts of Zipf-distributed devices are timed during those phases: first at a fixed rate,
then, in further cycles, from connections that each send a request as soon as the last is answered.
The last cycle follows a restart of all nodes, as soon as they have completed a round.

Exits 1 if a request fails, a forecast ignores a reading or a round, a sampled forecast differs from
one computed offline, or the histories do not prove the promises.
"""

import argparse
import math
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from datetime import UTC, datetime
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import psutil

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.runtime.forecast_load import ForecastLoad
from benchmarks.runtime.node_probes import ResourceSampler
from benchmarks.runtime.node_storage import write_readings
from meshfl.admin.settings import parse_assignments
from meshfl.checker.verify import verify_histories
from meshfl.client.node import NodeClient
from meshfl.client.schema import DeviceReading, Serving
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.launcher.state import plan_state
from meshfl.launcher.supervisor import RunOptions, check_outcome
from meshfl.learning.workload import ForecastWorkload
from meshfl.node.config import read_node_list, read_provisioning
from meshfl.protocol.history import Train
from meshfl.readings.buffer import load_buffer
from meshfl.readings.fleet import open_fleet
from meshfl.synthetic.generator import generate_fleet

# The first rounds run back to back, whatever the interval.
WARM_UP_ROUND_COUNT = 3
REQUEST_TIMEOUT_SECONDS = 600
RECOMPUTED_FORECASTS_PER_CYCLE = 64


class ListedForecast(msgspec.Struct, gc=False):
    """The checked fields of a schema.Forecast. Decoding all would outlast the round interval."""

    device_id: str
    origin: datetime
    source: str
    serving: Serving | None
    median_kw: list[float]


class Cycle(NamedTuple):
    # Of the readings, the round and the forecasts.
    phase_seconds: list[float]
    cpu_seconds: float
    latencies: list[float]


def repeat_history(fleet, device_ids, step_count):
    """Return the next `step_count` timestamps, and an iterator of each device's loads at them."""
    rows = {device_id: row for row, device_id in enumerate(fleet.device_ids)}
    history = np.nan_to_num(fleet.load_series(map(rows.get, device_ids)).values)
    offsets = np.arange(step_count)
    timestamps = (fleet.first_step + fleet.step_count + offsets) * fleet.step_seconds
    return timestamps, (row.take(offsets, mode="wrap").astype(float).round(3) for row in history)


def prepare_node(fleet_path, stored_count, cycle_count, entry):
    """Store `stored_count` readings per device, and return the request body of each cycle."""
    fleet, specs = open_fleet(fleet_path), read_provisioning(entry.config).specs
    device_ids = [spec.device_id for spec in specs]
    timestamps, all_loads = repeat_history(fleet, device_ids, stored_count + cycle_count)
    posted_loads = []

    def iterate_stored_loads():
        for spec, loads in zip(specs, all_loads, strict=True):
            posted_loads.append(loads[stored_count:].tolist())
            if stored_count:
                yield spec.index, loads[:stored_count]

    data_directory = Path(entry.config).with_name("data")
    write_readings(data_directory, timestamps[:stored_count], iterate_stored_loads())
    bodies = []
    for timestamp, *loads in zip(timestamps[stored_count:].tolist(), *posted_loads, strict=True):
        instant = datetime.fromtimestamp(timestamp, UTC)
        pairs = zip(device_ids, loads, strict=True)
        bodies.append(msgspec.json.encode([DeviceReading(name, instant, kw) for name, kw in pairs]))
    return bodies


class CycleDriver:
    def __init__(self, local_fleet, bodies_by_node, load):
        self.sampler = ResourceSampler()
        self.sampled_forecasts = []
        self._fleet, self._load = local_fleet, load
        self._bodies_by_cycle = zip(*bodies_by_node, strict=True)
        self._random = np.random.default_rng(0)
        self._clients = [
            NodeClient(node.entry.api_url, timeout_seconds=REQUEST_TIMEOUT_SECONDS)
            for node in local_fleet.nodes
        ]

    def wait_until(self, condition):
        while not condition():
            self._fleet.poll_nodes()
            self.sampler.sample_nodes(self._fleet)
            time.sleep(0.02)

    def run_cycle(self, rate, connection_count):
        observer, start_cpu_seconds = self._fleet.observer, self._read_cpu_seconds()
        bodies = next(self._bodies_by_cycle)
        self._load.start_requests(rate, connection_count)
        posting, _ = self._send_requests("POST", "/v1/readings", bodies)
        # Requests in the idle time would fill the nodes' caches for free.
        samples = self._load.collect_samples()
        self._wait_for_training(posting[1])
        self._load.start_requests(rate, connection_count)
        self.wait_until(
            lambda: observer.start_time + observer.rounds[-1].start_seconds > posting[1]
        )
        completed = observer.rounds[-1]
        training = observer.start_time + np.array(
            [completed.start_seconds, completed.elapsed_seconds]
        )
        listing, responses = self._send_requests("GET", "/v1/forecasts", [None] * len(bodies))
        cpu_seconds = self._read_cpu_seconds() - start_cpu_seconds
        samples += self._load.collect_samples()
        self.sampler.sample_nodes(self._fleet)
        forecasts = check_forecasts(bodies, responses, completed.round)
        indexes = self._random.integers(len(forecasts), size=RECOMPUTED_FORECASTS_PER_CYCLE)
        self.sampled_forecasts += [forecasts[index] for index in indexes]
        phase_seconds = [end - start for start, end in (posting, training, listing)]
        return Cycle(phase_seconds, cpu_seconds, [latency for _, latency in samples])

    def _wait_for_training(self, start_time):
        entries = []

        def find_training(entry):
            if isinstance(entry.event, Train) and entry.time > start_time:
                entries.append(entry)

        self._fleet.entry_listeners.append(find_training)
        self.wait_until(lambda: entries)
        self._fleet.entry_listeners.remove(find_training)

    def _send_requests(self, method, path, bodies):
        """Return the Unix start and end time, and each node's response."""

        def send_request(client, body):
            return client.send_request(method, path, body)

        start_time = time.time()
        with ThreadPoolExecutor(len(bodies)) as executor:
            responses = list(executor.map(send_request, self._clients, bodies))
        return (start_time, time.time()), responses

    def _read_cpu_seconds(self):
        return sum(sum(psutil.Process(node.pid).cpu_times()[:2]) for node in self._fleet.nodes)


def check_forecasts(bodies, responses, round_number):
    """Return the decoded forecasts of all nodes."""
    forecasts = []
    for body, response in zip(bodies, responses, strict=True):
        listed = msgspec.json.decode(response, type=list[ListedForecast])
        readings = msgspec.json.decode(body, type=list[DeviceReading])
        if {f.device_id: f.origin for f in listed} != {r.device_id: r.timestamp for r in readings}:
            sys.exit("error: a forecast does not start from its device's posted reading")
        forecasts += listed
    share = np.mean([f.source == "cluster" and f.serving.round >= round_number for f in forecasts])
    # Churn stops 1.25% of the devices a round, and they need up to three rounds to return.
    if share < 0.95:
        sys.exit(f"error: only {share:.1%} of the forecasts use round {round_number}")
    return forecasts


def recompute_forecasts(local_fleet, forecasts):
    """Compare `forecasts` with those of a workload that has no cache and no earlier request."""
    fleet, settings = local_fleet.fleet, local_fleet.settings
    read_model = cache(local_fleet.build_model_reader())
    device_ids = [forecast.device_id for forecast in forecasts]
    timing = {"step_seconds": fleet.step_seconds, "time_zone": fleet.time_zone}
    last_step = int(forecasts[-1].origin.timestamp()) // fleet.step_seconds
    step_count = last_step + 1 - fleet.first_step - fleet.step_count
    timestamps, all_loads = repeat_history(fleet, device_ids, step_count)
    indexes = {
        spec.device_id: spec.index
        for node in local_fleet.nodes
        for spec in read_provisioning(node.entry.config).specs
    }
    devices = {indexes[device_id]: device_id for device_id in device_ids}
    buffer = load_buffer(fleet.path, devices, train_fraction=1, **timing)
    for forecast, loads in zip(forecasts, all_loads, strict=True):
        index, is_posted = indexes[forecast.device_id], timestamps <= forecast.origin.timestamp()
        buffer.add_readings(index, timestamps[is_posted], loads[is_posted])
        model = read_model(forecast.serving.model_hash) if forecast.source == "cluster" else None
        expected = ForecastWorkload(settings, buffer).compute_forecast(index, model).median_kw
        if not np.allclose(forecast.median_kw, expected, atol=1e-3 * np.abs(loads).mean()):
            sys.exit(f"error: {forecast} differs from the offline forecast {expected}")


def format_cycles(cycles, device_count):
    totals = [sum(cycle.phase_seconds) for cycle in cycles]
    post, training, listing = np.mean([cycle.phase_seconds for cycle in cycles], axis=0)
    cpu_microseconds = np.mean([cycle.cpu_seconds for cycle in cycles]) / device_count * 1e6
    text = f"{np.mean(totals):.2f} s"
    if len(cycles) > 1:
        text += f" on average, {min(totals):.2f} to {max(totals):.2f}"
    text += f" (readings {post:.2f}, round {training:.2f}, forecasts {listing:.2f}), "
    text += f"{cpu_microseconds:.0f} us of CPU per device"
    if latencies := [latency for cycle in cycles for latency in cycle.latencies]:
        p50, p99, maximum = 1000 * np.percentile(latencies, [50, 99, 100], method="higher")
        text += f"; {len(latencies):,} single forecasts: "
        text += f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {maximum:.1f} ms"
    return text


def run_benchmark(arguments, directory):
    fleet = generate_fleet(directory / "fleet", arguments.devices, scenario=arguments.scenario)
    state = directory / "state"
    settings = {"round_interval_seconds": arguments.round_interval}
    settings |= parse_assignments(arguments.set)
    plan_state(fleet, state, arguments.nodes, settings).create_state()
    entries = read_node_list(state)
    # The label, and the rate and connection count of each of its cycles.
    plan = {
        "First cycle": [(0, 0)],
        f"Cycle at {arguments.rate} requests/s": [(arguments.rate, 0)] * arguments.cycles,
        f"Cycle at {arguments.connections} connections": [(0, arguments.connections)]
        * arguments.cycles,
    }
    cycle_count = sum(map(len, plan.values())) + 1
    with ProcessPoolExecutor(arguments.nodes) as executor:
        prepare = partial(prepare_node, fleet.path, 96 * arguments.stored_days, cycle_count)
        bodies_by_node = list(executor.map(prepare, entries))
    load, cycles = ForecastLoad(entries), {label: [] for label in plan}
    node_arguments = RunOptions(churn_per_hour=arguments.churn).build_node_arguments()
    with LocalFleet(fleet, state, node_arguments) as local_fleet:
        driver, observer = CycleDriver(local_fleet, bodies_by_node, load), local_fleet.observer
        driver.wait_until(lambda: observer.completed_round >= WARM_UP_ROUND_COUNT)
        print(f"Nodes started in {observer.startup_seconds:.1f} s", flush=True)
        for label, loads in plan.items():
            for rate, connection_count in loads:
                cycles[label].append(driver.run_cycle(rate, connection_count))
                text = format_cycles(cycles[label][-1:], arguments.devices)
                print(f"Round {observer.completed_round}: {text}", flush=True)
    check_outcome(local_fleet)
    with LocalFleet(fleet, state, node_arguments) as local_fleet:
        restarted = CycleDriver(local_fleet, [bodies[-1:] for bodies in bodies_by_node], load)
        restarted.wait_until(lambda: local_fleet.observer.rounds)
        print(
            f"Restarted nodes completed a round in {local_fleet.elapsed_seconds:.1f} s", flush=True
        )
        cycles["First cycle after a restart"] = [restarted.run_cycle(arguments.rate, 0)]
    check_outcome(local_fleet)
    recompute_forecasts(local_fleet, driver.sampled_forecasts + restarted.sampled_forecasts)
    verdict = verify_histories(local_fleet.history_paths)
    print(verdict.format_text())
    for label in cycles:
        print(f"{label}: {format_cycles(cycles[label], arguments.devices)}")
    memory_bytes = (
        max(d.sampler.peak_resident_bytes for d in (driver, restarted)) / arguments.devices
    )
    print(f"Memory per device: {memory_bytes / 1000:.1f} kB (peak RSS)")
    if any(math.inf in cycle.latencies for label in cycles for cycle in cycles[label]):
        sys.exit("error: a single forecast failed")
    return 0 if verdict.is_mostly_proven else 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, required=True)
    parser.add_argument("--nodes", type=int, required=True)
    parser.add_argument("--scenario", default="regional")
    parser.add_argument("--cycles", type=int, default=2, help="for each kind of load")
    parser.add_argument("--rate", type=int, default=200, help="single forecasts a second")
    parser.add_argument("--connections", type=int, default=32)
    parser.add_argument("--round-interval", type=float, default=20, help="seconds")
    parser.add_argument("--churn", type=float, default=0.05, help="fraction per hour")
    parser.add_argument("--stored-days", type=int, default=0, help="of earlier posted readings")
    parser.add_argument("--set", action="append", metavar="NAME=VALUE", help="a fleet setting")
    with tempfile.TemporaryDirectory(prefix="meshfl-benchmark-") as directory:
        sys.exit(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
