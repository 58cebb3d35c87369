"""Restricts the planned tree to few hops between nodes.

On stream links, a hop between nodes takes about 100 times as long as one inside a node. A *region*
is a connected set of one node's devices. The regions form a shortest-path tree, and the planned
tree of the devices enters each region only from its parent, at a few adjacent *entries*.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from meshfl.admin.uplinks import Integers

# A scipy.sparse.csr_array. SciPy is imported on first use.
Graph = Any

# A hop between regions with n links counts as 1 + WEAK_LINK_COUNT / n hops, since churn often
# separates regions that touch at a corner.
WEAK_LINK_COUNT = 4


def label_components(graph: Graph) -> Integers:
    from scipy.sparse.csgraph import connected_components

    # Strong components need no transpose, and equal the weak ones in a symmetric graph.
    labels: Integers = connected_components(graph, connection="strong")[1]
    return labels


def restrict_to_node_tree(graph: Graph, center: int, device_nodes: Integers) -> Graph:
    """Return the links of `graph` inside regions, and between entries and parent regions."""
    from scipy.sparse import csr_array
    from scipy.sparse.csgraph import dijkstra

    is_kept = np.repeat(device_nodes, np.diff(graph.indptr)) == device_nodes[graph.indices]
    remote_links = np.flatnonzero(~is_kept)
    regions = label_components(_remove_links(graph, remote_links))
    devices = np.searchsorted(graph.indptr, remote_links, "right") - 1
    sources, targets = regions[devices], regions[graph.indices[remote_links]]
    costs = csr_array((np.ones(len(sources)), (sources, targets)), shape=(regions.max() + 1,) * 2)
    costs.data = 1 + WEAK_LINK_COUNT / costs.data
    parents = dijkstra(costs, indices=regions[center], return_predecessors=True)[1]
    is_uplink = parents[sources] == targets
    is_entry = _choose_entries(graph, regions, devices[is_uplink])
    is_downlink = (parents[targets] == sources) & is_entry[graph.indices[remote_links]]
    return _remove_links(graph, remote_links[~(is_uplink & is_entry[devices] | is_downlink)])


def _choose_entries(graph: Graph, regions: Integers, uplink_sources: Integers) -> NDArray[np.bool_]:
    """Mark each region's device with the most links to the parent region, and its neighbors.

    More entries put more devices on a wave's way through the parent. A single one would leave its
    children without a backup uplink.
    """
    order = np.lexsort((-np.bincount(uplink_sources)[uplink_sources], regions[uplink_sources]))
    devices = uplink_sources[order]
    devices = devices[np.unique(regions[devices], return_index=True)[1]]
    is_entry = np.zeros(len(regions), bool)
    is_entry[devices] = is_entry[graph[devices].indices] = True
    return is_entry


def _remove_links(graph: Graph, links: Integers) -> Graph:
    """`links` are ascending indexes into `graph.indices`."""
    offsets = graph.indptr - np.searchsorted(links, graph.indptr).astype(graph.indptr.dtype)
    targets = np.delete(graph.indices, links)
    return type(graph)((graph.data[: len(targets)], targets, offsets), shape=graph.shape)
