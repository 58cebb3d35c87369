"""Simulates a rolling restart of one-device nodes on radio, in the batches of the real script.

python benchmarks/batched_restart.py --devices 2000

Rounds are 15 minutes apart. The workload is the fault campaign's, whose updates are a few bytes.
"""

import argparse
import math
from collections import defaultdict

import numpy as np

from meshfl.admin.mesh_graph import MeshGraph, list_links
from meshfl.admin.restart_batches import BatchPlanner
from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.history import Commit, Entry, Save
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import get_link_profile
from meshfl.simulator.simulation import Simulation

ROUND_INTERVAL_SECONDS = 900
# The defaults of deploy/rolling_restart.py.
CONCURRENCY = 256
TIMEOUT_SECONDS = 3600


class RestartRun:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        placement = simulation.plan.placement
        self._device_nodes = placement.device_nodes
        specs = [spec for node in self._device_nodes for spec in placement.build_specs(node)]
        self._planner = BatchPlanner(MeshGraph(self._device_nodes, list_links(specs)))
        # -1 until a device is confirmed.
        self._clusters = np.full(len(specs), -1)
        self._cluster_indexes: dict[str, int] = {}
        # By cluster and round.
        self.save_times: dict[str, dict[int, float]] = defaultdict(dict)
        simulation.entry_listeners.append(self._observe_entry)

    def _observe_entry(self, entry: Entry) -> None:
        event, indexes = entry.event, self._cluster_indexes
        if isinstance(event, Commit) and event.cluster_id:
            self._clusters[entry.devices] = indexes.setdefault(event.cluster_id, len(indexes))
        elif isinstance(event, Save):
            self.save_times[event.cluster_id].setdefault(event.round, entry.time)

    def wait_until_ready(self) -> None:
        deadline = self._simulation.time + TIMEOUT_SECONDS
        while unconfirmed_count := np.count_nonzero(self._clusters < 0):
            if self._simulation.time > deadline:
                raise TimeoutError(f"{unconfirmed_count} devices are not confirmed")
            self._simulation.run_for(5)

    def restart_fleet(self, down_seconds: float) -> int:
        """Return the number of batches."""
        simulation, clusters = self._simulation, self._clusters
        pending, batch_count = np.arange(len(clusters)), 0
        while len(pending):
            batch = self._planner.select_batch(
                pending, clusters, np.bincount(clusters), clusters < 0
            )
            pending, batch_count = np.setdiff1d(pending, batch.nodes), batch_count + 1
            print(f"{simulation.time:7.0f} s  restarting {len(batch.nodes):,} nodes", flush=True)
            for nodes in np.array_split(batch.nodes, math.ceil(len(batch.nodes) / CONCURRENCY)):
                for node in nodes.tolist():
                    simulation.apply_action(StopNode(node, "shutdown"))
                simulation.run_for(down_seconds)
                clusters[np.isin(self._device_nodes, nodes)] = -1
                for node in nodes.tolist():
                    simulation.apply_action(StartNode(node))
            self.wait_until_ready()
        return batch_count


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--link-profile", default="wisun-150")
    parser.add_argument("--down-seconds", type=float, default=10, help="of each node")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    fleet = LightFleet(
        arguments.devices, arguments.devices, round_interval_seconds=ROUND_INTERVAL_SECONDS
    )
    profile = get_link_profile(arguments.link_profile)
    options = SimulationOptions(arguments.seed, profile, worker_count=arguments.workers)
    with Simulation(plan_light_fleet(fleet, options)) as simulation:
        run = RestartRun(simulation)
        run.wait_until_ready()
        simulation.run_for(ROUND_INTERVAL_SECONDS / 2)
        start_time = simulation.time
        batch_count = run.restart_fleet(arguments.down_seconds)
    gap_seconds = max(
        np.diff([*times.values(), simulation.time]).max() for times in run.save_times.values()
    )
    print(f"{batch_count} batches in {(simulation.time - start_time) / 3600:.1f} h")
    print(f"longest time between two saved rounds of a cluster: {gap_seconds:.0f} s")
    print(verify_entries(simulation.entries).format_text())


if __name__ == "__main__":
    main()
