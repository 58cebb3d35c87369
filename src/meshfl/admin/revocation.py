"""Revokes devices, and repeats the revocations of a conflicting branch of the changes."""

import logging
from collections.abc import Sequence

from msgspec.structs import replace

from meshfl.admin.change_signing import issue_change
from meshfl.admin.enrollment_bodies import list_placeholder_devices
from meshfl.admin.fleet_index import FleetIndex
from meshfl.admin.mesh_graph import build_mesh_graph, check_connectivity
from meshfl.admin.node_records import adjust_device_count
from meshfl.admin.registry import OperatorState, Registry
from meshfl.client.status import format_names
from meshfl.node import config as files
from meshfl.node.branch_revocations import BranchRevocation
from meshfl.node.changes import build_revocation_set
from meshfl.node.config import NodeEntry

logger = logging.getLogger(__name__)


def revoke_devices(
    state: OperatorState, device_ids: Sequence[str], *, force: bool = False
) -> list[NodeEntry]:
    """Exclude devices for good, and with a node's last device its certificates.

    Return the entries of their nodes. Without `force`, refuse to cut other devices off.
    """
    fleet = FleetIndex(state.registry)
    indexes = sorted(set(map(fleet.find_device, device_ids)))
    if not force:
        graph = build_mesh_graph(state.registry)
        check_connectivity(state.registry, graph, graph, indexes)
    entries = _issue_revocation(state, fleet, indexes)
    state.save_registry()
    return entries


def revoke_missing_devices(state: OperatorState) -> list[NodeEntry]:
    """Revoke the nodes that were adopted without their bodies. The caller saves the registry."""
    indexes = list_placeholder_devices(state.registry)
    return _issue_revocation(state, FleetIndex(state.registry), indexes) if indexes else []


def _issue_revocation(
    state: OperatorState, fleet: FleetIndex, indexes: Sequence[int]
) -> list[NodeEntry]:
    entries = {}
    for index in indexes:
        state.registry.device_ids[index] = None
        entry = adjust_device_count(fleet.hosts[index], -1)
        entries[entry.name] = entry
    nodes = {files.parse_node_number(e.name) for e in entries.values() if e.device_count == 0}
    serial = state.registry.allocate_serial()
    issue_change(
        state,
        lambda number: build_revocation_set(number, indexes, fleet.get_contact, nodes, serial),
    )
    return list(entries.values())


def repeat_branch_revocations(state: OperatorState) -> None:
    """Revoke on this chain, and in the registry, the devices that another branch has revoked."""
    registry = state.registry
    indexes = sorted(registry.build_change_log().revoked_devices)
    if device_ids := [device_id for index in indexes if (device_id := registry.device_ids[index])]:
        revoke_devices(state, device_ids, force=True)


def warn_of_ignored_revocations(registry: Registry, ignored: Sequence[BranchRevocation]) -> None:
    """Name what only a retired authority has revoked. Nothing proves when it signed that."""
    known = registry.branch_revocations
    if not (unknown := {key: item for item in ignored if (key := item.compute_key()) not in known}):
        return
    trial = replace(registry, branch_revocations=known | unknown)
    indexes = trial.build_change_log().revoked_devices
    names = [name for index in indexes if (name := registry.device_ids[index])]
    names += set(list_nodes_with_revoked_keys(trial)) - set(list_nodes_with_revoked_keys(registry))
    if names:
        logger.warning(
            "warning: only a retired key has revoked %s, so most nodes ignore that; unless it is "
            "forged, run `meshfl device publish` in the copy that signed it, or revoke them again",
            format_names(names),
        )


def list_nodes_with_revoked_keys(registry: Registry) -> list[str]:
    """Return the nodes that have devices, but whose key another branch has revoked."""
    is_revoked = registry.build_change_log().is_key_revoked
    return [
        record.entry.name
        for record in registry.nodes
        if record.entry.device_count and is_revoked(record.entry.name, record.serial)
    ]


def describe_revoked_keys(node_names: Sequence[str]) -> str:
    return (
        f"a conflicting or discarded change has revoked the key of {format_names(node_names)} for "
        "good; run `meshfl device replace --whole-node` for a device of each"
    )
