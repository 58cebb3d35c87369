"""Count the protocol's Python calls, or its CPU time, per device and epoch, on one host.

    python benchmarks/runtime/protocol_calls.py [--devices 12500] [--functions 30] [--time-only]

The model is a checksum, so the kernels cost almost nothing. Calls in the simulator are not counted.
To compare CPU times, run both commits at once on one core (`taskset`) with --time-only.
"""

import argparse
import gc
import sys
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

from msgspec import structs

from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation

WARM_UP_EPOCH_COUNT = 5
EPOCH_COUNT = 8
DRIVER_PACKAGES = ("simulator", "faults", "benchmarks")


def get_package(code):
    parts = Path(code.co_filename).parts
    if "meshfl" not in parts:
        return "benchmarks" if "benchmarks" in parts else "libraries"
    return parts[len(parts) - parts[::-1].index("meshfl")]


def run_epochs(simulation, epoch_count):
    host = simulation.get_hosts()[0]
    last_epoch = host.newest_epoch.number + epoch_count
    if not simulation.run_until(lambda: host.newest_epoch.number >= last_epoch, 600):
        sys.exit(f"the fleet stalled in epoch {host.newest_epoch.number}")


def count_calls(simulation, epoch_count):
    """Return the calls by function, leaving out those in the driver and its libraries."""
    calls = Counter()

    def count_call(frame, event, _):
        if event == "call":
            calls[frame.f_code, frame.f_back.f_code] += 1

    sys.setprofile(count_call)
    run_epochs(simulation, epoch_count)
    sys.setprofile(None)
    totals = Counter()
    for (code, caller), count in calls.items():
        owner = get_package(caller if get_package(code) == "libraries" else code)
        if owner not in (*DRIVER_PACKAGES, "libraries"):
            totals[get_package(code), code.co_qualname] += count
    return totals


def print_calls(label, calls, divisor, function_count):
    packages = Counter()
    for (package, _), count in calls.items():
        packages[package] += count
    shares = ", ".join(f"{name} {count / divisor:.1f}" for name, count in packages.most_common())
    print(f"{label}: {calls.total() / divisor:.1f} calls ({shares})")
    for (package, name), count in calls.most_common(function_count):
        print(f"{count / divisor:8.2f}  {package}: {name}")


def print_time(label, run, divisor):
    start_time = time.process_time()
    run()
    print(f"{label}: {1e6 * (time.process_time() - start_time) / divisor:.1f} CPU microseconds")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=12_500)
    parser.add_argument("--sample-size", type=int, default=70, help="trainers per cluster")
    parser.add_argument("--churn", type=float, default=0.05, help="fraction per hour")
    parser.add_argument("--functions", type=int, default=0, help="list the most frequent ones")
    parser.add_argument("--time-only", action="store_true", help="count no calls")
    arguments = parser.parse_args()
    fleet = LightFleet(arguments.devices, 1, group_count=7, round_interval_seconds=0)
    plan = plan_light_fleet(fleet, SimulationOptions(churn_per_hour=arguments.churn))
    settings = structs.replace(plan.settings, training_sample_size=arguments.sample_size)
    plan = replace(plan, settings=settings)

    def measure_epochs(label, epoch_count, divisor):
        if arguments.time_only:
            print_time(label, lambda: run_epochs(simulation, epoch_count), divisor)
        else:
            print_calls(label, count_calls(simulation, epoch_count), divisor, arguments.functions)

    # As on a large node, whose heap is frozen.
    gc.disable()
    with Simulation(plan, keep_history=False) as simulation:
        print_time("Per device to start", lambda: simulation.run_for(1e-6), arguments.devices)
        measure_epochs("Per device up to round 1", 2, arguments.devices)
        run_epochs(simulation, WARM_UP_EPOCH_COUNT)
        measure_epochs("Per device and later epoch", EPOCH_COUNT, arguments.devices * EPOCH_COUNT)


if __name__ == "__main__":
    main()
