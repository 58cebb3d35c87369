"""The limit on the connections of a real node's API."""

import socket
import sys
from contextlib import ExitStack, suppress
from urllib.parse import urlsplit

import psutil
import pytest

DESCRIPTOR_COUNT = 256
INCOMPLETE_POST = (
    b"POST /v1/readings HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
    b"Content-Length: 50\r\n\r\n["
)


@pytest.mark.parametrize(
    ("uses_tls", "sent_bytes"),
    [(False, b""), (True, b""), (False, INCOMPLETE_POST)],
    ids=["plain", "tls", "incomplete_body"],
)
def test_idle_connections_beyond_the_descriptor_limit_exclude_no_client(
    create_fleet, uses_tls, sent_bytes
):
    fleet = create_fleet(3, 1)
    if uses_tls:
        fleet.enable_remote_api()
    entry = fleet.get_entry(0)
    script = f'ulimit -n {DESCRIPTOR_COUNT} && exec "$0" -m meshfl node "$1"'
    fleet.start_process(0, ["sh", "-c", script, sys.executable, entry.config])
    device_id, address = fleet.get_device_id(0), ("127.0.0.1", urlsplit(entry.api_url).port)
    with ExitStack() as stack:
        connections = []
        for _ in range(DESCRIPTOR_COUNT + 50):
            connections.append(stack.enter_context(socket.create_connection(address)))
            connections[-1].sendall(sent_bytes)
        assert fleet.get_client(0).get_forecast(device_id).load_kw
        # The oldest was replaced. A timeout of its body would have produced a response.
        with suppress(ConnectionResetError):
            assert connections[0].recv(1) == b""
        fleet.wait_for_new_version(0)
        assert psutil.Process(fleet.processes[0].pid).num_fds() < DESCRIPTOR_COUNT * 3 / 4
    assert fleet.read_log(0).count(f"limit of {DESCRIPTOR_COUNT // 2} connections") == 1
    fleet.stop_node(0)
    assert "Traceback" not in fleet.read_log(0)
