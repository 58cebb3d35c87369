"""A self-repairing spanning tree.

A root floods a beacon, and each device takes its first sender as parent. The tree then persists.
A parent always precedes its child in (depth, index) order, so every earlier neighbor is a
loop-free backup parent. A device that loses its parent tries, in order:

1. a backup parent, which costs one message and keeps its subtree and its part in the wave;
2. any other attached neighbor, at a greater depth, at most RAISE_LIMIT times per wave;
3. detaching, and rejoining through a neighbor that has seen a newer wave, or once per wave
   through any neighbor that is still attached after a hold-down;
4. starting a tree of its own, after a backoff.

The limits stop devices that are cut off from the root from adopting each other forever.
"""

import math
from collections.abc import Iterable
from functools import partial
from typing import Protocol

from meshfl.mesh.election import build_tree_id, compute_backoff_seconds
from meshfl.mesh.waves import Waves
from meshfl.protocol.effects import Port
from meshfl.protocol.mesh_messages import Beacon, WaveHeader
from meshfl.protocol.records import Epoch
from meshfl.protocol.wire import DETACHED, NO_DEVICE

RAISE_LIMIT = 2


class TreeListener(Protocol):
    def get_head(self) -> Epoch: ...

    def get_build_lease_seconds(self) -> float:
        """Return how long to wait for the first wave after joining a tree."""

    def start_proposing(self) -> None:
        """The device became the root of a new tree."""

    def stop_proposing(self) -> bool:
        """A higher tree arrived at the root. Return False to stay root and supersede it."""


