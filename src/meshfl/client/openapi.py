"""The OpenAPI document of a node. Its schemas are generated from meshfl.client.schema."""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import cache
from typing import Any

import msgspec

from meshfl.archive.wire.messages import MAX_LISTED_COUNT, MAX_VERSION
from meshfl.client import certificates, enrollments, schema, weather
from meshfl.client.node import FORWARDED_PATHS, MAX_SEQUENCE, ROUTE_PARAMETER, SEQUENCE_HEADER
from meshfl.inspection.wire.messages import MAX_ROUTE_LENGTH
from meshfl.protocol.settings import MAX_DEVICE_COUNT

API_VERSION = "1"
BINARY = "application/octet-stream"
TEXT = "text/plain"
VERSION_SCHEMA = {"type": "integer", "minimum": 0, "maximum": MAX_VERSION}
INDEX_SCHEMA = {"type": "integer", "minimum": 0, "maximum": MAX_DEVICE_COUNT - 1}


@dataclass(frozen=True)
class Operation:
    operation_id: str
    path: str
    summary: str
    # The type of a JSON body, or the media type of another body.
    response: object
    errors: Mapping[int, str] = field(default_factory=dict)
    query: tuple[str, ...] = ()
    # An operation with a request body is a POST.
    request: object = None
    headers: tuple[str, ...] = ()
    # By parameter, a schema that replaces that of PARAMETERS.
    schemas: Mapping[str, dict[str, Any]] = field(default_factory=dict)

    def list_query_names(self) -> tuple[str, ...]:
        return self.query + (ROUTE_PARAMETER,) * self.path.startswith(FORWARDED_PATHS)


