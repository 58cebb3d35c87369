"""Runs the link layers of a host's devices: their timers, and the delays of a link model."""

import heapq
import math
from collections import deque
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from meshfl.device.message_checks import check_message
from meshfl.errors import ProtocolError
from meshfl.mesh.link import LinkOptions
from meshfl.mesh.links import LinkEvent, Links
from meshfl.protocol.frames import Envelope, decode_message, deflate_message, encode_message
from meshfl.protocol.mesh_messages import LinkSampled, LinkStall
from meshfl.protocol.messages import LinkDown, LinkUp, Message
from meshfl.protocol.packets import Packet
from meshfl.protocol.workload import Aggregation

_EVENT_MESSAGES: dict[LinkEvent, Message] = {
    LinkEvent.SAMPLED: LinkSampled(),
    LinkEvent.UP: LinkUp(),
    LinkEvent.DOWN: LinkDown(),
    LinkEvent.STALLED: LinkStall(is_stalled=True),
    LinkEvent.RESUMED: LinkStall(is_stalled=False),
}


class LinkModel(Protocol):
    def get_delays(
        self, source: int, target: int, size_bytes: int, is_remote: bool, now: float
    ) -> Sequence[float]:
        """Return how long the sending host holds each copy of a packet; none drops it."""


class PacketRouter(Protocol):
    inbox: deque[Envelope]

    def is_remote(self, index: int) -> bool: ...

    def route_packet(self, source: int, target: int, packet: Packet, now: float) -> None: ...


@dataclass(frozen=True)
class FieldLinkOptions:
    # What the transport and the layers below it add to each datagram.
    packet_overhead_bytes: int
    link: LinkOptions = LinkOptions()  # noqa: RUF009
    # Gets (source, target, now) before each packet to a neighbor that the device has not heard
    # since its boot. The simulator charges the transport's handshake there.
    open_session: Callable[[int, int, float], None] | None = None
    # Gets (source, target, time of the last reception, now) before each other packet.
    use_session: Callable[[int, int, float, float], None] | None = None
    # The simulator memoizes these, so that the devices of a process share equal messages.
    deflate_message: Callable[[bytes], bytes] = deflate_message
    decode_message: Callable[[bytes], Message] = decode_message


class PacketExchange:
    def __init__(
        self,
        router: PacketRouter,
        options: FieldLinkOptions,
        draw_nonce: Callable[[], int],
        add_wire_bytes: Callable[[int, int], None],
    ) -> None:
        self.link_model: LinkModel | None = None
        # The link layers of the running devices that have sent or received a packet.
        self.links: dict[int, Links] = {}
        # Those that may have packets to send.
        self.changed_links: dict[int, Links] = {}
        self.invalid_count = self.link_failure_count = 0
        self.get_aggregation: Callable[[], Aggregation | None] = lambda: None
        # From a malformed message of the packet that is being received.
        self._error: ProtocolError | None = None
        self.deflate_message, self._decode_message = options.deflate_message, options.decode_message
        self._router = router
        self._options = options
        self._draw_nonce = draw_nonce
        self._add_wire_bytes = add_wire_bytes
        # Heaps. A deadline is obsolete unless it equals that of the device's Links.
        self._deadlines: list[tuple[float, int]] = []
        self._delayed: list[tuple[float, int, int, int, Packet]] = []
        self._delayed_count = 0

    def get_deadline(self) -> float:
        deadlines, deadline = self._deadlines, math.inf
        while deadlines:
            queued_deadline, index = deadlines[0]
            if (links := self.links.get(index)) is not None and links.deadline == queued_deadline:
                deadline = queued_deadline
                break
            heapq.heappop(deadlines)
        delayed = self._delayed
        return delayed[0][0] if delayed and delayed[0][0] < deadline else deadline

    def change_links(self, index: int) -> Links:
        """Return the link layer of device `index`, and include it in the next `send_packets`."""
        links = self.links.get(index)
        if links is None:
            deliver = partial(self._deliver_item, index)
            links = self.links[index] = Links(self._options.link, self._draw_nonce(), deliver)
        self.changed_links[index] = links
        return links

    def receive_packet(self, source: int, target: int, packet: Packet, now: float) -> None:
        """A malformed message takes the link down, and raises ProtocolError if it is remote."""
        links = self.change_links(target)
        links.receive_packet(source, packet, now)
        if (error := self._error) is not None:
            self._error = None
            links.abort_link(source, now)
            if self._router.is_remote(source):
                raise error

    def remove_link(self, index: int, neighbor: int) -> bool:
        """Return False if the link layer has already reported the link down."""
        return index not in self.links or self.change_links(index).remove_link(neighbor)

    def remove_device(self, index: int) -> None:
        self.links.pop(index, None)
        self.changed_links.pop(index, None)

    def discard_delayed(self, source: int, targets: Container[int]) -> None:
        if self._delayed:
            self._delayed[:] = [
                entry for entry in self._delayed if entry[2] != source or entry[3] not in targets
            ]
            heapq.heapify(self._delayed)

    def release_delayed(self, now: float) -> None:
        delayed = self._delayed
        while delayed and delayed[0][0] <= now:
            _, _, source, target, packet = heapq.heappop(delayed)
            self._router.route_packet(source, target, packet, now)

    def send_packets(self, now: float) -> None:
        deadlines = self._deadlines
        while deadlines and deadlines[0][0] <= now:
            deadline, index = heapq.heappop(deadlines)
            if (links := self.links.get(index)) is not None and links.deadline == deadline:
                self.changed_links[index] = links
        if not self.changed_links:
            return
        changed, self.changed_links = self.changed_links, {}
        open_session, use_session = self._options.open_session, self._options.use_session
        for source, links in changed.items():
            previous_deadline = links.deadline
            for target, packet in links.take_packets(now):
                receive_time = links.get_receive_time(target)
                if open_session is not None and receive_time == -math.inf:
                    open_session(source, target, now)
                elif use_session is not None:
                    use_session(source, target, receive_time, now)
                self._send_packet(source, target, packet, now)
            if links.deadline != previous_deadline and links.deadline < math.inf:
                heapq.heappush(deadlines, (links.deadline, source))

    def _send_packet(self, source: int, target: int, packet: Packet, now: float) -> None:
        size_bytes = len(encode_message([(source, target, packet)]))
        self._add_wire_bytes(source, size_bytes + self._options.packet_overhead_bytes)
        if self.link_model is None:
            self._router.route_packet(source, target, packet, now)
            return
        is_remote = self._router.is_remote(target)
        for delay in self.link_model.get_delays(source, target, size_bytes, is_remote, now):
            self._delayed_count += 1
            entry = (now + delay, self._delayed_count, source, target, packet)
            heapq.heappush(self._delayed, entry)

    def _deliver_item(self, target: int, source: int, item: bytes | LinkEvent) -> None:
        if not isinstance(item, bytes):
            self.link_failure_count += item is LinkEvent.DOWN
            self._router.inbox.append((source, target, _EVENT_MESSAGES[item]))
            return
        try:
            message = self._decode_message(item)
            if self._router.is_remote(source):
                check_message(message, self.get_aggregation())
        except ProtocolError as error:
            self.invalid_count += 1
            self._error = error
        if self._error is None:
            self._router.inbox.append((source, target, message))
