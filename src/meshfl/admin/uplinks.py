"""Plans a shallow, load-balanced spanning tree, and each device's backup parents in it.

The result is only a hint: it spares devices from contacting all neighbors to find a good tree.
A breadth-first search divides the mesh into levels. Parents are then assigned from the last level
to the first, so that the size of a subtree is known when its parent is chosen.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Integers = NDArray[np.integer[Any]]
Floats = NDArray[np.float64]

# The planned parent and its backups. All 4 are absent for 1% of the devices if 30% of the fleet is.
UPLINK_COUNT = 4
NO_UPLINK = -1
# A child costs its parent CHILD_LOAD, plus 1 per cluster of its subtree. The clusters are unknown
# here, so a subtree is assumed to gain one per doubling of its size, up to ASSUMED_CLUSTER_COUNT.
CHILD_LOAD = 2
ASSUMED_CLUSTER_COUNT = 8
# Two children with all clusters. More raises the busiest device's bytes; less deepens the tree.
MAX_LOAD = 2 * (CHILD_LOAD + ASSUMED_CLUSTER_COUNT)
# A level has at most this many times the devices of the previous one, which can then be their
# parents. It binds only near the center, where every subtree is large.
MAX_LEVEL_GROWTH = 2
# Penalties of a parent, in hops. A link between nodes is slower than one inside a node.
OTHER_NODE_PENALTY = 0.5
# A random penalty per parent makes children agree on few relays, which leaves more leaves.
MAX_RANDOM_PENALTY = 0.25


def plan_uplinks(
    neighbor_offsets: Integers, neighbor_indexes: Integers, center: int, device_nodes: Integers
) -> Integers:
    """Return UPLINK_COUNT neighbors per device, best first and padded with NO_UPLINK.

    Every sequence of uplinks ends at `center`. A device without a path to it gets none.
    """
    planner = _TreePlanner(neighbor_offsets, neighbor_indexes, device_nodes)
    for devices in planner.divide_into_levels(center)[:0:-1]:
        planner.assign_uplinks(devices)
    return planner.uplinks


class _TreePlanner:
    def __init__(self, offsets: Integers, neighbors: Integers, device_nodes: Integers) -> None:
        device_count = len(device_nodes)
        self.uplinks = np.full((device_count, UPLINK_COUNT), NO_UPLINK, np.int32)
        self._offsets = offsets
        self._neighbors = neighbors
        self._device_nodes = device_nodes
        self._random_penalties = MAX_RANDOM_PENALTY * np.random.default_rng(0).random(device_count)
        self._levels = np.full(device_count, -1, np.int32)
        self._sizes = np.ones(device_count, np.int64)
        self._loads = np.zeros(device_count)
        # Hops inside a device's own level on its way to a lower one.
        self._detours = np.zeros(device_count)

    def divide_into_levels(self, center: int) -> list[Integers]:
        levels: list[Integers] = []
        frontier, max_count = np.array([center]), 1
        while len(frontier):
            count = min(len(frontier), max_count)
            # Indexes follow a space-filling curve, so evenly spaced ones are spread out.
            devices = frontier[(2 * np.arange(count) + 1) * len(frontier) // (2 * count)]
            self._levels[devices] = len(levels)
            levels.append(devices)
            reached = np.concatenate([frontier, self._list_links(devices)[1]])
            # `np.unique` takes several times as long.
            reached = np.sort(reached[self._levels[reached] < 0])
            frontier = reached[np.diff(reached, prepend=-1) > 0]
            max_count = max(max_count, MAX_LEVEL_GROWTH * count)
        return levels

    def assign_uplinks(self, devices: Integers) -> None:
        level, parents = self._levels[devices[0]], self.uplinks[:, 0]
        sources, targets = self._list_links(devices)
        inward = np.flatnonzero(self._levels[targets] == level - 1)
        sources, targets = sources[inward], targets[inward]
        penalties = self._compute_penalties(sources, targets)
        batches = []
        links = np.arange(len(sources))
        while len(links := links[self._compute_excess(sources[links], targets[links]) <= 0]):
            chosen = links[find_minima(sources[links], penalties[links])]
            batches.append(self._accept_children(sources[chosen], targets[chosen]))
            links = links[parents[sources[links]] == NO_UPLINK]
        while len(unassigned := devices[parents[devices] == NO_UPLINK]):
            batches.append(self._assign_detours(unassigned, level))
        for children in reversed(batches):
            np.add.at(self._sizes, parents[children], self._sizes[children])
        self._add_backups(sources, targets, penalties)
        self._add_lateral_backups(devices[self.uplinks[devices, -1] == NO_UPLINK], level)

    def _add_lateral_backups(self, devices: Integers, level: int) -> None:
        """Add neighbors outside the previous level that precede in (level, detour, index)."""
        if len(devices):
            sources, targets = self._list_links(devices)
            steps = level - self._levels[targets]
            gains = self._detours[sources] - self._detours[targets] + (targets < sources) / 2
            links = np.flatnonzero((steps > 1) | ((steps == 0) & (gains > 0)))
            self._add_backups(sources[links], targets[links], -gains[links] - steps[links])

    def _add_backups(self, sources: Integers, targets: Integers, penalties: Floats) -> None:
        penalties = penalties + self._loads[targets] / MAX_LOAD
        is_unused = targets != self.uplinks[sources, 0]
        for column in range(1, UPLINK_COUNT):
            links = np.flatnonzero(is_unused & (self.uplinks[sources, column] == NO_UPLINK))
            if len(links):
                best = links[find_minima(sources[links], penalties[links])]
                self.uplinks[sources[best], column] = targets[best]
                is_unused[best] = False

    def _assign_detours(self, devices: Integers, level: int) -> Integers:
        """Give a parent to some of `devices`, for which the previous level has no capacity."""
        parents = self.uplinks[:, 0]
        sources, targets = self._list_links(devices)
        steps = level - self._levels[targets]
        is_attached = (steps > 0) | ((steps == 0) & (parents[targets] != NO_UPLINK))
        # Levels before the previous one need their capacity for larger subtrees.
        excess = self._compute_excess(sources, targets) + MAX_LOAD * (steps > 1)
        links = np.flatnonzero(is_attached & (excess <= max(0, excess[is_attached].min())))
        sources, targets = sources[links], targets[links]
        detours = np.where(steps[links] == 0, 1 + self._detours[targets], 0)
        best = find_minima(sources, detours + self._compute_penalties(sources, targets))
        self._detours[sources[best]] = detours[best]
        return self._accept_children(sources[best], targets[best])

    def _accept_children(self, children: Integers, parents: Integers) -> Integers:
        """Each parent accepts its largest child, and others up to MAX_LOAD. Return those."""
        order = np.lexsort((-self._sizes[children], parents))
        children, parents = children[order], parents[order]
        weights = self._compute_weights(children)
        starts = np.searchsorted(parents, parents)
        preceding = weights.cumsum() - weights
        loads = self._loads[parents] + preceding - preceding[starts] + weights
        is_accepted = loads <= MAX_LOAD
        is_accepted[starts] = True
        accepted: Integers = children[is_accepted]
        self.uplinks[accepted, 0] = parents[is_accepted]
        np.add.at(self._loads, parents[is_accepted], weights[is_accepted])
        return accepted

    def _list_links(self, devices: Integers) -> tuple[Integers, Integers]:
        stops = self._offsets[devices + 1]
        degrees = stops - self._offsets[devices]
        ends = degrees.cumsum()
        links = np.arange(ends[-1]) + np.repeat(stops - ends, degrees)
        return np.repeat(devices, degrees), self._neighbors[links].astype(np.intp)

    def _compute_penalties(self, children: Integers, parents: Integers) -> Floats:
        is_remote = self._device_nodes[children] != self._device_nodes[parents]
        penalties: Floats = self._random_penalties[parents] + OTHER_NODE_PENALTY * is_remote
        return penalties

    def _compute_weights(self, children: Integers) -> Floats:
        cluster_counts: Floats = 1 + np.log2(self._sizes[children])
        return CHILD_LOAD + np.minimum(cluster_counts, ASSUMED_CLUSTER_COUNT)

    def _compute_excess(self, children: Integers, parents: Integers) -> Floats:
        return self._loads[parents] + self._compute_weights(children) - MAX_LOAD


def find_minima(groups: Integers, values: Floats) -> Integers:
    """Return the index of the first least value in each run of equal `groups`."""
    bounds = np.concatenate([[True], groups[1:] != groups[:-1], [True]]).nonzero()[0]
    starts = bounds[:-1]
    least_values = np.minimum.reduceat(values, starts).repeat(bounds[1:] - starts)
    minima: Integers = (values == least_values).nonzero()[0]
    return minima[np.searchsorted(minima, starts)]
