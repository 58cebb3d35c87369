"""How often a root may start waves, which depends on what they cost on its links."""

import math
from abc import ABC, abstractmethod
from typing import ClassVar

from meshfl.mesh.backoff import BACKOFF_FACTOR
from meshfl.mesh.monitor import FIELD_REPAIR_SECONDS
from meshfl.mesh.runner import WaveRunner
from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch

# A cluster's first rounds run back to back, whatever the round interval.
WARM_UP_ROUND_COUNT = 3
# A fleet with this share of its roster is not waiting for more devices.
COMPLETE_SHARE = 0.99
# The return of this share of the roster is reason for an early round. It exceeds the 1.25% that
# return in an ordinary round at 5% churn an hour.
RESTARTED_SHARE = 0.03

# An idle fleet on stream links spends at most this share of the time on census waves, and takes at
# least this many per round, so that a minority soon reports its pause.
IDLE_DUTY_CYCLE = 0.005
IDLE_CENSUS_COUNT = 8

# On field links, a token bucket pays for the time of all waves, and a round starts early only if
# the bucket holds its cost. It fills at this rate, and holds the credit or debt of one interval.
# A long round is thus never early. It would precede the keepalives, and miss most of a deep tree.
ROUND_DUTY_CYCLE = 0.04
# During a rollout, rounds are this share of the interval apart, whatever the bucket holds. A round
# that left a cluster without a version may be repeated as soon, once until the tree grows: the
# cluster's majority may be behind a cut.
SHORT_INTERVAL_SHARE = 0.25


class Cadence(ABC):
    # Without a confirmed majority, the root waits this long for further voters.
    grace_seconds: ClassVar[float]
    # The first delay of a backoff, and its ceiling however short the round interval.
    min_delay_seconds: ClassVar[float]
    min_ceiling_seconds: ClassVar[float]

    def __init__(self, port: Port, runner: WaveRunner) -> None:
        self._port = port
        self._runner = runner
        self._interval_seconds, self.max_delay_seconds = 0.0, self.min_ceiling_seconds
        # No round starts early before this time.
        self.early_round_time = -math.inf
        # From this time on, growth may repeat the newest round. Infinite if that was complete.
        self.repeat_time = math.inf

    @abstractmethod
    def set_round_interval(self, seconds: float) -> None: ...

    def choose_interval(self, epoch: Epoch) -> float:
        """Return the time between the starts of the round that decided `epoch` and the next."""
        return self._interval_seconds

    @abstractmethod
    def add_round(self, start_time: float, next_start_time: float, is_complete: bool) -> None:
        """Account for the round that was decided. `is_complete`: each cluster got a version."""

    @abstractmethod
    def handle_growth(self) -> None:
        """The tree has notably more devices than at any time since just before the newest round."""

    def announce_pause(self, pause_seconds: float) -> int:
        """Record the pause of a census. Return how many rounds an idle device may have missed."""
        return 0

    @abstractmethod
    def compute_idle_seconds(self, change_time: float) -> float:
        """Return the pause between censuses of a fleet whose size last changed at `change_time`."""

    @abstractmethod
    def get_count_time(self) -> float:
        """Return the time from which the voters of the newest wave count as present."""


class StreamCadence(Cadence):
    grace_seconds = 5.0
    min_delay_seconds = 0.02
    min_ceiling_seconds = 0.25

    def set_round_interval(self, seconds: float) -> None:
        self._interval_seconds = seconds
        self.max_delay_seconds = max(self.min_ceiling_seconds, seconds / IDLE_CENSUS_COUNT)

    def add_round(self, start_time: float, next_start_time: float, is_complete: bool) -> None:
        """Stream links put no limit on early rounds."""

    def handle_growth(self) -> None:
        """Stream links put no limit on repeated rounds."""

    def compute_idle_seconds(self, change_time: float) -> float:
        busy_seconds = self._runner.census_seconds / IDLE_DUTY_CYCLE
        # The interval doubles while nothing changes.
        seconds = max(1.0, busy_seconds, self._port.get_time() - change_time)
        return min(seconds, self.max_delay_seconds)

    def get_count_time(self) -> float:
        return self._port.get_time()


