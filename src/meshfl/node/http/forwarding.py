"""Carries the operator's requests from a gateway to the nodes of other regions.

Invariant: a request from the mesh reaches only the routes of FORWARDED_PATHS, none of which has a
reading or a forecast. For example, `GET /v1/fleet?via=north&via=coast` crosses the region `north`,
and the first node that it reaches in `coast` answers it. No region on the way stores it.
"""

import asyncio
import socket
import string
from collections.abc import Sequence
from http import HTTPStatus
from urllib.parse import quote

import msgspec
from aiohttp import web

from meshfl.client.node import ROUTE_PARAMETER
from meshfl.client.schema import ErrorBody
from meshfl.errors import InputError
from meshfl.inspection.relay import MAX_PENDING_COUNT
from meshfl.inspection.wire.messages import (
    MAX_FORWARDED_BYTES,
    QueryFailure,
    RegionRequest,
    RegionResponse,
    ResultCallback,
)
from meshfl.node.assembly import Node
from meshfl.node.http.mesh_queries import FAILURE_REASONS, MeshQueries
from meshfl.node.http.requests import BodyReader, build_error
from meshfl.node.majority_contact import (
    DELIVERY_POLL_SECONDS,
    DELIVERY_TIMEOUT_SECONDS,
    reaches_majority,
)
from meshfl.protocol.wire import NO_DEVICE


async def forward_request(
    request: web.Request, queries: MeshQueries, body_reader: BodyReader, region_names: Sequence[str]
) -> web.Response:
    """Return the other region's response, or 202 until it has arrived.

    A device that the proposer reports as absent gives 502, and any other failure 504.
    """
    route = request.query.getall(ROUTE_PARAMETER)
    for name in route:
        if not name or name not in region_names:
            raise InputError(f"{ROUTE_PARAMETER} is {name!r}, but the fleet has no such region")
    target = request.rel_url.with_query(
        [p for p in request.query.items() if p[0] != ROUTE_PARAMETER]
    )
    async with body_reader.read_body(request) as body:
        fields = (route, request.method, str(target), bytes(body))
    try:
        query = msgspec.convert((RegionRequest.__struct_config__.tag, *fields), RegionRequest)
    except msgspec.ValidationError as error:
        raise InputError(f"the request cannot cross a border: {error}") from None
    return await relay_request(query, queries, f"region {route[-1]!r}")


async def relay_request(query: RegionRequest, queries: MeshQueries, target: str) -> web.Response:
    """Return the response of `target`, or 202 until it has arrived."""
    result, _ = await queries.poll_query(query)
    if result is None:
        return build_error(HTTPStatus.ACCEPTED, "the request is under way; repeat it")
    if isinstance(result, RegionResponse):
        content_type = "application/json" if result.is_json else None
        return web.Response(status=result.status, body=result.body, content_type=content_type)
    cause = result.cause if isinstance(result, QueryFailure) else "no_route"
    is_absent = query.device_index != NO_DEVICE and cause in ("absent", "unknown")
    error_type = web.HTTPBadGateway if is_absent else web.HTTPGatewayTimeout
    raise error_type(text=f"{target} is unreachable: {FAILURE_REASONS[cause]}")


class ForwardedServer:
    """Passes requests from the mesh to an application, over a socket pair."""

    def __init__(self, server: web.Server, node: Node) -> None:
        self._server, self._node, self._host = server, node, node.host
        self._tasks: set[asyncio.Task[None]] = set()
        self._post_count = 0

    def serve_request(self, request: RegionRequest, on_result: ResultCallback) -> None:
        async def send_result() -> None:
            on_result(await self._call_application(request))
            self._node.driver.schedule_slice()

        async def serve_post() -> None:
            """Posted changes may cut the border link, so they wait for the reply's delivery."""
            self._post_count += 1
            try:
                await send_result()
                await self._wait_for_delivery()
            finally:
                self._post_count -= 1
                if not self._post_count:
                    self._node.resume_changes()

        if len(self._tasks) >= MAX_PENDING_COUNT:
            on_result(QueryFailure("busy"))
            return
        serve = serve_post if request.method == "POST" else send_result
        self._tasks.add(task := asyncio.create_task(serve()))
        task.add_done_callback(self._tasks.discard)

    async def _wait_for_delivery(self) -> None:
        get_time, borders = self._node.driver.get_time, self._host.borders
        send_time = get_time()
        deadline = send_time + DELIVERY_TIMEOUT_SECONDS
        while borders.get_delivery_time() < send_time and get_time() < deadline:
            await asyncio.sleep(DELIVERY_POLL_SECONDS)

    async def _call_application(self, request: RegionRequest) -> RegionResponse | QueryFailure:
        target = quote(request.target, safe=string.punctuation)
        head = f"{request.method} {target} HTTP/1.0\r\nContent-Length: {len(request.body)}"
        try:
            response = await self._exchange_bytes(f"{head}\r\n\r\n".encode() + request.body)
        except OSError:
            return QueryFailure("busy")
        headers, _, body = response.partition(b"\r\n\r\n")
        if not headers or b"\r\nRetry-After:" in headers:
            return QueryFailure("busy")
        if len(body) > MAX_FORWARDED_BYTES:
            cause = (
                f"the response exceeds the {MAX_FORWARDED_BYTES:,} bytes that may cross a border"
            )
            body = msgspec.json.encode(ErrorBody(cause))
            return RegionResponse(HTTPStatus.BAD_GATEWAY.value, True, body)
        is_json = b"application/json" in headers
        return RegionResponse(int(headers.split()[1]), is_json, body, reaches_majority(self._host))

    async def _exchange_bytes(self, request: bytes) -> bytes:
        client_socket, server_socket = socket.socketpair()
        await asyncio.get_running_loop().connect_accepted_socket(self._server, server_socket)
        reader, writer = await asyncio.open_connection(sock=client_socket)
        try:
            writer.write(request)
            return await reader.read()
        finally:
            writer.close()
