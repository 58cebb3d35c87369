"""Simulates the run on many machines, with a trivial model that is charged the real one's costs."""

import argparse
import json
from collections import defaultdict

import numpy as np

from benchmarks.many_machines import gaps, schedule
from meshfl.faults.actions import SetCuts, SetPaused
from meshfl.protocol.history import Commit, Save, WaveEnd
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import get_link_profile
from meshfl.simulator.simulation import Simulation


def measure_tree(simulation):
    """Return the most device hops and the most machine hops on any path to a root."""
    nodes = simulation.plan.placement.device_nodes
    ancestors = np.arange(len(nodes))
    for host in simulation.get_hosts().values():
        for index, device in host._devices.items():
            ancestors[index] = (
                index if device.waves.position.parent < 0 else device.waves.position.parent
            )
    hops = np.array([ancestors != np.arange(len(nodes)), nodes[ancestors] != nodes], int)
    for _ in range(len(nodes).bit_length()):
        hops, ancestors = hops + hops[:, ancestors], ancestors[ancestors]
    return hops.max(axis=1).tolist()


class SimulatedRun:
    def __init__(self, simulation, is_verbose):
        self._simulation, self._is_verbose = simulation, is_verbose
        self._nodes = range(len(simulation.plan.placement.node_ranges))
        self._commits = defaultdict(list)
        self.milestones = []
        simulation.entry_listeners.append(self._add_entry)

    def _add_entry(self, entry):
        event = entry.event
        if isinstance(event, Commit):
            self._commits[entry.node].append(entry)
        elif isinstance(event, gaps.MILESTONE_TYPES):
            self.milestones.append(entry)
        is_printed = self._is_verbose and isinstance(event, WaveEnd)
        if is_printed and event.tree_size > self._simulation.device_count / 20:
            print(f"{entry.time:.2f} {entry.node} {event}", flush=True)

    def run_until(self, time):
        self._simulation.run_for(time - self._simulation.time)
        if self._simulation.plan.options.worker_count == 1:
            print(f"{time:.2f} device and machine hops: {measure_tree(self._simulation)}")

    def _set_fault(self, kind, nodes, is_active):
        if kind == "freeze":
            for node in sorted(nodes):
                self._simulation.apply_action(SetPaused(node, is_active))
        else:
            pairs = [(a, b) for a, b in self._list_node_links() if (a in nodes) != (b in nodes)]
            self._simulation.apply_action(SetCuts(frozenset(pairs if is_active else ())))

    def _list_node_links(self):
        placement = self._simulation.plan.placement
        return [(node, peer) for node in self._nodes for peer in placement.get_peer_nodes(node)]

    def run_fault(self, fault, recovery_seconds=schedule.RECOVERY_SECONDS):
        self.run_until(fault.start_time)
        nodes = fault.nodes
        if fault.kind == "freeze":
            proposal = gaps.Timeline(self.milestones).get_proposal(fault.start_time)
            nodes |= {int(proposal.node.removeprefix("node-"))}
        self._set_fault(fault.kind, nodes, True)
        self.run_until(fault.end_time)
        self._set_fault(fault.kind, nodes, False)
        self.run_until(fault.end_time + recovery_seconds)
        member_counts = [
            gaps.count_members(self._commits[f"node-{node}"], [fault.start_time])[0]
            for node in self._nodes
        ]
        node_links = np.array(self._list_node_links())
        majority_ids = gaps.list_majority_clusters(member_counts, node_links, nodes)
        return gaps.Timeline(self.milestones).measure_fault(fault, majority_ids, recovery_seconds)


def main(argv=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=100)
    parser.add_argument("--devices-per-machine", type=int, default=400)
    parser.add_argument("--seconds", type=float, default=10, help="before the first fault")
    parser.add_argument("--trials", type=int, default=1, help="of each kind of fault")
    parser.add_argument("--fault-seconds", type=float, default=schedule.FAULT_SECONDS)
    parser.add_argument("--recovery-seconds", type=float, default=schedule.RECOVERY_SECONDS)
    parser.add_argument("--churn", type=float, default=schedule.CHURN_PER_HOUR)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=1, help="with 1, print the tree's height")
    parser.add_argument("--verbose", action="store_true", help="print the waves of large trees")
    arguments = parser.parse_args(argv)
    node_count = arguments.machines
    device_count = node_count * arguments.devices_per_machine
    fleet = LightFleet(device_count, node_count, group_count=6, round_interval_seconds=0)
    options = SimulationOptions(
        arguments.seed,
        get_link_profile("datacenter"),
        churn_per_hour=arguments.churn,
        worker_count=arguments.workers,
    )
    with Simulation(plan_light_fleet(fleet, options), keep_history=False) as simulation:
        run = SimulatedRun(simulation, arguments.verbose)
        run.run_until(arguments.seconds)
        result = gaps.Timeline(run.milestones).measure_rounds(arguments.seconds)
        save_times = (entry.time for entry in run.milestones if isinstance(entry.event, Save))
        print(json.dumps({"first_save_seconds": next(save_times, None)} | result), flush=True)
        durations = arguments.fault_seconds, arguments.recovery_seconds
        for fault in schedule.plan_faults(
            node_count, arguments.seconds, arguments.trials, arguments.seed, *durations
        ):
            print(json.dumps(run.run_fault(fault, arguments.recovery_seconds)), flush=True)


if __name__ == "__main__":
    main()
