"""A simulated machine: its event queue, its disk and the process that runs on it.

A node draws only from its own random generator and reads no other node's state, so it behaves the
same in any worker process.
"""

import math
from functools import partial
from heapq import heappop, heappush
from itertools import count
from random import Random

from msgspec.structs import replace

from meshfl.archive.layout import format_store
from meshfl.checker.capture import CaptureWriter
from meshfl.faults.actions import SetPaused, SnapshotDisk, StartNode, StopMode, StopNode
from meshfl.host.accuracy import draw_score
from meshfl.host.host import Host
from meshfl.host.packet_exchange import FieldLinkOptions
from meshfl.host.recorder import RecordCallback, Recorder
from meshfl.host.sealing import SEAL_TIMEOUT_SECONDS
from meshfl.node.changes import format_node_name
from meshfl.protocol import history
from meshfl.protocol.workload import Workload
from meshfl.simulator.channel import Channel
from meshfl.simulator.connections import Connections
from meshfl.simulator.disk import Disk
from meshfl.simulator.events import (
    Enroll,
    Envelope,
    Event,
    Frame,
    RadioCharges,
    Revoke,
    SetBlockedPeers,
    SwitchIncarnation,
    WriteDone,
)
from meshfl.simulator.outcome import NodeOutcome
from meshfl.simulator.plan import SimulationPlan
from meshfl.simulator.process import SimulatedProcess
from meshfl.simulator.store import MemoryStore

# On radio each device reports these at its own time. One entry per window, stamped up to one hop
# latency late, keeps the controller's serial work small.
GROUPED_EVENT_TYPES = (
    history.Persist,
    history.Vote,
    history.Commit,
    history.Serve,
    history.Train,
    history.SkipUpdate,
)


