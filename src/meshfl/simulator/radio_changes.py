"""Signed changes on radio, where each device is a node with its own chain and sessions.

The devices of a simulated node share one host, which applies a change once any of them has it.
"""

import math
from collections.abc import Callable, Iterable
from functools import partial
from heapq import heappop, heappush
from itertools import count

from pyroaring import BitMap

from meshfl.host.host import Host
from meshfl.node.change_chain import ChangeChain
from meshfl.node.changes import EnrollmentRange, RevocationSet, skip_verification
from meshfl.node.enrollment_store import EnrollmentStore, Holder
from meshfl.node.enrollments import EnrollmentBody
from meshfl.node.neighbor_contact import is_tree_neighbor
from meshfl.node.transport.enrollment_exchange import EnrollmentExchange
from meshfl.protocol import history
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES
from meshfl.simulator.changes import NodeChanges
from meshfl.simulator.connections import Connections
from meshfl.simulator.events import BootId, ChangePacket, PostChanges
from meshfl.simulator.medium import Medium
from meshfl.simulator.signing import get_node_number
from meshfl.simulator.store import MemoryStore


class DeviceBoot:
    __slots__ = ("boot_id", "deadline", "exchange", "peer_boot_ids", "silent_neighbors")

    def __init__(self, boot_id: BootId, exchange: EnrollmentExchange[int]) -> None:
        self.boot_id, self.exchange = boot_id, exchange
        # By neighbor, the boot that its session belongs to.
        self.peer_boot_ids: dict[int, BootId] = {}
        # Their sessions are older than the first change, so a real node has them already.
        self.silent_neighbors: set[int] = set()
        # The earliest scheduled call of `take_messages`.
        self.deadline = math.inf


