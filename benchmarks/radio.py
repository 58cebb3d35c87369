"""Simulate a fleet on field radio: bootstrap, rounds, time to model, traffic and queues.

python benchmarks/radio.py --devices 400000 --link-profile wisun-150
python benchmarks/radio.py --devices 20000 --scenario bridges --cut
"""

import argparse
import sys
import tempfile
import time
from itertools import product
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.admin.settings import (
    build_settings,
    convert_values,
    get_run_defaults,
    parse_assignments,
)
from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import SetCuts
from meshfl.protocol.history import Traffic
from meshfl.readings.fleet import open_fleet
from meshfl.report.progress import ProgressDisplay
from meshfl.report.summary import build_summary
from meshfl.report.time_to_model import measure_time_to_model
from meshfl.simulator.fleet_run import FleetSimulation, choose_worker_count
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import SCENARIOS, generate_fleet

MINORITY_SHARE = 0.4
CUT_EPOCH_COUNT = 3
EPOCH_TIMEOUT_SECONDS = 7200


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=10_000)
    parser.add_argument("--scenario", choices=SCENARIOS, default="regional")
    parser.add_argument("--fleet", type=Path, help="a fleet directory, instead of generating one")
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="wisun-150")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--round-interval", type=float)
    parser.add_argument("--churn", type=float, default=0.05)
    parser.add_argument("--cut", action="store_true", help="then cut the mesh 60/40 and heal it")
    parser.add_argument("--set", action="append", metavar="NAME=VALUE", help="a fleet setting")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--nodes", type=int)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--list-waves", action="store_true")
    return parser.parse_args()


def create_simulation(arguments, fleet):
    defaults = get_run_defaults(arguments.rounds, needs_held_out_range=True)
    given = convert_values(
        {"round_interval_seconds": arguments.round_interval, "seed": arguments.seed}
    )
    settings = build_settings("radio", fleet, defaults | given | parse_assignments(arguments.set))
    options = SimulationOptions(
        arguments.seed,
        LINK_PROFILES[arguments.link_profile],
        churn_per_hour=arguments.churn,
        worker_count=arguments.workers or choose_worker_count(len(fleet.device_ids)),
    )
    return FleetSimulation(fleet, settings, options, node_count=arguments.nodes)


def take_byte_counts(simulation):
    """Return the bytes that each device sent since the previous call."""
    first_position = len(simulation.entries)
    simulation.record_traffic()
    events = (entry.event for entry in simulation.entries[first_position:])
    return np.concatenate([event.byte_counts for event in events if isinstance(event, Traffic)])


def format_bytes(byte_counts):
    mean, busiest = byte_counts.mean(), byte_counts.max()
    return f"mean {mean:,.0f}, busiest {busiest:,.0f} ({busiest / mean:.1f} times the mean)"


def build_minority_cut(simulation):
    """Return the action that separates MINORITY_SHARE of the nodes from the others."""
    nodes = range(len(simulation.plan.placement.node_ranges))
    boundary = round(MINORITY_SHARE * len(nodes))
    minority, majority = nodes[:boundary], nodes[boundary:]
    return SetCuts(frozenset((*product(minority, majority), *product(majority, minority))))


def measure_heal(simulation, refresh_display):
    """Cut the mesh, heal it at a decision, and describe the time up to each of the next two."""
    observer = simulation.observer

    def run_until(condition):
        timeout_seconds = CUT_EPOCH_COUNT * EPOCH_TIMEOUT_SECONDS
        if not simulation.run_until(lambda: refresh_display() or condition(), timeout_seconds):
            sys.exit(f"the fleet stalled in epoch {observer.epoch}")

    simulation.apply_action(build_minority_cut(simulation))
    heal_epoch = observer.epoch + CUT_EPOCH_COUNT
    run_until(lambda: observer.epoch >= heal_epoch)
    take_byte_counts(simulation)
    simulation.apply_action(SetCuts(frozenset()))
    lines = []
    for epoch_count in (1, 2):
        start_time = simulation.time
        run_until(lambda epoch=heal_epoch + epoch_count: observer.epoch >= epoch)
        lines.append(
            f"Round {epoch_count} after the heal: {simulation.time - start_time:.1f} s; "
            f"bytes: {format_bytes(take_byte_counts(simulation))}"
        )
    return lines


def describe_rounds(simulation, fleet):
    observer = simulation.observer
    byte_counts = take_byte_counts(simulation) / len(observer.rounds)
    summary = build_summary(observer, fleet)
    durations = (f"{done.elapsed_seconds - done.start_seconds:.1f} s" for done in observer.rounds)
    return [
        f"{len(observer.heads)} clusters, adjusted Rand index {summary['adjusted_rand_index']}",
        f"Bootstrap: {observer.bootstrap_seconds:.1f} s",
        f"Rounds: {', '.join(durations)}",
        *(
            "  {count} {kind} waves: p50 {p50:.1f} s, p99 {p99:.1f} s".format(kind=kind, **waves)
            for kind, waves in summary["wave_seconds"].items()
        ),
        f"Bytes per device and round: {format_bytes(byte_counts)}",
    ]


def run_benchmark(arguments, fleet):
    start_time = time.monotonic()
    simulation = create_simulation(arguments, fleet)
    observer = simulation.observer
    with simulation, ProgressDisplay(observer, arguments.rounds) as display:
        simulation.run_rounds(arguments.rounds, lambda: display.refresh(simulation.time))
        wall_seconds = time.monotonic() - start_time
        lines = describe_rounds(simulation, fleet)
        if arguments.cut:
            lines += measure_heal(simulation, lambda: display.refresh(simulation.time))
    if arguments.list_waves:
        print(*(f"{seconds:8.1f} s  {wave}" for seconds, wave in observer.waves), sep="\n")
    fields = simulation.get_report_fields()
    print(
        f"Simulated: {observer.device_count:,} devices, {arguments.link_profile}", *lines, sep="\n"
    )
    print(f"Timed-out waves: {sum(wave.timed_out for _, wave in observer.waves)}")
    print(f"Longest radio queue: {fields.get('longest_radio_queue_seconds', 0):.1f} s")
    print(
        f"Wall time up to round {arguments.rounds} (measured): {wall_seconds:.0f} s "
        f"on {simulation.plan.options.worker_count} workers; {fields['message_count']:,} messages",
        flush=True,
    )
    verdict = verify_entries(simulation.entries, assume_complete=True)
    print(verdict.format_text(), flush=True)
    result = measure_time_to_model(observer, fleet, simulation.plan.settings, simulation.read_model)
    print(result.format_text())
    return verdict.passed and result.seconds is not None


def main():
    arguments = parse_arguments()
    threadpool_limits(1)
    with tempfile.TemporaryDirectory() as directory:
        if arguments.fleet:
            fleet = open_fleet(arguments.fleet)
        else:
            fleet = generate_fleet(
                directory, arguments.devices, seed=arguments.seed, scenario=arguments.scenario
            )
        sys.exit(0 if run_benchmark(arguments, fleet) else 1)


if __name__ == "__main__":
    main()
