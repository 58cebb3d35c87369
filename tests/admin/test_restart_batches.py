import numpy as np
import pytest

from meshfl.admin.mesh_graph import MeshGraph
from meshfl.admin.restart_batches import BatchPlanner
from meshfl.synthetic.generator import generate_fleet


def plan_batches(graph, clusters, is_down=None):
    is_down = np.zeros(len(clusters), bool) if is_down is None else is_down
    planner, pending, batches = BatchPlanner(graph), np.unique(graph.device_nodes[~is_down]), []
    while len(pending):
        batches.append(planner.select_batch(pending, clusters, np.bincount(clusters), is_down))
        assert np.isin(batches[-1].nodes, pending).all()
        pending = np.setdiff1d(pending, batches[-1].nodes)
    return batches


@pytest.mark.parametrize("devices_per_node", [1, 4])
def test_batches_keep_the_mesh_and_each_cluster_majority(tmp_path, devices_per_node):
    fleet = generate_fleet(tmp_path / "fleet", 3000, scenario="bridges")
    graph = MeshGraph(np.arange(3000) // devices_per_node, fleet.links)
    clusters = np.random.default_rng(1).choice(3, 3000, p=[0.9, 0.096, 0.004])
    batches = plan_batches(graph, clusters)
    assert len(batches) <= 20
    for batch in batches:
        is_restarted = np.isin(graph.device_nodes, batch.nodes)
        components = graph.label_components(is_restarted)
        is_connected = components == np.bincount(components).argmax()
        assert (~is_connected & ~is_restarted).sum() == batch.separated_device_count
        has_majorities = (2 * np.bincount(clusters[is_connected]) > np.bincount(clusters)).all()
        assert batch.keeps_quorums == has_majorities
        # The exception is a node that holds all bridges of a district.
        assert (has_majorities and batch.separated_device_count <= 3) or len(batch.nodes) == 1


def test_ring_restarts_one_node_at_a_time():
    links = np.column_stack([np.arange(40), (np.arange(40) + 1) % 40])
    for batch in plan_batches(MeshGraph(np.arange(40), links), np.zeros(40, int)):
        assert batch.separated_device_count == 0
        # Only adjacent nodes leave the rest of a ring connected.
        assert np.isin((batch.nodes + 1) % 40, batch.nodes).sum() == len(batch.nodes) - 1


def test_member_that_a_quorum_needs_restarts_alone():
    graph = MeshGraph(np.arange(50), np.column_stack(np.triu_indices(50, 1)))
    clusters = (np.arange(50) < 5).astype(int)
    batches = plan_batches(graph, clusters, is_down=np.arange(50) < 2)
    assert sorted(b.nodes.tolist() for b in batches if not b.keeps_quorums) == [[2], [3], [4]]
