"""CPU time of the protocol per device and epoch on one host, by delivery order and memory layout.

    python -m experiments.host_locality

The variants run at the same time on 5 cores, since other load changes the level by 30%. The first
is the product's order on ordinary pages. See journal/round-time.md.
"""

import argparse
import gc
import multiprocessing
import os
import sys
import time
from operator import itemgetter
from pathlib import Path

import numpy as np

from meshfl.device.device import Device
from meshfl.host.message_queue import MessageQueue
from meshfl.node import huge_pages
from meshfl.protocol.round_messages import Collect, Propose
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation

DEVICE_COUNT = 12_500
WARM_UP_EPOCH_COUNT = 6
EPOCH_COUNT = 25


def use_arrival_order():
    MessageQueue.take_depth_first = lambda queue, *_, **__: queue.take_in_arrival_order()


def sort_by_target():
    """Deliver each generation of messages in index order, which is about that of allocation."""

    def take_sorted(queue, *_, **__):
        while queue:
            if not queue._selected:
                queue._selected += sorted(queue.inbox, key=itemgetter(1))
                queue.inbox.clear()
            yield queue._selected.popleft()

    MessageQueue.take_depth_first = take_sorted


def prefetch_components():
    """Touch a device's objects in one compiled loop, so that their cache misses can overlap."""
    receive_message = Device.receive_message

    def prefetch_and_receive(device, source, message):
        if type(message) in (Collect, Propose):
            gc.get_referents(device, device.replica, device.waves, device.models, device.port)
        receive_message(device, source, message)

    Device.receive_message = prefetch_and_receive


def collapse_heap():
    for start in huge_pages.list_anonymous_ranges(Path("/proc/self/maps").read_text()):
        huge_pages.collapse_range(start)


VARIANTS = {
    "depth-first": lambda: None,
    "arrival-order": use_arrival_order,
    "sorted": sort_by_target,
    "prefetch": prefetch_components,
    "huge-pages": collapse_heap,
}


def measure_epoch(simulation):
    host, start_time = simulation.get_hosts()[0], time.process_time()
    last_epoch = host.newest_epoch.number + 1
    if not simulation.run_until(lambda: host.newest_epoch.number >= last_epoch, 600):
        sys.exit(f"the fleet stalled in epoch {host.newest_epoch.number}")
    return 1e6 * (time.process_time() - start_time) / DEVICE_COUNT


def measure_variant(position, name, barrier):
    """Return the time of each epoch. All variants start it together, on cores that rotate."""
    gc.disable()
    cores, results = sorted(os.sched_getaffinity(0)), []
    fleet = LightFleet(DEVICE_COUNT, 1, group_count=7, round_interval_seconds=0)
    with Simulation(plan_light_fleet(fleet, SimulationOptions(churn_per_hour=0.05))) as simulation:
        simulation.run_for(1e-6)
        for _ in range(WARM_UP_EPOCH_COUNT):
            measure_epoch(simulation)
        VARIANTS[name]()
        for number in range(EPOCH_COUNT):
            os.sched_setaffinity(0, {cores[(position + number) % len(cores)]})
            barrier.wait()
            results.append(measure_epoch(simulation))
    return np.array(results)


def main():
    argparse.ArgumentParser(description=__doc__).parse_args()
    with multiprocessing.Manager() as manager, multiprocessing.Pool(len(VARIANTS)) as pool:
        barrier = manager.Barrier(len(VARIANTS))
        results = pool.starmap(measure_variant, [(*item, barrier) for item in enumerate(VARIANTS)])
    for name, times in zip(VARIANTS, results, strict=True):
        print(f"{name}: {np.median(times):.0f} us, ratio {np.median(times / results[0]):.2f}")


if __name__ == "__main__":
    main()
