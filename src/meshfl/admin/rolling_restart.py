"""Restarts a running fleet in batches, each only while all other nodes are ready and current."""

import time
from collections.abc import Callable, Collection, Sequence
from pathlib import Path

import numpy as np

from meshfl.admin.discovery import connect_fleet
from meshfl.admin.mesh_graph import build_mesh_graph
from meshfl.admin.publishing import check_node_list
from meshfl.admin.regional_changes import open_regional_changes
from meshfl.admin.registry import Registry
from meshfl.admin.restart_batches import Batch, BatchPlanner
from meshfl.client.fleet import FleetClient
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import NodeSummary
from meshfl.client.status import format_names
from meshfl.errors import InputError, MeshflError
from meshfl.node.config import NodeEntry
from meshfl.protocol.status import ELECTING, NO_QUORUM

POLL_INTERVAL_SECONDS = 0.5
# Lengthens that interval for large batches, because the requests may cross the radio network.
MAX_POLLS_PER_SECOND = 500


class RollingRestart:
    def __init__(
        self,
        state_directory: Path,
        skipped_names: Collection[str],
        timeout_seconds: float,
        region_name: str = "",
    ) -> None:
        """It restarts the nodes of one region."""
        registry = _catch_up_registry(state_directory, region_name)
        clients = {client.name: client for client in connect_fleet(state_directory).nodes}
        if unknown_names := set(skipped_names) - clients.keys():
            raise InputError(f"--skip names unknown nodes: {', '.join(sorted(unknown_names))}")
        for name in set(skipped_names):
            del clients[name]
        self._entries = [record.entry for record in registry.nodes]
        self._clients = {
            node: clients[entry.name]
            for node, entry in enumerate(self._entries)
            if entry.name in clients
        }
        self._timeout_seconds = timeout_seconds
        self._planner = BatchPlanner(build_mesh_graph(registry))
        self._device_indexes = {name: index for index, name in enumerate(registry.device_ids)}
        self._cluster_ids = np.full(len(registry.device_ids), None, object)
        self._is_down = np.ones(len(registry.device_ids), bool)

    def restart_fleet(
        self,
        restart_nodes: Callable[[list[NodeEntry]], None],
        report_progress: Callable[[str], None],
    ) -> None:
        """`restart_nodes` must return only after the old processes have exited."""
        pending_nodes = np.array(list(self._clients), int)
        report_progress(f"Waiting until {len(pending_nodes):,} nodes are ready")
        member_counts = self._survey_nodes(report_progress)
        while len(pending_nodes):
            indexes = {cluster_id: index for index, cluster_id in enumerate(member_counts)}
            batch = self._planner.select_batch(
                pending_nodes,
                np.array([indexes.get(cluster_id, -1) for cluster_id in self._cluster_ids]),
                np.array(list(member_counts.values()), int),
                self._is_down,
            )
            pending_nodes = np.setdiff1d(pending_nodes, batch.nodes)
            entries = [self._entries[node] for node in batch.nodes]
            report_progress(describe_batch(batch, entries, len(pending_nodes)))
            restart_nodes(entries)
            restarted = [self._clients[node] for node in batch.nodes]
            wait_until_ready(restarted, self._timeout_seconds)
            member_counts = self._survey_nodes(report_progress, restarted)
        report_progress(f"Restarted {len(self._clients):,} nodes")

    def _survey_nodes(
        self, report_progress: Callable[[str], None], ready_nodes: Sequence[NodeClient] = ()
    ) -> dict[str, int]:
        """Wait for all nodes, note each device's cluster, and return the member counts."""
        client, skipped = FleetClient(list(self._clients.values())), set(ready_nodes)
        others = [node for node in client.nodes if node not in skipped]
        wait_until_ready(others, self._timeout_seconds, report_progress)
        wait_until_current(client.nodes, self._timeout_seconds, report_progress)
        summaries = client.get_summaries(with_devices=True)
        self._is_down[:] = True
        for summary in summaries.values():
            if isinstance(summary, NodeSummary) and (columns := summary.devices):
                for name, group in zip(columns.device_ids, columns.group_indexes, strict=True):
                    # A device may have been enrolled since the registry was read.
                    if (index := self._device_indexes.get(name)) is not None:
                        self._cluster_ids[index] = summary.groups[group].cluster_id
                        self._is_down[index] = summary.groups[group].state == "stopped"
        if (fleet := client.get_status(summaries).fleet) is None:
            raise MeshflError("no node reports the fleet's clusters; see `meshfl status`")
        return {cluster.cluster_id: cluster.member_count for cluster in fleet.clusters}


