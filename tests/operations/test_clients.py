"""The client commands, the Python client and the OpenAPI document, against real nodes."""

import hashlib
import json
import re
import signal
import subprocess
import sys
from base64 import b64encode
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from types import SimpleNamespace

import jsonschema
import openapi_spec_validator
import pytest

from meshfl.api import InputError, MeshflError, NodeClient, NodeError
from meshfl.node.config import read_config
from meshfl.node.credentials import Credentials
from meshfl.node.http.api import NodeApi
from tests.operations.mock_nodes import PAUSE_REASON, MockNodes
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def test_status_covers_all_nodes_or_only_the_given_urls(running_fleet):
    status = run_json("status", "--state", running_fleet.state)
    assert sum(status["state_counts"].values()) == status["fleet"]["roster_size"] == 30
    assert [node["error"] for node in status["nodes"]] == [None] * 3
    status = run_json("status", "--url", running_fleet.get_entry(1).api_url)
    assert [node["name"] for node in status["nodes"]] == ["node-1"]
    assert sum(status["state_counts"].values()) == 10


def test_forecast_finds_the_node_of_the_device(running_fleet):
    arguments = "forecast", running_fleet.get_device_id(2), "--state", running_fleet.state
    forecast = run_json(*arguments)
    assert forecast["source"] == "cluster"
    assert len(forecast["timestamps"]) == len(forecast["load_kw"]) == 4
    assert f"cluster {forecast['serving']['cluster_id']}" in run_command(*arguments).stdout
    with pytest.raises(InputError, match="none of the 3 queried nodes"):
        run_command("forecast", "a/b?c #ü", "--state", running_fleet.state)


def test_export_writes_the_selected_version(running_fleet, tmp_path):
    command = "export", "--state", running_fleet.state
    first, second = wait_until(lambda: len(saved := run_json(*command)) > 1 and saved[:2])
    path = tmp_path / "model.safetensors"
    run_json(*command, "--cluster", first["cluster_id"], "--version", first["version"], "-o", path)
    assert hashlib.sha256(path.read_bytes()).hexdigest() == first["model_hash"]
    (newest,) = run_json(*command, "--output", tmp_path / "newest")
    assert newest["version"] >= second["version"]
    with pytest.raises(InputError, match="can hold one"):
        run_command(*command, "--all", "--output", path)
    with pytest.raises(InputError, match=f"newest: {first['cluster_id']} version"):
        run_command(*command, "--cluster", "unknown")


def test_query_example_posts_a_reading(running_fleet):
    device_id = running_fleet.get_device_id(1)
    timestamp = running_fleet.get_client(1).get_forecast(device_id).timestamps[0]
    command = [EXAMPLES_DIRECTORY / "query_fleet.py", running_fleet.state, device_id, "--post", "9"]
    output = subprocess.check_output([sys.executable, *command], text=True)
    assert f"Forecast from {timestamp.isoformat()}, by the cluster model" in output


def test_clients_tolerate_a_dead_and_a_paused_node(create_fleet):
    fleet = create_fleet(30, 3)
    fleet.start_all()
    live_device, dead_device = fleet.get_device_id(0), fleet.get_device_id(1)
    fleet.kill_nodes(1)
    fleet.processes[2].send_signal(signal.SIGSTOP)
    reason = re.compile(r"10 .*present.* 16 required")
    wait_until(
        lambda: all(reason.search(d.reason or "") for d in fleet.get_client(0).list_devices())
    )
    options = "--state", fleet.state, "--timeout", 2
    output = wait_until(lambda: reason.search(run_command("status", *options).stdout)).string
    assert "1 of 3 available" in output
    assert re.search(r"node-1 .*refused", output)
    assert re.search(r"node-2 .*no response within 2 s", output)
    assert run_json("forecast", live_device, *options)["source"] == "cluster"
    with pytest.raises(MeshflError, match="2 of 3 nodes are unreachable"):
        run_command("forecast", dead_device, *options)
    fleet.kill_nodes(0, 2)
    with pytest.raises(MeshflError, match="0 of 3 nodes responded"):
        run_command("status", *options)


def test_remote_api_needs_the_token_and_the_ca(create_fleet):
    fleet = create_fleet(6, 1)
    config_path = Path(fleet.get_entry(0).config)
    config_path.write_text(
        config_path.read_text().replace('api_listen = "127.0.0.1', 'api_listen = "0.0.0.0')
    )
    fleet.start_node(0)
    url = fleet.get_entry(0).api_url.replace("http:", "https:")
    token_file, ca_file = fleet.state / "api.token", fleet.state / "ca.crt"
    wait_until(NodeClient(url, token_file.read_text(), ca_file).get_fleet)
    assert run_json("status", "--url", url, "--state", fleet.state)["fleet"]
    assert run_json("status", "--url", url, "--token-file", token_file, "--ca-file", ca_file)[
        "fleet"
    ]
    with pytest.raises(NodeError) as caught:
        NodeClient(url, "wrong", ca_file).get_fleet()
    assert caught.value.status == 401
    with pytest.raises(NodeError, match="certificate verify failed"):
        NodeClient(url, token_file.read_text()).get_fleet()


