"""One node's ends of its connections. Like TCP, each delivers in order or closes."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from meshfl.admin.placement import Placement
from meshfl.host.border_router import compute_address
from meshfl.node.changes import format_node_name
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.simulator.events import ChangePacket, Disconnect, Event, Frame, RadioCharges
from meshfl.simulator.profiles import LinkProfile


@dataclass(slots=True)
class Peer:
    node: int
    name: str
    # The indexes that the peer may speak for. In another region, its devices' addresses.
    devices: range | frozenset[int]
    is_foreign: bool = False
    connection_id: int | None = None
    last_arrival_time: float = 0.0
    # None unless a cut blocks the way to the peer.
    blocked_frames: list[Frame] | None = None


class Connections:
    def __init__(
        self,
        node: int,
        placement: Placement,
        profile: LinkProfile,
        random: Random,
        send_event: Callable[[float, int, Event], None],
    ) -> None:
        self.peers = {
            peer: Peer(peer, format_node_name(peer), placement.node_ranges[peer])
            for peer in placement.get_peer_nodes(node)
        }
        for peer in placement.border_nodes.get(node, ()):
            start = compute_address(name := format_node_name(peer), 0)
            self.peers[peer] = Peer(peer, name, range(start, start + MAX_DEVICE_COUNT), True)
        self.boot_count = 0
        self.placement = placement
        self.initial_device_count = len(placement.device_ids)
        self._peers_by_name = {peer.name: peer for peer in self.peers.values()}
        self._peers_by_device: dict[int, Peer] = {}
        self._node = node
        self._profile = profile
        self._random = random
        self._send_event = send_event

    def send_charges(self, charges: list[tuple[int, float, int]], time: float) -> None:
        """Pass each of `Radios.remote_charges` to its device's node, unless a cut blocks that."""
        node_charges: dict[int, list[tuple[int, float, int]]] = {}
        for device, airtime, sent_bytes in charges:
            peer = self._find_peer(device)
            if peer is not None and peer.blocked_frames is None:
                charge = device % MAX_DEVICE_COUNT, airtime, sent_bytes
                node_charges.setdefault(peer.node, []).append(charge)
        for node, own_charges in node_charges.items():
            self._send_event(time + self._profile.hop_seconds, node, RadioCharges(own_charges))

    def send_change_packet(self, packet: ChangePacket, time: float) -> None:
        peer = self._find_peer(packet.target)
        if peer is not None and peer.blocked_frames is None and not peer.is_foreign:
            self._send_event(time + self._profile.hop_seconds, peer.node, packet)

    def send_frame(
        self, peer_name: str, data: bytes, time: float, target_boot_count: int | None = None
    ) -> None:
        peer = self._peers_by_name[peer_name]
        if peer.connection_id is None:
            return
        frame = Frame(peer.connection_id, data, self.boot_count, target_boot_count)
        if peer.blocked_frames is None:
            self._transmit_frame(peer, frame, time)
        elif self._profile.radio is None:
            peer.blocked_frames.append(frame)

    def close_connections(self, time: float) -> None:
        """Tell each reachable peer of the closure, after the frames that were sent."""
        for peer in () if self._profile.radio else self.peers.values():
            if peer.connection_id is not None and peer.blocked_frames is None:
                notice_time = max(peer.last_arrival_time, time + self._profile.hop_seconds)
                self._send_event(notice_time, peer.node, Disconnect(self._node, peer.connection_id))

    def set_blocked_peers(self, nodes: frozenset[int], time: float) -> None:
        for peer in self.peers.values():
            frames, peer.blocked_frames = peer.blocked_frames or [], None
            if peer.node in nodes:
                peer.blocked_frames = frames
            else:
                for frame in frames:
                    self._transmit_frame(peer, frame, time)

    def _find_peer(self, device: int) -> Peer | None:
        if device not in self._peers_by_device:
            for peer in self.peers.values():
                if device in peer.devices:
                    self._peers_by_device[device] = peer
        return self._peers_by_device.get(device)

    def _transmit_frame(self, peer: Peer, frame: Frame, time: float) -> None:
        latency = self._profile.hop_seconds + self._profile.jitter_seconds * self._random.random()
        peer.last_arrival_time = max(peer.last_arrival_time, time + latency)
        self._send_event(peer.last_arrival_time, peer.node, frame)
