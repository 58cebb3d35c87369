"""The mesh that a registry describes, after all signed changes."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from meshfl.admin.placement import Integers
from meshfl.admin.registry import Registry
from meshfl.client.status import format_names
from meshfl.errors import InputError
from meshfl.protocol.settings import DeviceSpec
from meshfl.readings.components import label_components

Mask = NDArray[np.bool_]


@dataclass(frozen=True)
class MeshGraph:
    # By device index, the index of its node in Registry.nodes; -1 for a revoked device.
    device_nodes: Integers
    # Pairs of device indexes, the lower one first.
    links: Integers

    def label_components(self, is_removed: Mask | None = None) -> Integers:
        """Return each device's component. A removed device is a component of its own."""
        links = self.links
        if is_removed is not None:
            links = links[~(is_removed[links[:, 0]] | is_removed[links[:, 1]])]
        return label_components(len(self.device_nodes), links.astype(np.int64))


def iterate_specs(registry: Registry) -> Iterator[tuple[int, DeviceSpec]]:
    """Yield each device's spec with the index of its node in Registry.nodes."""
    decoder = msgpack.Decoder(list[DeviceSpec])
    change_log = registry.build_change_log()
    for node, record in enumerate(registry.nodes):
        for spec in change_log.apply_to_specs(
            record.config.name, decoder.decode(record.initial_specs)
        ):
            yield node, spec


def build_mesh_graph(registry: Registry) -> MeshGraph:
    device_nodes, specs = np.full(len(registry.device_ids), -1), []
    for node, spec in iterate_specs(registry):
        device_nodes[spec.index] = node
        specs.append(spec)
    return MeshGraph(device_nodes, list_links(specs))


def find_separated_devices(before: Integers, after: Integers, is_removed: Mask) -> Mask:
    """Given the components around a removal, mark all but the largest remainder of each."""
    sizes = np.bincount(after, ~is_removed)
    # The label breaks ties between remainders of one size.
    ranks = (sizes.astype(np.int64) * len(sizes) + np.arange(len(sizes)))[after]
    highest_ranks = np.zeros(before.max() + 1, np.int64)
    np.maximum.at(highest_ranks, before, ranks)
    is_separated: Mask = (ranks < highest_ranks[before]) & ~is_removed
    return is_separated


def find_unattached_devices(neighbor_ids: Mapping[str, Sequence[str]]) -> list[str]:
    """Given each new device's neighbors, return those without a route to an existing device."""
    # Vertex 0 stands for all existing devices.
    vertices = {device_id: vertex for vertex, device_id in enumerate(neighbor_ids, 1)}
    links = [
        (vertex, vertices.get(neighbor_id, 0))
        for device_id, vertex in vertices.items()
        for neighbor_id in neighbor_ids[device_id]
    ]
    components = label_components(len(vertices) + 1, np.array(links, np.int64).reshape(-1, 2))
    return [name for name, vertex in vertices.items() if components[vertex] != components[0]]


def list_links(specs: Sequence[DeviceSpec]) -> Integers:
    neighbors = np.fromiter(chain.from_iterable(spec.neighbors for spec in specs), np.int32)
    owners = np.repeat([spec.index for spec in specs], [len(spec.neighbors) for spec in specs])
    links: Integers = np.column_stack([neighbors, owners.astype(np.int32)])[neighbors < owners]
    return links


def check_connectivity(
    registry: Registry, before: MeshGraph, after: MeshGraph, removed_devices: list[int]
) -> None:
    is_removed = np.isin(np.arange(len(registry.device_ids)), removed_devices)
    components = before.label_components(), after.label_components(is_removed)
    if indexes := np.flatnonzero(find_separated_devices(*components, is_removed)).tolist():
        names = format_names([repr(registry.device_ids[index]) for index in indexes])
        raise InputError(
            f"this would leave {names} without a route to the rest of the mesh, so nothing was "
            "changed; add a route with `meshfl link add`, or pass --force to ignore this warning"
        )
