"""Cuts a machine's mesh connections in the kernel. Needs iproute2 and CAP_NET_ADMIN.

Policy rules route the segments into a TUN device that no process reads. Unlike a blackhole route,
that returns no error to the sender.
"""

import socket
import subprocess
from contextlib import contextmanager

DEVICE_NAME = "meshfl-cut"
ROUTING_TABLE = 7600


def run_ip_commands(commands):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


@contextmanager
def drop_traffic(peer_addresses, own_port):
    """Drop what this machine sends on its mesh connections to and from `peer_addresses`."""
    rules = []
    for address in peer_addresses:
        host, port = address.rsplit(":", 1)
        prefix = f"to {socket.gethostbyname(host)} ipproto tcp table {ROUTING_TABLE}"
        rules += [f"{prefix} dport {port}", f"{prefix} sport {own_port}"]
    run_ip_commands(
        [
            f"tuntap add {DEVICE_NAME} mode tun",
            f"link set {DEVICE_NAME} up",
            f"route add default dev {DEVICE_NAME} table {ROUTING_TABLE}",
            *(f"rule add {rule}" for rule in rules),
        ]
    )
    try:
        yield
    finally:
        run_ip_commands([*(f"rule del {rule}" for rule in rules), f"link del {DEVICE_NAME}"])
