"""On loopback, only a user who can read the node's files may post readings without a token."""

import os
import socket
from contextlib import closing
from http.client import HTTPConnection

import pytest

from meshfl.node.http import local_user
from tests.support.process_fleet import ProcessFleet

OTHER_USER_ID = 54321
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def create_socket(family, user_id):
    """The kernel reports the owner of a socket's inode as its user."""
    client = socket.socket(family)
    os.fchown(client.fileno(), user_id, -1)
    return client


@pytest.mark.parametrize("disabled_lookup", ["_query_socket", "_search_table"])
@pytest.mark.parametrize(
    "user_id", [os.geteuid(), pytest.param(OTHER_USER_ID, marks=requires_root)]
)
@pytest.mark.parametrize(
    ("family", "host"), [(socket.AF_INET, "127.0.0.1"), (socket.AF_INET6, "::1")]
)
def test_a_socket_has_an_owner_until_it_is_closed(
    monkeypatch, disabled_lookup, user_id, family, host
):
    monkeypatch.setattr(local_user, disabled_lookup, lambda *_: None)
    with socket.create_server((host, 0), family=family) as server:
        with create_socket(family, user_id) as client:
            client.connect(server.getsockname())
            arguments = client.getsockname(), server.getsockname()
            assert local_user.find_client_user(*arguments) == user_id
        assert local_user.find_client_user(*arguments) is None


def test_an_ipv6_socket_with_a_mapped_ipv4_address_has_an_owner():
    with socket.create_server(("127.0.0.1", 0)) as server, socket.socket(socket.AF_INET6) as client:
        client.connect(("::ffff:127.0.0.1", server.getsockname()[1]))
        addresses = ("127.0.0.1", client.getsockname()[1]), server.getsockname()
        assert local_user.find_client_user(*addresses) == os.geteuid()


@requires_root
def test_another_user_reads_forecasts_but_posts_only_with_the_write_token(tmp_path):
    with closing(ProcessFleet(tmp_path, 6, 2)) as fleet:
        fleet.start_node(0)
        device_path = f"/v1/devices/{fleet.get_device_id(0)}"
        address = fleet.get_client(0).url.removeprefix("http://")

        def get_status(user_id, path, body=None, token_file=None):
            token = (fleet.state / token_file).read_text() if token_file else ""
            with closing(HTTPConnection(address)) as connection:
                connection.sock = create_socket(socket.AF_INET, user_id)
                connection.sock.connect((connection.host, connection.port))
                headers = {"Authorization": f"Bearer {token}"} if token else {}
                connection.request("POST" if body else "GET", path, body, headers)
                return connection.getresponse().status

        assert get_status(OTHER_USER_ID, f"{device_path}/forecast") == 200
        token_files = None, "api.token", "node-1/write.token", "node-0/write.token"
        for path in (f"{device_path}/readings", "/v1/readings"):
            assert get_status(0, path, "[]") == 200
            statuses = [get_status(OTHER_USER_ID, path, "[]", name) for name in token_files]
            assert statuses == [401, 403, 401, 200]
