"""Two transports in one event loop, on real TLS connections."""

import asyncio
import random
import ssl
from contextlib import suppress

import pytest
import uvloop
from msgspec import msgpack, to_builtins
from msgspec.structs import replace

from meshfl.admin.enrollment import replace_device
from meshfl.admin.registry import open_operator_state
from meshfl.node.addresses import open_listener, parse_address
from meshfl.node.change_log import ChangeLog
from meshfl.node.config import read_config, read_provisioning
from meshfl.node.credentials import Credentials
from meshfl.node.transport import base
from meshfl.node.transport.connection import FRAMING_VERSION, HEADER, FrameKind, encode_frame
from meshfl.node.transport.stream import Greeting, StreamTransport
from meshfl.protocol.frames import MAX_FRAME_BYTES, WIRE_FORMAT_VERSION
from tests.support.network import advance_wall_clock, mock_resolution, renew_certificate
from tests.support.waiting import TIMEOUT_SECONDS, await_condition


class Endpoint:
    """A transport and a LinkListener that records its calls."""

    def __init__(self, fleet, node, **overrides):
        self.config = replace(read_config(fleet.get_entry(node).config), **overrides)
        self.address = parse_address(self.config.mesh_listen)
        self.credentials = Credentials(fleet.get_directory(node))
        self.changes = ChangeLog(self.credentials.verify_signature)
        self.transport = StreamTransport(self.config, self.credentials, self.changes, self)
        self.peers, self.frames = {}, []
        self.transport.apply_access_rules()
        self.task = asyncio.create_task(self.transport.run(open_listener(self.address)))

    def connect_peer(self, name, devices):
        self.peers[name] = devices

    def disconnect_peer(self, name):
        del self.peers[name]

    def receive_frame(self, name, frame):
        self.frames.append(frame)

    def receive_change(self, signed_change):
        self.changes.add_change(signed_change)


class Proxy:
    """Forwards connections to `target`, and discards the bytes of `blocked_directions`."""

    def __init__(self, target):
        self.target, self.blocked_directions = parse_address(target), set()
        # A longer read is lost with all that follows it, as behind an MTU black hole.
        self.max_read_bytes = 1 << 16

    async def forward_connection(self, reader, writer):
        with suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(*self.target)
            await asyncio.gather(
                self.copy_bytes(reader, target_writer, "request"),
                self.copy_bytes(target_reader, writer, "response"),
            )
        writer.close()

    async def copy_bytes(self, reader, writer, direction):
        is_stuck = False
        while (data := await reader.read(1 << 16)) and not writer.is_closing():
            is_stuck |= len(data) > self.max_read_bytes
            if direction not in self.blocked_directions and not is_stuck:
                writer.write(data)
        writer.close()


async def exchange_bytes(address, context, data):
    """Send `data`, and return what arrives until the node closes the connection."""
    with suppress(OSError):
        reader, writer = await asyncio.open_connection(*address, ssl=context)
        writer.write(data)
        return await asyncio.wait_for(reader.read(), TIMEOUT_SECONDS)
    return b""


@pytest.mark.parametrize(("proxied_node", "direction"), [(0, "request"), (1, "response")])
def test_link_follows_a_proxy_in_either_entry(create_fleet, proxied_node, direction):
    fleet = create_fleet(4, 2)

    async def run_scenario():
        target = fleet.get_entry(1 - proxied_node)
        proxy = Proxy(target.mesh_address)
        server = await asyncio.start_server(proxy.forward_connection, "127.0.0.1", 0)
        peers = {target.name: f"127.0.0.1:{server.sockets[0].getsockname()[1]}"}
        sender = Endpoint(fleet, proxied_node, peers=peers, peer_timeout_seconds=0.3)
        receiver = Endpoint(fleet, 1 - proxied_node, peer_timeout_seconds=0.3)
        await await_condition(lambda: sender.peers and receiver.peers)
        proxy.blocked_directions = {direction}
        await await_condition(lambda: not sender.peers and not receiver.peers)
        proxy.blocked_directions = set()
        await await_condition(lambda: sender.peers and receiver.peers)
        frames = [random.Random(size).randbytes(size) for size in (0, 1, 3_000_000, 70_000)]
        for frame in frames:
            sender.transport.send_frame(target.name, frame)
        await await_condition(lambda: len(receiver.frames) == len(frames))
        assert receiver.frames == frames

    uvloop.run(run_scenario())


