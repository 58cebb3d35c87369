"""The part of a record that tells whether any older record is its ancestor.

A chain is divided into segments, as Raft's log is into terms. A segment never branches, and its
identifier is a hash of its first record's parent and nonce. A record is therefore an ancestor of a
newer one exactly if the newer one lists the same segment at that record's number.

Proposers can change often, so their list may be truncated. A second list starts a segment only at a
gap in the epoch numbers, which is rare. A quorum that needs old disks or unconfirmed copies creates
a gap or a first record, so that list reveals their forks too.

A third list has the gaps that start a generation. Such a gap may hide further records of the former
generation, which it supersedes; see meshfl.consensus.generations.
"""

import hashlib

from msgspec import Struct

# One new proposer, and one fleet-wide restart, per day for 11 years. A segment takes 11 to 15 bytes
# of a whole record, and about 1% of that in a delta.
MAX_SEGMENT_COUNT = MAX_GAP_SEGMENT_COUNT = 4096
# A shorter list is complete. Releases up to 0.3 truncated both lists to this length.
MIN_TRUNCATED_COUNT = 32
_ID_BITS = 31
# The identifier for a generation's first record, and for the records of releases up to 0.2.0.
_NO_SEGMENT = 0

# The number of the record before the segment, and the segment's identifier.
Segment = tuple[int, int]


class Lineage(Struct, frozen=True, array_like=True):
    """A chain's changes of proposer and fleet-wide restarts, which reveal forks."""

    # The newest last. One starts unless a record directly follows its proposer's previous one.
    proposer_segments: tuple[Segment, ...] = ()
    gap_segments: tuple[Segment, ...] = ()
    # The newest record that resolved a fork, and its voters; see meshfl.consensus.forks.
    resolution_number: int = 0
    resolution_voter_count: int = 0
    # The numbers of the two records around each start of a generation.
    generation_gaps: tuple[tuple[int, int], ...] = ()

    def get_branch_id(self) -> int:
        """Return the identifiers of the record's own two segments, as one integer."""
        if not self.proposer_segments:
            return _NO_SEGMENT
        return self.proposer_segments[-1][1] << _ID_BITS | self.gap_segments[-1][1]

    def excludes_record(self, number: int, branch_id: int) -> bool:
        """Return whether a record that is not newer than this one is provably on another chain."""
        if self.find_generation_parent(number) is not None:
            return False
        proposer_id, gap_id = divmod(branch_id, 1 << _ID_BITS)
        return _has_other_segment(self.proposer_segments, number, proposer_id) or (
            _has_other_segment(self.gap_segments, number, gap_id)
        )

    def find_generation_parent(self, number: int) -> int | None:
        """Return the last ancestor below `number`, if the start of a generation has skipped it."""
        return next((low for low, high in self.generation_gaps if low < number < high), None)

    def find_branch_id(self, number: int) -> int | None:
        """Return that of the ancestor `number`, or None if a list does not reach back to it."""
        proposer_id = _find_segment_id(self.proposer_segments, number)
        gap_id = _find_segment_id(self.gap_segments, number)
        return None if proposer_id is None or gap_id is None else proposer_id << _ID_BITS | gap_id

    def start_segment(
        self, parent_number: int, parent_hash: bytes, number: int, nonce: int, voter_count: int
    ) -> "Lineage":
        """Return the lineage of record `number`, which resolves a fork if `voter_count` > 0."""
        digest = hashlib.sha256(parent_hash + nonce.to_bytes(8)).digest()
        segment = parent_number, int.from_bytes(digest) % ((1 << _ID_BITS) - 1) + 1
        gap_segments = self.gap_segments
        if number > parent_number + 1 or not gap_segments:
            gap_segments = (*gap_segments, segment)[-MAX_GAP_SEGMENT_COUNT:]
        return Lineage(
            (*self.proposer_segments, segment)[-MAX_SEGMENT_COUNT:],
            gap_segments,
            number if voter_count else self.resolution_number,
            voter_count or self.resolution_voter_count,
            self.generation_gaps,
        )

    def find_common_number(self, other: "Lineage") -> int:
        """Return the number of the last common ancestor of two conflicting records.

        If the proposer segments no longer reach back to it, old disks have forked the chain at its
        first gap that only one side lists. Copies of a node fork it without a gap, which no list
        locates; if the lists indicate that case, the result is a lower bound.
        """
        if bounds := _bound_common_number(self.proposer_segments, other.proposer_segments):
            return bounds[1]
        lower, upper = _bound_common_number(self.gap_segments, other.gap_segments) or (0, 0)
        segment_ids = {_find_segment_id(side.proposer_segments, upper) for side in (self, other)}
        is_earlier = len(segment_ids - {None}) > 1
        is_resolution = upper in (self._find_resolution_parent(), other._find_resolution_parent())
        return lower if is_earlier or is_resolution else upper

    def _find_resolution_parent(self) -> int | None:
        numbers = (number for number, _ in self.gap_segments if number < self.resolution_number)
        return max(numbers, default=None)


def _find_segment_id(segments: tuple[Segment, ...], number: int) -> int | None:
    """Return None if `segments` do not reach back to record `number`."""
    for parent_number, segment_id in reversed(segments):
        if parent_number < number:
            return segment_id
    return _NO_SEGMENT if len(segments) < MIN_TRUNCATED_COUNT else None


def _has_other_segment(segments: tuple[Segment, ...], number: int, segment_id: int) -> bool:
    return _find_segment_id(segments, number) not in (None, segment_id)


def _bound_common_number(
    first: tuple[Segment, ...], second: tuple[Segment, ...]
) -> tuple[int, int] | None:
    """Return the first and last number of the newest shared segment; None if it was dropped."""
    if shared := set(first) & set(second):
        start = max(shared)[0] + 1
    elif max(len(first), len(second)) < MIN_TRUNCATED_COUNT:
        start = 0
    else:
        return None
    ends = (number for number, _ in (*first, *second) if number >= start)
    return start, min(ends, default=start)


NO_LINEAGE = Lineage()
