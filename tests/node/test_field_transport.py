"""Field transports in one event loop, on real sockets."""

import asyncio
import gc
import random
import shutil

import pytest
import uvloop
from msgspec.structs import replace

from meshfl.admin.enrollment import NewDevice, enroll_devices, replace_device
from meshfl.admin.registry import issue_certificate, open_operator_state
from meshfl.node.addresses import allocate_ports, parse_address
from meshfl.node.authorities import AuthorityHistory, Successor
from meshfl.node.authority_files import read_history, write_history
from meshfl.node.change_log import ChangeLog
from meshfl.node.config import TransportName, read_config, read_provisioning
from meshfl.node.credentials import Credentials
from meshfl.node.storage.change_store import add_provisioned_enrollments, read_provisioned_changes
from meshfl.node.transport import change_exchange, dtls_carrier, field, field_peer, tls_carrier
from meshfl.node.transport.carrier import MAX_ACCEPTED_HANDSHAKE_COUNT
from meshfl.node.transport.dtls_carrier import HEADER, DatagramKind, DtlsSession
from meshfl.node.transport.selection import create_transport, open_mesh_listener
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES, WIRE_FORMAT_VERSION
from tests.support.network import advance_wall_clock, mock_resolution, renew_certificate
from tests.support.waiting import TIMEOUT_SECONDS, await_condition

with_both_carriers = pytest.mark.parametrize("carrier", ["dtls", "tls"])


@pytest.fixture(autouse=True)
def shorten_retries(monkeypatch):
    monkeypatch.setattr(dtls_carrier, "INITIAL_RETRY_SECONDS", 0.05)
    monkeypatch.setattr(change_exchange, "RETRY_SECONDS", 0.05)


@pytest.fixture
def fleet(create_fleet):
    return create_fleet(3, 3)


class Endpoint:
    """A transport and a LinkListener that records its calls."""

    def __init__(
        self, fleet, node, carrier="dtls", *, directory=None, stored_changes=(), **overrides
    ):
        directory = directory or fleet.get_directory(node)
        config_path = directory / "node.toml"
        self.config = replace(
            read_config(config_path), transport=TransportName(carrier), **overrides
        )
        self.name, self.address = self.config.name, tuple(parse_address(self.config.mesh_listen))
        self.credentials = Credentials(directory)
        devices = self.credentials.certificate.devices
        self.changes = ChangeLog(self.credentials.verify_signature, self.name, None, devices)
        provisioning = read_provisioning(config_path)
        for signed_change in (*map(bytes, read_provisioned_changes(config_path)), *stored_changes):
            self.changes.add_change(signed_change)
        add_provisioned_enrollments(self.changes, config_path)
        self.peers, self.frames, self.wire_bytes = {}, [], 0
        self.transport = create_transport(
            self.config, provisioning, self.credentials, self.changes, self
        )
        self.changes.enrollments.on_named_body = self.transport.apply_access_rules
        self.transport.apply_access_rules()
        self.socket = open_mesh_listener(self.config)
        self.task = asyncio.create_task(self.transport.run(self.socket))

    def connect_peer(self, name, devices):
        self.peers[name] = devices

    def disconnect_peer(self, name):
        del self.peers[name]

    def receive_frame(self, name, frame):
        self.frames.append((name, frame))

    def receive_change(self, signed_change):
        if self.changes.add_change(signed_change):
            self.transport.broadcast_change(signed_change)
            self.transport.apply_access_rules()

    def add_wire_bytes(self, byte_count):
        self.wire_bytes += byte_count

    async def stop(self):
        self.task.cancel()
        await asyncio.wait([self.task])
        self.socket.close()

    async def deliver_frame(self, receiver, frame):
        """Repeat `frame` until it arrives, as the link layer does."""
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while (self.name, frame) not in receiver.frames:
                self.transport.send_frame(receiver.name, frame)
                await asyncio.sleep(0.02)


