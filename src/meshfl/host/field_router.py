"""Routing over unreliable datagrams. Only the link layer decides whether a link is up.

Nothing announces that a device starts or stops, also between the devices of one host.
"""

from collections.abc import Container, Iterable

from meshfl.errors import ProtocolError
from meshfl.host.router import Peer, Router, Routes
from meshfl.protocol.frames import WireEnvelope, encode_message
from meshfl.protocol.packets import Packet


class FieldRouter(Router):
    _has_frames = False

    def start_devices(self, indexes: Iterable[int]) -> dict[int, Routes]:
        started = {
            index: dict.fromkeys(self.specs[index].neighbors, self.inbox) for index in indexes
        }
        self._routes |= started
        return started

    def add_link(self, local: int, neighbor: int) -> None:
        super().add_link(local, neighbor)
        if neighbor not in self._routes.get(local, (neighbor,)):
            self._raise_link(local, neighbor, self.inbox)

    def connect_peer(self, name: str, devices: Container[int]) -> None:
        self._peers.setdefault(name, Peer(devices)).devices = devices

    def take_frames(self) -> list[tuple[str, bytes]]:
        frames = []
        if self._has_frames:
            self._has_frames = False
            for name, peer in self._peers.items():
                while peer.outbox:
                    frames.append((name, encode_message([peer.outbox.popleft()])))
        return frames

    def _send_to_peer(self, envelope: WireEnvelope) -> None:
        self._has_frames = True
        super()._send_to_peer(envelope)

    def _receive_envelope(self, peer: Peer, envelope: WireEnvelope, now: float) -> None:
        source, target, packet = envelope
        if type(packet) is not Packet:
            raise ProtocolError(f"device index {source} sent a stream message on a field link")
        self.route_packet(source, target, packet, now)
