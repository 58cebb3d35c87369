"""The radio channel. A packet occupies the half-duplex radios of its sender and its receiver.

Losses are independent, and links do not interfere with each other, so the figures are optimistic.
"""

import asyncio
import os
import socket
import threading
import time
from random import Random
from typing import NamedTuple

from meshfl.protocol.frames import MAX_DATAGRAM_BYTES
from meshfl.simulator.profiles import RadioProfile

# With IPv4 and UDP, this gives the 80 header bytes of the simulator's wisun profiles.
FRAME_HEADER_BYTES = 52
FULL_FRAME_BYTES = MAX_DATAGRAM_BYTES + RadioProfile.header_bytes
MAX_BACKLOG_SECONDS = 5.0
# By the first byte of a UDP payload.
DATAGRAM_CAUSES = {0xE0: "handshake", 0xE1: "handshake", 0xE4: "reset", 0xE5: "reset"}
# An encrypted acknowledgment or probe of the link layer is no longer than this.
MAX_ACKNOWLEDGMENT_BYTES = 56
TLS_HANDSHAKE_TYPE = 22


class Transmission(NamedTuple):
    time: float
    source: int
    target: int
    frame_bytes: int
    cause: str


def parse_packet(packet):
    """Return the destination address of an IP packet, and the cause of its payload."""
    if packet[0] >> 4 == 4:
        destination, protocol, segment = packet[16:20], packet[9], packet[20:]
    else:
        destination, protocol, segment = packet[24:40], packet[6], packet[40:]
    if protocol == socket.IPPROTO_UDP:
        payload = segment[8:]
        cause = DATAGRAM_CAUSES.get(payload[0])
    elif protocol == socket.IPPROTO_TCP:
        payload = segment[4 * (segment[12] >> 4) :]
        # The dialer's second flight is encrypted from its first byte, and counts as data.
        cause = {b"": "tcp", bytes([TLS_HANDSHAKE_TYPE]): "handshake"}.get(payload[:1])
    else:
        return destination, "icmp"
    is_short = len(payload) <= MAX_ACKNOWLEDGMENT_BYTES
    return destination, cause or ("acknowledgment" if is_short else "data")


class Medium:
    def __init__(
        self, namespaces, links, get_link_loss, *, bits_per_second, hop_seconds, loss, seed
    ):
        """`get_link_loss` takes two nodes and a share of a full frame. It applies after `loss`."""
        self._get_link_loss = get_link_loss
        self.transmissions = []
        self.overflow_count = 0
        # The worst delay that this process added to a packet. If large, the machine is overloaded.
        self.max_lateness_seconds = 0.0
        # Pairs of source and target node whose packets are lost.
        self.blocked_links = set()
        # The radio of a node that is not running is off, so its kernel cannot report the death.
        self.powered_nodes = set()
        self._descriptors = [namespace.tun_descriptor for namespace in namespaces]
        self._neighbors = [{} for _ in namespaces]
        for first, second in links:
            self._neighbors[first][namespaces[second].address.packed] = second
            self._neighbors[second][namespaces[first].address.packed] = first
        self._idle_times = [0.0] * len(namespaces)
        self._bits_per_second, self._hop_seconds, self._loss = bits_per_second, hop_seconds, loss
        self._random = Random(seed)
        self._loop = asyncio.new_event_loop()
        for node, descriptor in enumerate(self._descriptors):
            self._loop.add_reader(descriptor, self._transmit_packet, node)
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def _transmit_packet(self, source):
        packet, now = os.read(self._descriptors[source], 1 << 16), time.monotonic()
        destination, cause = parse_packet(packet)
        target = self._neighbors[source].get(destination)
        if target is None or source not in self.powered_nodes:
            return
        frame_bytes, idle_times = FRAME_HEADER_BYTES + len(packet), self._idle_times
        self.transmissions.append(Transmission(now, source, target, frame_bytes, cause))
        if max(idle_times[source], idle_times[target]) > now + MAX_BACKLOG_SECONDS:
            self.overflow_count += 1
            return
        for node in (source, target):
            idle_times[node] = max(idle_times[node], now) + 8 * frame_bytes / self._bits_per_second
        link_loss = self._get_link_loss(source, target, frame_bytes / FULL_FRAME_BYTES)
        is_received = self._random.random() < (1 - self._loss) * (1 - link_loss)
        if is_received and (source, target) not in self.blocked_links:
            arrival_time = max(idle_times[source], idle_times[target]) + self._hop_seconds
            self._loop.call_at(arrival_time, self._deliver_packet, target, packet, arrival_time)

    def _deliver_packet(self, target, packet, arrival_time):
        self.max_lateness_seconds = max(self.max_lateness_seconds, time.monotonic() - arrival_time)
        if target in self.powered_nodes:
            os.write(self._descriptors[target], packet)
