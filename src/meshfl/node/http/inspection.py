"""The requests that query the mesh for any device, the absent voters and the adjacent regions."""

import math
from typing import Annotated

from aiohttp import web
from msgspec import Meta, Struct
from msgspec.structs import asdict

from meshfl.client import schema
from meshfl.client.node import ABSENT_DEVICES_PATH, ADJACENT_REGIONS_PATH, FLEET_DEVICES_PATH
from meshfl.inspection.absences import decode_page
from meshfl.inspection.reports import DISTANCE_SCALE
from meshfl.inspection.wire.messages import (
    AbsenceBounds,
    AbsencePage,
    AbsenceQuery,
    BorderList,
    BorderQuery,
    DeviceQuery,
    DeviceReport,
    QueryFailure,
)
from meshfl.node.assembly import Node
from meshfl.node.http import views
from meshfl.node.http.mesh_queries import FAILURE_REASONS, MeshQueries
from meshfl.node.http.requests import build_json, parse_query
from meshfl.node.majority_contact import reaches_majority
from meshfl.protocol import levels
from meshfl.protocol.settings import MAX_DEVICE_COUNT


class DeviceParameters(Struct):
    index: Annotated[int, Meta(ge=0, lt=MAX_DEVICE_COUNT)] | None = None


class AbsenceParameters(Struct):
    start_index: Annotated[int, Meta(ge=0, lt=MAX_DEVICE_COUNT)] = 0


class InspectionHandlers:
    def __init__(self, node: Node, queries: MeshQueries) -> None:
        self._node, self._queries = node, queries

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.get(FLEET_DEVICES_PATH + "/{id:[^/]+}", self._get_device),
            web.get(ABSENT_DEVICES_PATH, self._list_absent_devices),
            web.get(ADJACENT_REGIONS_PATH, self._list_adjacent_regions),
        ]

    async def _get_device(self, request: web.Request) -> web.Response:
        device_id, index = request.match_info["id"], parse_query(request, DeviceParameters).index
        # The full `reason` can quote a reading file, and so stays off the mesh.
        if device_id in self._node.device_indexes and not self._queries.is_forwarded:
            return build_json(schema.DeviceLookup("found", device=self._describe_own(device_id)))
        if index is None:
            name = self._node.config.name
            raise web.HTTPNotFound(text=f"{name} has no device {device_id!r}; give its `index`")
        result, elapsed_seconds = await self._queries.poll_query(DeviceQuery(index))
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
            **asdict(views.build_device_info(spec, node.get_status(spec))),
            release=levels.RELEASE,
            cluster_distances=build_distances(device.build_report()) if device else [],
        )

    async def _list_absent_devices(self, request: web.Request) -> web.Response:
        start_index = parse_query(request, AbsenceParameters).start_index
        result, elapsed_seconds = await self._queries.poll_query(AbsenceQuery(start_index))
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

    async def _list_adjacent_regions(self, request: web.Request) -> web.Response:
        result, _ = await self._queries.poll_query(BorderQuery())
        if result is None:
            return build_json(schema.BorderLookup("pending"))
        if isinstance(result, QueryFailure):
            return build_json(schema.BorderLookup("unreachable", FAILURE_REASONS[result.cause]))
        if not isinstance(result, BorderList):
            raise web.HTTPBadGateway(text="the mesh returned a result of another type")
        is_connected = reaches_majority(self._node.host)
        return build_json(schema.BorderLookup("found", None, list(result.regions), is_connected))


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
