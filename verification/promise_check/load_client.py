"""Puts a fleet under uneven load until SIGTERM, and records every request and response.

    python -m verification.promise_check.load_client RECORD URL... [--token-file F --ca-file F]

The i-th URL is node-<i>. After SIGTERM, a final sweep asks for every saved version.
SIGUSR1 overloads the next node in turn with a burst of posts.
"""

import argparse
import asyncio
import hashlib
import lzma
import signal
import ssl
import time
from collections import defaultdict
from datetime import UTC, datetime, timedelta
from itertools import count, cycle, islice
from pathlib import Path
from random import Random
from urllib.parse import urljoin

import aiohttp
import msgspec

from meshfl.client.node import build_headers, read_token
from verification.promise_check.record import Exchange

REQUEST_TIMEOUT_SECONDS = 5
# A listing over the mesh takes radio time. docs/reference/http-api.md allows it 60 s.
MESH_LISTING_TIMEOUT = aiohttp.ClientTimeout(total=60)
WRITERS_PER_NODE = 2
READING_INTERVAL = timedelta(minutes=15)
BURST_POST_COUNT = 400
# Precedes each device's window, so that a burst's readings are only stored.
BURST_START_TIME = datetime(2010, 1, 1, tzinfo=UTC)
# Whitespace in each post of a burst, which together exceed a node's 16 MiB of posts in progress.
BURST_PADDING_BYTES = 500_000


class LoadClient:
    def __init__(self, session, urls, record_file, posts_per_second, poll_seconds):
        self._poll_seconds = poll_seconds
        self.should_stop = asyncio.Event()
        # By node.
        self.write_headers = {}
        self._session = session
        self._urls = {f"node-{index}": url for index, url in enumerate(urls)}
        self._record_file = record_file
        self._post_interval_seconds = WRITERS_PER_NODE / posts_per_second
        self._clock_offset = time.time() - time.monotonic()
        self._device_nodes = {}
        # By model hash.
        self._witnesses = defaultdict(set)
        self._listing_nodes = defaultdict(set)
        self._burst_nodes = cycle(self._urls)
        self._burst_times = (BURST_START_TIME + step * READING_INTERVAL for step in count())
        self._bursts = []

    async def run_load(self):
        await asyncio.gather(*map(self._load_node, self._urls))
        await asyncio.gather(*self._bursts)
        for node in self._urls:
            await self._send_request(node, "fleet_versions", "fleet/versions?limit=16")
            await self._send_request(node, "ready", "/readyz")
        for node in self._urls:
            await self._list_versions(node, "all_versions", "versions")
        await asyncio.gather(*map(self._fetch_stored_models, self._urls))

    def start_burst(self):
        node = next(self._burst_nodes)
        device_ids = [key for key, value in self._device_nodes.items() if value == node]
        for device_id in islice(cycle(device_ids), BURST_POST_COUNT):
            body = [{"timestamp": next(self._burst_times).isoformat(), "load_kw": 1.0}]
            post = self._send_request(node, "burst_post", "devices/{}/readings", device_id, body)
            self._bursts.append(asyncio.create_task(post))

    async def _send_request(self, node, operation, path, subject="", body=None):
        """Record one exchange. Return its response if the status is 200, or else None."""
        start_time, status, content = self._clock_offset + time.monotonic(), 0, None
        url = urljoin(f"{self._urls[node]}/v1/", path.format(subject))
        headers, payload, is_shed = None, None, False
        if body:
            headers = {"Content-Type": "application/json", **self.write_headers.get(node, {})}
            padding = b" " * BURST_PADDING_BYTES if operation == "burst_post" else b""
            payload = msgspec.json.encode(body) + padding
        timeout = MESH_LISTING_TIMEOUT if operation == "fleet_versions" else self._session.timeout
        try:
            async with self._session.request(
                "POST" if body else "GET", url, data=payload, headers=headers, timeout=timeout
            ) as response:
                data = await response.read()
            is_shed = "Retry-After" in response.headers
            status, is_json = response.status, response.content_type == "application/json"
            content = msgspec.json.decode(data) if is_json else hashlib.sha256(data).hexdigest()
        except (aiohttp.ClientError, OSError) as error:
            content = type(error).__name__
        end_time = self._clock_offset + time.monotonic()
        exchange = Exchange(node, operation, subject, start_time, end_time, status, body, content)
        exchange.is_shed = is_shed
        self._record_file.write(msgspec.json.encode(exchange) + b"\n")
        return content if status == 200 else None

    async def _load_node(self, node):
        while not (devices := await self._send_request(node, "devices", "devices")):
            if self.should_stop.is_set():
                return
            await asyncio.sleep(self._poll_seconds)
        device_ids = [device["device_id"] for device in devices]
        self._device_nodes |= dict.fromkeys(device_ids, node)
        shares = filter(None, (device_ids[i::WRITERS_PER_NODE] for i in range(WRITERS_PER_NODE)))
        writers = [self._write_readings(node, share) for share in shares]
        await asyncio.gather(self._poll_node(node, device_ids), *writers)

    async def _poll_node(self, node, device_ids):
        random = Random(node)
        while not self.should_stop.is_set():
            await self._send_request(node, "devices", "devices")
            await self._send_request(node, "fleet", "fleet")
            await self._list_versions(node, "versions", "versions?limit=24")
            device_id = random.choice(device_ids)
            await self._send_request(node, "served_model", "devices/{}/model", device_id)
            await asyncio.sleep(self._poll_seconds)

    async def _list_versions(self, node, operation, path):
        for version in await self._send_request(node, operation, path) or ():
            self._witnesses[version["model_hash"]].update(version["witnesses"])
            self._listing_nodes[version["model_hash"]].add(node)

    async def _write_readings(self, node, device_ids):
        """Post each device's next reading, at Zipf-distributed rates. Retry until acknowledged."""
        random = Random(device_ids[0])
        weights = [1 / rank for rank in range(1, len(device_ids) + 1)]
        pending = {}
        while not self.should_stop.is_set():
            await asyncio.sleep(random.expovariate(1 / self._post_interval_seconds))
            [device_id] = random.choices(device_ids, weights)
            forecast = await self._send_request(node, "forecast", "devices/{}/forecast", device_id)
            if forecast is None:
                continue
            reading = pending.setdefault(device_id, draw_reading(device_id, forecast))
            if await self._send_request(node, "post", "devices/{}/readings", device_id, [reading]):
                del pending[device_id]

    async def _fetch_stored_models(self, node):
        for model_hash, witnesses in self._witnesses.items():
            if node in (*map(self._device_nodes.get, witnesses), *self._listing_nodes[model_hash]):
                await self._send_request(node, "model", "models/{}", model_hash)


