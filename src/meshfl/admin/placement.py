"""Provisioning plan from a topology: indexes, each node's area, election ranks and uplinks."""

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise, repeat
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from meshfl.admin.cluster_uplinks import plan_cluster_uplinks
from meshfl.admin.node_tree import Graph, label_components, restrict_to_node_tree
from meshfl.admin.reliable_links import select_reliable_links
from meshfl.admin.uplinks import NO_UPLINK, plan_uplinks
from meshfl.errors import InputError
from meshfl.protocol.settings import MAX_DEVICE_COUNT, DeviceSpec
from meshfl.readings.link_survey import NO_SURVEY, LinkSurvey

Integers = NDArray[np.integer[Any]]
Coordinates = NDArray[np.floating[Any]]
# Receives the identifiers by device index, and each node's indexes.
RangeListener = Callable[[list[str], list[range]], None]

EMBEDDING_LANDMARK_COUNT = 6
MAX_CENTER_SWEEPS = 12
HILBERT_BITS = 10
# The halves of an area of this many devices are ordered on two threads.
MIN_THREADED_ROW_COUNT = 80_000


class Topology(Protocol):
    """The part of a fleet that placement reads. A row is a position in `device_ids`."""

    @property
    def device_ids(self) -> Sequence[str]: ...

    @property
    def positions(self) -> Coordinates | None: ...

    @property
    def links(self) -> Integers: ...


@dataclass(frozen=True)
class Placement:
    """All per-device sequences are in index order."""

    # Fleet row of each index.
    rows: Integers
    device_ids: list[str]
    device_nodes: Integers
    node_ranges: list[range]
    failure_domains: tuple[int, ...]
    election_ranks: Integers
    # The neighbors of index i are neighbor_indexes[neighbor_offsets[i] : neighbor_offsets[i + 1]].
    neighbor_offsets: Integers
    neighbor_indexes: Integers
    # One row per device; see plan_uplinks.
    uplinks: Integers
    # Likewise; see plan_cluster_uplinks. The rows are empty in a fleet without cluster trees.
    cluster_uplinks: Integers
    # By node, the nodes of other regions that its border links lead to.
    border_nodes: Mapping[int, list[int]] = field(default_factory=dict)
    # By device identifier.
    weather_zones: Mapping[str, str] = field(default_factory=dict)
    is_surveyed: bool = False

    def get_neighbors(self, index: int) -> tuple[int, ...]:
        return tuple(self._get_link_targets(range(index, index + 1)).tolist())

    def build_specs(self, node: int) -> list[DeviceSpec]:
        indexes = self.node_ranges[node]
        ranks, rows = self.election_ranks[indexes].tolist(), self.uplinks[indexes]
        counts = (rows != NO_UPLINK).sum(axis=1).tolist()
        hints = map(np.ndarray.tobytes, self.cluster_uplinks[indexes].astype("<i4"))
        targets = tuple(self._get_link_targets(indexes).tolist())
        offsets = self.neighbor_offsets[indexes.start : indexes.stop + 1]
        bounds = pairwise((offsets - offsets[0]).tolist())
        neighbors = [targets[start:stop] for start, stop in bounds]
        uplinks = [tuple(row[:count]) for row, count in zip(rows.tolist(), counts, strict=True)]
        device_ids = self.device_ids[indexes.start : indexes.stop]
        zones = map(self.weather_zones.get, device_ids, repeat(""))
        columns = indexes, device_ids, neighbors, ranks, uplinks, hints, zones
        return list(map(DeviceSpec, *columns, repeat(self.is_surveyed)))

    def get_nodes(self, indexes: Integers | Sequence[int]) -> Integers:
        """Return the node that hosts each of `indexes`."""
        return self.device_nodes.take(indexes)

    def get_peer_nodes(self, node: int) -> list[int]:
        """Return the other nodes that host a mesh neighbor of one of the node's devices."""
        nodes = self.get_nodes(self._get_link_targets(self.node_ranges[node]))
        return sorted(set(nodes[nodes != node].tolist()))

    def _get_link_targets(self, indexes: range) -> Integers:
        offsets = self.neighbor_offsets
        return self.neighbor_indexes[offsets[indexes.start] : offsets[indexes.stop]]


