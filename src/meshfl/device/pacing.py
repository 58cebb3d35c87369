"""When a proposer starts its next wave. Only liveness and cost depend on these times."""

import math

from meshfl.consensus.quorum import Tally
from meshfl.protocol.records import Epoch

# A cluster's first rounds run back to back, whatever the round interval.
WARM_UP_ROUND_COUNT = 3
# Without a confirmed majority, the proposer waits for this share of the roster, or until no
# voter has been added for the grace period.
COMPLETE_SHARE = 0.99
GRACE_SECONDS = 5.0
# An idle fleet starts a round early to confirm this share of restarted devices.
RESTARTED_SHARE = 0.03
MIN_RETRY_SECONDS = 0.02
# An idle fleet spends at most this share of the time on census waves.
IDLE_DUTY_CYCLE = 0.005
# Each wake restarts the doubling of the idle interval, which costs about 1 kB per device.
MAX_WAKES_PER_ROUND = 1


class Pacer:
    def __init__(self, round_interval_seconds: float) -> None:
        self._round_interval_seconds = round_interval_seconds
        self.max_idle_seconds = max(0.25, round_interval_seconds / 8)
        self._retry_seconds = MIN_RETRY_SECONDS
        self._round_start = 0.0
        self._wake_count = 0
        self._due_time = -math.inf
        self._versionless_epoch_count = 0
        self._voter_count = 0
        self._growth_time = 0.0
        self._was_complete = False
        # The number of present devices when it last changed notably, and that time.
        self._present_count = 0
        self._change_time = 0.0

    def check_presence(self, present_count: int, roster_size: int) -> bool:
        """Return whether this wave or an earlier one of the epoch reached nearly every voter."""
        self._was_complete |= present_count >= COMPLETE_SHARE * roster_size > 0
        return self._was_complete

    def may_proceed(self, tally: Tally, now: float, census_seconds: float) -> bool:
        if abs(len(tally.present) - self._present_count) >= RESTARTED_SHARE * tally.roster_size:
            self._present_count, self._change_time = len(tally.present), now
        if tally.has_confirmed_majority() or not tally.has_quorum():
            self._voter_count, self._was_complete = 0, False
            return tally.has_quorum()
        if COMPLETE_SHARE * tally.voter_count > self._voter_count:
            self._voter_count, self._growth_time = tally.voter_count, now
            self._retry_seconds = MIN_RETRY_SECONDS
        is_settled = now - self._growth_time >= max(GRACE_SECONDS, census_seconds)
        return is_settled or self.check_presence(tally.voter_count, tally.roster_size)

    def take_retry_delay(self) -> float:
        delay_seconds = self._retry_seconds
        self._retry_seconds = min(1.2 * delay_seconds, self.max_idle_seconds, GRACE_SECONDS)
        return delay_seconds

    def get_idle_delay(self, now: float, census_seconds: float) -> float:
        """Return the pause before the next census. As in Trickle, it doubles up to a limit."""
        interval_seconds = max(1.0, census_seconds / IDLE_DUTY_CYCLE, now - self._change_time)
        return min(interval_seconds, self.max_idle_seconds, self._due_time - now)

    def get_pause_delay(self, now: float, census_seconds: float) -> float:
        """Return the additional pause between census waves on a side without a quorum."""
        return min(census_seconds + (now - self._change_time) / 8, self.max_idle_seconds)

    def admit_wake(self, now: float) -> bool:
        self._wake_count += 1
        if self._wake_count <= MAX_WAKES_PER_ROUND:
            self._change_time = now
        return self._wake_count <= MAX_WAKES_PER_ROUND

    def is_round_due(self, now: float) -> bool:
        return now >= self._due_time - 1e-3

    def add_census(self, tally: Tally, now: float) -> None:
        if len(tally.present) - len(tally.confirmed) >= RESTARTED_SHARE * tally.roster_size:
            self._due_time, self._change_time = -math.inf, now

    def start_round(self, now: float) -> None:
        self._round_start, self._wake_count = now, 0

    def finish_epoch(self, epoch: Epoch, *, is_recovered: bool) -> float:
        """Set the time of the next round, and return the delay before the next wave."""
        heads = [entry.head for entry in epoch.record.clusters]
        rounds = [head.round for head in heads if head.version == epoch.number]
        self._versionless_epoch_count = 0 if rounds else self._versionless_epoch_count + 1
        # An epoch without versions normally prepares the next: it partitions or confirms devices.
        is_stalled = self._versionless_epoch_count > WARM_UP_ROUND_COUNT
        if is_stalled or (not is_recovered and min(rounds, default=0) >= WARM_UP_ROUND_COUNT):
            self._due_time = self._round_start + self._round_interval_seconds
        if is_stalled:
            return self.take_retry_delay()
        self._retry_seconds = MIN_RETRY_SECONDS
        return 0.0
