"""The tokens of an API that does not listen on loopback."""

import ssl
from contextlib import closing
from http.client import HTTPSConnection

import pytest

from meshfl.admin.discovery import connect_fleet
from meshfl.client.node import NodeClient
from tests.compatibility.test_released_state import ReleasedFleet
from tests.support.commands import run_command
from tests.support.process_fleet import ProcessFleet
from tests.support.running_fleet import get_metric, post_next_reading
from tests.support.waiting import TIMEOUT_SECONDS, wait_until


class RemoteNode:
    """Starts node-0 with TLS, from a node.toml that an editor saved with a byte-order mark."""

    def __init__(self, fleet):
        self.state = fleet.state
        fleet.enable_remote_api(encoding="utf-8-sig")
        fleet.start_node(0)
        self.client = fleet.get_client(0)
        self.device_id = fleet.get_device_id(0)

    def get_status(self, token_file, method, path, scheme="Bearer"):
        token = (self.state / token_file).read_text()
        context = ssl.create_default_context(cafile=self.state / "ca.crt")
        address = self.client.url.removeprefix("https://")
        with closing(HTTPSConnection(address, context=context)) as connection:
            body = "[]" if method == "POST" else None
            headers = {"Authorization": f"{scheme} {token}"}
            connection.request(method, path.format(self.device_id), body, headers)
            return connection.getresponse().status


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    with closing(ProcessFleet(tmp_path_factory.mktemp("access"), 6, 2)) as fleet:
        yield RemoteNode(fleet)


def test_each_token_permits_only_its_own_requests(node):
    token_files = "api.token", "metrics.token", "node-0/write.token", "node-1/write.token"
    expected = {
        ("POST", "/v1/devices/{}/readings"): [403, 403, 200, 401],
        ("GET", "/v1/devices/{}/forecast"): [200, 403, 403, 401],
        ("GET", "/v1/devices"): [200, 403, 403, 401],
        ("POST", "/v1/changes"): [200, 403, 403, 401],
        ("GET", "/metrics"): [200, 200, 403, 401],
        ("GET", "/healthz"): [200, 200, 200, 401],
    }
    for request, statuses in expected.items():
        assert [node.get_status(name, *request) for name in token_files] == statuses, request
    schemes = "bearer", "BEARER", "Basic"
    assert [node.get_status("api.token", "GET", "/healthz", s) for s in schemes] == [200, 200, 401]


def test_client_of_a_state_directory_posts_with_the_write_token(node):
    client = connect_fleet(node.state, timeout_seconds=TIMEOUT_SECONDS).nodes[0]
    assert post_next_reading(client, node.device_id) == client.get_forecast(node.device_id).origin


def test_metrics_include_states_without_devices(node):
    token = (node.state / "metrics.token").read_text()
    client = NodeClient(node.client.url, token, node.state / "ca.crt")
    assert wait_until(lambda: get_metric(client, "meshfl_devices", state="paused") == 0)


def test_released_state_gets_its_tokens_from_the_upgrade_command(tmp_path):
    post = "POST", "/v1/devices/{}/readings"
    with closing(ReleasedFleet(tmp_path)) as fleet:
        node = RemoteNode(fleet)
        assert node.get_status("api.token", "GET", "/metrics") == 200
        assert node.get_status("api.token", *post) == 403
        assert "Created 3 write" in run_command("upgrade", "--state", fleet.state).stdout
        assert node.get_status("node-0/write.token", *post) == 200
        assert "Created 0 write" in run_command("upgrade", "--state", fleet.state).stdout
        fleet.stop_node(0)
        node = RemoteNode(fleet)
        assert node.get_status("metrics.token", "GET", "/metrics") == 200
        (fleet.state / "node-0/write.token").write_text("")
        assert node.get_status("node-0/write.token", *post) == 401
