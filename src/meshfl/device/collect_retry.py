"""Decides when the proposer repeats a collect wave that had a quorum.

- A relay died with a cluster's sum. Each sum is sent once, so its orphans do not send theirs again
  in the same wave. Members keep their update for the epoch, so a repeated wave needs no training.
- A fleet's first survey timed out, and fewer signatures are pending than in any earlier attempt.
"""

import math

from meshfl.consensus.majority import count_required_members
from meshfl.consensus.quorum import Tally
from meshfl.protocol.answers import CollectAnswer, get_survey
from meshfl.protocol.records import Epoch

# Bounds the time for which clusters that fail in turn delay the others.
MAX_RETRY_COUNT = 3


class CollectRetry:
    def __init__(self) -> None:
        self._head_hash = b""
        self._retry_count = 0
        # The indexes of the clusters that had their majority in the previous collect wave.
        self._complete_indexes: set[int] = set()
        self._min_pending_count = math.inf

    def is_needed(self, head: Epoch, answer: CollectAnswer, tally: Tally) -> bool:
        """Record a collect wave after `head`, and return whether to repeat it.

        A cluster that has lost its majority for good causes one retry, in one epoch.
        """
        if not head.partition:
            pending_count = get_survey(answer).pending_count
            if has_progress := 0 < pending_count < self._min_pending_count:
                self._min_pending_count = float(pending_count)
            return has_progress
        entries = head.record.clusters
        if head.hash != self._head_hash:
            self._head_hash, self._retry_count = head.hash, 0
            self._complete_indexes = {
                index
                for index, entry in enumerate(entries)
                if entry.head.version == head.number or entry.answered_count is None
            }
        expected_indexes = self._complete_indexes
        member_counts = {total.cluster_index: total.member_count for total in answer.training.sums}
        self._complete_indexes = {
            index
            for index, entry in enumerate(entries)
            if member_counts.get(index, 0) >= count_required_members(entry.member_count)
        }
        # An unconfirmed device has no sum to lose, so a retry after a blackout would gain nothing.
        heard_count = sum(member_counts.values()) + len(tally.present) - len(tally.confirmed)
        if not any(
            member_counts.get(index, 0) + len(head.roster) - heard_count
            >= count_required_members(entries[index].member_count)
            for index in expected_indexes - self._complete_indexes
        ):
            return False
        self._retry_count += 1
        return self._retry_count <= MAX_RETRY_COUNT
