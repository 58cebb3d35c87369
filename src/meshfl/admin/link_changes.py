"""Adds and removes the mesh links within one region."""

from functools import partial

import numpy as np

from meshfl.admin.change_signing import issue_change
from meshfl.admin.fleet_index import FleetIndex
from meshfl.admin.mesh_graph import MeshGraph, build_mesh_graph, check_connectivity
from meshfl.admin.registry import OperatorState
from meshfl.errors import InputError
from meshfl.node.changes import LinkChange


def change_link(
    state: OperatorState, device_ids: tuple[str, str], *, is_added: bool, force: bool = False
) -> None:
    """Add or remove a mesh link. Without `force`, refuse to cut devices off."""
    fleet, graph = FleetIndex(state.registry), build_mesh_graph(state.registry)
    first, second = sorted(map(fleet.find_device, device_ids))
    is_link = (graph.links == (first, second)).all(axis=1)
    if first == second:
        raise InputError(f"a link needs two different devices, but both are {device_ids[0]!r}")
    if is_link.any() == is_added:
        raise InputError(
            f"{device_ids[0]!r} and {device_ids[1]!r} are {'already' if is_added else 'not'} linked"
        )
    remainder = MeshGraph(graph.device_nodes, graph.links[~is_link])
    if not (is_added or force):
        check_connectivity(state.registry, graph, remainder, [])
    node_pairs = np.sort(graph.device_nodes[remainder.links])
    is_parallel = (node_pairs == np.sort(graph.device_nodes[[first, second]])).all(axis=1)
    entries = fleet.hosts[first].entry, fleet.hosts[second].entry
    addresses = {entry.name: entry.mesh_address for entry in entries}
    issue_change(
        state,
        partial(
            LinkChange,
            devices=(first, second),
            is_added=is_added,
            are_peers=is_added or bool(is_parallel.any()),
            addresses=addresses,
            initial_devices=state.registry.get_initial_devices(addresses),
        ),
    )
    state.save_registry()
