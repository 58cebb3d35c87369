"""Request parsing and response encoding, shared by the HTTP handlers."""

import asyncio
from collections.abc import Iterable
from http import HTTPStatus
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError

from meshfl.client import schema
from meshfl.errors import InputError
from meshfl.node.assembly import Node
from meshfl.node.forecasting import Forecasting
from meshfl.protocol.settings import DeviceSpec

MAX_BODY_BYTES = 8 << 20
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


async def read_body(request: web.Request, body_type: type[T], expected: str) -> T:
    if (request.content_length or 0) > MAX_BODY_BYTES:
        raise web.HTTPRequestEntityTooLarge(MAX_BODY_BYTES, request.content_length or 0)
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            body = await request.read()
    except (OSError, HttpProcessingError, web.RequestPayloadError):
        raise InputError("the request body is incomplete") from None
    try:
        return msgspec.json.decode(body, type=body_type)
    except msgspec.MsgspecError as error:
        # These messages name types and positions, never values.
        raise InputError(f"{error}; expected {expected}") from None
    except (UnicodeDecodeError, RecursionError):
        raise InputError(f"the body is not valid JSON; expected {expected}") from None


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