class Relay(asyncio.DatagramProtocol):
    """Forwards datagrams between one client and `target`, and drops those at `lost_indexes`."""

    def __init__(self, target, lost_indexes):
        self.target, self.lost_indexes, self.datagrams = target, lost_indexes, []

    def connection_made(self, transport):
        self.transport = transport
        self.address = f"127.0.0.1:{transport.get_extra_info('sockname')[1]}"

    def datagram_received(self, data, source):
        if source != self.target:
            self.client = source
        if len(self.datagrams) not in self.lost_indexes:
            self.transport.sendto(data, self.client if source == self.target else self.target)
        self.datagrams.append(data)


async def create_relayed_pair(fleet, lost_indexes=()):
    receiver = Endpoint(fleet, 1)
    _, relay = await asyncio.get_running_loop().create_datagram_endpoint(
        lambda: Relay(receiver.address, lost_indexes), ("127.0.0.1", 0)
    )
    return Endpoint(fleet, 0, peers={"node-1": relay.address}), relay, receiver


def get_device(fleet, node):
    return read_provisioning(fleet.get_entry(node).config).specs[0]


def test_first_frame_takes_four_flights_that_fit_the_mtu_and_are_counted(fleet, monkeypatch):
    monkeypatch.setattr(dtls_carrier, "INITIAL_RETRY_SECONDS", TIMEOUT_SECONDS)
    frame = bytes(MAX_DATAGRAM_BYTES)

    async def run_scenario():
        sender, relay, receiver = await create_relayed_pair(fleet)
        assert get_device(fleet, 1).index in sender.peers["node-1"]
        for _ in range(3):
            sender.transport.send_frame("node-1", frame)
        await await_condition(lambda: receiver.frames)
        await asyncio.sleep(0.2)
        assert receiver.frames == [("node-0", frame)]
        sizes = list(map(len, relay.datagrams))
        assert len(sizes) == 5 and sum(sizes[:4]) < 1900 and max(sizes) <= 1280 - 48
        frame_bytes = len(frame) + sender.transport.field_links.packet_overhead_bytes
        assert sender.wire_bytes + receiver.wire_bytes + frame_bytes == sum(sizes) + 5 * 28

    uvloop.run(run_scenario())


@pytest.mark.parametrize("lost_indexes", [[0], [1], [2], [3], [0, 2, 5, 7]])
def test_handshake_survives_the_loss_of_any_flight(fleet, monkeypatch, lost_indexes):
    monkeypatch.setattr(field_peer, "DIAL_DEMAND_SECONDS", TIMEOUT_SECONDS)
    if len(lost_indexes) == 1:
        # Longer than OpenSSL's own timer of 1 s.
        monkeypatch.setattr(dtls_carrier, "INITIAL_RETRY_SECONDS", 1.2)

    async def run_scenario():
        sender, _, receiver = await create_relayed_pair(fleet, lost_indexes)
        sender.transport.send_frame("node-1", b"request")
        await await_condition(lambda: receiver.frames == [("node-0", b"request")])
        await receiver.deliver_frame(sender, b"reply")

    uvloop.run(run_scenario())


@pytest.mark.parametrize("lost_index", range(7))
def test_flights_with_endorsements_survive_the_loss_of_any_datagram(fleet, monkeypatch, lost_index):
    monkeypatch.setattr(field_peer, "DIAL_DEMAND_SECONDS", TIMEOUT_SECONDS)
    with open_operator_state(fleet.state) as state:
        authority = state.authority.create_successor().create_successor()
        for node, record in enumerate(state.registry.nodes):
            write_history(authority.history, directory := fleet.get_directory(node))
            (directory / "node.crt").write_bytes(issue_certificate(authority, record))

    async def run_scenario():
        sender, relay, receiver = await create_relayed_pair(fleet, [lost_index])
        await sender.deliver_frame(receiver, b"request")
        await receiver.deliver_frame(sender, b"reply")
        handshakes = [data for data in relay.datagrams if data[0] & ~1 == DatagramKind.HANDSHAKE]
        assert len(handshakes) >= 6

    uvloop.run(run_scenario())


