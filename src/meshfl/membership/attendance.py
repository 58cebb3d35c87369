"""Adds a device's membership requests and reports to its vote in a collect wave."""

from msgspec.structs import replace

from meshfl.consensus.quorum import VoterStatus, encode_vote
from meshfl.membership.membership import Membership
from meshfl.protocol.member_table import SELF_ASSIGNED, UNLABELED
from meshfl.protocol.records import Epoch
from meshfl.protocol.votes import Votes


def add_attendance(vote: Votes, membership: Membership, head: Epoch, is_confirmed: bool) -> Votes:
    """Return the granted `vote` with the device's request to join, and its cluster if unlabeled.

    `is_confirmed` means that the boot is confirmed, as a member or a learner of a cluster.
    """
    index = membership.index
    label = head.get_label(index)
    # A mover's label changes with its first confirmed vote, so only a confirmed member may move.
    may_ask = is_confirmed or not membership.is_counted
    target = requested_id = membership.choose_target(head) if may_ask else None
    reported_id = None
    if label in UNLABELED:
        reported_id = membership.get_counted_cluster(head)
        if label == SELF_ASSIGNED and membership.is_signature_known and not membership.signature:
            # It makes the member provisional.
            requested_id = target or reported_id
    if reported_id or requested_id:
        device = encode_vote(index, VoterStatus.CONFIRMED)
        request = None if requested_id is None else {head.cluster_indexes[requested_id]: device}
        is_selected = membership.signature is not None and target == membership.own_cluster_id
        vote = replace(
            vote,
            members={head.cluster_indexes[reported_id]: device} if reported_id else None,
            joiners=request if is_selected else None,
            learners=None if is_selected else request,
        )
    if (not is_confirmed or target) and membership.is_signature_known:
        membership.has_asked = True
        return replace(vote, needs_version=True)
    return vote
