"""The hop counts from a relay to each cluster's nearest members, which route validations.

Without them, a quota for a rare cluster follows a narrow subtree to its far end. Only tall subtrees
on field links report them; a short one's members are taken to be evenly spread over its height.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping

from meshfl.protocol.tree_view import Children
from meshfl.rounds.selection import SAMPLE_SIZE

# A shorter subtree can misroute a quota by at most this many hops. About 8% of the devices have a
# taller one, and send up to 15 bytes per cluster.
MIN_REPORTING_HEIGHT = 8
_MAX_HOP_COUNT = 255

# By cluster index, up to SAMPLE_SIZE hop counts in ascending order.
Distances = dict[int, bytes]


def _list_nearest_members(
    children: Children,
    member_counts: Mapping[tuple[int, int], int],
    reported: Mapping[int, Distances],
) -> dict[int, list[tuple[int, int]]]:
    """Return, by cluster index, the hop count and the child of each near member, nearest first."""
    members: dict[int, list[tuple[int, int]]] = defaultdict(list)
    for (child, cluster_index), count in member_counts.items():
        subtree = children.get(child)
        if subtree is not None and subtree.cluster_mask >> cluster_index & 1:
            ranks = range(1, min(count, SAMPLE_SIZE) + 1)
            estimates = (subtree.height * rank // count for rank in ranks)
            hop_counts = reported.get(child, {}).get(cluster_index, estimates)
            members[cluster_index] += ((hop_count + 1, child) for hop_count in hop_counts)
    return {index: sorted(pairs)[:SAMPLE_SIZE] for index, pairs in members.items()}


def merge_distances(
    children: Children,
    member_counts: Mapping[tuple[int, int], int],
    reported: Mapping[int, Distances],
) -> Distances | None:
    """Return what a relay reports, from what its children have `reported`. It omits itself."""
    if all(subtree.height + 1 < MIN_REPORTING_HEIGHT for subtree in children.values()):
        return None
    return {
        index: bytes(min(hop_count, _MAX_HOP_COUNT) for hop_count, _ in members)
        for index, members in _list_nearest_members(children, member_counts, reported).items()
    }


def divide_quotas(
    quotas: Mapping[int, int],
    children: Children,
    member_counts: Mapping[tuple[int, int], int],
    reported: Mapping[int, Distances],
) -> dict[int, Counter[int]]:
    """Return each child's share of those `quotas`, by cluster index, that known members fill."""
    return {
        index: Counter(child for _, child in members[: quotas[index]])
        for index, members in _list_nearest_members(children, member_counts, reported).items()
        if index in quotas and quotas[index] <= len(members)
    }
