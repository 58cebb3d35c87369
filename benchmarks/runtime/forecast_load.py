"""Requests single forecasts of Zipf-distributed devices over keep-alive connections.

The client shares its machine with the nodes, so it writes requests itself: an HTTP library would
take several times the CPU time, and add its own queue to the latencies.
"""

import asyncio
import gc
import math
import multiprocessing
import re
import signal
import time
from collections import defaultdict
from contextlib import suppress
from itertools import cycle
from urllib.parse import urlsplit

import numpy as np
import uvloop

from meshfl.client.node import build_device_path
from meshfl.node.config import read_provisioning

# More than any run requests, so that no repetition raises the nodes' cache hit rate.
TARGET_COUNT = 1_000_000
POLL_SECONDS = 0.01
CONTENT_LENGTH = re.compile(rb"content-length: *(\d+)", re.IGNORECASE)


class ForecastLoad:
    """Controls a client process. A run has either a fixed rate or a fixed concurrency."""

    def __init__(self, entries):
        context = multiprocessing.get_context("spawn")
        self._pipe, child_pipe = context.Pipe()
        context.Process(target=run_client, args=(entries, child_pipe), daemon=True).start()
        child_pipe.close()
        self._pipe.recv()

    def start_requests(self, rate, connection_count):
        """Send `rate` requests a second, and keep one in flight on `connection_count` more."""
        self._pipe.send((rate, connection_count))

    def collect_samples(self):
        """Stop, and return each request's Unix start time and latency; infinite if it failed."""
        self._pipe.send(None)
        return self._pipe.recv()


def draw_zipf_targets(entries):
    targets = [
        (urlsplit(entry.api_url), spec.device_id)
        for entry in entries
        for spec in read_provisioning(entry.config).specs
    ]
    random = np.random.default_rng(0)
    weights = 1 / (1 + random.permutation(len(targets)))
    indexes = random.choice(len(targets), TARGET_COUNT, p=weights / weights.sum())
    return [targets[index] for index in indexes.tolist()]


def run_client(entries, pipe):
    # Ctrl-C reaches the whole process group, and the parent stops this process.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    client = Client(draw_zipf_targets(entries), pipe)
    gc.freeze()
    pipe.send("ready")
    with suppress(EOFError):
        while True:
            samples = uvloop.run(client.run_requests(*pipe.recv()))
            pipe.recv()
            pipe.send(samples)


class Client:
    def __init__(self, targets, pipe):
        self._targets, self._pipe = cycle(targets), pipe

    async def run_requests(self, rate, connection_count):
        self._samples, self._is_running = [], True
        self._idle_connections = defaultdict(list)
        async with asyncio.TaskGroup() as tasks:
            for _ in range(connection_count):
                tasks.create_task(self._repeat_requests())
            start_time, sent_count = time.monotonic(), 0
            while not self._pipe.poll():
                while sent_count < rate * (time.monotonic() - start_time):
                    tasks.create_task(self._time_request())
                    sent_count += 1
                await asyncio.sleep(1 / rate if rate else POLL_SECONDS)
            self._is_running = False
        for connections in self._idle_connections.values():
            for _, writer in connections:
                writer.close()
        return self._samples

    async def _repeat_requests(self):
        while self._is_running:
            await self._time_request()

    async def _time_request(self):
        url, device_id = next(self._targets)
        idle, start_time = self._idle_connections[url], time.time()
        try:
            reader, writer = (
                idle.pop() if idle else await asyncio.open_connection(url.hostname, url.port)
            )
            path = f"{build_device_path(device_id)}/forecast"
            writer.write(f"GET {path} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n".encode())
            head = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(CONTENT_LENGTH.search(head)[1]))
            idle.append((reader, writer))
            is_valid = head.startswith(b"HTTP/1.1 200") and f'"{device_id}"'.encode() in body
        except (OSError, EOFError):
            is_valid = False
        self._samples.append((start_time, time.time() - start_time if is_valid else math.inf))
