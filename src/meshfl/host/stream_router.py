"""Routing over reliable connections, for nodes with many devices.

A link between two nodes comes up when each host has the other's LinkUp for it, and goes down with
a LinkDown or with the connection. Messages bypass the link layer, except on links that a link model
has made lossy since they came up.
"""

from collections.abc import Container, Iterable
from itertools import filterfalse
from typing import Any

from meshfl.device.message_checks import check_message
from meshfl.host.packet_exchange import FieldLinkOptions
from meshfl.host.router import Peer, Router, Routes
from meshfl.mesh.link import LinkOptions
from meshfl.protocol.frames import WireEnvelope, encode_frames
from meshfl.protocol.messages import LinkDown, LinkUp
from meshfl.protocol.packets import Packet
from meshfl.protocol.round_messages import Collect, Propose

# The connection detects deaths, so the link layer may keep trying for about 15 s.
STREAM_LINK_OPTIONS = FieldLinkOptions(
    packet_overhead_bytes=0,
    link=LinkOptions(
        packet_bytes=1 << 16,
        attempt_count=24,
        ack_delay_seconds=0.005,
        initial_timeout_seconds=0.05,
        initial_round_trip_seconds=0.2,
        backoff_ceiling_seconds=1.0,
        seconds_per_byte=0.0,
        probes_unheard_neighbors=True,
    ),
)


class StreamRouter(Router):
    # A request arrives on many links. As one object, it is encoded once and compared by identity.
    _last_request: Collect | Propose | None = None

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        # The devices that have stopped since the last scan. No message is queued for a stopped one.
        self._stopped_indexes: set[int] = set()

    def start_devices(self, indexes: Iterable[int]) -> dict[int, Routes]:
        inbox, specs = self.inbox, self.specs
        started = {index: dict.fromkeys(specs[index].neighbors, inbox) for index in indexes}
        self._routes |= started
        for index, routes in started.items():
            for neighbor in filterfalse(started.__contains__, specs[index].neighbors):
                if neighbor in self._routes:
                    self._raise_link(neighbor, index, inbox)
                else:
                    routes.pop(neighbor, None)
                    self._send_to_peer((index, neighbor, LinkUp()))
        return started

    def stop_device(self, index: int) -> None:
        super().stop_device(index)
        self.packets.discard_delayed(index, self.specs[index].neighbors)
        for neighbor in self.specs[index].neighbors:
            self._drop_link(neighbor, index)
            self._send_to_peer((index, neighbor, LinkDown()))
        self._stopped_indexes.add(index)

    def discard_queued(self, targets: Iterable[int]) -> None:
        """One scan serves all stopped devices. A scan for each makes many restarts quadratic."""
        if not self._stopped_indexes.isdisjoint(targets):
            super().discard_queued(self._stopped_indexes)
            self._stopped_indexes.clear()

    def add_link(self, local: int, neighbor: int) -> None:
        super().add_link(local, neighbor)
        if neighbor not in self._routes.get(local, (neighbor,)):
            if neighbor in self._routes:
                self._raise_link(local, neighbor, self.inbox)
            else:
                self._send_to_peer((local, neighbor, LinkUp()))

    def connect_peer(self, name: str, devices: Container[int]) -> None:
        peer = self._peers.setdefault(name, Peer(devices, fragments=bytearray()))
        peer.devices = devices
        for remote, local_devices in self._boundary.items():
            is_authorized = remote in devices
            for local in local_devices:
                if local in self._routes:
                    is_up = self._routes[local].get(remote) is peer.outbox
                    if is_authorized and not is_up:
                        peer.outbox.append((local, remote, LinkUp()))
                    elif is_up and not is_authorized:
                        self._drop_link(local, remote)

    def take_frames(self) -> list[tuple[str, bytes]]:
        frames = []
        for name, peer in self._peers.items():
            if peer.outbox:
                frames += [(name, frame) for frame in encode_frames(list(peer.outbox))]
                peer.outbox.clear()
        return frames

    def _drop_link(self, local: int, neighbor: int) -> None:
        """A delayed packet would reset the next session of the link at one end only."""
        self.packets.discard_delayed(local, (neighbor,))
        super()._drop_link(local, neighbor)

    def _receive_envelope(self, peer: Peer, envelope: WireEnvelope, now: float) -> None:
        source, target, message = envelope
        routes = self._routes[target]
        if type(message) is LinkUp:
            if source not in routes and target in self._boundary.get(source, ()):
                peer.outbox.append((target, source, message))
                self._raise_link(target, source, peer.outbox)
        elif routes.get(source) is peer.outbox:
            if isinstance(message, Packet):
                self.route_packet(source, target, message, now)
            elif type(message) is LinkDown:
                self._drop_link(target, source)
            elif isinstance(message, Collect | Propose):
                if self._last_request is None or self._last_request != message:
                    check_message(message)
                    self._last_request = message
                self.inbox.append((source, target, self._last_request))
            else:
                check_message(message, self.packets.get_aggregation())
                self.inbox.append((source, target, message))
