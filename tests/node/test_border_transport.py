"""The sessions between nodes of two regions, on each transport."""

import asyncio

import pytest
import uvloop
from msgspec.structs import replace

from meshfl.admin.enrollment import replace_device
from meshfl.admin.registry import open_operator_state
from meshfl.node.config import read_config
from tests.node.test_field_transport import Endpoint, get_device
from tests.support.waiting import await_condition

pytestmark = pytest.mark.parametrize("transport", ["stream", "tls", "dtls"])


@pytest.fixture
def fleet(create_fleet):
    return create_fleet(3, 3)


def start_endpoint(fleet, node, transport, border_nodes, **options):
    """Run `node` as a region of its own."""
    settings = replace(read_config(fleet.get_entry(node).config).settings, fleet_id=f"r{node}")
    entries = map(fleet.get_entry, border_nodes)
    border_peers = {entry.name: entry.mesh_address for entry in entries}
    return Endpoint(
        fleet, node, transport, settings=settings, peers={}, border_peers=border_peers, **options
    )


async def send_until_refused(sender, receiver, refusing):
    def is_refused():
        sender.transport.send_frame(receiver.name, b"refused")
        return refusing.transport.refusal_count > 0

    await await_condition(is_refused)
    await asyncio.sleep(0.2)
    assert (sender.name, b"refused") not in receiver.frames


def test_frames_cross_a_border_and_no_device_is_admitted(fleet, transport):
    async def run():
        west, east = (
            start_endpoint(fleet, 0, transport, [1]),
            start_endpoint(fleet, 1, transport, [0]),
        )
        await west.deliver_frame(east, b"eastward")
        await east.deliver_frame(west, b"westward")
        assert west.peers == east.peers == {}
        assert not west.transport.change_driver.exchange.peers
        await east.stop()
        east = start_endpoint(fleet, 1, transport, [0])
        await west.deliver_frame(east, b"after a restart")
        await asyncio.gather(west.stop(), east.stop())

    uvloop.run(run())


def test_a_foreign_node_at_an_unknown_address_gets_replies(fleet, transport):
    async def run():
        # Node 2 does not run, so its address stands for the former one of node 1.
        settings = replace(read_config(fleet.get_entry(0).config).settings, fleet_id="r0")
        border_peers = {"node-1": fleet.get_entry(2).mesh_address}
        west = Endpoint(fleet, 0, transport, settings=settings, peers={}, border_peers=border_peers)
        east = start_endpoint(fleet, 1, transport, [0])
        await east.deliver_frame(west, b"request")
        await west.deliver_frame(east, b"reply")
        await asyncio.gather(west.stop(), east.stop())

    uvloop.run(run())


def test_a_foreign_node_without_a_border_link_is_refused(fleet, transport):
    async def run():
        west, east = (
            start_endpoint(fleet, 0, transport, [1]),
            start_endpoint(fleet, 1, transport, []),
        )
        await send_until_refused(west, east, refusing=west)
        assert east.peers == {}
        await asyncio.gather(west.stop(), east.stop())

    uvloop.run(run())


def test_a_revoked_key_loses_its_session_and_gets_no_other(fleet, transport):
    async def run():
        west, east = (
            start_endpoint(fleet, 0, transport, [1]),
            start_endpoint(fleet, 1, transport, [0]),
        )
        await east.deliver_frame(west, b"before")
        with open_operator_state(fleet.state) as state:
            replace_device(state, get_device(fleet, 1).device_id)
            for signed_change in state.registry.changes:
                west.receive_change(signed_change)
        await send_until_refused(east, west, refusing=west)
        await await_condition(
            lambda: (
                east.transport.send_frame(west.name, b"refused")
                or west.transport.list_revoked_peers() == (east.name,)
            )
        )
        assert (east.name, b"refused") not in west.frames
        await east.stop()
        successor = start_endpoint(fleet, 1, transport, [0])
        await successor.deliver_frame(west, b"new key")
        await asyncio.gather(west.stop(), successor.stop())

    uvloop.run(run())
