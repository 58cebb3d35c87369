"""In-network coarsening: each relay contracts the similarity graph of its subtree.

Summaries are concatenated until they exceed MAX_SUPERNODES, then contracted to
CONTRACTED_SUPERNODES. The slack amortizes one contraction over at least 28 devices.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from meshfl.clustering.encoding import (
    BLOCK_MEMBERSHIP,
    DIMENSION,
    RADIUS_SCALE,
    SUMMARY_FORMAT_VERSION,
    SUMMARY_HEADER,
    SUPERNODE,
    Floats,
    Indexes,
    check_signature,
)

MAX_SUPERNODES = 96
CONTRACTED_SUPERNODES = 68
# Ward's cost has exponent 1. A lower one keeps a rare group apart from a very large one.
SIZE_EXPONENT = 0.5

_SINGLETON_SUFFIX = np.array([(0, 1, 0)], SUPERNODE).tobytes()[DIMENSION:]
_MAX_COUNT = 1 << 31


@dataclass(frozen=True, slots=True)
class Supernodes:
    """Sets of signatures, each reduced to its moments. Distances are in quantization steps."""

    counts: Floats
    centroids: Floats
    # [supernode, block]: mean squared distance of the members from the centroid.
    spreads: Floats

    def __len__(self) -> int:
        return len(self.counts)

    def select_rows(self, rows: Indexes) -> "Supernodes":
        return Supernodes(self.counts[rows], self.centroids[rows], self.spreads[rows])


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
        # Contraction is quadratic, so many large inputs are folded in one at a time.
        if len(body) + len(summary) > 2.4 * limit_bytes:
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
    return Supernodes(records["count"].astype(dtype), records["centroid"].astype(dtype), radii**2)


def _contract_records(body: bytes) -> bytes:
    nodes = _decode_records(body, np.float32)
    targets = _match_supernodes(nodes.counts.copy(), nodes.centroids.copy())
    counts = np.bincount(targets, nodes.counts)
    shares = np.zeros((len(counts), len(nodes)), np.float32)
    shares[targets, np.arange(len(nodes))] = nodes.counts / counts[targets]
    centroids = shares @ nodes.centroids
    offsets = nodes.centroids - centroids[targets]
    radii = np.sqrt(shares @ (nodes.spreads + offsets**2 @ BLOCK_MEMBERSHIP))
    records = np.empty(len(counts), SUPERNODE)
    records["centroid"] = np.rint(centroids)
    records["count"] = np.minimum(counts, _MAX_COUNT)
    records["radii"] = np.minimum(np.rint(radii * RADIUS_SCALE), 0xFFFF)
    return records.tobytes()


def _match_supernodes(counts: Floats, centroids: Floats) -> Indexes:
    """Return the contracted row of each supernode. Overwrites `counts` and `centroids`.

    Each pass contracts a greedy matching of the cheapest nearest-neighbor edges.
    """
    targets = np.arange(len(counts))
    while (excess := len(counts) - CONTRACTED_SUPERNODES) > 0:
        kept, removed = _select_edges(counts, centroids, excess)
        counts[kept] += counts[removed]
        shares = counts[removed] / counts[kept]
        centroids[kept] += shares[:, None] * (centroids[removed] - centroids[kept])
        is_kept = np.ones(len(counts), bool)
        is_kept[removed] = False
        new_rows = is_kept.cumsum() - 1
        new_rows[removed] = new_rows[kept]
        targets, counts, centroids = new_rows[targets], counts[is_kept], centroids[is_kept]
    return targets


def _select_edges(counts: Floats, centroids: Floats, limit: int) -> tuple[Indexes, Indexes]:
    costs = compute_squared_distances(centroids, centroids)
    inverse_sizes = counts**-SIZE_EXPONENT
    costs /= inverse_sizes[:, None] + inverse_sizes
    np.fill_diagonal(costs, np.inf)
    nearest = costs.argmin(axis=1)
    sources = costs[np.arange(len(counts)), nearest].argsort(kind="stable")[: limit + 8]
    matched: set[int] = set()
    edges = []
    for edge in zip(sources.tolist(), nearest[sources].tolist(), strict=True):
        if matched.isdisjoint(edge):
            matched.update(edge)
            edges.append(edge)
    kept, removed = np.array(edges[:limit]).T
    return kept, removed
