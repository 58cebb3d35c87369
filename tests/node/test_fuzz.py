"""Seeded mutations of valid input for each decoder that a peer can reach."""

import random
from collections import Counter
from contextlib import suppress

import pytest
from msgspec import msgpack

from meshfl.admin.registry import open_operator_state
from meshfl.errors import ProtocolError
from meshfl.host.host import Host
from meshfl.learning.workload import ForecastWorkload
from meshfl.node.changes import DeviceRevocation, open_change, sign_change
from meshfl.node.config import read_config, read_provisioning
from meshfl.node.credentials import Credentials
from meshfl.node.transport.connection import FrameDecoder, FrameKind, encode_frame
from meshfl.protocol.messages import LinkDown
from meshfl.readings.buffer import load_buffer
from meshfl.simulator.store import MemoryStore
from meshfl.storage.store import SqliteStore


def mutate_bytes(data, generator):
    position = generator.randrange(len(data))
    replacement = bytes([data[position] ^ 1 << generator.randrange(8)])
    tail = data[position + 1 :] if generator.random() < 0.9 else b""
    return data[:position] + replacement + tail


def mutate_field(value, generator):
    """Change one field of a decoded message, keeping its type so that the schema accepts it."""
    if isinstance(value, list | dict) and value and generator.random() < 0.9:
        key = generator.choice(list(value) if isinstance(value, dict) else range(len(value)))
        value[key] = mutate_field(value[key], generator)
        return value
    if isinstance(value, bytes) and value:
        return generator.choice([b"", mutate_bytes(value, generator)])
    if isinstance(value, bool):
        return not value
    if isinstance(value, int):
        return generator.choice([-1, 0, value + 1, 200, 2**63 - 1])
    if isinstance(value, float):
        return generator.choice([-1.0, 0.0, float("nan"), float("inf")])
    return generator.choice([value[1:], value * 2]) if isinstance(value, list | str) else None


def start_hosts(fleet):
    """Return two connected hosts. Each calls the other "peer"."""
    hosts = []
    for node in (0, 1):
        config_path = fleet.get_entry(node).config
        settings, specs = read_config(config_path).settings, read_provisioning(config_path).specs
        buffer = load_buffer(
            fleet.directory / "fleet",
            {spec.index: spec.device_id for spec in specs},
            train_fraction=1,
            step_seconds=settings.step_seconds,
            time_zone=settings.time_zone,
        )
        workload = ForecastWorkload(settings, buffer)
        with SqliteStore(fleet.get_directory(node) / "data/state.sqlite") as store:
            memory_store = MemoryStore(dict(store.scan_prefix(b"")))
        host = Host(
            settings,
            specs,
            failure_domain=node,
            node_number=node,
            store=memory_store,
            workload=workload,
            seed=node,
        )
        host.start(0.0)
        hosts.append(host)
    for host, other in (hosts, hosts[::-1]):
        host.connect_peer("peer", set(other.specs), 0.0)
    return hosts


def deliver_intact_frame(host, frame, now):
    """A host refuses the next frame once for each invalid message that only a device decoded."""
    try:
        host.receive_frame("peer", frame, now)
    except ProtocolError:
        assert host.counters.invalid_messages
        host.receive_frame("peer", frame, now)


def run_mutated_exchange(hosts, generator):
    """Run the protocol while some frames are damaged. Return the count of each outcome."""
    outcomes = Counter()
    for step in range(600):
        now = step / 100
        for host, other in (hosts, hosts[::-1]):
            host.advance(now)
            if host.take_write_batch() is not None:
                host.complete_write(True, now)
            for _, frame in host.take_frames():
                if generator.random() < 0.1:
                    changed_field = msgpack.encode(mutate_field(msgpack.decode(frame), generator))
                    damaged = generator.choice([changed_field, mutate_bytes(frame, generator)])
                    with suppress(ProtocolError):
                        other.receive_frame("peer", damaged, now)
                        outcomes["accepted"] += 1
                        continue
                    outcomes["refused"] += 1
                deliver_intact_frame(other, frame, now)
    return outcomes


def test_damaged_frames_never_crash_a_host(create_fleet):
    fleet, outcomes = create_fleet(8, 2), Counter()
    for seed in range(20):
        outcomes += run_mutated_exchange(start_hosts(fleet), random.Random(seed))
    assert min(outcomes["accepted"], outcomes["refused"]) > 20


def test_peer_cannot_speak_for_a_device_outside_its_certificate(create_fleet):
    fleet = create_fleet(9, 3)
    host = start_hosts(fleet)[0]
    host.connect_peer("peer", Credentials(fleet.get_directory(1)).certificate.devices, 0.0)
    host.receive_frame("peer", msgpack.encode([(3, 0, LinkDown())]), 0.0)
    for source in (-1, 1, 6, 9):
        with pytest.raises(ProtocolError):
            host.receive_frame("peer", msgpack.encode([(source, 0, LinkDown())]), 0.0)


def test_frame_decoder_handles_any_split_and_any_damage():
    generator = random.Random(0)
    frames = [(kind, generator.randbytes(generator.randrange(20))) for kind in FrameKind]
    stream = b"".join(encode_frame(*frame) for frame in frames)
    for position in range(len(stream)):
        decode_frames = FrameDecoder().decode_frames
        assert [*decode_frames(stream[:position]), *decode_frames(stream[position:])] == frames
    for _ in range(2000):
        damaged = mutate_bytes(stream, generator)
        with suppress(ProtocolError):
            decoded = FrameDecoder().decode_frames(damaged)
            assert damaged.startswith(b"".join(encode_frame(*frame) for frame in decoded))


def test_damaged_signed_changes_are_refused(create_fleet):
    fleet, generator, change = create_fleet(3, 1), random.Random(0), DeviceRevocation(0, 2)
    with open_operator_state(fleet.state) as state:
        signed_change = sign_change(change, state.authority.sign_payload)
    verify_signature = Credentials(fleet.get_directory(0)).verify_signature
    assert open_change(signed_change, verify_signature) == change
    for _ in range(1000):
        with pytest.raises(ProtocolError):
            open_change(mutate_bytes(signed_change, generator), verify_signature)
