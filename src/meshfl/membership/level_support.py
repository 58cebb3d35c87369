"""Decides when a record raises the protocol level to the one that the operator has requested.

A device that lacks the new level loses its links, so the level rises only once the fleet can do
without all such devices. While a request is pending, each collect wave counts the voters that have
the level. A relay that lacks it drops the count of its subtree, which may have no other path,
and asks its children to move.
"""

from collections import Counter
from collections.abc import Sequence

from meshfl.consensus.majority import count_required_members
from meshfl.membership.wire.reports import LevelSupport
from meshfl.protocol.records import Epoch

# A start after a blackout needs over three quarters of the roster, which must remain possible
# although some devices are also down.
MIN_SUPPORT_SHARE = 0.9


def get_pending_level(head: Epoch) -> int | None:
    """Return the level that the record after `head` may raise to.

    The fleet must have its partition, since a first survey can repeat answers and count them twice.
    """
    level = head.record.policy.requested_level
    return level if level > head.record.level and head.partition else None


def merge_level_support(parts: Sequence[LevelSupport]) -> LevelSupport:
    member_counts: Counter[int] = Counter()
    for part in parts:
        member_counts.update(part.member_counts)
    return LevelSupport(sum(part.voter_count for part in parts), dict(member_counts))


def plan_level(head: Epoch, support: LevelSupport | None) -> int:
    """Return the level of the record after `head`."""
    level = get_pending_level(head)
    if level is None or support is None:
        return head.record.level
    has_majorities = all(
        support.member_counts.get(index, 0)
        >= min(count_required_members(entry.member_count), entry.member_count)
        for index, entry in enumerate(head.record.clusters)
    )
    is_supported = has_majorities and support.voter_count >= MIN_SUPPORT_SHARE * len(head.roster)
    return level if is_supported else head.record.level
