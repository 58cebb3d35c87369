"""Request parsing and response encoding, shared by the HTTP handlers."""

import asyncio
from collections.abc import AsyncIterator, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager, nullcontext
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
from meshfl.node.http.admission import GUARANTEED_QUEUE_LENGTH, Budget, build_overload_error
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
        raise build_unknown_device_error(node, device_id)
    return node.host.specs[node.device_indexes[device_id]]


def build_unknown_device_error(node: Node, device_id: str, suffix: str = "") -> web.HTTPError:
    if node.change_queue.has_pending_steps:
        return build_overload_error(f"it is applying an enrollment, which may add {device_id!r}")
    return web.HTTPNotFound(text=f"{node.config.name} has no device {device_id!r}{suffix}")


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
        async with self.stream_body(request) as chunks:
            body = bytearray()
            async for chunk in chunks:
                body += chunk
            yield body

    @asynccontextmanager
    async def stream_body(self, request: web.Request) -> AsyncIterator[AsyncIterator[bytes]]:
        """Like `read_body`, for a caller that does not keep the whole body."""
        _check_body_size(get_body_bound(request))
        async with AsyncExitStack() as reservations:
            yield self._read_chunks(request, reservations)

    async def _read_chunks(
        self, request: web.Request, reservations: AsyncExitStack
    ) -> AsyncIterator[bytes]:
        byte_count, deadline = 0, asyncio.get_running_loop().time() + BODY_TIMEOUT_SECONDS
        while chunk := await _read_chunk(request, deadline):
            if byte_count <= SMALL_BODY_BYTES < byte_count + len(chunk):
                reservation = self._budget.reserve_capacity(get_body_bound(request))
                await reservations.enter_async_context(reservation)
            _check_body_size(byte_count := byte_count + len(chunk))
            yield chunk
        if byte_count > SMALL_BODY_BYTES:
            await self._request_gate.wait_for_listing_turn()


async def _read_chunk(request: web.Request, deadline: float) -> bytes:
    """Return b"" at the end of the body."""
    try:
        async with asyncio.timeout_at(deadline):
            return await request.content.readany()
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
