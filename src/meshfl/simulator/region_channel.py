"""Draws the link qualities of a mesh before its division, as the field has them.

Only the whole mesh is sure to be connected by good links. A region is not, unless its division
followed a survey.
"""

from collections.abc import Sequence
from dataclasses import fields

import numpy as np

from meshfl.admin.placement import Placement, Topology, build_graph
from meshfl.admin.region_division import SurveyedTopology
from meshfl.admin.region_placement import PlacedRegion
from meshfl.simulator.channel import LinkQualities, draw_link_qualities, list_directed_links
from meshfl.simulator.profiles import RadioProfile


def place_rows(mesh: Topology) -> Placement:
    """Return a placement without a tree, on one node, in which each device's index is its row."""
    rows = np.arange(len(mesh.device_ids))
    graph, no_uplinks = build_graph(mesh.links, len(rows)), np.empty((len(rows), 0), int)
    nodes = np.zeros_like(rows), [range(len(rows))], (0,)
    links = graph.indptr, graph.indices, no_uplinks, no_uplinks
    return Placement(rows, list(mesh.device_ids), *nodes, rows, *links)


def draw_region_qualities(
    mesh: SurveyedTopology, regions: Sequence[PlacedRegion], radio: RadioProfile | None, seed: int
) -> list[LinkQualities | None]:
    if radio is None:
        return [None] * len(regions)
    if len(regions) == 1:
        return [draw_link_qualities(mesh, regions[0].placement, radio, seed, mesh.link_survey)]
    whole = place_rows(mesh)
    if (qualities := draw_link_qualities(mesh, whole, radio, seed, mesh.link_survey)) is None:
        return [None] * len(regions)
    sources, targets = list_directed_links(whole)
    keys = sources * len(whole.rows) + targets

    def select_qualities(placed: PlacedRegion) -> LinkQualities:
        rows = placed.mesh.fleet_rows[placed.placement.rows].astype(np.int64)
        sources, targets = list_directed_links(placed.placement)
        links = keys.searchsorted(rows[sources] * len(whole.rows) + rows[targets])
        return LinkQualities(
            *(getattr(qualities, field.name)[links] for field in fields(qualities))
        )

    return list(map(select_qualities, regions))
