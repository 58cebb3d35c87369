"""Network addresses and the choice of default ports."""

import fcntl
import os
import secrets
import socket
import tempfile
from collections.abc import Container
from contextlib import ExitStack
from ipaddress import IPv4Address, IPv6Address, ip_address
from pathlib import Path
from typing import NamedTuple
from urllib.parse import urlsplit

from meshfl.client.node import is_loopback
from meshfl.errors import InputError
from meshfl.storage.files import PRIVATE_FILE_MODE

LOOPBACK_HOST = "127.0.0.1"
ANY_IPV4_HOST = "0.0.0.0"
# All IPv6 and IPv4 addresses of the machine.
ANY_HOST = "::"
LISTEN_BACKLOG = 1024
# Below the ephemeral ranges of Linux (from 32768) and macOS (from 49152).
DEFAULT_PORTS = range(12000, 32000)


class Address(NamedTuple):
    host: str
    port: int

    def __str__(self) -> str:
        return f"[{self.host}]:{self.port}" if self.is_ipv6 else f"{self.host}:{self.port}"

    @property
    def is_ipv6(self) -> bool:
        return ":" in self.host

    @property
    def is_loopback(self) -> bool:
        # The prefixes spare `init` the parsing of every address of a large fleet.
        return self.host.startswith(("127.", "localhost", "0", ":")) and is_loopback(self.host)

    def get_listen_address(self) -> "Address":
        """Return the address to bind. A host name may resolve to either IP version, or to a NAT."""
        if self.is_loopback:
            return self
        is_ipv4 = not self.is_ipv6 and parse_ip_address(self.host) is not None
        return Address(ANY_IPV4_HOST if is_ipv4 else ANY_HOST, self.port)


def parse_ip_address(host: str) -> IPv4Address | IPv6Address | None:
    """Return None for a host name."""
    try:
        return ip_address(host)
    except ValueError:
        return None


def parse_address(text: str) -> Address:
    try:
        parts = urlsplit(f"//{text}")
        if parts.hostname and parts.port and parts.netloc == text and not set(" @") & set(text):
            return Address(parts.hostname.encode("idna").decode(), parts.port)
    except ValueError:
        pass
    raise InputError(f"invalid address {text!r}; use HOST:PORT with a port from 1 to 65535")


def open_listener(address: Address, kind: socket.SocketKind = socket.SOCK_STREAM) -> socket.socket:
    host = address.host
    if host == ANY_HOST and not socket.has_dualstack_ipv6():
        host = ANY_IPV4_HOST
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        with ExitStack() as cleanup:
            listener = cleanup.enter_context(socket.socket(family, kind))
            if host == ANY_HOST:
                listener.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, False)
            # On UDP, this option would let two processes share the port.
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, kind == socket.SOCK_STREAM)
            # getaddrinfo turns the zone of a link-local address into an interface index.
            listener.bind(socket.getaddrinfo(host, address.port, family, kind)[0][4])
            if kind == socket.SOCK_STREAM:
                listener.listen(LISTEN_BACKLOG)
            cleanup.pop_all()
            return listener
    except OSError as error:
        raise InputError(
            f"cannot listen on {address}: {error.strerror}; "
            "stop the process that uses it, or change the address in node.toml"
        ) from None


def allocate_ports(port_count: int, reserved_ports: Container[int] = ()) -> list[int]:
    """Return ports that are free here and were not recently given to another fleet.

    A port stays unbound from `init` until its node starts, so a probe alone would let two fleets
    choose the same one. A locked cursor file makes successive calls use successive ports.
    """
    cursor_path = Path(tempfile.gettempdir()) / f"meshfl-port-cursor-{os.getuid()}"
    descriptor = os.open(cursor_path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, PRIVATE_FILE_MODE)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        cursor = int.from_bytes(os.read(descriptor, 8)) or secrets.randbelow(len(DEFAULT_PORTS))
        ports: list[int] = []
        for position in range(cursor, cursor + len(DEFAULT_PORTS)):
            if len(ports) == port_count:
                os.pwrite(descriptor, position.to_bytes(8), 0)
                return ports
            port = DEFAULT_PORTS[position % len(DEFAULT_PORTS)]
            if port not in reserved_ports and _is_port_free(port):
                ports.append(port)
    finally:
        os.close(descriptor)
    raise InputError(f"cannot find {port_count} free ports; use --hosts and --api-port")


def _is_port_free(port: int) -> bool:
    """A `dtls` node binds its mesh port on UDP."""
    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        with socket.socket(type=kind) as probe:
            try:
                probe.bind((LOOPBACK_HOST, port))
            except OSError:
                return False
    return True
