"""Tells whether two history files of one node are of successive boots, or of copies that both ran.

Files are successive unless the histories prove otherwise, so a boot that an old epoch confirmed
stays a violation. For example, one file commits epochs 1 to 5 and 9, and another boots after 5 and
commits 6 to 8: they are copies. Had it booted after 9, the files would be successive.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable

from meshfl.protocol.history import Boot, Commit, Entry, Vote


class EpochTimeline:
    """When the boots of one file started, and which epochs they committed and voted for."""

    def __init__(self, entries: Iterable[Entry]) -> None:
        # The time and the number of each commit that raised the file's newest epoch.
        self._commits: list[tuple[float, int]] = [(-math.inf, -1)]
        # The time of each confirmed boot, and its first epoch as a member.
        self._boots: list[tuple[float, int]] = []
        self._first_vote_epoch = math.inf
        boot_time = None
        for entry in entries:
            match entry.event:
                case Boot():
                    boot_time = entry.time
                case Vote(epoch):
                    self._first_vote_epoch = min(self._first_vote_epoch, epoch)
                case Commit(epoch, _, cluster_id):
                    if epoch > self.last_epoch:
                        self._commits.append((max(entry.time, self._commits[-1][0]), epoch))
                    if cluster_id and boot_time is not None:
                        self._boots.append((boot_time, epoch))
                        boot_time = None

    @property
    def first_confirmation(self) -> float:
        return self._boots[0][1] if self._boots else math.inf

    @property
    def last_epoch(self) -> int:
        return self._commits[-1][1]

    def is_concurrent_copy(self, earlier: "EpochTimeline") -> bool:
        """`earlier` has no later `first_confirmation` than this timeline.

        A clock alone excuses nothing: this file must also have voted in one of the shared epochs.
        """
        return (
            max(self.first_confirmation, self._first_vote_epoch) <= earlier.last_epoch
            and self._has_fresh_boots(earlier)
            and earlier._has_fresh_boots(self)
        )

    def _has_fresh_boots(self, other: "EpochTimeline") -> bool:
        """Return whether each boot was confirmed above all that `other` had committed before it."""
        return all(
            epoch > other._commits[bisect_left(other._commits, (boot_time,)) - 1][1]
            for boot_time, epoch in self._boots
        )


def select_copy(timeline: EpochTimeline, copies: list[list[EpochTimeline]]) -> int:
    """Return the index of the most advanced of `copies` that `timeline` can continue.

    Return `len(copies)` if it ran concurrently with each of them.
    """
    indexes = (
        i for i, files in enumerate(copies) if not any(map(timeline.is_concurrent_copy, files))
    )
    return max(indexes, key=lambda index: copies[index][-1].last_epoch, default=len(copies))
