"""Attributes the bytes that simulated devices send to message types and to the link layer."""

from collections import Counter, defaultdict

from meshfl.host.host import Host
from meshfl.host.packet_exchange import PacketExchange
from meshfl.host.port import DevicePort
from meshfl.protocol.frames import MIN_DEFLATED_BYTES, deflate_message, encode_message
from meshfl.protocol.mesh_messages import Reply
from meshfl.simulator.radio_changes import RadioChanges

LISTED_CAUSE_COUNT = 16
ANSWER_FIELDS = ("sums", "votes", "survey", "health", "witness_filter")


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
    """Counts in this process only, so the simulation must have one worker."""

    def __init__(self, header_bytes):
        self._sizes = sizes = defaultdict(Counter)
        self._totals = totals = Counter()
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

        RadioChanges._send_packet = count_change_packet
        Host.add_wire_bytes = count_wire_bytes
        DevicePort.multicast = count_multicast
        DevicePort.send = lambda port, target, message: count_multicast(port, (target,), message)
        PacketExchange._send_packet = count_packet

    def clear_counts(self):
        self._sizes.clear()
        self._totals.clear()

    def format_report(self, interval_count=1):
        """Return the bytes per interval by cause: the mean, and those of the 3 busiest devices."""
        groups = {"mean": list(self._totals)}
        groups |= {f"device {index}": [index] for index, _ in self._totals.most_common(3)}
        return "\n".join(
            f"  {name}: {self._format_causes(indexes, interval_count)}"
            for name, indexes in groups.items()
        )

    def _format_causes(self, indexes, interval_count):
        sizes = Counter()
        for index in indexes:
            sizes.update(self._sizes[index])
        sizes["handshakes and retries"] = sum(map(self._totals.get, indexes)) - sizes.total()
        return ", ".join(
            f"{cause} {size / max(1, len(indexes)) / interval_count:,.0f}"
            for cause, size in sizes.most_common(LISTED_CAUSE_COUNT)
        )
