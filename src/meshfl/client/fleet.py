"""Concurrent requests to the nodes of a fleet. A dead or paused node costs one timeout at most."""

import math
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from http import HTTPStatus
from typing import TypeVar

from msgspec.structs import replace

from meshfl.client.coverage import Coverage
from meshfl.client.inspection import AbsenceList, DeviceNames, complete_reason
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.overloads import OverloadList, merge_overloads
from meshfl.client.routes import wait_for_lookup
from meshfl.client.schema import (
    DEFAULT_MIN_PROBABILITY,
    AbsenceLookup,
    DeviceDetails,
    DeviceLookup,
    FleetInfo,
    Forecast,
    NodeSummary,
    SavedVersion,
)
from meshfl.client.status import FleetStatus, build_status, count_voters, describe_other_fleet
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
    def __init__(
        self, nodes: Sequence[NodeClient], load_names: Callable[[], DeviceNames] | None = None
    ) -> None:
        """Only with `load_names` can the client name the devices of other nodes than `nodes`."""
        self._load_names = load_names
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

    def query_hosts(
        self, request: Callable[[NodeClient], Result]
    ) -> tuple[Iterator[Result], Coverage]:
        """Ask each node of the fleet about its own devices. Raise an error if none answers.

        The coverage is final once the iterator ends.
        """
        results = self.get_fleet_summaries()
        errors = {n.name: error for n, error in results.items() if isinstance(error, NodeError)}
        if not (nodes := sort_by_epoch(results)):
            raise next(iter(errors.values()))
        fleet = FleetClient(nodes[:MAX_EPOCH_REQUESTS]).get_fleet()
        coverage = Coverage(len(self.nodes), fleet.roster_size - fleet.revoked_voter_count, errors)
        summaries = {node: s for node, s in results.items() if isinstance(s, NodeSummary)}

        def iterate_results() -> Iterator[Result]:
            for node, result in FleetClient(list(summaries)).query_nodes(request):
                if isinstance(result, NodeError):
                    errors[node.name] = result
                    continue
                coverage.hosted_count += sum(g.device_count for g in summaries[node].groups)
                coverage.voter_count += count_voters(summaries[node])
                yield result
            if all(node.name in errors for node in nodes):
                raise errors[nodes[0].name]

        return iterate_results(), coverage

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

    def get_device(self, device_id: str) -> DeviceDetails:
        """Return any device of the fleet. Raise NodeError if the mesh does not reach it."""
        node, poll = self.prepare_lookup(device_id)
        lookup = wait_for_lookup(node, poll)
        if lookup.device is None:
            raise NodeError(node.url, f"device {device_id!r} is unreachable: {lookup.reason}")
        return lookup.device

    def prepare_lookup(self, device_id: str) -> tuple[NodeClient, Callable[[], DeviceLookup]]:
        """Return the node to ask for the device, and a function that asks it once."""
        try:
            node = self.find_node(device_id)
            return node, partial(node.poll_device, device_id)
        except InputError as error:
            if self._load_names is None:
                remedy = "the operator's state directory (--state) finds it through the mesh"
                raise InputError(f"{error}; {remedy}") from None
        except NodeError:
            if self._load_names is None or len(self.nodes) == 1:
                raise
        gateway, names = self._select_gateway()
        if device_id not in names.device_ids:
            raise InputError(f"device {device_id!r} is revoked, or not in the state directory")
        index = names.device_ids.index(device_id)
        return gateway, lambda: complete_reason(gateway.poll_device(device_id, index), names)

    def list_absent_devices(self) -> AbsenceList:
        """Return the voters that missed the proposer's last wave, by ascending index."""
        gateway, names = self._select_gateway()
        pages: list[AbsenceLookup] = []
        start_index: int | None = 0
        while start_index is not None:
            page = wait_for_lookup(gateway, partial(gateway.poll_absent_devices, start_index))
            if page.status != "found":
                raise NodeError(gateway.url, f"the proposer is unreachable: {page.reason}")
            if page.next_index is not None and page.next_index <= start_index:
                raise NodeError(gateway.url, f"the page at index {start_index} does not advance")
            pages.append(page)
            start_index = page.next_index
        return AbsenceList(
            [replace(d, device_id=names.get_identifier(d.index)) for p in pages for d in p.devices],
            max(page.age_seconds for page in pages),
            all(page.has_quorum for page in pages),
        )

    def _select_gateway(self) -> tuple[NodeClient, DeviceNames]:
        """Return the node with the newest epoch, and the identifiers of its fleet, if any."""
        summaries = self.get_summaries()
        gateway = next(iter(sort_by_epoch(summaries)), self.nodes[0])
        if isinstance(summary := summaries[gateway], NodeError):
            raise summary
        names = self._load_names() if self._load_names else DeviceNames(summary.fleet_id, ())
        if names.fleet_id != summary.fleet_id:
            raise InputError(
                f"{gateway.url} belongs to fleet {summary.fleet_id}, and the state directory to "
                f"fleet {names.fleet_id}"
            )
        return gateway, names

    def get_forecast(self, device_id: str) -> Forecast:
        subject = f"device {device_id!r}"
        return self._find_first(subject, lambda node: node.get_forecast(device_id))[1]

    def list_overloads(self, min_probability: float = DEFAULT_MIN_PROBABILITY) -> OverloadList:
        """Nodes that fail raise no error unless all do; the result's `coverage` lists them."""
        parts, coverage = self.query_hosts(lambda node: node.list_overloads(min_probability))
        return merge_overloads(list(parts), coverage)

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
