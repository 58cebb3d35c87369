"""Divides a mesh into regions. Each has one connected part that can save a version.

By default, a region is an island of links.csv, so a connected mesh stays one region. An island
that is too small to save a version has no roster of its own: it belongs to the nearest region,
which admits it once a link connects them. For example, islands of 900, 100 and 2 devices become
the regions "r1" and "r2", of which the nearer also holds the 2 devices.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import chain
from typing import Protocol

import numpy as np

from meshfl.admin.node_tree import Graph
from meshfl.admin.node_tree import label_components as label_graph_components
from meshfl.admin.placement import Coordinates, Integers, Topology, build_graph, measure_hops
from meshfl.admin.reliable_links import select_reliable_links
from meshfl.admin.worker_processes import map_in_workers
from meshfl.errors import InputError
from meshfl.protocol.records import HOLDER_COUNT
from meshfl.readings.components import Mask, group_rows, label_components, split_links
from meshfl.readings.link_survey import LinkSurvey

NO_LINKS = np.empty((0, 2), np.int64)


class SurveyedTopology(Topology, Protocol):
    @property
    def link_survey(self) -> LinkSurvey: ...


@dataclass(frozen=True)
class RegionMesh:
    """Implements SurveyedTopology for one region, whose rows start at 0."""

    # Empty for the only region of a fleet.
    name: str
    # The fleet's row of each row, ascending.
    fleet_rows: Integers
    device_ids: Sequence[str]
    positions: Coordinates | None
    links: Integers
    link_survey: LinkSurvey
    # The rows of the largest connected part.
    connected_rows: Integers


@dataclass(frozen=True)
class MeshDivision:
    mesh: SurveyedTopology
    regions: list[RegionMesh]
    # Pairs of fleet rows in different regions.
    border_links: Integers


def divide_mesh(
    fleet: SurveyedTopology,
    region_size: int | None = None,
    declared_names: Sequence[str] | None = None,
) -> MeshDivision:
    """`declared_names` is the column `region`. `region_size` divides those regions further."""
    if region_size is not None and region_size < HOLDER_COUNT:
        raise InputError(f"got region_size={region_size}, expected at least {HOLDER_COUNT}")
    device_count, links = len(fleet.device_ids), np.asarray(fleet.links).reshape(-1, 2)
    islands = label_components(device_count, links)
    is_attached = np.bincount(islands)[islands] >= HOLDER_COUNT
    if declared_names is None:
        parts = [("", rows) for rows in group_rows(islands, is_attached)]
        parts.sort(key=lambda part: -len(part[1]))
    else:
        parts = _group_declared_rows(fleet, links, declared_names, is_attached)
    if region_size is not None:
        parts = _subdivide_parts(fleet, links, parts, region_size)
    if len(parts) < 2:
        connected_rows = np.flatnonzero(islands == np.bincount(islands).argmax())
        topology = fleet.device_ids, fleet.positions, links, fleet.link_survey
        region = RegionMesh("", np.arange(device_count), *topology, connected_rows)
        return MeshDivision(fleet, [region], NO_LINKS)
    names = [name or f"r{number}" for number, (name, _) in enumerate(parts, 1)]
    _check_distinct_names(names)
    row_regions = np.zeros(device_count, np.min_scalar_type(len(parts)))
    for number, (_, rows) in enumerate(parts):
        row_regions[rows] = number
    if not is_attached.all():
        _assign_small_islands(fleet.positions, islands, is_attached, row_regions, declared_names)
    return _build_division(fleet, links, names, row_regions, is_attached)


def _group_declared_rows(
    fleet: Topology, links: Integers, declared_names: Sequence[str], is_attached: Mask
) -> list[tuple[str, Integers]]:
    remedy = "correct the column 'region' of devices.csv, or rename it to ignore it"
    if "" in declared_names:
        device_id = fleet.device_ids[declared_names.index("")]
        raise InputError(f"the device {device_id!r} has no region, but others have one; {remedy}")
    numbers = {name: number for number, name in enumerate(dict.fromkeys(declared_names))}
    _check_distinct_names(list(numbers))
    labels = np.fromiter(map(numbers.__getitem__, declared_names), np.int32)
    is_inside = labels[links[:, 0]] == labels[links[:, 1]]
    components = label_components(len(labels), links, is_inside)
    parts = []
    for rows in group_rows(labels, is_attached):
        name, first_id = declared_names[rows[0]], fleet.device_ids[rows[0]]
        if len(detached_rows := rows[components[rows] != components[rows[0]]]):
            raise InputError(
                f"the region {name!r} is not connected: no route within it joins {first_id!r} and "
                f"{fleet.device_ids[detached_rows[0]]!r}; {remedy}"
            )
        if len(rows) < HOLDER_COUNT:
            raise InputError(
                f"a version is saved on {HOLDER_COUNT} devices, but the region {name!r} of "
                f"{first_id!r} connects only {len(rows)}; {remedy}"
            )
        parts.append((name, rows))
    return parts


def _check_distinct_names(names: list[str]) -> None:
    spellings = defaultdict(list)
    for name in names:
        spellings[name.casefold()].append(name)
    for first, second, *_ in (group for group in spellings.values() if len(group) > 1):
        raise InputError(
            f"the region names {first!r} and {second!r} are ambiguous; use one spelling for one "
            "region in devices.csv, or different names for two"
        )


def _subdivide_parts(
    fleet: SurveyedTopology, links: Integers, parts: list[tuple[str, Integers]], region_size: int
) -> list[tuple[str, Integers]]:
    """A region that only a poor link holds together would often lose its quorum."""
    device_count = len(fleet.device_ids)
    if not fleet.link_survey.is_empty:
        labels = np.full(device_count, -1)
        for number, (_, rows) in enumerate(parts):
            labels[rows] = number
        is_inside = labels[links[:, 0]] == labels[links[:, 1]]
        survey = _select_survey(fleet.link_survey, is_inside)
        links = select_reliable_links(links[is_inside], survey, device_count)
    graph, divided_parts = build_graph(links, device_count), []
    for name, rows in parts:
        pieces = _bisect_recursively(_select_subgraph(graph, rows), rows, region_size)
        is_numbered = name and len(pieces) > 1
        divided_parts += [
            (f"{name}.{number}" if is_numbered else name, piece)
            for number, piece in enumerate(pieces, 1)
        ]
    return divided_parts


def _select_subgraph(graph: Graph, rows: Integers) -> Graph:
    return graph if len(rows) == graph.shape[0] else graph[rows][:, rows]


def _bisect_recursively(graph: Graph, rows: Integers, region_size: int) -> list[Integers]:
    """`graph` is connected, and its vertices are `rows`."""
    part_count = int(len(rows) / region_size + 0.5)
    sides = _bisect_graph(graph, part_count // 2 / part_count) if part_count > 1 else []
    if min(map(len, sides), default=0) < HOLDER_COUNT:
        return [rows]

    def divide_side(number: int) -> list[Integers]:
        side = sides[number]
        return _bisect_recursively(_select_subgraph(graph, side), rows[side], region_size)

    with map_in_workers(divide_side, len(sides), len(rows)) as results:
        return list(chain.from_iterable(results))


def _bisect_graph(graph: Graph, first_share: float) -> list[Integers]:
    """Cut across the graph's diameter. Both sides are connected, and the first has the share."""
    start_hops = measure_hops(graph, int(measure_hops(graph, 0).argmax()))
    end_hops = measure_hops(graph, int(start_hops.argmax()))
    order = np.argsort(start_hops - end_hops, kind="stable")
    is_first = np.zeros(len(order), np.bool_)
    is_first[order[: round(first_share * len(order))]] = True
    for side in (True, False):
        rows = np.flatnonzero(is_first == side)
        labels = label_graph_components(_select_subgraph(graph, rows))
        is_first[rows[labels != np.bincount(labels).argmax()]] = not side
    return [np.flatnonzero(is_first), np.flatnonzero(~is_first)]