class RadioChanges(NodeChanges):
    """Implements EnrollmentLog. A device has no state here until a change reaches its node."""

    def __init__(
        self, host: Host, store: MemoryStore, connections: Connections, medium: Medium, now: float
    ) -> None:
        super().__init__(host, store, connections, now)
        self._medium, medium.on_session = medium, self._announce_session
        self._disks: dict[int, EnrollmentStore] = {}
        self._boots: dict[int, DeviceBoot] = {}
        # Every device has the changes that were on the node's disk at its start.
        self._stored_count = len(self.signed_changes)
        # By enrolled device, the content of its node directory, which survives a blank disk.
        self._directories: dict[int, PostChanges] = {}
        self._running: set[int] = set()
        self._sequence_numbers = count()
        self._tasks: list[tuple[float, int, Callable[[], None]]] = []
        self._now = self._time = now

    def observe_event(self, devices: list[int], event: history.Event) -> None:
        if type(event) is history.Start:
            self._running.update(devices)
            self._schedule(self._now, partial(self._contact_neighbors, devices.copy()))
            for device in devices if event.epoch < 0 and self.signed_changes else ():
                directory = self._directories.get(device, PostChanges([]))
                self._disks[device] = self._build_disk(device, len(directory.signed_changes))
                for signed_body in directory.signed_bodies:
                    self._disks[device].add_body(signed_body)
        elif type(event) is history.Stop:
            self._running.difference_update(devices)
            for device in devices:
                self._boots.pop(device, None)
                self._medium.sessions.pop(device, None)

    def post_changes(self, post: PostChanges, now: float) -> None:
        device = min(self._running, default=None) if post.device is None else post.device
        if post.device is not None:
            self._directories[post.device] = post
        if device is not None and device in self._running:
            self._now = now
            self._extend_chain(device, post.signed_changes)
            exchange = self._get_boot(device).exchange
            for signed_body in post.signed_bodies:
                if post.device is None:
                    # A real device joins only after this post, so its body must be passed on.
                    exchange.store.add_posted_body(signed_body, BitMap())
                else:
                    exchange.store.add_body(signed_body)
            if post.device is not None:
                exchange.repeat_offers()
            self._schedule(now, partial(self._send_device_messages, device))

    def get_enrollments(self, device: int) -> EnrollmentStore:
        return self._get_boot(device).exchange.store

    def is_retired(self, holder: Holder) -> bool:
        return self._log.is_retired(holder)

    def add_enrollment(self, body: EnrollmentBody) -> None:
        """The hosts have had the device's links since its start."""

    def remove_enrollment(self, body: EnrollmentBody) -> None:
        """The host removes a revoked device's links."""

    def receive_packet(self, packet: ChangePacket, now: float) -> None:
        self._schedule(now, partial(self._handle_packet, packet))

    def send_messages(self, now: float, time: float) -> None:
        self._now, self._time, tasks = now, time, self._tasks
        while tasks and tasks[0][0] <= now:
            heappop(tasks)[2]()
        self.next_deadline = tasks[0][0] if tasks else math.inf

    def _schedule(self, deadline: float, task: Callable[[], None]) -> None:
        heappush(self._tasks, (deadline, next(self._sequence_numbers), task))
        self.next_deadline = min(self.next_deadline, deadline)

    def _contact_neighbors(self, devices: list[int]) -> None:
        """Each contacts the links that a signed change created, as in node.neighbor_contact."""
        initial_count = self._connections.initial_device_count
        for device in self._running.intersection(devices):
            neighbors = self._host.specs[device].neighbors
            if device < initial_count:
                neighbors = tuple(index for index in neighbors if index >= initial_count)
            for neighbor in neighbors:
                self._host.changes.require_link(device, neighbor, self._now)

    def _get_holder(self, device: int) -> Holder:
        return Holder(get_node_number(self._connections.placement, device), device)

    def _is_tree_peer(self, device: int, neighbor: int) -> bool:
        return is_tree_neighbor(self._host, device, (neighbor,))

    def _build_disk(self, device: int, change_count: int) -> EnrollmentStore:
        chain = ChangeChain(skip_verification)
        for signed_change in self.signed_changes[:change_count]:
            chain.add_change(signed_change)
        return EnrollmentStore(chain, self, self._get_holder(device), None)

    def _get_boot(self, device: int) -> DeviceBoot:
        if device not in self._boots:
            if device not in self._disks:
                self._disks[device] = self._build_disk(device, self._stored_count)
            boot_id = self._connections.boot_count, next(self._sequence_numbers)
            exchange = EnrollmentExchange(self._disks[device], MAX_DATAGRAM_BYTES, self._get_holder)
            exchange.is_tree_peer = partial(self._is_tree_peer, device)
            self._boots[device] = DeviceBoot(boot_id, exchange)
            if not exchange.chain.change_count:
                self._boots[device].silent_neighbors.update(self._medium.sessions[device])
            for neighbor in self._medium.sessions[device]:
                self._schedule(self._now, partial(self._send_packet, device, neighbor, b""))
        return self._boots[device]

    def _announce_session(self, device: int, neighbor: int) -> None:
        """An empty packet stands for the handshake. A cut can drop it, so it is repeated."""
        boot = self._boots.get(device)
        if self.signed_changes if boot is None else neighbor not in boot.peer_boot_ids:
            self._schedule(self._now, partial(self._send_packet, device, neighbor, b""))
        peer = boot.exchange.peers.get(neighbor) if boot else None
        if peer and peer.is_claim_deferred and self._is_tree_peer(device, neighbor):
            self._schedule(self._now, partial(self._send_device_messages, device))

    def _extend_chain(self, device: int, signed_changes: Iterable[bytes]) -> None:
        store = self.get_enrollments(device)
        chain = store.chain
        for signed_change in signed_changes:
            if change := chain.add_change(signed_change):
                if change.sequence == len(self.signed_changes):
                    self.add_changes([signed_change], self._now)
                # The devices of a node share one copy.
                chain.signed_changes.pop()
                chain.signed_changes.append(self.signed_changes[change.sequence])
                if isinstance(change, EnrollmentRange):
                    store.release_joined(self._host.newest_epoch.roster)
                elif isinstance(change, RevocationSet):
                    store.delete_obsolete(self._log.revoked_devices)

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
            if neighbor in boot.silent_neighbors:
                boot.silent_neighbors.remove(neighbor)
                boot.exchange.peers[neighbor].is_heard = False
            self._send_packet(device, neighbor, b"")
            if is_stale:
                self._medium.open_session(device, neighbor, self._now)
        elif packet.target_boot_id != boot.boot_id:
            self._send_packet(device, neighbor, b"")
        if packet.data and not is_stale and boot.peer_boot_ids[neighbor] == packet.source_boot_id:
            self._extend_chain(
                device, boot.exchange.receive_message(neighbor, packet.data, self._now)
            )
        self._send_device_messages(device)

    def _send_device_messages(self, device: int) -> None:
        # A device may have just learned of its own revocation.
        if (boot := self._boots.get(device)) is None or device not in self._running:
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
