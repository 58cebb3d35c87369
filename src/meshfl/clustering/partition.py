"""The partition that an epoch stores: clusters, landmarks for assignment, and cut certificates."""

from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Annotated

import numpy as np
from msgspec import Meta, MsgspecError, Struct, msgpack, structs

from meshfl.clustering import parameters
from meshfl.clustering.certificates import CutCertificate, decode_certificates, encode_certificates
from meshfl.clustering.coarsening import Supernodes
from meshfl.clustering.encoding import DIMENSION, Floats, Indexes
from meshfl.clustering.grouping import MIN_MEMBER_COUNT, Grouping
from meshfl.clustering.landmarks import (
    Landmarks,
    choose_landmarks,
    compute_outlier_radii,
    condense_landmarks,
)
from meshfl.clustering.summary import decode_summary

__all__ = ["CutCertificate", "Partition", "decode_partition", "plan_partition", "rename_clusters"]

PARTITION_FORMAT_VERSION = 2
# One landmark per supernode of a survey, and as many for the locked clusters that it omits.
MAX_LANDMARK_COUNT = 2 * parameters.MAX_SUPERNODES

FIRST_PREFIX = "c"


class PartitionRecord(Struct, frozen=True, array_like=True, omit_defaults=True):
    format_version: Annotated[int, Meta(ge=PARTITION_FORMAT_VERSION, le=PARTITION_FORMAT_VERSION)]
    # A cluster's identifier is `prefix` followed by its number.
    prefix: str
    next_number: int
    cluster_numbers: tuple[int, ...]
    member_counts: tuple[int, ...]
    certificates: bytes
    is_continuum: bool
    # Per landmark: DIMENSION signed bytes; its cluster's position; its outlier radius.
    landmarks: bytes
    labels: Annotated[bytes, Meta(min_length=1, max_length=MAX_LANDMARK_COUNT)]
    radii: bytes
    # Only releases 0.4 and 0.5 used this field.
    nonce: int = 0
    # Only release 0.4 used this field.
    carried: tuple[tuple[bytes, bytes], ...] = ()
    # The clusters that were locked in a repartition, and that no survey has included since.
    stale_numbers: tuple[int, ...] = ()
    # The newest epoch when the certificates' counts were estimated; None up to release 0.4.
    estimate_epoch: int | None = None
    # Per landmark, its share of its cluster, from 1 to 255; empty up to release 0.4.
    shares: bytes = b""
    # See meshfl.clustering.adoption.
    adopted_numbers: tuple[int, ...] = ()

    def get_shares(self) -> bytes:
        return self.shares or b"\1" * len(self.labels)


@dataclass(frozen=True, slots=True, eq=False)
class Partition:
    cluster_ids: tuple[str, ...]
    # The clusters whose landmarks are older than the others, and so cannot be compared with them.
    stale_ids: frozenset[str]
    member_counts: tuple[int, ...]
    certificates: tuple[CutCertificate, ...]
    is_continuum: bool
    # Per landmark: the position of its cluster, and the squared distance of an outlier.
    labels: Indexes
    squared_radii: Floats
    # -2 * landmarks.T and the landmarks' squared norms.
    weights: Floats
    biases: Floats

    def get_largest_id(self) -> str:
        return self.cluster_ids[self.member_counts.index(max(self.member_counts))]

    def score_landmarks(self, points: Floats) -> Floats:
        """Return each point's squared distance to each landmark, minus its own squared norm."""
        scores: Floats = points.dot(self.weights) + self.biases
        return scores

    def group_supernodes(self, nodes: Supernodes) -> Grouping:
        nearest = self.score_landmarks(nodes.centroids).argmin(axis=1)
        return Grouping(self.labels[nearest], self.is_continuum)


@lru_cache(maxsize=16)
def decode_partition(partition: bytes) -> Partition:
    record = decode_record(partition)
    landmarks = np.frombuffer(record.landmarks, np.int8).reshape(-1, DIMENSION).astype(np.float32)
    return Partition(
        cluster_ids=tuple(f"{record.prefix}{number}" for number in record.cluster_numbers),
        stale_ids=frozenset(f"{record.prefix}{number}" for number in record.stale_numbers),
        member_counts=record.member_counts,
        certificates=decode_certificates(record.certificates),
        is_continuum=record.is_continuum,
        labels=np.frombuffer(record.labels, np.uint8).astype(np.intp),
        squared_radii=np.frombuffer(record.radii, np.uint8).astype(np.float32) ** 2,
        weights=np.ascontiguousarray(-2 * landmarks.T),
        biases=np.vecdot(landmarks, landmarks),
    )


def rename_clusters(partition: bytes, prefix: str) -> bytes:
    """Give all present and future cluster identifiers `prefix`, keeping their order."""
    return msgpack.encode(structs.replace(decode_record(partition), prefix=prefix))


def set_estimate_epoch(partition: bytes, epoch_number: int) -> bytes:
    return msgpack.encode(structs.replace(decode_record(partition), estimate_epoch=epoch_number))


