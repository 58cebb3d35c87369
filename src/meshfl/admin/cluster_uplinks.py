"""Plans the trees that carry the clusters' sums, so that they share few relays.

Like the uplinks of the shared tree, the result is only a hint. Each tree is a shortest-path tree
around its own *hub*, in which a relay costs more the more the earlier trees load it. The hubs lie
near the center, in different branches of the shared tree. The clusters are unknown here, so every
tree spans all devices.
"""

import numpy as np

from meshfl.admin.uplinks import NO_UPLINK, Floats, Integers, find_minima
from meshfl.protocol.settings import CLUSTER_TREE_COUNT, CLUSTER_UPLINK_COUNT

# Each device is assumed to be a member with this probability.
MEMBER_SHARE = 0.1
# The unit of load is what one child with members costs: a model, a request and acknowledgments.
# These are the loads of sending a sum, of one more link, and of the requests to a shared child.
SUM_LOAD = 1.5
LINK_LOAD = 0.7
SHARED_CHILD_LOAD = 2.0
# A relay with this load costs as much as a further hop. Less gives longer paths with fewer
# crossings.
HOP_LOAD = 16.0
# In hops. A link that another tree uses needs no handshake, and its messages share packets.
NEW_LINK_PENALTY = 0.3
# Hubs lie up to this many hops down their branches, which spreads their children.
HUB_DISTANCE = 6
# Relays above this quantile of the load give up one child in each pass.
BUSY_QUANTILE = 0.99
SWAP_PASS_COUNT = 6


def plan_cluster_uplinks(offsets: Integers, neighbors: Integers, parents: Integers) -> Integers:
    """Return a parent and its backups for each device and tree, or NO_UPLINK.

    `parents` describes the shared tree. In each tree, every sequence of uplinks ends at its hub.
    """
    from scipy.sparse import csr_array
    from scipy.sparse.csgraph import dijkstra

    device_count = len(parents)
    uplinks = np.full((device_count, CLUSTER_TREE_COUNT, CLUSTER_UPLINK_COUNT), NO_UPLINK, np.int32)
    sources = np.repeat(np.arange(device_count), np.diff(offsets))
    loads = SHARED_CHILD_LOAD * _sum_children(parents, 1 + _compute_shares(parents))
    # For each link, the probability that no earlier tree uses it.
    unused_shares = 1.0 - ((parents[sources] == neighbors) | (parents[neighbors] == sources))
    for tree_index, hub in enumerate(_choose_hubs(parents)):
        relay_costs, link_costs = 1 + (loads / HOP_LOAD) ** 3, NEW_LINK_PENALTY * unused_shares
        shape = device_count, device_count
        graph = csr_array((relay_costs[sources] + link_costs, neighbors, offsets), shape)
        distances, predecessors = dijkstra(graph, indices=hub, return_predecessors=True)
        parents, *backup_columns = uplinks[:, tree_index].T
        parents[:] = np.maximum(predecessors, NO_UPLINK)
        is_backup = (distances[neighbors] < distances[sources]) & (neighbors != parents[sources])
        costs = (distances + relay_costs)[neighbors] + link_costs
        for backups in backup_columns:
            if len(links := np.flatnonzero(is_backup)):
                best = links[find_minima(sources[links], costs[links])]
                backups[sources[best]], is_backup[best] = neighbors[best], False
        _rebalance_relays(parents, backup_columns[0], loads)
        shares = _compute_shares(parents)
        used_shares = shares[sources] * (parents[sources] == neighbors)
        used_shares += shares[neighbors] * (parents[neighbors] == sources)
        loads += _compute_loads(parents, shares)
        loads += LINK_LOAD * np.bincount(sources, used_shares * unused_shares, device_count)
        unused_shares *= 1 - used_shares
    return uplinks


def _rebalance_relays(parents: Integers, backups: Integers, other_loads: Floats) -> None:
    """Swap parent and backup where that balances their loads. Shortest paths ignore fan-out."""
    for _ in range(SWAP_PASS_COUNT):
        shares = _compute_shares(parents)
        loads = other_loads + _compute_loads(parents, shares)
        added_loads = shares * (1 + SUM_LOAD * (1 - shares[backups]))
        gains = loads[parents] - loads[backups] - added_loads
        is_busy = loads[parents] > np.quantile(loads, BUSY_QUANTILE)
        movers = np.flatnonzero((backups != NO_UPLINK) & is_busy & (gains > 0))
        movers = movers[np.argsort(-(gains * shares)[movers], kind="stable")]
        movers = movers[np.unique(parents[movers], return_index=True)[1]]
        parents[movers], backups[movers] = backups[movers], parents[movers]


def _compute_shares(parents: Integers) -> Floats:
    """Return the probability that each device's subtree has a member."""
    return 1 - (1 - MEMBER_SHARE) ** _count_descendants(parents)


def _compute_loads(parents: Integers, shares: Floats) -> Floats:
    return SUM_LOAD * shares + _sum_children(parents, shares)


def _sum_children(parents: Integers, values: Floats) -> Floats:
    return np.bincount(parents - NO_UPLINK, values, len(parents) + 1)[1:].astype(np.float64)


def _count_descendants(parents: Integers) -> Floats:
    """Return the size of each device's subtree. Each step doubles the depth that is counted."""
    sizes, ancestors = np.ones(len(parents)), parents
    while (ancestors != NO_UPLINK).any():
        sizes += _sum_children(ancestors, sizes)
        ancestors = np.where(ancestors == NO_UPLINK, NO_UPLINK, ancestors[ancestors])
    return sizes


def _choose_hubs(parents: Integers) -> list[int]:
    """Descend the shared tree, dividing the hubs among the children by their subtrees' sizes."""
    sizes, hubs = _count_descendants(parents), []
    hub_counts = np.zeros(len(parents))
    for _ in range(CLUSTER_TREE_COUNT):
        hub = int(sizes.argmax())
        for _ in range(CLUSTER_TREE_COUNT.bit_length() - 1 + HUB_DISTANCE):
            if len(children := np.flatnonzero(parents == hub)):
                hub = int(
                    children[(np.sqrt(sizes[children]) / (1 + hub_counts[children])).argmax()]
                )
                hub_counts[hub] += 1
        hubs.append(hub)
    return hubs
