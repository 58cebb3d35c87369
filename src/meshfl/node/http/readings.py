"""The HTTP handlers that accept readings. No response depends on a stored load."""

import math
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime

from aiohttp import web
from msgspec import Struct

from meshfl.client import schema
from meshfl.errors import InputError
from meshfl.node.assembly import Node
from meshfl.node.http.requests import (
    DEVICE_PATH,
    BodyReader,
    build_json,
    decode_body,
    find_device,
    get_forecasting,
)
from meshfl.readings.log import Entries
from meshfl.readings.posted import build_entries

EXPECTED_FIELDS = '"timestamp": ISO 8601 with an offset, "load_kw": number or null'


class PostedReading(Struct, forbid_unknown_fields=True, gc=False):
    """A schema.Reading whose timestamp is still text, since msgspec parses only RFC 3339."""

    timestamp: str
    load_kw: float | None


class PostedDeviceReading(PostedReading):
    device_id: str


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
        async with self._body_reader.read_body(request) as body:
            entries = _build_entries(spec.index, decode_body(body, list[PostedReading], expected))
            return await self._store_entries(entries)

    async def _post_node_readings(self, request: web.Request) -> web.Response:
        async with self._body_reader.read_body(request) as body:
            return await self._store_entries(self._decode_node_readings(body))

    def _decode_node_readings(self, body: bytearray) -> Entries:
        expected = f'[{{"device_id": text, {EXPECTED_FIELDS}}}]'
        readings = decode_body(body, list[PostedDeviceReading], expected)
        try:
            devices = [self._node.device_indexes[reading.device_id] for reading in readings]
        except KeyError as error:
            raise web.HTTPNotFound(
                text=f"{self._node.config.name} has no device {error}; nothing was stored"
            ) from None
        return _build_entries(devices, readings)

    async def _store_entries(self, entries: Entries) -> web.Response:
        indexes = await get_forecasting(self._node).reading_writer.append_entries(entries)
        self._node.driver.schedule_slice()
        return build_json(schema.ReadingReceipt(len(entries), indexes))


def _build_entries(devices: int | list[int], readings: Sequence[PostedReading]) -> Entries:
    """Callers must free `readings` before they wait: they take seven times the entries' memory."""
    timestamps = _parse_timestamps([reading.timestamp for reading in readings])
    loads = [math.nan if r.load_kw is None else r.load_kw for r in readings]
    return build_entries(devices, timestamps, loads)


def _parse_timestamps(texts: list[str]) -> list[float]:
    """Return Unix seconds. The readings of many devices usually share one timestamp."""
    seconds: dict[str, float] = {}
    for text in dict.fromkeys(texts):
        with suppress(ValueError):
            if (instant := datetime.fromisoformat(text.upper())).tzinfo is not None:
                seconds[text] = instant.timestamp()
                continue
        raise InputError(
            f"timestamp at index {texts.index(text)} is not ISO 8601 with an offset, "
            "like 2025-01-31T08:15+01:00"
        )
    return [seconds[text] for text in texts]
