"""Simulates the spreading of weather on radio, and prints its time and bytes.

    python -m benchmarks.radio.weather_traffic --devices 2000 --zones-per-axis 8 [--region-size 250]

A gateway in a corner publishes 28 days of history, and then one issue every 6 hours. Each has three
variables for 60 hours. Bytes are those that a device sent until all had their issues, with packet
headers, acknowledgments, retransmissions and handshakes. No round runs during a measurement.
"""

import argparse

import numpy as np

from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from meshfl.simulator.weather import build_weather_post
from meshfl.synthetic.weather_forecasts import ISSUE_INTERVAL_HOURS
from meshfl.weather.issues import HOUR_SECONDS, MAX_LEAD_HOURS, select_retained_issues
from meshfl.weather.wire.messages import Issue

ROUND_INTERVAL_SECONDS = 86_400
# The first rounds follow each other closely.
WARM_UP_SECONDS = 3600
TIMEOUT_SECONDS = 6 * 3600
# In January 2026.
FIRST_HOUR = 491_000
ISSUES_PER_DAY = 24 // ISSUE_INTERVAL_HOURS
HISTORY_ISSUE_COUNT = 28 * ISSUES_PER_DAY


def build_issues(zones, numbers):
    """Return issues with random codes, which compress less than real weather."""
    random, issues = np.random.default_rng(numbers[0]), []
    for zone in zones:
        hours = [FIRST_HOUR + number * ISSUE_INTERVAL_HOURS for number in numbers]
        codes = random.integers(0, 255, (len(hours), 3, MAX_LEAD_HOURS), np.uint8)
        issues += select_retained_issues(
            Issue(zone, hour * HOUR_SECONDS, hour, tuple(map(bytes, rows)))
            for hour, rows in zip(hours, codes, strict=True)
        )
    return issues


def list_lagging_devices(simulation, publication):
    """Return the running devices that lack `publication`, as pairs of node and index."""
    return [
        (node, index)
        for node, host in simulation.get_hosts().items()
        for index, spec in host.specs.items()
        if host.get_device(index)
        and not (
            (store := host.weather.find_store(index))
            and store.get_publication(spec.weather_zone) >= publication
        )
    ]


def wait_for_publication(simulation, publication, timeout_seconds, poll_seconds=1.0):
    """Return the seconds until all running devices have `publication`, or None."""
    start_time = simulation.time
    while simulation.time < start_time + timeout_seconds:
        simulation.run_for(poll_seconds)
        if not list_lagging_devices(simulation, publication):
            return simulation.time - start_time
    return None


def count_sent_bytes(simulation):
    hosts = simulation.get_hosts().values()
    return np.array([host.get_sent_bytes(index) for host in hosts for index in host.specs])


def measure_publication(simulation, zones, numbers):
    """Return the seconds, and the bytes by device."""
    publication = (FIRST_HOUR + numbers[-1] * ISSUE_INTERVAL_HOURS) * HOUR_SECONDS
    start_bytes = count_sent_bytes(simulation)
    simulation.post_weather(build_weather_post(0, publication, build_issues(zones, numbers)))
    seconds = wait_for_publication(simulation, publication, TIMEOUT_SECONDS, 5.0)
    assert seconds is not None
    simulation.run_for(30)
    return seconds, count_sent_bytes(simulation) - start_bytes


def format_bytes(byte_counts):
    mean, (median, high, most) = byte_counts.mean(), np.percentile(byte_counts, [50, 99, 100])
    return (
        f"mean {mean / 1000:.1f} kB, median {median / 1000:.1f}, p99 {high / 1000:.1f}, "
        f"maximum {most / 1000:.1f}; {(byte_counts > 30_000).mean():.2%} of the devices over 30 kB"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--zones-per-axis", type=int, default=4)
    parser.add_argument("--region-size", type=int)
    parser.add_argument("--link-profile", default="wisun-150", choices=LINK_PROFILES)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    fleet = LightFleet(
        arguments.devices,
        2 * arguments.devices // (arguments.region_size or arguments.devices),
        round_interval_seconds=ROUND_INTERVAL_SECONDS,
        region_size=arguments.region_size,
        zones_per_axis=arguments.zones_per_axis,
    )
    options = SimulationOptions(arguments.seed, LINK_PROFILES[arguments.link_profile])
    zones = list(map(str, range(arguments.zones_per_axis**2)))
    with Simulation(plan_light_fleet(fleet, options), keep_history=False) as simulation:
        simulation.run_for(WARM_UP_SECONDS)
        seconds, byte_counts = measure_publication(simulation, zones, range(HISTORY_ISSUE_COUNT))
        print(f"28 days of history: {seconds:.0f} s; {format_bytes(byte_counts)}", flush=True)
        numbers = range(HISTORY_ISSUE_COUNT, HISTORY_ISSUE_COUNT + ISSUES_PER_DAY)
        results = [measure_publication(simulation, zones, [number]) for number in numbers]
        durations, byte_counts = zip(*results, strict=True)
        print(f"A day: at most {max(durations):.0f} s an issue; {format_bytes(sum(byte_counts))}")


if __name__ == "__main__":
    main()
