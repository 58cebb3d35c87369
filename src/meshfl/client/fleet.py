"""Concurrent requests to the nodes of a fleet. A dead or paused node costs one timeout at most."""

import logging
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import partial
from http import HTTPStatus
from typing import TypeVar

from msgspec.structs import replace

from meshfl.client.coverage import Coverage
from meshfl.client.inspection import (
    CENSUS_POLL_SECONDS,
    CENSUS_TIMEOUT_SECONDS,
    AbsenceList,
    DeviceNames,
    complete_reason,
)
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.overloads import OverloadList, fetch_overloads, merge_overloads
from meshfl.client.regions import RegionLoop, describe_regions, join_fleets
from meshfl.client.routes import RouteFinder, wait_for_lookup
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
from meshfl.client.status import (
    NO_NODE_CAUSE,
    FleetStatus,
    build_status,
    count_voters,
    describe_other_fleet,
    join_statuses,
)
from meshfl.errors import InputError, MeshflError
from meshfl.inspection.wire.messages import MAX_ABSENCE_AGE_SECONDS

# Each request holds a file descriptor, and the usual limit per process is 1,024.
MAX_CONCURRENT_REQUESTS = 512
# Nodes that are asked in turn for the newest epoch.
MAX_EPOCH_REQUESTS = 3
# A gateway can wait minutes for each route to a region, so a longer search logs a warning.
SLOW_ROUTE_SECONDS = 10.0

logger = logging.getLogger(__name__)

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


def select_generation(summaries: Summaries) -> Summaries:
    """Return one region's `summaries`, with an error for each node of another fleet_id."""
    summaries, fleet_id = dict(summaries), None
    for node in sort_by_epoch(summaries):
        if isinstance(summary := summaries[node], NodeSummary):
            fleet_id = fleet_id or summary.fleet_id
            if summary.fleet_id != fleet_id:
                summaries[node] = NodeError(node.url, describe_other_fleet(summary))
    return summaries


def query_status(region_name: str, summaries: Summaries) -> FleetStatus:
    fleet: FleetInfo | None = None
    for node in sort_by_epoch(summaries)[:MAX_EPOCH_REQUESTS]:
        try:
            fleet = node.get_fleet()
            break
        except NodeError as error:
            summaries[node] = error
    return build_status(summaries, fleet, region_name)