def _catch_up_registry(state_directory: Path, region_name: str) -> Registry:
    """Return a registry that has exactly the region's nodes of nodes.json. Either may be older."""
    with open_regional_changes(state_directory, publishes=False) as changes:
        state = changes.open_region(region_name)
        check_node_list(state)
        if {e.name for e in state.list_saved_entries()} != {e.name for e in state.entries}:
            state.save_registry()
    return state.registry


def describe_batch(batch: Batch, entries: Sequence[NodeEntry], pending_count: int) -> str:
    parts = [f"Restarting {format_names([entry.name for entry in entries])}"]
    if batch.separated_device_count:
        parts.append(f"{batch.separated_device_count:,} other devices have no second route")
    if not batch.keeps_quorums:
        parts.append("a quorum needs this node, so training may pause until it is back")
    return "; ".join([*parts, f"{pending_count:,} left"])


def wait_until_ready(
    nodes: Sequence[NodeClient],
    timeout_seconds: float,
    report_delay: Callable[[str], None] | None = None,
) -> None:
    """Return once each node has answered GET /readyz with success."""

    def find_causes(client: FleetClient) -> dict[NodeClient, str]:
        results = client.query_nodes(lambda node: node.send_request("GET", "/readyz"))
        return {node: result.cause for node, result in results if isinstance(result, NodeError)}

    _poll_nodes(nodes, find_causes, timeout_seconds, report_delay)


def wait_until_current(
    nodes: Sequence[NodeClient],
    timeout_seconds: float,
    report_delay: Callable[[str], None] | None = None,
) -> None:
    """Return once each node has a quorum, and the newest epoch that the first poll found.

    A node that is absent from the rounds stays ready, and would count toward the quorums.
    """
    min_epoch: int | None = None

    def find_causes(client: FleetClient) -> dict[NodeClient, str]:
        nonlocal min_epoch
        results = dict(client.query_nodes(lambda node: node.get_summary()))
        if min_epoch is None:
            epochs = [s.epoch for s in results.values() if isinstance(s, NodeSummary)]
            min_epoch = max(epochs, default=0)
        causes = {node: _describe_absence(result, min_epoch) for node, result in results.items()}
        return {node: cause for node, cause in causes.items() if cause}

    _poll_nodes(nodes, find_causes, timeout_seconds, report_delay)


def _describe_absence(result: NodeSummary | NodeError, min_epoch: int) -> str | None:
    if isinstance(result, NodeError):
        return result.cause
    groups = [group for group in result.groups if group.state != "stopped"]
    if groups and result.epoch < min_epoch:
        return f"it is at epoch {result.epoch}, and the fleet at epoch {min_epoch}"
    reasons = (group.reason or "" for group in groups)
    return next((text for text in reasons if NO_QUORUM in text or ELECTING in text), None)


def _poll_nodes(
    nodes: Sequence[NodeClient],
    find_causes: Callable[[FleetClient], dict[NodeClient, str]],
    timeout_seconds: float,
    report_delay: Callable[[str], None] | None,
) -> None:
    """Poll each node until `find_causes` omits it. `report_delay` gets the first poll's causes."""
    deadline = time.monotonic() + timeout_seconds
    while nodes and (node_causes := find_causes(FleetClient(nodes))):
        nodes = list(node_causes)
        causes = format_names([f"{node.name}: {cause}" for node, cause in node_causes.items()])
        if report_delay:
            report_delay(f"Waiting up to {timeout_seconds:g} s for {causes}")
            report_delay = None
        if time.monotonic() >= deadline:
            raise MeshflError(
                f"not ready after {timeout_seconds:g} s: {causes}. Repair or --skip these nodes"
            )
        time.sleep(max(POLL_INTERVAL_SECONDS, len(nodes) / MAX_POLLS_PER_SECOND))
