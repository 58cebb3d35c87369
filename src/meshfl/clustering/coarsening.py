"""In-network coarsening: each relay contracts the similarity graph of its subtree.

Summaries are concatenated until they exceed MAX_SUPERNODES, then contracted to
CONTRACTED_SUPERNODES. The slack amortizes one contraction over at least 22 devices.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from meshfl.clustering.encoding import (
    BLOCK_MEMBERSHIP,
    RADIUS_SCALE,
    SIGNATURE_BYTES,
    SUMMARY_FORMAT_VERSION,
    SUMMARY_HEADER,
    SUPERNODE,
    Floats,
    Indexes,
    check_signature,
)

MAX_SUPERNODES = 71
CONTRACTED_SUPERNODES = 50
# Ward's cost has exponent 1. A lower one spends fewer supernodes on a very large group.
SIZE_EXPONENT = 0.5

_SINGLETON_SUFFIX = np.array([(0, 0, 1, 0)], SUPERNODE).tobytes()[SIGNATURE_BYTES - 1 :]
_MAX_COUNT = 1 << 31
# A pass contracts the cheaper half of the remaining edges, or this many. Costs are then updated.
_MIN_PASS_EDGES = 8
# Contraction is quadratic, so larger inputs are contracted in several steps.
_MAX_INPUT_SUPERNODES = 2 * MAX_SUPERNODES + 32
_UPPER_TRIANGLE = np.triu(np.full((_MAX_INPUT_SUPERNODES,) * 2, np.inf, np.float32))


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


def summarize_signature(signature: bytes) -> bytes:
    """Return the summary of one device."""
    check_signature(signature)
    return SUMMARY_HEADER + signature[1:] + _SINGLETON_SUFFIX


def merge_summaries(summaries: Sequence[bytes]) -> bytes:
    """Return one summary of at most MAX_SUPERNODES for disjoint sets of devices."""
    for summary in summaries:
        _check_summary(summary)
    limit_bytes = MAX_SUPERNODES * SUPERNODE.itemsize
    body = b""
    for summary in summaries:
        if len(body) + len(summary) > _MAX_INPUT_SUPERNODES * SUPERNODE.itemsize:
            body = _contract_records(body)
        body += summary[1:]
    return SUMMARY_HEADER + (_contract_records(body) if len(body) > limit_bytes else body)


def decode_summary(summary: bytes) -> Supernodes:
    _check_summary(summary)
    nodes = _decode_records(summary[1:], np.float64)
    if nodes.counts.sum() > _MAX_COUNT:
        raise ValueError(f"summary counts {nodes.counts.sum():.0f} devices, over {_MAX_COUNT}")
    return nodes


def compute_squared_distances(first: Floats, second: Floats) -> Floats:
    """Return the squared Euclidean distance between each row of `first` and of `second`."""
    distances: Floats = first @ (-2 * second.T)
    distances += np.vecdot(first, first)[:, None]
    distances += np.vecdot(second, second)
    return np.abs(distances, out=distances)


def _check_summary(summary: bytes) -> None:
    count, remainder = divmod(len(summary) - 1, SUPERNODE.itemsize)
    if remainder or count > MAX_SUPERNODES or summary[0] != SUMMARY_FORMAT_VERSION:
        raise ValueError(
            f"expected a summary of at most {MAX_SUPERNODES} supernodes in format"
            f" {SUMMARY_FORMAT_VERSION}, got {len(summary)} bytes with header {summary[:1]!r}"
        )


def _decode_records(body: bytes, dtype: type[np.floating]) -> Supernodes:
    records = np.frombuffer(body, SUPERNODE)
    if not records["count"].all():
        raise ValueError("summary contains a supernode with count 0")
    radii = records["radii"].astype(dtype) / RADIUS_SCALE
    counts, centroids = records["count"].astype(dtype), records["centroid"].astype(dtype)
    return Supernodes(counts, centroids, radii**2, records["sketch"].astype(dtype))


def _contract_records(body: bytes) -> bytes:
    nodes = _decode_records(body, np.float32)
    nodes = _combine_supernodes(nodes, _plan_contraction(nodes.counts, nodes.centroids))
    records = np.empty(len(nodes), SUPERNODE)
    records["centroid"] = np.rint(nodes.centroids)
    records["sketch"] = np.rint(nodes.sketches)
    records["count"] = np.minimum(nodes.counts, _MAX_COUNT)
    records["radii"] = np.minimum(np.rint(np.sqrt(nodes.spreads) * RADIUS_SCALE), 0xFF)
    return records.tobytes()


def _plan_contraction(counts: Floats, centroids: Floats) -> Indexes:
    """Return the row, below CONTRACTED_SUPERNODES, into which each supernode is contracted."""
    targets = np.arange(len(counts))
    while (excess := len(counts) - CONTRACTED_SUPERNODES) > 0:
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
    centroids, inverse_sizes = centroids[order], counts[order] ** -SIZE_EXPONENT
    costs = compute_squared_distances(centroids, centroids)
    costs /= inverse_sizes[:, None] + inverse_sizes
    costs += _UPPER_TRIANGLE[:size, :size]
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


def _combine_supernodes(nodes: Supernodes, targets: Indexes) -> Supernodes:
    counts, shares = _compute_shares(nodes.counts, targets)
    centroids = shares @ nodes.centroids
    offsets = nodes.centroids - centroids[targets]
    spreads = shares @ (nodes.spreads + offsets**2 @ BLOCK_MEMBERSHIP)
    return Supernodes(counts, centroids, spreads, shares @ nodes.sketches)