def test_flights_with_a_long_host_name_are_split(fleet):
    with open_operator_state(fleet.state) as state:
        for node, record in enumerate(state.registry.nodes):
            record.entry = replace(record.entry, mesh_address=".".join(["a" * 60] * 9) + ":1")
            (fleet.get_directory(node) / "node.crt").write_bytes(
                issue_certificate(state.authority, record)
            )

    async def run_scenario():
        sender, relay, receiver = await create_relayed_pair(fleet, [1])
        await sender.deliver_frame(receiver, b"frame")
        assert relay.datagrams[1][0] == relay.datagrams[2][0] == DatagramKind.HANDSHAKE
        assert max(map(len, relay.datagrams)) <= 1280 - 48

    uvloop.run(run_scenario())


@with_both_carriers
def test_simultaneous_dials_and_restarts_of_either_end(fleet, carrier):
    async def run_scenario():
        ends = [Endpoint(fleet, node, carrier) for node in (0, 1)]
        for node in (0, 1):
            ends[node].transport.send_frame(f"node-{1 - node}", b"first")
        await await_condition(lambda: all(end.frames for end in ends))
        for node in (0, 1, 1, 1, 0):
            await ends[node].stop()
            ends[node] = Endpoint(fleet, node, carrier)
            ends[1 - node].frames.clear()
            await ends[1 - node].deliver_frame(ends[node], b"request")
            await ends[node].deliver_frame(ends[1 - node], b"reply")

    uvloop.run(run_scenario())


@with_both_carriers
def test_silent_addresses_of_a_name_are_skipped(fleet, monkeypatch, carrier):
    monkeypatch.setattr(field_peer, "DIAL_DEMAND_SECONDS", 0)
    monkeypatch.setattr(tls_carrier, "NEXT_ADDRESS_SECONDS", 0.05)
    mock_resolution(monkeypatch, ["127.0.0.2"] * 3 + ["127.0.0.1"])

    async def run_scenario():
        receiver = Endpoint(fleet, 1, carrier)
        port = receiver.address[1]
        sender = Endpoint(fleet, 0, carrier, peers={"node-1": f"sensor.test:{port}"})
        with open_mesh_listener(replace(receiver.config, mesh_listen=f"127.0.0.2:{port}")):
            sender.transport.send_frame("node-1", b"frame")
            await await_condition(lambda: receiver.frames)

    uvloop.run(run_scenario())


def test_unanswered_session_with_an_ip_address_needs_no_other_handshake(fleet, monkeypatch):
    monkeypatch.setattr(field_peer, "UNANSWERED_SECONDS", 0)
    monkeypatch.setattr(field_peer, "ACKNOWLEDGMENT_SECONDS", 0)

    async def run_scenario():
        sender, relay, receiver = await create_relayed_pair(fleet)
        await sender.deliver_frame(receiver, b"before")
        start = len(relay.datagrams)
        relay.lost_indexes = range(start, start + 10)
        await sender.deliver_frame(receiver, b"after")
        assert len({HEADER.unpack_from(datagram)[1] for datagram in relay.datagrams}) == 1

    uvloop.run(run_scenario())


def test_unanswered_session_is_resolved_and_dialed_again(fleet, monkeypatch):
    monkeypatch.setattr(field_peer, "UNANSWERED_SECONDS", 0.1)
    mock_resolution(monkeypatch, hosts := ["127.0.0.1"])

    async def run_scenario():
        receiver = Endpoint(fleet, 1)
        port = receiver.address[1]
        sender = Endpoint(fleet, 0, peers={"node-1": f"sensor.test:{port}"})
        await sender.deliver_frame(receiver, b"before")
        await receiver.stop()
        hosts[0] = "127.0.0.2"
        await sender.deliver_frame(Endpoint(fleet, 1, mesh_listen=f"127.0.0.2:{port}"), b"after")

    uvloop.run(run_scenario())


