import socket

import pytest

from meshfl.admin.sites import plan_sites
from meshfl.errors import InputError
from meshfl.node import addresses
from meshfl.node.addresses import Address, allocate_ports, open_listener


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")
@pytest.mark.parametrize("host", ["sensor.invalid", "2001:db8::1", "fe80::1%wpan0"])
def test_listener_of_a_name_or_ipv6_address_accepts_both_ip_versions(host):
    with open_listener(Address(host, 0).get_listen_address()) as listener:
        for loopback_host in ("127.0.0.1", "::1"):
            with socket.create_connection((loopback_host, listener.getsockname()[1])):
                connection, (source_host, *_) = listener.accept()
                connection.close()
                assert source_host.endswith(loopback_host)


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_a_port_that_is_bound_in_either_protocol_is_not_allocated(kind, monkeypatch, tmp_path):
    monkeypatch.setattr(addresses.tempfile, "tempdir", str(tmp_path))
    with open_listener(Address("127.0.0.1", 0), kind) as listener:
        port = listener.getsockname()[1]
        # The search needs one further position to return its result.
        monkeypatch.setattr(addresses, "DEFAULT_PORTS", [port, port])
        with pytest.raises(InputError, match="cannot find 1 free ports"):
            allocate_ports(1)


def test_link_local_address_needs_a_zone():
    with pytest.raises(InputError, match=r"as in \[fe80::1%wpan0\]:7600"):
        plan_sites(None, ["[fe80::1]:7600"])
