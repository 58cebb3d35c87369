"""Measures the processes of a running local fleet: memory, CPU time and forecast latency."""

import math
import multiprocessing
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from multiprocessing.connection import Connection

import psutil

from meshfl.client.node import NodeClient, NodeError
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.node.config import NodeEntry, read_provisioning

MEMORY_INTERVAL_SECONDS = 0.5
REQUEST_INTERVAL_SECONDS = 0.025
REQUEST_TIMEOUT_SECONDS = 30.0
MAX_CONCURRENT_REQUESTS = 256
PROBED_DEVICES_PER_NODE = 500


class ResourceSampler:
    def __init__(self) -> None:
        # Sum over the nodes, in which shared library pages count once per node.
        self.peak_resident_bytes = 0
        # CPU time of all nodes when each round completed.
        self._cpu_seconds: dict[int, float] = {}
        self._sample_time = -math.inf

    def sample_nodes(self, local_fleet: LocalFleet) -> None:
        round_number = local_fleet.observer.completed_round
        is_due = time.monotonic() >= self._sample_time + MEMORY_INTERVAL_SECONDS
        if round_number in self._cpu_seconds and not is_due:
            return
        self._sample_time = time.monotonic()
        resident_bytes, cpu_seconds = 0, 0.0
        for pid in filter(None, (node.pid for node in local_fleet.nodes)):
            with suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)
                resident_bytes += process.memory_info().rss
                times = process.cpu_times()
                cpu_seconds += times.user + times.system
        self.peak_resident_bytes = max(self.peak_resident_bytes, resident_bytes)
        self._cpu_seconds.setdefault(round_number, cpu_seconds)

    def get_cpu_seconds_per_round(self) -> float:
        """Return the mean over the rounds after the first, or NaN if there were none."""
        rounds = sorted(self._cpu_seconds.keys() - {0})
        if len(rounds) < 2:
            return math.nan
        first, last = rounds[0], rounds[-1]
        return (self._cpu_seconds[last] - self._cpu_seconds[first]) / (last - first)


def draw_uniform_targets(entries: list[NodeEntry]) -> list[tuple[str, str]]:
    """Return the API URL and identifier of random devices."""
    return [
        (entry.api_url, spec.device_id)
        for entry in entries
        for spec in random.Random(0).choices(
            read_provisioning(entry.config).specs, k=PROBED_DEVICES_PER_NODE
        )
    ]


class ForecastProbe:
    """Requests forecasts of random devices at a fixed rate, whatever the nodes' latency.

    It runs in its own process, so that the observer's work does not add to the latencies.
    """

    def __init__(
        self, targets: list[tuple[str, str]], interval_seconds: float = REQUEST_INTERVAL_SECONDS
    ) -> None:
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        self._process = context.Process(
            target=run_requests, args=(targets, interval_seconds, child_connection), daemon=True
        )
        self._process.start()
        child_connection.close()
        self._connection.recv()
        self._sent_commands: set[str] = set()

    def start_requests(self) -> None:
        self._send_command("start")

    def stop_requests(self) -> None:
        """Return once all requests have ended."""
        self.start_requests()
        self._send_command("stop")
        self._connection.poll(None)

    def collect_latencies(self) -> list[float]:
        """Return seconds per request; infinite for a request that failed."""
        return [seconds for _, seconds in self.collect_samples()]

    def collect_samples(self) -> list[tuple[float, float]]:
        """Return each request's Unix start time and latency."""
        self.stop_requests()
        samples: list[tuple[float, float]] = self._connection.recv()
        self._process.join()
        return samples

    def _send_command(self, command: str) -> None:
        if command not in self._sent_commands:
            self._sent_commands.add(command)
            self._connection.send(command)


def run_requests(
    targets: list[tuple[str, str]], interval_seconds: float, connection: Connection
) -> None:
    # Ctrl-C reaches the whole process group, and the parent stops this process.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    connection.send("ready")
    connection.recv()
    generator = random.Random(0)
    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as executor:
        futures = []
        while not connection.poll(interval_seconds):
            futures.append((time.time(), executor.submit(time_request, *generator.choice(targets))))
    connection.recv()
    connection.send([(start_time, future.result()) for start_time, future in futures])


def time_request(url: str, device_id: str) -> float:
    client = NodeClient(url, timeout_seconds=REQUEST_TIMEOUT_SECONDS)
    start_time = time.perf_counter()
    try:
        client.get_forecast(device_id)
    except NodeError:
        return math.inf
    return time.perf_counter() - start_time
