"""Bytes by message type of the busiest devices, in two steady epochs and two after a 60/40 cut.

    python benchmarks/busiest_device.py --devices 4000 --scenario bridges --seed 1

The run is simulated on wisun-150 with 5% churn per hour. An epoch runs from decision to decision.
"""

import argparse
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.radio import EPOCH_TIMEOUT_SECONDS, build_minority_cut, format_bytes
from meshfl.faults.actions import SetCuts
from meshfl.host.port import DevicePort
from meshfl.protocol.settings import FleetSettings
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import SCENARIOS, generate_fleet

LISTED_DEVICE_COUNT = 3


def run_epochs(simulation, epoch_count):
    """Return each device's sent bytes by message type."""
    sent_bytes, multicast = defaultdict(Counter), DevicePort.multicast

    def count_multicast(port, targets, message):
        previous_bytes = port.sent_bytes
        multicast(port, targets, message)
        sent_bytes[port.index][type(message).__name__] += port.sent_bytes - previous_bytes

    observer = simulation.observer
    final_epoch = observer.epoch + epoch_count
    with patch.object(DevicePort, "multicast", count_multicast):
        if not simulation.run_until(lambda: observer.epoch >= final_epoch, EPOCH_TIMEOUT_SECONDS):
            sys.exit(f"the fleet stalled in epoch {observer.epoch}")
    return sent_bytes


def report_epoch(simulation, label):
    start_time = simulation.time
    sent_bytes = run_epochs(simulation, 1)
    totals = np.array([sent_bytes[i].total() for i in range(simulation.observer.device_count)])
    print(f"{label}: {simulation.time - start_time:.1f} s; bytes {format_bytes(totals)}")
    for device in np.argsort(-totals)[:LISTED_DEVICE_COUNT].tolist():
        parts = (f"{name} {size:,}" for name, size in sent_bytes[device].most_common(5))
        print(f"  device {device}: {', '.join(parts)}", flush=True)


def run_schedule(simulation):
    run_epochs(simulation, 2 - simulation.observer.epoch)
    for round_number in (2, 3):
        report_epoch(simulation, f"Round {round_number}")
    simulation.apply_action(build_minority_cut(simulation))
    run_epochs(simulation, 2)
    simulation.apply_action(SetCuts(frozenset()))
    for round_number in (1, 2):
        report_epoch(simulation, f"Round {round_number} after the heal")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=4000)
    parser.add_argument("--scenario", choices=SCENARIOS, default="regional")
    parser.add_argument("--seed", type=int, default=0, help="seeds the simulation, not the fleet")
    arguments = parser.parse_args()
    threadpool_limits(1)
    settings = FleetSettings(
        fleet_id="radio", seed=arguments.seed, train_fraction=0.8, round_interval_seconds=0
    )
    options = SimulationOptions(arguments.seed, LINK_PROFILES["wisun-150"], churn_per_hour=0.05)
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(directory, arguments.devices, scenario=arguments.scenario)
        with FleetSimulation(fleet, settings, options) as simulation:
            run_schedule(simulation)


if __name__ == "__main__":
    main()