PARAMETERS: dict[str, tuple[str, dict[str, Any]]] = {
    "id": ("Device identifier, percent-encoded", {"type": "string", "minLength": 1}),
    "model_hash": ("SHA-256 of the model", {"type": "string", "pattern": "^[0-9a-fA-F]{64}$"}),
    "devices": ("Add the per-device columns", {"type": "boolean", "default": False}),
    "other_regions": (
        "Add the health of the other regions, which the node then polls through the mesh",
        {"type": "boolean", "default": True},
    ),
    "limit": (
        "Return at most this many: the newest versions, or the next changes",
        {"type": "integer", "minimum": 0},
    ),
    "min_probability": (
        "Return the devices with at least this overload probability",
        {"type": "number", "minimum": 0, "maximum": 1, "default": schema.DEFAULT_MIN_PROBABILITY},
    ),
    "start": ("Sequence number of the first change", {"type": "integer", "minimum": 0}),
    "cluster_id": ("Return only the versions of this cluster", {"type": "string"}),
    "index": ("Index of the device; required unless it is on this node", INDEX_SCHEMA),
    "start_index": ("Return no device with a lower index", INDEX_SCHEMA),
    ROUTE_PARAMETER: (
        "Forward the request through these regions, each adjacent to the one before, to the last",
        {"type": "array", "items": {"type": "string"}, "maxItems": MAX_ROUTE_LENGTH},
    ),
    "version": ("Version number", VERSION_SCHEMA),
    "max_version": ("Return no version above this number", VERSION_SCHEMA),
    "newest_only": ("Return one version per cluster", {"type": "boolean", "default": False}),
    "include_unsaved": (
        "Add committed versions that this node does not know to be saved",
        {"type": "boolean", "default": False},
    ),
    SEQUENCE_HEADER: (
        "A number that rises with each request of the sender, such as Unix microseconds",
        {"type": "integer", "minimum": 0, "maximum": MAX_SEQUENCE},
    ),
    "Date": (
        "The sender's clock, by which a node notices that its own is behind",
        {"type": "string"},
    ),
}
UNKNOWN_DEVICE = {404: "The device is not on this node"}
READING_ERRORS = UNKNOWN_DEVICE | {
    409: f"A correction has a higher {SEQUENCE_HEADER}, which the response's header states"
}
MESH_QUERY_ERRORS = {503: "No device of the node runs, or the witnesses did not answer in time"}
LOOKUP_ERRORS = {502: "The result is malformed", 503: "No device of the node runs"}
FORWARDING_STATUSES = {
    202: "With `via`: the response has not arrived yet; repeat the request",
    504: "With `via`: the region is unreachable",
}
OVERLOAD_ERROR = "With Retry-After: the node is overloaded, and the request had no effect"
COMMON_ERRORS = {
    400: "A parameter is invalid, unknown or repeated",
    401: "The API does not listen on loopback, and the token is missing or wrong",
    403: "The token does not permit this request, or the Host header on loopback is foreign",
}
POST_ERRORS = {
    400: "The body is invalid, or the URL has a query",
    403: f"{COMMON_ERRORS[403]}, or the request has an Origin header",
    413: "The body is too large",
    503: "The disk is full or failing; repeat the request later",
}
OPERATIONS = (
    Operation("getFleet", "/v1/fleet", "The newest epoch known here", schema.FleetInfo),
    Operation(
        "listAccuracy",
        "/v1/accuracy",
        "The clusters' accuracy in the last week, the oldest first",
        list[schema.AccuracyReport],
    ),
    Operation(
        "getSummary",
        "/v1/summary",
        "This node's devices, grouped by status",
        schema.NodeSummary,
        query=("devices",),
    ),
    Operation("listDevices", "/v1/devices", "This node's devices", list[schema.DeviceInfo]),
    Operation("getDevice", "/v1/devices/{id}", "One device", schema.DeviceInfo, UNKNOWN_DEVICE),
    Operation(
        "getFleetDevice",
        "/v1/fleet/devices/{id}",
        "Any device, through the mesh",
        schema.DeviceLookup,
        {404: "`index` is missing, or is that of another device"} | LOOKUP_ERRORS,
        query=("index",),
    ),
    Operation(
        "listAbsentDevices",
        "/v1/fleet/absent-devices",
        "One page of the voters that missed the proposer's last wave",
        schema.AbsenceLookup,
        LOOKUP_ERRORS,
        query=("start_index",),
    ),
    Operation(
        "listAdjacentRegions",
        "/v1/fleet/adjacent-regions",
        "The regions to which a device of this one has a border link",
        schema.BorderLookup,
        LOOKUP_ERRORS,
    ),
    Operation(
        "getForecast",
        "/v1/devices/{id}/forecast",
        "A device's forecast, with or without a mesh",
        schema.Forecast,
        UNKNOWN_DEVICE | {503: "The device has too few readings"},
    ),
    Operation(
        "listForecasts",
        "/v1/forecasts",
        "The forecast of each device of the node that has a reading",
        list[schema.Forecast],
    ),
    Operation(
        "listOverloads",
        "/v1/overloads",
        "The devices of the node that will probably exceed their rating within the horizon",
        schema.NodeOverloads,
        {503: "The node's ratings.json is invalid"},
        query=("min_probability",),
    ),
    Operation(
        "postReadings",
        "/v1/devices/{id}/readings",
        "Store readings durably on their device; a repeated timestamp is a correction",
        schema.ReadingReceipt,
        READING_ERRORS,
        request=list[schema.Reading],
        headers=(SEQUENCE_HEADER, "Date"),
    ),
    Operation(
        "postNodeReadings",
        "/v1/readings",
        "Store readings of any of this node's devices, all or none, with one commit",
        schema.ReadingReceipt,
        READING_ERRORS,
        request=list[schema.DeviceReading],
        headers=(SEQUENCE_HEADER, "Date"),
    ),
    Operation(
        "getServedModel",
        "/v1/devices/{id}/model",
        "The served model as safetensors",
        BINARY,
        UNKNOWN_DEVICE | {503: "The device serves no version"},
    ),
    Operation(
        "listVersions",
        "/v1/versions",
        "Saved versions on this node, oldest first",
        list[schema.SavedVersion],
        query=("limit", "include_unsaved", "cluster_id", "max_version", "newest_only"),
    ),
    Operation(
        "listFleetVersions",
        "/v1/fleet/versions",
        "Each cluster's newest versions, up to 128, on the witnesses that the mesh reaches",
        list[schema.SavedVersion],
        MESH_QUERY_ERRORS,
        query=("limit", "cluster_id", "max_version"),
        schemas={"limit": {"type": "integer", "minimum": 1, "maximum": MAX_LISTED_COUNT}},
    ),
    Operation(
        "getFleetModel",
        "/v1/fleet/versions/{cluster_id}/{version}/model",
        "A version's model as safetensors, fetched over the mesh",
        BINARY,
        {404: "No connected witness has the version"} | MESH_QUERY_ERRORS,
    ),
    Operation(
        "getModel",
        "/v1/models/{model_hash}",
        "A saved model as safetensors, also without a quorum",
        BINARY,
        {404: "The model is not on this node"},
    ),
    Operation(
        "getChangeLog",
        "/v1/change-log",
        "The signed changes on this node",
        schema.ChangePage,
        query=("start", "limit"),
    ),
    Operation(
        "postChanges",
        "/v1/changes",
        "Deliver changes that `meshfl device` signed",
        schema.ChangeReceipt,
        request=list[bytes],
    ),
    Operation(
        "postConfirmedChanges",
        "/v1/changes/confirmed",
        "The same after a new count of the voters; repeat the request after status 202",
        schema.ChangeReceipt,
        request=list[bytes],
    ),
    Operation(
        "postEnrollments",
        enrollments.ENROLLMENTS_PATH,
        "Deliver the signed bodies of enrollments, after their change",
        schema.ChangeReceipt,
        request=list[bytes],
    ),
    Operation(
        "searchEnrollments",
        enrollments.SEARCH_PATH,
        "Search the mesh for the signed bodies of enrollments",
        list[bytes],
        request=enrollments.EnrollmentSearch,
    ),
    Operation("getWeather", weather.WEATHER_PATH, "The weather on this node", weather.WeatherInfo),
    Operation(
        "postWeather",
        weather.ISSUES_PATH,
        "Deliver weather that `meshfl fleet weather` signed",
        weather.WeatherReceipt,
        request=weather.WeatherPage,
    ),
    Operation(
        "postCertificate",
        certificates.CERTIFICATE_PATH,
        "Deliver a renewed certificate to any node; repeat the request while it answers 202",
        certificates.CertificateReceipt,
        request=certificates.CertificateDelivery,
        errors={502: "The proposer reports the device as absent"},
    ),
    Operation("getMetrics", "/metrics", "Prometheus metrics", TEXT, query=("other_regions",)),
    Operation("getHealth", "/healthz", "Liveness", schema.Health),
    Operation(
        "getReadiness",
        "/readyz",
        "Readiness: all running devices are confirmed and can vote",
        schema.Health,
        {503: "The node is not ready"},
    ),
    Operation("getOpenApiDocument", "/openapi.json", "This document", dict[str, Any]),
)


