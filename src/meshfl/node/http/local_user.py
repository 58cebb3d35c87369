"""Asks Linux which user owns the client's end of a TCP connection over loopback.

A socket that its process has closed is listed with user 0 and inode 0. It has no owner here, or any
client could pass for root by closing its socket right after sending a request.
"""

import socket
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

# From sock_diag(7).
_NETLINK_SOCK_DIAG = 4
_SOCK_DIAG_BY_FAMILY = 20
_NLM_F_REQUEST = 1
_NO_COOKIE = b"\xff" * 8
# nlmsghdr, then inet_diag_req_v2: family, protocol, both ports, both addresses and the cookie.
_REQUEST = struct.Struct("=IHH8xBB6x2s2s16s16s4x8s")
# The type in nlmsghdr, then inet_diag_msg's destination port, user and inode.
_RESPONSE = struct.Struct("=4xH10x6x2s56xII")


class _Endpoint(NamedTuple):
    packed_host: bytes
    port: int


def find_client_user(client: Sequence[Any], server: Sequence[Any]) -> int | None:
    """Return the user ID, or None if the socket is closed. The addresses are `getsockname`'s."""
    family = socket.AF_INET6 if ":" in server[0] else socket.AF_INET
    endpoints = [_Endpoint(socket.inet_pton(family, end[0]), end[1]) for end in (client, server)]
    # The table takes milliseconds, but also exists on a kernel without CONFIG_INET_DIAG.
    user_id, inode = _query_socket(family, *endpoints) or _search_table(family, *endpoints)
    return user_id if inode else None


def _query_socket(family: int, client: _Endpoint, server: _Endpoint) -> tuple[int, int] | None:
    request = _REQUEST.pack(
        *(_REQUEST.size, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, family, socket.IPPROTO_TCP),
        *(client.port.to_bytes(2), server.port.to_bytes(2)),
        *(client.packed_host, server.packed_host, _NO_COOKIE),
    )
    try:
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as netlink:
            netlink.send(request)
            response = netlink.recv(_RESPONSE.size, socket.MSG_DONTWAIT)
        message_type, port, user_id, inode = _RESPONSE.unpack(response)
    except (OSError, struct.error):
        return None
    # If the connection is gone, the kernel can answer with a listener on the client's port.
    is_found = message_type == _SOCK_DIAG_BY_FAMILY and int.from_bytes(port) == server.port
    return (user_id, inode) if is_found else None


def _search_table(family: int, client: _Endpoint, server: _Endpoint) -> tuple[int, int]:
    expected = [_format_endpoint(client), _format_endpoint(server)]
    with open("/proc/self/net/tcp" + "6" * (family == socket.AF_INET6)) as table:
        for fields in map(str.split, table):
            if fields[1:3] == expected:
                return int(fields[7]), int(fields[9])
    return 0, 0


def _format_endpoint(endpoint: _Endpoint) -> str:
    words = struct.iter_unpack("=I", endpoint.packed_host)
    return "".join(f"{word:08X}" for (word,) in words) + f":{endpoint.port:04X}"
