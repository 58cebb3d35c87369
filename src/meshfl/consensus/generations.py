"""Lets the survivors of a disaster decide without the voters that the operator has revoked.

The *survivor quorum* decides only the first record of a generation. That record has no version,
renames all clusters, and is numbered above all epochs that the former generation can reach. So
whatever the absent devices have decided, no version name gets two models, and no served version
falls. For example, 30 of 100 voters are destroyed in a blackout, and the others restart. They lack
the usual 76 votes. After a StartGeneration, 53 of them suffice: over half of the roster, and over
three quarters of the 70 survivors.

    a phase 1 finds                       with a usual quorum   with only the survivor quorum
    no accepted record                    starts a generation   starts a generation
    the first record of a generation      recovers it           recovers it
    only other records                    recovers one          skips them, and starts a generation

A usual quorum may share just one voter with the survivors, whose old disk may hide a decision. So
they cannot recover a record with versions. The skipped record may have been decided, so:

- The generation *supersedes* it. A device that has committed it adopts the generation as a later
  epoch, and keeps its versions. A holder keeps its candidates for it.
- The generation's first record is a valid successor of it too, and stays accepted when an acceptor
  learns it. That acceptor accepts no record but the first of a generation, and reports it above
  all others. So the former generation cannot continue behind it, whatever its ballots.
- Only another generation's first record replaces an abandoned one. An acceptor forgets its own
  once it learns of another generation with the same statement and revocations, or with the same
  roster. Otherwise the two could continue on disjoint majorities, and the higher one must prevail.

A voter answers the phase 1 that creates a first record only once it has stored the statement. So
every later quorum has the statement too, and the former generation does not resume without it.

Recovering a first record that skips the head would undo the epochs since its parent. So if the
voters that have accepted no such record are a quorum by themselves, the proposer starts a higher
generation from the head, as it could if a statement had arrived and the other votes had been lost.
Otherwise the record may have been decided, and is recovered. At level 1, the votes do not tell
which voters have accepted it, so the head must prove that such a quorum has existed.
"""

from meshfl.consensus.events import Resumption
from meshfl.consensus.forks import is_conflicting
from meshfl.protocol.records import Ballot, Epoch, is_later_nonce

# A gap has between this many and twice as many epoch numbers: 14 years of 15-minute rounds.
MIN_GAP = 500_000
# From this level on, a voter marks that it has accepted a first record.
ACCEPTOR_MARK_LEVEL = 2
# Exceeds the first element of any ballot.
_RANK_OFFSET = 1 << 40


def compute_generation_floor(resumption: Resumption | None, head: Epoch) -> int:
    """Return the number above which a generation must start after `head`, or 0 if none is due.

    Each revocation lowers the survivor quorum, which may then miss a decided generation.
    """
    if resumption is None or head.number >= resumption.first_epoch:
        return 0
    return resumption.first_epoch + 2 * MIN_GAP * len(resumption.revoked)


def rank_generation_ballot(ballot: Ballot) -> Ballot:
    """Return what phase 1 reports for a generation's first record, accepted under `ballot`."""
    return ballot[0] + _RANK_OFFSET, ballot[1]


def supersedes_epoch(first: Epoch, epoch: Epoch) -> bool:
    """Return whether `first` starts a generation, and has skipped the committed `epoch`."""
    is_skipped = first.starts_generation and first.record.last_gap[0] < epoch.number < first.number
    return is_skipped and not is_conflicting(epoch, first)


def is_generation_refuted(first: Epoch, rank: Ballot, head: Epoch) -> bool:
    """Return whether the committed `head` shows that no quorum has accepted `first`.

    `rank` is the highest in a phase 1. If it is of the ballot that created `first`, its acceptors
    accepted it while their head was its parent, and have refused all records with versions since.
    So a quorum without them has decided `head`, unless that is the one epoch that `first` may skip.
    """
    nonce = first.record.nonce
    is_first_ballot = nonce == rank[1] or is_later_nonce(nonce, rank[1])
    is_later_epoch = head.record.ancestor_count > first.record.ancestor_count
    return is_first_ballot and is_later_epoch and not head.starts_generation


def outlasts_epoch(accepted: Epoch, epoch: Epoch) -> bool:
    """Return whether the record `accepted` stays accepted when its acceptor learns `epoch`."""
    if not supersedes_epoch(accepted, epoch):
        return False
    parent_number, gaps = accepted.record.last_gap[0], epoch.record.lineage.generation_gaps
    # The numbers of two first records with one floor differ by less than MIN_GAP.
    return not any(
        (high > parent_number and epoch.roster == accepted.roster)
        or (low >= parent_number and accepted.number - high < MIN_GAP)
        for low, high in gaps
    )


def find_generation_error(head: Epoch, first: Epoch) -> str | None:
    """Return why `first`, which starts a generation, cannot follow `head`, if so."""
    for version in (entry.head for entry in first.record.clusters):
        if version.round or version.cluster_id in head.cluster_indexes:
            return f"it starts a generation, but continues cluster {version.cluster_id}"
    return None
