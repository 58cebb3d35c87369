"""Adds a device's membership requests and reports to its vote in a collect wave."""

from msgspec.structs import replace

from meshfl.consensus.quorum import VoterStatus, encode_vote
from meshfl.membership.membership import Membership
from meshfl.protocol.member_table import SELF_ASSIGNED, UNKNOWN
from meshfl.protocol.records import Epoch
from meshfl.protocol.votes import Votes


def add_attendance(vote: Votes, membership: Membership, head: Epoch, is_confirmed: bool) -> Votes:
    """Return the granted `vote` with the device's request to join, and its label if that is needed.

    `is_confirmed` means that the boot is confirmed, as a member or a learner of a cluster.
    """
    index = membership.index
    label = head.get_label(index)
    # A mover's label changes with its first confirmed vote, so only a confirmed member may move.
    may_ask = is_confirmed or not membership.is_counted or label == SELF_ASSIGNED
    target = membership.choose_target(head) if may_ask else None
    unlabeled_id = membership.get_counted_cluster(head) if label == UNKNOWN else None
    if unlabeled_id or target:
        device = encode_vote(index, VoterStatus.CONFIRMED)
        request = None if target is None else {head.cluster_indexes[target]: device}
        is_selected = membership.signature is not None and target == membership.own_cluster_id
        vote = replace(
            vote,
            members={head.cluster_indexes[unlabeled_id]: device} if unlabeled_id else None,
            joiners=request if is_selected else None,
            learners=None if is_selected else request,
        )
    if (not is_confirmed or target) and membership.is_signature_known:
        membership.has_asked = True
        return replace(vote, needs_version=True)
    return vote
