"""Polls the nodes on behalf of all open pages."""

import asyncio
import math
import secrets
import time
from collections import defaultdict
from collections.abc import Callable

from msgspec import Struct
from msgspec.structs import replace

from meshfl.client.alarms import list_alarms, list_notices
from meshfl.client.fleet import SLOW_ROUTE_SECONDS, FleetClient, query_status
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.region_poller import RegionPoller
from meshfl.client.regions import RegionLoop
from meshfl.client.schema import DeviceLookup, FleetInfo, Forecast, NodeSummary
from meshfl.client.status import FleetStatus, build_unreachable_status, join_statuses
from meshfl.dashboard.accuracy import AccuracyTracker, ErrorPoint
from meshfl.dashboard.clusters import ClusterDetails, ClusterTracker
from meshfl.dashboard.devices import STATES, DeviceTable, DeviceView, has_current_device
from meshfl.dashboard.inventory import Inventory
from meshfl.errors import InputError

MIN_POLL_INTERVAL_SECONDS = 2.0
# Lengthens the poll interval on large fleets, which bounds the load on their nodes.
MAX_POLLED_DEVICES_PER_SECOND = 40_000
# A page must tell a slow poll from a frozen server, so it gets the old snapshot after this long.
MAX_WAIT_SECONDS = 2.0
BUSIEST_DEVICE_COUNT = 8
FIRST_POLL_CAUSE = "no response through the mesh yet"


class Snapshot(Struct, frozen=True):
    status: FleetStatus
    alarms: list[str]
    notices: list[str]
    # The last known epoch, which outlasts `status.fleet` when no node responds.
    fleet: FleetInfo | None
    # Every node of the fleet is queried, not only gateways.
    has_all_nodes: bool
    # By cluster; None in a fleet of one region.
    cluster_regions: dict[str, str | None]
    details: dict[str, ClusterDetails]
    errors: dict[str, list[ErrorPoint]]
    busiest_devices: list[DeviceView]
    mean_sent_bytes: float
    traffic_period_seconds: float
    # Meaning of the indexes in DeviceTable.encode_columns.
    states: tuple[str, ...]
    cluster_ids: list[str | None]
    # Row numbers and positions are valid only under one `table_id`.
    table_id: str
    poll_unix_seconds: float
    # How long the next poll has been running.
    pending_seconds: float = 0.0


class ForecastResult(Struct, frozen=True):
    forecast: Forecast | None
    error: str | None = None


