"""One device's part in the tree of one cluster, which adds that cluster's updates.

The tree holds only members and the relays between them. Its links last from one collect wave to
the next: a relay requests a sum from each child that sent one before. A child sends a sum only
against such a request, and then forgets it, so no update counts twice. Without a request it joins
its parent again, and then its backup. A relay that has no parent is a *hub*: it passes the sum to
the shared tree.

Provisioned parents form no cycle, and every wait ends with a message, a LinkDown or a timeout.
"""

from collections.abc import Sequence
from functools import partial
from typing import Protocol

from meshfl.cluster_trees.wire.messages import ClusterJoin, SumReply, SumRequest
from meshfl.protocol.effects import Port
from meshfl.protocol.wire import NO_DEVICE
from meshfl.rounds.wire.reports import ClusterSum

# Timeouts are counted in ticks, of 1.6 s on radio. This one covers 3 attempts of the link layer.
SILENCE_TICK_COUNT = 2
# The longest time between the arrivals of one wave at two neighbors.
SKEW_TICK_COUNT = 4
# Time for the children of a lost child to reach another relay.
HOLD_TICK_COUNT = 2
# On field links, a relay probes a child after this silence, and its parent one tick later. Each
# probe costs 0.3 kB; a longer interval loses more sums to parents that have just died.
PROBE_TICK_COUNT = 4
# A subtree with this share of the cluster's members is worth a hold, or a second sum.
LARGE_SUBTREE_SHARE = 0.02
# So is one with this share of the updates that the relay has sent. Less loses fewer late updates.
LATE_SHARE = 1 / 16

# A member of ClusterRelay._pending that is no neighbor.
_OWN_UPDATE = -3


class RelayContext(Protocol):
    def list_parents(self, cluster_index: int) -> list[int]:
        """Return the possible parents whose link is up, best first."""

    def get_tick_seconds(self) -> float: ...

    def is_training(self, wave_id: int) -> bool: ...

    def build_sum(self, parts: Sequence[ClusterSum]) -> ClusterSum: ...

    def update_hub(self, cluster_index: int, parts: Sequence[ClusterSum], is_waiting: bool) -> None:
        """Add `parts` to the reply on the shared tree, and delay it while `is_waiting`."""


