"""The timeouts of NodeClient, and what a request leaves behind, against a bare socket."""

import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from meshfl.client import node
from meshfl.client.node import NodeClient, NodeError


@pytest.fixture
def listener():
    with socket.create_server(("127.0.0.1", 0)) as listening_socket:
        listening_socket.settimeout(60)
        yield listening_socket


def get_url(listener):
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_a_busy_node_may_respond_after_the_connection_timeout(listener, monkeypatch):
    monkeypatch.setattr(node, "DEFAULT_TIMEOUT_SECONDS", 0.5)
    with ThreadPoolExecutor(1) as executor:
        response = executor.submit(NodeClient(get_url(listener)).send_request, "GET", "/")
        with listener.accept()[0] as connection:
            connection.recv(4096)
            with pytest.raises(TimeoutError):
                response.result(timeout=1.5)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nlate")
            assert response.result() == b"late"


def test_a_post_that_timed_out_is_not_delivered_later(listener):
    # The small receive window leaves most of the body in the sender's kernel.
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    body = bytes(32 << 10)
    with pytest.raises(NodeError, match=r"no response within 0\.5 s"):
        NodeClient(get_url(listener), timeout_seconds=0.5).send_request("POST", "/", body)
    received = bytearray()
    with listener.accept()[0] as connection, pytest.raises(ConnectionResetError):
        while chunk := connection.recv(len(body)):
            received += chunk
    assert len(received) < len(body)


def test_a_post_uses_the_given_token_if_the_write_token_file_is_unreadable(listener, tmp_path):
    client = NodeClient(get_url(listener), "own", write_token_file=tmp_path, timeout_seconds=0.5)
    with pytest.raises(NodeError, match="no response"):
        client.post_readings("d0", [])
    with listener.accept()[0] as connection:
        assert b"Authorization: Bearer own" in connection.recv(4096)
