"""Finds the routes from a gateway to other regions, by a breadth-first search over their borders.

No node keeps a routing table. For example, a gateway in "west" names "north" and "south" as its
adjacent regions, and both name "east". If ("north", "east") fails, the search tries the other.
"""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import TypeVar

from meshfl.client.node import MAX_FORWARDED_COUNT, NodeClient, NodeError
from meshfl.client.schema import AbsenceLookup, BorderLookup, DeviceLookup

# A node ends a query of the mesh after 300 s, and starts it again if its device has restarted.
LOOKUP_TIMEOUT_SECONDS = 600.0
# The requests of one command start within this time, and so repeat no failed search.
SHARED_SEARCH_SECONDS = 1.0

Result = TypeVar("Result")
Lookup = TypeVar("Lookup", DeviceLookup, AbsenceLookup, BorderLookup)


def wait_for_lookup(node: NodeClient, poll: Callable[[], Lookup]) -> Lookup:
    """`node` holds each request that is pending for a second."""
    timeout_seconds = min(LOOKUP_TIMEOUT_SECONDS, node.route_timeout_seconds)
    deadline = time.monotonic() + timeout_seconds
    while (lookup := poll()).status == "pending":
        if time.monotonic() > deadline:
            raise NodeError(node.url, f"no result within {timeout_seconds:g} s")
    return lookup


class RouteFinder:
    """Thread-safe. Concurrent requests share one search, which goes only as far as they need."""

    def __init__(self, gateway: NodeClient, own_region: str) -> None:
        self._gateway, self._own_region = gateway, own_region
        self._lock = threading.Lock()
        self._restart_search()

    def send_request(
        self, region: str, request: Callable[[NodeClient], Result]
    ) -> tuple[NodeClient, Result] | None:
        """Return a client of `region` and its result, or None if a fresh search finds no route.

        A route that fails is always searched again, however recently it was found.
        """
        start_time, has_failed_route = time.monotonic(), False
        while True:
            with self._lock:
                while region not in self._clients and (reached := next(self._search, None)):
                    self._clients[reached[0]] = reached[1]
                client, search_time = self._clients.get(region), self._search_time
            if client is not None:
                with suppress(NodeError):
                    return client, request(client)
                if has_failed_route:
                    return None
                has_failed_route = True
            elif search_time >= start_time - SHARED_SEARCH_SECONDS:
                return None
            with self._lock:
                if self._search_time == search_time:
                    self._restart_search()

    def _restart_search(self) -> None:
        self._clients: dict[str, NodeClient] = {}
        self._search = _search_regions(self._gateway, self._own_region)
        self._search_time = time.monotonic()


def _search_regions(gateway: NodeClient, own_region: str) -> Iterator[tuple[str, NodeClient]]:
    """Yield each region that answers, with its client, the nearest first.

    A route that ends on a minority side counts only once no other route to that region remains.
    """
    reached: set[str] = set()
    minority_clients: dict[str, NodeClient] = {}
    candidates = {own_region: [gateway]}
    while candidates:
        clients = {region: routes.pop(0) for region, routes in candidates.items()}
        with ThreadPoolExecutor(MAX_FORWARDED_COUNT) as executor:
            lookups = list(executor.map(_query_adjacent_regions, clients.values()))
        for (region, client), lookup in zip(clients.items(), lookups, strict=True):
            if lookup is None:
                continue
            if lookup.reaches_majority or region == own_region:
                reached.add(region)
                yield region, client
            elif minority_clients.setdefault(region, client) is not client:
                continue
            for adjacent in lookup.regions:
                candidates.setdefault(adjacent, []).append(client.enter_region(adjacent))
        candidates = {r: left for r, left in candidates.items() if left and r not in reached}
    yield from (pair for pair in minority_clients.items() if pair[0] not in reached)


def _query_adjacent_regions(client: NodeClient) -> BorderLookup | None:
    """Return None if the region does not answer. One without a proposer leads nowhere."""
    with suppress(NodeError):
        return wait_for_lookup(client, client.poll_adjacent_regions)
    return None