class FieldCadence(Cadence):
    # Covers the 10 s after which a starting device gives up on a silent uplink.
    grace_seconds = 15.0
    # A census costs each device 0.5 kB.
    min_delay_seconds = 1.0
    min_ceiling_seconds = 60.0

    def __init__(self, port: Port, runner: WaveRunner) -> None:
        super().__init__(port, runner)
        # The wave time that the bucket has paid for, and when its balance is 0.
        self._charged_seconds, self._empty_time = 0.0, -math.inf
        # The end of the newest round that showed a rollout.
        self._rollout_time = -math.inf
        # By the keepalive time of each announced pause, the rounds that have started before it.
        self._early_round_counts: dict[float, int] = {}
        self._may_repeat = True

    def set_round_interval(self, seconds: float) -> None:
        self._interval_seconds = seconds
        self.max_delay_seconds = max(self.min_ceiling_seconds, seconds)
        self._runner.round_seconds = max(FIELD_REPAIR_SECONDS, seconds)

    def announce_pause(self, pause_seconds: float) -> int:
        now = self._port.get_time()
        counts = {time: count for time, count in self._early_round_counts.items() if time > now}
        self._early_round_counts = {now + pause_seconds - FIELD_REPAIR_SECONDS: 0} | counts
        return max(counts.values(), default=0)

    def choose_interval(self, epoch: Epoch) -> float:
        """A rollout resets the interval, which then backs off with the time since."""
        entries, size = epoch.record.clusters, len(epoch.roster)
        joining_count = sum(entry.joining_count for entry in entries)
        member_count = sum(entry.max_member_count for entry in entries)
        is_new = (epoch.number, WARM_UP_ROUND_COUNT) in [
            (e.head.version, e.head.round) for e in entries
        ]
        is_rollout = joining_count >= RESTARTED_SHARE * size
        is_rollout |= is_new and member_count < COMPLETE_SHARE * size
        now, interval_seconds = self._port.get_time(), self._interval_seconds
        if is_rollout:
            self._rollout_time = now
        backoff_seconds = min(BACKOFF_FACTOR * (now - self._rollout_time), interval_seconds)
        return max(SHORT_INTERVAL_SHARE * interval_seconds, backoff_seconds)

    def add_round(self, start_time: float, next_start_time: float, is_complete: bool) -> None:
        now, interval_seconds = self._port.get_time(), self._interval_seconds
        for check_in_time in self._early_round_counts:
            self._early_round_counts[check_in_time] += 1
        # The time in which the bucket earns this round.
        cost_seconds = (self._runner.busy_seconds - self._charged_seconds) / ROUND_DUTY_CYCLE
        self._charged_seconds = self._runner.busy_seconds
        empty_time = max(self._empty_time, start_time - interval_seconds)
        if next_start_time > -math.inf:
            # The warm-up is free, which leaves credit for the devices that missed it.
            empty_time += cost_seconds
        self._empty_time = min(empty_time, now + interval_seconds)
        is_affordable = cost_seconds <= interval_seconds
        self.early_round_time = self._empty_time + cost_seconds if is_affordable else math.inf
        repeat_seconds = math.inf if is_complete else SHORT_INTERVAL_SHARE * interval_seconds
        self.repeat_time = start_time + repeat_seconds
        if self._may_repeat:
            self.early_round_time = min(self.early_round_time, self.repeat_time)
        # An epoch that the next follows at once, such as a new partition, uses no repeat.
        self._may_repeat = is_complete or (self._may_repeat and next_start_time <= now)
        self._runner.round_seconds = max(now, next_start_time) - start_time

    def handle_growth(self) -> None:
        self._may_repeat = True
        self.early_round_time = min(self.early_round_time, self.repeat_time)

    def compute_idle_seconds(self, change_time: float) -> float:
        return math.inf

    def get_count_time(self) -> float:
        """A wave is slow, and includes the devices that join while it runs."""
        return self._runner.start_time
