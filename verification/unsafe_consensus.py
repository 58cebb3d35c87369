"""Unsafe variants of the consensus core, as patches that last for a `with` block.

The tests of the two searches require a violation from each. journal/restart-rules.md lists those
of the rejected designs for planned restarts.
"""

from contextlib import contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from meshfl.consensus import acceptor, forks, promises, proposer
from meshfl.consensus.proposer import Proposer
from meshfl.consensus.quorum import Tally, VoterStatus
from meshfl.consensus.replica import ReplicaCore
from meshfl.consensus.seals import SealHolder
from meshfl.protocol.records import is_later_nonce


def recover_lowest_ballot():
    merge_votes = promises.merge_votes

    def merge_with_lowest_ballot(parts):
        accepted = (part.accepted for part in parts if part.accepted)
        lowest = min(accepted, key=lambda pair: pair[0], default=None)
        return replace(merge_votes(parts), accepted=lowest)

    return patch.object(promises, "merge_votes", merge_with_lowest_ballot)


def reuse_ballot():
    return patch.object(Proposer, "_is_ballot_used", lambda proposer, head: False)


def abandon_recovered_record():
    start_accept = Proposer._start_accept

    def start_accept_as_new(proposer, *arguments, **keywords):
        ready = start_accept(proposer, *arguments, **keywords)
        proposer._is_record_new = True
        return ready

    return patch.object(Proposer, "_start_accept", start_accept_as_new)


def count_unconfirmed_majority():
    return patch.object(Tally, "has_quorum", lambda t: 2 * t.voter_count > t.roster_size)


def vouch_for_every_boot():
    """The same as a clean-shutdown flag on the disk, without a holder."""
    return patch.object(SealHolder, "verify_seal", lambda *_: True)


def vouch_for_every_epoch():
    def apply_seal_always(replica):
        if replica.status is not VoterStatus.CONFIRMED:
            replica._set_status(VoterStatus.VOUCHED)

    return patch.object(ReplicaCore, "_apply_seal", apply_seal_always)


def serve_on_voucher():
    """A vouched boot serves its sealed version without waiting for a fresh record."""
    apply_voucher = ReplicaCore.apply_voucher

    def apply_voucher_and_serve(replica, hashes, version_bound=None, boot_nonces=()):
        apply_voucher(replica, hashes, version_bound, boot_nonces)
        if replica.status is VoterStatus.VOUCHED:
            cluster_id = next(iter(replica.head.cluster_indexes))
            replica.durable = replace(replica.durable, cluster_id=cluster_id)
            replica.version_floor = version_bound

    return patch.object(ReplicaCore, "apply_voucher", apply_voucher_and_serve)


def keep_expired_bound():
    """The seal's bound on the served versions applies whichever record confirms the boot."""
    apply_seal = ReplicaCore._apply_seal

    def apply_seal_and_bound(replica):
        if replica._sealed_bound is not None:
            replica.version_floor = replica._sealed_bound
        apply_seal(replica)

    return patch.object(ReplicaCore, "_apply_seal", apply_seal_and_bound)


def keep_replaced_vote():
    return patch.object(ReplicaCore, "is_replaced", lambda replica: False)


def confirm_unrecorded_incarnation():
    def is_fresh(replica, epoch):
        return any(is_later_nonce(epoch.record.nonce, marker) for marker in replica._markers)

    return patch.object(ReplicaCore, "_is_fresh", is_fresh)


def keep_other_boot_confirmed():
    return patch.object(ReplicaCore, "_names_other_boot", lambda *_: False)


def confirm_every_boot():
    return patch.object(ReplicaCore, "_admits_boot", lambda *_: True)


def name_claim_beside_confirmed_boot():
    plan_boots = proposer.plan_boots
    return patch.object(proposer, "plan_boots", lambda *arguments: plan_boots(*arguments[:3]))


def vouch_beside_named_copy():
    return patch.object(
        ReplicaCore, "_is_sealed", lambda replica, epoch: epoch.hash in replica._sealed_hashes
    )


def count_unnamed_in_full():
    return patch.object(Tally, "_count_required_confirmed", lambda t: t.roster_size // 2 + 1)


def count_backups_in_full():
    """The same as a backup that does not say that it is one."""
    return patch.object(Tally, "has_supermajority", lambda t: 4 * t.voter_count > 3 * t.roster_size)


@contextmanager
def recover_versions_with_survivors():
    """The survivor quorum is one more quorum of Paxos."""
    with (
        patch.object(Proposer, "_may_recover", lambda *_: True),
        patch.object(Proposer, "_may_survivors_decide", lambda *_: True),
    ):
        yield


def replace_abandoned_generation():
    """A proposer without the statement creates a record in place of an abandoned generation's."""

    def is_abandoned(_, rank, abandoned):
        return rank in (abandoned, proposer.rank_generation_ballot(abandoned))

    return patch.object(Proposer, "_is_abandoned", is_abandoned)


def forget_generation_start():
    """An acceptor that learns the skipped record forgets the generation that it has accepted."""
    return patch.object(acceptor, "outlasts_epoch", lambda *_: False)


def replace_any_generation():
    """A proposer replaces a generation that skips its head, although it may have been decided."""
    return patch.object(Proposer, "_may_replace_generation", lambda *_: True)


def resolve_without_joint_majority():
    return patch.object(Tally, "_lacks_joint_majority", lambda tally: False)


def number_resolution_after_own_head():
    choose_number = proposer.choose_epoch_number
    return patch.object(
        proposer, "choose_epoch_number", lambda *arguments: choose_number(*arguments[:3])
    )


def supersede_by_number_alone():
    return patch.object(
        forks,
        "_supersedes_record",
        lambda winner, loser, _: winner.record.lineage.resolution_number > loser.number,
    )