class FleetClient:
    def __init__(
        self,
        nodes: Sequence[NodeClient],
        load_names: Callable[[str], DeviceNames] | None = None,
        *,
        node_regions: Mapping[NodeClient, str] = {},
        region: str | None = None,
        crosses_borders: bool = False,
        active_regions: Collection[str] = (),
    ) -> None:
        """Only with `load_names` can the client name the devices of other nodes than `nodes`.

        It takes a region's name. `node_regions` gives the region of a node that does not respond.
        With `region`, the results cover that region alone. With `crosses_borders`, `nodes` are
        gateways to the regions that have none of them. If `active_regions` is not empty, all
        devices of the other regions are revoked, and those are expected only if they respond.
        """
        self._load_names, self._node_regions, self._region = load_names, node_regions, region
        if not nodes:
            raise InputError("nodes is empty; give at least one node")
        self.nodes = list(nodes)
        self._crosses_borders, self._active_regions = crosses_borders, active_regions
        self._route_finders: dict[NodeClient, RouteFinder] = {}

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

    def _query_regions(
        self, request: Callable[[NodeClient], Result]
    ) -> Iterator[tuple[NodeClient, Result | NodeError]]:
        """Like `query_nodes`, but a gateway stands for the selected regions that it reaches."""
        if not self._crosses_borders:
            return self.query_nodes(request)
        groups, _ = self.map_regions(lambda _, summaries: sort_by_epoch(summaries))
        return FleetClient([node for nodes in groups.values() for node in nodes]).query_nodes(
            request
        )

    def get_summaries(self, *, with_devices: bool = False) -> Summaries:
        """Return the summaries of `nodes`, and through them one of each other connected region."""
        summaries = self._get_own_summaries(with_devices)
        groups = self.group_by_region(summaries)
        names = [name for name, group in groups.items() if not sort_by_epoch(group)]
        return summaries | self._reach_regions(summaries, names, with_devices)

    def _reach_regions(
        self, summaries: Summaries, names: Sequence[str], with_devices: bool = False
    ) -> Summaries:
        """Ask through one gateway per region of `summaries`, since islands have no border."""
        gateways = {s.region: node for node, s in summaries.items() if isinstance(s, NodeSummary)}
        finders = [
            self._route_finders.setdefault(node, RouteFinder(node, region))
            for region, node in gateways.items()
            if region and self._crosses_borders
        ]

        def reach_region(name: str) -> tuple[NodeClient, NodeSummary] | None:
            request = partial(NodeClient.get_summary, with_devices=with_devices)
            result = next(filter(None, (f.send_request(name, request) for f in finders)), None)
            pending_names.discard(name)
            return result

        def warn_of_delay() -> None:
            logger.warning(
                "warning: still searching for a route to %s; --route-timeout limits the wait",
                describe_regions(sorted(pending_names)),
            )

        if not (finders and (pending_names := set(names))):
            return {}
        timer = threading.Timer(SLOW_ROUTE_SECONDS, warn_of_delay)
        timer.daemon = True
        timer.start()
        try:
            results = RegionLoop(names).map_regions(reach_region, is_concurrent=True)
        finally:
            timer.cancel()
        return dict(filter(None, results.values()))

    def _get_own_summaries(self, with_devices: bool = False) -> Summaries:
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

    def group_by_region(self, summaries: Summaries | None = None) -> dict[str, Summaries]:
        """Return the summaries of every region, also of one with no node among `nodes`."""
        summaries = dict(summaries or self.get_summaries())
        responses = (summaries[node] for node in sort_by_epoch(summaries))
        listed = next((s.region_names for s in responses if isinstance(s, NodeSummary)), None)
        names = list(dict.fromkeys(self._node_regions.values())) if listed is None else listed
        names = names or [self._region if listed is None and self._region else ""]
        if self._region is not None and self._region not in names:
            raise InputError(
                f"the fleet has no region {self._region!r}; `meshfl status` lists them"
            )
        groups: dict[str, Summaries] = {name: {} for name in names}
        for node, summary in summaries.items():
            name = self._node_regions.get(node, "")
            if isinstance(summary, NodeSummary) and (name := summary.region or "") not in groups:
                summary = NodeError(node.url, describe_other_fleet(summary))
            groups[name if name in groups else self._region or next(iter(groups))][node] = summary
        if self._region is not None:
            return {self._region: groups[self._region]}
        active_names = self._active_regions or groups
        return {name: group for name, group in groups.items() if group or name in active_names}

    def map_regions(
        self,
        function: Callable[[str, Summaries], Result],
        groups: dict[str, Summaries] | None = None,
    ) -> tuple[dict[str, Result], RegionLoop]:
        """Call `function` for each region with a responding node. `groups` default to all.

        The summaries have an error for each node outside the generation of the newest epoch. The
        loop holds the errors of the other regions. If no region has a result, raise them.
        """
        selected = groups or self.group_by_region()

        def call_function(name: str) -> Result:
            summaries = select_generation(selected[name])
            if not sort_by_epoch(summaries):
                errors = (error for error in summaries.values() if isinstance(error, NodeError))
                raise next(errors, MeshflError(NO_NODE_CAUSE))
            return function(name, summaries)

        loop = RegionLoop(selected)
        if not (results := loop.map_regions(call_function, is_concurrent=True)):
            loop.check_errors()
        return results, loop

    def query_hosts(
        self, request: Callable[[NodeClient], Result]
    ) -> tuple[Iterator[Result], Coverage]:
        """Ask each node of the fleet about its own devices. Raise an error if none answers.

        The coverage is final once the iterator ends.
        """

        def count_roster(name: str, summaries: Summaries) -> int:
            fleet = FleetClient(sort_by_epoch(summaries)[:MAX_EPOCH_REQUESTS]).get_fleet()
            return fleet.roster_size - fleet.revoked_voter_count

        groups = self.group_by_region(self._get_own_summaries())
        sizes, loop = self.map_regions(count_roster, groups)
        results = {n: s for group in groups.values() for n, s in select_generation(group).items()}
        errors = {n.name: error for n, error in results.items() if isinstance(error, NodeError)}
        nodes = sort_by_epoch(results)
        coverage = Coverage(len(results), sum(sizes.values()), errors, loop.describe_errors())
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
        groups = self.group_by_region(summaries)
        loop = RegionLoop(groups)
        statuses = loop.map_regions(lambda n: query_status(n, groups[n]), is_concurrent=True)
        return join_statuses(list(statuses.values()))

    def get_fleet(self) -> FleetInfo:
        """Return the newest epoch that any node knows, joined over the regions that respond."""
        results = [result for _, result in self._query_regions(NodeClient.get_fleet)]
        fleets = sorted((r for r in results if isinstance(r, FleetInfo)), key=lambda f: -f.epoch)
        if not fleets:
            raise next(error for error in results if isinstance(error, NodeError))
        newest = {fleet.region: fleet for fleet in reversed(fleets)}
        return join_fleets([newest[name] for name in sorted(newest, key=str)])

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
        summaries, load_names = self._get_own_summaries(), self._load_names
        groups = self.group_by_region(summaries)
        regions = (name for name in groups if not name or device_id in load_names(name).device_ids)
        if (name := next(regions, None)) is not None:
            group = groups[name] or self._reach_regions(summaries, [name])
            results, _ = self.map_regions(self._select_gateway, {name: group})
            gateway, names = results[name]
        if name is None or device_id not in names.device_ids:
            raise InputError(f"device {device_id!r} is revoked, or not in the state directory")
        index = names.device_ids.index(device_id)
        return gateway, lambda: complete_reason(gateway.poll_device(device_id, index), names)

    def list_absent_devices(self) -> AbsenceList:
        """Return the voters that missed their proposer's last wave, by region and index."""
        results, loop = self.map_regions(self._list_region_absences)
        return AbsenceList(
            [device for absences in results.values() for device in absences.devices],
            max(absences.age_seconds for absences in results.values()),
            all(absences.has_quorum for absences in results.values()),
            loop.describe_errors(),
        )

    def _list_region_absences(self, region_name: str, summaries: Summaries) -> AbsenceList:
        gateway, names = self._select_gateway(region_name, summaries)
        pages: list[AbsenceLookup] = []
        start_index: int | None = 0
        deadline = time.monotonic() + CENSUS_TIMEOUT_SECONDS
        while start_index is not None:
            page = wait_for_lookup(gateway, partial(gateway.poll_absent_devices, start_index))
            if page.status != "found":
                raise NodeError(gateway.url, f"the proposer is unreachable: {page.reason}")
            is_outdated = (
                not (pages or page.has_quorum) and page.age_seconds >= MAX_ABSENCE_AGE_SECONDS
            )
            if is_outdated and time.monotonic() < deadline:
                # The query has started a census.
                time.sleep(CENSUS_POLL_SECONDS)
                continue
            if page.next_index is not None and page.next_index <= start_index:
                raise NodeError(gateway.url, f"the page at index {start_index} does not advance")
            pages.append(page)
            start_index = page.next_index
        devices = [
            replace(
                device, device_id=names.get_identifier(device.index), region=region_name or None
            )
            for page in pages
            for device in page.devices
        ]
        age_seconds = max(page.age_seconds for page in pages)
        return AbsenceList(devices, age_seconds, all(page.has_quorum for page in pages))

    def _select_gateway(
        self, region_name: str, summaries: Summaries
    ) -> tuple[NodeClient, DeviceNames]:
        """Return the node with the newest epoch, and the identifiers of its region, if any."""
        gateway = sort_by_epoch(summaries)[0]
        if isinstance(summary := summaries[gateway], NodeError):
            raise summary
        if self._load_names is None:
            return gateway, DeviceNames(summary.fleet_id, ())
        if (names := self._load_names(region_name)).fleet_id != summary.fleet_id:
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
        parts, coverage = self.query_hosts(lambda node: fetch_overloads(node, min_probability))
        return merge_overloads(list(parts), coverage)

    def get_model(self, model_hash: str) -> bytes:
        return self._find_first(f"model {model_hash}", lambda node: node.get_model(model_hash))[1]

    def list_versions(self) -> list[SavedVersion]:
        """Return the versions saved on any node that responds, by cluster and version."""
        versions = {}
        errors = []
        results = list(self._query_regions(NodeClient.list_versions))
        for _, result in results:
            if isinstance(result, NodeError):
                errors.append(result)
            else:
                versions.update({(saved.cluster_id, saved.version): saved for saved in result})
        if len(errors) == len(results):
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