class ClusterRelay:
    __slots__ = (
        "_cluster_index",
        "_context",
        "_failed_parents",
        "_hold_tick",
        "_is_hub",
        "_is_ticking",
        "_join_tick",
        "_large_subtree_count",
        "_parent",
        "_parts",
        "_pending",
        "_port",
        "_probe_times",
        "_requests",
        "_sent_count",
        "_tick",
        "children",
        "wave_id",
    )

    def __init__(self, port: Port, context: RelayContext, cluster_index: int) -> None:
        self._port = port
        self._context = context
        self._cluster_index = cluster_index
        # The updates that each child is expected to send.
        self.children: dict[int, int] = {}
        # The neighbor that is known to list this device as a child.
        self._parent = NO_DEVICE
        # By neighbor, the wave of its unanswered SumRequest.
        self._requests: dict[int, int] = {}
        self._is_ticking, self._tick = False, 0
        self.reset_wave()

    def reset_wave(self) -> None:
        self.wave_id = self._sent_count = self._hold_tick = self._large_subtree_count = 0
        self._pending: set[int] = set()
        self._parts: list[ClusterSum] = []
        self._failed_parents: tuple[int, ...] = ()
        self._is_hub = False
        # When the device sent the ClusterJoin that is still unanswered.
        self._join_tick: int | None = None
        # For each neighbor, when the device sent it a packet since which it has been silent.
        self._probe_times: dict[int, float] = {}

    def is_idle(self) -> bool:
        return not (self.children or self._requests) and self._parent == NO_DEVICE

    def join_tree(self) -> None:
        """Become part of the tree for later waves."""
        self._join_for_later(self._choose_parent(self._parent))

    def open_wave(self, wave_id: int, member_count: int, *, is_member: bool) -> None:
        """If `is_member`, the relay waits for add_own_sum or for the end of the training."""
        self.wave_id, self._large_subtree_count = (
            wave_id,
            max(2, int(LARGE_SUBTREE_SHARE * member_count)),
        )
        if is_member:
            self._pending.add(_OWN_UPDATE)
        for child in self.children:
            self._request_sum(child)
        if self._parent not in self._requests:
            self._probe_times[self._parent] = self._port.get_time()
        self._advance_sum()

    def close_wave(self) -> None:
        self._decline_requests(NO_DEVICE)
        self.reset_wave()

    def add_own_sum(self, own_sum: ClusterSum) -> None:
        self._pending.discard(_OWN_UPDATE)
        self._parts.append(own_sum)
        self._advance_sum()

    def end_training(self) -> None:
        """A member without an update sends an empty sum, so that it gets the next model."""
        if _OWN_UPDATE in self._pending:
            self.add_own_sum(ClusterSum(self._cluster_index, 0))

    def handle_join(self, source: int, join: ClusterJoin) -> None:
        self.children[source] = max(join.update_count, self.children.get(source, 0))
        if not join.wave_id:
            self.join_tree()
        elif join.wave_id == self.wave_id and source not in self._pending:
            self.children[source] = join.update_count
            self._request_sum(source)
            self._advance_sum()

    def handle_request(self, source: int, request: SumRequest) -> None:
        self._requests[source] = request.wave_id
        if request.wave_id == self.wave_id:
            self._advance_sum()
        else:
            delay_seconds = SKEW_TICK_COUNT * self._context.get_tick_seconds()
            self._port.call_later(delay_seconds, partial(self._expire_request, source, request))

    def handle_reply(self, source: int, reply: SumReply) -> None:
        if reply.cluster_sum is None:
            if reply.wave_id == self.wave_id or source not in self._pending:
                self._remove_child(source, is_lost=False)
        elif reply.wave_id == self.wave_id:
            self.children[source] = reply.cluster_sum.update_count
            self._pending.discard(source)
            self._parts.append(reply.cluster_sum)
        self._advance_sum()

    def remove_link(self, neighbor: int) -> None:
        self._remove_child(neighbor, is_lost=True)
        self._requests.pop(neighbor, None)
        if neighbor == self._parent:
            self._parent = NO_DEVICE
        self._advance_sum()

    def _request_sum(self, child: int) -> None:
        self._pending.add(child)
        self._probe_times[child] = self._port.get_time()
        self._port.send(child, SumRequest(self._cluster_index, self.wave_id))

    def _remove_child(self, child: int, *, is_lost: bool) -> None:
        if (
            self.children.pop(child, 0) >= self._large_subtree_count
            and is_lost
            and child in self._pending
        ):
            self._hold_tick = self._tick + HOLD_TICK_COUNT
        self._pending.discard(child)

    def _advance_sum(self) -> None:
        """Choose the parent, and send it the sum if that is complete."""
        is_waiting = bool(self._pending) or self._tick < self._hold_tick
        update_count = sum(part.update_count for part in self._parts)
        update_count += sum(self.children.get(child, 1) for child in self._pending)
        has_enough_updates = update_count >= min(
            LATE_SHARE * self._sent_count, self._large_subtree_count
        )
        is_open = (is_waiting or bool(self._parts)) and has_enough_updates
        parent = self._choose_parent(self._parent) if is_open else NO_DEVICE
        self._decline_requests(parent)
        was_hub, self._is_hub = self._is_hub, is_open and parent == NO_DEVICE
        if self._is_hub:
            parts = () if is_waiting else self._take_parts()
            self._context.update_hub(self._cluster_index, parts, is_waiting)
        elif was_hub:
            self._context.update_hub(self._cluster_index, (), False)
        if parent != NO_DEVICE:
            self._contact_parent(parent, update_count, is_waiting)
        if is_open and (is_waiting or self._parts) and not self._is_ticking:
            self._is_ticking = True
            self._port.call_later(self._context.get_tick_seconds(), self._handle_tick)

    def _choose_parent(self, preferred: int) -> int:
        parents = self._context.list_parents(self._cluster_index)
        parents = [parent for parent in parents if parent not in self._failed_parents]
        return preferred if preferred in parents else next(iter(parents), NO_DEVICE)

    def _join_for_later(self, parent: int) -> None:
        if parent != self._parent:
            self._parent = parent
            self._port.send(parent, ClusterJoin(self._cluster_index, 0, self._sent_count))

    def _contact_parent(self, parent: int, update_count: int, is_waiting: bool) -> None:
        if self._requests.get(parent) == self.wave_id:
            self._parent, self._join_tick = parent, None
            if not is_waiting:
                del self._requests[parent]
                total = self._context.build_sum(self._take_parts())
                self._port.send(parent, SumReply(self._cluster_index, self.wave_id, total))
                # A return from the backup within the wave could find the first parent finished.
                self._join_for_later(self._choose_parent(NO_DEVICE))
        elif parent != self._parent or (self._sent_count and self._join_tick is None):
            self._parent, self._join_tick = parent, self._tick
            self._probe_times.setdefault(parent, self._port.get_time())
            self._port.send(parent, ClusterJoin(self._cluster_index, self.wave_id, update_count))

    def _take_parts(self) -> list[ClusterSum]:
        parts, self._parts = self._parts, []
        self._sent_count += sum(part.update_count for part in parts)
        return parts

    def _decline_requests(self, parent: int) -> None:
        for neighbor, wave_id in list(self._requests.items()):
            if wave_id == self.wave_id and neighbor != parent:
                self._decline_request(neighbor)

    def _expire_request(self, neighbor: int, request: SumRequest) -> None:
        if self._requests.get(neighbor) == request.wave_id != self.wave_id:
            self._decline_request(neighbor)

    def _decline_request(self, neighbor: int) -> None:
        self._port.send(neighbor, SumReply(self._cluster_index, self._requests.pop(neighbor)))
        if neighbor == self._parent:
            self._parent = NO_DEVICE

    def _handle_tick(self) -> None:
        self._is_ticking = False
        self._tick += 1
        for child in sorted(self._pending - {_OWN_UPDATE}):
            if self._probe_neighbor(child, PROBE_TICK_COUNT):
                self._remove_child(child, is_lost=True)
        if self._parent != NO_DEVICE and (self._pending or self._parts):
            self._check_parent()
        if not self._context.is_training(self.wave_id):
            self.end_training()
        self._advance_sum()

    def _check_parent(self) -> None:
        is_overdue = self._join_tick is not None and self._tick > self._join_tick + SKEW_TICK_COUNT
        if self._join_tick is None and self._parent not in self._requests:
            # The parent may have restarted. _advance_sum joins it again.
            self._parent = NO_DEVICE
        elif is_overdue or self._probe_neighbor(self._parent, PROBE_TICK_COUNT + 1):
            self._failed_parents += (self._parent,)
            self._parent = NO_DEVICE

    def _probe_neighbor(self, neighbor: int, interval_tick_count: int) -> bool:
        """Probe a field link if that is due. Return whether an earlier probe has timed out."""
        port = self._port
        if not port.has_field_links:
            return False
        now, tick_seconds = port.get_time(), self._context.get_tick_seconds()
        silence_seconds = port.get_silence_seconds(neighbor)
        probe_time = self._probe_times.get(neighbor)
        if probe_time is not None and silence_seconds >= now - probe_time:
            return round((now - probe_time) / tick_seconds) >= SILENCE_TICK_COUNT
        if silence_seconds >= interval_tick_count * tick_seconds:
            self._probe_times[neighbor] = now
            port.probe_link(neighbor)
        return False
