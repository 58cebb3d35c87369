"""Vote sets and the quorum rule.

A vote set holds `standing * MAX_DEVICE_COUNT + device_index` for each voter. Sets merge by union,
so retries and parent changes cannot count a device twice. A small set is a serialized roaring
bitmap. A large one is a zero byte and then, deflated, the lengths of its gaps and of its runs as
little-endian uint32, transposed so that equal byte positions are adjacent.
"""

import zlib
from array import array
from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from pyroaring import AbstractBitMap, BitMap

from meshfl.protocol.settings import MAX_DEVICE_COUNT

CONFIRMED, UNCONFIRMED, EMPTY = range(3)
STANDING_NAMES = ("confirmed", "unconfirmed", "empty")
MAX_ROARING_BYTES = 400
_VOTE_LIMIT = len(STANDING_NAMES) * MAX_DEVICE_COUNT


def build_vote(device_index: int, standing: int) -> int:
    return standing * MAX_DEVICE_COUNT + device_index


def merge_votes(vote_sets: Iterable[bytes], own_vote: int | None = None) -> bytes:
    decoded = map(_decode_votes, vote_sets)
    votes = next(decoded, None) or BitMap()
    for other in decoded:
        votes |= other
    if own_vote is not None:
        votes.add(own_vote)
    votes.run_optimize()
    encoded = votes.serialize()
    return encoded if len(encoded) <= MAX_ROARING_BYTES else _encode_runs(votes)


def _encode_runs(votes: BitMap) -> bytes:
    bounds = np.frombuffer((votes ^ votes.shift(1)).to_array(), np.uint32)
    lengths = np.diff(bounds, prepend=0).astype("<u4")
    compressor = zlib.compressobj(1, memLevel=5, strategy=zlib.Z_RLE)
    planes = lengths.view(np.uint8).reshape(-1, 8).T
    return b"\0" + compressor.compress(planes.tobytes()) + compressor.flush()


def _decode_votes(vote_set: bytes) -> BitMap:
    if vote_set[0]:
        return BitMap.deserialize(vote_set)
    try:
        planes = zlib.decompressobj().decompress(vote_set[1:], 4 * _VOTE_LIMIT)
    except zlib.error as error:
        raise ValueError(f"malformed vote set: {error}") from error
    lengths = np.frombuffer(planes, np.uint8).reshape(8, -1).T.ravel().view("<u4")
    gaps, runs = lengths[::2], lengths[1::2]
    if lengths.sum(dtype=np.int64) > _VOTE_LIMIT:
        raise ValueError(f"malformed vote set: a vote exceeds {_VOTE_LIMIT}")
    offsets = gaps.cumsum(dtype=np.uint32).repeat(runs)
    return BitMap(array("I", (offsets + np.arange(len(offsets), dtype=np.uint32)).tobytes()))


@dataclass(frozen=True)
class Tally:
    roster_size: int
    # Voters in the roster, by standing.
    confirmed_count: int
    unconfirmed_count: int
    empty_count: int
    # All devices that answered, and the confirmed ones, in the roster or not.
    present: BitMap
    confirmed: BitMap

    @property
    def voter_count(self) -> int:
        return self.confirmed_count + self.unconfirmed_count + self.empty_count

    def has_confirmed_majority(self) -> bool:
        return 2 * self.confirmed_count > self.roster_size

    def has_supermajority(self) -> bool:
        """Return whether the voters exceed 3/4 of the roster, empty ones counting half."""
        return 4 * self.voter_count - 2 * self.empty_count > 3 * self.roster_size

    def has_quorum(self) -> bool:
        return self.has_confirmed_majority() or self.has_supermajority()

    def get_shortfall(self) -> tuple[int, int]:
        """Return the present and required voters under the rule that is closer to being met."""
        majority = self.confirmed_count, self.roster_size // 2 + 1
        weighted_count = self.voter_count - (self.empty_count + 1) // 2
        supermajority = weighted_count, 3 * self.roster_size // 4 + 1
        return min(majority, supermajority, key=lambda counts: counts[1] - counts[0])


def count_votes(vote_set: bytes | None, roster: AbstractBitMap) -> Tally:
    """Count a vote set. A device that restarted and voted twice counts at its lower standing."""
    votes = _decode_votes(vote_set) if vote_set else BitMap()
    indexes = BitMap(range(MAX_DEVICE_COUNT))
    confirmed, unconfirmed, empty = (
        votes.shift(-build_vote(0, standing)) & indexes
        for standing in (CONFIRMED, UNCONFIRMED, EMPTY)
    )
    unconfirmed -= empty
    confirmed -= unconfirmed | empty
    return Tally(
        len(roster),
        confirmed.intersection_cardinality(roster),
        unconfirmed.intersection_cardinality(roster),
        empty.intersection_cardinality(roster),
        present=confirmed | unconfirmed | empty,
        confirmed=confirmed,
    )
