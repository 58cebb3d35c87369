"""A typed, blocking client of one node's HTTP API."""

import ipaddress
import math
import random
import re
import ssl
import threading
import time
from collections.abc import Iterable, Mapping
from contextlib import closing, nullcontext, suppress
from copy import copy
from datetime import UTC, datetime
from email.utils import format_datetime
from functools import lru_cache
from http import HTTPStatus
from http.client import HTTPException
from numbers import Real
from pathlib import Path
from typing import TypeVar
from urllib.parse import SplitResult, parse_qs, quote, urlencode, urlsplit

import msgspec

from meshfl.client.connection import NodeConnection
from meshfl.client.schema import (
    DEFAULT_MIN_PROBABILITY,
    AbsenceLookup,
    AccuracyReport,
    BorderLookup,
    ChangePage,
    DeviceInfo,
    DeviceLookup,
    DeviceReading,
    ErrorBody,
    FleetInfo,
    Forecast,
    NodeOverloads,
    NodeSummary,
    Reading,
    ReadingReceipt,
    SavedVersion,
)
from meshfl.client.weather import WEATHER_PATH, WeatherInfo
from meshfl.errors import InputError, MeshflError
from meshfl.protocol.records import compute_hash
from meshfl.protocol.wire import MAX_CLUSTER_COUNT

# Some msgspec releases encode a Decimal that is not finite by its name.
_NON_FINITE_JSON = re.compile(rb"null|NaN|Infinity")
DEFAULT_TIMEOUT_SECONDS = 5.0
# A node that accepts connections is busy, not dead. A request that it refuses as overloaded is
# repeated for this multiple of the client's timeout, and by default a response may take as long.
RETRY_TIMEOUT_FACTOR = 6
DEFAULT_RESPONSE_TIMEOUT_SECONDS = RETRY_TIMEOUT_FACTOR * DEFAULT_TIMEOUT_SECONDS
# A node runs this many queries of the mesh at a time.
MAX_QUERY_COUNT = 16
# The clients of all regions behind one gateway leave some of those to other users.
MAX_FORWARDED_COUNT = 12
CHANGES_PATH = "/v1/changes"
# The receipt of this route rests on a new count of the voters, and not on the last round.
CONFIRMED_CHANGES_PATH = f"{CHANGES_PATH}/confirmed"
# A POST to these takes the read token, since only the authority's signature makes it valid.
SIGNED_PATHS = CHANGES_PATH, WEATHER_PATH
CHANGE_LOG_PATH = "/v1/change-log"
FLEET_DEVICES_PATH = "/v1/fleet/devices"
ABSENT_DEVICES_PATH = "/v1/fleet/absent-devices"
ADJACENT_REGIONS_PATH = "/v1/fleet/adjacent-regions"
# With this query parameter, a gateway forwards a request under these paths to another region.
ROUTE_PARAMETER = "via"
# A node refuses a post of readings whose number in this header precedes that of a correction.
SEQUENCE_HEADER, MAX_SEQUENCE = "Meshfl-Sequence", 2**63 - 1
# A version number has at most one row per cluster, so a full page spans several numbers.
_VERSION_PAGE_SIZE = 2 * MAX_CLUSTER_COUNT
FORWARDED_PATHS = (
    "/v1/fleet",
    "/v1/summary",
    "/v1/accuracy",
    "/v1/versions",
    "/v1/models",
    CHANGES_PATH,
    CHANGE_LOG_PATH,
)

Body = TypeVar("Body")
# msgspec prepares a type at its first use, and 0.19 can crash if another thread decodes meanwhile.
_DECODE_LOCK = threading.Lock()
_SEQUENCE_LOCK = threading.Lock()


class NodeError(MeshflError):
    """A request failed. `status` is the HTTP status, or None if no valid response arrived."""

    def __init__(self, url: str, cause: str, status: int | None = None) -> None:
        super().__init__(f"{url}: {cause}")
        self.url = url
        self.cause = cause
        self.status = status


class NodeOverloadError(NodeError):
    """The node refused a request without processing it."""

    def __init__(self, url: str, cause: str, retry_after_seconds: float) -> None:
        super().__init__(url, cause, HTTPStatus.SERVICE_UNAVAILABLE)
        self.retry_after_seconds = retry_after_seconds