@with_both_carriers
def test_session_ends_when_a_certificate_expires_and_resumes_after_a_renewal(
    fleet, monkeypatch, caplog, carrier
):
    monkeypatch.setattr(field_peer, "REFUSAL_BACKOFF_SECONDS", 0.05)
    renew_certificate(fleet, 1, validity_days=1)

    async def run_scenario():
        receiver, sender = Endpoint(fleet, 0, carrier), Endpoint(fleet, 1, carrier)
        await sender.deliver_frame(receiver, b"valid")
        advance_wall_clock(monkeypatch, day_count=2)
        await await_condition(lambda: not receiver.transport.get_link_states()["node-1"])
        delivery = asyncio.create_task(sender.deliver_frame(receiver, b"later"))
        await await_condition(lambda: "certificate of node-1 has expired" in caplog.text)
        assert ("node-1", b"later") not in receiver.frames
        renew_certificate(fleet, 1, validity_days=10)
        sender.credentials.reload_certificate()
        await delivery

    uvloop.run(run_scenario())


def test_session_outlasts_the_16_bit_record_number(fleet):
    async def run_scenario():
        sender, relay, receiver = await create_relayed_pair(fleet)
        await sender.deliver_frame(receiver, b"first")
        for _ in range(70_000):
            sender.transport.send_frame("node-1", b"")
            await asyncio.sleep(0)
        await sender.deliver_frame(receiver, b"last")
        assert len({HEADER.unpack_from(datagram)[1] for datagram in relay.datagrams}) == 1

    uvloop.run(run_scenario())


def test_damaged_and_replayed_datagrams_change_nothing(fleet):
    generator = random.Random(0)

    def damage_datagram(datagram):
        damaged = bytearray(datagram)
        match generator.randrange(5):
            case 0:
                damaged[generator.randrange(len(damaged))] ^= 1 << generator.randrange(8)
            case 1:
                del damaged[generator.randrange(1, len(damaged)) :]
            case 2:
                damaged[0] = generator.choice(list(DatagramKind)) + generator.randrange(2)
            case 3:
                damaged[1 : HEADER.size] = generator.randbytes(2)
        return damaged

    async def run_scenario():
        sender, relay, receiver = await create_relayed_pair(fleet)
        for source, target in ((sender, receiver), (receiver, sender)):
            source.transport.send_frame(target.name, b"before")
            await await_condition(lambda target=target: target.frames)
        recorded, relay.lost_indexes = list(relay.datagrams), range(1 << 30)
        for _ in range(3000):
            for end in (sender, receiver):
                relay.transport.sendto(damage_datagram(generator.choice(recorded)), end.address)
            await asyncio.sleep(0)
        await asyncio.sleep(0.1)
        assert (len(sender.frames), len(receiver.frames)) == (1, 1)
        gc.collect()
        session_count = sum(type(value) is DtlsSession for value in gc.get_objects())
        assert session_count <= 2 * (1 + MAX_ACCEPTED_HANDSHAKE_COUNT)
        relay.lost_indexes = ()
        await sender.deliver_frame(receiver, b"after")
        await receiver.deliver_frame(sender, b"after")
        records = [data for data in relay.datagrams if data[0] & ~1 == DatagramKind.RECORD]
        assert len({HEADER.unpack_from(record)[1] for record in records}) == 1

    uvloop.run(run_scenario())


@with_both_carriers
@pytest.mark.parametrize("is_dialer", [True, False])
def test_certificate_of_another_fleet_is_refused(fleet, create_fleet, caplog, carrier, is_dialer):
    other_fleet = create_fleet(3, 3)
    # The foreign node trusts both fleets, so that only the member refuses.
    own, trusted = (read_history(f.state).first_certificate for f in (other_fleet, fleet))
    history = AuthorityHistory(own, (Successor(trusted, trusted),))
    write_history(history, other_fleet.get_directory(1))

    async def run_scenario():
        member = Endpoint(
            fleet, 0, carrier, peers={"node-1": other_fleet.get_entry(1).mesh_address}
        )
        peers, settings = {"node-0": member.config.mesh_listen}, member.config.settings
        foreign = Endpoint(other_fleet, 1, carrier, peers=peers, settings=settings)
        source, target = (foreign, member) if is_dialer else (member, foreign)
        source.transport.send_frame(target.name, b"frame")
        await await_condition(lambda: "is from another fleet" in caplog.text)
        assert member.transport.refusal_count and not member.frames and not foreign.frames

    uvloop.run(run_scenario())


