"""Carries the messages of border links. Only a provisioned link's own node may speak on it.

On every transport, a frame is one packet of the link layer, and may be lost. A link layer knows a
foreign device by its *address*, which exceeds every device index:

    address = (node number + 1) * MAX_DEVICE_COUNT + index in its own region
"""

import logging
import math
from collections import deque
from collections.abc import Callable, Container, Iterable
from dataclasses import replace
from typing import Any

from meshfl.errors import ProtocolError
from meshfl.host.packet_exchange import FieldLinkOptions, PacketExchange
from meshfl.inspection.wire.messages import QueryFailure, RegionRequest, ResultCallback
from meshfl.mesh.links import LinkEvent
from meshfl.protocol.borders import BorderLink, BorderMessage
from meshfl.protocol.frames import (
    decode_border_frame,
    decode_border_message,
    deflate_message,
    encode_message,
)
from meshfl.protocol.packets import Packet
from meshfl.protocol.settings import MAX_DEVICE_COUNT

_logger = logging.getLogger(__name__)


def compute_address(node: str, index: int) -> int:
    return (int(node.removeprefix("node-")) + 1) * MAX_DEVICE_COUNT + index


class _BorderPackets(PacketExchange):
    def _deliver_item(self, target: int, source: int, item: bytes | LinkEvent) -> None:
        """A region of a later protocol level may send unknown messages, so the link stays up."""
        if isinstance(item, LinkEvent):
            if item in (LinkEvent.UP, LinkEvent.DOWN):
                self._router.inbox.append((source, target, None))  # type: ignore[arg-type]
            return
        try:
            message: Any = decode_border_message(item)
        except ProtocolError as error:
            self.invalid_count += 1
            _logger.warning("discarded a message on a border link of index %d: %s", target, error)
        else:
            self._router.inbox.append((source, target, message))


class BorderRouter:
    def __init__(
        self,
        links: Iterable[BorderLink],
        running_devices: Container[int],
        options: FieldLinkOptions,
        draw_nonce: Callable[[], int],
        add_wire_bytes: Callable[[int, int], None],
        capture: Callable[[int, int, bytes], None] | None,
    ) -> None:
        # The address of the source, the index of the target, and a BorderMessage. None stands
        # for a link that has gone down or come up.
        self.inbox: deque[tuple[int, int, Any]] = deque()
        # A device probes a link that was never heard only while it has messages for it.
        options = replace(options, link=replace(options.link, probes_unheard_neighbors=False))
        self.packets = _BorderPackets(self, options, draw_nonce, add_wire_bytes)
        # By device index and foreign address.
        self.links: dict[int, dict[int, BorderLink]] = {}
        self.peer_names: set[str] = set()
        # The node's API replaces this when it starts.
        self.serve_request: Callable[[RegionRequest, ResultCallback], None] = lambda _, on_result: (
            on_result(QueryFailure("busy"))
        )
        self._running_devices, self._capture = running_devices, capture
        self._frames: list[tuple[str, bytes]] = []
        for link in links:
            self.add_link(link)

    def add_link(self, link: BorderLink) -> None:
        self.links.setdefault(link.device, {})[compute_address(link.node, link.neighbor)] = link
        self.peer_names.add(link.node)

    def remove_link(self, link: BorderLink) -> None:
        address = compute_address(link.node, link.neighbor)
        if self.links.get(link.device, {}).pop(address, None):
            self.packets.remove_link(link.device, address)

    def get_link_states(self, index: int) -> dict[BorderLink, bool]:
        """A link counts as up until a packet on it has stayed unacknowledged."""
        layer = self.packets.links.get(index)
        links = self.links.get(index, {}).items()
        return {link: layer is None or layer.is_up(address) for address, link in links}

    def get_delivery_time(self) -> float:
        """Return when an acknowledgment last left a link without unsent or unconfirmed messages."""
        layers = self.packets.links.items()
        times = (
            layer.get_delivery_time(key) for index, layer in layers for key in self.links[index]
        )
        return max(times, default=-math.inf)

    def send_message(self, link: BorderLink, message: BorderMessage, now: float) -> None:
        """On a link that is down, the message is lost, and a probe leaves instead."""
        address = compute_address(link.node, link.neighbor)
        if address not in self.links.get(link.device, ()):
            return
        layer, encoded = self.packets.change_links(link.device), encode_message(message)
        if not layer.is_up(address):
            layer.probe_link(address, now)
            return
        if self._capture is not None:
            self._capture(link.device, link.neighbor, encoded)
        layer.send_message(address, deflate_message(encoded), now)

    def receive_frame(self, node: str, frame: bytes, now: float) -> None:
        """A frame for an unknown link is ignored: its two ends learn of a change separately."""
        source, target, packet = decode_border_frame(frame)
        address = compute_address(node, source)
        if target in self._running_devices and address in self.links.get(target, ()):
            self.packets.receive_packet(address, target, packet, now)

    def take_messages(self) -> list[tuple[BorderLink, BorderMessage | None]]:
        messages = [
            (link, message)
            for address, index, message in self.inbox
            if (link := self.links[index].get(address))
        ]
        self.inbox.clear()
        return messages

    def take_frames(self) -> list[tuple[str, bytes]]:
        frames, self._frames = self._frames, []
        return frames

    def is_remote(self, index: int) -> bool:
        return True

    def route_packet(self, source: int, target: int, packet: Packet, now: float) -> None:
        if link := self.links[source].get(target):
            self._frames.append((link.node, encode_message((source, link.neighbor, packet))))
