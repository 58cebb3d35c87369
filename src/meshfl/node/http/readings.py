"""The HTTP handlers that accept readings. No response depends on a stored load."""

import math
import re
import select
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from functools import partial
from http import HTTPStatus
from typing import TypeVar

import numpy as np
from aiohttp import web
from msgspec import Struct

from meshfl.client import schema
from meshfl.client.node import MAX_SEQUENCE, SEQUENCE_HEADER
from meshfl.errors import InputError
from meshfl.node.assembly import Node
from meshfl.node.http.json_arrays import decode_array_parts
from meshfl.node.http.requests import (
    DEVICE_PATH,
    BodyReader,
    build_error,
    build_json,
    build_unknown_device_error,
    find_device,
    get_forecasting,
)
from meshfl.node.storage.reading_writer import Sender
from meshfl.readings.log import ENTRY_TYPE, Entries
from meshfl.readings.post_order import OutdatedPostError
from meshfl.readings.posted import build_entries

EXPECTED_FIELDS = '"timestamp": ISO 8601 with an offset, "load_kw": number or null'


class PostedReading(Struct, forbid_unknown_fields=True, gc=False):
    """A schema.Reading whose timestamp is still text, since msgspec parses only RFC 3339."""

    timestamp: str
    load_kw: float | None


class PostedDeviceReading(PostedReading):
    device_id: str


Reading = TypeVar("Reading", bound=PostedReading)


class ReadingHandlers:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._body_reader = BodyReader(node.driver.request_gate)

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/readings", self._post_node_readings),
            web.post(f"{DEVICE_PATH}/readings", self._post_readings),
        ]

    async def _post_readings(self, request: web.Request) -> web.Response:
        spec = find_device(self._node, request)
        expected = f"[{{{EXPECTED_FIELDS}}}]"
        async with self._body_reader.stream_body(request) as chunks:
            parts = decode_array_parts(chunks, list[PostedReading], expected)
            entries = await _collect_entries(parts, lambda _: spec.index)
            return await self._store_entries(request, entries)

    async def _post_node_readings(self, request: web.Request) -> web.Response:
        expected = f'[{{"device_id": text, {EXPECTED_FIELDS}}}]'
        async with self._body_reader.stream_body(request) as chunks:
            parts = decode_array_parts(chunks, list[PostedDeviceReading], expected)
            entries = await _collect_entries(parts, self._list_indexes)
            return await self._store_entries(request, entries)

    def _list_indexes(self, readings: list[PostedDeviceReading]) -> list[int]:
        try:
            return [self._node.device_indexes[reading.device_id] for reading in readings]
        except KeyError as error:
            suffix = "; nothing was stored"
            raise build_unknown_device_error(self._node, error.args[0], suffix) from None

    async def _store_entries(self, request: web.Request, entries: Entries) -> web.Response:
        writer = get_forecasting(self._node).reading_writer
        is_connected = partial(_is_client_connected, request)
        sender = Sender(_parse_sequence(request), _parse_date(request), is_connected)
        try:
            indexes = await writer.append_entries(entries, sender)
        except OutdatedPostError as error:
            response = build_error(HTTPStatus.CONFLICT, str(error))
            response.headers[SEQUENCE_HEADER] = str(error.min_sequence)
            return response
        self._node.driver.schedule_slice()
        return build_json(schema.ReadingReceipt(len(entries), indexes))


def _parse_sequence(request: web.Request) -> int | None:
    if (text := request.headers.get(SEQUENCE_HEADER)) is None:
        return None
    if not re.fullmatch("[0-9]{1,19}", text) or int(text) > MAX_SEQUENCE:
        raise InputError(f"header {SEQUENCE_HEADER} must be an integer from 0 to {MAX_SEQUENCE}")
    return int(text)


def _parse_date(request: web.Request) -> float | None:
    """Return Unix seconds. HTTP lets a server ignore an invalid Date header."""
    if text := request.headers.get("Date"):
        with suppress(ValueError, OverflowError):
            instant = parsedate_to_datetime(text)
            return instant.replace(tzinfo=instant.tzinfo or UTC).timestamp()
    return None


def _is_client_connected(request: web.Request) -> bool:
    """Ask the kernel, since the event loop may not have read the end of the stream yet."""
    if (transport := request.transport) is None or transport.is_closing():
        return False
    if (connection := transport.get_extra_info("socket")) is None or connection.fileno() < 0:
        return False
    poller = select.poll()
    # Only Linux reports the end of the stream apart from the data.
    poller.register(connection, getattr(select, "POLLRDHUP", select.POLLHUP))
    return not poller.poll(0)


async def _collect_entries(
    parts: AsyncIterator[list[Reading]], find_indexes: Callable[[list[Reading]], int | list[int]]
) -> Entries:
    """Convert each part as it arrives, since readings take seven times the entries' memory."""
    records = bytearray()
    async for readings in parts:
        devices, start = find_indexes(readings), len(records) // ENTRY_TYPE.itemsize
        timestamps = _parse_timestamps([reading.timestamp for reading in readings], start)
        loads = [math.nan if r.load_kw is None else r.load_kw for r in readings]
        records += build_entries(devices, timestamps, loads, start).tobytes()
    return np.frombuffer(records, ENTRY_TYPE)


def _parse_timestamps(texts: list[str], first_index: int) -> list[float]:
    """Return Unix seconds. The readings of many devices usually share one timestamp."""
    seconds: dict[str, float] = {}
    for text in dict.fromkeys(texts):
        with suppress(ValueError):
            if (instant := datetime.fromisoformat(text.upper())).tzinfo is not None:
                seconds[text] = instant.timestamp()
                continue
        raise InputError(
            f"timestamp at index {first_index + texts.index(text)} is not ISO 8601 with an "
            "offset, like 2025-01-31T08:15+01:00"
        )
    return [seconds[text] for text in texts]
