"""Concurrent requests to the nodes of a fleet. A dead or paused node costs one timeout at most."""

import math
from collections.abc import Callable, Iterator, Sequence
from http import HTTPStatus
from typing import TypeVar

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import FleetInfo, Forecast, NodeSummary, SavedVersion
from meshfl.client.status import FleetStatus, build_status, describe_other_fleet
from meshfl.errors import InputError

# Each request holds a file descriptor, and the usual limit per process is 1,024.
MAX_CONCURRENT_REQUESTS = 512
# Nodes that are asked in turn for the newest epoch.
MAX_EPOCH_REQUESTS = 3

Result = TypeVar("Result")
Summaries = dict[NodeClient, NodeSummary | NodeError]


def sort_by_epoch(summaries: Summaries) -> list[NodeClient]:
    """Return the nodes that responded: newest epoch first, and among those the proposer's."""
    keys = {
        node: (-summary.epoch, not summary.proposer_ids)
        for node, summary in summaries.items()
        if isinstance(summary, NodeSummary)
    }
    return sorted(keys, key=keys.__getitem__)


class FleetClient:
    def __init__(self, nodes: Sequence[NodeClient]) -> None:
        if not nodes:
            raise InputError("nodes is empty; give at least one node")
        self.nodes = list(nodes)

    def query_nodes(
        self, request: Callable[[NodeClient], Result]
    ) -> Iterator[tuple[NodeClient, Result | NodeError]]:
        """Yield each node with the result or error of `request`, in order of completion."""

        def run_request(node: NodeClient) -> tuple[NodeClient, Result | NodeError]:
            try:
                return node, request(node)
            except NodeError as error:
                return node, error

        # A node imports this module for its version listings, and never needs the pool.
        from multiprocessing.pool import ThreadPool

        # Unlike ThreadPoolExecutor, this pool does not wait for pending requests on exit.
        with ThreadPool(min(len(self.nodes), MAX_CONCURRENT_REQUESTS)) as pool:
            yield from pool.imap_unordered(run_request, self.nodes)

    def get_summaries(self, *, with_devices: bool = False) -> Summaries:
        """Return each node once. A response from another node than the expected one is an error."""
        results = dict(self.query_nodes(lambda node: node.get_summary(with_devices=with_devices)))
        urls: dict[tuple[str, str], str] = {}
        for node in self.nodes:
            if isinstance(summary := results[node], NodeError):
                continue
            if node.name not in (node.url, summary.name):
                results[node] = NodeError(node.url, f"{summary.name} responds at its URL")
            elif (identity := (summary.fleet_id, summary.name)) in urls:
                cause = f"{summary.name} also responds at {urls[identity]}"
                results[node] = NodeError(node.url, cause)
            else:
                urls[identity] = node.url
        return {node: results[node] for node in self.nodes}

    def get_fleet_summaries(self) -> Summaries:
        """Like get_summaries, with an error for each node outside the newest epoch's fleet."""
        summaries = self.get_summaries()
        fleet_id = None
        for node in sort_by_epoch(summaries):
            if isinstance(summary := summaries[node], NodeSummary):
                fleet_id = fleet_id or summary.fleet_id
                if summary.fleet_id != fleet_id:
                    summaries[node] = NodeError(node.url, describe_other_fleet(summary))
        return summaries

    def get_status(self, summaries: Summaries | None = None) -> FleetStatus:
        """Merge the views of all nodes. Nodes that fail are listed, and raise no error."""
        summaries = dict(summaries or self.get_summaries())
        fleet: FleetInfo | None = None
        for node in sort_by_epoch(summaries)[:MAX_EPOCH_REQUESTS]:
            try:
                fleet = node.get_fleet()
                break
            except NodeError as error:
                summaries[node] = error
        return build_status(summaries, fleet)

    def get_fleet(self) -> FleetInfo:
        """Return the newest epoch that any node knows."""
        results = [result for _, result in self.query_nodes(NodeClient.get_fleet)]
        newest = max(results, key=lambda result: getattr(result, "epoch", -math.inf))
        if isinstance(newest, NodeError):
            raise newest
        return newest

    def find_node(self, device_id: str) -> NodeClient:
        """Return the node that hosts the device."""
        return self._find_first(f"device {device_id!r}", lambda node: node.get_device(device_id))[0]

    def get_forecast(self, device_id: str) -> Forecast:
        subject = f"device {device_id!r}"
        return self._find_first(subject, lambda node: node.get_forecast(device_id))[1]

    def get_model(self, model_hash: str) -> bytes:
        return self._find_first(f"model {model_hash}", lambda node: node.get_model(model_hash))[1]

    def list_versions(self) -> list[SavedVersion]:
        """Return the versions saved on any node that responds, by cluster and version."""
        versions = {}
        errors = []
        for _, result in self.query_nodes(NodeClient.list_versions):
            if isinstance(result, NodeError):
                errors.append(result)
            else:
                versions.update({(saved.cluster_id, saved.version): saved for saved in result})
        if len(errors) == len(self.nodes):
            raise errors[0]
        return [versions[key] for key in sorted(versions)]

    def _find_first(
        self, subject: str, request: Callable[[NodeClient], Result]
    ) -> tuple[NodeClient, Result]:
        errors = []
        for node, result in self.query_nodes(request):
            if not isinstance(result, NodeError):
                return node, result
            if result.status != HTTPStatus.NOT_FOUND:
                errors.append(result)
        if not errors:
            raise InputError(f"{subject} is on none of the {len(self.nodes)} queried nodes")
        error = min(errors, key=lambda error: error.status is None)
        if error.status is not None or len(self.nodes) == 1:
            raise error
        raise NodeError(
            error.url,
            f"{error.cause}; {subject} is on no node that responded, and {len(errors)} of "
            f"{len(self.nodes)} nodes are unreachable",
        )
