"""Waves: a broadcast down the tree, then a convergecast that merges answers at each hop.

A device replies once nothing is pending: its children, its own answer and repair holds. Each
answer is sent once, to one parent, so sums never count a device twice. A subtree that changes
parent during a wave reopens the path above its new parent, while the former path holds its reply
long enough for that to arrive.
"""

from collections.abc import Iterable, Sequence
from functools import partial
from itertools import accumulate
from typing import Protocol

from meshfl.protocol.answers import Answer
from meshfl.protocol.effects import Port
from meshfl.protocol.mesh_messages import Beacon, Flush, Reply, Shed, Wake
from meshfl.protocol.round_messages import Request
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.protocol.wire import MAX_DOMAIN_COUNT, NO_DEVICE

# A child costs its parent a record and one model per cluster of its subtree. In units of a model,
# a relay sheds the children beyond MIN_CHILDREN that exceed this load. Less makes the tree deeper.
MAX_LOAD = 14
RECORD_LOAD = 2
MIN_CHILDREN = 2
# A late subtree is waited for if it holds at least 1 / LATE_RATIO of the relay's devices.
LATE_RATIO = 16
# A large subtree forwards its votes in batches. The root then has a majority before the deepest
# devices answer, and the last reply is small.
VOTE_BATCH_COUNT = 6
MIN_VOTE_BATCH = 500
REPAIR_HOP_COUNT = 12
MIN_REPAIR_SECONDS = 0.1
MAX_REPORTS_PER_WAVE = 8

# Device count, height, cluster mask and nearest failure domains.
Subtree = tuple[int, int, int, tuple[int, ...]]

# Members of Waves.pending that are not neighbors.
_OWN_ANSWER = -2
_REPAIR_HOLD = -3


class Participant(Protocol):
    """The contents of the waves."""

    def describe_leaf(self) -> tuple[int, tuple[int, ...]]:
        """Return the cluster mask and the failure domains of this device alone."""

    def add_answer(self, child: int, answer: Answer) -> None: ...

    def take_answer(self) -> Answer | None:
        """Return the merge of all answers that were added and not yet taken."""

    def take_early_answers(self, last: Answer | None) -> Sequence[Answer]:
        """Return parts to send ahead of the final reply.

        `last` is the newest part from the only pending child, or None if nothing is pending.
        """

    def take_votes(self, min_count: int) -> Answer | None:
        """Return all but the sums of the added answers, if they hold `min_count` votes."""

    def handle_root_progress(self, is_complete: bool) -> None: ...

    def handle_root_wake(self) -> None: ...

    def handle_parent_change(self) -> None: ...


