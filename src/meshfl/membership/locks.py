"""A cluster that is frozen, or lacks its majority, is locked.

It keeps its identifier, chain, landmarks and members, whatever their signatures say. A device that
joins it is a learner: it serves the head, but does not count toward the majority, train or hold it.
For example, 3 connected members of 10 and 12 learners commit no version.

A device without a signature is in the largest cluster by default. As a member, it is provisional:
it counts toward the majority, but follows its first signatures as a learner does.
"""

from collections.abc import Sequence
from enum import Enum, auto

from meshfl.clustering.partition import decode_partition
from meshfl.consensus.majority import lacks_majority
from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import HOLDER_COUNT, ClusterEntry, Epoch


class Lock(Enum):
    FROZEN = auto()
    NO_MAJORITY = auto()


def get_lock(entry: ClusterEntry, policy: Policy) -> Lock | None:
    """Return why the cluster is locked in the record that holds `entry` and `policy`, if it is."""
    if policy.is_cluster_frozen(entry.head.cluster_id):
        return Lock.FROZEN
    has_absent_members = (entry.answered_count or 0) < entry.member_count
    return Lock.NO_MAJORITY if has_absent_members and lacks_majority(entry) else None


def select_locked_ids(entries: Sequence[ClusterEntry], policy: Policy) -> set[str]:
    return {entry.head.cluster_id for entry in entries if get_lock(entry, policy)}


@ROUND_CACHES.cache_results(4)
def select_omitted_ids(head: Epoch) -> frozenset[str]:
    """Return the locked clusters that a survey after `head` omits.

    An epoch that no member answered, as after a blackout, says nothing about majorities. The
    proposer discards the survey if its own wave shows another locked cluster.
    """
    entries, policy = head.record.clusters, head.record.policy
    if not any(entry.answered_count for entry in entries):
        entries = tuple(entry for entry in entries if get_lock(entry, policy) is Lock.FROZEN)
    return frozenset(select_locked_ids(entries, policy))


@ROUND_CACHES.cache_results(4)
def select_closed_ids(head: Epoch, planned: bytes | None = None) -> frozenset[str]:
    """Return the clusters that no member enters or leaves: in `planned`, or else by its request.

    Those are the locked ones, and those whose landmarks are stale since they were. Without a survey
    that checks them, the clusters whose majority `head` does not record may be locked too.
    """
    entries, stale_ids = head.record.clusters, decode_partition(planned or head.partition).stale_ids
    # No survey follows the epoch of a partition.
    if planned and head.record.unsurveyed is None:
        return select_omitted_ids(head) | stale_ids
    unmeasured_ids = (entry.head.cluster_id for entry in entries if entry.answered_count is None)
    return stale_ids.union(select_locked_ids(entries, head.record.policy), unmeasured_ids)


def admits_members(entry: ClusterEntry, policy: Policy) -> bool:
    """Return whether a device may join the cluster as a member.

    A locked cluster admits members only if its majority is connected, but too small to hold a
    version. It could otherwise never commit one, although no absent member could outvote it.
    """
    if get_lock(entry, policy) is None:
        return True
    majority_count = min(entry.member_count // 2 + 1, entry.member_count)
    return entry.answered_count in range(majority_count, HOLDER_COUNT)
