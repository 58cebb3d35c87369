"""Link state and message routing. A message crosses only a provisioned link that is up.

A link between two nodes comes up when each host has the other's LinkUp for it, and goes down with
a LinkDown or with the connection. Link events share the message queue, which keeps them in order.
"""

import heapq
from collections import deque
from collections.abc import Callable, Container, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from msgspec.structs import replace

from meshfl.errors import ProtocolError
from meshfl.protocol.frames import Envelope, decode_frame, encode_frames
from meshfl.protocol.messages import LinkDown, LinkUp, Message
from meshfl.protocol.settings import DeviceSpec

# The source and target indexes around each message in a frame, counted as traffic.
ENVELOPE_BYTES = 11

# For each neighbor whose link is up, the queue that leads to it.
Routes = dict[int, deque[Envelope]]
CaptureCallback = Callable[[int, int, bytes], None]


class LinkModel(Protocol):
    def get_delays(
        self, source: int, target: int, size_bytes: int, is_remote: bool, now: float
    ) -> Sequence[float]:
        """Return how long the sending host holds each copy of a message; none drops it."""


@dataclass
class _Peer:
    devices: Container[int]
    outbox: deque[Envelope] = field(default_factory=deque)


class Router:
    def __init__(self, specs: Iterable[DeviceSpec], capture: CaptureCallback | None) -> None:
        self.specs = {spec.index: spec for spec in specs}
        self.capture = capture
        self.link_model: LinkModel | None = None
        self.inbox: deque[Envelope] = deque()
        # Has an entry for each running device.
        self._routes: dict[int, Routes] = {}
        self._peers: dict[str, _Peer] = {}
        self._removed: set[int] = set()
        self._delayed: list[tuple[float, int, Routes, Envelope]] = []
        self._delayed_count = 0
        # For each device of another node, its neighbors here.
        self._boundary: dict[int, list[int]] = {}
        for spec in self.specs.values():
            for neighbor in spec.neighbors:
                if neighbor not in self.specs:
                    self._boundary.setdefault(neighbor, []).append(spec.index)

    def start_devices(self, indexes: Iterable[int]) -> dict[int, Routes]:
        """Bring up links. Return each device's routes, which hold its local links already."""
        started: dict[int, Routes] = {index: {} for index in indexes}
        self._routes |= started
        inbox = self.inbox
        for index, routes in started.items():
            for neighbor in self.specs[index].neighbors:
                if neighbor in started:
                    routes[neighbor] = inbox
                elif neighbor in self._routes:
                    routes[neighbor] = inbox
                    self._raise_link(neighbor, index, inbox)
                else:
                    self._notify_remote(index, neighbor, LinkUp())
        return started

    def stop_device(self, index: int) -> None:
        self._routes.pop(index).clear()
        for neighbor in self.specs[index].neighbors:
            self._drop_link(neighbor, index)
            self._notify_remote(index, neighbor, LinkDown())

    def add_device(self, spec: DeviceSpec) -> None:
        self.specs[spec.index] = replace(spec, neighbors=())
        self._boundary.pop(spec.index, None)
        for neighbor in spec.neighbors:
            self.add_link(spec.index, neighbor)
            if neighbor in self.specs:
                self.add_link(neighbor, spec.index)

    def add_link(self, local: int, neighbor: int) -> None:
        self._removed -= {local, neighbor}
        spec = self.specs[local]
        if neighbor not in spec.neighbors:
            self.specs[local] = replace(spec, neighbors=(*spec.neighbors, neighbor))
        if neighbor not in self.specs and local not in self._boundary.setdefault(neighbor, []):
            self._boundary[neighbor].append(local)
            if local in self._routes:
                self._notify_remote(local, neighbor, LinkUp())

    def remove_device(self, index: int) -> None:
        """Forget a stopped local device, or ignore a remote one from now on."""
        self._removed.add(index)
        self.specs.pop(index, None)
        for local in self._boundary.pop(index, ()):
            self._drop_link(local, index)

    def connect_peer(self, name: str, devices: Container[int]) -> None:
        peer = self._peers.setdefault(name, _Peer(devices))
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

    def disconnect_peer(self, name: str) -> None:
        self.connect_peer(name, ())
        del self._peers[name]

    def receive_frame(self, name: str, frame: bytes) -> None:
        peer = self._peers.get(name)
        if peer is None:
            raise ProtocolError(f"peer {name} is not connected")
        for envelope in decode_frame(frame):
            source, target, message = envelope
            if source in self._removed:
                continue
            if source not in peer.devices or source in self.specs:
                raise ProtocolError(f"peer {name} may not speak for device index {source}")
            routes = self._routes.get(target)
            if routes is None:
                continue
            if type(message) is LinkUp:
                if source not in routes and target in self._boundary.get(source, ()):
                    peer.outbox.append((target, source, message))
                    self._raise_link(target, source, peer.outbox)
            elif routes.get(source) is peer.outbox:
                if type(message) is LinkDown:
                    del routes[source]
                self.inbox.append(envelope)

    def take_frames(self) -> list[tuple[str, bytes]]:
        frames = []
        for name, peer in self._peers.items():
            if peer.outbox:
                frames += [(name, frame) for frame in encode_frames(list(peer.outbox))]
                peer.outbox.clear()
        return frames

    def send_observed(self, routes: Routes, envelope: Envelope, encoded: bytes, now: float) -> None:
        """Send over a link that is up, through the capture callback and the link model."""
        source, target, _ = envelope
        queue = routes[target]
        if self.capture is not None:
            self.capture(source, target, encoded)
        if self.link_model is None:
            queue.append(envelope)
            return
        size_bytes = len(encoded) + ENVELOPE_BYTES
        is_remote = queue is not self.inbox
        for delay in self.link_model.get_delays(source, target, size_bytes, is_remote, now):
            self._delayed_count += 1
            heapq.heappush(self._delayed, (now + delay, self._delayed_count, routes, envelope))

    def release_delayed(self, now: float) -> None:
        delayed = self._delayed
        while delayed and delayed[0][0] <= now:
            _, _, routes, envelope = heapq.heappop(delayed)
            queue = routes.get(envelope[1])
            if queue is not None:
                queue.append(envelope)

    def get_release_time(self) -> float | None:
        return self._delayed[0][0] if self._delayed else None

    def _raise_link(self, local: int, neighbor: int, queue: deque[Envelope]) -> None:
        self._routes[local][neighbor] = queue
        self.inbox.append((neighbor, local, LinkUp()))

    def _drop_link(self, local: int, neighbor: int) -> None:
        if self._routes.get(local, {}).pop(neighbor, None) is not None:
            self.inbox.append((neighbor, local, LinkDown()))

    def _notify_remote(self, local: int, neighbor: int, message: Message) -> None:
        if neighbor in self._boundary:
            for peer in self._peers.values():
                if neighbor in peer.devices:
                    peer.outbox.append((local, neighbor, message))
