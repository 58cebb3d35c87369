"""Decides whether the fleet can run a change of settings, before any record applies it.

The collect wave carries the planned settings, each node tries them, and the devices of a node that
fails report that. For example, if 3 of a cluster's 5 members cannot import a new model, the record
refuses the change, and all chains continue.
"""

from collections import Counter
from collections.abc import Sequence

from meshfl.consensus.majority import count_required_members
from meshfl.protocol.records import Epoch
from meshfl.rounds.wire.reports import ClusterSum, TrialFailures


def merge_failures(first: TrialFailures | None, second: TrialFailures) -> TrialFailures:
    if first is None:
        return second
    return TrialFailures(
        first.device_count + second.device_count,
        dict(Counter(first.member_counts) + Counter(second.member_counts)),
        first.error,
    )


def describe_refusal(
    head: Epoch, failures: TrialFailures | None, sums: Sequence[ClusterSum], present_count: int
) -> str:
    """Return why the planned settings are refused, or "" if they may apply.

    They are refused if half of the devices failed, or if a cluster has a failed member and too few
    others that answered.
    """
    if failures is None:
        return ""
    answered_counts = {total.cluster_index: total.member_count for total in sums}
    lacks_majority = any(
        answered_counts.get(index, 0) - failed_count < count_required_members(entry.member_count)
        for index, entry in enumerate(head.record.clusters)
        if (failed_count := failures.member_counts.get(index, 0))
    )
    if not lacks_majority and 2 * failures.device_count < present_count:
        return ""
    return (
        f"{failures.device_count:,} of {present_count:,} devices cannot run the new settings: "
        f"{failures.error}"
    )
