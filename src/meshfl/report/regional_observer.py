"""Follows a run of several regions, with one RunObserver for each.

The fleet completes a round when every *active* region has, and the round lasts as long as in the
slowest one. A region is active unless it has had no majority for SHUTDOWN_SECONDS. For example, if
"north" is at round 9, "south" at round 4 and "east" has lost its majority, the fleet is at round 4,
and `list_stalled_regions` names "east".
"""

import math
from collections.abc import Iterable, Sequence
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from meshfl.protocol import history
from meshfl.protocol.regions import Region
from meshfl.readings.components import split_links
from meshfl.report.decided_epochs import DecidedEpochs
from meshfl.report.observed_run import CompletedRound, ObservedRun
from meshfl.report.observer import SHUTDOWN_SECONDS, SNAPSHOT_LIMIT, RunObserver
from meshfl.report.topology import Indexes

# A region, and the fleet's rows of those of its initial devices that are known.
RegionRows = tuple[Region, Indexes]


class RegionalObserver(ObservedRun):
    """Has the results of RunObserver. Its served positions are in the order of the fleet's rows."""

    def __init__(
        self,
        device_ids: Sequence[str],
        links: Indexes,
        regions: Sequence[RegionRows],
        start_time: float | None = None,
    ) -> None:
        super().__init__(start_time)
        self.regions: dict[str, RunObserver] = {}
        self._fleet_rows: list[Indexes] = []
        self._row_count = len(device_ids)
        labels = np.full(len(device_ids), len(regions), np.min_scalar_type(len(regions)))
        for label, (_, rows) in enumerate(regions):
            labels[rows] = label
        parts = split_links(links, labels, len(regions))
        for (region, _), (rows, local_links, _) in zip(regions, parts, strict=True):
            local_ids = list(map(device_ids.__getitem__, rows.tolist()))
            local_ids += [""] * (region.device_count - len(rows))
            self.regions[region.name] = RunObserver(
                local_ids, local_links, start_time=start_time, snapshot_limit=0, fleet_run=self
            )
            self._fleet_rows.append(rows)
        # The regions of which nothing is known, and their devices.
        self.missing_names = [name for name in regions[0][0].names if name not in self.regions]
        known_count = sum(region.device_count for region, _ in regions)
        self._missing_count = max(len(device_ids) - known_count, 0)
        self._node_regions: dict[str, RunObserver] = {}
        self._progress = dict.fromkeys(self.regions.values(), (0, 0))
        # For each region without a majority, the seconds from which it is not active.
        self._inactive_seconds: dict[RunObserver, float] = {}
        self._check_seconds = math.inf

    def list_regions(self) -> list[RunObserver]:
        return list(self.regions.values())

    @property
    def epochs(self) -> DecidedEpochs:
        """Those of the region with the highest epoch."""
        return max(self.regions.values(), key=attrgetter("epoch")).epochs

    @property
    def epoch(self) -> int:
        return self.epochs.newest.epoch

    @property
    def heads(self) -> tuple[history.HeadSummary, ...]:
        return tuple(head for region in self.regions.values() for head in region.heads)

    @property
    def device_count(self) -> int:
        return sum(region.device_count for region in self.regions.values()) + self._missing_count

    @property
    def member_count(self) -> int:
        return sum(region.member_count for region in self.regions.values()) + self._missing_count

    @property
    def connected_count(self) -> int:
        return sum(r.connected_count for r in self.regions.values() if r.has_majority)

    @property
    def ahead_count(self) -> int:
        return sum(
            r.connected_count if r.completed_round > self.completed_round else r.ahead_count
            for r in self.regions.values()
            if r.has_majority and r.completed_round >= self.completed_round
        )

    @property
    def has_majority(self) -> bool:
        return any(region.has_majority for region in self.regions.values())

    @property
    def startup_seconds(self) -> float | None:
        values = (region.startup_seconds for region in self.regions.values())
        return max((seconds for seconds in values if seconds is not None), default=None)

    @property
    def bootstrap_seconds(self) -> float | None:
        """When the last region had clusters. Only a region without a majority may lack them."""
        regions = self.regions.values()
        if any(region.bootstrap_seconds is None and region.has_majority for region in regions):
            return None
        values = (region.bootstrap_seconds for region in regions)
        return max((seconds for seconds in values if seconds is not None), default=None)

    @property
    def node_devices(self) -> dict[str, Indexes]:
        return {n: d for region in self.regions.values() for n, d in region.node_devices.items()}

    def has_member(self, node: str) -> bool:
        return self._node_regions[node].has_member(node)

    def count_nodes(self) -> int:
        return sum(region.count_nodes() for region in self.regions.values())

    def count_never_served(self) -> int:
        return sum(r.count_never_served() for r in self.regions.values()) + self._missing_count

    def get_running_count(self) -> int:
        return sum(region.get_running_count() for region in self.regions.values())

    def get_byte_counts(self) -> NDArray[np.int64]:
        return np.concatenate([region.get_byte_counts() for region in self.regions.values()])

    def get_bytes_per_round(self) -> NDArray[np.float64]:
        return np.concatenate([region.get_bytes_per_round() for region in self.regions.values()])

    def get_served_positions(self) -> NDArray[np.int32]:
        positions = np.full(self._row_count, -1, np.int32)
        for region, rows in zip(self.regions.values(), self._fleet_rows, strict=True):
            positions[rows] = region.get_row_positions(region.get_served_positions())[: len(rows)]
        return positions

    def get_row_positions(self, served_positions: NDArray[np.int32]) -> NDArray[np.int32]:
        return served_positions

    def find_member_rows(self) -> NDArray[np.intp]:
        is_member = np.full(self._row_count, True)
        for region, rows in zip(self.regions.values(), self._fleet_rows, strict=True):
            is_member[rows] = np.isin(np.arange(len(rows)), region.find_member_rows())
        return np.flatnonzero(is_member)

    def list_servable_positions(self) -> list[int]:
        return [i for region in self.regions.values() for i in region.list_servable_positions()]

    def summarize_restarts(self) -> dict[str, int | None]:
        first, *others = (region.restarts for region in self.regions.values())
        return first.summarize_waits(*others)

    def has_finished_round(self, round_number: int) -> bool:
        if self.completed_round < round_number:
            return False
        return all(region.has_finished_round(round_number) for region in self._list_active())

    def list_unfinished_rounds(self, default_interval_seconds: float) -> list[float]:
        """Return those of the region that has been stalled for longest."""
        return max(self._map_unfinished_rounds(default_interval_seconds).values())

    def list_stalled_regions(self, default_interval_seconds: float) -> list[str]:
        """Return the regions with an overdue round at the end of the run, or without a history."""
        ages = self._map_unfinished_rounds(default_interval_seconds)
        return [name for name in self.regions if ages[name]] + self.missing_names

    def add_entry(self, entry: history.Entry) -> None:
        if isinstance(entry.event, history.Boot):
            self.assign_node(entry.node, entry.event.get_region().name)
        self._advance_clock(entry.time)
        region = self._node_regions[entry.node]
        region.start_time, region.elapsed_seconds = self.start_time, self.elapsed_seconds
        region.add_entry(entry)
        self._follow_region(region)

    def assign_node(self, node: str, region_name: str) -> RunObserver:
        region = self._node_regions[node] = self.regions[region_name]
        return region

    def stop_node(self, node: str) -> None:
        if region := self._node_regions.get(node):
            region.stop_node(node)
            self._follow_region(region)

    def set_node_paused(self, node: str, is_paused: bool) -> None:
        if region := self._node_regions.get(node):
            region.set_node_paused(node, is_paused)
            self._follow_region(region)

    def _map_unfinished_rounds(self, interval_seconds: float) -> dict[str, list[float]]:
        for region in self.regions.values():
            region.start_time, region.end_time = self.start_time, self.end_time
            region.elapsed_seconds = self.elapsed_seconds
        return {n: r.list_unfinished_rounds(interval_seconds) for n, r in self.regions.items()}

    def _list_active(self) -> list[RunObserver]:
        return [
            region
            for region in self.regions.values()
            if self._inactive_seconds.get(region, math.inf) > self.elapsed_seconds
        ]

    def _follow_region(self, region: RunObserver) -> None:
        """Visit the other regions only if this one's progress has changed."""
        if region.has_majority:
            self._inactive_seconds.pop(region, None)
        elif region not in self._inactive_seconds:
            # The nodes of a run do not stop at once, and the faster regions must not end it.
            self._inactive_seconds[region] = self.elapsed_seconds + SHUTDOWN_SECONDS
            self._check_seconds = min(self._check_seconds, self._inactive_seconds[region])
        progress = region.first_round_index, region.completed_round
        if progress[0] != self._progress[region][0]:
            self.completed_round, self.first_round_index = 0, len(self.rounds)
        if progress != self._progress[region] or self._check_seconds <= self.elapsed_seconds:
            self._progress[region] = progress
            pending = (s for s in self._inactive_seconds.values() if s > self.elapsed_seconds)
            self._check_seconds = min(pending, default=math.inf)
            self._complete_rounds(self._list_active())

    def _complete_rounds(self, regions: list[RunObserver]) -> None:
        while regions and all(r.completed_round > self.completed_round for r in regions):
            self.completed_round += 1
            if parts := list(_find_rounds(regions, self.completed_round)):
                has_snapshot = len(self.rounds) < SNAPSHOT_LIMIT
                self.rounds.append(
                    CompletedRound(
                        self.completed_round,
                        self.elapsed_seconds - max(part.duration_seconds for part in parts),
                        self.elapsed_seconds,
                        self.connected_count,
                        {key: n for part in parts for key, n in part.cluster_rounds.items()},
                        self.get_served_positions() if has_snapshot else None,
                    )
                )