def _assign_small_islands(
    positions: Coordinates | None,
    islands: Integers,
    is_attached: Mask,
    row_regions: Integers,
    declared_names: Sequence[str] | None,
) -> None:
    """Give each the region of the nearest attached device, if possible one of its declared name."""
    from scipy.spatial import KDTree

    # Without positions, devices.csv may still list neighbors together.
    points = np.arange(len(islands))[:, None] if positions is None else positions
    first_rows = np.unique(islands, return_index=True)[1][islands]

    def assign_nearest(is_assigned: Mask, is_candidate: Mask) -> None:
        if is_assigned.any() and is_candidate.any():
            nearest = KDTree(points[is_candidate]).query(points[first_rows[is_assigned]])[1]
            row_regions[is_assigned] = row_regions[is_candidate][nearest]

    assign_nearest(~is_attached, is_attached)
    if declared_names is not None:
        labels = np.unique(np.array(declared_names, object), return_inverse=True)[1]
        for label in np.unique(labels[first_rows[~is_attached]]):
            assign_nearest(
                ~is_attached & (labels[first_rows] == label), is_attached & (labels == label)
            )


def _select_survey(survey: LinkSurvey, selection: Mask | Integers) -> LinkSurvey:
    return LinkSurvey(*(None if column is None else column[selection] for column in survey))


def _build_division(
    fleet: SurveyedTopology,
    links: Integers,
    names: list[str],
    row_regions: Integers,
    is_attached: Mask,
) -> MeshDivision:
    regions = [
        RegionMesh(
            name,
            rows,
            list(map(fleet.device_ids.__getitem__, rows.tolist())),
            None if fleet.positions is None else fleet.positions[rows],
            local_links,
            _select_survey(fleet.link_survey, link_indexes),
            np.flatnonzero(is_attached[rows]),
        )
        for name, (rows, local_links, link_indexes) in zip(
            names, split_links(links, row_regions, len(names)), strict=True
        )
    ]
    return MeshDivision(fleet, regions, links[row_regions[links[:, 0]] != row_regions[links[:, 1]]])
