"""Agreement between clusters and true groups. For evaluation only: devices never see labels."""

from collections import Counter
from collections.abc import Hashable, Iterable, Mapping, Sequence
from math import comb
from typing import TypeVar

Label = TypeVar("Label", bound=Hashable)
Cluster = TypeVar("Cluster", bound=Hashable)


def compute_adjusted_rand_index(labels: Sequence[Hashable], clusters: Sequence[Hashable]) -> float:
    """Return 1 for identical groupings and about 0 for independent ones."""
    return score_contingency_table(Counter(zip(labels, clusters, strict=True)))


def score_contingency_table(counts: Mapping[tuple[Label, Cluster], int]) -> float:
    """Return the adjusted Rand index, given the device count of each label and cluster."""
    label_counts: Counter[Label] = Counter()
    cluster_counts: Counter[Cluster] = Counter()
    for (label, cluster), count in counts.items():
        label_counts[label] += count
        cluster_counts[cluster] += count
    shared_pairs = _count_pairs(counts.values())
    label_pairs = _count_pairs(label_counts.values())
    cluster_pairs = _count_pairs(cluster_counts.values())
    if shared_pairs == label_pairs == cluster_pairs:
        return 1.0
    expected_pairs = label_pairs * cluster_pairs / comb(label_counts.total(), 2)
    return (shared_pairs - expected_pairs) / ((label_pairs + cluster_pairs) / 2 - expected_pairs)


def compute_group_recalls(
    labels: Sequence[Label], clusters: Sequence[Hashable]
) -> dict[Label, float]:
    """Return the share of each true group that is in clusters where it is the largest group.

    A group absorbed by a larger one has recall 0. Splitting a group does not lower its recall;
    it lowers the adjusted Rand index.
    """
    owners: dict[Hashable, Label] = {}
    recalled: Counter[Label] = Counter()
    for (label, cluster), count in Counter(zip(labels, clusters, strict=True)).most_common():
        if owners.setdefault(cluster, label) == label:
            recalled[label] += count
    return {label: recalled[label] / count for label, count in Counter(labels).items()}


def _count_pairs(counts: Iterable[int]) -> int:
    return sum(comb(count, 2) for count in counts)
