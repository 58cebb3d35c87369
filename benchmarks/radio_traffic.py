"""Attributes the bytes that simulated devices send to message types and to the link layer."""

from collections import Counter, defaultdict

from meshfl.host.packet_exchange import PacketExchange
from meshfl.host.port import DevicePort
from meshfl.protocol.frames import encode_message
from meshfl.protocol.mesh_messages import Reply

LISTED_CAUSE_COUNT = 16
ANSWER_FIELDS = ("sums", "votes", "survey", "health", "witness_filter")


def split_message(message):
    """Return the bytes of `message` by cause."""
    sizes = Counter({type(message).__name__: len(encode_message(message))})
    for name in ANSWER_FIELDS if isinstance(message, Reply) else ():
        if value := getattr(message.answer, name, None):
            sizes[name] = len(encode_message(value))
            sizes["Reply"] -= sizes[name]
    return sizes


def classify_packet(packet):
    if not packet.sequence:
        return "acknowledgments"
    return "packet headers" if any(packet.fragments) else "link probes"


class TrafficCounter:
    """Counts in this process only, so the simulation must have one worker."""

    def __init__(self, header_bytes):
        self._sizes = sizes = defaultdict(Counter)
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

        DevicePort.multicast = count_multicast
        DevicePort.send = lambda port, target, message: count_multicast(port, (target,), message)
        PacketExchange._send_packet = count_packet

    def clear_counts(self):
        self._sizes.clear()

    def format_causes(self, indexes, byte_counts):
        """Return the mean bytes by cause of the devices `indexes`, whose totals are given."""
        total = Counter()
        for index in indexes:
            total.update(self._sizes[index])
        total["handshakes and retries"] = byte_counts[indexes].sum() - total.total()
        return ", ".join(
            f"{cause} {size / len(indexes):,.0f}"
            for cause, size in total.most_common(LISTED_CAUSE_COUNT)
        )