@with_both_carriers
def test_incompatible_and_misaddressed_peers_are_named(fleet, caplog, monkeypatch, carrier):
    async def run_scenario():
        first = Endpoint(fleet, 0, carrier)
        peers = dict.fromkeys(["node-0", "node-2"], first.config.mesh_listen)
        settings = replace(first.config.settings, horizon=8)
        second = Endpoint(fleet, 1, carrier, settings=settings, peers=peers)
        monkeypatch.setattr(field, "WIRE_FORMAT_VERSION", WIRE_FORMAT_VERSION + 1)
        Endpoint(fleet, 2, carrier).transport.send_frame("node-0", b"frame")
        for name in peers:
            second.transport.send_frame(name, b"frame")
        expected_messages = [
            "node-1: its node.toml has horizon = 8 instead of 4",
            "node-0: its node.toml has horizon = 4 instead of 8",
            f"node-2: it uses wire format {WIRE_FORMAT_VERSION + 1}",
            "node-0 answered at the address of node-2",
        ]
        await await_condition(lambda: all(text in caplog.text for text in expected_messages))
        assert not first.frames

    uvloop.run(run_scenario())


def test_changes_spread_over_lossy_sessions_and_reach_a_node_that_was_down(fleet):
    with open_operator_state(fleet.state) as state:
        for device_id in ("a", "b" * 5000, "c"):
            enroll_devices(state, [NewDevice(device_id, [get_device(fleet, 2).device_id])])
    changes = state.registry.changes

    async def run_scenario():
        first, relay, second = await create_relayed_pair(fleet, range(5, 100, 3))
        await first.deliver_frame(second, b"frame")
        for signed_change in changes:
            first.receive_change(signed_change)
        await await_condition(lambda: second.changes.signed_changes == changes)
        third = Endpoint(fleet, 2)
        await third.deliver_frame(second, b"frame")
        await await_condition(lambda: third.changes.signed_changes == changes)
        # Only the body that exceeds a datagram is part of the chain.
        assert third.peers.keys() & {"node-3", "node-4", "node-5"} == {"node-4"}
        assert 4 in third.peers["node-4"] and len(relay.datagrams) < 100

    uvloop.run(run_scenario())


@with_both_carriers
def test_enrolled_node_brings_its_own_enrollment(fleet, carrier):
    with open_operator_state(fleet.state) as state:
        enroll_devices(state, [NewDevice("new", [get_device(fleet, 0).device_id])])

    async def run_scenario():
        neighbor, enrolled = Endpoint(fleet, 0, carrier), Endpoint(fleet, 3, carrier)
        assert get_device(fleet, 0).index in enrolled.peers["node-0"]
        await enrolled.deliver_frame(neighbor, b"frame")
        assert 3 in neighbor.peers["node-3"]

    uvloop.run(run_scenario())


@with_both_carriers
def test_revoked_node_learns_of_it_and_is_heard_again_only_with_a_new_certificate(fleet, carrier):
    old_directory = fleet.get_directory(1)
    with open_operator_state(fleet.state) as state:
        old_record = replace(state.registry.nodes[1])
        replace_device(state, get_device(fleet, 1).device_id)
        old_record.serial = state.registry.allocate_serial()

    async def run_scenario():
        first, third = Endpoint(fleet, 0, carrier), Endpoint(fleet, 2, carrier)
        revoked = Endpoint(fleet, 1, carrier, directory=old_directory)
        for neighbor in (first, third):
            await revoked.deliver_frame(neighbor, b"valid")
        first.receive_change(state.registry.changes[0])
        revoked.transport.send_frame("node-0", b"revoked")
        await await_condition(lambda: revoked.changes.signed_changes)
        await revoked.stop()
        assert third.changes.signed_changes
        refusal_count = first.transport.refusal_count
        revoked = Endpoint(fleet, 1, carrier, directory=old_directory)
        revoked.transport.send_frame("node-0", b"revoked")
        await await_condition(lambda: first.transport.refusal_count > refusal_count)
        await asyncio.sleep(0.3)
        assert {frame for _, frame in first.frames} == {b"valid"}
        assert first.transport.refusal_count <= refusal_count + 2
        (old_directory / "node.crt").write_bytes(issue_certificate(state.authority, old_record))
        revoked.credentials.reload_certificate()
        await revoked.deliver_frame(third, b"renewed")

    uvloop.run(run_scenario())


