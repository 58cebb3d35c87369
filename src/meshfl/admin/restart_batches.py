"""Chooses nodes that can be down together without cutting the mesh or costing a quorum.

A node that is some device's only route cuts it off whenever it restarts. Such devices count as
part of that node. A node that breaks a quorum by itself gets a batch of its own.
"""

from typing import NamedTuple

import numpy as np

from meshfl.admin.mesh_graph import Mask, MeshGraph, find_separated_devices
from meshfl.admin.placement import Integers
from meshfl.consensus.boots import FIELD_NAMED_NODE_COUNT
from meshfl.consensus.majority import count_required_members
from meshfl.consensus.quorum import count_required_voters

# Of all devices. A batch takes about two round intervals, so a fleet takes 6 hours at 15 minutes.
MAX_BATCH_FRACTION = 0.1
# A batch takes this share of the devices that a quorum can spare, and leaves the rest to failures.
MARGIN_FRACTION = 0.5


class Batch(NamedTuple):
    nodes: Integers
    separated_device_count: int
    keeps_quorums: bool


class BatchPlanner:
    def __init__(self, graph: MeshGraph) -> None:
        self._graph = graph
        # A fixed random order spreads each batch over the mesh and over the clusters.
        self._node_ranks = np.random.default_rng(0).permutation(int(graph.device_nodes.max()) + 1)

    def select_batch(
        self,
        pending_nodes: Integers,
        device_clusters: Integers,
        member_counts: Integers,
        is_down: Mask,
    ) -> Batch:
        """Return at least one of `pending_nodes`.

        `device_clusters` indexes `member_counts`, and is -1 for a device in no cluster. `is_down`
        marks the devices that are absent already.
        """
        device_nodes = self._graph.device_nodes
        is_down = is_down | (device_nodes < 0)
        voter_count = int(np.count_nonzero(device_nodes >= 0))
        # The running devices of each node that is unnamed on any transport.
        sizes = np.bincount(device_nodes[~is_down])[FIELD_NAMED_NODE_COUNT:]
        fleet_count = count_required_voters(voter_count, sizes.sum(), sizes.max(initial=0))
        required_counts = [*map(count_required_members, member_counts), fleet_count]

        def count_devices(owners: Integers) -> Integers:
            """Return [node, quorum]: the running devices that are absent while the node is."""
            counts = np.zeros((len(self._node_ranks), len(required_counts)), np.int64)
            np.add.at(counts, (owners[~is_down], device_clusters[~is_down]), 1)
            counts[:, -1] = counts.sum(axis=1)
            return counts

        counts = count_devices(device_nodes)
        margins = counts.sum(axis=0) - required_counts
        # A cluster without a quorum has none to lose.
        margins[:-1][margins[:-1] < 0] = voter_count
        limits = np.ceil(MARGIN_FRACTION * margins).astype(np.int64)
        limits[-1] = min(limits[-1], MAX_BATCH_FRACTION * voter_count)
        nodes = pending_nodes[np.argsort(self._node_ranks[pending_nodes])]
        nodes, owners = self._avoid_cuts(_apply_limits(nodes, counts, limits), is_down)
        counts = count_devices(owners)
        nodes = _apply_limits(nodes, counts, limits)
        separated_count = np.count_nonzero(np.isin(owners, nodes) & (owners != device_nodes))
        return Batch(
            nodes, int(separated_count), bool((counts[nodes].sum(axis=0) <= margins).all())
        )

    def _avoid_cuts(self, nodes: Integers, is_down: Mask) -> tuple[Integers, Integers]:
        """Drop nodes until each separated component borders on one node only.

        Also return, by device, the node whose restart takes it away.
        """
        graph, ranks = self._graph, self._node_ranks
        before = graph.label_components(is_down)
        while True:
            is_restarted = np.isin(graph.device_nodes, nodes) & ~is_down
            after = graph.label_components(is_restarted | is_down)
            is_separated = find_separated_devices(before, after, is_restarted | is_down)
            running, restarted = _find_connecting_links(graph, is_restarted, is_down, after)
            components = after[running[is_separated[running]]]
            border_nodes = graph.device_nodes[restarted[is_separated[running]]]
            first_ranks = np.full(len(after), len(ranks))
            np.minimum.at(first_ranks, components, ranks[border_nodes])
            dropped_nodes = border_nodes[ranks[border_nodes] > first_ranks[components]]
            if not len(dropped_nodes):
                component_nodes = np.zeros(len(after), np.int64)
                component_nodes[components] = border_nodes
                return nodes, np.where(is_separated, component_nodes[after], graph.device_nodes)
            nodes = nodes[~np.isin(nodes, dropped_nodes)]


def _find_connecting_links(
    graph: MeshGraph, is_restarted: Mask, is_down: Mask, components: Integers
) -> tuple[Integers, Integers]:
    """Return the running and the restarted ends of the links that lead to another component."""
    links = graph.links[is_restarted[graph.links[:, 0]] != is_restarted[graph.links[:, 1]]]
    links = links[~is_down[links].any(axis=1)]
    running, restarted = np.where(is_restarted[links[:, :1]], links[:, ::-1], links).T
    groups = graph.label_components(~is_restarted)[restarted]
    any_components = np.zeros_like(components)
    any_components[groups] = components[running]
    is_connecting = np.isin(groups, groups[any_components[groups] != components[running]])
    return running[is_connecting], restarted[is_connecting]


def _apply_limits(nodes: Integers, counts: Integers, limits: Integers) -> Integers:
    """Keep the leading nodes of each quorum, or else the lowest-numbered node alone."""
    candidates = nodes[(counts[nodes] <= limits).all(axis=1)]
    costs = counts[candidates]
    fitting: Integers = candidates[((costs.cumsum(axis=0) <= limits) | (costs == 0)).all(axis=1)]
    return fitting if len(fitting) else np.sort(nodes)[:1]
