"""Mocks of name resolution and of the wall clock, for transports in the test's event loop."""

import socket
import time

import uvloop

from meshfl.admin.registry import open_operator_state
from meshfl.admin.renewal import renew_certificates


def mock_resolution(monkeypatch, hosts):
    """Resolve every host name to the loopback addresses that `hosts` holds at that time."""

    async def get_address_info(loop, host, port, **options):
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (host, port)) for host in hosts]

    monkeypatch.setattr(uvloop.Loop, "getaddrinfo", get_address_info)


def advance_wall_clock(monkeypatch, day_count):
    get_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_time() + day_count * 86400)


def renew_certificate(fleet, node, validity_days):
    with open_operator_state(fleet.state) as state:
        renew_certificates(state, [f"node-{node}"], validity_days)