def plan_partition(
    summary: bytes, previous: bytes | None, region_prefix: str = "", *, is_forced: bool = False
) -> bytes | None:
    """Return a partition for `summary`, or None if it has under 3 devices or `previous` fits it.

    With `is_forced`, a `previous` that fits is replaced too.
    """
    survey = decode_summary(summary)
    if len(survey.sample) + survey.others.counts.sum() < MIN_MEMBER_COUNT:
        return None
    if not previous:
        return _encode_partition(*choose_landmarks(survey), region_prefix + FIRST_PREFIX, 1, {})
    old, record = decode_partition(previous), decode_record(previous)
    nodes, grouping = choose_landmarks(survey, old.group_supernodes)
    scores = old.score_landmarks(nodes.centroids)
    nearest = scores.argmin(axis=1)
    overlaps = _count_overlaps(old, nodes, grouping)
    distances = scores.min(axis=1) + np.vecdot(nodes.centroids, nodes.centroids)
    is_outlier = distances > old.squared_radii[nearest]
    outlier_share = np.average(is_outlier, weights=nodes.counts)
    max_share = (
        parameters.MAX_CONTINUUM_OUTLIER_SHARE
        if record.is_continuum
        else parameters.MAX_OUTLIER_SHARE
    )
    if (
        not is_forced
        and outlier_share <= max_share
        and (
            _is_nearly_diagonal(overlaps)
            # Hysteresis changes the order of joins, which must not by itself replace a partition.
            or _is_nearly_diagonal(_count_overlaps(old, *choose_landmarks(survey)))
        )
    ):
        return None
    # An identifier stays with the members that still fit its landmarks. Outliers only break ties.
    fitting = replace(nodes, counts=nodes.counts / np.where(is_outlier, nodes.counts.sum(), 1))
    numbers = inherit_numbers(_count_overlaps(old, fitting, grouping), record.cluster_numbers)
    return _encode_partition(nodes, grouping, record.prefix, record.next_number, numbers)


def _count_overlaps(old: Partition, nodes: Supernodes, new: Grouping) -> Floats:
    """Return member counts by [old cluster, new cluster]."""
    overlaps = np.zeros((len(old.cluster_ids), new.labels.max() + 1))
    np.add.at(overlaps, (old.group_supernodes(nodes).labels, new.labels), nodes.counts)
    return overlaps


def _is_nearly_diagonal(overlaps: Floats) -> bool:
    """Return whether old clusters (rows) and new ones (columns) agree up to a permutation."""
    for table in (overlaps, overlaps.T):
        shared, totals = table.max(axis=1), table.sum(axis=1)
        # Fewer devices than form a cluster never justify a new partition.
        required = np.minimum(parameters.MIN_AGREEMENT * totals, totals - MIN_MEMBER_COUNT + 1)
        if (shared < np.maximum(required, MIN_MEMBER_COUNT)).any():
            return False
        if len(set(table.argmax(axis=1))) < len(table):
            return False
    return True


def inherit_numbers(overlaps: Floats, old_numbers: tuple[int, ...]) -> dict[int, int]:
    """Pass each number to the new cluster with most of its members. In a merge the largest wins."""
    numbers: dict[int, int] = {}
    for position in np.argsort(-overlaps.max(axis=1), kind="stable"):
        if overlaps[position].any():
            numbers.setdefault(int(overlaps[position].argmax()), old_numbers[position])
    return numbers


def has_former_clusters(partition: bytes, region_prefix: str = "") -> bool:
    """Return whether a predecessor of `partition` had a cluster identifier that it lacks."""
    record = decode_record(partition)
    is_renamed = record.prefix != region_prefix + FIRST_PREFIX
    return is_renamed or record.next_number - 1 > len(record.cluster_numbers)


def _encode_partition(
    nodes: Supernodes, grouping: Grouping, prefix: str, next_number: int, inherited: dict[int, int]
) -> bytes:
    nodes, grouping = condense_landmarks(Landmarks(nodes, grouping))
    counts = np.bincount(grouping.labels, nodes.counts)
    shares = 255 * nodes.counts / counts[grouping.labels]
    labels = range(len(counts))
    new_labels = [label for label in labels if label not in inherited]
    numbers = inherited | {label: number for number, label in enumerate(new_labels, next_number)}
    record = PartitionRecord(
        format_version=PARTITION_FORMAT_VERSION,
        prefix=prefix,
        next_number=next_number + len(new_labels),
        cluster_numbers=tuple(numbers[label] for label in labels),
        member_counts=tuple(map(round, counts.tolist())),
        certificates=encode_certificates(grouping.certificates),
        is_continuum=grouping.is_continuum,
        landmarks=nodes.centroids.astype(np.int8).tobytes(),
        labels=grouping.labels.astype(np.uint8).tobytes(),
        shares=np.clip(np.rint(shares), 1, 255).astype(np.uint8).tobytes(),
        radii=np.minimum(compute_outlier_radii(nodes), 255).astype(np.uint8).tobytes(),
    )
    return msgpack.encode(record)


def decode_record(partition: bytes) -> PartitionRecord:
    try:
        record = msgpack.decode(partition, type=PartitionRecord)
    except MsgspecError as error:
        raise ValueError(
            f"expected a partition in format {PARTITION_FORMAT_VERSION}: {error}"
        ) from error
    cluster_count = len(record.cluster_numbers)
    if not (
        len(set(record.cluster_numbers)) == len(record.member_counts) == cluster_count
        and set(record.labels) == set(range(cluster_count))
        and len(record.landmarks) / DIMENSION == len(record.labels) == len(record.radii)
        and len(record.get_shares()) == len(record.labels)
        and 0 not in record.shares
    ):
        raise ValueError(f"partition of {cluster_count} clusters has inconsistent field lengths")
    return record
