"""Cluster the same readings over different trees, and compare the results in pairs.

    python benchmarks/clustering/cluster_trees.py [FLEET...] [--devices 2000] [--trees 10] \\
        [--simulate]

Each tree has a random root, and the devices are placed on the mesh in a new random order. Without
FLEET, every built-in scenario is generated. With --simulate, each run is the whole protocol in the
simulator, with another seed and another random mesh.
"""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from copy import copy
from functools import partial
from itertools import combinations
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import (
    build_tree,
    cluster_devices,
    compute_fleet_signatures,
)
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import open_fleet
from meshfl.report.scoring import compute_adjusted_rand_index
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.synthetic.generator import SCENARIOS, generate_fleet


def cluster_over_random_tree(fleet, signatures, random):
    rows = random.permutation(len(signatures))
    tree = build_tree(fleet, random.integers(len(rows)))
    tree.device_ids = [tree.device_ids[row] for row in rows]
    clusters = cluster_devices(tree, [signatures[row] for row in rows])
    return [clusters[index] for index in rows.argsort()]


def simulate_random_mesh(fleet, fleet_seed, random):
    shuffled = copy(fleet)
    shuffled.links = np.sort(random.permutation(len(fleet.device_ids))[fleet.links])
    settings = FleetSettings(
        fleet_id="trees",
        seed=fleet_seed,
        train_fraction=0.8,
        round_interval_seconds=0,
        step_seconds=fleet.step_seconds,
        time_zone=fleet.time_zone,
    )
    options = SimulationOptions(int(random.integers(1 << 30)))
    with FleetSimulation(shuffled, settings, options) as simulation:
        simulation.run_rounds(1)
        statuses = simulation.get_statuses()
    return [statuses[index].cluster_id for index in np.argsort(simulation.plan.placement.rows)]


def compare_trees(options, source):
    with threadpool_limits(1), tempfile.TemporaryDirectory() as directory:
        if isinstance(source, Path):
            fleet = open_fleet(source)
        else:
            fleet = generate_fleet(directory, options.devices, seed=options.seed, scenario=source)
        if options.simulate:
            run_clustering = partial(simulate_random_mesh, fleet, options.seed)
        else:
            end_step = fleet.get_train_step_count(0.8)
            signatures = compute_fleet_signatures(fleet, end_step, options.seed)
            run_clustering = partial(cluster_over_random_tree, fleet, signatures)
        random = np.random.default_rng(options.seed)
        runs = [run_clustering(random) for _ in range(options.trees)]
    indexes = [compute_adjusted_rand_index(*pair) for pair in combinations(runs, 2)]
    counts = sorted({len(set(clusters) - {None}) for clusters in runs})
    return f"{Path(source).name:16}{min(indexes):8.3f}{np.mean(indexes):9.3f}  {counts}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleets", nargs="*", type=Path)
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--trees", type=int, default=10)
    parser.add_argument("--simulate", action="store_true")
    parser.add_argument("--seed", type=int, default=500)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    print("fleet            min ARI mean ARI  cluster counts", flush=True)
    with ProcessPoolExecutor(options.workers) as pool:
        for line in pool.map(partial(compare_trees, options), options.fleets or SCENARIOS):
            print(line, flush=True)


if __name__ == "__main__":
    main()
