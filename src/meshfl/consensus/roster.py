"""A proposer's changes to the roster and to the clusters' member counts.

Both shrink slowly, so that a sequence of cuts cannot turn a minority into a quorum. The timers are
volatile: a new proposer starts them again, which only delays a change.
"""

from pyroaring import AbstractBitMap, BitMap

from meshfl.consensus.quorum import Tally
from meshfl.protocol.records import WITNESS_COUNT, Epoch

MAX_SHRINK_PER_HOUR = 0.1
# A changed roster goes to every device. Above this size, changes wait for a full batch.
SMALL_ROSTER_BYTES = 1024
BATCH_FRACTION = 1 / 32


def compute_shrink_allowance(count: int, elapsed_seconds: float) -> int:
    """Return by how much `count` may shrink, `elapsed_seconds` after it last did."""
    hourly_limit = count * MAX_SHRINK_PER_HOUR
    return int(min(hourly_limit * elapsed_seconds / 3600, max(1, hourly_limit)))


class RosterPlanner:
    def __init__(self, eviction_timeout_seconds: float) -> None:
        self._eviction_timeout_seconds = eviction_timeout_seconds
        self._planned_length: int | None = None
        self._restart_timers(0.0)

    def _restart_timers(self, now: float) -> None:
        self._window_start = now
        self._eviction_time = now
        # Devices that answered in the current window, and voters that missed the previous one.
        self._seen = BitMap()
        self._absent = BitMap()
        self._shrink_times: dict[str, float] = {}

    def plan_roster(self, head: Epoch, tally: Tally, now: float) -> AbstractBitMap:
        """Return the roster of the epoch after `head`, given the tally of its collect wave."""
        length = head.number - head.record.skipped_count
        if self._planned_length is None or length > self._planned_length:
            # Another proposer has committed epochs, and may have used the allowances.
            self._restart_timers(now)
        self._planned_length = length + 1
        roster = BitMap(head.roster)
        self._seen |= tally.present
        self._absent -= tally.present
        if now - self._window_start >= self._eviction_timeout_seconds:
            self._absent = roster - self._seen
            self._window_start, self._seen = now, BitMap()
        allowance = min(
            compute_shrink_allowance(len(roster), now - self._eviction_time),
            len(roster) - WITNESS_COUNT,
        )
        evicted = BitMap((self._absent & roster).to_array()[: max(0, allowance)])
        if not self._absent.intersect(roster):
            # An unused allowance does not accumulate.
            self._eviction_time = now
        admitted = tally.confirmed - roster
        is_large = len(head.encoded_roster) > SMALL_ROSTER_BYTES
        if is_large and len(evicted) + len(admitted) < BATCH_FRACTION * len(roster):
            return roster
        if evicted:
            self._eviction_time = now
        return (roster - evicted) | admitted

    def plan_member_count(
        self, cluster_id: str, member_count: int, answered_count: int, now: float
    ) -> int:
        since = self._shrink_times.setdefault(cluster_id, now)
        allowance = compute_shrink_allowance(member_count, now - since)
        if allowance or answered_count >= member_count:
            self._shrink_times[cluster_id] = now
        return max(answered_count, member_count - allowance)