Observer = RunObserver | RegionalObserver


def create_observer(
    device_ids: Sequence[str],
    links: Indexes,
    regions: Sequence[RegionRows],
    start_time: float | None = None,
) -> Observer:
    if regions and regions[0][0].name:
        return RegionalObserver(device_ids, links, regions, start_time)
    return RunObserver(device_ids, links, start_time=start_time)


def select_region(observer: Observer, node: str, region_name: str) -> RunObserver:
    """Return the observer of a node whose history may not have begun."""
    return (
        observer if isinstance(observer, RunObserver) else observer.assign_node(node, region_name)
    )


def locate_regions(
    device_ids: Sequence[str], region_ids: dict[Region, list[str]]
) -> list[RegionRows]:
    """Find the identifiers of each region's initial devices among the fleet's `device_ids`."""
    from meshfl.readings.topology import find_identifiers

    regions = sorted(filter(attrgetter("name"), region_ids), key=attrgetter("number"))
    if not regions:
        return []
    rows = find_identifiers([key for r in regions for key in region_ids[r]], device_ids)
    parts = np.split(rows, np.cumsum([len(region_ids[region]) for region in regions]))
    return [(region, part[part >= 0]) for region, part in zip(regions, parts, strict=False)]


def _find_rounds(regions: list[RunObserver], round_number: int) -> Iterable[CompletedRound]:
    """A region lacks the rounds that it completed before this run."""
    for region in regions:
        index = len(region.rounds) - 1 - (region.completed_round - round_number)
        if index >= region.first_round_index:
            yield region.rounds[index]
