"""Simulate queries through a gateway between two rounds, and print their time and bytes.

    python -m benchmarks.radio.mesh_queries --devices 20000

Bytes are those of all devices together, with packet headers, acknowledgments and retransmissions.
"""

import argparse
from random import Random
from statistics import median
from typing import NamedTuple

from meshfl.faults.actions import SetDeviceRunning
from meshfl.inspection.absences import decode_page
from meshfl.inspection.relay import FIELD_LIMITS
from meshfl.inspection.wire.messages import AbsenceQuery, DeviceQuery, QueryResult
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation

ROUND_INTERVAL_SECONDS = 3600
# The first rounds follow each other closely.
WARM_UP_SECONDS = 1800


class Measurement(NamedTuple):
    result: QueryResult
    seconds: float
    byte_count: int


def count_sent_bytes(simulation):
    return sum(host.counters.bytes_sent for host in simulation.get_hosts().values())


def measure_query(simulation, gateway, query):
    start_time, start_bytes = simulation.time, count_sent_bytes(simulation)
    results = simulation.start_query(gateway, query)
    assert simulation.run_until(lambda: bool(results), FIELD_LIMITS.timeout_seconds + 1)
    byte_count = count_sent_bytes(simulation) - start_bytes
    return Measurement(results.pop(), simulation.time - start_time, byte_count)


def list_absent_devices(simulation, gateway):
    """Return the bounds by device index, and the measurement of each page."""
    bounds, measurements, start_index = {}, [], 0
    while start_index is not None:
        measurements.append(measure_query(simulation, gateway, AbsenceQuery(start_index)))
        bounds |= decode_page(measurements[-1].result)
        start_index = measurements[-1].result.next_index
    return bounds, measurements


def print_measurements(label, measurements):
    results, seconds, byte_counts = zip(*measurements, strict=True)
    outcomes = sorted({getattr(result, "cause", "found") for result in results})
    print(
        f"{label}: {len(results)} x {outcomes}; median {median(seconds):.1f} s and "
        f"{median(byte_counts) / 1000:.1f} kB, at most {max(seconds):.1f} s and "
        f"{max(byte_counts) / 1000:.1f} kB",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--link-profile", default="wisun-150", choices=LINK_PROFILES)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    fleet = LightFleet(arguments.devices, 1, round_interval_seconds=ROUND_INTERVAL_SECONDS)
    options = SimulationOptions(arguments.seed, LINK_PROFILES[arguments.link_profile])
    # Index 0 is in a corner of the territory.
    indexes = Random(arguments.seed).sample(range(1, arguments.devices), arguments.devices // 20)
    with Simulation(plan_light_fleet(fleet, options), keep_history=False) as simulation:

        def measure_devices(label, targets):
            queries = map(DeviceQuery, targets)
            print_measurements(label, [measure_query(simulation, 0, query) for query in queries])

        simulation.run_for(WARM_UP_SECONDS)
        measure_devices("running", indexes[:20])
        for index in indexes[:5]:
            simulation.apply_action(SetDeviceRunning(0, index, False))
            measure_devices("stopped since the last round", [index])
        for index in indexes[5:]:
            simulation.apply_action(SetDeviceRunning(0, index, False))
        simulation.run_for(ROUND_INTERVAL_SECONDS)
        measure_devices("absent", indexes[:20])
        bounds, pages = list_absent_devices(simulation, 0)
        listed_count = len(bounds.keys() & indexes)
        print_measurements(f"{len(bounds)} absent, {listed_count} of {len(indexes)} stopped", pages)


if __name__ == "__main__":
    main()
