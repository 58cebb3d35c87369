"""Follows the regions behind gateways, for observers that must answer at once.

Invariant: no caller waits for the mesh, and no region for another. For example, while the search
for a route to a dead "south" takes minutes, "north" is updated, and "south" is unreachable.
"""

import math
import threading
import time
from collections import defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.routes import RouteFinder
from meshfl.client.schema import FleetInfo, NodeSummary
from meshfl.client.status import FleetStatus, build_status, build_unreachable_status, lacks_quorum

# A poll is overdue after the caller's timeout, or after this multiple of the last one's duration.
TIMEOUT_FACTOR = 3


@dataclass
class RegionPoll:
    # The result of the last poll that has ended, and the route that it took.
    status: FleetStatus | None = None
    client: NodeClient | None = None
    end_time: float = -math.inf
    # Of the last poll that succeeded.
    duration_seconds: float = 0.0
    # None while no poll runs.
    start_time: float | None = None


class RegionPoller:
    """Sends requests only while `poll_regions` is called."""

    def __init__(self) -> None:
        self._polls: dict[str, RegionPoll] = defaultdict(RegionPoll)
        self._finders: dict[NodeClient, RouteFinder] = {}
        # Guards `status` and the times of each poll.
        self._lock = threading.Lock()

    def poll_regions(
        self,
        gateways: Mapping[str, NodeClient],
        names: Iterable[str],
        interval_seconds: float,
        timeout_seconds: float,
    ) -> dict[str, FleetStatus]:
        """Start the polls that are due. Omit a region whose first result may still arrive in time.

        `gateways` are by their own regions. A status describes the one node that has answered.
        """
        with self._lock:
            self._finders = {
                node: self._finders.get(node) or RouteFinder(node, region)
                for region, node in gateways.items()
            }
            results = {n: self._poll_region(n, interval_seconds, timeout_seconds) for n in names}
        return {name: status for name, status in results.items() if status}

    def _poll_region(
        self, name: str, interval_seconds: float, timeout_seconds: float
    ) -> FleetStatus | None:
        poll, now = self._polls[name], time.monotonic()
        timeout_seconds = max(timeout_seconds, TIMEOUT_FACTOR * poll.duration_seconds)
        age_seconds = now - poll.end_time
        if poll.start_time is None and age_seconds >= interval_seconds:
            if age_seconds > 2 * interval_seconds + timeout_seconds:
                # No caller has asked meanwhile.
                poll.status = None
            poll.start_time = now
            arguments = name, poll, list(self._finders.values())
            threading.Thread(target=self._run_poll, args=arguments, daemon=True).start()
        if poll.start_time is not None and now - poll.start_time > timeout_seconds:
            cause = f"no response through the mesh within {timeout_seconds:,.0f} s"
            return build_unreachable_status(name, cause)
        return poll.status and _add_age(poll.status, age_seconds)

    def _run_poll(self, name: str, poll: RegionPoll, finders: list[RouteFinder]) -> None:
        start_time, result, status = time.monotonic(), None, None
        try:
            if client := poll.client:
                # A finder may have to repeat its search, which costs a request per region.
                with suppress(NodeError):
                    result = client, _query_region(client)
            results = (finder.send_request(name, _query_region) for finder in finders)
            if not (result := result or next(filter(None, results), None)):
                cause = "no route through the mesh reaches one of its nodes"
                poll.client, status = None, build_unreachable_status(name, cause)
                return
            client, (summary, fleet) = result
            poll.client, status = client, build_status({client: summary}, fleet, name)
            poll.duration_seconds = time.monotonic() - start_time
            if lacks_quorum([summary]):
                # A new search may find a route to the region's majority.
                poll.client, self._finders = None, {}
        finally:
            with self._lock:
                poll.status, poll.end_time, poll.start_time = status, time.monotonic(), None


def _query_region(client: NodeClient) -> tuple[NodeSummary, FleetInfo]:
    return client.get_summary(), client.get_fleet()


def _add_age(status: FleetStatus, seconds: float) -> FleetStatus:
    if status.fleet is None or (health := status.fleet.health) is None:
        return status
    health = replace(health, age_seconds=health.age_seconds + seconds)
    regions = [replace(region, health=health) for region in status.regions]
    return replace(status, fleet=replace(status.fleet, health=health), regions=regions)
