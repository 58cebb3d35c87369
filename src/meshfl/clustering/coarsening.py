"""Contracts the similarity graph of a set of signatures to a few supernodes."""

from dataclasses import astuple, dataclass

import numpy as np

from meshfl.clustering.encoding import BLOCK_MEMBERSHIP, Floats, Indexes

# A pass contracts the cheaper half of the remaining edges, or this many. Costs are then updated.
_MIN_PASS_EDGES = 8
# Far beyond the distance between any two signatures, which is under 2,000 quantization steps.
_LABEL_DISTANCE = 1e5


@dataclass(frozen=True, slots=True)
class Supernodes:
    """Sets of signatures, each reduced to its moments. Distances are in quantization steps."""

    counts: Floats
    centroids: Floats
    # [supernode, block]: mean squared distance of the members from the centroid.
    spreads: Floats
    # Mean of the members' sketches.
    sketches: Floats

    def __len__(self) -> int:
        return len(self.counts)

    def select_rows(self, rows: Indexes) -> "Supernodes":
        return Supernodes(
            self.counts[rows], self.centroids[rows], self.spreads[rows], self.sketches[rows]
        )

    def append_rows(self, other: "Supernodes") -> "Supernodes":
        return Supernodes(*map(np.concatenate, zip(astuple(self), astuple(other), strict=True)))


def contract_supernodes(nodes: Supernodes, max_count: int) -> Supernodes:
    """Join `nodes` in the order of Ward's cost, until `max_count` remain."""
    if len(nodes) <= max_count:
        return nodes
    return combine_supernodes(nodes, plan_contraction(nodes, max_count))


def find_nearest(points: Floats, candidates: Floats) -> Indexes:
    """Return the row of `candidates` that is nearest to each row of `points`."""
    rows: Indexes = compute_squared_distances(points, candidates).argmin(axis=1)
    return rows


def compute_squared_distances(first: Floats, second: Floats) -> Floats:
    """Return the squared Euclidean distance between each row of `first` and of `second`."""
    distances: Floats = first @ (-2 * second.T)
    distances += np.vecdot(first, first)[:, None]
    distances += np.vecdot(second, second)
    return np.abs(distances, out=distances)


def plan_contraction(nodes: Supernodes, max_count: int, labels: Indexes | None = None) -> Indexes:
    """Return the row, below `max_count`, into which each supernode is contracted.

    Supernodes with different `labels` stay apart.
    """
    counts, centroids = nodes.counts, nodes.centroids
    if labels is not None:
        centroids = np.column_stack([centroids, labels * _LABEL_DISTANCE])
    targets = np.arange(len(counts))
    while (excess := len(counts) - max_count) > 0:
        edge_count = min(excess, max(excess // 2, _MIN_PASS_EDGES))
        pass_targets = _select_targets(counts, centroids, edge_count)
        counts, shares = _compute_shares(counts, pass_targets)
        centroids, targets = shares @ centroids, pass_targets[targets]
    return targets


def _select_targets(counts: Floats, centroids: Floats, edge_count: int) -> Indexes:
    """Choose `edge_count` edges to contract. Return the resulting row of each supernode.

    Each supernode has one candidate edge, its cheapest to a larger supernode. These edges form a
    tree, in which a small supernode never connects two large ones.
    """
    size, order = len(counts), (-counts).argsort(kind="stable")
    centroids, inverse_sizes = centroids[order], 1 / counts[order]
    costs = compute_squared_distances(centroids, centroids)
    costs /= inverse_sizes[:, None] + inverse_sizes
    costs[~np.tri(size, k=-1, dtype=np.bool_)] = np.inf
    nearest, parents = costs.argmin(axis=1), np.arange(size)
    sources = costs[parents, nearest].argsort(kind="stable")[:edge_count]
    parents[sources] = nearest[sources]
    new_rows = (parents == np.arange(size)).cumsum() - 1
    for _ in range(edge_count.bit_length()):
        parents = parents[parents]
    targets: Indexes = new_rows[parents][order.argsort()]
    return targets


def _compute_shares(counts: Floats, targets: Indexes) -> tuple[Floats, Floats]:
    """Return each target's count, and by [target, source] the share that a source contributes."""
    totals = np.bincount(targets, counts).astype(np.float32)
    shares = np.zeros((len(totals), len(counts)), np.float32)
    shares[targets, np.arange(len(counts))] = counts / totals[targets]
    return totals, shares


def combine_supernodes(nodes: Supernodes, targets: Indexes) -> Supernodes:
    counts, shares = _compute_shares(nodes.counts, targets)
    centroids = shares @ nodes.centroids
    offsets = nodes.centroids - centroids[targets]
    spreads = shares @ (nodes.spreads + offsets**2 @ BLOCK_MEMBERSHIP)
    return Supernodes(counts, centroids, spreads, shares @ nodes.sketches)
