"""Signed changes on radio, where each device is a node with its own chain and sessions.

The devices of a simulated node share one host, which applies a change once any of them has it.
"""

import math
from collections.abc import Callable, Iterable
from functools import partial
from heapq import heappop, heappush
from itertools import count

from meshfl.host.host import Host
from meshfl.node.change_chain import ChangeChain
from meshfl.node.changes import skip_verification
from meshfl.node.transport.change_exchange import ChangeExchange
from meshfl.protocol import history
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES
from meshfl.simulator.changes import NodeChanges
from meshfl.simulator.connections import Connections
from meshfl.simulator.events import BootId, ChangePacket, PostChanges
from meshfl.simulator.medium import Medium
from meshfl.simulator.store import MemoryStore


class DeviceBoot:
    __slots__ = ("boot_id", "deadline", "exchange", "peer_boot_ids")

    def __init__(self, boot_id: BootId, chain: ChangeChain) -> None:
        self.boot_id = boot_id
        self.exchange: ChangeExchange[int] = ChangeExchange(chain, MAX_DATAGRAM_BYTES)
        # By neighbor, the boot that its session belongs to.
        self.peer_boot_ids: dict[int, BootId] = {}
        # The earliest scheduled call of `take_messages`.
        self.deadline = math.inf


class RadioChanges(NodeChanges):
    """A device has no state here until a change reaches its node."""

    def __init__(
        self, host: Host, store: MemoryStore, connections: Connections, medium: Medium, now: float
    ) -> None:
        super().__init__(host, store, connections, now)
        self._medium, medium.on_session = medium, self._announce_session
        self._chains: dict[int, ChangeChain] = {}
        self._boots: dict[int, DeviceBoot] = {}
        # Every device has the changes that were on the node's disk at its start.
        self._stored_count = len(self.signed_changes)
        # By enrolled device, the changes in its node directory, which survive a blank disk.
        self._provisioned_counts: dict[int, int] = {}
        self._running: set[int] = set()
        self._sequence_numbers = count()
        self._tasks: list[tuple[float, int, Callable[[], None]]] = []
        self._now = self._time = now

    def observe_event(self, devices: list[int], event: history.Event) -> None:
        if type(event) is history.Start:
            self._running.update(devices)
            self._schedule(self._now, partial(self._contact_neighbors, devices.copy()))
            for device in devices if event.epoch < 0 and self.signed_changes else ():
                self._chains[device] = self._build_chain(self._provisioned_counts.get(device, 0))
        elif type(event) is history.Stop:
            self._running.difference_update(devices)
            for device in devices:
                self._boots.pop(device, None)
                self._medium.sessions.pop(device, None)

    def post_changes(self, post: PostChanges, now: float) -> None:
        device = min(self._running, default=None) if post.device is None else post.device
        if post.device is not None:
            self._provisioned_counts[post.device] = len(post.signed_changes)
        if device is not None and device in self._running:
            self._now = now
            self._extend_chain(device, post.signed_changes)
            self._schedule(now, partial(self._send_device_messages, device))

    def receive_packet(self, packet: ChangePacket, now: float) -> None:
        self._schedule(now, partial(self._handle_packet, packet))

    def send_messages(self, now: float, time: float) -> None:
        self._now, self._time, tasks = now, time, self._tasks
        while tasks and tasks[0][0] <= now:
            heappop(tasks)[2]()
        self.next_deadline = tasks[0][0] if tasks else math.inf

    def _schedule(self, deadline: float, task: Callable[[], None]) -> None:
        heappush(self._tasks, (deadline, next(self._sequence_numbers), task))

    def _contact_neighbors(self, devices: list[int]) -> None:
        """Each contacts the links that a signed change created, as in node.neighbor_contact."""
        initial_count = self._connections.initial_device_count
        for device in self._running.intersection(devices):
            neighbors = self._host.specs[device].neighbors
            if device < initial_count:
                neighbors = tuple(index for index in neighbors if index >= initial_count)
            for neighbor in neighbors:
                self._host.require_link(device, neighbor, self._now)

    def _build_chain(self, change_count: int) -> ChangeChain:
        chain = ChangeChain(skip_verification)
        for signed_change in self.signed_changes[:change_count]:
            chain.add_change(signed_change)
        return chain

    def _get_boot(self, device: int) -> DeviceBoot:
        if device not in self._boots:
            if device not in self._chains:
                self._chains[device] = self._build_chain(self._stored_count)
            boot_id = self._connections.boot_count, next(self._sequence_numbers)
            self._boots[device] = DeviceBoot(boot_id, self._chains[device])
            for neighbor in self._medium.sessions[device]:
                self._schedule(self._now, partial(self._send_packet, device, neighbor, b""))
        return self._boots[device]

    def _announce_session(self, device: int, neighbor: int) -> None:
        """An empty packet stands for the handshake. A cut can drop it, so it is repeated."""
        boot = self._boots.get(device)
        if self.signed_changes if boot is None else neighbor not in boot.peer_boot_ids:
            self._schedule(self._now, partial(self._send_packet, device, neighbor, b""))

    def _extend_chain(self, device: int, signed_changes: Iterable[bytes]) -> None:
        chain = self._get_boot(device).exchange.chain
        for signed_change in signed_changes:
            if change := chain.add_change(signed_change):
                if change.sequence == len(self.signed_changes):
                    self.add_changes([signed_change], self._now)
                # The devices of a node share one copy.
                chain.signed_changes.pop()
                chain.signed_changes.append(self.signed_changes[change.sequence])

    def _handle_packet(self, packet: ChangePacket) -> None:
        device, neighbor = packet.target, packet.source
        if device not in self._running or neighbor not in self._host.specs[device].neighbors:
            return
        boot = self._get_boot(device)
        is_stale = packet.data and packet.target_boot_id != boot.boot_id
        if boot.peer_boot_ids.get(neighbor, (0, 0)) < packet.source_boot_id:
            boot.peer_boot_ids[neighbor] = packet.source_boot_id
            boot.exchange.remove_peer(neighbor)
            boot.exchange.add_peer(neighbor)
            self._send_packet(device, neighbor, b"")
            if is_stale:
                self._medium.open_session(device, neighbor, self._now)
        elif packet.target_boot_id != boot.boot_id:
            self._send_packet(device, neighbor, b"")
        if packet.data and not is_stale and boot.peer_boot_ids[neighbor] == packet.source_boot_id:
            self._extend_chain(device, boot.exchange.receive_message(neighbor, packet.data))
        self._send_device_messages(device)

    def _send_device_messages(self, device: int) -> None:
        if (boot := self._boots.get(device)) is None:
            return
        exchange = boot.exchange
        for revoked in exchange.peers.keys() - self._host.specs[device].neighbors:
            exchange.remove_peer(revoked)
        for neighbor, message in exchange.take_messages(self._now):
            self._send_packet(device, neighbor, message)
        if boot.deadline <= self._now:
            boot.deadline = math.inf
        if (deadline := exchange.next_deadline) < boot.deadline:
            boot.deadline = deadline
            self._schedule(deadline, partial(self._send_device_messages, device))

    def _send_packet(self, device: int, neighbor: int, data: bytes) -> None:
        host, connections = self._host, self._connections
        if device not in self._running:
            return
        boot, is_remote = self._get_boot(device), neighbor not in host.specs
        packet = ChangePacket(
            device, neighbor, boot.boot_id, boot.peer_boot_ids.get(neighbor), data
        )
        delays: Iterable[float] = (0.0,)
        if data and host.link_model:
            host.add_wire_bytes(device, self._medium.radios.count_wire_bytes(len(data)))
            delays = host.link_model.get_delays(device, neighbor, len(data), is_remote, self._now)
        for delay in delays:
            if is_remote:
                connections.send_change_packet(packet, self._time + delay)
            else:
                self.receive_packet(packet, self._now + delay)