def plan_placement(
    fleet: Topology,
    failure_domains: Sequence[int],
    *,
    has_cluster_trees: bool = False,
    has_stream_links: bool = False,
    link_survey: LinkSurvey = NO_SURVEY,
    weather_zones: Mapping[str, str] | None = None,
    on_node_ranges: RangeListener | None = None,
) -> Placement:
    """Divide the mesh into one compact area of equal size per entry of `failure_domains`.

    With one device per node, the nodes are the sensors themselves, so node i hosts row i.
    With `has_stream_links`, the uplinks minimize the hops between nodes before those inside them.
    `link_survey` follows `fleet.links`, and affects only the election ranks and the uplinks.
    `on_node_ranges` is called before the tree is planned, which takes most of the time.
    """
    device_count, node_count = len(fleet.device_ids), len(failure_domains)
    if device_count > MAX_DEVICE_COUNT:
        raise InputError(f"the fleet has {device_count} devices; the limit is {MAX_DEVICE_COUNT}")
    if not 1 <= node_count <= device_count:
        raise InputError(
            f"cannot place {device_count} devices on {node_count} nodes; "
            f"use between 1 and {device_count} nodes"
        )
    links = np.asarray(fleet.links).reshape(-1, 2)
    coordinates = fleet.positions
    if coordinates is None or not np.isfinite(coordinates).all() or not coordinates.std(0).any():
        coordinates = _embed_graph(links, device_count)
    boundaries = [device_count * node // node_count for node in range(node_count + 1)]
    cuts = [0, device_count] if node_count == device_count else boundaries
    rows = _order_areas(coordinates, np.arange(device_count), cuts)
    device_ids = list(map(fleet.device_ids.__getitem__, rows.tolist()))
    area_nodes = rows if node_count == device_count else np.arange(node_count)
    areas = [range(start, stop) for start, stop in pairwise(boundaries)]
    node_ranges = [areas[area] for area in np.argsort(area_nodes)]
    if on_node_ranges:
        on_node_ranges(device_ids, node_ranges)
    indexes = np.argsort(rows).astype(np.int32)
    graph = mesh_graph = build_graph(indexes[links], device_count)
    if not link_survey.is_empty:
        reliable_links = select_reliable_links(links, link_survey, device_count)
        graph = build_graph(indexes[reliable_links], device_count)
    device_nodes = np.repeat(area_nodes, np.diff(boundaries))
    election_ranks = _rank_candidates(graph, np.take(failure_domains, device_nodes))
    center = int(election_ranks.argmin())
    tree_graph = graph
    # Cluster trees cross nodes freely, so their fleets would gain little.
    if has_stream_links and not has_cluster_trees and 1 < node_count < device_count:
        tree_graph = restrict_to_node_tree(graph, center, device_nodes)
    uplinks = plan_uplinks(tree_graph.indptr, tree_graph.indices, center, device_nodes)
    cluster_uplinks = uplinks[:, :0]
    if has_cluster_trees:
        cluster_uplinks = plan_cluster_uplinks(graph.indptr, graph.indices, uplinks[:, 0])
    return Placement(
        rows=rows,
        device_ids=device_ids,
        device_nodes=device_nodes,
        node_ranges=node_ranges,
        failure_domains=tuple(failure_domains),
        election_ranks=election_ranks,
        neighbor_offsets=mesh_graph.indptr,
        neighbor_indexes=mesh_graph.indices,
        uplinks=uplinks,
        cluster_uplinks=cluster_uplinks,
        weather_zones=weather_zones or {},
        is_surveyed=not link_survey.is_empty,
    )


def build_graph(links: Integers, device_count: int) -> Graph:
    """Return the symmetric adjacency matrix, without loops or duplicate links."""
    from scipy.sparse import coo_array, csr_array

    if (is_loop := links[:, 0] == links[:, 1]).any():
        links = links[~is_loop]
    sources, targets = (np.concatenate(ends, dtype=np.int32) for ends in (links.T, links.T[::-1]))
    shape = device_count, device_count
    # The conversion sorts each row, and joins duplicates.
    graph = coo_array((np.ones(len(sources), np.bool_), (sources, targets)), shape=shape).tocsr()
    # SciPy's searches copy weights of any other type, but never read these.
    return csr_array((np.broadcast_to(1.0, graph.nnz), graph.indices, graph.indptr), shape=shape)


def measure_hops(graph: Graph, source: int) -> Integers:
    """Return each device's hop distance from `source`, or -1 if it is unreachable."""
    from scipy.sparse.csgraph import breadth_first_order

    order, predecessors = breadth_first_order(graph, source)
    # In breadth-first order, a level ends with the last child of the previous level.
    child_counts = np.bincount(predecessors[predecessors >= 0], minlength=len(predecessors))
    child_ends = 1 + child_counts[order].cumsum()
    level_bounds = [0, 1]
    while level_bounds[-1] < len(order):
        level_bounds.append(child_ends.item(level_bounds[-1] - 1))
    hops = np.full(graph.shape[0], -1)
    hops[order] = np.repeat(np.arange(len(level_bounds) - 1), np.diff(level_bounds))
    return hops


def _embed_graph(links: Integers, device_count: int) -> Coordinates:
    """Return hop distances to mutually distant landmarks, with the components joined in a chain."""
    graph = build_graph(links, device_count)
    representatives = np.unique(label_components(graph), return_index=True)[1]
    if len(representatives) > 1:
        chain = np.column_stack([representatives[:-1], representatives[1:]])
        graph = graph + build_graph(chain, device_count)
    columns = [measure_hops(graph, 0)]
    for _ in range(EMBEDDING_LANDMARK_COUNT):
        columns.append(measure_hops(graph, int(np.min(columns[1:] or columns, axis=0).argmax())))
    return np.column_stack(columns[1:]).astype(np.float64)


def _project_on_principal_axes(coordinates: Coordinates) -> Coordinates:
    centered = coordinates - coordinates.mean(axis=0)
    projected: Coordinates = centered @ np.linalg.eigh(centered.T @ centered)[1][:, :-3:-1]
    return projected


def _order_areas(coordinates: Coordinates, rows: Integers, boundaries: list[int]) -> Integers:
    """Order `rows` by recursive bisection at `boundaries`, then along a curve in each area."""
    points = coordinates.take(rows, axis=0)
    if points.shape[1] > 2:
        points = _project_on_principal_axes(points)
    if len(boundaries) == 2:
        return rows[np.argsort(_compute_hilbert_keys(points), kind="stable")]
    rows = rows[np.argsort(points[:, points.var(axis=0).argmax()], kind="stable")]
    middle = len(boundaries) // 2
    lower_count = boundaries[middle] - boundaries[0]
    halves = np.split(rows, [lower_count]), (boundaries[: middle + 1], boundaries[middle:])
    order_half = partial(_order_areas, coordinates)
    if len(rows) < MIN_THREADED_ROW_COUNT:
        return np.concatenate(list(map(order_half, *halves)))
    with ThreadPoolExecutor(2) as executor:
        return np.concatenate(list(executor.map(order_half, *halves)))


def _compute_hilbert_keys(points: Coordinates) -> Integers:
    """Return each point's position along a Hilbert curve over the points' bounding square."""
    offsets = points - points.min(axis=0)
    x, y = (offsets / (offsets.max() or 1) * (2**HILBERT_BITS - 1)).astype(np.int64).T
    keys = np.zeros(len(points), np.int64)
    for bit in reversed(range(HILBERT_BITS)):
        x_bit, y_bit = x >> bit & 1, y >> bit & 1
        keys = keys << 2 | (3 * x_bit) ^ y_bit
        reflection = -(x_bit & ~y_bit)
        x, y = np.where(y_bit, x, y ^ reflection), np.where(y_bit, y, x ^ reflection)
    return keys


def _order_by_centrality(graph: Graph) -> Integers:
    """Order indexes by a lower bound on eccentricity, the largest component first.

    Each sweep adds the device farthest from the best candidate as a landmark. The candidate is a
    center once its bound equals its eccentricity.
    """
    labels = label_components(graph)
    component_sizes = np.bincount(labels)
    is_detached = labels != component_sizes.argmax()
    bounds = np.where(is_detached, 2 * len(labels) - component_sizes[labels], 0)
    squared_hops = np.zeros(len(labels), np.int64)
    for _ in range(MAX_CENTER_SWEEPS):
        candidates = np.flatnonzero(bounds == bounds.min())
        center = int(candidates[squared_hops[candidates].argmin()])
        center_hops = measure_hops(graph, center)
        if center_hops.max() == bounds[center]:
            break
        landmark_hops = measure_hops(graph, int(center_hops.argmax()))
        bounds = np.maximum(bounds, landmark_hops)
        squared_hops += landmark_hops**2
    return np.lexsort((squared_hops, bounds))


def _rank_candidates(graph: Graph, device_domains: Integers) -> Integers:
    """Rank the most central device of each failure domain first, then the rest by centrality."""
    order = _order_by_centrality(graph)
    leading = np.sort(np.unique(device_domains[order], return_index=True)[1])
    return np.argsort(np.concatenate([order[leading], np.delete(order, leading)]))
