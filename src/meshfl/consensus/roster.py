"""A proposer's changes to the roster and to the clusters' member counts.

Both shrink slowly, so that a sequence of cuts cannot turn a minority into a quorum. The timers are
volatile: a new proposer starts them again, which only delays a change.
"""

from itertools import chain, islice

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
        # The allowance for evictions has been used up to this time.
        self._eviction_time = now
        # The time and count of the last hour's evictions.
        self._evictions: list[tuple[float, int]] = []
        # Disjoint sets of absent voters, each with the time since when; the oldest comes first.
        self._absences: list[tuple[float, BitMap]] = []
        self._shrink_times: dict[str, float] = {}

    def plan_roster(self, head: Epoch, tally: Tally, now: float) -> AbstractBitMap:
        """Return the roster of the epoch after `head`, given the tally of its collect wave."""
        length = head.record.ancestor_count
        if self._planned_length is None or length > self._planned_length:
            # Another proposer has committed epochs, and may have used the allowances.
            self._restart_timers(now)
        self._planned_length = length + 1
        roster = BitMap(head.roster)
        overdue = self._track_absences(roster - tally.present, now)
        device_seconds = 3600 / (MAX_SHRINK_PER_HOUR * len(roster))
        # An unused allowance does not accumulate.
        self._eviction_time = (
            max(self._eviction_time, now - max(3600, device_seconds)) if overdue else now
        )
        self._evictions = [(time, count) for time, count in self._evictions if time > now - 3600]
        recent_count = sum(count for _, count in self._evictions)
        allowance = min(
            max(1, int(MAX_SHRINK_PER_HOUR * (len(roster) + recent_count))) - recent_count,
            int((now - self._eviction_time) / device_seconds + 1e-9),
            len(roster) - WITNESS_COUNT,
        )
        evicted = BitMap(islice(chain.from_iterable(overdue), max(0, allowance)))
        admitted = tally.confirmed - roster
        is_large = len(head.encoded_roster) > SMALL_ROSTER_BYTES
        if is_large and len(evicted) + len(admitted) < BATCH_FRACTION * len(roster):
            return roster
        self._eviction_time += device_seconds * len(evicted)
        if evicted:
            self._evictions.append((now, len(evicted)))
        return (roster - evicted) | admitted

    def _track_absences(self, absent: BitMap, now: float) -> list[BitMap]:
        """Return the voters that have been absent for the timeout, the longest absent first."""
        absences = [(since, kept) for since, old in self._absences if (kept := old & absent)]
        timeout_seconds = self._eviction_timeout_seconds
        # Merging a recent set into the new one, under the later time, bounds the list.
        if len(absences) > 1 and now - absences[-2][0] < timeout_seconds / 8:
            absences.pop()
        self._absences = [*absences, (now, absent.difference(BitMap(), *(v for _, v in absences)))]
        return [voters for since, voters in absences if now - since >= timeout_seconds]

    def plan_member_count(
        self, cluster_id: str, member_count: int, answered_count: int, now: float
    ) -> int:
        since = self._shrink_times.setdefault(cluster_id, now)
        allowance = compute_shrink_allowance(member_count, now - since)
        if allowance or answered_count >= member_count:
            self._shrink_times[cluster_id] = now
        return max(answered_count, member_count - allowance)