def draw_reading(device_id, forecast):
    """Posted readings follow a new pattern, so that busy devices move to another cluster."""
    timestamp = datetime.fromisoformat(forecast["origin"]) + READING_INTERVAL
    load_kw = (300 if timestamp.hour < 6 else 50) * Random(f"{device_id}{timestamp}").gauss(1, 0.1)
    return {"timestamp": timestamp.isoformat(), "load_kw": round(load_kw, 4)}


async def record_load(arguments):
    token = read_token(arguments.token_file) if arguments.token_file else None
    context = ssl.create_default_context(cafile=arguments.ca_file)
    session = aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context, limit=0),
        headers=build_headers(token),
        timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS),
    )
    async with session:
        with lzma.open(arguments.record_path, "wb", preset=1) as record_file:
            client = LoadClient(
                session,
                arguments.urls,
                record_file,
                arguments.posts_per_second,
                arguments.poll_seconds,
            )
            for index, path in enumerate(arguments.write_token_file or ()):
                client.write_headers[f"node-{index}"] = build_headers(read_token(path))
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, client.should_stop.set)
            asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, client.start_burst)
            await client.run_load()


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("record_path", type=Path)
    parser.add_argument("urls", nargs="+")
    parser.add_argument("--token-file", type=Path)
    parser.add_argument("--write-token-file", type=Path, action="append", help="one for each URL")
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--posts-per-second", type=float, default=30, help="for each node, at most")
    parser.add_argument("--poll-seconds", type=float, default=0.25, help="between polls of a node")
    asyncio.run(record_load(parser.parse_args()))


if __name__ == "__main__":
    main()