def parse_url(url: str) -> SplitResult:
    try:
        parts = urlsplit(url)
        host = (parts.hostname or "").encode("idna")
        if parts.scheme in ("http", "https") and host and parts.port != 0:
            return parts
    except ValueError:
        pass
    raise InputError(f"invalid node URL {url!r}: expected http://HOST:PORT or https://HOST:PORT")


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


@lru_cache(maxsize=16)
def _create_tls_context(ca_file: Path | None, content: bytes | None) -> ssl.SSLContext:
    """`content` is that of `ca_file`, so that a replaced file gets a new context."""
    return ssl.create_default_context(cafile=ca_file)


def load_tls_context(ca_file: Path | None) -> ssl.SSLContext:
    try:
        return _create_tls_context(ca_file, ca_file.read_bytes() if ca_file else None)
    except OSError as error:
        raise InputError(f"cannot load the CA certificate {ca_file}: {error}") from error


def read_token(path: Path) -> str:
    return path.read_text(encoding="utf-8-sig", errors="replace").strip()


def build_headers(token: str | None) -> dict[str, str]:
    headers = {"Content-Type": "application/json"}
    if token:
        if not (token.isascii() and token.isprintable()):
            raise InputError("the token must be one line of printable ASCII characters")
        headers["Authorization"] = f"Bearer {token}"
    return headers


def convert_reading_field(value: object) -> float | str:
    """Convert a NumPy number or a pandas.Timestamp, which msgspec does not encode."""
    if isinstance(value, datetime):
        return value.isoformat()
    if isinstance(value, str):
        return str(value)
    if isinstance(value, Real):
        return float(value)
    raise InputError(
        f"a reading has a field of type {type(value).__name__}; expected a datetime with a time "
        "zone for timestamp, a number or None for load_kw, and a str for device_id"
    )


def _get_load(reading: object) -> object:
    if isinstance(reading, Mapping):
        return reading.get("load_kw")
    return getattr(reading, "load_kw", None)


def encode_readings(readings: Iterable[Reading | DeviceReading]) -> bytes:
    """Refuse a load that is not finite: msgspec encodes it as null, which withdraws a reading."""
    encoder = msgspec.json.Encoder(enc_hook=convert_reading_field, decimal_format="number")
    readings = list(readings)
    try:
        body = encoder.encode(readings)
    except (ValueError, OverflowError) as error:
        raise InputError(f"a reading cannot be encoded, and nothing was sent: {error}") from None
    for index, reading in enumerate(readings if _NON_FINITE_JSON.search(body) else ()):
        load = _get_load(reading)
        if load is not None and _NON_FINITE_JSON.search(encoder.encode(load)):
            raise InputError(
                f"load_kw at index {index} is {load}, and nothing was sent; omit the reading of a "
                "gap, or pass None to withdraw the load of that timestamp"
            )
    return body


def build_device_path(device_id: str) -> str:
    return f"/v1/devices/{quote(device_id, safe='')}"


def build_query(**values: object) -> str:
    """Return the query string of the `values` that are not None, with its question mark."""
    query = urlencode({name: value for name, value in values.items() if value is not None})
    return query and f"?{query}"


