"""Turns a fault schedule into actions for a driver. It performs no I/O and reads no clock.

Each fault runs as a generator that yields what it waits for. Faults may overlap: the state of each
node is derived from all active faults, and an action is issued whenever that state changes.
"""

import math
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import combinations, count, product
from random import Random

from msgspec.structs import replace

from meshfl.admin.placement import Placement
from meshfl.faults import actions, schedule
from meshfl.faults.actions import Action, NodeConditions, StopMode
from meshfl.faults.churn import DepartureProcess
from meshfl.faults.links import LinkConditions
from meshfl.faults.schedule import Fault, FaultSchedule
from meshfl.faults.targets import FleetTracker
from meshfl.protocol.history import Entry

# A crash of more devices gets one annotation for all of them.
MAX_ANNOTATION_COUNT = 10
STOP_MODES: dict[type, StopMode] = {
    schedule.Crash: "crash",
    schedule.PowerLoss: "power_loss",
    schedule.Blackout: "power_loss",
    schedule.RollingRestart: "shutdown",
}


@dataclass(frozen=True)
class Wait:
    """Ends at `deadline`, or earlier once `condition` holds."""

    deadline: float = math.inf
    condition: Callable[[], bool] | None = None
    # For one step of a repeating fault, the end of the whole fault.
    fault_end: "Wait | None" = None

    def limit_to(self, deadline: float) -> "Wait":
        return Wait(min(deadline, self.deadline), self.condition, self)

    def is_over(self, now: float) -> bool:
        return now >= self.deadline or (self.condition is not None and self.condition())


Task = Generator[Wait, None, None]


@dataclass
class NodeState:
    """The active faults of a node, and the state that the driver was last told to establish."""

    next_start: actions.StartNode
    faults: list[Fault] = field(default_factory=list)
    is_running: bool = True
    is_paused: bool = False
    conditions: NodeConditions = field(default_factory=NodeConditions)
    clock_jump_seconds: float = 0.0
    # By device, the number of active device crashes that have stopped it.
    device_crash_counts: Counter[int] = field(default_factory=Counter)
    # The stopped devices that will return with a blank disk.
    wiped_devices: set[int] = field(default_factory=set)