def test_link_that_drops_large_packets_stays_down_and_is_logged(create_fleet, caplog):
    fleet = create_fleet(4, 2)

    async def run_scenario():
        proxy = Proxy(fleet.get_entry(1).mesh_address)
        proxy.max_read_bytes = 8000
        server = await asyncio.start_server(proxy.forward_connection, "127.0.0.1", 0)
        peers = {"node-1": f"127.0.0.1:{server.sockets[0].getsockname()[1]}"}
        ends = Endpoint(fleet, 0, peers=peers), Endpoint(fleet, 1, peer_timeout_seconds=1)
        await await_condition(lambda: "check the MTU" in caplog.text)
        assert not any(end.peers or end.transport.link_failure_count for end in ends)
        proxy.max_read_bytes = 1 << 16
        await await_condition(lambda: all(end.peers for end in ends))

    uvloop.run(run_scenario())


def test_silent_addresses_of_a_name_are_skipped(create_fleet, monkeypatch):
    fleet = create_fleet(4, 2)
    address = parse_address(fleet.get_entry(1).mesh_address)
    mock_resolution(monkeypatch, ["127.0.0.2"] * 3 + [address.host])

    async def run_scenario():
        Endpoint(fleet, 1, peer_timeout_seconds=2 * TIMEOUT_SECONDS)
        peers = {"node-1": f"sensor.test:{address.port}"}
        dialer = Endpoint(fleet, 0, peers=peers, peer_timeout_seconds=2 * TIMEOUT_SECONDS)
        await await_condition(lambda: dialer.peers)

    with open_listener(address._replace(host="127.0.0.2")):
        uvloop.run(run_scenario())


def test_link_ends_when_a_certificate_expires_and_resumes_after_a_renewal(
    create_fleet, monkeypatch, caplog
):
    fleet = create_fleet(4, 2)
    renew_certificate(fleet, 1, validity_days=1)

    async def run_scenario():
        first, second = Endpoint(fleet, 0), Endpoint(fleet, 1)
        await await_condition(lambda: first.peers and second.peers)
        advance_wall_clock(monkeypatch, day_count=2)
        await await_condition(lambda: "certificate of node-1 has expired" in caplog.text)
        await await_condition(lambda: not first.peers and not second.peers)
        renew_certificate(fleet, 1, validity_days=10)
        second.credentials.reload_certificate()
        await await_condition(lambda: first.peers and second.peers)

    uvloop.run(run_scenario())


def test_link_recovers_from_flapping_and_from_a_send_buffer_overflow(create_fleet, monkeypatch):
    # The peer would otherwise read the burst in time.
    monkeypatch.setattr("meshfl.node.transport.connection.DRAIN_TIMEOUT_SECONDS", 0)
    fleet, generator = create_fleet(4, 2), random.Random(0)

    async def run_scenario():
        first, second = Endpoint(fleet, 0), Endpoint(fleet, 1)
        for _ in range(100):
            transport = generator.choice([first, second]).transport
            transport.block_peers(*generator.sample([["node-0", "node-1"], []], 2))
            for _ in range(generator.randrange(20)):
                await asyncio.sleep(0)
            transport.block_peers([], [])
        await asyncio.sleep(0)
        await await_condition(lambda: first.peers and second.peers)
        assert first.peers["node-1"] == range(2, 4)
        failure_count = first.transport.link_failure_count
        for _ in range(8):
            first.transport.send_frame("node-1", bytes(MAX_FRAME_BYTES))
        await await_condition(lambda: first.transport.link_failure_count > failure_count)
        await await_condition(lambda: first.peers and second.peers)
        assert len(second.frames) < 8

    uvloop.run(run_scenario())


