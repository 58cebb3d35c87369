"""Compares two ways to give each cluster its own parents, on a static mesh.

python experiments/negotiated_parents.py --devices 20000 --scenario many-groups

Negotiated (rejected): from the leaves up, each device offers its clusters to its parent, then to
other neighbors with a lower level. Each accepts up to a load limit, first the clusters that it
carries. If all refuse, the least loaded one takes the cluster.
Planned (the product): `meshfl init` computes the trees.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from meshfl.admin.placement import plan_placement
from meshfl.protocol.settings import CLUSTER_TREE_COUNT
from meshfl.synthetic.generator import SCENARIOS, generate_fleet

# In units of one model for one child.
SUM_LOAD = 2
CANDIDATE_COUNT = 9


def compute_depths(parents):
    depths, ancestors = np.zeros(len(parents), int), parents
    while (ancestors >= 0).any():
        depths += ancestors >= 0
        ancestors = np.where(ancestors < 0, -1, parents[ancestors])
    return depths


def negotiate_parents(placement, clusters, max_load):
    """Return parents[cluster, device]."""
    device_count, cluster_count = len(clusters), clusters.max() + 1
    levels = compute_depths(placement.uplinks[:, 0]) + np.arange(device_count) / device_count
    parents = np.full((cluster_count, device_count), -1)
    carried, loads = [{cluster} for cluster in clusters], np.full(device_count, SUM_LOAD)
    for device in np.argsort(-levels)[:-1].tolist():
        neighbors = dict.fromkeys((*placement.uplinks[device], *placement.get_neighbors(device)))
        candidates = [n for n in neighbors if n >= 0 and levels[n] < levels[device]]
        for cluster in sorted(carried[device], key=lambda c: c not in carried[candidates[0]]):
            new_loads = {
                n: loads[n] + 1 + SUM_LOAD * (cluster not in carried[n])
                for n in candidates[:CANDIDATE_COUNT]
            }
            parent = min(new_loads, key=lambda n: max(new_loads[n], max_load))
            parents[cluster, device], loads[parent] = parent, new_loads[parent]
            carried[parent].add(cluster)
    return parents


def print_design(name, trees, clusters):
    loads, links, height = np.zeros(len(clusters), int), set(), 0
    for cluster, parents in enumerate(trees):
        visited = set()
        for member in np.flatnonzero(clusters == cluster).tolist():
            device = member
            while device not in visited and (parent := int(parents[device])) >= 0:
                visited.add(device)
                links.add(frozenset((device, parent)))
                loads[[device, parent]] += SUM_LOAD, 1
                device = parent
        height = max(height, compute_depths(parents).max())
    print(
        f"{name}: mean load {loads.mean():.1f}, highest {loads.max()}, height {height}, "
        f"{2 * len(links) / len(loads):.1f} links per device"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=20_000)
    parser.add_argument("--scenario", choices=SCENARIOS, default="regional")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(Path(directory), arguments.devices, scenario=arguments.scenario)
        placement = plan_placement(fleet, range(arguments.devices), has_cluster_trees=True)
        clusters = np.unique(fleet.load_labels(), return_inverse=True)[1][placement.rows]
    cluster_count = clusters.max() + 1
    print_design("Shared", [placement.uplinks[:, 0]] * cluster_count, clusters)
    for max_load in (cluster_count + 6, cluster_count + 12):
        trees = negotiate_parents(placement, clusters, max_load)
        print_design(f"Negotiated, limit {max_load}", trees, clusters)
    tree_indexes = np.arange(cluster_count) % CLUSTER_TREE_COUNT
    print_design("Planned", placement.cluster_uplinks[:, tree_indexes, 0].T, clusters)


if __name__ == "__main__":
    main()
