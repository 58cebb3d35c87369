"""Adds a device's membership requests and reports to its vote in a collect wave."""

from msgspec.structs import replace

from meshfl.consensus.quorum import VoterStatus, encode_vote
from meshfl.membership.membership import Membership
from meshfl.protocol.member_table import UNKNOWN
from meshfl.protocol.records import Epoch
from meshfl.protocol.votes import EpochOptions, Votes


def add_attendance(
    vote: Votes,
    membership: Membership,
    *,
    head: Epoch,
    options: EpochOptions,
    is_confirmed: bool,
) -> Votes:
    """Return the granted `vote` with the device's join, leave and roll call entries.

    `is_confirmed` means that the boot is confirmed, as a member or a learner of a cluster.
    """
    index = membership.index
    # A disk may be old, so an unconfirmed member could not report leaving its cluster.
    target = membership.choose_target(head) if is_confirmed or not membership.is_counted else None
    former_index = membership.former_cluster_index
    start, stop = options.roll_call_range or (0, 0)
    is_called = (
        is_confirmed
        and not membership.is_learner
        and (
            options.roll_call_mask & membership.cluster_mask
            or (start <= index < stop and head.get_label(index) == UNKNOWN)
        )
    )
    if is_called or target or former_index is not None:
        device = encode_vote(index, VoterStatus.CONFIRMED)
        request = None if target is None else {head.cluster_indexes[target]: device}
        vote = replace(
            vote,
            members={membership.cluster_index: device} if is_called else None,
            leavers=None if former_index is None else {former_index: device},
            joiners=request if membership.signature is not None else None,
            learners=request if membership.signature is None else None,
        )
    if (not is_confirmed or target) and membership.is_signature_known:
        membership.open_request(target)
        return replace(vote, needs_version=True)
    return vote
