from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, shortest_path
from scipy.spatial import KDTree

from meshfl.admin.placement import plan_placement
from meshfl.errors import InputError
from meshfl.protocol.settings import DeviceSpec


def build_topology(device_count, *, has_positions=True):
    positions = np.random.default_rng(0).random((device_count, 2))
    radius = np.sqrt(20 / np.pi / device_count)
    return SimpleNamespace(
        device_ids=[f"d{row}" for row in range(device_count)],
        positions=positions if has_positions else None,
        links=KDTree(positions).query_pairs(radius, output_type="ndarray"),
    )


def test_specs_describe_the_same_mesh():
    topology = build_topology(300)
    placement = plan_placement(topology, range(7))
    specs = [spec for node in range(7) for spec in placement.build_specs(node)]
    assert [spec.index for spec in specs] == list(range(300))
    assert {len(hosted) for hosted in placement.node_ranges} == {42, 43}
    links = {(spec.device_id, specs[other].device_id) for spec in specs for other in spec.neighbors}
    expected = {(f"d{a}", f"d{b}") for pair in topology.links for a, b in (pair, pair[::-1])}
    assert links == expected


def test_self_links_duplicate_links_and_threads_do_not_change_the_placement(monkeypatch):
    topology = build_topology(300)
    expected = plan_placement(topology, range(7), has_stream_links=True)
    topology.links = np.concatenate([[[0, 0], [7, 7]], topology.links, topology.links[::3, ::-1]])
    monkeypatch.setattr("meshfl.admin.placement.MIN_THREADED_ROW_COUNT", 1)
    actual = plan_placement(topology, range(7), has_stream_links=True)
    assert list(map(actual.build_specs, range(7))) == list(map(expected.build_specs, range(7)))


def test_single_device_nodes_follow_the_rows_while_indexes_follow_the_mesh():
    placement = plan_placement(build_topology(300), range(300))
    specs = [spec for node in range(300) for spec in placement.build_specs(node)]
    assert [spec.device_id for spec in specs] == [f"d{row}" for row in range(300)]
    assert placement.get_nodes([spec.index for spec in specs]).tolist() == list(range(300))
    assert np.mean([spec.index + 1 in spec.neighbors for spec in specs]) > 0.85


@pytest.mark.parametrize("has_positions", [True, False])
def test_regions_are_compact_and_consecutive_indexes_are_neighbors(has_positions):
    placement = plan_placement(build_topology(10_000, has_positions=has_positions), range(50))
    peers = [placement.get_peer_nodes(node) for node in range(50)]
    assert all(node in peers[peer] for node in range(50) for peer in peers[node])
    assert np.mean([len(nodes) for nodes in peers]) < 7
    assert np.mean([i + 1 in placement.get_neighbors(i) for i in range(9_999)]) > 0.85


def test_first_ranks_are_the_center_then_one_device_of_each_other_domain():
    domains = [0, 0, 1, 1, 2, 3]
    placement = plan_placement(build_topology(1_000), domains)
    targets = placement.neighbor_indexes
    graph = csr_array((np.ones(len(targets)), targets, placement.neighbor_offsets))
    eccentricities = shortest_path(graph, unweighted=True).max(axis=1)
    order = np.argsort(placement.election_ranks)
    assert sorted(placement.election_ranks) == list(range(1_000))
    assert eccentricities[order[0]] == eccentricities.min()
    assert {domains[node] for node in placement.get_nodes(order[:4])} == {0, 1, 2, 3}


@pytest.mark.parametrize(
    ("links", "center"), [([], None), ([(0, 1), (1, 0), (2, 2), (3, 4), (4, 5)], "e")]
)
def test_disconnected_mesh_is_centered_on_its_largest_component(links, center):
    topology = SimpleNamespace(device_ids="abcdefg", positions=None, links=np.array(links, int))
    placement = plan_placement(topology, range(7))
    assert sorted(placement.device_ids) == list("abcdefg")
    assert len(placement.neighbor_indexes) == (6 if links else 0)
    assert center in (None, placement.device_ids[placement.election_ranks.argmin()])


@pytest.mark.parametrize("node_count", [0, 31])
def test_node_count_must_fit_the_fleet(node_count):
    with pytest.raises(InputError, match="between 1 and 30 nodes"):
        plan_placement(build_topology(30), range(node_count))


def test_uplinks_are_acyclic_and_the_first_ones_form_a_shallow_balanced_tree():
    placement = plan_placement(build_topology(3_000), range(4))
    specs = [spec for node in range(4) for spec in placement.build_specs(node)]
    assert [spec.election_rank for spec in specs if not spec.uplinks] == [0]
    assert all(set(spec.uplinks) <= set(spec.neighbors) for spec in specs)

    def build_graph(get_targets):
        pairs = np.array([(target, spec.index) for spec in specs for target in get_targets(spec)])
        return csr_array((np.ones(len(pairs)), pairs.T.astype(np.int32)), shape=(3_000, 3_000))

    uplink_graph = build_graph(lambda spec: spec.uplinks)
    assert connected_components(uplink_graph, connection="strong")[0] == 3_000
    center = placement.election_ranks.argmin()
    hops = shortest_path(build_graph(lambda spec: spec.neighbors), indices=center)
    depths = shortest_path(build_graph(lambda spec: spec.uplinks[:1]), indices=center)
    assert depths.max() <= 1.3 * hops.max()
    assert np.percentile(np.bincount([s.uplinks[0] for s in specs if s.uplinks]), 99.9) <= 6


def test_a_spec_without_uplinks_decodes():
    spec = msgpack.decode(msgpack.encode([3, "d3", [1, 2], 7]), type=DeviceSpec)
    assert spec == DeviceSpec(3, "d3", (1, 2), 7, uplinks=None)