@pytest.mark.parametrize(
    "url", ["", "localhost:80", "ftp://a", "http://a:b", "http://[", "http://a..b"]
)
def test_invalid_url_is_refused(url):
    with pytest.raises(InputError, match="invalid node URL"):
        NodeClient(url)


def test_token_is_not_sent_unencrypted():
    with pytest.raises(InputError, match="unencrypted"):
        NodeClient("http://node.invalid:1", "secret")


@pytest.fixture
def document(running_fleet):
    return json.loads(running_fleet.get_client(0).send_request("GET", "/openapi.json"))


def test_openapi_document_is_valid_and_lists_every_route(running_fleet, document):
    openapi_spec_validator.validate(document)
    node = SimpleNamespace(
        config=read_config(running_fleet.get_entry(0).config),
        host=None,
        driver=SimpleNamespace(request_gate=None),
        credentials=SimpleNamespace(directory=Path()),
    )
    routes = NodeApi(node).build_application().router.routes()
    served = {(r.resource.canonical, r.method.lower()) for r in routes if r.method != "HEAD"}
    assert served == {(path, method) for path, item in document["paths"].items() for method in item}


def test_responses_match_the_openapi_document(running_fleet, document):
    client = running_fleet.get_client(0)
    device = client.list_devices()[0]
    valid = {"id": device.device_id, "model_hash": device.serving.model_hash}
    saved = wait_until(client.list_versions)[0]
    valid |= {"cluster_id": saved.cluster_id, "version": saved.version}

    def check_response(template, expected_status, *, query="", body=(), headers=(), **values):
        ((method, operation),) = document["paths"][template].items()
        path = template.format(**valid | values) + query
        with closing(HTTPConnection(client.url.removeprefix("http://"))) as connection:
            content = json.dumps(body) if method == "post" else None
            connection.request(method.upper(), path, content, dict(headers))
            response = connection.getresponse()
            content = response.read()
        assert response.status == expected_status, (path, content)
        media_types = operation["responses"][str(response.status)]["content"]
        if schema := media_types[response.headers.get_content_type()].get("schema"):
            schema = schema | {"components": document["components"]}
            jsonschema.validate(json.loads(content), schema)

    certificate = Credentials(running_fleet.get_directory(0)).certificate
    delivery = {
        "certificate": b64encode(certificate.der_bytes).decode(),
        "index": certificate.devices[0],
    }
    bodies = {"/v1/changes/search": {"token": 1, "query": ""}, "/v1/changes/certificate": delivery}
    bodies["/v1/weather/issues"] = {"issues": []}
    for template in document["paths"]:
        check_response(template, 200, body=bodies.get(template, ()))
        if "{" in template:
            check_response(template, 404, id="unknown", model_hash="0" * 64, version=0)
    check_response("/v1/summary", 200, query="?devices=true")
    check_response("/v1/versions", 200, query="?limit=1&include_unsaved=true")
    check_response("/v1/versions", 400, query="?limit=-1")
    readings = "/v1/devices/{id}/readings"
    timestamp = client.get_forecast(device.device_id).timestamps[0].isoformat()
    check_response(readings, 200, body=[{"timestamp": timestamp, "load_kw": 1}])
    check_response(
        "/v1/readings", 404, body=[{"device_id": "", "timestamp": timestamp, "load_kw": 2}]
    )
    check_response(readings, 400, body={})
    check_response(readings, 403, headers={"Origin": "null"})


def test_status_of_1000_nodes_is_short_and_lists_problems_first():
    with MockNodes([str(number) for number in range(2000)], 1000) as nodes:
        del nodes.bodies["/500/v1/summary"]
        output = run_command("status", "--timeout", 60, *nodes.url_options).stdout
    assert "999 of 1000 available" in output
    assert "1,996 training, 2 paused" in output
    assert PAUSE_REASON in output
    assert "HTTP 503" in output
    assert len(output.splitlines()) < 40


def test_status_names_the_error_of_a_node_that_fails_between_two_requests():
    with MockNodes(["a", "b"], 1) as nodes:
        del nodes.bodies["/0/v1/fleet"]
        with pytest.raises(MeshflError, match="HTTP 503"):
            run_command("status", *nodes.url_options)