class NodeClient:
    """Thread-safe: each request uses its own connection. Methods raise NodeError.

    `ca_file` is the certificate that signed the node's; the default is the system's trust store.
    Readings are posted with the token in `write_token_file` if that is readable, else with `token`.
    `timeout_seconds` limits the wait for a connection, and that for a response; the defaults are
    5 and 30 s.
    `route_timeout_seconds` limits the wait for another region, as the gateway itself also does.
    """

    def __init__(
        self,
        url: str,
        token: str | None = None,
        ca_file: Path | str | None = None,
        *,
        name: str | None = None,
        write_token_file: Path | str | None = None,
        timeout_seconds: float | None = None,
        route_timeout_seconds: float = math.inf,
    ) -> None:
        if not route_timeout_seconds > 0:
            raise InputError(f"route_timeout_seconds must be positive, not {route_timeout_seconds}")
        if timeout_seconds is not None and not 0 < timeout_seconds < math.inf:
            raise InputError(f"timeout_seconds must be positive and finite, not {timeout_seconds}")
        self.url = url.rstrip("/")
        self.name = name or self.url
        self.timeout_seconds = timeout_seconds or DEFAULT_TIMEOUT_SECONDS
        self.response_timeout_seconds = timeout_seconds or DEFAULT_RESPONSE_TIMEOUT_SECONDS
        self.route_timeout_seconds = route_timeout_seconds
        self._parts = parse_url(self.url)
        # The regions through which the node forwards each request.
        self.route = tuple(parse_qs(self._parts.query).get(ROUTE_PARAMETER, ()))
        self._forwarding_slots: threading.Semaphore | None = None
        self._headers = build_headers(token)
        self._write_token_file = write_token_file
        self._last_sequence = 0
        self._tls_context = None
        if self._parts.scheme == "https":
            self._tls_context = load_tls_context(Path(ca_file) if ca_file else None)
        elif token and not is_loopback(self._parts.hostname or ""):
            raise InputError(f"{url} would receive the token unencrypted; use an https:// URL")

    @property
    def gateway_url(self) -> str:
        """The URL that gets the requests, also those for another region."""
        return self._parts._replace(query="").geturl()

    def enter_region(self, region: str) -> "NodeClient":
        """Return a client of the adjacent `region`, for the requests of FORWARDED_PATHS."""
        self._forwarding_slots = self._forwarding_slots or threading.Semaphore(MAX_FORWARDED_COUNT)
        client = copy(self)
        client.route = (*self.route, region)
        client.url = client.name = self._parts._replace(query=client.encode_route()).geturl()
        return client

    def encode_route(self) -> str:
        return urlencode({ROUTE_PARAMETER: self.route}, doseq=True)

    def get_fleet(self) -> FleetInfo:
        return self._get_json("/v1/fleet", FleetInfo)

    def list_accuracy(self) -> list[AccuracyReport]:
        """Return the last week of `get_fleet().health.accuracy`, the oldest first."""
        return self._get_json("/v1/accuracy", list[AccuracyReport])

    def get_summary(self, *, with_devices: bool = False) -> NodeSummary:
        return self._get_json("/v1/summary" + "?devices=true" * with_devices, NodeSummary)

    def list_devices(self) -> list[DeviceInfo]:
        return self._get_json("/v1/devices", list[DeviceInfo])

    def get_device(self, device_id: str) -> DeviceInfo:
        return self._get_json(build_device_path(device_id), DeviceInfo)

    def poll_device(self, device_id: str, index: int | None = None) -> DeviceLookup:
        """Start or continue a query of the mesh. A device of another node needs its `index`."""
        path = f"{FLEET_DEVICES_PATH}/{quote(device_id, safe='')}{build_query(index=index)}"
        return self._get_json(path, DeviceLookup)

    def poll_absent_devices(self, start_index: int = 0) -> AbsenceLookup:
        """Start or continue a query of the mesh for one page of the absent voters."""
        path = ABSENT_DEVICES_PATH + build_query(start_index=start_index)
        return self._get_json(path, AbsenceLookup)

    def poll_adjacent_regions(self) -> BorderLookup:
        """Start or continue a query of the mesh for the regions beyond this one's borders."""
        return self._get_json(ADJACENT_REGIONS_PATH, BorderLookup)

    def get_forecast(self, device_id: str) -> Forecast:
        return self._get_json(f"{build_device_path(device_id)}/forecast", Forecast)

    def list_forecasts(self) -> list[Forecast]:
        """Return the forecast of each device of the node that has a reading, in no fixed order."""
        return self._get_json("/v1/forecasts", list[Forecast])

    def list_overloads(self, min_probability: float = DEFAULT_MIN_PROBABILITY) -> NodeOverloads:
        if not 0 <= min_probability <= 1:
            raise InputError(f"min_probability must be from 0 to 1, but is {min_probability}")
        return self._get_json(f"/v1/overloads?min_probability={min_probability:.9f}", NodeOverloads)

    def post_readings(self, device_id: str, readings: Iterable[Reading]) -> ReadingReceipt:
        """Return once the readings are durable. Safe to repeat after a NodeError."""
        return self._send_readings(f"{build_device_path(device_id)}/readings", readings)

    def post_node_readings(self, readings: Iterable[DeviceReading]) -> ReadingReceipt:
        """Like post_readings, for any of the node's devices. Either all are stored or none."""
        return self._send_readings("/v1/readings", readings)

    def get_served_model(self, device_id: str) -> bytes:
        return self.send_request("GET", f"{build_device_path(device_id)}/model")

    def list_versions(
        self,
        *,
        limit: int | None = None,
        cluster_id: str | None = None,
        max_version: int | None = None,
        newest_only: bool = False,
        include_unsaved: bool = False,
    ) -> list[SavedVersion]:
        """Return the versions saved on this node. Each given argument narrows them.

        `newest_only` keeps the newest of each cluster.
        """
        if self.route and limit is None and not newest_only:
            return self._list_version_pages(cluster_id, max_version, include_unsaved)
        query = build_query(
            limit=limit,
            cluster_id=cluster_id,
            max_version=max_version,
            newest_only="true" if newest_only else None,
            include_unsaved="true" if include_unsaved else None,
        )
        return self._get_json(f"/v1/versions{query}", list[SavedVersion])

    def _list_version_pages(
        self, cluster_id: str | None, max_version: int | None, include_unsaved: bool
    ) -> list[SavedVersion]:
        """A response that crosses a border has a size limit, and delays other queries."""
        versions: list[SavedVersion] = []
        while True:
            page = self.list_versions(
                limit=_VERSION_PAGE_SIZE,
                cluster_id=cluster_id,
                max_version=max_version,
                include_unsaved=include_unsaved,
            )
            if len(page) < _VERSION_PAGE_SIZE:
                return page + versions
            # The page can lack some clusters of its lowest version, so the next one repeats it.
            max_version = page[0].version
            versions[:0] = (saved for saved in page if saved.version > max_version)

    def list_fleet_versions(
        self, limit: int, cluster_id: str | None = None, max_version: int | None = None
    ) -> list[SavedVersion]:
        """Return each cluster's newest `limit` versions, from the witnesses that the node reaches.

        `limit` is at most 128. A version without `witnesses` is not known to be saved.
        """
        query = build_query(limit=limit, cluster_id=cluster_id, max_version=max_version)
        return self._get_json(f"/v1/fleet/versions{query}", list[SavedVersion])

    def get_model(self, model_hash: str) -> bytes:
        """Return a saved model as a safetensors file, checked against `model_hash`."""
        return self._download_model(f"/v1/models/{quote(model_hash, safe='')}", model_hash)

    def get_fleet_model(self, saved: SavedVersion) -> bytes:
        """Like get_model, but the node fetches the model from a witness."""
        path = f"/v1/fleet/versions/{quote(saved.cluster_id, safe='')}/{saved.version}/model"
        return self._download_model(path, saved.model_hash)

    def get_changes(self, start: int = 0, *, limit: int | None = None) -> ChangePage:
        query = f"?start={start}" + ("" if limit is None else f"&limit={limit}")
        return self._get_json(CHANGE_LOG_PATH + query, ChangePage)

    def get_weather(self) -> WeatherInfo:
        return self._get_json(WEATHER_PATH, WeatherInfo)

    def is_ready(self) -> bool:
        try:
            self.send_request("GET", "/readyz")
        except NodeError:
            return False
        return True

    def send_request(self, method: str, path: str, body: bytes | None = None) -> bytes:
        """Return the body of a 2xx response. Follows no redirect and uses no proxy.

        Repeats the request after a 503 response with `Retry-After`, while it is forwarded, and if a
        correction has overtaken it.
        """
        if not self.route:
            return self._repeat_request(method, path, body)
        path += ("&" if "?" in path else "?") + self.encode_route()
        with self._forwarding_slots or nullcontext():
            return self._repeat_request(method, path, body)

    def _repeat_request(self, method: str, path: str, body: bytes | None) -> bytes:
        deadline = time.monotonic() + RETRY_TIMEOUT_FACTOR * self.timeout_seconds
        route_deadline = time.monotonic() + self.route_timeout_seconds
        while True:
            try:
                while (content := self._attempt_request(method, path, body)) is None:
                    if time.monotonic() > route_deadline:
                        cause = f"no response within {self.route_timeout_seconds:g} s"
                        raise NodeError(self.url, cause)
                    deadline = time.monotonic() + RETRY_TIMEOUT_FACTOR * self.timeout_seconds
                return content
            except NodeOverloadError as error:
                # Jitter keeps refused clients from returning at the same time.
                delay_seconds = error.retry_after_seconds + random.random()
                if time.monotonic() + delay_seconds > deadline:
                    raise
            time.sleep(delay_seconds)

    def _attempt_request(
        self, method: str, path: str, body: bytes | None, *, is_repetition: bool = False
    ) -> bytes | None:
        """Return None if the gateway, which limits that time, still waits for another node."""
        headers = self._select_headers(method, path)
        if method == "POST" and path.endswith("/readings"):
            now = datetime.now(UTC)
            # With Unix microseconds, the numbers also rise from one process to the next.
            sequence = str(self._advance_sequence(int(now.timestamp() * 1e6)))
            date = format_datetime(now, usegmt=True)
            headers = headers | {SEQUENCE_HEADER: sequence, "Date": date}
        connection = self._create_connection()
        try:
            with closing(connection):
                connection.request(method, self._parts.path + path, body, headers)
                response = connection.getresponse()
                content = response.read()
        except TimeoutError as error:
            raise NodeError(self.url, f"no response within {connection.timeout:g} s") from error
        except (OSError, HTTPException) as error:
            raise NodeError(self.url, getattr(error, "strerror", None) or repr(error)) from error
        if response.status < HTTPStatus.MULTIPLE_CHOICES:
            is_relayed = self.route or path.startswith(CHANGES_PATH)
            return None if is_relayed and response.status == HTTPStatus.ACCEPTED else content
        try:
            cause = msgspec.json.decode(content, type=ErrorBody).error
        except msgspec.DecodeError:
            cause = response.reason
        cause, retry_after = (
            f"{cause} (HTTP {response.status})",
            response.getheader("Retry-After", ""),
        )
        if response.status == HTTPStatus.SERVICE_UNAVAILABLE and retry_after.isdecimal():
            raise NodeOverloadError(self.url, cause, float(retry_after))
        min_sequence = response.getheader(SEQUENCE_HEADER, "")
        if response.status == HTTPStatus.CONFLICT and min_sequence.isdecimal():
            self._advance_sequence(int(min_sequence))
            if not is_repetition:
                # The node admits the repetition, so neither a delay nor the deadline applies.
                return self._attempt_request(method, path, body, is_repetition=True)
            raise NodeOverloadError(self.url, cause, 0)
        raise NodeError(self.url, cause, response.status)

    def _advance_sequence(self, min_sequence: int) -> int:
        with _SEQUENCE_LOCK:
            self._last_sequence = min(max(self._last_sequence + 1, min_sequence), MAX_SEQUENCE)
            return self._last_sequence

    def _download_model(self, path: str, model_hash: str) -> bytes:
        model = self.send_request("GET", path)
        if compute_hash(model).hex() != model_hash.lower():
            raise NodeError(self.url, f"the response does not match model_hash {model_hash}")
        return model

    def _select_headers(self, method: str, path: str) -> dict[str, str]:
        # On loopback, the node's own user can post without the token.
        if (
            method == "POST"
            and not path.startswith(SIGNED_PATHS)
            and (self._tls_context or is_loopback(self._parts.hostname or ""))
            and self._write_token_file
        ):
            with suppress(OSError):
                return build_headers(read_token(Path(self._write_token_file)))
        return self._headers

    def _create_connection(self) -> NodeConnection:
        # RFC 6874 spells the % before the zone of a link-local address as %25.
        address = self._parts.netloc.replace("%25", "%")
        return NodeConnection(
            address, self._tls_context, self.timeout_seconds, self.response_timeout_seconds
        )

    def _send_readings(
        self, path: str, readings: Iterable[Reading | DeviceReading]
    ) -> ReadingReceipt:
        return self._request_json("POST", path, ReadingReceipt, encode_readings(readings))

    def _get_json(self, path: str, body_type: type[Body]) -> Body:
        return self._request_json("GET", path, body_type)

    def _request_json(
        self, method: str, path: str, response_type: type[Body], body: bytes | None = None
    ) -> Body:
        response = self.send_request(method, path, body)
        try:
            with _DECODE_LOCK:
                return msgspec.json.decode(response, type=response_type)
        except msgspec.DecodeError as error:
            raise NodeError(self.url, f"invalid response to {method} {path}: {error}") from error
