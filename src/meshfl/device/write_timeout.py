"""How long a proposer's waves wait for a disk. Only speed and liveness depend on it."""

from collections import Counter, deque

from meshfl.consensus.majority import count_required_members
from meshfl.membership.wire.reports import MembershipReport
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.records import NO_EPOCH, Epoch
from meshfl.protocol.votes import MAX_RAISED_WRITE_TIMEOUT_MILLISECONDS

# An epoch waits for about 4 writes in a row. If each takes this share of the epoch, a slow disk
# makes the epoch at most 1.5 times as long.
EPOCH_SHARE = 1 / 12
# Healthy disks on a busy machine take this long now and then.
MIN_TIMEOUT_SECONDS = 0.15
# A hung disk delays an epoch that the operator requests by this long, whatever the round interval.
MAX_INTERVAL_SHARE_SECONDS = 75.0
# The quorum may need the slow disks, so each failed attempt doubles the timeout, up to this value.
# Each epoch then takes back a tenth, so that a fleet of slow disks repeats one attempt in 7 epochs.
MAX_BACKOFF_SECONDS = MAX_RAISED_WRITE_TIMEOUT_MILLISECONDS / 1000
BACKOFF_DECAY = 0.9
# The timeout follows the longest of this many epochs, since some have no training.
DURATION_COUNT = 3


def compute_required_timeout(head: Epoch, answer: CollectAnswer) -> float | None:
    """Return the lowest timeout in seconds that gives a majority to each cluster that can get one.

    Return None if the slow members of `answer` complete no cluster's majority.
    """
    entries = head.record.clusters
    member_counts = Counter(
        {total.cluster_index: total.member_count for total in answer.training.sums}
    )
    report = answer.membership or MembershipReport()
    slow_counts = sorted((report.slow_member_counts or {}).items())
    # A member that needed no write for this wave would miss the next ones.
    for (index, _, is_counted), count in slow_counts:
        member_counts[index] -= count if is_counted else 0
    timeouts = []
    for (index, milliseconds, _), count in slow_counts:
        if index >= len(entries):
            continue
        missing_count = count_required_members(entries[index].member_count) - member_counts[index]
        if 0 < missing_count <= count:
            timeouts.append(milliseconds / 1000)
        member_counts[index] += count
    return max(timeouts, default=None)


class WriteTimeout:
    def __init__(self, round_interval_seconds: float, initial_seconds: float) -> None:
        share_seconds = min(EPOCH_SHARE * round_interval_seconds, MAX_INTERVAL_SHARE_SECONDS)
        self._min_seconds = max(MIN_TIMEOUT_SECONDS, share_seconds)
        self._recent_seconds = deque([initial_seconds], maxlen=DURATION_COUNT)
        self._backoff_seconds = self._start_time = 0.0
        self._head = NO_EPOCH

    def _get_seconds(self) -> float:
        return max(self._min_seconds, self._backoff_seconds, *self._recent_seconds)

    def raise_timeout(self, seconds: float) -> bool:
        """Give the next attempt a timeout of at least `seconds`; return whether it has grown."""
        seconds = min(seconds, MAX_BACKOFF_SECONDS)
        if is_longer := seconds > self._get_seconds():
            self._backoff_seconds = seconds
        return is_longer

    def start_attempt(self, head: Epoch, now: float) -> float:
        """Return the timeout in seconds for an attempt at the epoch after `head`."""
        seconds = self._get_seconds()
        if head.hash == self._head.hash:
            self._backoff_seconds = min(2 * seconds, MAX_BACKOFF_SECONDS)
        self._head, self._start_time = head, now
        return max(seconds, self._backoff_seconds)

    def cancel_attempt(self) -> None:
        """The attempt had its quorum, so the next one gets no longer timeout."""
        self._head = NO_EPOCH

    def finish_epoch(self, now: float) -> None:
        self._recent_seconds.append(EPOCH_SHARE * (now - self._start_time))
        # A fleet's first attempts fail because its nodes are still starting.
        self._backoff_seconds *= BACKOFF_DECAY if self._head.partition else 0
