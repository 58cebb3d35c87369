"""The HTTP handlers that accept readings."""

from aiohttp import web

from meshfl.client import schema
from meshfl.node.assembly import Node
from meshfl.node.http.requests import (
    DEVICE_PATH,
    build_json,
    find_device,
    get_forecasting,
    read_body,
)
from meshfl.readings.buffer import ReadingConflictError


class ReadingHandlers:
    def __init__(self, node: Node) -> None:
        self._node = node

    def build_routes(self) -> list[web.RouteDef]:
        return [web.post(f"{DEVICE_PATH}/readings", self._post_readings)]

    async def _post_readings(self, request: web.Request) -> web.Response:
        spec = find_device(self._node, request)
        expected = '[{"timestamp": ISO 8601 with an offset, "load_kw": number or null}]'
        readings = await read_body(request, list[schema.Reading], expected)
        try:
            await get_forecasting(self._node).reading_log.append_readings(spec.index, readings)
        except ReadingConflictError:
            raise web.HTTPConflict(
                text="a timestamp already has another load_kw; nothing was stored"
            ) from None
        self._node.driver.schedule_slice()
        return build_json(schema.ReadingReceipt(len(readings)))
