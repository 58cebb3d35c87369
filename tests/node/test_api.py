import asyncio
import hashlib
import json
import math
import random
import shutil
import socket
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from unittest.mock import AsyncMock, Mock
from urllib.error import HTTPError
from urllib.request import urlopen

import numpy as np
import pytest
from msgspec.structs import replace

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.openapi import OPERATIONS
from meshfl.client.schema import DeviceReading, Reading, ReadingReceipt
from meshfl.errors import InputError
from meshfl.node.addresses import parse_address
from meshfl.node.assembly import STOPPED_STATUS
from meshfl.node.config import read_config, write_config
from meshfl.node.http.views import find_model
from meshfl.protocol.records import Version, open_model
from meshfl.protocol.settings import DeviceSpec
from meshfl.simulator.store import MemoryStore
from tests.support.process_fleet import ProcessFleet
from tests.support.running_fleet import get_metric, post_next_reading
from tests.support.waiting import TIMEOUT_SECONDS, wait_until

TAG = "731.0625"


@pytest.fixture(scope="module")
def fleet(tmp_path_factory):
    with closing(ProcessFleet(tmp_path_factory.mktemp("api"), 6, 1)) as fleet:
        fleet.start_all()
        yield fleet
        fleet.check_histories()


def get_error(function, *arguments):
    with pytest.raises(NodeError) as error:
        function(*arguments)
    return error.value


def send_bytes(fleet, request, *, is_complete=True):
    address = parse_address(fleet.get_entry(0).api_url.removeprefix("http://"))
    with socket.create_connection(address, TIMEOUT_SECONDS) as connection:
        connection.sendall(request)
        if not is_complete:
            connection.shutdown(socket.SHUT_WR)
        return connection.recv(1 << 16)


def test_a_served_model_is_found_before_it_is_stored():
    model = open_model(b"served")
    serving = Version("c1", 1, 1, model.hash)
    node = Mock(store=MemoryStore(), driver=AsyncMock())
    node.host.specs = {index: DeviceSpec(index, f"d{index}", (), index) for index in range(2)}
    node.list_statuses.return_value = [
        STOPPED_STATUS,
        replace(STOPPED_STATUS, serving=serving, served_model=model.data),
    ]
    assert asyncio.run(find_model(node, model.hash)) == model.data
    assert asyncio.run(find_model(node, open_model(b"other").hash)) is None


def test_models_and_versions_are_consistent(fleet):
    client = fleet.get_client(0)
    served_hash = hashlib.sha256(client.get_served_model(fleet.get_device_id(0))).hexdigest()
    wait_until(lambda: served_hash in [version.model_hash for version in client.list_versions()])
    versions = client.list_versions()
    record_hashes = {(v.cluster_id, v.round): v.record_hash for v in versions}
    for version in versions:
        assert len(version.witnesses) >= 3
        assert (
            hashlib.sha256(client.get_model(version.model_hash)).hexdigest() == version.model_hash
        )
        if version.round > 1:
            assert version.parent_hash == record_hashes[version.cluster_id, version.round - 1]
    assert sum(cluster.member_count for cluster in client.get_fleet().clusters) == 6
    assert get_metric(client, "meshfl_roster_size") == 6
    assert client.is_ready()


def post_json(fleet, path, body):
    return json.loads(fleet.get_client(0).send_request("POST", path, json.dumps(body).encode()))


def test_posted_reading_is_used_and_never_read_back(fleet):
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    timestamp = post_next_reading(client, device_id, float(TAG))
    forecast = client.get_forecast(device_id)
    assert (forecast.origin, forecast.source, len(forecast.load_kw)) == (timestamp, "cluster", 4)
    assert get_error(client.send_request, "GET", f"/v1/devices/{device_id}/readings").status == 405
    assert TAG not in f"{forecast} {fleet.read_log(0)}"


def test_response_and_metric_do_not_depend_on_the_stored_load(fleet):
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    timestamp = client.get_forecast(device_id).timestamps[0].isoformat()
    for load_kw in (None, 7.5, 7.5, 8.5, None, 7.5):
        count = get_metric(client, "meshfl_posted_readings_total")
        body = [{"timestamp": timestamp, "load_kw": load_kw}]
        assert post_json(fleet, f"/v1/devices/{device_id}/readings", body) == {"reading_count": 1}
        assert get_metric(client, "meshfl_posted_readings_total") == count + 1


