"""The HTTP handlers that serve forecasts and overloads."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Container, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from functools import lru_cache

import msgspec
from aiohttp import web

from meshfl.client import schema
from meshfl.learning.peaks import Peak
from meshfl.learning.serving import Forecast
from meshfl.learning.stages import Result, Stages
from meshfl.node.assembly import Node
from meshfl.node.http import views
from meshfl.node.http.overloads import OverloadQuery, OverloadSelector
from meshfl.node.http.requests import (
    DEVICE_PATH,
    build_json,
    find_device,
    get_forecasting,
    parse_query,
)
from meshfl.node.http.staleness import find_stale_causes
from meshfl.node.paced_workload import PacedWorkload
from meshfl.node.ratings import RatingsFile
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.status import DeviceStatus

# A listing's batches grow until their longest stage takes this long, which a request may wait.
MAX_STAGE_SECONDS = 0.012
# Behind training and other listings, a batch can outlast a client's timeout of 5 s.
KEEPALIVE_SECONDS = 0.5
# Shorter stages run together, since letting the node run costs about 0.1 ms.
MIN_TURN_SECONDS = 0.003
# A batch has a fixed cost of a few forecasts, and takes about 0.1 MB per device.
MAX_BATCH_SIZE = 96

_Devices = list[tuple[DeviceSpec, DeviceStatus]]
_Bodies = list[tuple[schema.Forecast, Peak]]
_Groups = dict[tuple[PacedWorkload, bytes | None], _Devices]


class ForecastHandlers:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._ratings = RatingsFile(node.credentials.directory)
        # Only one batch of all listings is in memory at a time.
        self._batch_lock = asyncio.Lock()

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.get(f"{DEVICE_PATH}/forecast", self._get_forecast),
            web.get("/v1/forecasts", self._list_forecasts, allow_head=False),
            web.get("/v1/overloads", self._list_overloads, allow_head=False),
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
        return build_json(self._build_body(spec, status, forecast, self._ratings.load_ratings()))

    async def _list_forecasts(self, request: web.Request) -> web.StreamResponse:
        """Stream the array, so that a client's timeout does not apply to the whole node."""
        get_forecasting(self._node)
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        with suppress(ConnectionError):
            await response.prepare(request)
            await response.write(b"[")
            await self._stream_elements(response, await self._group_devices(), _omit_peaks)
            await response.write_eof(b"]")
        return response

    async def _list_overloads(self, request: web.Request) -> web.StreamResponse:
        """Stream a schema.NodeOverloads, whose counts follow its array."""
        get_forecasting(self._node)
        selector = OverloadSelector(parse_query(request, OverloadQuery).min_probability)
        ratings_kw = self._ratings.load_ratings()
        if self._ratings.problem:
            raise web.HTTPServiceUnavailable(text=self._ratings.problem)
        response = web.StreamResponse(headers={"Content-Type": "application/json"})
        with suppress(ConnectionError):
            await response.prepare(request)
            await response.write(b'{"overloads":[')
            settings = get_forecasting(self._node).workload.settings
            groups = await self._group_devices(ratings_kw)
            rated_count = sum(map(len, groups.values()))
            await self._stream_elements(response, groups, selector.select_overloads)
            counts = {
                "horizon_seconds": settings.horizon * settings.step_seconds,
                "rated_count": rated_count,
                "assessed_count": selector.assessed_count,
                "stale_count": selector.stale_count,
            }
            await response.write_eof(b"]," + msgspec.json.encode(counts)[1:])
        return response

    async def _stream_elements(
        self,
        response: web.StreamResponse,
        groups: _Groups,
        convert_batch: Callable[[_Bodies], Sequence[object]],
    ) -> None:
        """Write the converted forecasts of `groups` as the elements of a JSON array."""
        separator, batch_size = b"", 1
        for (workload, model), pending in groups.items():
            while batch := pending[:batch_size]:
                del pending[:batch_size]
                task = asyncio.create_task(self._forecast_batch(batch, workload, model))
                bodies, stage_seconds = await _send_keepalives(response, task)
                growth = min(MAX_STAGE_SECONDS / stage_seconds, 2)
                batch_size = min(max(round(batch_size * growth), 1), MAX_BATCH_SIZE)
                if elements := convert_batch(bodies):
                    await response.write(separator + msgspec.json.encode(elements)[1:-1])
                    separator = b","
                else:
                    # Quick batches without an element would otherwise leave the client in silence.
                    await response.write(b" ")

    async def _group_devices(self, device_ids: Container[str] | None = None) -> _Groups:
        """Return the devices by their model. The default is all devices.

        A new horizon or model replaces the workload, so each model stays with one that decodes it.
        """
        groups: _Groups = defaultdict(list)
        async for specs in views.iterate_device_pages(self._node):
            workload = get_forecasting(self._node).workload
            for spec in specs:
                if device_ids is None or spec.device_id in device_ids:
                    status = self._node.get_status(spec)
                    groups[workload, _select_model(status)].append((spec, status))
        return groups

    async def _forecast_batch(
        self, batch: _Devices, workload: PacedWorkload, model: bytes | None
    ) -> tuple[_Bodies, float]:
        async with self._batch_lock:
            stages = workload.stage_forecasts([spec.index for spec, _ in batch], model)
            forecasts, stage_seconds = await self._run_stages(stages, workload.get_busy_seconds)
        ratings_kw = self._ratings.load_ratings()
        bodies = [
            (self._build_body(spec, status, forecast, ratings_kw), forecast.peak)
            for (spec, status), forecast in zip(batch, forecasts, strict=True)
            if forecast and spec.index in self._node.host.specs
        ]
        return bodies, stage_seconds

    async def _run_stages(
        self, stages: Stages[Result], get_seconds: Callable[[], float]
    ) -> tuple[Result, float]:
        """Return the result, and the CPU seconds of the longest stage.

        Wall time would include preemption, which smaller batches do not shorten.
        """
        longest_seconds = MIN_TURN_SECONDS
        while True:
            await self._node.driver.request_gate.wait_for_listing_turn()
            deadline = time.monotonic() + MIN_TURN_SECONDS
            while time.monotonic() < deadline:
                start_time = get_seconds()
                try:
                    next(stages)
                    longest_seconds = max(longest_seconds, get_seconds() - start_time)
                except StopIteration as stop:
                    return stop.value, max(longest_seconds, get_seconds() - start_time)

    def _build_body(
        self,
        spec: DeviceSpec,
        status: DeviceStatus,
        forecast: Forecast,
        ratings_kw: Mapping[str, float],
    ) -> schema.Forecast:
        sensor = get_forecasting(self._node).workload.get_sensor_status(spec.index)
        causes = find_stale_causes(status, sensor, self._node.config.settings, time.time())
        rating_kw = ratings_kw.get(spec.device_id)
        issue_time = forecast.weather_issue_time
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
            peak_kw=forecast.peak.median_kw,
            peak_upper_kw=forecast.peak.upper_kw,
            rating_kw=rating_kw,
            overload_probability=rating_kw
            and forecast.peak.compute_overload_probability(rating_kw),
            weather_issue_time=None if issue_time is None else _convert_timestamp(issue_time),
            weather_ignored_reason=forecast.weather_ignored_reason,
        )


async def _send_keepalives(response: web.StreamResponse, task: asyncio.Task[Result]) -> Result:
    """Write JSON whitespace until `task` has a result. Cancel it if the client disconnects."""
    try:
        while not (await asyncio.wait([task], timeout=KEEPALIVE_SECONDS))[0]:
            await response.write(b" ")
        return task.result()
    finally:
        task.cancel()


def _omit_peaks(bodies: _Bodies) -> list[schema.Forecast]:
    return [body for body, _ in bodies]


def _select_model(status: DeviceStatus) -> bytes | None:
    """A device without a signature relays for the largest cluster, whose model may not suit it."""
    return status.served_model if status.has_own_cluster else None


@lru_cache(maxsize=1024)
def _convert_timestamp(unix_seconds: int) -> datetime:
    return datetime.fromtimestamp(unix_seconds, UTC)
