"""One boot of a simulated node: a host, its clock, its link model and its processor time."""

import math
from collections import deque
from collections.abc import Callable, Sequence
from functools import lru_cache
from random import Random

from meshfl.errors import StorageError
from meshfl.faults.actions import NodeConditions, SetConditions, SetDeviceRunning
from meshfl.faults.churn import Churn
from meshfl.faults.clock import SkewedClock
from meshfl.faults.links import FaultyLinks
from meshfl.host.host import Host
from meshfl.host.packet_exchange import FieldLinkOptions
from meshfl.host.recorder import RecordCallback
from meshfl.inspection.wire.messages import QueryResult
from meshfl.protocol import history
from meshfl.protocol.frames import decode_message, deflate_message
from meshfl.protocol.records import Epoch
from meshfl.protocol.store import WriteBatch
from meshfl.protocol.workload import Workload
from meshfl.simulator.changes import StreamChanges
from meshfl.simulator.channel import Channel
from meshfl.simulator.connections import Connections, Peer
from meshfl.simulator.costs import SLICE_SECONDS, KernelCost, MeteredWorkload
from meshfl.simulator.events import (
    CONTROLLER,
    ChangePacket,
    Connect,
    Disconnect,
    Enroll,
    Event,
    Frame,
    PostChanges,
    RadioCharges,
    Revoke,
    StartQuery,
    WriteDone,
)
from meshfl.simulator.medium import Medium
from meshfl.simulator.node_data import NodeData
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.radio_changes import RadioChanges
from meshfl.simulator.store import MemoryStore
from meshfl.simulator.weather import PostWeather

# Monotonic clocks have no common origin, neither between nodes nor between boots.
MAX_CLOCK_OFFSET_SECONDS = 10_000.0
# Exceeds the rounding error of a clock conversion, so that a host never wakes before its deadline.
TIMER_SLACK_SECONDS = 1e-6
# Datagrams reach any boot of a node, as if on one connection that never closes.
RADIO_CONNECTION_ID = 0
# Exceeds the number of distinct messages that a worker handles between two copies of a request.
CACHED_MESSAGE_COUNT = 1024

_deflate_cached = lru_cache(CACHED_MESSAGE_COUNT)(deflate_message)
_decode_cached = lru_cache(CACHED_MESSAGE_COUNT)(decode_message)