def test_readings_of_many_devices_are_stored_all_or_none(fleet):
    client = fleet.get_client(0)
    device_ids = [device.device_id for device in client.list_devices()[1:]]
    origins = {device_id: client.get_forecast(device_id).origin for device_id in device_ids}
    step = timedelta(minutes=15)
    readings = [DeviceReading(name, origin + step, 5.0) for name, origin in origins.items()]
    for invalid, status, cause in (
        (replace(readings[0], device_id="absent"), 404, "no device 'absent'"),
        (replace(readings[0], timestamp=datetime(2090, 1, 1, tzinfo=UTC)), 400, device_ids[0]),
    ):
        error = get_error(client.post_node_readings, [*readings, invalid])
        assert (error.status, cause in error.cause) == (status, True)
    assert {name: client.get_forecast(name).origin for name in device_ids} == origins
    outlier = replace(readings[0], timestamp=datetime(1970, 1, 2, tzinfo=UTC))
    assert client.post_node_readings([*readings, outlier]) == ReadingReceipt(6, [5])
    assert {name: client.get_forecast(name).origin - step for name in device_ids} == origins


@pytest.mark.parametrize("pattern", ["%Y-%m-%dT%H:%MZ", "%Y-%m-%d %H:%M+00:00", "%Y%m%dT%H%M+0000"])
def test_timestamp_needs_no_seconds(fleet, pattern):
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    timestamp = client.get_forecast(device_id).timestamps[0]
    reading = {"device_id": device_id, "timestamp": timestamp.strftime(pattern), "load_kw": 5}
    post_json(fleet, "/v1/readings", [reading])
    assert client.get_forecast(device_id).origin == timestamp


@pytest.mark.parametrize(
    "body",
    [
        "",
        '{"load_kw": TAG}',
        '[{"load_kw": TAG}]',
        '[{"timestamp": "TAG", "load_kw": 1}]',
        '[{"timestamp": "2024-01-01T00:00:00Z", "load_kw": 1, "load_w": TAG}]',
        '[{"timestamp": "2024-01-01T00:00:00", "load_kw": TAG}]',
        '[{"timestamp": "2098-01-01T00:00:00Z", "load_kw": TAG}]',
        '[{"timestamp": "9999-12-31T23:59:59-05:00", "load_kw": TAG}]',
        '[{"timestamp": "2024-01-01T00:00:00Z", "load_kw": "TAG"}]',
        '[{"timestamp": "2024-01-01T00:00:00Z", "load_kw": TAGe999}]',
        '[{"timestamp": "2024-01-01T00:00:00Z", "load_kw": NaN}]',
        pytest.param('[{"extra": ' + "[" * 100_000, id="deeply nested"),
    ],
)
def test_invalid_readings_are_refused_without_an_echo(fleet, body):
    path = f"/v1/devices/{fleet.get_device_id(0)}/readings"
    encoded_body = body.replace("TAG", TAG).encode()
    error = get_error(fleet.get_client(0).send_request, "POST", path, encoded_body)
    assert error.status == 400
    assert TAG not in str(error) + fleet.read_log(0)


@pytest.mark.parametrize(
    ("path", "status"),
    [
        ("/v1/devices/absent/forecast", 404),
        ("/v1/models/" + "0" * 64, 404),
        ("/v1/models/not-a-hash", 404),
        ("/v1/versions?limit=-1", 400),
        ("/v1/versions?limit=1&limit=2", 400),
        ("/v1/versions?Limit=1", 400),
        (f"/v1/fleet/versions/c1/{2**53 - 1}/model", 404),
        (f"/v1/fleet/versions/c1/{2**53}/model", 400),
        (f"/v1/fleet/versions/c1/{2**64}/model", 400),
        (f"/v1/fleet/versions?max_version={2**53}", 400),
        ("/v1/fleet/versions/%ed%a0%80%00/1/model", 404),
    ],
)
def test_invalid_paths_are_refused(fleet, path, status):
    assert get_error(fleet.get_client(0).send_request, "GET", path).status == status


@pytest.mark.parametrize("operation", OPERATIONS, ids=lambda operation: operation.operation_id)
def test_every_route_refuses_an_unknown_parameter(fleet, operation):
    values = {"id": fleet.get_device_id(0), "model_hash": "0" * 64, "cluster_id": "c", "version": 1}
    path = operation.path.format(**values) + "?percentile=99"
    method, body = ("POST", b"[]") if operation.request else ("GET", None)
    error = get_error(fleet.get_client(0).send_request, method, path, body)
    assert error.status == 400 and "'percentile'" in error.cause


@pytest.mark.parametrize(
    "target",
    [
        b"/v1/fleet/versions/\xff/1/model",
        b"/v1/fleet/versions?cluster_id=\xff",
        b"/v1/versions?cluster_id=\xed\xa0\x80",
    ],
)
def test_a_target_that_is_not_text_is_refused(fleet, target):
    assert b" 400 " in send_bytes(fleet, b"GET %b HTTP/1.1\r\nHost: localhost\r\n\r\n" % target)


