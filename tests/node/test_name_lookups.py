"""Host names that time out delay no other lookup."""

import asyncio
import socket
import threading

import pytest
import uvloop

from meshfl.node.addresses import Address
from meshfl.node.transport.dialing import Resolver


def test_a_name_resolves_while_the_lookups_of_many_others_hang(monkeypatch):
    is_released, queried_hosts = threading.Event(), []

    def get_address_info(host, port, **options):
        queried_hosts.append(host)
        if host != "live.invalid":
            is_released.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "timeout")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port))]

    def start_lookup(host):
        return asyncio.create_task(Resolver().resolve_address(Address(host, 7600)))

    async def run_scenario():
        dead_hosts = [f"dead{index}.invalid" for index in range(50)]
        abandoned, waiting = (list(map(start_lookup, dead_hosts)) for _ in range(2))
        resolved = await asyncio.wait_for(start_lookup("live.invalid"), 60)
        assert resolved == [Address("127.0.0.1", 7600)]
        for task in abandoned:
            task.cancel()
        await asyncio.wait(abandoned)
        is_released.set()
        for task in waiting:
            with pytest.raises(socket.gaierror):
                await task
        assert sorted(queried_hosts) == sorted([*dead_hosts, "live.invalid"])

    monkeypatch.setattr(socket, "getaddrinfo", get_address_info)
    try:
        uvloop.run(run_scenario())
    finally:
        is_released.set()
