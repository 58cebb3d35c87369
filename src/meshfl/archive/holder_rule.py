"""Decides what becomes of a candidate that a device stored in a validation wave.

A record may name any device that stored its version, and that device may never see the record. So a
candidate is deleted only on proof that another outcome was committed, and is a saved version only
on proof of its own commit. For example, a device stores round 5, crashes, and next commits an epoch
whose head is round 9. If it had accepted the record of round 5, that epoch's lineage proves the
commit. Otherwise the candidate stays undecided until the device has round 5 or 6 from a peer.

verification/holder_search.py checks these rules exhaustively.
"""

from enum import Enum, auto

from msgspec import Struct
from pyroaring import BitMap

from meshfl.archive.wire.round_coverage import decode_rounds
from meshfl.protocol.lineage import Lineage
from meshfl.protocol.records import Epoch, Version


class Outcome(Enum):
    UNDECIDED = auto()
    COMMITTED = auto()
    REJECTED = auto()


class AcceptedRecord(Struct, frozen=True, array_like=True):
    """A proposed record that names a device of the node as a holder of a candidate."""

    branch_id: int
    holders: tuple[str, ...]
    validation_loss: float | None


class Candidate(Struct, frozen=True, array_like=True):
    # The link that the successor of the base epoch would add to the chain.
    version: Version
    base_number: int
    base_hash: bytes
    # The node's first device that stored it.
    device_id: str
    # Empty if the node's archive already had this model.
    model: bytes
    # The newest last.
    records: tuple[AcceptedRecord, ...] = ()


def judge_by_epoch(candidate: Candidate, epoch: Epoch) -> Outcome:
    """Return what the committed `epoch` proves about `candidate`."""
    version = candidate.version
    if epoch.number <= candidate.base_number:
        return Outcome.UNDECIDED
    if version.cluster_id in epoch.cluster_indexes:
        head = epoch.get_head(version.cluster_id)
        if head.round > version.round:
            return Outcome.UNDECIDED
        return Outcome.COMMITTED if head == version else Outcome.REJECTED
    chain = epoch.chains.get(version.cluster_id)
    if chain is not None and chain.final_hash == version.record_hash:
        return Outcome.COMMITTED
    # A final round proves no rejection: `meshfl recover` may have lacked the last epochs.
    is_next_record = epoch.record.parent_hash == candidate.base_hash and not epoch.starts_generation
    return Outcome.REJECTED if is_next_record else Outcome.UNDECIDED


def find_ancestor(candidate: Candidate, number: int, lineage: Lineage) -> AcceptedRecord | None:
    """Return the record of `candidate` that is the committed record `number`, or its ancestor.

    None proves no rejection: a record that the node never accepted may have the same version.
    """
    if not candidate.records or number < candidate.version.version:
        return None
    branch_id = lineage.find_branch_id(candidate.version.version)
    return next((r for r in candidate.records if branch_id and r.branch_id == branch_id), None)


def list_deciding_rounds(version: Version, epoch: Epoch) -> BitMap:
    """Return the rounds up to `epoch` by which to decide the candidate for `version`.

    A version does not name its parent's holders, so it counts only if no replica has the parent.
    """
    chain = epoch.chains.get(version.cluster_id)
    if chain is None or version.version >= epoch.number:
        return BitMap()
    lost = decode_rounds(chain.lost_rounds)
    has_gap = version.round in lost or version.round in decode_rounds(chain.missing_rounds)
    last_round = min(version.round + has_gap, epoch.last_rounds[version.cluster_id])
    return BitMap(range(version.round, last_round + 1)) - lost


def judge_by_version(candidate: Candidate, committed: Version) -> Outcome:
    """Return what a `committed` version of the same cluster proves about `candidate`."""
    version = candidate.version
    if committed.round == version.round:
        committed_hash = committed.record_hash
    elif committed.round == version.round + 1:
        committed_hash = committed.parent_hash
    else:
        return Outcome.UNDECIDED
    return Outcome.COMMITTED if committed_hash == version.record_hash else Outcome.REJECTED
