"""Vote sets and the quorum rule.

A vote set is a serialized roaring bitmap of `standing * MAX_DEVICE_COUNT + device_index`. Sets
merge by union, so retries and parent changes cannot count a device twice.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from pyroaring import AbstractBitMap, BitMap

from meshfl.protocol.settings import MAX_DEVICE_COUNT

CONFIRMED, UNCONFIRMED, EMPTY = range(3)
STANDING_NAMES = ("confirmed", "unconfirmed", "empty")


def build_vote(device_index: int, standing: int) -> int:
    return standing * MAX_DEVICE_COUNT + device_index


def merge_votes(vote_sets: Iterable[bytes], own_vote: int | None = None) -> bytes:
    votes = BitMap()
    for vote_set in vote_sets:
        votes |= BitMap.deserialize(vote_set)
    if own_vote is not None:
        votes.add(own_vote)
    votes.run_optimize()
    return votes.serialize()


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
    votes = BitMap.deserialize(vote_set) if vote_set else BitMap()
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
