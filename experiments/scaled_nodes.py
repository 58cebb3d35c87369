"""Simulate large nodes on stream links with few devices that each cost as much as `--scale`.

python -m experiments.scaled_nodes kill --scale 20 --seeds 1 2 3

It prints the virtual seconds until all clusters have saved a version. The constants that count a
node's devices or events are divided by the scale. See journal/time-breakdown.md.
"""

import argparse
import statistics
from dataclasses import replace

from meshfl.device.tasks import collect, voting
from meshfl.faults.actions import StartNode, StopNode
from meshfl.host import dispatch, overload
from meshfl.host.host import SLICE_EVENT_COUNT, Host
from meshfl.mesh import succession
from meshfl.protocol.history import Save, WaveEnd
from meshfl.simulator import costs
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import get_link_profile
from meshfl.simulator.simulation import Simulation

CLUSTER_COUNT = 6
MESSAGE_SECONDS = 12e-6
TIMEOUT_SECONDS = 1000


def scale_constants(scale):
    Host.advance.__defaults__ = (max(10, SLICE_EVENT_COUNT // scale),)
    dispatch.MAX_DEFERRED_EVENT_COUNT //= scale
    overload.MIN_BACKLOG_LIMIT //= scale
    voting.MIN_VOTE_BATCH = collect.MIN_VOTE_BATCH = max(2, voting.MIN_VOTE_BATCH // scale)
    succession.WAVE_MILLISECONDS_PER_DEVICE *= scale
    costs.SIGNATURE_COST = costs.KernelCost(0, scale * costs.SIGNATURE_COST.device_seconds)


class ScaledRun:
    def __init__(self, simulation, is_verbose):
        self._simulation, self._is_verbose = simulation, is_verbose
        self._saved_ids, self._proposer_node = set(), 0
        simulation.entry_listeners.append(self._add_entry)

    def _add_entry(self, entry):
        event = entry.event
        if isinstance(event, Save):
            self._saved_ids.add(event.cluster_id)
            self._proposer_node = int(entry.node.removeprefix("node-"))
        is_printed = self._is_verbose and isinstance(event, WaveEnd)
        if is_printed and event.tree_size > self._simulation.device_count / 100:
            start_time = entry.time - event.duration_seconds
            print(f"{start_time:.2f} to {entry.time:.2f} {entry.node} {event}", flush=True)

    def wait_for_versions(self):
        """Return the seconds until each cluster has saved another version."""
        start_time, self._saved_ids = self._simulation.time, set()
        self._simulation.run_until(lambda: len(self._saved_ids) >= CLUSTER_COUNT, TIMEOUT_SECONDS)
        return self._simulation.time - start_time

    def run_case(self, case, round_count):
        simulation = self._simulation
        seconds = [self.wait_for_versions() for _ in range(1 if case == "start" else round_count)]
        if case in ("start", "rounds"):
            return statistics.mean(seconds[1:] or seconds)
        delay_seconds = seconds[-1] / 2
        simulation.run_for(delay_seconds)
        if self._is_verbose:
            print(f"{simulation.time:.2f} {case}")
        if case == "kill":
            simulation.apply_action(StopNode(self._proposer_node, "crash"))
            return delay_seconds + self.wait_for_versions()
        nodes = range(len(simulation.plan.placement.node_ranges))
        for node in nodes:
            simulation.apply_action(StopNode(node, "power_loss"))
        simulation.run_for(1)
        for node in nodes:
            simulation.apply_action(StartNode(node))
        return self.wait_for_versions()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=("start", "rounds", "kill", "blackout"))
    parser.add_argument("--nodes", type=int, default=40)
    parser.add_argument("--devices-per-node", type=int, default=400)
    parser.add_argument("--scale", type=int, default=25)
    parser.add_argument("--rounds", type=int, default=3, help="before a fault")
    parser.add_argument("--churn", type=float, default=0.05)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--verbose", action="store_true", help="print the waves of large trees")
    arguments = parser.parse_args()
    scale_constants(arguments.scale)
    profile = replace(
        get_link_profile("datacenter"),
        message_seconds=arguments.scale * MESSAGE_SECONDS,
        processor_slowdown=1.0,
    )
    device_count = arguments.nodes * arguments.devices_per_node
    fleet = LightFleet(device_count, arguments.nodes, CLUSTER_COUNT, round_interval_seconds=0)
    results = []
    for seed in arguments.seeds:
        options = SimulationOptions(seed, profile, churn_per_hour=arguments.churn)
        with Simulation(plan_light_fleet(fleet, options), keep_history=False) as simulation:
            run = ScaledRun(simulation, arguments.verbose)
            results.append(run.run_case(arguments.case, arguments.rounds))
    print(*(f"{seconds:.2f}" for seconds in results), f"mean {statistics.mean(results):.2f}")


if __name__ == "__main__":
    main()
