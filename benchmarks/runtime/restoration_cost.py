"""Simulate churn and disk replacements, and count the messages and bytes of restoration.

Disks are replaced one at a time, on the nodes of the newest witnesses. A copy is missing if a
replica lacks a saved version at the moment at which its node becomes ready.

python benchmarks/runtime/restoration_cost.py --devices 20000 --nodes 100
"""

import argparse
import logging
from collections import Counter
from unittest.mock import patch

from meshfl.archive.wire.messages import (
    ArchiveMessage,
)
from meshfl.device.device import Device
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.frames import encode_message
from meshfl.protocol.history import Save
from meshfl.protocol.locations import build_location
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.simulation import Simulation

TIMEOUT_SECONDS = 600


def count_deliveries(counts):
    """Return a context in which each message to a device is added to `counts`."""
    receive_message = Device.receive_message

    def count_message(device, source, message):
        kind = "restoration" if isinstance(message, ArchiveMessage) else "other"
        counts[f"{kind} messages"] += 1
        counts[f"{kind} bytes"] += len(encode_message(message))
        receive_message(device, source, message)

    return patch.object(Device, "receive_message", count_message)


def replace_disk(simulation, node, saves):
    """Return the number of copies of `saves` that the node lacks once it is ready."""
    simulation.apply_action(StopNode(node, "power_loss"))
    simulation.apply_action(StartNode(node, "empty"))
    simulation.run_for(1e-3)
    host = simulation.get_hosts()[node]
    started = dict(host._devices)

    def list_running_devices():
        return [device for index, device in started.items() if host._devices.get(index) is device]

    def is_ready():
        is_confirmed = all(device.replica.is_confirmed for device in list_running_devices())
        return is_confirmed and not host.is_restoring()

    assert simulation.run_until(is_ready, TIMEOUT_SECONDS)
    location = build_location(int(simulation.plan.placement.failure_domains[node]), node)
    cluster_ids, held = host.newest_epoch.replicated_ids.get(location, ()), host.archive.rounds
    return sum(
        s.round not in held.get(s.cluster_id, ()) for s in saves if s.cluster_id in cluster_ids
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=20_000)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--churn", type=float, default=0.05)
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--replacements", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    logging.disable(logging.WARNING)
    options = SimulationOptions(seed=arguments.seed, churn_per_hour=arguments.churn)
    plan = plan_light_fleet(LightFleet(arguments.devices, arguments.nodes, 7), options)
    counts, saves = Counter(), []

    def record_save(entry):
        if isinstance(entry.event, Save):
            saves.append(entry.event)

    def run_to_version(version):
        assert simulation.run_until(lambda: saves and saves[-1].version >= version, TIMEOUT_SECONDS)

    def print_counts(label, divisor):
        print(label, ", ".join(f"{n / divisor:,.0f} {name}" for name, n in sorted(counts.items())))
        counts.clear()

    with count_deliveries(counts), Simulation(plan) as simulation:
        simulation.entry_listeners.append(record_save)
        run_to_version(4)
        counts.clear()
        run_to_version(4 + arguments.rounds)
        print_counts("Per round:", arguments.rounds)
        missing_count, start_time = 0, simulation.time
        for number in range(arguments.replacements):
            index = list(plan.placement.device_ids).index(saves[-1].witnesses[number % 3])
            node = int(plan.placement.get_nodes([index])[0])
            missing_count += replace_disk(simulation, node, saves.copy())
        print_counts("Per replacement:", arguments.replacements)
        seconds = (simulation.time - start_time) / arguments.replacements
        print(f"Ready after {seconds:.1f} s on average, with {missing_count} copies missing")


if __name__ == "__main__":
    main()
