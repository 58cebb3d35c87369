"""The cluster majority: how many members must take part in a new version of their model."""

from meshfl.protocol.records import WITNESS_COUNT


def count_required_members(member_count: int) -> int:
    """Return the smallest majority of `member_count` members that can also witness a version."""
    return max(member_count // 2 + 1, WITNESS_COUNT)