@with_both_carriers
def test_nodes_with_other_source_addresses_dial_each_other_once(fleet, monkeypatch, carrier):
    async def report_mismatch(*_):
        return False

    monkeypatch.setattr(field, "resolves_to_host", report_mismatch)
    monkeypatch.setattr(field_peer, "REFUSAL_BACKOFF_SECONDS", 0)
    admit_session, sessions = field.FieldTransport.admit_session, []

    def record_session(transport, session):
        sessions.append(session)
        admit_session(transport, session)

    monkeypatch.setattr(field.FieldTransport, "admit_session", record_session)

    async def run_scenario():
        sender, receiver = Endpoint(fleet, 0, carrier), Endpoint(fleet, 1, carrier)
        await sender.deliver_frame(receiver, b"first")
        await await_condition(lambda: len(sessions) >= 4)
        for number in range(20):
            await sender.deliver_frame(receiver, b"%d" % number)
        assert len(sessions) == 4

    uvloop.run(run_scenario())


def test_a_frame_that_is_held_at_the_timeout_of_a_dial_gets_another(fleet, monkeypatch):
    monkeypatch.setattr(dtls_carrier, "INITIAL_RETRY_SECONDS", 2 * TIMEOUT_SECONDS)
    monkeypatch.setattr(field_peer, "DIAL_DEMAND_SECONDS", TIMEOUT_SECONDS)
    monkeypatch.setattr(field, "HANDSHAKE_TIMEOUT_SECONDS", 1)

    async def run_scenario():
        sender, _, receiver = await create_relayed_pair(fleet, [0])
        sender.transport.send_frame("node-1", b"frame")
        await await_condition(lambda: receiver.frames)

    uvloop.run(run_scenario())


def test_a_copy_that_dials_from_another_host_is_compared_with_the_idle_node(fleet):
    async def run_scenario():
        original, receiver = Endpoint(fleet, 0), Endpoint(fleet, 1)
        copy = Endpoint(fleet, 0, mesh_listen=f"127.0.0.2:{original.address[1]}")
        await copy.deliver_frame(receiver, b"copy")
        await await_condition(lambda: copy.transport.duplicates.is_refused)
        await receiver.deliver_frame(original, b"original")
        assert not original.transport.duplicates.is_refused

    uvloop.run(run_scenario())


@with_both_carriers
def test_the_node_of_a_replacement_is_not_refused_for_the_dialed_old_one(fleet, carrier):
    old_directory = fleet.get_directory(1)
    with open_operator_state(fleet.state) as state:
        address = f"127.0.0.1:{allocate_ports(1)[0]}"
        replace_device(state, get_device(fleet, 1).device_id, address=address)

    async def run_scenario():
        neighbor = Endpoint(fleet, 0, carrier)
        await neighbor.deliver_frame(Endpoint(fleet, 1, carrier, directory=old_directory), b"old")
        successor = Endpoint(fleet, 1, carrier)
        successor.transport.send_frame("node-0", b"first")
        duplicates = successor.transport.duplicates
        await await_condition(lambda: neighbor.changes.change_count or duplicates.is_refused)
        assert duplicates.get_reason() is None
        await neighbor.deliver_frame(successor, b"new")

    uvloop.run(run_scenario())


