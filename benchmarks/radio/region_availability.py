"""The share of running devices that keep training during a fault: one log against regions.

    python benchmarks/radio/region_availability.py --devices 12800 --region-size 400
    python benchmarks/radio/region_availability.py --devices 400000 --region-size 12500 --workers 30

Simulated with messages: the real protocol and signatures, a trivial model, and groups that are
mixed over the whole territory. Both designs get the same mesh and the same fault.

  cuts     Two straight cuts at random angles, each with 30 to 50% of the devices on one side.
           A node is on the side of its devices' centroid.
  bridges  The devices that connect four towns stop.
  storm    A disc with a tenth of the devices loses power, and 30% of those never return.

A device trains if it serves a version that was first saved after the fault had been detected. The
exit status is 1 if a history fails `meshfl verify`.
"""

import argparse
import gc
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import SetCuts, SetDeviceRunning
from meshfl.node.config import parse_node_number
from meshfl.protocol.history import Save, Serve
from meshfl.simulator.light_fleet import LightFleet, compute_signature_pool, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from meshfl.synthetic.geometry import generate_mesh

FAULTS = ("cuts", "bridges", "storm")
GROUP_COUNT = 7
# The last rows of the territory "towns".
BRIDGE_DEVICE_COUNT = 6
STORM_SHARE, STORM_DEAD_SHARE = 0.1, 0.3
# In round intervals: until the fleet must serve, from the fault to the window, and the window.
MAX_START_ROUNDS, SETTLING_ROUNDS, WINDOW_ROUNDS = 20, 1, 3
# The default is that of a fleet in the field.
ROUND_INTERVAL_SECONDS = {"lan": 30.0}


class ServingTracker:
    """Records, by fleet row, when the version that a device serves was first saved."""

    def __init__(self, simulation):
        self._plan = simulation.plan
        self._rows = [
            r.placed_region.mesh.fleet_rows[r.placement.rows] for r in self._plan.list_regions()
        ]
        self._version_numbers, self._save_times = {}, {}
        self._served_numbers = np.full(len(self._plan.placement.rows), -1)
        self.served_count = 0
        simulation.entry_listeners.append(self._add_entry)

    def _add_entry(self, entry):
        if isinstance(event := entry.event, Save | Serve):
            key, numbers = (event.cluster_id, event.version), self._version_numbers
            number = numbers.setdefault(key, len(numbers))
            if isinstance(event, Save):
                self._save_times.setdefault(number, entry.time)
                return
            region = self._plan.node_regions[parse_node_number(entry.node)]
            rows = self._rows[region][entry.devices]
            self.served_count += int((self._served_numbers[rows] < 0).sum())
            self._served_numbers[rows] = number

    def find_training_rows(self, start_time):
        numbers = [number for number, time in self._save_times.items() if time >= start_time]
        return np.isin(self._served_numbers, numbers)


def set_running(simulation, is_selected, is_running):
    for region in simulation.plan.list_regions():
        rows = region.placed_region.mesh.fleet_rows[region.placement.rows]
        for index in np.flatnonzero(is_selected[rows]).tolist():
            node = int(region.placement.device_nodes[index])
            simulation.apply_action(SetDeviceRunning(node, index, is_running))


def apply_cuts(simulation, positions, random):
    placement = simulation.plan.placement
    centroids = np.array([positions[placement.rows[r]].mean(0) for r in placement.node_ranges])
    sides = np.zeros(len(centroids), int)
    for weight in (1, 2):
        angle = random.uniform(0, 2 * np.pi)
        direction = np.array([np.cos(angle), np.sin(angle)])
        limit = np.quantile(positions @ direction, random.uniform(0.3, 0.5))
        sides += weight * (centroids @ direction < limit)
    pairs = np.argwhere(sides[:, None] != sides).tolist()
    simulation.apply_action(SetCuts(frozenset(map(tuple, pairs))))


