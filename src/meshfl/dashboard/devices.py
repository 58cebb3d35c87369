"""Per-device columns behind the map: position, state, cluster, version and recent traffic."""

import math
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike, NDArray

from meshfl.client.schema import FleetInfo, NodeSummary, Serving
from meshfl.client.status import RegionStatus, count_voters
from meshfl.protocol.status import CURRENT_STATES, is_cluster_pause

# The browser receives indexes into this tuple.
STATES = (
    # No queried node hosts the device.
    "unknown",
    # Revoked, or otherwise no part of the fleet. The map omits it.
    "removed",
    # Its node is queried, and does not respond.
    "unreachable",
    "training",
    "paused",
    "recovering",
    "bootstrapping",
    "insufficient_history",
    "stopped",
)
# `sent` counts the bytes of the current and the previous period, `period_sent` of the current one.
ROW_TYPE = np.dtype(
    [
        ("state", "u1"),
        ("is_outside_roster", "?"),
        ("cluster", "<u2"),
        ("node", "<u4"),
        ("serving", object),
        ("counter", "i8"),
        ("sent", "i8"),
        ("period_sent", "i8"),
    ]
)
# A period is the round interval, or this long, so that it holds several rounds and polls.
MIN_TRAFFIC_PERIOD_SECONDS = 10.0


class DeviceView(Struct, frozen=True):
    row: int
    device_id: str
    node: str | None
    state: str
    cluster_id: str | None
    serving: Serving | None
    # Rounds from `serving` to the head of its cluster; None if that cluster no longer exists.
    lag_rounds: int | None
    # False if the queried nodes may have missed epochs, which makes `lag_rounds` a lower bound.
    is_lag_exact: bool
    sent_bytes: int
    load_ratio: float


def intern_name(indexes: dict[str | None, int], name: str | None) -> int:
    return indexes.setdefault(name, len(indexes))


def normalize_id(device_id: str) -> str:
    return "".join(device_id.casefold().split())


def has_current_device(summaries: Iterable[NodeSummary]) -> bool:
    """Return whether any device follows the fleet's epochs."""
    return any(
        group.state in CURRENT_STATES or is_cluster_pause(group.reason, group.cluster_id)
        for summary in summaries
        for group in summary.groups
    )