class FleetMonitor:
    """Sends requests only while a page asks for snapshots. State changes on the event loop."""

    def __init__(self, inventory: Inventory, devices: DeviceTable, *, has_all_nodes: bool) -> None:
        """`has_all_nodes` says that `inventory.client` queries every node of the fleet."""
        self._has_all_nodes = has_all_nodes
        self.devices = devices
        self._inventory = inventory
        self._table_id = secrets.token_hex(8)
        self._fleet: FleetInfo | None = None
        # By region.
        self._clusters: dict[str, ClusterTracker] = defaultdict(ClusterTracker)
        self._accuracy: dict[str, AccuracyTracker] = defaultdict(AccuracyTracker)
        self._region_poller = RegionPoller()
        # The nodes that responded to the last poll, by their own names.
        self._nodes: dict[str, NodeClient] = {}
        self._snapshot: Snapshot | None = None
        self._poll: asyncio.Task[None] | None = None
        self._poll_start_time = self._expiry_time = -math.inf
        # The identifier of the last search that is pending, and the function that continues it.
        self._lookup: tuple[str, Callable[[], DeviceLookup]] | None = None

    async def get_snapshot(self) -> Snapshot | None:
        """Return None while the first poll is running."""
        if self._poll is None and time.monotonic() >= self._expiry_time:
            self._poll_start_time = time.monotonic()
            self._poll = asyncio.create_task(self._update_snapshot())
        if self._poll is not None:
            try:
                await asyncio.wait_for(asyncio.shield(self._poll), MAX_WAIT_SECONDS)
            except TimeoutError:
                pending_seconds = time.monotonic() - self._poll_start_time
                return self._snapshot and replace(self._snapshot, pending_seconds=pending_seconds)
        return self._snapshot

    async def poll_device(self, device_id: str) -> DeviceLookup | None:
        """Start or continue a search through the mesh. Return None if none is possible."""
        previous, self._lookup = self._lookup, None
        try:
            if previous is not None and previous[0] == device_id:
                poll = previous[1]
            else:
                _, poll = await asyncio.to_thread(self._inventory.client.prepare_lookup, device_id)
            lookup = await asyncio.to_thread(poll)
        except (InputError, NodeError):
            return None
        if lookup.status == "pending":
            self._lookup = device_id, poll
        return lookup

    async def fetch_forecast(self, node_name: str, device_id: str) -> ForecastResult:
        """Only the device's own node has its forecast, which never crosses the mesh."""
        if (node := self._nodes.get(node_name)) is None:
            return ForecastResult(None, f"{node_name} does not respond")
        try:
            return ForecastResult(await asyncio.to_thread(node.get_forecast, device_id))
        except NodeError as error:
            return ForecastResult(None, error.cause)
        except InputError as error:
            return ForecastResult(None, str(error))

    async def _update_snapshot(self) -> None:
        try:
            status, summaries = await asyncio.to_thread(self._poll_nodes)
        finally:
            self._poll = None
        devices, now = self.devices, time.monotonic()
        has_outage = self._has_all_nodes and any(node.error for node in status.nodes)
        devices.update_rows(
            summaries, status.fleet, now, "unreachable" if has_outage else "unknown"
        )
        devices.mark_removed_rows(summaries, status.regions, self._inventory.revoked_ids)
        devices.current_regions = {s.region for s in summaries if has_current_device([s])} - {
            region.region for region in status.regions if region.health_outdated
        }
        self._fleet = status.fleet or self._fleet
        self._snapshot = Snapshot(
            status=status,
            alarms=list(filter(None, [*list_alarms(status), self._inventory.problem])),
            notices=list_notices(self._fleet, status.regions) if self._fleet else [],
            fleet=self._fleet,
            has_all_nodes=self._has_all_nodes,
            cluster_regions={
                k: name or None for name, t in self._clusters.items() for k in t.details
            },
            details={k: v for t in self._clusters.values() for k, v in t.details.items()},
            errors={k: v for t in self._accuracy.values() for k, v in t.errors.items()},
            busiest_devices=devices.list_busiest(BUSIEST_DEVICE_COUNT),
            mean_sent_bytes=devices.mean_sent_bytes,
            traffic_period_seconds=devices.traffic_period_seconds,
            states=STATES,
            cluster_ids=list(devices.cluster_indexes),
            table_id=self._table_id,
            poll_unix_seconds=time.time(),
        )
        interval_seconds = len(devices.rows) / MAX_POLLED_DEVICES_PER_SECOND
        self._expiry_time = now + max(MIN_POLL_INTERVAL_SECONDS, interval_seconds)

    def _poll_nodes(self) -> tuple[FleetStatus, list[NodeSummary]]:
        """Return the summaries of the queried nodes alone, also if they lead to other regions."""
        self._inventory.reload_if_changed()
        client = self._inventory.client
        groups = client.group_by_region(FleetClient(client.nodes).get_summaries(with_devices=True))
        statuses = RegionLoop(groups).map_regions(
            lambda name: query_status(name, groups[name]), is_concurrent=True
        )
        fleet_ids = {status.fleet.fleet_id for status in statuses.values() if status.fleet}
        current = {
            node: summary
            for group in groups.values()
            for node, summary in group.items()
            if isinstance(summary, NodeSummary) and summary.fleet_id in fleet_ids
        }
        if current and not self._has_all_nodes:
            statuses |= self._poll_other_regions(statuses, current)
        for name, status in statuses.items():
            if status.fleet is None:
                continue
            # A cluster whose members are all revoked stays in the epochs until the next partition.
            clusters = [cluster for cluster in status.fleet.clusters if cluster.member_count]
            fleet = replace(status.fleet, clusters=clusters)
            statuses[name] = replace(status, fleet=fleet)
            # A far region has none. Its histories would occupy the radio of each region on the way.
            own = {node: s for node, s in current.items() if s.fleet_id == fleet.fleet_id}
            self._clusters[name].update_details(fleet, {**own})
            self._accuracy[name].update_errors(fleet, own)
        self._nodes = {summary.name: node for node, summary in current.items()}
        return join_statuses(list(statuses.values())), list(current.values())

    def _poll_other_regions(
        self, statuses: dict[str, FleetStatus], summaries: dict[NodeClient, NodeSummary]
    ) -> dict[str, FleetStatus]:
        """Any node of a border may answer for its region, so its own devices are left out."""
        names = [name for name, status in statuses.items() if name and status.fleet is None]
        gateways = {summary.region: node for node, summary in summaries.items() if summary.region}
        # Each poll crosses the mesh, and a region's health changes once per round.
        round_seconds = min(summary.round_interval_seconds for summary in summaries.values())
        polled = self._region_poller.poll_regions(
            gateways, names, round_seconds / 2, SLOW_ROUTE_SECONDS
        )
        results = {}
        for name in names:
            status = polled.get(name) or build_unreachable_status(name, FIRST_POLL_CAUSE)
            node_names = [f"a node of region {name!r}"]
            results[name] = replace(
                status,
                state_counts={},
                activity={},
                waiting=[replace(e, node_names=node_names) for e in status.waiting if e.is_fault],
                nodes=statuses[name].nodes,
                regions=[replace(region, state_counts={}) for region in status.regions],
            )
        return results
