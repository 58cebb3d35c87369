"""Mocks of name resolution and of the wall clock, for transports in the test's event loop."""

import time

from meshfl.admin.registry import open_operator_state
from meshfl.admin.renewal import renew_certificates
from meshfl.node.transport import dialing


def mock_resolution(monkeypatch, hosts):
    """Resolve every host name to the loopback addresses that `hosts` holds at that time."""

    monkeypatch.setattr(dialing, "_query_hosts", lambda address: list(hosts))


def advance_wall_clock(monkeypatch, day_count):
    get_time = time.time
    monkeypatch.setattr(time, "time", lambda: get_time() + day_count * 86400)


def renew_certificate(fleet, node, validity_days):
    with open_operator_state(fleet.state, fleet.get_entry(node).region) as state:
        renew_certificates(state, [f"node-{node}"], validity_days)
