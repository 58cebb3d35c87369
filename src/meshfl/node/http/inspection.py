"""The requests that query the mesh for any device, and for the absent voters.

On radio, a result can take longer than a client's timeout. A request therefore waits for at most
POLL_SECONDS and then answers "pending", while the query goes on. Equal requests share one query.
"""

import asyncio
import math
from dataclasses import dataclass
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import asdict

from meshfl.client import schema
from meshfl.client.node import ABSENT_DEVICES_PATH, FLEET_DEVICES_PATH
from meshfl.inspection.absences import decode_page
from meshfl.inspection.reports import DISTANCE_SCALE
from meshfl.inspection.wire.messages import (
    AbsenceBounds,
    AbsencePage,
    AbsenceQuery,
    DeviceQuery,
    DeviceReport,
    FailureCause,
    Query,
    QueryFailure,
    QueryResult,
)
from meshfl.node.assembly import Node
from meshfl.node.http import views
from meshfl.node.http.admission import build_overload_error
from meshfl.node.http.requests import build_json, parse_query
from meshfl.protocol import levels
from meshfl.protocol.settings import MAX_DEVICE_COUNT

POLL_SECONDS = 1.0
MAX_QUERY_COUNT = 4
# A result that arrives between two requests of its client is kept for this long.
RETENTION_SECONDS = 5.0
FAILURE_REASONS: dict[FailureCause, str] = {
    "absent": "it did not answer the proposer's last wave",
    "unknown": "it is not in the roster, and did not answer the proposer's last wave",
    "link_down": "a link of the path on which it last answered the proposer is down",
    "no_route": "the mesh has no route now, because its tree is changing",
    "busy": "a relay refused the request, because it forwards too many others",
    "timeout": "no reply arrived through the mesh",
}


class DeviceParameters(Struct):
    index: Annotated[int, Meta(ge=0, lt=MAX_DEVICE_COUNT)] | None = None


class AbsenceParameters(Struct):
    start_index: Annotated[int, Meta(ge=0, lt=MAX_DEVICE_COUNT)] = 0


@dataclass
class RunningQuery:
    # The Device that sent it. If that stops, no result follows.
    origin: object
    origin_index: int
    start_time: float
    result: asyncio.Future[QueryResult]
    expiry_time: float = math.inf


class InspectionHandlers:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._queries: dict[Query, RunningQuery] = {}

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.get(FLEET_DEVICES_PATH + "/{id:[^/]+}", self._get_device),
            web.get(ABSENT_DEVICES_PATH, self._list_absent_devices),
        ]

    async def _get_device(self, request: web.Request) -> web.Response:
        device_id, index = request.match_info["id"], parse_query(request, DeviceParameters).index
        if device_id in self._node.device_indexes:
            return build_json(schema.DeviceLookup("found", device=self._describe_own(device_id)))
        if index is None:
            name = self._node.config.name
            raise web.HTTPNotFound(text=f"{name} has no device {device_id!r}; give its `index`")
        result, elapsed_seconds = await self._poll_query(DeviceQuery(index))
        if result is None:
            return build_json(schema.DeviceLookup("pending"))
        if isinstance(result, QueryFailure):
            bounds = result.bounds
            lookup = schema.DeviceLookup(
                "unreachable",
                FAILURE_REASONS[result.cause],
                absence=build_absence(index, bounds, elapsed_seconds) if bounds else None,
                link=list(result.link) if result.cause == "link_down" else None,
            )
            return build_json(lookup)
        if not isinstance(result, DeviceReport):
            raise web.HTTPBadGateway(text="the mesh returned a result of another type")
        if result.device_id != device_id:
            raise web.HTTPNotFound(text=f"index {index} is {result.device_id!r}, not {device_id!r}")
        details = schema.DeviceDetails(
            device_id,
            result.state,
            result.reason,
            result.epoch,
            result.cluster_id,
            views.build_serving(result.serving),
            result.release,
            build_distances(result),
        )
        return build_json(schema.DeviceLookup("found", device=details))

    def _describe_own(self, device_id: str) -> schema.DeviceDetails:
        node = self._node
        spec = node.host.specs[node.device_indexes[device_id]]
        device = node.host.get_device(spec.index)
        return schema.DeviceDetails(
            **asdict(views.build_device_info(node, spec)),
            release=levels.RELEASE,
            cluster_distances=build_distances(device.build_report()) if device else [],
        )

    async def _list_absent_devices(self, request: web.Request) -> web.Response:
        start_index = parse_query(request, AbsenceParameters).start_index
        result, elapsed_seconds = await self._poll_query(AbsenceQuery(start_index))
        if result is None:
            return build_json(schema.AbsenceLookup("pending"))
        if isinstance(result, QueryFailure):
            return build_json(schema.AbsenceLookup("unreachable", FAILURE_REASONS[result.cause]))
        if not isinstance(result, AbsencePage):
            raise web.HTTPBadGateway(text="the mesh returned a result of another type")
        try:
            entries = decode_page(result).items()
        except ValueError as error:
            raise web.HTTPBadGateway(text=f"the proposer's page is malformed: {error}") from None
        lookup = schema.AbsenceLookup(
            "found",
            devices=[build_absence(index, bounds, elapsed_seconds) for index, bounds in entries],
            next_index=result.next_index,
            age_seconds=result.age_seconds,
            has_quorum=result.has_quorum,
        )
        return build_json(lookup)

    async def _poll_query(self, query: Query) -> tuple[QueryResult | None, float]:
        """Return the result, or None if it is pending, and the time since the query started."""
        host, get_time = self._node.host, self._node.driver.get_time
        self._queries = {
            key: running
            for key, running in self._queries.items()
            if get_time() < running.expiry_time
            and host.get_device(running.origin_index) is running.origin
        }
        running = self._queries.get(query) or self._start_query(query)
        if not running.result.done():
            await asyncio.wait([running.result], timeout=POLL_SECONDS)
        if not running.result.done():
            return None, 0.0
        running.expiry_time = -math.inf
        return running.result.result(), get_time() - running.start_time

    def _start_query(self, query: Query) -> RunningQuery:
        host, driver = self._node.host, self._node.driver
        if len(self._queries) >= MAX_QUERY_COUNT:
            raise build_overload_error(f"{MAX_QUERY_COUNT} queries of the mesh are running")
        if (device := host.find_current_device()) is None:
            raise web.HTTPServiceUnavailable(text="no device of this node is running")
        future: asyncio.Future[QueryResult] = asyncio.get_running_loop().create_future()
        running = RunningQuery(device, device.port.index, driver.get_time(), future)

        def store_result(result: QueryResult) -> None:
            future.set_result(result)
            running.expiry_time = driver.get_time() + RETENTION_SECONDS

        self._queries[query] = running
        host.start_query(device.port.index, query, store_result, running.start_time)
        driver.schedule_slice()
        return running


def build_distances(report: DeviceReport) -> list[schema.ClusterDistance]:
    return [
        schema.ClusterDistance(name, value / DISTANCE_SCALE) for name, value in report.distances
    ]


def build_absence(index: int, bounds: AbsenceBounds, elapsed_seconds: float) -> schema.AbsentDevice:
    """The root computed `bounds` at most `elapsed_seconds` ago."""
    max_seconds = bounds.max_seconds
    if max_seconds is not None:
        max_seconds += math.ceil(elapsed_seconds)
    return schema.AbsentDevice(None, index, bounds.min_seconds, max_seconds)
