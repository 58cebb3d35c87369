"""Detects two chains, and decides which one continues.

Old disks of a whole former roster, or two running copies of one node, can fork the chain. A device
that knows a record of another chain, its *rival*, derives its state from that record and its head:

    state       condition                        effect
    CONTINUING  the head supersedes the rival    none; the rival is forgotten
    HALTED      the rival supersedes the head    the device takes part in nothing
    UNRESOLVED  neither                          its proposer creates only a resolution

A *resolution* is a record that is numbered above the rival. Besides the usual quorum, its voters
exceed half of the union of both rosters. Only one chain can have such a majority, unless a node was
copied or the rival's roster has grown since. Then both may commit a resolution, and the higher
number wins, which ends the halt of a device that saw the lower one first. Two records never
supersede each other.
"""

from enum import IntEnum

from pyroaring import AbstractBitMap

from meshfl.protocol.records import Epoch


class ForkState(IntEnum):
    """In ascending severity."""

    CONTINUING = 0
    UNRESOLVED = 1
    HALTED = 2


def is_conflicting(first: Epoch, second: Epoch) -> bool:
    """Return whether two committed records provably belong to different chains."""
    older, newer = (first, second) if first.number <= second.number else (second, first)
    record = newer.record
    if older.number < 0:
        return False
    if (number := record.lineage.find_generation_parent(older.number)) is not None:
        # `older` is superseded without a conflict if it descends from the generation's parent.
        branch_id = record.lineage.find_branch_id(number)
        return branch_id is None or older.record.lineage.excludes_record(number, branch_id)
    if older.number >= newer.number - 1:
        return older.hash not in (newer.hash, record.parent_hash)
    return record.last_gap[0] < older.number < record.last_gap[1] or (
        record.lineage.excludes_record(older.number, older.branch_id)
    )


def assess_fork(head: Epoch, rival: Epoch, revoked: AbstractBitMap) -> ForkState:
    """Return the state of the chain of `head`, which conflicts with `rival`."""
    if _supersedes_record(head, rival, revoked):
        return ForkState.CONTINUING
    return ForkState.HALTED if _supersedes_record(rival, head, revoked) else ForkState.UNRESOLVED


def _supersedes_record(winner: Epoch, loser: Epoch, revoked: AbstractBitMap) -> bool:
    """The voter count keeps a resolution between two small chains from halting a larger third."""
    lineage = winner.record.lineage
    return lineage.resolution_number > loser.number and (
        2 * lineage.resolution_voter_count > loser.roster.difference_cardinality(revoked)
    )
