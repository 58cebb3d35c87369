"""The cluster majority: how many members must take part in a new version of their model."""

from meshfl.protocol.records import WITNESS_COUNT, ClusterEntry


def count_required_members(member_count: int) -> int:
    """Return the smallest majority of `member_count` members that can also witness a version."""
    return max(member_count // 2 + 1, WITNESS_COUNT)


def lacks_majority(entry: ClusterEntry) -> bool:
    """Return whether too few members answered the collect wave of the epoch that holds `entry`."""
    required_count = count_required_members(entry.member_count)
    return entry.answered_count is not None and entry.answered_count < required_count
