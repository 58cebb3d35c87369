"""The memory of a real node that finds many large posts in one iteration of its event loop."""

import json
import re
import resource
import signal
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import psutil
import pytest

from meshfl.node.http.admission import GUARANTEED_QUEUE_LENGTH
from meshfl.node.http.requests import BUFFERED_BODY_BYTES, MAX_BODY_BYTES
from meshfl.node.http.tls_reads import UNHANDLED_READ_BYTES
from tests.support.waiting import wait_until

POST_COUNT = 900
# Three iterations of MAX_UNADMITTED_BYTES and the admitted bodies. One read of each post is 230 MB.
MAX_GROWTH_BYTES = 160e6
HEADERS = (
    b"POST /v1/readings HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
    b"Content-Length: %d\r\n\r\n" % MAX_BODY_BYTES
)


def read_peak_bytes(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])


def read_status(connection):
    with suppress(BlockingIOError, ssl.SSLWantReadError):
        return connection.recv(len("HTTP/1.1 503"))
    return b""


@pytest.mark.parametrize("uses_tls", [False, True])
def test_simultaneous_large_posts_are_refused_without_buffering_them(create_fleet, uses_tls):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    fleet = create_fleet(3, 1)
    if uses_tls:
        fleet.enable_remote_api()
    fleet.start_all()
    context = ssl.create_default_context(cafile=fleet.state / "ca.crt")
    context.check_hostname = False
    process, client = fleet.processes[0], fleet.get_client(0)
    address, initial_bytes = ("127.0.0.1", urlsplit(client.url).port), read_peak_bytes(process)
    with ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection(address)) for _ in range(POST_COUNT)
        ]
        if uses_tls:
            connections = [stack.enter_context(context.wrap_socket(c)) for c in connections]
        # Its response follows the accept of all earlier connections.
        client.list_devices()
        process.send_signal(signal.SIGSTOP)
        for connection in connections:
            connection.setblocking(False)
            with suppress(BlockingIOError, ssl.SSLWantWriteError):
                connection.sendall(HEADERS + bytes(BUFFERED_BODY_BYTES))
        process.send_signal(signal.SIGCONT)
        statuses = dict.fromkeys(connections, b"")

        def count_refusals():
            statuses.update({c: status or read_status(c) for c, status in statuses.items()})
            # A remote API refuses these posts for their missing token.
            return list(statuses.values()).count(b"HTTP/1.1 401" if uses_tls else b"HTTP/1.1 503")

        wait_until(lambda: count_refusals() >= POST_COUNT - GUARANTEED_QUEUE_LENGTH)
        assert read_peak_bytes(process) - initial_bytes < MAX_GROWTH_BYTES
    assert client.send_request("POST", "/v1/readings", b"[]".ljust(MAX_BODY_BYTES))
    fleet.stop_node(0)
    assert "Traceback" not in fleet.read_log(0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the body is decoded all at once")
def test_the_largest_post_takes_little_more_memory_than_its_body(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.start_all()
    process, client = fleet.processes[0], fleet.get_client(0)
    path = f"/v1/devices/{fleet.get_device_id(0)}/readings"
    times = (datetime.fromtimestamp(1_700_000_000 + 10 * index, UTC) for index in range(160_000))
    rows = [{"timestamp": f"{time:%FT%TZ}", "load_kw": 1.5} for time in times]
    body = json.dumps(rows, separators=(",", ":")).encode()
    initial_bytes = psutil.Process(process.pid).memory_info().rss
    client.send_request("POST", path, body)
    assert read_peak_bytes(process) - initial_bytes < 1.5 * len(body)


def test_paced_tls_reads_complete_every_request_and_close_every_socket(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.enable_remote_api()
    fleet.start_all()
    client = fleet.get_client(0)
    port, process = urlsplit(client.url).port, psutil.Process(fleet.processes[0].pid)
    for content in (b"", b"\x16\x03\x01", HEADERS, bytes(UNHANDLED_READ_BYTES)):
        with socket.create_connection(("127.0.0.1", port)) as connection:
            connection.sendall(content)
    sizes = [*range(UNHANDLED_READ_BYTES - 400, UNHANDLED_READ_BYTES + 1), 1 << 16, MAX_BODY_BYTES]
    with ThreadPoolExecutor(4) as executor:
        bodies = (b"[]".ljust(size) for size in sizes)
        assert all(executor.map(partial(client.send_request, "POST", "/v1/readings"), bodies))
    wait_until(lambda: all(c.status != psutil.CONN_CLOSE_WAIT for c in process.net_connections()))
    fleet.stop_node(0)
    assert "ERROR" not in fleet.read_log(0)