def apply_fault(fault, simulation, positions, random):
    """Return the rows that still run."""
    is_stopped = np.zeros(len(positions), bool)
    if fault == "cuts":
        apply_cuts(simulation, positions, random)
    elif fault == "bridges":
        is_stopped[-BRIDGE_DEVICE_COUNT:] = True
        set_running(simulation, is_stopped, False)
    else:
        distances = np.linalg.norm(positions - random.choice(positions), axis=1)
        is_dark = distances < np.quantile(distances, STORM_SHARE)
        is_stopped = is_dark & (random.random(len(positions)) < STORM_DEAD_SHARE)
        set_running(simulation, is_dark, False)
        simulation.run_for(simulation.plan.settings.round_interval_seconds)
        set_running(simulation, is_dark & ~is_stopped, True)
    return ~is_stopped


def run_trial(arguments, case):
    """Return the share that trains, and the checker's message if it fails."""
    fault, seed, region_size = case
    gc.set_threshold(200_000)
    interval_seconds = ROUND_INTERVAL_SECONDS.get(arguments.link_profile, 900.0)
    fleet = LightFleet(
        arguments.devices,
        arguments.nodes or max(256, arguments.devices // 400),
        GROUP_COUNT,
        "towns" if fault == "bridges" else "square",
        round_interval_seconds=interval_seconds,
        region_size=region_size,
    )
    options = SimulationOptions(
        seed, LINK_PROFILES[arguments.link_profile], worker_count=arguments.workers
    )
    positions, _ = generate_mesh(
        fleet.device_count, fleet.territory, np.random.default_rng(seed), fleet.mean_degree
    )
    with Simulation(plan_light_fleet(fleet, options)) as simulation:
        tracker = ServingTracker(simulation)
        if not simulation.run_until(
            lambda: tracker.served_count >= 0.99 * fleet.device_count,
            MAX_START_ROUNDS * interval_seconds,
        ):
            return 0.0, "under 99% of the devices served a version before the fault"
        # The first rounds run back to back.
        simulation.run_for(interval_seconds / 2)
        is_running = apply_fault(fault, simulation, positions, np.random.default_rng([seed, 1]))
        start_time = simulation.time + SETTLING_ROUNDS * interval_seconds
        simulation.run_for((SETTLING_ROUNDS + WINDOW_ROUNDS) * interval_seconds)
    verdict = verify_entries(simulation.entries, assume_complete=True)
    share = tracker.find_training_rows(start_time)[is_running].mean()
    return share, None if verdict.passed else verdict.format_text()


def main():
    parser = argparse.ArgumentParser(usage=__doc__.replace("%", "%%"))
    parser.add_argument("--devices", type=int, default=12_800)
    parser.add_argument("--region-size", type=int, default=400)
    parser.add_argument("--nodes", type=int, help="default: one per 400 devices, and at least 256")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument(
        "--designs", nargs="+", choices=("one-log", "regions"), default=("one-log", "regions")
    )
    parser.add_argument("--seeds", type=int, default=5, help="the number of seeds")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="lan")
    parser.add_argument("--workers", type=int, default=1, help="processes per trial")
    parser.add_argument("--jobs", type=int, default=1, help="concurrent trials")
    arguments = parser.parse_args()
    threadpool_limits(1)
    compute_signature_pool()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    sizes = {d: arguments.region_size if d == "regions" else None for d in arguments.designs}
    has_failed = False
    with ProcessPoolExecutor(arguments.jobs) as executor:
        groups = list(product(arguments.faults, sizes))
        cases = [(fault, seed, sizes[design]) for fault, design in groups for seed in seeds]
        results = executor.map(partial(run_trial, arguments), cases)
        for fault, design in groups:
            shares, errors = zip(*(next(results) for _ in seeds), strict=True)
            trials = " ".join(f"{share:.1%}" for share in shares)
            print(
                f"{fault}, {design}: mean {np.mean(shares):.1%} (simulated; {trials})", flush=True
            )
            for error in filter(None, errors):
                has_failed = True
                print(error, flush=True)
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