class SimulatedProcess:
    """Arguments named `time` are virtual time. `now` is the host's own clock."""

    def __init__(
        self,
        create_host: Callable[[Workload, FieldLinkOptions | None, RecordCallback], Host],
        record_event: RecordCallback,
        data: NodeData,
        store: MemoryStore,
        connections: Connections,
        channel: Channel | None,
        options: SimulationOptions,
        random: Random,
        time: float,
    ) -> None:
        self.is_paused = False
        # (source node, event) pairs that wait for the next slice.
        self.inputs: deque[tuple[int, Event]] = deque()
        # By the device that sent them.
        self.query_results: dict[int, list[QueryResult]] = {}
        self._data, self._store, self._connections = data, store, connections
        self._profile = profile = options.profile
        self._random, self._channel = random, channel
        self._clock = SkewedClock(random.random() * MAX_CLOCK_OFFSET_SECONDS)
        self._base_churn_per_hour = options.churn_per_hour
        self._idle_time = time
        # On the host's clock. A slice before this runs the devices only if they receive something.
        self._device_deadline = -math.inf
        self._revealed_epoch: Epoch | None = None
        self._message_count = 0
        self._write_delay_seconds = 0.0
        self._write_batch: WriteBatch | None = None
        self._has_write_succeeded = False
        self.medium: Medium | None = None
        field_links = None
        if profile.radio:
            self.medium = Medium(
                profile.radio, profile.hop_seconds, random.getrandbits(64), channel
            )
            field_links = FieldLinkOptions(
                profile.radio.header_bytes,
                open_session=self.medium.open_session,
                use_session=self.medium.use_session,
                deflate_message=_deflate_cached,
                decode_message=_decode_cached,
            )
        self._record_event = record_event
        workload = MeteredWorkload(data.workload, self._charge_devices)
        self.host = create_host(workload, field_links, self._observe_event)
        self._now = self._clock.get_local_time(time)
        if self.medium:
            self.medium.host, self.host.link_model = self.host, self.medium
        self.connect_radio_peers()
        self._changes: RadioChanges | StreamChanges = (
            RadioChanges(self.host, store, connections, self.medium, self._now)
            if self.medium
            else StreamChanges(self.host, store, connections, self._now)
        )
        self.host.start(self._now)
        self._churn = Churn(
            self.host,
            options.churn_per_hour,
            random.getrandbits(64),
            self._now,
            follows_rounds=not profile.radio,
        )
        self._wake_time = time

    def get_slice_time(self) -> float:
        """Return when the next slice runs. Inputs must be consumed before time passes."""
        if self.is_paused:
            return math.inf
        return self._idle_time if self.inputs else self._wake_time

    def run_slice(self, time: float) -> float | None:
        """Run the host once. If it starts a write, return when that becomes durable."""
        host, changes = self.host, self._changes
        if (now := self._clock.get_local_time(time)) < self._now:
            now = self._now
        self._now, self._idle_time = now, time + SLICE_SECONDS
        if self._channel:
            self._channel.time = time
        while self.inputs:
            source, event = self.inputs.popleft()
            self._apply_input(source, event, time)
        # On radio, over half of the slices only send or receive an acknowledgment or a probe.
        is_link_slice = now < self._device_deadline and host.advance_links(now)
        if not is_link_slice:
            self._churn.advance(now)
            host.advance(now)
            self._churn.advance(now)
        is_link_slice = is_link_slice and now < changes.next_deadline
        changes.send_messages(now, self._idle_time)
        self._send_frames()
        if is_link_slice and not host.has_queued_messages:
            self._set_wake_time(self._device_deadline)
            return None
        if has_new_epoch := host.newest_epoch is not self._revealed_epoch:
            self._revealed_epoch = host.newest_epoch
            self._data.reveal_readings(host.newest_epoch)
        batch = host.take_write_batch()
        deadline = -math.inf if host.has_work else self._get_device_deadline()
        # The host looks for changed readings in the next slice.
        self._device_deadline = deadline if self.medium and not has_new_epoch else -math.inf
        self._set_wake_time(deadline)
        if batch is None:
            return None
        self._write_batch = batch
        fsync_seconds = self._profile.fsync_seconds * (0.5 + self._random.random())
        return self._idle_time + fsync_seconds + self._write_delay_seconds

    def begin_shutdown(self) -> None:
        self.host.begin_shutdown(self._now)
        self._wake_time, self._device_deadline = self._idle_time, -math.inf

    def connect_radio_peers(self) -> None:
        """Call at the start and after `suspend`. Only stream links get Connect events."""
        if self.medium:
            for peer in self._connections.peers.values():
                self._set_connection(peer, RADIO_CONNECTION_ID)

    def suspend(self) -> None:
        """Close the connections and finish the write in flight, whose events would be lost."""
        self.inputs = deque(pair for pair in self.inputs if type(pair[1]) is WriteDone)
        for peer in self._connections.peers.values():
            self._set_connection(peer, None)
        if self._write_batch is not None:
            self.sync_write()
            self.inputs.append((CONTROLLER, WriteDone(self._connections.boot_count)))

    def sync_write(self) -> None:
        """Make the write in flight durable. The host learns of it from a WriteDone input."""
        batch, self._write_batch = self._write_batch, None
        try:
            self._store.write_batch(batch or {})
            self._has_write_succeeded = True
        except StorageError:
            self._has_write_succeeded = False

    def _observe_event(self, devices: list[int], event: history.Event) -> None:
        if type(self._changes) is RadioChanges:
            self._changes.observe_event(devices, event)
        self._record_event(devices, event)

    def _send_frames(self) -> None:
        if self.medium is None:
            previous_count = self._message_count
            self._message_count = self.host.counters.messages_sent
            seconds = (self._message_count - previous_count) * self._profile.message_seconds
            self._idle_time += seconds * self._profile.processor_slowdown
        elif charges := self.medium.radios.remote_charges:
            self._connections.send_charges(charges, self._idle_time)
            charges.clear()
        for peer_name, frame in self.host.take_frames():
            self._connections.send_frame(peer_name, frame, self._idle_time)

    def _get_device_deadline(self) -> float:
        deadline, churn_deadline = self.host.get_device_deadline(), self._churn.next_deadline
        if churn_deadline is not None and churn_deadline < deadline:
            deadline = churn_deadline
        return deadline if deadline < self._changes.next_deadline else self._changes.next_deadline

    def _set_wake_time(self, device_deadline: float) -> None:
        link_deadline = self.host.get_link_deadline()
        deadline = link_deadline if link_deadline < device_deadline else device_deadline
        time = self._clock.get_reference_time(deadline) + TIMER_SLACK_SECONDS
        self._wake_time = time if time > self._idle_time else self._idle_time

    def _charge_devices(self, devices: Sequence[int], cost: KernelCost) -> None:
        slowdown = self._profile.processor_slowdown
        if self.medium is None:
            self._idle_time += slowdown * (cost.call_seconds + cost.device_seconds * len(devices))
        else:
            seconds = slowdown * (cost.call_seconds + cost.device_seconds)
            self.medium.radios.charge_computation(devices, seconds, self._now)

    def _apply_input(self, source: int, event: Event, time: float) -> None:
        if type(event) is RadioCharges and self.medium:
            self.medium.apply_charges(event.charges, self._now - self._profile.hop_seconds)
        elif type(event) is Frame:
            self._receive_frame(source, event)
        else:
            self._device_deadline = -math.inf
            self._apply_event(event, time)

    def _receive_frame(self, source: int, frame: Frame) -> None:
        peer = self._connections.peers[source]
        if frame.connection_id == peer.connection_id:
            if type(self._changes) is StreamChanges and not peer.is_foreign:
                self._changes.receive_frame(source, frame, self._now)
            if frame.target_boot_count is None:
                self.host.receive_frame(peer.name, frame.data, self._now)

    def _apply_event(self, event: Event, time: float) -> None:
        peers = self._connections.peers
        match event:
            case PostChanges():
                self._changes.post_changes(event, self._now)
            case ChangePacket() if type(self._changes) is RadioChanges:
                self._changes.receive_packet(event, self._now)
            case WriteDone():
                self.host.complete_write(self._has_write_succeeded, self._now)
            case Connect():
                self._set_connection(peers[event.peer], event.connection_id)
            case Disconnect() if event.connection_id == peers[event.peer].connection_id:
                self._set_connection(peers[event.peer], None)
            case SetConditions():
                self._set_conditions(event.conditions, time)
            case SetDeviceRunning() if event.device in self.host.specs:
                self._set_device_running(event)
            case StartQuery() if self.host.get_device(event.index):
                on_result = self.query_results[event.index].append
                self.host.start_query(event.index, event.query, on_result, self._now)
            case PostWeather():
                event.apply_to_host(self.host, self._now)
            case Enroll():
                self._enroll_device(event)
            case Revoke():
                self.host.changes.remove_device(event.index, self._now)
                self._changes.request_roster_update(self._now)

    def _set_connection(self, peer: Peer, connection_id: int | None) -> None:
        if peer.connection_id is not None and not peer.is_foreign:
            self.host.disconnect_peer(peer.name, self._now)
        peer.connection_id, self._device_deadline = connection_id, -math.inf
        if connection_id is not None and not peer.is_foreign:
            self.host.connect_peer(peer.name, peer.devices, self._now)

    def _set_conditions(self, conditions: NodeConditions, time: float) -> None:
        self._store.is_full = conditions.is_disk_full
        self._write_delay_seconds = conditions.write_delay_seconds
        self._clock.set_skew(conditions, time)
        self._churn.wipe_share = conditions.churn_wipe_share
        self._churn.set_rate(self._base_churn_per_hour + conditions.churn_per_hour, self._now)
        self.host.link_model = self.medium
        if conditions.links.is_faulty:
            get_base_delays = self.medium.get_delays if self.medium else None
            seed = self._random.getrandbits(64)
            self.host.link_model = FaultyLinks(conditions.links, seed, get_base_delays)

    def _set_device_running(self, action: SetDeviceRunning) -> None:
        is_running = self.host.get_status(action.device) is not None
        if action.is_running and not is_running:
            self.host.start_device(action.device, self._now, wipe=action.wipe)
        elif is_running and not action.is_running:
            self.host.stop_device(action.device, self._now)

    def _enroll_device(self, enrollment: Enroll) -> None:
        host, spec = self.host, enrollment.spec
        peer = self._connections.peers.get(enrollment.node)
        if peer is None:
            host.changes.add_device(spec, self._now)
            return
        for neighbor in spec.neighbors:
            if neighbor in host.specs:
                host.changes.add_link(neighbor, spec.index, self._now)
        if peer.connection_id is not None:
            host.connect_peer(peer.name, peer.devices, self._now)
