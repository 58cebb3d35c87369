"""The partition that an epoch stores: clusters, assignment rule and cut certificates."""

from functools import lru_cache

import numpy as np
from msgspec import Struct, msgpack, structs

from meshfl.clustering.coarsening import compute_squared_distances, decode_summary
from meshfl.clustering.encoding import DIMENSION, RESOLUTION
from meshfl.clustering.grouping import MIN_MEMBER_COUNT, find_groups

PARTITION_FORMAT_VERSION = 1


class CutCertificate(Struct, frozen=True):
    """A Fiedler sweep cut: lower_bound <= conductance <= upper_bound."""

    member_counts: tuple[int, int]
    lower_bound: float
    conductance: float
    upper_bound: float
    verdict: str


class Partition(Struct, frozen=True, array_like=True):
    format_version: int
    prefix: str
    next_number: int
    cluster_ids: tuple[str, ...]
    member_counts: tuple[int, ...]
    certificates: tuple[CutCertificate, ...]
    landmarks: bytes
    labels: bytes
    radii: tuple[int, ...]


@lru_cache(maxsize=16)
def decode_partition(partition: bytes) -> Partition:
    return msgpack.decode(partition, type=Partition)


def rename_clusters(partition: bytes, prefix: str) -> bytes:
    old = decode_partition(partition)
    names = tuple(prefix + name.removeprefix(old.prefix) for name in old.cluster_ids)
    return msgpack.encode(structs.replace(old, prefix=prefix, cluster_ids=names))


def plan_partition(summary: bytes, previous: bytes | None) -> bytes | None:
    nodes = decode_summary(summary)
    if nodes.counts.sum() < MIN_MEMBER_COUNT:
        return None
    labels, cuts = find_groups(nodes)
    counts = np.bincount(labels, nodes.counts)
    names: dict[int, str] = {}
    prefix, next_number = "c", 1
    if previous:
        old = decode_partition(previous)
        prefix, next_number = old.prefix, old.next_number
        landmarks = np.frombuffer(old.landmarks, np.int8).reshape(-1, DIMENSION).astype(float)
        nearest = compute_squared_distances(nodes.centroids, landmarks).argmin(axis=1)
        overlap = np.zeros((len(old.cluster_ids), len(counts)))
        np.add.at(overlap, (np.frombuffer(old.labels, np.uint8)[nearest], labels), nodes.counts)
        for name, row in zip(old.cluster_ids, overlap, strict=True):
            if row.max() > row.sum() / 2:
                names.setdefault(int(row.argmax()), name)
        if len(names) == len(counts) == len(old.cluster_ids):
            return None
    for label in range(len(counts)):
        if label not in names:
            names[label] = f"{prefix}{next_number}"
            next_number += 1
    certificates = tuple(
        CutCertificate(
            (int(nodes.counts[cut.first].sum()), int(nodes.counts[cut.second].sum())),
            cut.eigenvalue / 2,
            cut.conductance,
            (2 * cut.eigenvalue) ** 0.5,
            "separated",
        )
        for cut in cuts
        if set(labels[cut.first]).isdisjoint(labels[cut.second])
    )
    radii = 2 * np.sqrt(nodes.spreads.sum(axis=1)) + 2 * RESOLUTION
    return msgpack.encode(
        Partition(
            PARTITION_FORMAT_VERSION,
            prefix,
            next_number,
            tuple(names[label] for label in range(len(counts))),
            tuple(map(int, counts)),
            certificates,
            nodes.centroids.astype(np.int8).tobytes(),
            labels.astype(np.uint8).tobytes(),
            tuple(map(int, radii)),
        )
    )
