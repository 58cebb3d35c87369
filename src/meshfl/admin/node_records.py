"""Edits of a registry's nodes, for the copy that issues a change and for those that adopt it."""

from collections.abc import Iterable

from msgspec import Raw, Struct, msgpack
from msgspec.structs import replace

from meshfl.admin.registry import NodeRecord, OperatorState, Registry
from meshfl.admin.sites import Site
from meshfl.node.addresses import parse_address
from meshfl.node.changes import format_node_name
from meshfl.node.config import CONFIG_FILE, NodeEntry


class NewNode(Struct, frozen=True, array_like=True):
    """What a change must add for another copy to rebuild the record of a node that it created."""

    public_key: bytes
    serial: int
    failure_domain: int
    api_port: int


def describe_new_node(record: NodeRecord) -> NewNode:
    api_port = parse_address(record.config.api_listen).port
    return NewNode(record.public_key, record.serial, record.config.failure_domain, api_port)


def has_remote_api(registry: Registry) -> bool:
    """The API of a node with a loopback mesh address is local in either case."""
    entries = (record.entry for record in registry.nodes)
    urls = (entry.api_url for entry in entries if not parse_address(entry.mesh_address).is_loopback)
    return next(urls, "").startswith("https:")


def adjust_device_count(record: NodeRecord, change: int) -> NodeEntry:
    record.entry = replace(record.entry, device_count=record.entry.device_count + change)
    return record.entry


def move_node(record: NodeRecord, site: Site) -> None:
    record.config = replace(
        record.config,
        failure_domain=site.failure_domain,
        mesh_listen=str(site.mesh_address.get_listen_address()),
        api_listen=str(site.api_address.get_listen_address()),
    )
    record.entry = replace(record.entry, api_url=site.api_url, mesh_address=str(site.mesh_address))


def add_node(state: OperatorState, site: Site) -> NodeRecord:
    nodes = state.registry.nodes
    name = format_node_name(state.registry.compute_next_node_number())
    record = NodeRecord(
        config=replace(nodes[0].config, name=name, peers={}, border_peers={}),
        entry=NodeEntry(
            name,
            str(state.state_directory / name / CONFIG_FILE),
            "",
            "",
            0,
            state.registry.region.name,
        ),
        initial_devices=(0, 0),
        initial_specs=Raw(msgpack.encode([])),
        serial=state.registry.allocate_serial(),
    )
    nodes.append(record)
    move_node(record, site)
    return record


def add_peers(record: NodeRecord, neighbor_records: Iterable[NodeRecord]) -> None:
    """Configure a new node's peers, whose addresses its enrollment omits."""
    peers = {r.entry.name: r.entry.mesh_address for r in neighbor_records if r is not record}
    record.config = replace(record.config, peers=peers)


def assign_new_directory(state: OperatorState, record: NodeRecord) -> None:
    config_path = state.state_directory / f"{record.entry.name}.{record.serial}" / CONFIG_FILE
    record.entry = replace(record.entry, config=str(config_path))
