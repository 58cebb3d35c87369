"""Decides when the proposer repeats a collect wave that had a quorum.

- A relay died with a cluster's sum. Each sum is sent once, so its orphans do not send theirs again
  in the same wave. Members keep their update for the epoch, so a repeated wave needs no training.
  A device that the preceding census lacked too is absent, and has lost no sum.
- A fleet's first survey timed out, and fewer signatures are pending than in any earlier attempt.
- A wave timed out while trials of new settings were running, whose failure could refuse them.
"""

import math

from pyroaring import AbstractBitMap

from meshfl.consensus.majority import count_required_members
from meshfl.consensus.quorum import NO_DEVICES, Tally
from meshfl.protocol.answers import CollectAnswer, get_survey
from meshfl.protocol.policy import SettingValues, compute_trial_timeout
from meshfl.protocol.records import Epoch

# Bounds the time for which clusters that fail in turn delay the others.
MAX_RETRY_COUNT = 3


def _count_members(answer: CollectAnswer) -> dict[int, int]:
    return {total.cluster_index: total.member_count for total in answer.training.sums}


def _select_complete_indexes(head: Epoch, member_counts: dict[int, int]) -> set[int]:
    return {
        index
        for index, entry in enumerate(head.record.clusters)
        if member_counts.get(index, 0) >= count_required_members(entry.member_count)
    }


class CollectRetry:
    def __init__(self) -> None:
        self._head_hash = b""
        self._retry_count = 0
        # The indexes of the clusters that had their majority in the previous collect wave.
        self._complete_indexes: set[int] = set()
        # The voters that the newest census lacked, until the next collect wave.
        self._absent_voters: AbstractBitMap = NO_DEVICES
        self._min_pending_count = math.inf
        # The head's hash and the settings of the newest trial, and the time by which it has ended.
        self._trial_key: tuple[bytes, SettingValues] | None = None
        self._trial_deadline = 0.0

    def add_census(self, head: Epoch, tally: Tally) -> None:
        self._absent_voters = head.roster - tally.present

    def awaits_trials(
        self,
        head: Epoch,
        answer: CollectAnswer,
        values: SettingValues,
        now: float,
        round_interval_seconds: float,
    ) -> bool:
        """Return whether to repeat a wave that tried `values` and timed out.

        A device abstains while its trial runs, but also if its disk fails, so the wait is bounded.
        """
        if not (values and answer.abstainers):
            return False
        if self._trial_key != (head.hash, values):
            self._trial_key = head.hash, values
            self._trial_deadline = now + compute_trial_timeout(round_interval_seconds)
        complete_indexes = _select_complete_indexes(head, _count_members(answer))
        lacks_majority = len(complete_indexes) < len(head.record.clusters)
        is_undecided = lacks_majority or answer.training.trial_failures is not None
        return is_undecided and now < self._trial_deadline

    def is_needed(self, head: Epoch, answer: CollectAnswer, tally: Tally) -> bool:
        """Record a collect wave after `head`, and return whether to repeat it.

        A cluster that has lost its majority for good causes one retry, in one epoch.
        """
        absent_count, self._absent_voters = len(self._absent_voters - tally.present), NO_DEVICES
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
        member_counts = _count_members(answer)
        self._complete_indexes = _select_complete_indexes(head, member_counts)
        # An unconfirmed device has no sum to lose, so a retry after a blackout would gain nothing.
        heard_count = sum(member_counts.values()) + len(tally.present) - len(tally.confirmed)
        if not any(
            member_counts.get(index, 0) + len(head.roster) - absent_count - heard_count
            >= count_required_members(entries[index].member_count)
            for index in expected_indexes - self._complete_indexes
        ):
            return False
        self._retry_count += 1
        return self._retry_count <= MAX_RETRY_COUNT
