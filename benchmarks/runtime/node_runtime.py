"""Start time, memory and API latency of real nodes while they train back to back.

python benchmarks/runtime/node_runtime.py --devices-per-node 12500 --nodes 2 --seconds 40
"""

import argparse
import random
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import numpy as np
import psutil

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import Reading
from meshfl.faults.actions import NodeConditions
from meshfl.launcher.fault_commands import ApplyConditions, encode_command
from meshfl.node.config import read_node_list
from meshfl.synthetic.generator import generate_fleet

MESHFL = [sys.executable, "-m", "meshfl"]


def measure_latencies(call: Callable[[], object], rate: float, seconds: float) -> str:
    """Time Poisson arrivals from their scheduled time, so that a stall delays all that it hits."""

    def time_call(start_time: float) -> float:
        call()
        return time.perf_counter() - start_time

    futures, arrival_time = [], time.perf_counter()
    end_time = arrival_time + seconds
    with ThreadPoolExecutor(32) as executor:
        while (arrival_time := arrival_time + random.expovariate(rate)) < end_time:
            time.sleep(max(arrival_time - time.perf_counter(), 0))
            futures.append(executor.submit(time_call, arrival_time))
    latencies = [future.result() for future in futures]
    p50, p99, maximum = np.percentile(latencies, [50, 99, 100]) * 1000
    return f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {maximum:.1f} ms ({len(latencies)} requests)"


def measure_api(client: NodeClient, seconds: float, forecast_rate: float) -> None:
    device_ids = [device.device_id for device in client.list_devices()]
    reading = Reading(client.get_forecast(device_ids[0]).timestamps[0], 1.0)
    loads = {
        "forecast": (lambda: client.get_forecast(random.choice(device_ids)), forecast_rate),
        "post reading": (lambda: client.post_readings(random.choice(device_ids), [reading]), 1),
        "list devices": (lambda: client.send_request("GET", "/v1/devices"), 0.5),
    }
    with ThreadPoolExecutor(len(loads)) as executor:
        results = executor.map(lambda load: measure_latencies(*load, seconds), loads.values())
        for name, result in zip(loads, results, strict=True):
            print(f"{name}: {result}")


def wait_for_path(client: NodeClient, path: str, process: subprocess.Popen) -> None:
    while process.poll() is None:
        with suppress(NodeError):
            client.send_request("GET", path)
            return
        time.sleep(0.01 if path == "/healthz" else 0.5)
    sys.exit(f"the node exited with code {process.returncode}")


def run_benchmark(arguments: argparse.Namespace, directory: Path, stack: ExitStack) -> None:
    generate_fleet(directory / "fleet", arguments.devices_per_node * arguments.nodes)
    options = ["--state", directory, "--nodes", str(arguments.nodes), "--round-interval", "0"]
    subprocess.run(
        [*MESHFL, "init", directory / "fleet", *options], check=True, capture_output=True
    )
    entries, start_time = read_node_list(directory), time.perf_counter()
    conditions = NodeConditions(write_delay_seconds=arguments.write_delay)
    for entry in entries:
        command = [*MESHFL, "node", entry.config, "--fault-control"]
        process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0))
        stack.callback(process.terminate)
        process.stdin.write(encode_command(ApplyConditions(conditions)))
    client = NodeClient(entries[-1].api_url, timeout_seconds=60)
    wait_for_path(client, "/healthz", process)
    print(f"first response: {time.perf_counter() - start_time:.2f} s after exec")
    wait_for_path(client, "/readyz", process)
    first_epoch = client.get_fleet().epoch
    measure_api(client, arguments.seconds, arguments.rate)
    print(f"epochs during the measurement: {client.get_fleet().epoch - first_epoch}")
    print(f"resident memory: {psutil.Process(process.pid).memory_info().rss / 1e6:.0f} MB")
    for line in client.send_request("GET", "/metrics").decode().splitlines():
        if line.startswith(("meshfl_link_failures", "meshfl_group_commits", "meshfl_commit_")):
            print(line)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices-per-node", type=int, default=12_500)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--rate", type=float, default=50, help="forecasts per second")
    parser.add_argument("--write-delay", type=float, default=0, help="seconds added to each fsync")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        run_benchmark(arguments, Path(directory), stack)


if __name__ == "__main__":
    main()