class SimulatedNode:
    """Appends its history to `entries`, and the events for other nodes to `outbox`.

    `plan` is that of its region.
    """

    def __init__(
        self,
        number: int,
        plan: SimulationPlan,
        entries: list[history.Entry],
        outbox: list[Envelope],
        capture: CaptureWriter | None,
    ) -> None:
        self.number, self.name = number, format_node_name(number)
        # The time of the next event or slice.
        self.next_time = math.inf
        self.disk = Disk()
        self.process: SimulatedProcess | None = None
        self._incarnation = 0
        # The disk and the process of the other incarnation.
        self._suspended: tuple[Disk, SimulatedProcess | None] = Disk(), None
        self._plan, self._entries, self._outbox, self._capture = plan, entries, outbox, capture
        self._recorder = Recorder(self._append_entry)
        self._time = 0.0
        self._events: list[Envelope] = []
        self._sequence_numbers = count()
        self._random = Random(f"{plan.options.seed}/{self.name}")
        self._specs = {spec.index: spec for spec in plan.placement.build_specs(number)}
        self._revoked_devices: list[int] = []
        self._data = plan.load_node_data({i: spec.device_id for i, spec in self._specs.items()})
        self._connections = Connections(
            number, plan.placement, plan.options.profile, self._random, self._send_event
        )
        qualities, seed = plan.link_qualities, plan.options.seed
        self._channel = Channel(plan.placement, qualities, seed) if qualities else None
        # When a shutdown that has begun ends at the latest.
        self._stop_time: float | None = None
        self._message_count = self._device_error_count = 0
        self._handshake_count = 0
        self._longest_queue_seconds = 0.0
        format_store(self.disk.store, self._specs, plan.first_epoch)

    def add_event(self, envelope: Envelope) -> None:
        heappush(self._events, envelope)
        if envelope[0] < self.next_time:
            assert envelope[0] >= self._time, "an event violates the lookahead"
            self.next_time = envelope[0]

    def run_until(self, end_time: float) -> None:
        """Process everything that happens before `end_time`."""
        events = self._events
        while True:
            process = self.process
            slice_time = process.get_slice_time() if process else math.inf
            if slice_time < self._time:
                slice_time = self._time
            is_event_next = events[0][0] <= slice_time if events else False
            time = events[0][0] if is_event_next else slice_time
            if time >= end_time:
                self.next_time = time
                self._recorder.flush_entries()
                return
            self._time = time
            if is_event_next:
                _, source, _, _, event = heappop(events)
                self._handle_event(source, event)
            elif (
                process
                and self._stop_time is not None
                and (not process.host.is_sealing or slice_time >= self._stop_time)
            ):
                self._stop_process("shutdown")
            elif process and (sync_time := process.run_slice(slice_time)) is not None:
                envelope = self._build_envelope(
                    sync_time, self.number, WriteDone(self._connections.boot_count)
                )
                heappush(events, envelope)

    def record_traffic(self, time: float) -> None:
        self._time = time
        if self.process:
            self.process.host.record_traffic()

    def finish_run(self, time: float) -> NodeOutcome:
        self._time = time
        self._stop_process("shutdown")
        images = self.disk.list_images()
        return NodeOutcome(
            images,
            self._longest_queue_seconds,
            self._message_count,
            self._device_error_count,
            self._handshake_count,
        )

    def _handle_event(self, source: int, event: Event) -> None:
        match event:
            case RadioCharges() | Frame():
                self._queue_input(source, event)
            case WriteDone():
                if self.process and event.boot_count == self._connections.boot_count:
                    self.process.sync_write()
                    self._queue_input(source, event)
            case StartNode():
                self._stop_process("shutdown")
                self._start_process(event)
            case StopNode(mode="shutdown") if self.process and not self.process.is_paused:
                self._stop_time = self._time + SEAL_TIMEOUT_SECONDS
                self.process.begin_shutdown()
            case StopNode():
                self._stop_process(event.mode)
            case SetPaused() if self.process:
                self.process.is_paused = event.is_paused
            case SnapshotDisk():
                self.disk.take_snapshot(event.snapshot_id)
            case SwitchIncarnation():
                self._switch_incarnation(event.is_copy)
            case SetBlockedPeers():
                self._connections.set_blocked_peers(event.peers, self._time)
            case Enroll():
                self._provision_device(event)
                self._queue_input(source, event)
            case Revoke():
                self._revoke_device(event.index)
                self._queue_input(source, event)
            case _:
                self._queue_input(source, event)

    def _queue_input(self, source: int, event: Event) -> None:
        if self.process:
            self.process.inputs.append((source, event))

    def _start_process(self, start: StartNode) -> None:
        self.disk.prepare_start(start, self._time)
        self._connections.boot_count += 1
        for peer in self._connections.peers.values():
            peer.connection_id = None
        self.process = SimulatedProcess(
            partial(self._create_host, self._random.getrandbits(64)),
            self._record_event,
            self._data,
            self.disk.store,
            self._connections,
            self._channel,
            self._plan.options,
            self._random,
            self._time,
        )

    def _switch_incarnation(self, is_copy: bool) -> None:
        if self.process:
            self.process.suspend()
        suspended = self.disk, self.process
        (self.disk, self.process), self._suspended = self._suspended, suspended
        if not is_copy:
            self._incarnation = 1 - self._incarnation
        elif self.process is None:
            self.disk.store = MemoryStore(suspended[0].store.take_snapshot())
        self._connections.boot_count += 1
        if self.process is None:
            self._start_process(StartNode(self.number))
        else:
            self.process.connect_radio_peers()

    def _create_host(
        self,
        seed: int,
        workload: Workload,
        field_links: FieldLinkOptions | None,
        record: RecordCallback,
    ) -> Host:
        host = Host(
            self._plan.settings,
            list(self._specs.values()),
            failure_domain=self._plan.placement.failure_domains[self.number],
            node_number=self.number,
            store=self.disk.store,
            workload=workload,
            seed=seed,
            hop_seconds=self._plan.options.profile.estimated_hop_seconds,
            field_links=field_links,
            border_links=self._plan.list_border_links(self.number),
            revoked_devices=self._revoked_devices,
            incarnations=dict.fromkeys(self._specs, 1) if self._incarnation else None,
            region=self._plan.region,
            record=record,
            capture=self._capture.write_message if self._capture else None,
        )
        host.health.accuracy_panel.get_default_score = draw_score
        return host

    def _stop_process(self, mode: StopMode) -> None:
        process, self.process, self._stop_time = self.process, None, None
        if process is None:
            return
        if mode == "shutdown":
            process.host.close()
            self._connections.close_connections(self._time)
        if mode != "power_loss" and self._random.random() < 0.5:
            # The write in flight had reached the kernel.
            process.sync_write()
        self._message_count += process.host.counters.messages_sent
        counters = process.host.counters
        self._device_error_count += counters.invalid_messages + counters.device_errors
        if process.medium:
            self._handshake_count += process.medium.handshake_count
            queue_seconds = process.medium.radios.longest_queue_seconds
            self._longest_queue_seconds = max(self._longest_queue_seconds, queue_seconds)

    def _provision_device(self, enrollment: Enroll) -> None:
        """Update what the next boot is told. A running process gets the event as an input."""
        spec = enrollment.spec
        if self._channel:
            self._channel.add_successor(spec.index, enrollment.source_index)
        for neighbor in (self._specs[index] for index in spec.neighbors if index in self._specs):
            neighbors = (*neighbor.neighbors, spec.index)
            self._specs[neighbor.index] = replace(neighbor, neighbors=neighbors)
        if enrollment.node == self.number:
            self._specs[spec.index] = spec
            self._data.transfer_readings(enrollment.source_index, spec.index)
        else:
            peer = self._connections.peers[enrollment.node]
            peer.devices = frozenset([*peer.devices, spec.index])

    def _revoke_device(self, index: int) -> None:
        self._revoked_devices.append(index)
        self._specs.pop(index, None)
        for spec in [spec for spec in self._specs.values() if index in spec.neighbors]:
            kept = tuple(neighbor for neighbor in spec.neighbors if neighbor != index)
            self._specs[spec.index] = replace(spec, neighbors=kept)

    def _record_event(self, devices: list[int], event: history.Event) -> None:
        if self._plan.options.profile.radio and isinstance(event, GROUPED_EVENT_TYPES):
            for device in devices:
                self._recorder.add_event(device, event)
        else:
            self._recorder.write_entry(devices, event)

    def _append_entry(self, devices: list[int], event: history.Event) -> None:
        self._entries.append(history.Entry(self._time, self.name, devices.copy(), event))

    def _build_envelope(self, time: float, target: int, event: Event) -> Envelope:
        return time, self.number, next(self._sequence_numbers), target, event

    def _send_event(self, time: float, target: int, event: Event) -> None:
        self._outbox.append(self._build_envelope(time, target, event))
