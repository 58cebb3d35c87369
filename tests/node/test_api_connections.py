"""The limit on the connections of a real node's API."""

import socket
import sys
from contextlib import ExitStack
from urllib.parse import urlsplit

import psutil
import pytest

DESCRIPTOR_COUNT = 256


@pytest.mark.parametrize("uses_tls", [False, True])
def test_idle_connections_beyond_the_descriptor_limit_exclude_no_client(create_fleet, uses_tls):
    fleet = create_fleet(3, 1)
    if uses_tls:
        fleet.enable_remote_api()
    entry = fleet.get_entry(0)
    script = f'ulimit -n {DESCRIPTOR_COUNT} && exec "$0" -m meshfl node "$1"'
    fleet.start_process(0, ["sh", "-c", script, sys.executable, entry.config])
    device_id, address = fleet.get_device_id(0), ("127.0.0.1", urlsplit(entry.api_url).port)
    with ExitStack() as stack:
        for _ in range(DESCRIPTOR_COUNT + 50):
            stack.enter_context(socket.create_connection(address))
        assert fleet.get_client(0).get_forecast(device_id).load_kw
        fleet.wait_for_new_version(0)
        assert psutil.Process(fleet.processes[0].pid).num_fds() < DESCRIPTOR_COUNT * 3 / 4
    assert fleet.read_log(0).count(f"limit of {DESCRIPTOR_COUNT // 2} connections") == 1
    fleet.stop_node(0)
    assert "Traceback" not in fleet.read_log(0)