def build_content(body: object, components: dict[str, Any]) -> dict[str, Any]:
    """Describe a body, and add the schemas that it refers to to `components`."""
    if isinstance(body, str):
        return {body: {}}
    (body_schema,), definitions = msgspec.json.schema_components(
        [body], ref_template="#/components/schemas/{name}"
    )
    components.update(definitions)
    return {"application/json": {"schema": body_schema}}


def build_parameter(operation: Operation, name: str, location: str) -> dict[str, Any]:
    description, value_schema = PARAMETERS[name]
    return {
        "name": name,
        "in": location,
        "required": location == "path",
        "description": description,
        "schema": operation.schemas.get(name, value_schema),
    }


def build_path_item(operation: Operation, components: dict[str, Any]) -> dict[str, Any]:
    errors = {**COMMON_ERRORS, **(POST_ERRORS if operation.request else {}), **operation.errors}
    if ROUTE_PARAMETER in (query_names := operation.list_query_names()):
        errors |= FORWARDING_STATUSES
    errors[503] = ". ".join(filter(None, [errors.get(503), OVERLOAD_ERROR]))
    responses = {
        "200": {"description": "Success", "content": build_content(operation.response, components)}
    }
    error_content = build_content(schema.ErrorBody, components)
    for status, description in sorted(errors.items()):
        responses[str(status)] = {"description": description, "content": error_content}
    parameters = [
        build_parameter(operation, name, "path") for name in re.findall(r"{(\w+)}", operation.path)
    ]
    parameters += [build_parameter(operation, name, "header") for name in operation.headers]
    parameters += [build_parameter(operation, name, "query") for name in query_names]
    item = {
        "operationId": operation.operation_id,
        "summary": operation.summary,
        "parameters": parameters,
        "responses": responses,
    }
    if operation.request is None:
        return {"get": item}
    request_body = {"required": True, "content": build_content(operation.request, components)}
    return {"post": item | {"requestBody": request_body}}


@cache
def build_openapi_document() -> dict[str, Any]:
    components: dict[str, Any] = {}
    paths = {operation.path: build_path_item(operation, components) for operation in OPERATIONS}
    return {
        "openapi": "3.1.0",
        "info": {
            "title": "meshfl node API",
            "version": API_VERSION,
            "description": "Outside /v1/fleet, a node answers only for its own devices. "
            "On loopback it needs no "
            "token, except for readings from a user other than root and the node's own. "
            "On any other address it needs TLS and a token: the node's write token "
            "to post readings, and the fleet's read token otherwise.",
        },
        "security": [{}, {"token": []}],
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }
