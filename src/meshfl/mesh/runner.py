"""Runs one wave at a time from the root: its header, its timeout and its end.

A timeout never abandons a wave. It sends a Flush, which follows the request down the tree and
leaves each device one repair time for its own answer, or longer for a write that the quorum needs.
On stream links, a probe takes the same way earlier. Each awaited device confirms its state, and
relays forward votes. On field links, the flush leaves time for a repair, and the probe before it
already ends the wait for writes.
"""

import math
from collections.abc import Callable, Sized
from enum import StrEnum
from functools import partial

from meshfl.consensus.quorum import NO_DEVICES, count_votes
from meshfl.mesh.job_wait import JobWait
from meshfl.mesh.late_subtrees import FORWARDED_LATE_RATIO
from meshfl.mesh.monitor import FIELD_REPAIR_SECONDS
from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import MIN_REPAIR_SECONDS, Waves
from meshfl.protocol.answers import Answer, CensusAnswer, CollectAnswer, ValidationAnswer
from meshfl.protocol.effects import Port
from meshfl.protocol.history import WaveEnd
from meshfl.protocol.mesh_messages import CensusPlan, Flush, WaveHeader
from meshfl.protocol.records import Epoch
from meshfl.protocol.round_messages import Request


class WaveKind(StrEnum):
    """The values appear in histories and reports."""

    CENSUS = "census"
    COLLECT = "collect"
    CHOICE = "choice"
    VALIDATION = "trial"
    WIDE_VALIDATION = "wide-trial"
    PROPOSE = "propose"


# Until a kind has been measured: the time for its local work on a slow device or a busy host.
INITIAL_TIMEOUT_SECONDS = {
    WaveKind.CENSUS: 5.0,
    WaveKind.COLLECT: 30.0,
    WaveKind.CHOICE: 10.0,
    WaveKind.VALIDATION: 10.0,
    WaveKind.WIDE_VALIDATION: 10.0,
    WaveKind.PROPOSE: 5.0,
}
# Those times cover a node of this many devices. The work of a larger one grows in proportion.
INITIAL_TIMEOUT_DEVICE_COUNT = 20_000
# An initial timeout also allows this many times the latency of the tree's longest path, since a
# higher tree means larger messages and busier hosts.
INITIAL_TRAVERSAL_COUNT = 20
# A measured timeout is MIN_TIMEOUT_SECONDS + TIMEOUT_MARGIN * the recent wave time. Less loses the
# answers of slow devices; more lets one frozen disk delay a round for longer.
MIN_TIMEOUT_SECONDS = 2.0
TIMEOUT_MARGIN = 3
# Each expiry multiplies a timeout by this, up to TIMEOUT_MARGIN times its initial value, in case
# the work has become slower for good.
TIMEOUT_GROWTH = 1.5
# On field links, waiting for a lost subtree delays a wave by about 10 s, and a large fleet loses
# small ones in every wave. So a wave waits only for this share of the updates, or of the votes.
AWAITED_UPDATE_SHARE = 0.01
AWAITED_VOTE_SHARE = 0.1


def _count_replies(answer: Answer) -> int:
    if isinstance(answer, ValidationAnswer):
        return len({holder.device_id for result in answer.results for holder in result.holders})
    return len(count_votes(answer.votes.voters, NO_DEVICES).present) if answer.votes else 0


class WaveRunner:
    def __init__(
        self,
        port: Port,
        tree: Tree,
        waves: Waves,
        get_head: Callable[[], Epoch],
        start_wave: Callable[[Request], None],
        min_hop_seconds: float,
        hosted_indexes: Sized = (),
    ) -> None:
        """`start_wave` handles a request as if the root had received it.

        `hosted_indexes` holds the devices of the root's node, whose size stands for that of all.
        """
        self._hosted_indexes = hosted_indexes
        self._port = port
        self._tree = tree
        self._waves = waves
        self.get_head = get_head
        self._start_wave = start_wave
        self._hop_seconds = self._min_hop_seconds = min_hop_seconds
        # The time per hop of the newest census.
        self._census_hop_seconds = math.inf
        self._timeouts: dict[WaveKind, float] = {}
        # From the newest collect wave alone.
        self._collect_timeout_seconds = math.inf
        # The tree's height when those were last reset.
        self._measured_height = 0
        # Increases whenever the pending timer becomes obsolete.
        self._step = 0
        self._kind = WaveKind.CENSUS
        self.start_time = 0.0
        self._is_flushed = self._has_abandoned_writes = False
        # The hash of the head whose next record's waves wait for writes.
        self._slow_head_hash: bytes | None = None
        self.job_wait = JobWait()
        self._on_answer: Callable[[Answer], None] | None = None
        self._is_decided: Callable[[], bool] | None = None
        # The duration of the newest census, and that of all waves.
        self.census_seconds = self.busy_seconds = 0.0
        self.round_seconds = 0.0
        # The devices that answered the newest census or collect wave without a vote.
        self.abstainers: bytes | None = None

    def schedule_step(self, delay_seconds: float, callback: Callable[[], None]) -> None:
        """Set the root's only timer, replacing the previous one."""
        self._step += 1
        self._port.call_later(delay_seconds, partial(self._run_step, self._step, callback))

    def cancel_steps(self) -> None:
        self._step += 1
        self._on_answer = None

    def build_header(self, kind: WaveKind, census_plan: CensusPlan | None = None) -> WaveHeader:
        """Return the header for the next call of run_wave."""
        if kind is self._kind is WaveKind.WIDE_VALIDATION:
            # Even all members together had too few durable copies.
            self.await_slow_writes()
        self._kind = kind
        tree, head = self._tree, self.get_head()
        return WaveHeader(
            self._waves.position.tree_id,
            tree.term,
            self._waves.sequence + 1,
            tree.draw_nonce(),
            round(self._hop_seconds * 1e6),
            self._compute_min_awaited_count(),
            math.ceil(self.round_seconds),
            head.number,
            head.hash,
            tree.shortfall,
            census_plan,
            head.record.level,
        )

    def run_wave(
        self,
        request: Request,
        on_answer: Callable[[Answer], None],
        is_decided: Callable[[], bool] | None = None,
    ) -> None:
        """The wave ends without its stragglers as soon as `is_decided` returns True."""
        self._on_answer, self._is_decided = on_answer, is_decided
        self.start_time, self._is_flushed = self._port.get_time(), False
        self._has_abandoned_writes = False
        if self._waves.has_field_links:
            self.schedule_step(self._get_timeout(), self._abandon_writes)
        elif self._tree.is_transfer_target:
            self.schedule_step(MIN_TIMEOUT_SECONDS, self._probe_wave)
        else:
            # Only local work needs the timeout's fixed part.
            delay_seconds = self._get_timeout() - MIN_TIMEOUT_SECONDS
            self.schedule_step(delay_seconds + self._waves.get_repair_seconds(), self._probe_wave)
        self._start_wave(request)

    def flush_wave(self) -> None:
        """Have all devices reply with what they have. It repeats at doubling intervals."""
        self._is_flushed = True
        elapsed_seconds = self._port.get_time() - self.start_time
        # The limit keeps a clock jump from postponing the next flush by hours.
        delay_seconds = min(elapsed_seconds, TIMEOUT_MARGIN * self._compute_initial_timeout())
        self.schedule_step(max(MIN_TIMEOUT_SECONDS, delay_seconds), self.flush_wave)
        self._send_flush(is_probe=False)

    def _abandon_writes(self) -> None:
        self.schedule_step(FIELD_REPAIR_SECONDS, self.flush_wave)
        self._send_flush(is_probe=True)

    def _send_flush(self, *, is_probe: bool) -> None:
        self._has_abandoned_writes = True
        awaits_writes = self.job_wait.is_active or self.get_head().hash == self._slow_head_hash
        self._waves.flush_wave(Flush(self._waves.wave_id, is_probe, awaits_writes))

    def is_flushed(self) -> bool:
        """Return whether the newest wave has reached its timeout."""
        return self._is_flushed

    def await_slow_writes(self) -> bool:
        """Call after a wave without a quorum. Return whether its flush may have abandoned writes.

        If so, the remaining waves of this epoch wait for them.
        """
        head_hash = self.get_head().hash
        if not self._has_abandoned_writes or self._slow_head_hash == head_hash:
            return False
        self._slow_head_hash = head_hash
        return True

    def handle_progress(self, is_complete: bool) -> None:
        if self._on_answer is None:
            return
        if self._is_decided and self._is_decided():
            # A large host would otherwise finish the wave on all of its devices first.
            self._step += 1
            self._port.call_soon(partial(self._run_step, self._step, self._close_wave))
        elif is_complete:
            self.schedule_step(self._compute_close_delay(), self._close_wave)

    def _compute_close_delay(self) -> float:
        """In a fleet's first wave, a lost subtree's size is unknown, so no relay waits for it."""
        head = self.get_head()
        if head.partition or self._kind is not WaveKind.COLLECT or self._waves.monitor is None:
            return 0.0
        device_count, height, *_ = self._waves.measure_subtree()
        missing_share = 1 - device_count / (len(head.roster) or 1)
        if not AWAITED_UPDATE_SHARE < missing_share < AWAITED_VOTE_SHARE:
            return 0.0
        return min(FIELD_REPAIR_SECONDS, height * self._hop_seconds)

    def _probe_wave(self) -> None:
        """It repeats at doubling intervals until the timeout."""
        elapsed_seconds = self._port.get_time() - self.start_time
        remaining_seconds = self._get_timeout() - elapsed_seconds
        if elapsed_seconds < remaining_seconds:
            self.schedule_step(max(elapsed_seconds, MIN_REPAIR_SECONDS), self._probe_wave)
        else:
            self.schedule_step(max(0.0, remaining_seconds), self.flush_wave)
        self._waves.flush_wave(Flush(self._waves.wave_id, is_probe=True))

    def _run_step(self, step: int, callback: Callable[[], None]) -> None:
        if step == self._step:
            callback()

    def _compute_min_awaited_count(self) -> int:
        if not self._waves.has_field_links:
            # The root would not reopen a wave for a smaller subtree either.
            return max(2, self._waves.measure_subtree()[0] // FORWARDED_LATE_RATIO)
        head, device_count = self.get_head(), self._waves.measure_subtree()[0]
        if not head.partition and 2 * device_count < len(head.roster):
            # Until its first reply, a child with any subtree counts as one device.
            return 1
        # A first partition needs three quarters of the votes.
        is_strict = self._kind in (WaveKind.COLLECT, WaveKind.CHOICE) or not head.partition
        share = AWAITED_UPDATE_SHARE if is_strict else AWAITED_VOTE_SHARE
        # A subtree that has just moved may count twice.
        return max(2, int(share * min(device_count, len(head.roster))))

    def _get_timeout(self) -> float:
        if self._kind in self._timeouts:
            return self._timeouts[self._kind]
        if self._kind in (WaveKind.COLLECT, WaveKind.WIDE_VALIDATION):
            return self._compute_initial_timeout()
        # These have less work than a collect wave.
        return min(self._compute_initial_timeout(), self._collect_timeout_seconds)

    def _compute_initial_timeout(self) -> float:
        traversal_seconds = self._waves.measure_subtree()[1] * self._hop_seconds
        work_factor = max(1, len(self._hosted_indexes) / INITIAL_TIMEOUT_DEVICE_COUNT)
        work_seconds = work_factor * INITIAL_TIMEOUT_SECONDS[self._kind]
        return work_seconds + INITIAL_TRAVERSAL_COUNT * traversal_seconds

    def _close_wave(self) -> None:
        on_answer, self._on_answer = self._on_answer, None
        assert on_answer is not None
        duration_seconds = self._port.get_time() - self.start_time
        self.busy_seconds += duration_seconds
        device_count, height, *_ = self._waves.measure_subtree()
        if height > 2 * self._measured_height:
            # A first wave may have reached only the root's neighbors.
            self._timeouts, self._collect_timeout_seconds = {}, math.inf
            self._measured_height = height
        kind, timeout_seconds = self._kind, self._get_timeout()
        answer = self._waves.content.take_answer()
        if isinstance(answer, CensusAnswer | CollectAnswer):
            self.abstainers = answer.abstainers
        reply_count = _count_replies(answer)
        self._port.record_event(
            WaveEnd(kind.value, reply_count, duration_seconds, self._is_flushed, device_count)
        )
        # A timeout that grew with this delay would soon wait for the slow disk again.
        probe_seconds = 2 * (self._waves.get_repair_seconds() + height * self._hop_seconds)
        write_delay_seconds = probe_seconds if self._has_abandoned_writes else 0
        # A wave outlasts its timeout without a flush if the process was paused.
        if self._is_flushed or duration_seconds > timeout_seconds + write_delay_seconds:
            ceiling_seconds = max(timeout_seconds, TIMEOUT_MARGIN * self._compute_initial_timeout())
            self._timeouts[kind] = min(TIMEOUT_GROWTH * timeout_seconds, ceiling_seconds)
        elif duration_seconds <= timeout_seconds:
            # Rise to a slow wave at once, and fall by at most half after a quick one.
            measured_seconds = MIN_TIMEOUT_SECONDS + TIMEOUT_MARGIN * duration_seconds
            self._timeouts[kind] = max(measured_seconds, timeout_seconds / 2)
            if kind is WaveKind.COLLECT:
                self._collect_timeout_seconds = measured_seconds
            elif kind is WaveKind.CENSUS and height:
                self._add_census_time(duration_seconds, height)
        on_answer(answer)

    def _add_census_time(self, duration_seconds: float, height: int) -> None:
        self.census_seconds = duration_seconds
        # A wave that waited for a dead link says little about the latency of a hop, so the
        # estimate rises only after two slow ones. All repair times follow it.
        measured_seconds = duration_seconds / (2 * height)
        hop_seconds = min(measured_seconds, self._census_hop_seconds, 2 * self._hop_seconds)
        self._hop_seconds = max(hop_seconds, self._min_hop_seconds)
        self._census_hop_seconds = measured_seconds
