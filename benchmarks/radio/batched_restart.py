"""Simulates a rolling restart of one-device nodes on radio, in the batches of the real script.

python benchmarks/radio/batched_restart.py --devices 400000 --workers 32
python benchmarks/radio/batched_restart.py --devices 1000 --sealed

Rounds are 15 minutes apart. The workload is the fault campaign's, whose updates are a few bytes.
By default, a simulated host carries 400 devices, each with its own radio, and restarts them
singly. They leave no seal, which is harder on the quorum than a real planned restart.
Exits 1 if the restart takes over 12 hours, a cluster misses a round or a promise fails.
"""

import argparse
import math
import sys
from collections import defaultdict

import numpy as np

from meshfl.admin.mesh_graph import MeshGraph, list_links
from meshfl.admin.restart_batches import BatchPlanner
from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import SetDeviceRunning, StartNode, StopNode
from meshfl.protocol.history import Commit, Decide, Entry, Save
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import get_link_profile
from meshfl.simulator.simulation import Simulation

ROUND_INTERVAL_SECONDS = 900
# The defaults of deploy/rolling_restart.py.
CONCURRENCY = 256
TIMEOUT_SECONDS = 3600
MAX_HOURS = 12
DEVICES_PER_HOST = 400
# A longer time between two saved versions of a cluster counts as a missed round.
MAX_GAP_SECONDS = 1.5 * ROUND_INTERVAL_SECONDS


class RestartRun:
    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        placement = simulation.plan.placement
        self._hosts = placement.device_nodes.tolist()
        self._is_sealed = len(placement.node_ranges) == len(self._hosts)
        specs = [spec for host in set(self._hosts) for spec in placement.build_specs(host)]
        # The planner sees one node per device.
        self._planner = BatchPlanner(MeshGraph(np.arange(len(specs)), list_links(specs)))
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
        elif isinstance(event, Decide):
            print(f"{entry.time:7.0f} s  epoch {event.epoch}", flush=True)
        elif isinstance(event, Save):
            self.save_times[event.cluster_id].setdefault(event.round, entry.time)

    def wait_until_ready(self) -> None:
        deadline = self._simulation.time + TIMEOUT_SECONDS
        while unconfirmed_count := np.count_nonzero(self._clusters < 0):
            if self._simulation.time > deadline:
                raise TimeoutError(f"{unconfirmed_count} devices are not confirmed")
            self._simulation.run_for(5)

    def restart_fleet(self, down_seconds: float, concurrency: int) -> int:
        """Return the number of batches."""
        simulation, clusters = self._simulation, self._clusters
        pending, batch_count = np.arange(len(clusters)), 0
        while len(pending):
            batch = self._planner.select_batch(
                pending, clusters, np.bincount(clusters), clusters < 0
            )
            pending, batch_count = np.setdiff1d(pending, batch.nodes), batch_count + 1
            print(f"{simulation.time:7.0f} s  restarting {len(batch.nodes):,} nodes", flush=True)
            for devices in np.array_split(batch.nodes, math.ceil(len(batch.nodes) / concurrency)):
                self._set_running(devices.tolist(), False)
                simulation.run_for(down_seconds)
                clusters[devices] = -1
                self._set_running(devices.tolist(), True)
            self.wait_until_ready()
        return batch_count

    def _set_running(self, devices: list[int], is_running: bool) -> None:
        for device in devices:
            host = self._hosts[device]
            action = StartNode(host) if is_running else StopNode(host, "shutdown")
            self._simulation.apply_action(
                action if self._is_sealed else SetDeviceRunning(host, device, is_running)
            )


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--link-profile", default="wisun-150")
    parser.add_argument("--down-seconds", type=float, default=10, help="of each node")
    parser.add_argument("--concurrency", type=int, default=CONCURRENCY)
    parser.add_argument("--sealed", action="store_true", help="one host per device; slow")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    host_count = (
        arguments.devices if arguments.sealed else max(5, arguments.devices // DEVICES_PER_HOST)
    )
    fleet = LightFleet(
        arguments.devices, host_count, group_count=7, round_interval_seconds=ROUND_INTERVAL_SECONDS
    )
    profile = get_link_profile(arguments.link_profile)
    options = SimulationOptions(arguments.seed, profile, worker_count=arguments.workers)
    with Simulation(plan_light_fleet(fleet, options)) as simulation:
        run = RestartRun(simulation)
        run.wait_until_ready()
        simulation.run_for(ROUND_INTERVAL_SECONDS / 2)
        start_time = simulation.time
        batch_count = run.restart_fleet(arguments.down_seconds, arguments.concurrency)
    gap_seconds = max(
        np.diff([*times.values(), simulation.time]).max() for times in run.save_times.values()
    )
    hours, verdict = (simulation.time - start_time) / 3600, verify_entries(simulation.entries)
    print(f"Simulated: {batch_count} batches in {hours:.1f} h; {len(run.save_times)} clusters")
    print(f"longest time between two saved rounds of a cluster: {gap_seconds:.0f} s")
    print(verdict.format_text())
    sys.exit(not (verdict.passed and hours <= MAX_HOURS and gap_seconds <= MAX_GAP_SECONDS))


if __name__ == "__main__":
    main()
