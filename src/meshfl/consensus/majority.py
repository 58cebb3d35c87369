"""The cluster majority: how many members must take part in a new version of their model."""

from msgspec.structs import replace

from meshfl.protocol.records import HOLDER_COUNT, ClusterEntry, Epoch


def count_required_members(member_count: int) -> int:
    """Return the smallest majority of `member_count` members that can also hold a version."""
    return max(member_count // 2 + 1, HOLDER_COUNT)


def lacks_majority(entry: ClusterEntry) -> bool:
    """Return whether too few members answered the collect wave of the epoch that holds `entry`."""
    required_count = count_required_members(entry.majority_base_count)
    return entry.answered_count is not None and entry.answered_count < required_count


def may_regain_majority(epoch: Epoch) -> bool:
    """Return whether the same answers may give a paused cluster its majority after `epoch`."""
    paused = filter(lacks_majority, epoch.record.clusters)
    return any(not lacks_majority(replace(entry, previous_count=0)) for entry in paused)
