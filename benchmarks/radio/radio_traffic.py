"""Attributes the bytes that simulated devices send to message types and to the link layer."""

import os
import pickle
import tempfile
from collections import Counter, defaultdict
from pathlib import Path
from types import FunctionType

from meshfl.host.host import Host
from meshfl.host.packet_exchange import PacketExchange
from meshfl.host.port import DevicePort
from meshfl.protocol.frames import MIN_DEFLATED_BYTES, deflate_message, encode_message
from meshfl.protocol.mesh_messages import Reply
from meshfl.simulator.radio_changes import RadioChanges
from meshfl.simulator.shard import Shard

LISTED_CAUSE_COUNT = 24
ANSWER_FIELDS = ("training", "votes", "membership", "archive", "health")


def split_message(message):
    """Return the bytes of `message` by cause."""
    encoded = encode_message(message)
    payload = deflate_message(encoded) if len(encoded) >= MIN_DEFLATED_BYTES else encoded
    sizes = Counter({type(message).__name__: len(encoded)})
    for name in ANSWER_FIELDS if isinstance(message, Reply) else ():
        if value := getattr(message.answer, name, None):
            sizes[name] = len(encode_message(value))
            sizes["Reply"] -= sizes[name]
    return {cause: size * len(payload) / len(encoded) for cause, size in sizes.items()}


def classify_packet(packet):
    if not packet.sequence:
        return "acknowledgments"
    return "packet headers" if any(packet.fragments) else "link probes"


class TrafficCounter:
    """Create it before the simulation. It covers the time up to the last `record_traffic`."""

    def __init__(self, header_bytes):
        if not isinstance(Host.add_wire_bytes, FunctionType):
            raise SystemExit("compiled methods cannot be patched; unset MESHFL_COMPILED")
        # Each worker process appends its counts to a file here.
        self._directory = directory = tempfile.TemporaryDirectory()
        sizes, totals, record_traffic = defaultdict(Counter), Counter(), Shard.record_traffic
        add_wire_bytes, send_change_packet = Host.add_wire_bytes, RadioChanges._send_packet
        multicast, send_packet = DevicePort.multicast, PacketExchange._send_packet

        def count_multicast(port, targets, message):
            targets = [target for target in targets if target >= 0]
            for cause, size in split_message(message).items():
                sizes[port.index][cause] += len(targets) * size
            multicast(port, targets, message)

        def count_packet(exchange, source, target, packet, now):
            size = header_bytes + len(encode_message([(source, target, packet)]))
            sizes[source][classify_packet(packet)] += size - sum(map(len, packet.fragments))
            send_packet(exchange, source, target, packet, now)

        def count_wire_bytes(host, index, byte_count):
            totals[index] += byte_count
            add_wire_bytes(host, index, byte_count)

        def count_change_packet(changes, device, neighbor, data):
            previous_total = totals[device]
            send_change_packet(changes, device, neighbor, data)
            sizes[device]["signed changes"] += totals[device] - previous_total

        def write_counts(shard, time):
            record_traffic(shard, time)
            with Path(directory.name, str(os.getpid())).open("ab") as file:
                pickle.dump((sizes, totals), file)
            sizes.clear()
            totals.clear()

        Shard.record_traffic = write_counts
        RadioChanges._send_packet = count_change_packet
        Host.add_wire_bytes = count_wire_bytes
        DevicePort.multicast = count_multicast
        DevicePort.send = lambda port, target, message: count_multicast(port, (target,), message)
        PacketExchange._send_packet = count_packet

    def clear_counts(self):
        for path in Path(self._directory.name).iterdir():
            path.unlink()

    def format_report(self):
        """Return the bytes by cause: the mean, and those of the 3 busiest devices."""
        sizes, totals = self._read_counts()
        groups = {"mean": list(totals)}
        groups |= {f"device {index}": [index] for index, _ in totals.most_common(3)}
        return "\n".join(
            f"  {name}: {format_causes(sizes, totals, indexes)}" for name, indexes in groups.items()
        )

    def _read_counts(self):
        sizes, totals = defaultdict(Counter), Counter()
        for path in Path(self._directory.name).iterdir():
            with path.open("rb") as file:
                while file.peek(1):
                    added_sizes, added_totals = pickle.load(file)
                    totals.update(added_totals)
                    for index, causes in added_sizes.items():
                        sizes[index].update(causes)
        return sizes, totals


def format_causes(sizes, totals, indexes):
    causes = Counter()
    for index in indexes:
        causes.update(sizes[index])
    causes["handshakes and retries"] = sum(map(totals.get, indexes)) - causes.total()
    return ", ".join(
        f"{cause} {size / max(1, len(indexes)):,.0f}"
        for cause, size in causes.most_common(LISTED_CAUSE_COUNT)
    )
