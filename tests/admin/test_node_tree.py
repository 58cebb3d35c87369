import numpy as np
import pytest
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path

from meshfl.admin.placement import plan_placement
from meshfl.simulator.light_fleet import Mesh
from meshfl.synthetic.geometry import generate_mesh

DEVICE_COUNT = 12_000


def count_node_hops(placement, links):
    """Return the most hops between nodes on any shortest path from the center."""
    nodes = placement.device_nodes[links]
    costs = 1e-6 + (nodes[:, 0] != nodes[:, 1])
    graph = csr_array((costs, links.T.astype(np.int32)), shape=(DEVICE_COUNT, DEVICE_COUNT))
    center = placement.election_ranks.argmin()
    return round(shortest_path(graph, directed=False, indices=center).max())


@pytest.mark.parametrize("has_positions", [True, False])
def test_uplinks_on_stream_links_reach_all_devices_in_few_hops_between_nodes(has_positions):
    positions, links = generate_mesh(DEVICE_COUNT, "square", np.random.default_rng(0), 20)
    mesh = Mesh(list(map(str, range(DEVICE_COUNT))), positions if has_positions else None, links)
    hop_counts = []
    for has_stream_links in (True, False):
        placement = plan_placement(mesh, range(120), has_stream_links=has_stream_links)
        tree = np.column_stack([np.arange(DEVICE_COUNT), placement.uplinks[:, 0]])
        hop_counts.append(count_node_hops(placement, tree[tree[:, 1] >= 0]))
    least_count = count_node_hops(placement, np.argsort(placement.rows)[links])
    assert hop_counts[0] <= least_count + 2 < hop_counts[1]


def test_devices_without_a_path_to_the_center_get_no_uplinks():
    positions = np.array([(index, 0.0) for index in range(6)])
    mesh = Mesh(list("abcdef"), positions, np.array([(0, 1), (1, 2), (3, 4)]))
    placement = plan_placement(mesh, range(2), has_stream_links=True)
    assert (placement.uplinks[:, 0] >= 0).sum() == 2