@pytest.mark.parametrize(
    ("host", "status"),
    [
        *[(host, 200) for host in ("LocalHost:80", "127.0.0.1", "[::1]:8000", "upstream")],
        *[(host, 403) for host in ("site.example", "localhost.site.example:80", "site:8000")],
        *[(host, 403) for host in ("127.0.0.1.site.example", "a@localhost", "0.0.0.0", "[::1")],
    ],
)
def test_loopback_refuses_a_foreign_host_header(fleet, host, status):
    response = send_bytes(fleet, f"GET /v1/devices HTTP/1.1\r\nHost: {host}\r\n\r\n".encode())
    assert response.startswith(b"HTTP/1.1 %d " % status)


@pytest.mark.parametrize(
    "load",
    [
        *(math.nan, math.inf, -math.inf, Decimal("NaN"), Decimal("Infinity")),
        *(np.float64("nan"), np.float32("inf"), np.float16("nan"), np.ma.masked, np.array(np.nan)),
    ],
    ids=repr,
)
def test_the_client_sends_no_load_that_is_not_finite(fleet, load):
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    timestamp = client.get_forecast(device_id).timestamps[0]
    client.post_readings(device_id, [Reading(timestamp, 1.0)])
    for post in (
        lambda: client.post_readings(device_id, iter([Reading(timestamp, load)])),
        lambda: client.post_readings(device_id, [{"timestamp": timestamp, "load_kw": load}]),
        lambda: client.post_node_readings([DeviceReading(device_id, timestamp, load)]),
    ):
        with pytest.raises(InputError):
            post()
    assert client.get_forecast(device_id).origin == timestamp
    client.post_readings(device_id, [Reading(timestamp, None)])
    assert client.get_forecast(device_id).origin < timestamp


def test_malformed_requests_cost_only_their_connection(fleet):
    head = f"POST /v1/devices/{fleet.get_device_id(0)}/readings HTTP/1.1\r\nHost: localhost\r\n"
    assert b" 413 " in send_bytes(fleet, f"{head}Content-Length: 999999999\r\n\r\n".encode())
    assert b" 403 " in send_bytes(fleet, f"{head}Origin: null\r\n\r\n".encode())
    body = f'[{{"timestamp": "2020-01-01T00:00:00Z", "load_kw": {TAG}}}]'
    generator = random.Random(0)
    for _ in range(300):
        framing = generator.choice([f"Content-Length: {len(body)}", "Transfer-Encoding: chunked"])
        request = bytearray(f"{head}{framing}\r\n\r\n{body}".encode())
        request[generator.randrange(len(request))] = generator.randrange(256)
        length = generator.choice([len(request), generator.randrange(len(request))])
        with suppress(OSError):
            assert TAG.encode() not in send_bytes(fleet, request[:length], is_complete=False)
    assert fleet.get_client(0).is_ready()
    assert TAG not in fleet.read_log(0)


def test_an_overlong_url_gets_an_error_in_json(fleet):
    with pytest.raises(HTTPError) as error:
        urlopen(f"{fleet.get_entry(0).api_url}/v1/devices/{'x' * 9000}", timeout=TIMEOUT_SECONDS)
    with error.value as response:
        assert response.status == 400 and "8,190 bytes" in json.load(response)["error"]


def test_relocated_node_off_loopback_needs_tls_and_the_token(create_fleet, tmp_path):
    fleet = create_fleet(3, 3)
    config = read_config(fleet.get_entry(0).config)
    port = parse_address(config.api_listen).port
    config_path = shutil.move(fleet.get_directory(0), tmp_path / "node") / "node.toml"
    write_config(config_path, replace(config, api_listen=f"0.0.0.0:{port}", peers={}))
    fleet_directory = shutil.move(fleet.directory / "fleet", tmp_path / "fleet")
    fleet.start_node(0, "--fleet", fleet_directory, config=config_path)
    url, ca_file = f"https://127.0.0.1:{port}", fleet.state / "ca.crt"
    client = NodeClient(url, (fleet.state / "api.token").read_text(), ca_file)
    (device,) = wait_until(client.list_devices)
    assert (device.epoch, device.cluster_id, device.serving) == (None, None, None)
    assert client.get_forecast(device.device_id).source == "local"
    assert get_error(client.get_served_model, device.device_id).status == 503
    assert not client.is_ready()
    for token in (None, "wrong"):
        assert get_error(NodeClient(url, token, ca_file).list_devices).status == 401
    assert get_error(fleet.get_client(0).list_devices).status is None


def test_the_documented_range_of_a_fleet_listing_is_the_accepted_one(fleet):
    client = fleet.get_client(0)
    operation = json.loads(client.send_request("GET", "/openapi.json"))["paths"][
        "/v1/fleet/versions"
    ]
    [bounds] = (p["schema"] for p in operation["get"]["parameters"] if p["name"] == "limit")
    for limit, excess in (bounds["minimum"], -1), (bounds["maximum"], 1):
        assert client.list_fleet_versions(limit)
        assert get_error(client.list_fleet_versions, limit + excess).status == 400
