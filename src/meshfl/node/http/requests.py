"""Request parsing and response encoding, shared by the HTTP handlers."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext
from http import HTTPStatus
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError

from meshfl.client import schema
from meshfl.client.node import ROUTE_PARAMETER
from meshfl.errors import InputError
from meshfl.node.assembly import Node
from meshfl.node.forecasting import Forecasting
from meshfl.node.http.admission import GUARANTEED_QUEUE_LENGTH, Budget
from meshfl.node.request_gate import RequestGate
from meshfl.protocol.settings import DeviceSpec

MAX_BODY_BYTES = 8 << 20
SMALL_BODY_BYTES = 64 << 10
# The server buffers about this much of a body, even if no handler reads it.
BUFFERED_BODY_BYTES = 512 << 10
BODY_TIMEOUT_SECONDS = 30.0
DEVICE_PATH = "/v1/devices/{id:[^/]+}"

T = TypeVar("T")


def find_device(node: Node, request: web.Request) -> DeviceSpec:
    device_id = request.match_info["id"]
    if device_id not in node.device_indexes:
        raise web.HTTPNotFound(text=f"{node.config.name} has no device {device_id!r}")
    return node.host.specs[node.device_indexes[device_id]]


def get_forecasting(node: Node) -> Forecasting:
    if node.forecasting is None:
        raise web.HTTPNotImplemented(text="this node runs a workload without readings")
    return node.forecasting


def get_body_bound(request: web.Request) -> int:
    """Return the size of the body in bytes, or the limit for a chunked one."""
    return request.content_length or MAX_BODY_BYTES


class BufferLimiter:
    """Bounds the receive buffers of all requests, separately for small and for large bodies."""

    def __init__(self) -> None:
        capacity = GUARANTEED_QUEUE_LENGTH * BUFFERED_BODY_BYTES
        # A request that waited for this budget would keep its buffer.
        self._small_budget, self._large_budget = (
            Budget(capacity, f"buffered bytes of {size} request bodies", timeout_seconds=0)
            for size in ("small", "large")
        )

    def reserve_buffer(self, request: web.Request) -> AbstractAsyncContextManager[None]:
        if not request.body_exists:
            return nullcontext()
        size_bytes = min(get_body_bound(request), BUFFERED_BODY_BYTES)
        budget = self._small_budget if size_bytes <= SMALL_BODY_BYTES else self._large_budget
        return budget.reserve_capacity(size_bytes)


class BodyReader:
    """Bounds the size of the large bodies in progress. Small ones never wait for them."""

    def __init__(self, request_gate: RequestGate) -> None:
        self._request_gate = request_gate
        # One slow upload of any size excludes no other.
        self._budget = Budget(2 * MAX_BODY_BYTES, "bytes of large request bodies")

    @asynccontextmanager
    async def read_body(self, request: web.Request) -> AsyncIterator[bytearray]:
        """The body counts toward the budget until the context exits."""
        size_bytes = get_body_bound(request)
        _check_body_size(size_bytes)
        body, deadline = bytearray(), asyncio.get_running_loop().time() + BODY_TIMEOUT_SECONDS
        await _extend_body(body, request, SMALL_BODY_BYTES, deadline)
        if len(body) <= SMALL_BODY_BYTES:
            yield body
            return
        async with self._budget.reserve_capacity(size_bytes):
            await _extend_body(body, request, MAX_BODY_BYTES, deadline)
            _check_body_size(len(body))
            await self._request_gate.wait_for_listing_turn()
            yield body


async def _extend_body(
    body: bytearray, request: web.Request, limit_bytes: int, deadline: float
) -> None:
    """Read until `body` is complete or exceeds `limit_bytes`."""
    try:
        async with asyncio.timeout_at(deadline):
            while len(body) <= limit_bytes and (chunk := await request.content.readany()):
                body += chunk
    # aiohttp raises RuntimeError if the connection closed before the read.
    except (OSError, RuntimeError, HttpProcessingError, web.RequestPayloadError):
        raise InputError("the request body is incomplete") from None


def _check_body_size(size_bytes: int) -> None:
    if size_bytes > MAX_BODY_BYTES:
        raise web.HTTPRequestEntityTooLarge(MAX_BODY_BYTES, size_bytes)


def decode_body(body: bytearray, body_type: type[T], expected: str) -> T:
    try:
        return msgspec.json.decode(body, type=body_type)
    except msgspec.MsgspecError as error:
        # These messages name types and positions, never values.
        raise InputError(f"{error}; expected {expected}") from None
    except (UnicodeDecodeError, RecursionError):
        raise InputError(f"the body is not valid JSON; expected {expected}") from None


def check_target(request: web.Request, names: Sequence[str]) -> None:
    """Refuse a target that is not text, and a query parameter that would have no effect."""
    try:
        request.raw_path.encode()
    except UnicodeEncodeError:
        raise InputError("the URL is not UTF-8 text; percent-encode it") from None
    for name in request.query:
        if name not in names:
            expected = f"only {', '.join(names)}" if names else "none"
            raise InputError(f"unknown query parameter {name[:64]!r}; this route takes {expected}")
        if len(request.query.getall(name)) > 1 and name != ROUTE_PARAMETER:
            raise InputError(f"query parameter {name!r} is repeated; give it once")


def parse_query(request: web.Request, query_type: type[T]) -> T:
    try:
        return msgspec.convert(dict(request.query), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise InputError(f"invalid query parameter: {error}") from None


def build_json(body: object, status: int = HTTPStatus.OK) -> web.Response:
    return web.json_response(body=msgspec.json.encode(body), status=status)


def build_error(status: int, cause: str) -> web.Response:
    return build_json(schema.ErrorBody(cause), status)


def join_json_arrays(arrays: Iterable[bytes]) -> web.Response:
    elements = b",".join(array[1:-1] for array in arrays if array != b"[]")
    return web.json_response(body=b"[%b]" % elements)