@with_both_carriers
def test_a_dialed_node_is_refused_once_its_name_resolves_to_a_copy(fleet, monkeypatch, carrier):
    mock_resolution(monkeypatch, hosts := ["127.0.0.2"])

    async def run_scenario():
        copy = Endpoint(fleet, 1, carrier)
        original = Endpoint(fleet, 1, carrier, mesh_listen=f"127.0.0.2:{copy.address[1]}")
        neighbor = Endpoint(fleet, 0, carrier, peers={"node-1": f"sensor.test:{copy.address[1]}"})
        await neighbor.deliver_frame(original, b"original")
        hosts[0] = "127.0.0.1"
        await copy.deliver_frame(neighbor, b"copy")
        detectors = original.transport.duplicates, copy.transport.duplicates
        await await_condition(lambda: any(detector.is_refused for detector in detectors))
        assert [detector.is_refused for detector in detectors] == [True, False]
        await neighbor.deliver_frame(copy, b"moved")

    uvloop.run(run_scenario())


@with_both_carriers
def test_a_copy_with_a_certificate_that_release_0_3_renewed_is_refused(fleet, carrier):
    directory = shutil.copytree(fleet.get_directory(1), fleet.directory / "copy")
    with open_operator_state(fleet.state) as state:
        record = replace(state.registry.nodes[1], serial=state.registry.allocate_serial())
        (directory / "node.crt").write_bytes(issue_certificate(state.authority, record))

    async def run_scenario():
        neighbor, original = Endpoint(fleet, 0, carrier), Endpoint(fleet, 1, carrier)
        await neighbor.deliver_frame(original, b"original")
        address = f"127.0.0.1:{allocate_ports(1)[0]}"
        copy = Endpoint(fleet, 1, carrier, directory=directory, mesh_listen=address)
        copy.transport.send_frame("node-0", b"copy")
        await await_condition(lambda: copy.transport.duplicates.is_refused)
        assert not original.transport.duplicates.is_refused

    uvloop.run(run_scenario())


@pytest.mark.parametrize("has_new_session", [True, False])
def test_claim_of_a_reset_session_does_not_hide_later_claims(fleet, has_new_session):
    with open_operator_state(fleet.state) as state:
        for device_id in "abcde":
            enroll_devices(state, [NewDevice(device_id, [get_device(fleet, 2).device_id])])
    *earlier_changes, lost_change, last_change = state.registry.changes

    async def publish_change(sender, receiver, signed_change):
        sender.receive_change(signed_change)
        await await_condition(lambda: signed_change in receiver.changes.signed_changes)

    async def run_scenario():
        sender, receiver = Endpoint(fleet, 0), Endpoint(fleet, 1)
        await sender.deliver_frame(receiver, b"before")
        for signed_change in earlier_changes:
            await publish_change(sender, receiver, signed_change)
        await receiver.stop()
        receiver = Endpoint(fleet, 1)
        if has_new_session:
            await receiver.deliver_frame(sender, b"after")
        await publish_change(sender, receiver, lost_change)
        reset_session, *_ = sender.transport.change_driver.exchange.peers
        reset_session.close()
        await publish_change(sender, receiver, last_change)

    uvloop.run(run_scenario())


def test_transport_that_starts_revoked_does_not_wait_for_lagging_peers(fleet, monkeypatch):
    monkeypatch.setattr(field, "REVOCATION_GRACE_SECONDS", 2 * TIMEOUT_SECONDS)
    old_directory = fleet.get_directory(1)
    with open_operator_state(fleet.state) as state:
        replace_device(state, get_device(fleet, 1).device_id)

    async def run_scenario():
        Endpoint(fleet, 0).transport.block_peers(["node-1"], ["node-1"])
        revoked = Endpoint(fleet, 1, directory=old_directory, stored_changes=state.registry.changes)
        revoked.transport.dial_peers()
        await await_condition(lambda: revoked.transport.get_link_states()["node-0"])
        assert revoked.transport.change_driver.exchange.has_lagging_peer
        await asyncio.wait_for(revoked.stop(), TIMEOUT_SECONDS)

    uvloop.run(run_scenario())
