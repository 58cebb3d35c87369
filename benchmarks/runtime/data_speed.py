"""Speed of generating a fleet, opening it and expanding one node's readings, on one core."""

import argparse
import tempfile
import time

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra
from threadpoolctl import threadpool_limits

from meshfl.readings.buffer import load_buffer
from meshfl.synthetic.generator import generate_fleet


def measure_call(function):
    start_time = time.perf_counter()
    return function(), time.perf_counter() - start_time


def measure_diameter(fleet):
    """Return a lower bound in hops, from two breadth-first sweeps."""
    shape = (len(fleet.device_ids),) * 2
    graph = coo_array((np.ones(len(fleet.links)), fleet.links.T.astype(np.int32)), shape).tocsr()
    farthest = dijkstra(graph, directed=False, indices=0).argmax()
    return int(dijkstra(graph, directed=False, indices=farthest).max())


def count_windows(buffer, device_count, batch_size=64):
    return sum(
        len(members)
        for start in range(0, device_count, batch_size)
        for members, _ in buffer.get_batches(range(start, min(start + batch_size, device_count)))
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=400_000)
    parser.add_argument("--node-devices", type=int, default=12_500)
    parser.add_argument("--scenario", default="regional")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, threadpool_limits(1):
        fleet, seconds = measure_call(
            lambda: generate_fleet(directory, arguments.devices, scenario=arguments.scenario)
        )
        print(f"generate: {seconds:.1f} s")
        links, seconds = measure_call(lambda: fleet.links)
        print(f"read devices.csv and links.csv: {seconds:.1f} s")
        print(
            f"mean degree {2 * len(links) / arguments.devices:.1f}, {measure_diameter(fleet)} hops"
        )
        devices = dict(enumerate(fleet.device_ids[: arguments.node_devices]))
        buffer, seconds = measure_call(
            lambda: load_buffer(
                directory, devices, train_fraction=1, step_seconds=900, time_zone="UTC"
            )
        )
        print(f"open the buffer: {seconds * 1e3:.0f} ms")
        for phase in ("first use (expansion)", "later use"):
            count, seconds = measure_call(lambda: count_windows(buffer, len(devices)))
            print(f"{phase}: {seconds / count * 1e6:.0f} us per device")


if __name__ == "__main__":
    main()