class FaultInjector:
    """Pass every history entry to `observe_entry`, then call `take_actions`.

    Also call `take_actions` at `next_deadline`. Times are seconds since the first node started.
    """

    def __init__(
        self, fault_schedule: FaultSchedule, placements: Sequence[Placement], seed: int
    ) -> None:
        """`placements` are those of the regions."""
        self._random = Random(seed)
        self._tracker = FleetTracker(placements, self._random)
        fault_schedule.check_targets(self._tracker.node_count, self._tracker.device_count)
        # The start time of each fault that has started.
        self.started_faults: list[tuple[float, Fault]] = []
        # When the last active fault ended; infinite while one is active.
        self.fault_free_since = 0.0
        self._nodes = [NodeState(actions.StartNode(n)) for n in range(self._tracker.node_count)]
        self._cut_counts: Counter[tuple[int, int]] = Counter()
        self._replaced_sites: set[int] = set()
        self._active_fault_count = self._damaging_fault_count = 0
        self._actions: list[Action] = []
        self._now = 0.0
        self._tasks: dict[Task, Wait] = {}
        self._positions = count()
        self._add_tasks(fault_schedule.faults)

    def add_faults(self, faults: Iterable[Fault], enrolled_devices: list[int]) -> None:
        """Start another fault phase, whose `after_recovery` also waits for `enrolled_devices`."""
        self.fault_free_since = math.inf
        self._tracker.expect_recovery(enrolled_devices)
        self._add_tasks(faults)

    def _add_tasks(self, faults: Iterable[Fault]) -> None:
        for fault, position in zip(faults, self._positions, strict=False):
            if isinstance(fault, schedule.Outage) and fault.disk in schedule.SNAPSHOT_DISKS:
                self._tasks[self._take_snapshots(fault.snapshot_round, position)] = Wait(0.0)
            self._tasks[self._run_fault(fault, position)] = Wait(fault.at_seconds)

    @property
    def next_deadline(self) -> float:
        """Infinite if no fault waits for a time."""
        return min([wait.deadline for wait in self._tasks.values()], default=math.inf)

    @property
    def is_finished(self) -> bool:
        return not self._tasks

    @property
    def has_timed_faults(self) -> bool:
        """Whether a fault will start or end without any further progress of the fleet."""
        waits = self._tasks.values()
        return any((wait.fault_end or wait).deadline < math.inf for wait in waits)

    def observe_entry(self, entry: Entry) -> None:
        if self._tasks:
            self._tracker.observe_entry(entry)

    def take_actions(self, now: float) -> list[Action]:
        """Return the actions that are due, to be performed in order."""
        self._now = now
        for task, wait in list(self._tasks.items()):
            try:
                while wait.is_over(now):
                    wait = self._tasks[task] = next(task)
            except StopIteration:
                del self._tasks[task]
        due_actions, self._actions = self._actions, []
        return due_actions

    def end_faults(self, now: float | None = None) -> None:
        """Cancel pending faults and end active ones. `take_actions` returns the repairs."""
        self._now = now or self._now
        for task in self._tasks:
            task.close()
        self._tasks.clear()

    def _take_snapshots(self, snapshot_round: int, snapshot_id: int) -> Task:
        for round_number in sorted({0, snapshot_round}):
            yield self._wait_for_round(round_number)
            self._actions += [actions.SnapshotDisk(n, snapshot_id) for n in range(len(self._nodes))]

    def _wait_for_round(self, round_number: int, deadline: float = math.inf) -> Wait:
        return Wait(deadline, lambda: self._tracker.round >= round_number)

    def _wait_for_recovery(self) -> Wait:
        return Wait(condition=lambda: not self._damaging_fault_count and self._tracker.is_recovered)

    def _wait_for_end(self, fault: Fault) -> Wait:
        seconds = math.inf if fault.duration_seconds is None else fault.duration_seconds
        if fault.duration_rounds is None:
            return Wait(self._now + seconds)
        return self._wait_for_round(
            self._tracker.round + fault.duration_rounds, self._now + seconds
        )

    def _wait_for_start(self, fault: Fault) -> Task:
        yield self._wait_for_round(fault.at_round)
        if fault.after_recovery:
            yield self._wait_for_recovery()
        if (phase := fault.at_phase) is not None:
            previous_count = self._tracker.phase_counts[phase]
            yield Wait(condition=lambda: self._tracker.phase_counts[phase] > previous_count)
        yield Wait(self._now + fault.delay_seconds)
        if fault.after_recovery:
            # Another fault may have replaced a disk during the previous two waits.
            yield self._wait_for_recovery()

    def _run_fault(self, fault: Fault, position: int) -> Task:
        yield from self._wait_for_start(fault)
        self.started_faults.append((self._now, fault))
        self._active_fault_count += 1
        self.fault_free_since = math.inf
        try:
            yield from self._run_active_fault(fault, position)
        finally:
            self._active_fault_count -= 1
            if not self._active_fault_count:
                self.fault_free_since = self._now

    def _run_active_fault(self, fault: Fault, position: int) -> Task:
        if isinstance(fault, schedule.DeviceCrash):
            yield from self._run_device_crash(fault)
        elif isinstance(fault, schedule.Partition):
            yield from self._run_partition(fault)
        elif isinstance(fault, schedule.DeviceChurn) and fault.permanent:
            yield from self._run_permanent_churn(fault)
        elif isinstance(fault, schedule.RollingRestart):
            yield from self._run_rolling_restart(fault, position)
        else:
            [nodes] = self._tracker.resolve_nodes(schedule.get_target_groups(fault))
            with self._apply_fault(fault, nodes, position):
                yield self._wait_for_end(fault)

    def _run_device_crash(self, fault: schedule.DeviceCrash) -> Task:
        tracker, end = self._tracker, self._wait_for_end(fault)
        devices = tracker.resolve_devices(fault.targets)
        if fault.fraction < 1:
            devices = self._random.sample(devices, round(fault.fraction * len(devices)))
        stopped: set[int] = set()
        annotated_states: set[bool] = set()

        def set_running(device: int, is_running: bool) -> None:
            annotated_count = 1
            if len(devices) > MAX_ANNOTATION_COUNT:
                annotated_count = 0 if is_running in annotated_states else len(stopped or devices)
                annotated_states.add(is_running)
            (stopped.remove if is_running else stopped.add)(device)
            self._reconcile_device(device, is_running, fault.wipe, annotated_count)

        try:
            for time, device in self._draw_times(devices, fault.stop_spread_seconds):
                yield end.limit_to(time)
                if time <= self._now:
                    set_running(device, False)
            yield end
            for time, device in self._draw_times(sorted(stopped), fault.return_spread_seconds):
                yield Wait(time)
                set_running(device, True)
        finally:
            for device in sorted(stopped):
                set_running(device, True)

    def _reconcile_device(
        self, device: int, is_running: bool, wipe: bool, annotated_count: int
    ) -> None:
        """Start or end one crash of `device`, which runs again once all of its crashes end."""
        node = self._tracker.get_node(device)
        state = self._nodes[node]
        state.device_crash_counts[device] += -1 if is_running else 1
        if wipe:
            state.wiped_devices.add(device)
        if is_running and state.device_crash_counts[device]:
            return
        if is_wiped := is_running and device in state.wiped_devices:
            state.wiped_devices.remove(device)
        index = self._tracker.locate_device(device)[1]
        self._actions.append(
            actions.SetDeviceRunning(node, index, is_running, is_wiped, annotated_count)
        )

    def _draw_times(self, devices: list[int], spread_seconds: float) -> list[tuple[float, int]]:
        if not spread_seconds:
            return [(self._now, device) for device in devices]
        return sorted((self._now + self._random.random() * spread_seconds, d) for d in devices)

    def _run_rolling_restart(self, fault: schedule.RollingRestart, position: int) -> Task:
        for node in self._tracker.resolve_nodes((fault.targets,))[0]:
            yield self._wait_for_recovery()
            with self._apply_fault(fault, [node], position):
                if fault.duration_seconds or fault.duration_rounds:
                    yield self._wait_for_end(fault)
            self._expect_recovery(node)

    def _run_permanent_churn(self, fault: schedule.DeviceChurn) -> Task:
        tracker, end = self._tracker, self._wait_for_end(fault)
        rate = fault.fraction_per_hour * tracker.device_count
        departures = DepartureProcess(rate, self._random, self._now)
        remaining_count = fault.max_replacements
        while remaining_count and not end.is_over(self._now):
            next_round = tracker.round + 1
            yield self._wait_for_round(next_round, end.deadline).limit_to(departures.next_deadline)
            if tracker.round >= next_round:
                departures.start_round(self._now)
            for _ in range(min(departures.take_due_count(self._now), remaining_count)):
                remaining_count -= 1
                site = self._random.randrange(tracker.device_count)
                self._replaced_sites.add(site)
                tracker.cancel_recovery(site)
                region, index = tracker.locate_device(site)
                self._actions.append(actions.ReplaceDevice(index, region))

    def _run_partition(self, fault: schedule.Partition) -> Task:
        sides = self._tracker.resolve_nodes(fault.sides)
        sides.append(sorted(set(range(len(self._nodes))).difference(*sides)))
        pairs = [
            pair for first, second in combinations(sides, 2) for pair in product(first, second)
        ]
        if not fault.one_way:
            pairs += [(receiver, sender) for sender, receiver in pairs]
        end, period = self._wait_for_end(fault), fault.flap_seconds or math.inf
        while not end.is_over(self._now):
            self._set_cuts(self._cut_counts + Counter(pairs))
            try:
                yield end.limit_to(self._now + period)
            finally:
                self._set_cuts(self._cut_counts - Counter(pairs))
            yield end.limit_to(self._now + period)

    def _set_cuts(self, cut_counts: Counter[tuple[int, int]]) -> None:
        self._cut_counts = cut_counts
        self._actions.append(actions.SetCuts(frozenset(cut_counts)))

    @contextmanager
    def _apply_fault(self, fault: Fault, nodes: list[int], position: int) -> Iterator[None]:
        disk = fault.disk if isinstance(fault, schedule.Outage) else "same"
        self._damaging_fault_count += disk != "same"
        for node in nodes:
            state = self._nodes[node]
            state.faults.append(fault)
            if isinstance(fault, schedule.ClockSkew):
                state.clock_jump_seconds += fault.jump_seconds
            if disk != "same":
                state.next_start = actions.StartNode(node, disk, position)
            self._reconcile_node(node)
        try:
            yield
        finally:
            self._damaging_fault_count -= disk != "same"
            for node in nodes:
                self._nodes[node].faults.remove(fault)
                self._reconcile_node(node)
                if disk != "same":
                    self._expect_recovery(node)

    def _expect_recovery(self, node: int) -> None:
        sites = self._tracker.list_initial_devices(node)
        self._tracker.expect_recovery([site for site in sites if site not in self._replaced_sites])

    def _reconcile_node(self, node: int) -> None:
        state = self._nodes[node]
        if modes := [STOP_MODES[type(f)] for f in state.faults if isinstance(f, schedule.Outage)]:
            if state.is_running:
                self._actions.append(actions.StopNode(node, modes[0]))
            state.is_running, state.is_paused, state.conditions = False, False, NodeConditions()
            return
        if not state.is_running:
            self._actions.append(state.next_start)
            state.is_running, state.next_start = True, actions.StartNode(node)
            self._actions += [
                actions.SetDeviceRunning(node, index, is_running=False, annotated_count=0)
                for _, index in map(self._tracker.locate_device, +state.device_crash_counts)
            ]
        is_paused = any(isinstance(fault, schedule.Pause) for fault in state.faults)
        if is_paused != state.is_paused:
            state.is_paused = is_paused
            self._actions.append(actions.SetPaused(node, is_paused))
        if not is_paused and (conditions := _combine_conditions(state)) != state.conditions:
            state.conditions = conditions
            self._actions.append(actions.SetConditions(node, conditions))


def _combine_conditions(state: NodeState) -> NodeConditions:
    """Among active faults of one kind, the one that started last applies."""
    conditions = NodeConditions(clock_jump_seconds=state.clock_jump_seconds)
    for fault in state.faults:
        match fault:
            case schedule.FullDisk():
                conditions = replace(conditions, is_disk_full=True)
            case schedule.SlowDisk():
                conditions = replace(conditions, write_delay_seconds=fault.write_delay_seconds)
            case schedule.ClockSkew():
                conditions = replace(conditions, clock_rate=fault.rate)
            case schedule.DeviceChurn():
                conditions = replace(
                    conditions,
                    churn_per_hour=fault.fraction_per_hour,
                    churn_wipe_share=fault.wipe_share,
                )
            case schedule.LossyLinks():
                links = LinkConditions(
                    fault.loss, fault.duplication, fault.reordering, fault.max_delay_seconds
                )
                conditions = replace(conditions, links=links)
    return conditions