def test_invalid_peers_cost_only_their_own_connection(create_fleet):
    fleet, other_fleet = create_fleet(3, 3), create_fleet(3, 3)
    anonymous = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    foreign = Credentials(other_fleet.get_directory(2)).dial_context
    for context in (anonymous, foreign):
        context.load_verify_locations(fleet.state / "ca.crt")
    member = Credentials(fleet.get_directory(2)).dial_context
    invalid_streams = [
        b"GET / HTTP/1.1\r\n\r\n",
        HEADER.pack(FRAMING_VERSION, FrameKind.HOST, MAX_FRAME_BYTES + 1),
        encode_frame(FrameKind.HOST, b"before the greeting"),
        encode_frame(FrameKind.GREETING, b"\xc1"),
        encode_frame(
            FrameKind.GREETING, msgpack.encode(Greeting(WIRE_FORMAT_VERSION, "x", b"", 0))
        ),
        encode_frame(FrameKind.CHANGE, msgpack.encode((b"change", b"signature"))),
    ]

    async def run_scenario():
        first, second = (Endpoint(fleet, node, peer_timeout_seconds=0.5) for node in (0, 1))
        await await_condition(lambda: first.peers and second.peers)
        fleet_id = first.config.settings.fleet_id.encode()
        for context in (None, anonymous, foreign):
            assert fleet_id not in await exchange_bytes(first.address, context, bytes(100))
        for stream in invalid_streams:
            await exchange_bytes(first.address, member, stream)
        truncated_frame = encode_frame(FrameKind.GREETING, bytes(100))[:50]
        await exchange_bytes(first.address, member, truncated_frame)
        await await_condition(lambda: first.transport.refusal_count == len(invalid_streams))
        assert list(first.peers) == ["node-1"]
        assert (first.frames, first.transport.link_failure_count) == ([], 0)

    uvloop.run(run_scenario())


def test_another_wire_format_is_named_whatever_else_its_greeting_holds(create_fleet, caplog):
    fleet = create_fleet(4, 2)
    greeting = to_builtins(Greeting(WIRE_FORMAT_VERSION + 1, "x", b"", 0), builtin_types=[bytes])
    frame = encode_frame(FrameKind.GREETING, msgpack.encode(greeting | {"new_field": 1}))

    async def run_scenario():
        context = Credentials(fleet.get_directory(1)).dial_context
        await exchange_bytes(Endpoint(fleet, 0).address, context, frame)
        expected = f"node-1: it uses wire format {WIRE_FORMAT_VERSION + 1}, not"
        await await_condition(lambda: expected in caplog.text)

    uvloop.run(run_scenario())


def test_a_link_problem_ends_when_the_peer_stops_or_becomes_compatible(create_fleet):
    fleet = create_fleet(4, 2)

    async def run_scenario():
        first = Endpoint(fleet, 0)
        settings = replace(first.config.settings, horizon=8)
        describe_problem = first.transport.describe_link_problem
        second = Endpoint(fleet, 1, settings=settings)
        await await_condition(describe_problem)
        assert describe_problem().startswith("no link to node-1: its node.toml has horizon = 8")
        second.task.cancel()
        await asyncio.wait([second.task])
        second = Endpoint(fleet, 1)
        await await_condition(lambda: first.peers)
        assert describe_problem() is None
        second.task.cancel()
        await asyncio.wait([second.task])
        second = Endpoint(fleet, 1, settings=settings)
        await await_condition(describe_problem)
        second.task.cancel()
        await await_condition(lambda: describe_problem() is None)

    uvloop.run(run_scenario())


def test_revoked_certificate_and_wrong_address_are_refused(create_fleet, caplog):
    fleet = create_fleet(3, 3)
    old_context = Credentials(fleet.get_directory(2)).dial_context
    with open_operator_state(fleet.state) as state:
        replace_device(state, read_provisioning(fleet.get_entry(2).config).specs[0].device_id)

    async def run_scenario():
        first = Endpoint(fleet, 0, peers={})
        first.changes.add_change(state.registry.changes[0])
        response = await exchange_bytes(first.address, old_context, b"")
        assert response == encode_frame(FrameKind.REVOKED)
        await await_condition(lambda: "certificate of node-2 is revoked" in caplog.text)
        second = Endpoint(fleet, 1, peers={"node-2": str(first.address)})
        await await_condition(lambda: "node-0 answered at the address of node-2" in caplog.text)
        assert not first.peers and not second.peers

    uvloop.run(run_scenario())


def test_warnings_resume_after_a_flood_of_distinct_refusals(create_fleet, caplog, monkeypatch):
    fleet = create_fleet(4, 2)

    async def run_scenario():
        transport = Endpoint(fleet, 0).transport
        for index in [*range(3 * base.MAX_WARNING_COUNT)] * 2:
            transport.record_refusal(f"peer {index}")
        assert caplog.text.count("refused a connection") == base.MAX_WARNING_COUNT
        monkeypatch.setattr(base, "WARNING_INTERVAL_SECONDS", 0)
        for _ in range(3):
            transport.record_refusal("an expired certificate")
        assert caplog.text.count("an expired certificate") == 1
        await asyncio.sleep(0)

    uvloop.run(run_scenario())
