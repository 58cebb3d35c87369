"""Finds the routes from a gateway to other regions, by a breadth-first search over their borders.

No node keeps a routing table. For example, a gateway in "west" names "north" and "south" as its
adjacent regions, and both name "east". If ("north", "east") fails, the search tries the other.
"""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import NamedTuple, TypeVar

from meshfl.client.node import MAX_FORWARDED_COUNT, NodeClient, NodeError
from meshfl.client.schema import AbsenceLookup, BorderLookup, DeviceLookup

# A node ends a query of the mesh after 300 s, and starts it again if its device has restarted.
LOOKUP_TIMEOUT_SECONDS = 600.0
# The requests of one command start within this time, and so repeat no failed search.
SHARED_SEARCH_SECONDS = 1.0
# The search continues past a region that has not answered within this time. Its routes are the
# shortest ones as long as all regions answer sooner.
STRAGGLER_SECONDS = 1.0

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
        self._search = _RouteSearch(gateway, own_region)

    def send_request(
        self, region: str, request: Callable[[NodeClient], Result]
    ) -> tuple[NodeClient, Result] | None:
        """Return a client of `region` and its result, or None if a fresh search finds no route.

        A route that fails is always searched again, however recently it was found.
        """
        start_time, has_failed_route = time.monotonic(), False
        while True:
            search = self._search
            if (client := search.find_client(region)) is not None:
                with suppress(NodeError):
                    return client, request(client)
                if has_failed_route:
                    return None
                has_failed_route = True
            elif search.start_time >= start_time - SHARED_SEARCH_SECONDS:
                return None
            with self._lock:
                if self._search is search:
                    self._search = _RouteSearch(self._gateway, self._own_region)


class _Query(NamedTuple):
    client: NodeClient
    straggler_time: float
    lookup: Future[BorderLookup | None]


class _RouteSearch:
    """Thread-safe. It starts queries only while a caller waits, and at most one per region."""

    def __init__(self, gateway: NodeClient, own_region: str) -> None:
        self.start_time = time.monotonic()
        self._own_region = own_region
        self._condition = threading.Condition()
        self._clients: dict[str, NodeClient] = {}
        self._minority_clients: dict[str, NodeClient] = {}
        # By region, the routes that are still to be tried, the shortest first.
        self._candidates = {own_region: [gateway]}
        self._queries: dict[str, _Query] = {}

    def find_client(self, region: str) -> NodeClient | None:
        """A route that ends on a minority side counts only once no other route remains."""
        with self._condition:
            while region not in self._clients:
                self._start_queries()
                if not self._queries:
                    return self._minority_clients.get(region)
                running = [query for query in self._queries.values() if not query.lookup.done()]
                straggler_time = max((query.straggler_time for query in running), default=0.0)
                if (wait_seconds := straggler_time - time.monotonic()) > 0:
                    self._condition.wait(wait_seconds)
                elif len(running) == len(self._queries):
                    self._condition.wait()
                else:
                    self._add_candidates()
            return self._clients[region]

    def _start_queries(self) -> None:
        for region, routes in self._candidates.items():
            is_open = routes and region not in self._clients and region not in self._queries
            if is_open and len(self._queries) < MAX_FORWARDED_COUNT:
                query = _Query(routes.pop(0), time.monotonic() + STRAGGLER_SECONDS, Future())
                self._queries[region] = query
                # A command exits without waiting for a silent region that it does not need.
                threading.Thread(target=self._run_query, args=(region, query), daemon=True).start()

    def _run_query(self, region: str, query: _Query) -> None:
        try:
            lookup = _query_adjacent_regions(query.client)
        except Exception as error:
            with self._condition:
                query.lookup.set_exception(error)
                self._condition.notify_all()
            return
        with self._condition:
            query.lookup.set_result(lookup)
            if lookup and (lookup.reaches_majority or region == self._own_region):
                self._clients[region] = query.client
            self._condition.notify_all()

    def _add_candidates(self) -> None:
        """Extend the routes of the queries that have ended, in the order of their starts."""
        for region in [region for region, query in self._queries.items() if query.lookup.done()]:
            client, _, future = self._queries.pop(region)
            if (lookup := future.result()) and (
                region in self._clients
                or self._minority_clients.setdefault(region, client) is client
            ):
                for adjacent in lookup.regions:
                    self._candidates.setdefault(adjacent, []).append(client.enter_region(adjacent))
        self._condition.notify_all()


def _query_adjacent_regions(client: NodeClient) -> BorderLookup | None:
    """Return None if the region does not answer. One without a proposer leads nowhere."""
    with suppress(NodeError):
        return wait_for_lookup(client, client.poll_adjacent_regions)
    return None