class Tree:
    __slots__ = (
        "_boot_nonce",
        "_detach_count",
        "_election_rank",
        "_lease_deadline",
        "_lease_timer_time",
        "_listener",
        "_may_rejoin",
        "_port",
        "_raise_count",
        "_rejoined_sequence",
        "_shedding_parents",
        "_waves",
        "depth",
        "neighbor_depths",
        "tree_id",
    )

    def __init__(
        self,
        port: Port,
        waves: Waves,
        listener: TreeListener,
        election_rank: int,
        boot_nonce: int,
    ) -> None:
        self._port = port
        self._waves = waves
        self._listener = listener
        self._election_rank = election_rank
        self._boot_nonce = boot_nonce
        self.tree_id = 0
        self.depth = DETACHED
        # The keys are the neighbors whose link is up. DETACHED also stands for an unknown depth.
        self.neighbor_depths: dict[int, int] = {}
        self._shedding_parents: tuple[int, ...] = ()
        self._raise_count = 0
        self._detach_count = 0
        self._may_rejoin = False
        self._rejoined_sequence = -1
        self._lease_deadline = 0.0
        self._lease_timer_time = math.inf

    def start(self, neighbors: Iterable[int]) -> None:
        self.neighbor_depths = dict.fromkeys(neighbors, DETACHED)
        self._schedule_candidacy()

    def build_tree(self) -> None:
        """Become the root of a tree that supersedes the current one."""
        self._enter_tree(build_tree_id(self.tree_id, self._election_rank, self._boot_nonce))
        self._listener.start_proposing()
        self._attach(NO_DEVICE, 0, sequence=0, is_building=True)

    def handle_link_up(self, neighbor: int) -> None:
        self.neighbor_depths[neighbor] = DETACHED
        if self.tree_id:
            self._port.send(neighbor, self._build_beacon())

    def handle_link_down(self, neighbor: int) -> None:
        del self.neighbor_depths[neighbor]
        if neighbor == self._waves.parent:
            self._repair()
        self._waves.remove_neighbor(neighbor)

    def handle_beacon(self, source: int, beacon: Beacon) -> None:
        if beacon.tree_id != self.tree_id:
            if beacon.tree_id > self.tree_id and beacon.depth < DETACHED - 1:
                self._handle_higher_tree(source, beacon)
            return
        waves = self._waves
        if source in waves.children and beacon.serial <= waves.children[source].serial:
            return
        self.neighbor_depths[source] = depth = beacon.depth
        if self.depth == DETACHED:
            if beacon.parent == self._port.index:
                self._port.send(source, self._build_beacon())
            elif depth < DETACHED - 1 and (beacon.sequence > waves.sequence or self._may_rejoin):
                self._rejoin(source, max(beacon.sequence, waves.sequence))
            return
        if beacon.parent == self._port.index:
            if self._precedes(source):
                waves.add_child(source, beacon)
            else:
                self._port.send(source, self._build_beacon())
        elif source in waves.pending or source in waves.children:
            waves.remove_child(source)
        if source == waves.parent:
            if self._precedes(source):
                self._repair()
            elif beacon.sequence > waves.sequence:
                self._port.send(source, self._build_beacon())

    def handle_shed(self, source: int) -> None:
        if source == self._waves.parent and source not in self._shedding_parents:
            self._shedding_parents += (source,)
            self._switch_to_backup(excluded=self._shedding_parents)

    def admit_wave(self, source: int, header: WaveHeader) -> bool:
        """Return whether `header` opens a new wave here. If so, renew the lease."""
        waves = self._waves
        if source != waves.parent or header.tree_id != self.tree_id:
            self._port.send(source, self._build_beacon())
            return False
        if header.sequence <= waves.sequence:
            waves.release_parent(source, header.wave_id)
            return False
        waves.sequence = header.sequence
        self._raise_count = 0
        self._renew_lease(header.lease_seconds)
        depths = self.neighbor_depths
        if DETACHED in depths.values():
            # Invites detached neighbors and those in other trees, and replaces lost beacons.
            outsiders = [neighbor for neighbor, depth in depths.items() if depth == DETACHED]
            self._port.multicast(outsiders, self._build_beacon())
        return True

    def _handle_higher_tree(self, source: int, beacon: Beacon) -> None:
        is_incumbent = self.depth == 0 and not self._listener.stop_proposing()
        self._enter_tree(beacon.tree_id)
        if is_incumbent:
            self.build_tree()
            return
        self.neighbor_depths[source] = beacon.depth
        self._attach(source, beacon.depth + 1, beacon.sequence, is_building=beacon.sequence == 0)

    def _enter_tree(self, tree_id: int) -> None:
        self.tree_id = tree_id
        self.neighbor_depths = dict.fromkeys(self.neighbor_depths, DETACHED)
        self._shedding_parents = ()
        self._raise_count = 0
        self._rejoined_sequence = -1

    def _attach(self, parent: int, depth: int, sequence: int, *, is_building: bool) -> None:
        """Join as a leaf. While the tree is being built, wait for each neighbor's choice."""
        self.depth = depth
        self._detach_count += 1
        self._may_rejoin = False
        waves = self._waves
        waves.reset(parent, sequence)
        if is_building:
            waves.open_build_wave(self.tree_id, self.neighbor_depths.keys() - {parent})
        self._port.multicast(self.neighbor_depths, self._build_beacon())
        self._renew_lease(self._listener.get_build_lease_seconds())
        if is_building:
            waves.reply_if_complete()
        else:
            waves.wake_root()
            self._schedule_join_retry(waves.get_repair_seconds())

    def _rejoin(self, parent: int, sequence: int) -> None:
        if sequence == self._waves.sequence:
            self._rejoined_sequence = sequence
        else:
            self._raise_count = 0
        self._attach(parent, self.neighbor_depths[parent] + 1, sequence, is_building=False)

    def _repair(self) -> None:
        if self._switch_to_backup(self._shedding_parents) or self._switch_to_backup(()):
            return
        parent = self._find_shallowest_neighbor()
        if parent is None or self._raise_count >= RAISE_LIMIT:
            self._detach()
            return
        self._raise_count += 1
        self.depth = self.neighbor_depths[parent] + 1
        self._waves.parent = parent
        # The new parent may be a descendant. Until the children have moved or raised their own
        # depth, replies from them could circulate in that loop.
        overtaken = tuple(
            child
            for child in self._waves.children
            if child in self.neighbor_depths and not self._precedes(child)
        )
        self._waves.suspend_children(overtaken)
        self._port.multicast(self.neighbor_depths, self._build_beacon())
        self._handle_parent_change(overtaken)

    def _switch_to_backup(self, excluded: tuple[int, ...]) -> bool:
        index = self._port.index
        position = (self.depth, index)
        # The hash spreads the children of a lost relay over equally deep backups.
        backups = [
            (depth, hash((neighbor, index)), neighbor)
            for neighbor, depth in self.neighbor_depths.items()
            if (depth, neighbor) < position and neighbor not in excluded
        ]
        if not backups:
            return False
        waves = self._waves
        former_parent, waves.parent = waves.parent, min(backups)[2]
        self._port.multicast((waves.parent, former_parent), self._build_beacon())
        self._handle_parent_change()
        return True

    def _precedes(self, neighbor: int) -> bool:
        return (self.depth, self._port.index) < (self.neighbor_depths[neighbor], neighbor)

    def _handle_parent_change(self, former_children: tuple[int, ...] = ()) -> None:
        self._schedule_join_retry(self._waves.get_repair_seconds(), former_children)
        self._waves.participant.handle_parent_change()

    def _schedule_join_retry(
        self, delay_seconds: float, former_children: tuple[int, ...] = ()
    ) -> None:
        """Repeat the beacon after a move, with backoff, until a wave arrives."""
        waves = self._waves
        position = self.tree_id, waves.parent, waves.sequence

        def repeat_join() -> None:
            if position == (self.tree_id, waves.parent, waves.sequence):
                self._port.multicast((waves.parent, *former_children), self._build_beacon())
                self._schedule_join_retry(2 * delay_seconds, former_children)

        self._port.call_later(delay_seconds, repeat_join)

    def _find_shallowest_neighbor(self) -> int | None:
        children = self._waves.children
        depths = self.neighbor_depths
        attached = (n for n, depth in depths.items() if depth < DETACHED - 1 and n not in children)
        return min(attached, key=depths.__getitem__, default=None)

    def _detach(self) -> None:
        self.depth = DETACHED
        self._detach_count += 1
        waves = self._waves
        self.neighbor_depths |= dict.fromkeys(
            waves.children.keys() & self.neighbor_depths, DETACHED
        )
        waves.reset(NO_DEVICE, waves.sequence)
        self._port.multicast(self.neighbor_depths, self._build_beacon())
        self._port.call_later(
            waves.get_repair_seconds(), partial(self._end_hold_down, self._detach_count)
        )

    def _end_hold_down(self, detach_count: int) -> None:
        if detach_count != self._detach_count:
            return
        self._may_rejoin = self._rejoined_sequence != self._waves.sequence
        parent = self._find_shallowest_neighbor() if self._may_rejoin else None
        if parent is None:
            self._schedule_candidacy()
        else:
            self._rejoin(parent, self._waves.sequence)

    def _schedule_candidacy(self) -> None:
        backoff_seconds = compute_backoff_seconds(
            self._election_rank, len(self._listener.get_head().roster), self._waves.hop_seconds
        )
        self._port.call_later(backoff_seconds, partial(self._end_backoff, self._detach_count))

    def _end_backoff(self, detach_count: int) -> None:
        if detach_count == self._detach_count:
            self.build_tree()

    def _renew_lease(self, lease_seconds: float) -> None:
        """Move the deadline. The timer is replaced only if it would fire much too late."""
        self._lease_deadline = deadline = self._port.get_time() + lease_seconds
        if self._lease_timer_time > deadline + lease_seconds / 2:
            self._lease_timer_time = deadline
            self._port.call_later(lease_seconds, partial(self._check_lease, deadline))

    def _check_lease(self, timer_time: float) -> None:
        if timer_time != self._lease_timer_time:
            return
        self._lease_timer_time = math.inf
        remaining_seconds = self._lease_deadline - self._port.get_time()
        if remaining_seconds > 1e-3:
            self._renew_lease(remaining_seconds)
        elif 0 < self.depth < DETACHED:
            self._detach()

    def _build_beacon(self) -> Beacon:
        waves = self._waves
        return Beacon(
            self.tree_id,
            self.depth,
            waves.parent,
            waves.sequence,
            self._listener.get_head().number,
            *waves.measure_subtree(),
            waves.is_open,
            waves.take_serial(),
        )
