"""Places the regions of a mesh on nodes. A node serves one region.

Node numbers are those of the whole fleet, and device indexes start at 0 in each region. For
example, two regions of 100 devices on 4 nodes put the indexes 0 to 49 on both node 0 and node 2.
"""

import heapq
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from meshfl.admin.placement import Integers, Placement, plan_placement
from meshfl.admin.region_division import MeshDivision, RegionMesh
from meshfl.admin.uplinks import NO_UPLINK
from meshfl.admin.worker_processes import map_in_workers
from meshfl.errors import InputError
from meshfl.node.changes import format_node_name
from meshfl.protocol.borders import BorderLink
from meshfl.protocol.records import HOLDER_COUNT, build_epoch
from meshfl.protocol.regions import ONLY_REGION, Region

# Receives a region's identifiers by device index, and the indexes of each of its nodes.
NodeListener = Callable[[list[str], dict[int, range]], None]


@dataclass(frozen=True)
class PlacedRegion:
    region: Region
    mesh: RegionMesh
    # Ascending.
    nodes: list[int]
    # Its `node_ranges` and `failure_domains` cover the nodes of all regions.
    placement: Placement
    # Sorted rows of node, device, foreign region number, foreign device and foreign node.
    borders: Integers

    def list_border_links(self, node: int) -> list[BorderLink]:
        start, stop = (bisect_left(self.borders[:, 0], bound) for bound in (node, node + 1))
        rows, names = self.borders[start:stop, 1:].tolist(), self.region.names
        return [
            BorderLink(device, names[region], foreign_device, format_node_name(foreign_node))
            for device, region, foreign_device, foreign_node in rows
        ]

    def encode_first_roster(self, first_rows: Integers | None = None) -> bytes | None:
        """Return None for all devices. `first_rows` default to the region's connected part."""
        rows = self.mesh.connected_rows if first_rows is None else first_rows
        if len(rows) == len(self.placement.rows):
            return None
        return build_epoch(0, self.placement.rows.argsort()[rows].tolist()).encoded_roster


def place_regions(
    division: MeshDivision,
    failure_domains: Sequence[int],
    *,
    on_nodes: NodeListener | None = None,
    weather_zones: Mapping[str, str] | None = None,
    place_mesh: Callable[..., Placement] = plan_placement,
    **options: Any,
) -> list[PlacedRegion]:
    """`failure_domains` has an entry per node. `options` are those of `plan_placement`."""
    meshes, placements = division.regions, []
    region_nodes = _allocate_nodes(meshes, failure_domains)
    node_ranges, all_domains = [range(0)] * len(failure_domains), tuple(failure_domains)
    # Of several regions, each is reported after its placement, which a worker process may plan.
    early_listener, late_listener = (on_nodes, None) if len(meshes) == 1 else (None, on_nodes)

    def place_region(number: int) -> Placement:
        mesh, nodes = meshes[number], region_nodes[number]
        return place_mesh(
            mesh,
            [failure_domains[node] for node in nodes],
            link_survey=mesh.link_survey,
            on_node_ranges=early_listener and partial(_report_nodes, early_listener, nodes),
            **options,
        )

    with map_in_workers(place_region, len(meshes), len(division.mesh.device_ids)) as results:
        region_placements = list(results)
    for placement, nodes in zip(region_placements, region_nodes, strict=True):
        if late_listener:
            _report_nodes(late_listener, nodes, placement.device_ids, placement.node_ranges)
        for node, indexes in zip(nodes, placement.node_ranges, strict=True):
            node_ranges[node] = indexes
        device_nodes = np.take(nodes, placement.device_nodes)
        placements.append(
            replace(
                placement,
                device_nodes=device_nodes,
                node_ranges=node_ranges,
                failure_domains=all_domains,
                weather_zones=weather_zones or placement.weather_zones,
            )
        )
    names = tuple(mesh.name for mesh in meshes)
    regions = [Region(m.name, names, len(m.device_ids)) if m.name else ONLY_REGION for m in meshes]
    borders = _list_borders(division, placements)
    border_nodes: dict[int, list[int]] = {}
    for node, foreign_node in np.unique(np.concatenate(borders)[:, [0, 4]], axis=0).tolist():
        border_nodes.setdefault(node, []).append(foreign_node)
    placements = [replace(placement, border_nodes=border_nodes) for placement in placements]
    return list(map(PlacedRegion, regions, meshes, region_nodes, placements, borders))


