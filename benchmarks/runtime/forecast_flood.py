"""How much clients that request forecasts from one node, without pause, slow a fleet's rounds.

python benchmarks/runtime/forecast_flood.py --devices 1500 --clients 16

Phases without and with the clients alternate, while real nodes train back to back.
"""

import argparse
import asyncio
import itertools
import tempfile
import time
from pathlib import Path

import aiohttp
import numpy as np

from meshfl.api import generate_fleet, init_fleet
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.node.paced_workload import PACING_SECONDS


async def measure_round_seconds(nodes: LocalFleet, round_count: int) -> float:
    """Return the mean duration of the next whole rounds."""
    nodes.poll_nodes()
    rounds, first_index = nodes.observer.rounds, len(nodes.observer.rounds)
    while len(rounds) <= first_index + round_count:
        await asyncio.sleep(0.2)
        nodes.poll_nodes()
    return float(np.diff([entry.elapsed_seconds for entry in rounds[first_index:]]).mean())


async def compare_phases(nodes: LocalFleet, arguments: argparse.Namespace) -> None:
    while nodes.observer.completed_round < arguments.warm_up_rounds:
        await measure_round_seconds(nodes, 1)
    async with aiohttp.ClientSession(nodes.nodes[0].entry.api_url) as session:
        devices = itertools.cycle(await (await session.get("/v1/devices")).json())
        latencies = []

        async def run_client() -> None:
            while True:
                start_time = time.monotonic()
                async with session.get(arguments.path.format(**next(devices))) as response:
                    await response.read()
                    response.raise_for_status()
                latencies.append(time.monotonic() - start_time)

        for repeat in range(arguments.repeats):
            await asyncio.sleep(PACING_SECONDS if repeat else 0)
            idle_seconds = await measure_round_seconds(nodes, arguments.rounds)
            latencies.clear()
            async with asyncio.TaskGroup() as group:
                clients = [group.create_task(run_client()) for _ in range(arguments.clients)]
                loaded_seconds = await measure_round_seconds(nodes, arguments.rounds)
                for client in clients:
                    client.cancel()
            print(
                f"round: {idle_seconds:.2f} s without clients, {loaded_seconds:.2f} s with them, "
                f"ratio {loaded_seconds / idle_seconds:.2f}; "
                f"{arguments.clients / np.mean(latencies):.0f} requests/s, "
                f"p99 {1000 * np.percentile(latencies, 99):.0f} ms"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=1500)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--clients", type=int, default=16)
    parser.add_argument("--path", default="/v1/devices/{device_id}/forecast")
    parser.add_argument("--rounds", type=int, default=16, help="per phase; costs repeat every 16")
    parser.add_argument("--warm-up-rounds", type=int, default=40, help="these differ in cost")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(Path(directory, "fleet"), arguments.devices)
        state_directory = Path(directory, "state")
        init_fleet(fleet, state_directory, node_count=arguments.nodes, round_interval_seconds=0)
        with LocalFleet(fleet, state_directory) as nodes:
            asyncio.run(compare_phases(nodes, arguments))


if __name__ == "__main__":
    main()
