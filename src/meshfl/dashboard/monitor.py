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
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import DeviceLookup, FleetInfo, Forecast, NodeSummary
from meshfl.client.status import FleetStatus
from meshfl.dashboard.accuracy import AccuracyTracker, ErrorPoint
from meshfl.dashboard.clusters import ClusterDetails, ClusterTracker
from meshfl.dashboard.devices import STATES, DeviceTable, DeviceView, has_current_device
from meshfl.dashboard.inventory import Inventory
from meshfl.errors import InputError
from meshfl.protocol.regions import Region

MIN_POLL_INTERVAL_SECONDS = 2.0
# Lengthens the poll interval on large fleets, which bounds the load on their nodes.
MAX_POLLED_DEVICES_PER_SECOND = 40_000
# A page must tell a slow poll from a frozen server, so it gets the old snapshot after this long.
MAX_WAIT_SECONDS = 2.0
BUSIEST_DEVICE_COUNT = 8


class Snapshot(Struct, frozen=True):
    status: FleetStatus
    alarms: list[str]
    notices: list[str]
    # The last known epoch, which outlasts `status.fleet` when no node responds.
    fleet: FleetInfo | None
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
        self._clusters: dict[str | None, ClusterTracker] = defaultdict(ClusterTracker)
        self._accuracy: dict[str | None, AccuracyTracker] = defaultdict(AccuracyTracker)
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
        current_regions = {s.region for s in summaries if has_current_device([s])}
        devices.are_heads_current = not status.health_outdated and all(
            region.region in current_regions for region in status.regions
        )
        self._fleet = status.fleet or self._fleet
        self._snapshot = Snapshot(
            status=status,
            alarms=list(filter(None, [*list_alarms(status), self._inventory.problem])),
            notices=list_notices(self._fleet) if self._fleet else [],
            fleet=self._fleet,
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
        if any(node.route for node in self._nodes.values()):
            # Each poll crosses the mesh, and a region's health changes once per round.
            interval_seconds = max(interval_seconds, summaries[0].round_interval_seconds / 2)
        self._expiry_time = now + max(MIN_POLL_INTERVAL_SECONDS, interval_seconds)

    def _poll_nodes(self) -> tuple[FleetStatus, list[NodeSummary]]:
        self._inventory.reload_if_changed()
        summaries = self._inventory.client.get_summaries(with_devices=True)
        status = self._inventory.client.get_status(summaries)
        if status.fleet is None:
            self._nodes = {}
            return status, []
        fleet_ids = {region.fleet_id for region in status.regions}
        current = {
            node: summary
            for node, summary in summaries.items()
            if isinstance(summary, NodeSummary) and summary.fleet_id in fleet_ids
        }
        # A cluster whose members are all revoked stays in the epochs until the next partition.
        fleet = replace(status.fleet, clusters=[c for c in status.fleet.clusters if c.member_count])
        for region in status.regions:
            own = {node: s for node, s in current.items() if s.fleet_id == region.fleet_id}
            if own and region.epoch is not None:
                prefix = Region(region.region or "").cluster_prefix
                clusters = [c for c in fleet.clusters if c.cluster_id.startswith(prefix)]
                part = replace(fleet, epoch=region.epoch, clusters=clusters, health=region.health)
                # A region's histories would occupy the radio of each region on its route.
                direct = {node: summary for node, summary in own.items() if not node.route}
                self._clusters[region.region].update_details(part, {**direct})
                self._accuracy[region.region].update_errors(part, direct)
        self._nodes = {summary.name: node for node, summary in current.items()}
        return replace(status, fleet=fleet), list(current.values())