def join_placements(regions: Sequence[PlacedRegion]) -> Placement:
    """Return all regions as one mesh without border links, their indexes one after another."""
    placements = [region.placement for region in regions]
    if len(placements) == 1:
        return placements[0]
    starts = [0, *accumulate(len(placement.rows) for placement in placements)]
    link_starts = [0, *accumulate(len(placement.neighbor_indexes) for placement in placements)]
    node_ranges = placements[0].node_ranges.copy()
    for region, start in zip(regions, starts, strict=False):
        for node in region.nodes:
            indexes = node_ranges[node]
            node_ranges[node] = range(start + indexes.start, start + indexes.stop)

    def join_indexes(name: str) -> Integers:
        arrays = (getattr(placement, name) for placement in placements)
        pairs = zip(arrays, starts, strict=False)
        return np.concatenate([np.where(a == NO_UPLINK, a, a + start) for a, start in pairs])

    pairs = zip(placements, link_starts, strict=False)
    offsets = [placement.neighbor_offsets[1:] + start for placement, start in pairs]
    return Placement(
        rows=np.concatenate([region.mesh.fleet_rows[region.placement.rows] for region in regions]),
        device_ids=[device_id for placement in placements for device_id in placement.device_ids],
        device_nodes=np.concatenate([placement.device_nodes for placement in placements]),
        node_ranges=node_ranges,
        failure_domains=placements[0].failure_domains,
        election_ranks=join_indexes("election_ranks"),
        neighbor_offsets=np.concatenate([[0], *offsets]),
        neighbor_indexes=join_indexes("neighbor_indexes"),
        uplinks=join_indexes("uplinks"),
        cluster_uplinks=join_indexes("cluster_uplinks"),
        border_nodes=placements[0].border_nodes,
        is_surveyed=placements[0].is_surveyed,
    )


def list_region_shapes(division: MeshDivision, node_count: int) -> list[tuple[int, int]]:
    """Return the numbers of each region's devices and nodes."""
    pairs = zip(division.regions, _allocate_nodes(division.regions, range(node_count)), strict=True)
    return [(len(mesh.device_ids), len(nodes)) for mesh, nodes in pairs]


def _report_nodes(
    on_nodes: NodeListener, nodes: list[int], device_ids: list[str], node_ranges: list[range]
) -> None:
    on_nodes(device_ids, dict(zip(nodes, node_ranges, strict=True)))


def _allocate_nodes(meshes: list[RegionMesh], failure_domains: Sequence[int]) -> list[list[int]]:
    """Return each region's nodes, which span as many failure domains as possible."""
    sizes, node_count = [len(mesh.device_ids) for mesh in meshes], len(failure_domains)
    if len(meshes) == 1:
        return [list(range(node_count))]
    if node_count == sum(sizes):
        return [mesh.fleet_rows.tolist() for mesh in meshes]
    if not len(meshes) <= node_count < sum(sizes):
        raise InputError(
            f"cannot place {sum(sizes)} devices in {len(meshes)} regions on {node_count} nodes, "
            f"because a node serves one region; use between {len(meshes)} and {sum(sizes)} nodes"
        )
    counts = [0] * len(meshes)
    # Each region first gets a node per holder. Then the most loaded nodes are relieved.
    queue = [(0, -float(size), region) for region, size in enumerate(sizes)]
    heapq.heapify(queue)
    for _ in range(node_count):
        region = queue[0][2]
        count = counts[region] = counts[region] + 1
        heapq.heapreplace(queue, (min(count, HOLDER_COUNT), -sizes[region] / count, region))
    domain_counts: Counter[int] = Counter()
    ranks = []
    for domain in failure_domains:
        ranks.append(domain_counts[domain])
        domain_counts[domain] += 1
    order = sorted(range(node_count), key=ranks.__getitem__)
    return [sorted(order[start:stop]) for start, stop in pairwise([0, *accumulate(counts)])]


def _list_borders(division: MeshDivision, placements: list[Placement]) -> list[Integers]:
    """Return each region's PlacedRegion.borders."""
    row_count = sum(len(placement.rows) for placement in placements)
    regions, indexes, nodes = np.empty((3, row_count), np.int32)
    for number, (mesh, placement) in enumerate(zip(division.regions, placements, strict=True)):
        rows = mesh.fleet_rows[placement.rows]
        regions[rows], indexes[rows], nodes[rows] = number, range(len(rows)), placement.device_nodes
    own, foreign = np.concatenate([division.border_links, division.border_links[:, ::-1]]).T
    columns = nodes[own], indexes[own], regions[foreign], indexes[foreign], nodes[foreign]
    order = np.lexsort((*columns[3::-1], regions[own]))
    bounds = regions[own[order]].searchsorted(np.arange(1, len(placements)))
    return np.split(np.column_stack(columns)[order], bounds)