class Waves:
    __slots__ = (
        "_has_sent_wake",
        "_is_flushed",
        "_port",
        "_report_count",
        "_reported",
        "_request",
        "_serial",
        "_serials",
        "_shed_children",
        "children",
        "hop_seconds",
        "is_open",
        "parent",
        "participant",
        "pending",
        "sequence",
        "wave_id",
    )

    def __init__(self, port: Port, participant: Participant, hop_seconds: float) -> None:
        self._port = port
        self.participant = participant
        self.hop_seconds = hop_seconds
        self._serial = 0
        self._serials: dict[int, int] = {}
        self.reset(NO_DEVICE, 0)

    def reset(self, parent: int, sequence: int) -> None:
        """Become a leaf that takes no part in wave `sequence`."""
        self.parent = parent
        self.sequence = sequence
        # Each child's subtree statistics. The child that replied last comes last.
        self.children: dict[int, Beacon | Reply] = {}
        self.pending: set[int] = set()
        # The parent, or at the root the proposer, expects a final reply.
        self.is_open = False
        self._is_flushed = self._has_sent_wake = False
        self.wave_id = self._report_count = 0
        self._reported: Subtree = (1, 0, 0, ())
        self._request: Request | None = None
        self._shed_children: tuple[int, ...] = ()

    def open_build_wave(self, tree_id: int, neighbors: set[int]) -> None:
        self.wave_id = tree_id
        self.pending = neighbors
        self.is_open = True

    def open_wave(
        self, request: Request, routes: Iterable[tuple[int, Request]] | None = None
    ) -> None:
        """Forward `request` to all children, or to each child in `routes` its own request."""
        header = request.header
        self.wave_id = header.wave_id
        self.hop_seconds = header.hop_microseconds * 1e-6
        self.is_open = True
        self._is_flushed = self._has_sent_wake = False
        self._report_count = 0
        self.pending = pending = {_OWN_ANSWER}
        if routes is not None:
            self._request = None
            for child, child_request in routes:
                pending.add(child)
                self._port.send(child, child_request)
            return
        self._request = request
        if self.children:
            pending.update(self.children)
            # The slowest subtree goes first, since sends share one radio.
            self._port.multicast(reversed(self.children), request)

    def finish_own_answer(self) -> None:
        self.pending.discard(_OWN_ANSWER)
        if not self.pending:
            self.reply_if_complete()

    def handle_reply(self, source: int, reply: Reply) -> None:
        if reply.wave_id != self.wave_id or not reply.wave_id:
            if source in self.children and reply.serial > self.children[source].serial:
                self.children[source] = reply
                self._report_changes()
            return
        if reply.serial <= self._serials.get(source, 0):
            return
        self._serials[source] = reply.serial
        if reply.answer is not None:
            self.participant.add_answer(source, reply.answer)
        if self.children.pop(source, None) is not None:
            self.children[source] = reply
            if not reply.is_final or (not self.is_open and reply.answer is not None):
                self._wait_for(source)
        pending = self.pending
        if reply.is_final:
            pending.discard(source)
        if not self.is_open:
            self._report_changes()
        elif not pending:
            self.reply_if_complete()
        elif self.parent == NO_DEVICE:
            self.participant.handle_root_progress(False)
        elif reply.answer is not None:
            if len(pending) == 1 and source in pending and reply.answer.sums:
                self._send_replies(
                    self.participant.take_early_answers(reply.answer), is_final=False
                )
            min_count = max(MIN_VOTE_BATCH, self._reported[0] // VOTE_BATCH_COUNT)
            if votes := self.participant.take_votes(min_count):
                self._send_replies((votes,), is_final=False)

    def handle_flush(self, source: int, flush: Flush) -> None:
        if flush.wave_id != self.wave_id or not self.is_open:
            self.release_parent(source, flush.wave_id)
        elif not self._is_flushed:
            self._is_flushed = True
            self.pending -= {_OWN_ANSWER, _REPAIR_HOLD}
            self._port.multicast(sorted(self.pending), flush)
            self.reply_if_complete()

    def wake_root(self) -> None:
        """Tell the root, at most once per wave, that a device has joined."""
        if not self._has_sent_wake:
            self._has_sent_wake = True
            if self.parent == NO_DEVICE:
                self.participant.handle_root_wake()
            else:
                self._port.send(self.parent, Wake())

    def release_parent(self, source: int, wave_id: int) -> None:
        """Tell `source` not to wait for this device in wave `wave_id`, unless a reply is due."""
        if wave_id != self.wave_id or not self.is_open:
            self._port.send(
                source, Reply(wave_id, self.take_serial(), True, *self.measure_subtree())
            )

    def add_child(self, child: int, beacon: Beacon) -> None:
        self.children[child] = beacon
        if beacon.sequence < self.sequence and self._request is not None:
            self._port.send(child, self._request)
            self._wait_for(child)
        elif beacon.sequence == self.sequence and beacon.is_pending:
            self._wait_for(child)
        elif beacon.sequence == self.sequence:
            self.pending.discard(child)
            self.reply_if_complete()
        self._report_changes()
        if not self.is_open and len(self.children) > MIN_CHILDREN:
            self._shed_excess_children()

    def remove_child(self, child: int) -> None:
        subtree = self.children.pop(child, None)
        pending = self.pending
        if child not in pending:
            if subtree is not None:
                self._report_changes()
            return
        pending.remove(child)
        is_relay = subtree is not None and subtree.device_count > 1
        if is_relay and not self._is_flushed and child not in self._shed_children:
            self._start_hold()
        elif not pending:
            self.reply_if_complete()

    def suspend_children(self, children: Iterable[int]) -> None:
        """Forget children that may join again at once, and leave them the time to."""
        for child in children:
            del self.children[child]
            if child in self.pending:
                self.pending.remove(child)
                self._start_hold()
        self._reported = self.measure_subtree()

    def remove_neighbor(self, neighbor: int) -> None:
        self._serials.pop(neighbor, None)
        self.remove_child(neighbor)

    def reply_if_complete(self) -> None:
        if self.pending or not self.is_open:
            return
        if self.parent == NO_DEVICE and not self._is_flushed and self._shed_excess_children():
            # The next wave would otherwise be routed to children that are moving.
            self._start_hold()
            return
        self.is_open = False
        participant = self.participant
        if self.parent == NO_DEVICE:
            participant.handle_root_progress(True)
        elif self.sequence == 0:
            self._send_replies((None,), is_final=True)
        else:
            answers = (*participant.take_early_answers(None), participant.take_answer())
            self._send_replies(answers, is_final=True)
        if len(self.children) > MIN_CHILDREN:
            self._shed_excess_children()

    def measure_subtree(self) -> Subtree:
        device_count, height = 1, 0
        cluster_mask, domains = self.participant.describe_leaf()
        for child in self.children.values():
            device_count += child.device_count
            cluster_mask |= child.cluster_mask
            if child.height >= height:
                height = child.height + 1
            if child.subtree_domains != domains and len(domains) < MAX_DOMAIN_COUNT:
                domains = tuple(dict.fromkeys(domains + child.subtree_domains))[:MAX_DOMAIN_COUNT]
        return min(device_count, MAX_DEVICE_COUNT), height, cluster_mask, domains

    def take_serial(self) -> int:
        self._serial += 1
        return self._serial

    def get_repair_seconds(self) -> float:
        return max(MIN_REPAIR_SECONDS, REPAIR_HOP_COUNT * self.hop_seconds)

    def _wait_for(self, child: int) -> None:
        if not self.is_open:
            is_minor = self.children[child].device_count * LATE_RATIO < self.measure_subtree()[0]
            if is_minor or not self.wave_id or self.parent == NO_DEVICE:
                return
            self.is_open = True
            self._is_flushed = False
            self._send_replies((None,), is_final=False)
        self.pending.add(child)

    def _send_replies(self, answers: Sequence[Answer | None], *, is_final: bool) -> None:
        """Send one reply per answer. `is_final` applies to the last."""
        self._reported = subtree = self.measure_subtree()
        final_serial = self._serial + len(answers) if is_final else 0
        for answer in answers:
            self._serial = serial = self._serial + 1
            self._port.send(
                self.parent,
                Reply(self.wave_id, serial, serial == final_serial, *subtree, answer),
            )

    def _report_changes(self) -> None:
        """Tell the parent about repairs that affect routing, or whether it should wait."""
        if self.parent == NO_DEVICE or self.sequence == 0:
            return
        count, _, cluster_mask, domains = subtree = self.measure_subtree()
        old_count, _, old_mask, old_domains = self._reported
        is_resized = not old_count / 2 - LATE_RATIO < count < 2 * old_count + LATE_RATIO
        is_rerouted = cluster_mask != old_mask or set(domains) != set(old_domains)
        is_changed = is_resized or (is_rerouted and not self.is_open)
        # The limit ends the reports that would circulate in a transient loop.
        if is_changed and self._report_count < MAX_REPORTS_PER_WAVE:
            self._reported = subtree
            self._report_count += 1
            wave_id = self.wave_id if self.is_open else 0
            self._port.send(self.parent, Reply(wave_id, self.take_serial(), not wave_id, *subtree))

    def _start_hold(self) -> None:
        self.pending.add(_REPAIR_HOLD)
        self._port.call_later(self.get_repair_seconds(), partial(self._end_hold, self.wave_id))

    def _end_hold(self, wave_id: int) -> None:
        if wave_id == self.wave_id:
            self.pending.discard(_REPAIR_HOLD)
            self.reply_if_complete()

    def _shed_excess_children(self) -> bool:
        """Ask the smallest subtrees to move, each once. Return whether any was asked."""
        children = self.children
        by_size = sorted(children, key=lambda child: -children[child].device_count)
        loads = accumulate(
            RECORD_LOAD + (children[child].cluster_mask.bit_count() or 2) for child in by_size
        )
        excess = by_size[max(MIN_CHILDREN, sum(load <= MAX_LOAD for load in loads)) :]
        if unasked := [child for child in excess if child not in self._shed_children]:
            self._shed_children = (*(c for c in self._shed_children if c in children), *unasked)
            self._port.multicast(unasked, Shed())
        return bool(unasked)
