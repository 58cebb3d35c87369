"""The HTTP handlers that serve forecasts."""

import time
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache

import msgspec
from aiohttp import web

from meshfl.client import schema
from meshfl.learning.serving import Forecast, get_fit_phase
from meshfl.node.assembly import Node
from meshfl.node.http import views
from meshfl.node.http.requests import DEVICE_PATH, build_json, find_device, get_forecasting
from meshfl.node.http.staleness import find_stale_causes
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.status import DeviceStatus

# A listing lets the node run after each batch, whose size adapts to this duration.
TARGET_BATCH_SECONDS = 0.01
# Larger batches fall out of the processor's cache.
MAX_BATCH_SIZE = 64


class ForecastHandlers:
    def __init__(self, node: Node) -> None:
        self._node = node

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.get(f"{DEVICE_PATH}/forecast", self._get_forecast),
            web.get("/v1/forecasts", self._list_forecasts, allow_head=False),
        ]

    async def _get_forecast(self, request: web.Request) -> web.Response:
        spec = find_device(self._node, request)
        status = self._node.get_status(spec)
        workload = get_forecasting(self._node).workload
        forecast = workload.compute_forecast(spec.index, _select_model(status))
        if forecast is None:
            raise web.HTTPServiceUnavailable(
                text=f"device {spec.device_id!r} has too few readings for a forecast"
            )
        return build_json(self._build_body(spec, status, forecast))

    async def _list_forecasts(self, request: web.Request) -> web.StreamResponse:
        """Stream the array, so that a client's timeout applies to a batch and not to the node."""
        get_forecasting(self._node)
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        with suppress(ConnectionError):
            await response.prepare(request)
            await response.write(b"[")
            separator = b""
            async for bodies in self._iterate_batches():
                if bodies:
                    await response.write(separator + msgspec.json.encode(bodies)[1:-1])
                    separator = b","
            await response.write_eof(b"]")
        return response

    async def _iterate_batches(self) -> AsyncIterator[list[schema.Forecast]]:
        node, workload = self._node, get_forecasting(self._node).workload
        groups: defaultdict[bytes | None, list[tuple[DeviceSpec, DeviceStatus]]] = defaultdict(list)
        async for specs in views.iterate_device_pages(node):
            for spec in specs:
                status = node.get_status(spec)
                groups[_select_model(status)].append((spec, status))
        gate, batch_size = node.driver.request_gate, 1
        for model, pending in groups.items():
            pending.sort(key=lambda pair: get_fit_phase(pair[0].index))
            while pending:
                await gate.wait_for_listing_turn()
                # One fit costs as much as a batch, so each is a step of its own.
                for spec, _ in pending[:batch_size]:
                    if workload.refresh_fit(spec.index, model):
                        await gate.wait_for_listing_turn()
                start_time = time.monotonic()
                batch = [pair for pair in pending[:batch_size] if pair[0].index in node.host.specs]
                del pending[:batch_size]
                forecasts = workload.compute_forecasts([spec.index for spec, _ in batch], model)
                bodies = [
                    self._build_body(spec, status, forecast)
                    for (spec, status), forecast in zip(batch, forecasts, strict=True)
                    if forecast
                ]
                growth = min(TARGET_BATCH_SECONDS / (time.monotonic() - start_time + 1e-9), 2)
                batch_size = min(max(round(batch_size * growth), 1), MAX_BATCH_SIZE)
                yield bodies

    def _build_body(
        self, spec: DeviceSpec, status: DeviceStatus, forecast: Forecast
    ) -> schema.Forecast:
        sensor = get_forecasting(self._node).workload.get_sensor_status(spec.index)
        causes = find_stale_causes(status, sensor, self._node.config.settings, time.time())
        return schema.Forecast(
            origin=_convert_timestamp(forecast.origin),
            timestamps=list(map(_convert_timestamp, forecast.timestamps)),
            load_kw=forecast.load_kw,
            source=forecast.source,
            stale=bool(causes),
            serving=views.build_serving(status.serving),
            device_id=spec.device_id,
            median_kw=forecast.median_kw,
            lower_kw=forecast.lower_kw,
            upper_kw=forecast.upper_kw,
            stale_reason="; ".join(causes.values()) or None,
        )


def _select_model(status: DeviceStatus) -> bytes | None:
    """A device without a signature relays for the largest cluster, whose model may not suit it."""
    return status.served_model if status.has_own_cluster else None


@lru_cache(maxsize=1024)
def _convert_timestamp(unix_seconds: int) -> datetime:
    return datetime.fromtimestamp(unix_seconds, UTC)