class DeviceTable:
    """One row per device. Rows are only appended, so that a row number stays valid."""

    def __init__(self, device_ids: Sequence[str], positions: ArrayLike | None) -> None:
        self.device_ids = list(device_ids)
        self.rows = {device_id: row for row, device_id in enumerate(self.device_ids)}
        self.cluster_indexes: dict[str | None, int] = {None: 0}
        # The regions in which a queried node follows the epochs.
        self.current_regions: set[str | None] = set()
        self._node_regions: dict[str, str | None] = {}
        self.mean_sent_bytes = 0.0
        self.traffic_period_seconds = MIN_TRAFFIC_PERIOD_SECONDS
        self._period_start_time = -math.inf
        self._uptimes: dict[str, float] = {}
        self._roster_size = 0
        self._head_rounds: dict[str, int] = {}
        self._node_indexes: dict[str | None, int] = {None: 0}
        self._positions = np.asarray([] if positions is None else positions, float).reshape(-1, 2)
        self._table = np.zeros(len(self.device_ids), ROW_TYPE)

    def update_rows(
        self,
        summaries: Sequence[NodeSummary],
        fleet: FleetInfo | None,
        now: float,
        unseen_state: str = "unknown",
    ) -> None:
        """Devices of nodes absent from `summaries` are unreachable, and keep their other columns.

        Devices that no node has listed yet get `unseen_state`.
        """
        if fleet:
            self._head_rounds = {cluster.cluster_id: cluster.round for cluster in fleet.clusters}
        intervals = [summary.round_interval_seconds for summary in summaries]
        self.traffic_period_seconds = max([MIN_TRAFFIC_PERIOD_SECONDS, *intervals])
        period_count = (now - self._period_start_time) / self.traffic_period_seconds
        if period_count >= 2:
            self._table["period_sent"] = 0
        nodes, states = self._table["node"], self._table["state"]
        responding = [intern_name(self._node_indexes, summary.name) for summary in summaries]
        states[:] = STATES.index("unreachable")
        states[nodes == 0] = STATES.index(unseen_state)
        states[np.isin(nodes, responding)] = STATES.index("removed")
        for summary in summaries:
            self._update_node(summary)
        if period_count >= 1:
            self._period_start_time = now
            self._table["sent"], self._table["period_sent"] = self._table["period_sent"], 0
        is_reachable = self._table["state"] > STATES.index("unreachable")
        self._table["sent"] *= is_reachable
        sent_bytes = self._table["sent"][is_reachable]
        self.mean_sent_bytes = float(sent_bytes.mean()) if len(sent_bytes) else 0.0

    def mark_removed_rows(
        self,
        summaries: Sequence[NodeSummary],
        regions: Sequence[RegionStatus],
        revoked_ids: Iterable[str],
    ) -> None:
        """Call it after `update_rows`. A device that a node lists is never removed."""
        states, is_outside = self._table["state"], self._table["is_outside_roster"]
        is_unlisted = states <= STATES.index("unreachable")
        if all(region.roster_size for region in regions):
            roster_size = sum(region.roster_size or 0 for region in regions)
            epochs = {region.region: region.epoch for region in regions}
            voter_count = sum(count_voters(s) for s in summaries if s.epoch == epochs.get(s.region))
            if voter_count == roster_size:
                is_outside[:] = True
            elif roster_size > self._roster_size:
                is_outside[:] = False
            self._roster_size = roster_size
        is_outside &= is_unlisted
        is_removed = is_outside.copy()
        is_removed[[self.rows[name] for name in revoked_ids if name in self.rows]] = True
        states[is_removed & is_unlisted] = STATES.index("removed")

    def find_row(self, text: str) -> int | None:
        """Prefer an exact identifier, then ignore case and white space."""
        if text in self.rows:
            return self.rows[text]
        key = normalize_id(text)
        return next((row for name, row in self.rows.items() if normalize_id(name) == key), None)

    def get_view(self, row: int) -> DeviceView:
        state, _, cluster, node, serving, _, sent_bytes, _ = self._table[row].item()
        node_name = list(self._node_indexes)[node]
        lag_rounds = None
        if serving and serving.cluster_id in self._head_rounds:
            lag_rounds = max(self._head_rounds[serving.cluster_id] - serving.round, 0)
        return DeviceView(
            row=row,
            device_id=self.device_ids[row],
            node=node_name,
            state=STATES[state],
            cluster_id=list(self.cluster_indexes)[cluster],
            serving=serving,
            lag_rounds=lag_rounds,
            is_lag_exact=self._node_regions.get(node_name or "") in self.current_regions,
            sent_bytes=sent_bytes,
            load_ratio=sent_bytes / max(self.mean_sent_bytes, 1),
        )

    def list_busiest(self, count: int) -> list[DeviceView]:
        sent_bytes = self._table["sent"]
        rows = np.argsort(-sent_bytes)[:count]
        return [self.get_view(int(row)) for row in rows if sent_bytes[row]]

    def encode_columns(self) -> bytes:
        """Return three arrays: uint16 cluster, uint8 state, uint8 load in tenths of the mean."""
        load = np.rint(10 * self._table["sent"] / max(self.mean_sent_bytes, 1)).clip(0, 255)
        columns = self._table["cluster"], self._table["state"], load.astype("u1")
        return b"".join(column.tobytes() for column in columns)

    def encode_positions(self) -> bytes:
        """Return float32 (x, y) pairs, y down. Devices without a position form a grid below."""
        points = np.full((len(self.device_ids), 2), np.nan)
        points[: len(self._positions)] = self._positions * (1, -1)
        is_known = np.isfinite(points).all(axis=1)
        grid_top = 0.0
        if is_known.any():
            points -= points[is_known].min(axis=0)
            points /= points[is_known].max() or 1
            grid_top = points[is_known, 1].max() + 0.05
        column_count = math.isqrt(len(points)) + 1
        grid_rows, grid_columns = np.divmod(np.arange(np.sum(~is_known)), column_count)
        grid = np.column_stack([grid_columns, grid_rows]) / column_count
        points[~is_known] = grid + np.array([0, grid_top])
        return points.astype("<f4").tobytes()

    def _update_node(self, summary: NodeSummary) -> None:
        if summary.devices is None:
            return
        self._node_regions[summary.name] = summary.region
        rows = self._get_rows(summary.devices.device_ids)
        group_indexes = np.array(summary.devices.group_indexes, np.intp)
        states = [STATES.index(group.state) for group in summary.groups]
        clusters = [intern_name(self.cluster_indexes, group.cluster_id) for group in summary.groups]
        table = self._table
        table["state"][rows] = np.array(states)[group_indexes]
        table["cluster"][rows] = np.array(clusters)[group_indexes]
        table["node"][rows] = intern_name(self._node_indexes, summary.name)
        table["serving"][rows] = np.array([group.serving for group in summary.groups], object)[
            group_indexes
        ]
        counters = np.array(summary.devices.sent_bytes, np.int64)
        increments = counters - table["counter"][rows]
        elapsed_seconds = summary.uptime_seconds - self._uptimes.get(summary.name, 0.0)
        self._uptimes[summary.name] = summary.uptime_seconds
        if elapsed_seconds < 0 or (increments < 0).any():
            # A restart resets the counters, and changes the devices' positions in the tree.
            increments, elapsed_seconds = counters, summary.uptime_seconds
            table["sent"][rows] = table["period_sent"][rows] = 0
        if elapsed_seconds > self.traffic_period_seconds:
            increments = (increments * self.traffic_period_seconds / elapsed_seconds).astype(
                np.int64
            )
        table["sent"][rows] += increments
        table["period_sent"][rows] += increments
        table["counter"][rows] = counters

    def _get_rows(self, device_ids: Sequence[str]) -> NDArray[np.intp]:
        rows = np.array([self.rows.get(device_id, -1) for device_id in device_ids], np.intp)
        for index in np.flatnonzero(rows < 0).tolist():
            rows[index] = self.rows[device_ids[index]] = len(self.device_ids)
            self.device_ids.append(device_ids[index])
        if added_count := len(self.device_ids) - len(self._table):
            self._table = np.concatenate([self._table, np.zeros(added_count, ROW_TYPE)])
        return rows
