"""Count the protocol's Python calls and its CPU time per device and epoch, on one host.

    python benchmarks/runtime/protocol_calls.py [--devices 10000] [--functions 30]

The model is a checksum, so the kernels cost almost nothing. Calls in the simulator are not counted.
"""

import argparse
import sys
import time
from collections import Counter
from pathlib import Path

from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=10_000)
    parser.add_argument("--functions", type=int, default=0, help="list the most frequent ones")
    arguments = parser.parse_args()
    fleet = LightFleet(arguments.devices, 1, group_count=7, round_interval_seconds=0)
    device_epoch_count = arguments.devices * EPOCH_COUNT
    with Simulation(plan_light_fleet(fleet), keep_history=False) as simulation:
        simulation.run_for(1e-6)
        calls = count_calls(simulation, 2)
        print_calls("Per device up to round 1", calls, arguments.devices, arguments.functions)
        run_epochs(simulation, WARM_UP_EPOCH_COUNT)
        calls = count_calls(simulation, EPOCH_COUNT)
        print_calls("Per device and later epoch", calls, device_epoch_count, arguments.functions)
        start_time = time.process_time()
        run_epochs(simulation, EPOCH_COUNT)
        cpu_seconds = time.process_time() - start_time
    print(f"{1e6 * cpu_seconds / device_epoch_count:.1f} CPU microseconds per device and epoch")


if __name__ == "__main__":
    main()
