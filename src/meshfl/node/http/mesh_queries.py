"""Runs the queries of the mesh that HTTP requests wait for.

On radio, a result can take longer than a client's timeout. A request therefore waits for at most
POLL_SECONDS and then answers "pending", while the query goes on. Equal requests share one query.
"""

import asyncio
import math
from dataclasses import dataclass

from aiohttp import web

from meshfl.client.node import MAX_QUERY_COUNT
from meshfl.inspection.wire.messages import FailureCause, Query, QueryResult
from meshfl.node.assembly import Node
from meshfl.node.http.admission import build_overload_error

POLL_SECONDS = 1.0
# A result that arrives between two requests of its client is kept for this long.
RETENTION_SECONDS = 5.0
FAILURE_REASONS: dict[FailureCause, str] = {
    "absent": "it did not answer the proposer's last wave",
    "unknown": "it is not in the roster, and did not answer the proposer's last wave",
    "link_down": "a link of the path on which it last answered the proposer is down",
    "no_route": "the mesh has no route now, because its tree is changing",
    "busy": "a relay refused the request, because it forwards too many others",
    "no_border": "no link across a border of the route is up",
    "timeout": "no reply arrived through the mesh",
}


@dataclass
class RunningQuery:
    # The Device that sent it. If that stops, no result follows.
    origin: object
    origin_index: int
    start_time: float
    result: asyncio.Future[QueryResult]
    expiry_time: float = math.inf


class MeshQueries:
    def __init__(self, node: Node, *, is_forwarded: bool = False) -> None:
        """A forwarded request waits for the result, since each repetition crosses the mesh."""
        self.is_forwarded = is_forwarded
        self._node = node
        self._queries: dict[Query, RunningQuery] = {}

    async def poll_query(self, query: Query) -> tuple[QueryResult | None, float]:
        """Return the result, or None if it is pending, and the time since the query started."""
        get_time = self._node.driver.get_time
        self._queries = {k: entry for k, entry in self._queries.items() if self._is_current(entry)}
        running = self._queries.get(query) or self._start_query(query)
        while not running.result.done():
            await asyncio.wait([running.result], timeout=POLL_SECONDS)
            if not (running.result.done() or (self.is_forwarded and self._is_current(running))):
                return None, 0.0
        running.expiry_time = -math.inf
        return running.result.result(), get_time() - running.start_time

    def _is_current(self, running: RunningQuery) -> bool:
        is_origin_running = self._node.host.get_device(running.origin_index) is running.origin
        return is_origin_running and self._node.driver.get_time() < running.expiry_time

    def _start_query(self, query: Query) -> RunningQuery:
        host, driver = self._node.host, self._node.driver
        if len(self._queries) >= MAX_QUERY_COUNT:
            raise build_overload_error(f"{MAX_QUERY_COUNT} queries of the mesh are running")
        if (device := host.find_current_device()) is None:
            raise web.HTTPServiceUnavailable(text="no device of this node is running")
        future: asyncio.Future[QueryResult] = asyncio.get_running_loop().create_future()
        running = RunningQuery(device, device.port.index, driver.get_time(), future)

        def store_result(result: QueryResult) -> None:
            future.set_result(result)
            running.expiry_time = driver.get_time() + RETENTION_SECONDS

        self._queries[query] = running
        host.start_query(device.port.index, query, store_result, running.start_time)
        driver.schedule_slice()
        return running
