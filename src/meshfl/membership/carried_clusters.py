"""The carried clusters: those that are frozen or lack their majority.

They keep their landmarks and members. Their signatures enter no survey, and no established member
moves into or out of them, by its own request or in a repartition.
"""

from collections.abc import Sequence

from meshfl.consensus.majority import lacks_majority
from meshfl.protocol.policy import Policy
from meshfl.protocol.records import ClusterEntry, Epoch


def select_carried_ids(entries: Sequence[ClusterEntry], policy: Policy) -> set[str]:
    return {
        entry.head.cluster_id
        for entry in entries
        if (lacks_majority(entry) and (entry.answered_count or 0) < entry.member_count)
        or policy.is_cluster_frozen(entry.head.cluster_id)
    }


def select_omitted_ids(head: Epoch) -> set[str]:
    """Return the clusters that a survey and a choice after `head` treat as carried.

    An epoch that no member answered, as after a blackout, says nothing about majorities.
    """
    entries, policy = head.record.clusters, head.record.policy
    if any(entry.answered_count for entry in entries):
        return select_carried_ids(entries, policy)
    return set(filter(policy.is_cluster_frozen, head.cluster_indexes))
