"""The HTTP handlers that accept readings. No response depends on a stored load."""

import math
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from datetime import datetime
from typing import TypeVar

import numpy as np
from aiohttp import web
from msgspec import Struct

from meshfl.client import schema
from meshfl.errors import InputError
from meshfl.node.assembly import Node
from meshfl.node.http.json_arrays import decode_array_parts
from meshfl.node.http.requests import (
    DEVICE_PATH,
    BodyReader,
    build_json,
    build_unknown_device_error,
    find_device,
    get_forecasting,
)
from meshfl.readings.log import ENTRY_TYPE, Entries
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
            return await self._store_entries(await _collect_entries(parts, lambda _: spec.index))

    async def _post_node_readings(self, request: web.Request) -> web.Response:
        expected = f'[{{"device_id": text, {EXPECTED_FIELDS}}}]'
        async with self._body_reader.stream_body(request) as chunks:
            parts = decode_array_parts(chunks, list[PostedDeviceReading], expected)
            return await self._store_entries(await _collect_entries(parts, self._list_indexes))

    def _list_indexes(self, readings: list[PostedDeviceReading]) -> list[int]:
        try:
            return [self._node.device_indexes[reading.device_id] for reading in readings]
        except KeyError as error:
            suffix = "; nothing was stored"
            raise build_unknown_device_error(self._node, error.args[0], suffix) from None

    async def _store_entries(self, entries: Entries) -> web.Response:
        indexes = await get_forecasting(self._node).reading_writer.append_entries(entries)
        self._node.driver.schedule_slice()
        return build_json(schema.ReadingReceipt(len(entries), indexes))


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
