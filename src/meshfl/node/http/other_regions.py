"""Gives a node's metrics the health of the other regions, which it asks for as a client would.

Invariant: a scrape never waits for the mesh, and only a node that is scraped sends requests: to
each region, at most one poll per round interval.
"""

import asyncio
import threading
from concurrent.futures import CancelledError
from functools import cached_property
from http import HTTPStatus

from aiohttp import web

from meshfl.client.node import MAX_FORWARDED_COUNT, NodeClient, NodeError
from meshfl.client.region_poller import RegionPoller
from meshfl.client.status import RegionStatus
from meshfl.inspection.wire.messages import RegionRequest, RegionResponse
from meshfl.node.assembly import Node
from meshfl.node.http.mesh_queries import POLL_SECONDS, MeshQueries

MIN_POLL_INTERVAL_SECONDS = 10.0


class MeshClient(NodeClient):
    """Passes GET requests from other threads to the mesh, without a connection to the node."""

    def __init__(self, node: Node) -> None:
        super().__init__("http://localhost", name=node.config.name)
        self._node, self._loop = node, asyncio.get_running_loop()
        self._queries = MeshQueries(node, is_forwarded=True)
        self._query_slots = threading.Semaphore(MAX_FORWARDED_COUNT)

    def send_request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        assert method == "GET"
        with self._query_slots:
            if response := self._wait_for_response(RegionRequest(self.route, "GET", path, b"")):
                return response.body
        raise NodeError(self.url, f"GET {path} failed")

    def _wait_for_response(self, request: RegionRequest) -> RegionResponse | None:
        """Return None also once the node stops, since its exit waits for the calling threads."""
        if self._node.stopped.done() or self._loop.is_closed():
            return None
        future = asyncio.run_coroutine_threadsafe(self._queries.poll_query(request), self._loop)
        while not self._loop.is_closed():
            try:
                result, _ = future.result(POLL_SECONDS)
            except TimeoutError:
                continue
            except (CancelledError, web.HTTPException):
                break
            if isinstance(result, RegionResponse) and result.status == HTTPStatus.OK:
                return result
            break
        return None


class OtherRegions:
    def __init__(self, node: Node) -> None:
        self._node, self._poller = node, RegionPoller()

    @cached_property
    def _gateways(self) -> dict[str, MeshClient]:
        return {self._node.region.name: MeshClient(self._node)}

    def poll_regions(self) -> list[RegionStatus]:
        names = [name for name in self._node.list_active_regions() if name not in self._gateways]
        seconds = max(self._node.host.round_interval_seconds, MIN_POLL_INTERVAL_SECONDS)
        statuses = self._poller.poll_regions(self._gateways, names, seconds, seconds)
        return [region for status in statuses.values() for region in status.regions]
