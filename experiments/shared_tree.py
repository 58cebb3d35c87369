"""One shared tree against a tree per cluster: the sums go up, then the models go down.

python experiments/shared_tree.py --devices 400000
"""

import math
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from experiments import tree_model


def build_cluster_trees(mesh, get_root_position):
    """Root each cluster's tree at the member nearest to `get_root_position(member_positions)`."""
    builder = tree_model.TreeBuilder(mesh)
    for cluster in np.unique(mesh.clusters).tolist():
        members = np.flatnonzero(mesh.clusters == cluster)
        positions = mesh.positions[members]
        distances = np.linalg.norm(positions - get_root_position(positions), axis=1)
        yield builder.build_tree(int(members[distances.argmin()]), cluster)


def build_designs(mesh):
    unlimited_tree = tree_model.TreeBuilder(mesh, math.inf).build_tree(mesh.center)
    yield "Shared tree, no load limit", [unlimited_tree]
    yield "Shared tree", [tree_model.TreeBuilder(mesh).build_tree(mesh.center)]
    trees = build_cluster_trees(mesh, lambda _: mesh.positions[mesh.center])
    yield "Tree per cluster, roots at the mesh center", list(trees)
    trees = build_cluster_trees(mesh, lambda positions: positions.mean(axis=0))
    yield "Tree per cluster, roots at the cluster centroids", list(trees)


def main():
    mesh = tree_model.generate_mesh(tree_model.build_parser(__doc__).parse_args())
    sum_bytes, model_bytes = tree_model.measure_message_bytes()
    print(f"Simulated on static trees, wisun-150: sum {sum_bytes} bytes, model {model_bytes} bytes")
    for name, trees in build_designs(mesh):
        network = tree_model.RadioNetwork(mesh.device_count, tree_model.RADIO_PROFILES["wisun-150"])
        for tree in trees:
            tree_model.start_pipelined_sums(network, tree, sum_bytes)
        network.run_events()
        sum_seconds = network.time
        for tree in trees:
            tree_model.start_model_broadcast(network, tree, model_bytes)
        network.run_events()
        parent_count = sum(len(tree.parents) for tree in trees) / mesh.device_count
        print(
            f"{name}: bytes {tree_model.format_bytes(network.sent_bytes)}; "
            f"sums {sum_seconds:.1f} s, "
            f"models {network.time - sum_seconds:.1f} s; {parent_count:.2f} parents per device",
            flush=True,
        )


if __name__ == "__main__":
    main()
