"""Polls the nodes on behalf of all open pages, and accumulates the clusters' chains."""

import asyncio
import math
import time
from collections import defaultdict
from contextlib import suppress

from msgspec import Struct

from meshfl.client.fleet import FleetClient, sort_by_epoch
from meshfl.client.node import NodeError
from meshfl.client.schema import ClusterInfo, NodeSummary, SavedVersion
from meshfl.client.status import FleetStatus
from meshfl.dashboard.devices import STATES, DeviceTable, DeviceView

MIN_POLL_INTERVAL_SECONDS = 2.0
# Lengthens the poll interval on large fleets, which bounds the load on their nodes.
MAX_POLLED_DEVICES_PER_SECOND = 40_000
MAX_CHAIN_LENGTH = 48
BUSIEST_DEVICE_COUNT = 8


class ChainLink(Struct):
    version: int
    round: int
    model_hash: str
    witnesses: list[str] = []
    # Known only for versions that were the head during a poll.
    validation_loss: float | None = None


class Snapshot(Struct, frozen=True):
    status: FleetStatus
    chains: dict[str, list[ChainLink]]
    busiest_devices: list[DeviceView]
    mean_sent_bytes: float
    # Meaning of the indexes in DeviceTable.encode_columns.
    states: tuple[str, ...]
    cluster_ids: list[str | None]
    poll_interval_seconds: float


class FleetMonitor:
    """Sends requests only while a page asks for snapshots. State changes on the event loop."""

    def __init__(self, client: FleetClient, devices: DeviceTable) -> None:
        self.devices = devices
        self._client = client
        self._chains: defaultdict[str, dict[int, ChainLink]] = defaultdict(dict)
        self._lock = asyncio.Lock()
        self._snapshot: Snapshot | None = None
        self._expiry_time = -math.inf

    async def get_snapshot(self) -> Snapshot:
        async with self._lock:
            if self._snapshot is None or time.monotonic() >= self._expiry_time:
                self._snapshot = self._build_snapshot(*await asyncio.to_thread(self._poll_nodes))
                self._expiry_time = time.monotonic() + self._snapshot.poll_interval_seconds
            return self._snapshot

    def _poll_nodes(self) -> tuple[FleetStatus, list[NodeSummary], list[SavedVersion]]:
        summaries = self._client.get_summaries(with_devices=True)
        status = self._client.get_status(summaries)
        if status.fleet is None:
            return status, [], []
        versions = []
        if limit := MAX_CHAIN_LENGTH * len(status.fleet.clusters):
            with suppress(NodeError):
                versions = sort_by_epoch(summaries)[0].list_versions(limit=limit)
        current_summaries = [
            summary
            for summary in summaries.values()
            if isinstance(summary, NodeSummary) and summary.fleet_id == status.fleet.fleet_id
        ]
        return status, current_summaries, versions

    def _build_snapshot(
        self, status: FleetStatus, summaries: list[NodeSummary], versions: list[SavedVersion]
    ) -> Snapshot:
        self.devices.update_rows(summaries)
        for saved in versions:
            self._get_link(saved).witnesses = saved.witnesses
        for cluster in status.fleet.clusters if status.fleet else ():
            if cluster.round:
                self._get_link(cluster).validation_loss = cluster.validation_loss
        for cluster_id, chain in self._chains.items():
            self._chains[cluster_id] = dict(sorted(chain.items())[-MAX_CHAIN_LENGTH:])
        return Snapshot(
            status=status,
            chains={name: list(chain.values()) for name, chain in self._chains.items()},
            busiest_devices=self.devices.list_busiest(BUSIEST_DEVICE_COUNT),
            mean_sent_bytes=self.devices.mean_sent_bytes,
            states=STATES,
            cluster_ids=list(self.devices.cluster_indexes),
            poll_interval_seconds=max(
                MIN_POLL_INTERVAL_SECONDS, len(self.devices.rows) / MAX_POLLED_DEVICES_PER_SECOND
            ),
        )

    def _get_link(self, record: SavedVersion | ClusterInfo) -> ChainLink:
        link = ChainLink(record.version, record.round, record.model_hash)
        return self._chains[record.cluster_id].setdefault(record.version, link)
