"""The part of a record that tells whether any older record is its ancestor.

A chain is divided into segments, as Raft's log is into terms. A segment never branches, and its
identifier is a hash of its first record's parent and nonce. A record is therefore an ancestor of a
newer one exactly if the newer one lists the same segment at that record's number.

Proposers change often, so their segments reach back only a limited time. A second list starts a
segment only at a gap in the epoch numbers. Old disks always create a gap or a first record, so that
list reveals their forks for much longer.
"""

import hashlib

from msgspec import Struct

# A segment takes up to 11 bytes of a whole record, and nothing of a delta unless it is new.
MAX_SEGMENT_COUNT = 32
_ID_BITS = 31
# The identifier for a generation's first record, and for the records of releases up to 0.2.0.
_NO_SEGMENT = 0

# The number of the record before the segment, and the segment's identifier.
Segment = tuple[int, int]


class Lineage(Struct, frozen=True, array_like=True):
    # The newest last. One starts unless a record directly follows its proposer's previous one.
    proposer_segments: tuple[Segment, ...] = ()
    gap_segments: tuple[Segment, ...] = ()
    # The newest record that resolved a fork, and its voters; see meshfl.consensus.forks.
    resolution_number: int = 0
    resolution_voter_count: int = 0

    def get_branch_id(self) -> int:
        """Return the identifiers of the record's own two segments, as one integer."""
        if not self.proposer_segments:
            return _NO_SEGMENT
        return self.proposer_segments[-1][1] << _ID_BITS | self.gap_segments[-1][1]

    def excludes_record(self, number: int, branch_id: int) -> bool:
        """Return whether a record that is not newer than this one is provably on another chain."""
        proposer_id, gap_id = divmod(branch_id, 1 << _ID_BITS)
        return _has_other_segment(self.proposer_segments, number, proposer_id) or (
            _has_other_segment(self.gap_segments, number, gap_id)
        )

    def start_segment(
        self, parent_number: int, parent_hash: bytes, number: int, nonce: int, voter_count: int
    ) -> "Lineage":
        """Return the lineage of record `number`, which resolves a fork if `voter_count` > 0."""
        digest = hashlib.sha256(parent_hash + nonce.to_bytes(8)).digest()
        segment = parent_number, int.from_bytes(digest) % ((1 << _ID_BITS) - 1) + 1
        gap_segments = self.gap_segments
        if number > parent_number + 1 or not gap_segments:
            gap_segments = (*gap_segments, segment)[-MAX_SEGMENT_COUNT:]
        return Lineage(
            (*self.proposer_segments, segment)[-MAX_SEGMENT_COUNT:],
            gap_segments,
            number if voter_count else self.resolution_number,
            voter_count or self.resolution_voter_count,
        )

    def find_common_number(self, other: "Lineage") -> int:
        """Return a number up to which the chains of two conflicting records are provably equal."""
        return max(
            _find_common_number(self.proposer_segments, other.proposer_segments, is_linear=True),
            _find_common_number(self.gap_segments, other.gap_segments, is_linear=False),
        )


def _has_other_segment(segments: tuple[Segment, ...], number: int, segment_id: int) -> bool:
    for parent_number, listed_id in reversed(segments):
        if parent_number < number:
            return listed_id != segment_id
    return len(segments) < MAX_SEGMENT_COUNT and segment_id != _NO_SEGMENT


def _find_common_number(
    first: tuple[Segment, ...], second: tuple[Segment, ...], *, is_linear: bool
) -> int:
    """Only a proposer's segment `is_linear`: copies of a node can fork a chain without a gap."""
    if shared := set(first) & set(second):
        start = max(shared)[0] + 1
    elif max(len(first), len(second)) < MAX_SEGMENT_COUNT:
        start, is_linear = 0, True
    else:
        return 0
    ends = (number for number, _ in (*first, *second) if number >= start and is_linear)
    return min(ends, default=start)


NO_LINEAGE = Lineage()
