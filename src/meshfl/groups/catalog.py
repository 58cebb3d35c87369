"""The catalog names the groups. Regions with equal catalogs give one kind the same identifier.

An entry describes one cluster of any region. To merge, sort the entries by size, and keep each one
that is at least GROUP_DISTANCE from all kept ones. A cluster's group is its nearest entry. So if
"north-c1" with 900 members and "south-c3" with 40 are alike, both are in the group "north-c1", and
only that entry travels on. A catalog thus grows with the kinds of load, and not with the regions.

Only its own region renews an entry. Every other copy ages, so that of an ended cluster expires.
"""

from collections.abc import Callable, Hashable, Iterable
from functools import lru_cache

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from meshfl.clustering import parameters
from meshfl.clustering.centroids import compute_centroids, measure_centroid_distances
from meshfl.clustering.partition import decode_partition
from meshfl.groups.wire.messages import MAX_GROUP_COUNT, Catalog, CatalogEntry
from meshfl.protocol.records import Epoch, get_cluster_number

# An entry ages by about 2 per region that it crosses, so it reaches 128 regions in a row. That of
# an ended cluster lasts for up to 6 weeks.
MAX_AGE = 256
ROUNDED_COUNT_LEVEL = 2
# Steps of 3 to 6%, so that a few moves seldom rename a group in every region.
SIGNIFICANT_BIT_COUNT = 5

_DECODER: msgpack.Decoder[Catalog] = msgpack.Decoder(Catalog)


def encode_catalog(catalog: Catalog) -> bytes:
    return msgpack.encode(catalog) if catalog else b""


@lru_cache(maxsize=16)
def decode_catalog(encoded: bytes) -> Catalog:
    return _DECODER.decode(encoded) if encoded else ()


def age_catalog(catalog: Catalog, age_step: int) -> Catalog:
    return tuple(replace(entry, age=entry.age + age_step) for entry in catalog)


def has_equal_groups(first: Catalog, second: Catalog) -> bool:
    """A region at level 1 drops `rounded_count`, which also orders the entries."""
    first_keys, second_keys = (
        {replace(entry, age=0, rounded_count=0) for entry in catalog} for catalog in (first, second)
    )
    return first_keys == second_keys


def restrict_entries(entries: Iterable[CatalogEntry], level: int) -> list[CatalogEntry]:
    """Return `entries` with only the fields that all nodes at protocol level `level` know."""
    if level >= ROUNDED_COUNT_LEVEL:
        return list(entries)
    return [replace(entry, rounded_count=0) for entry in entries]


def list_own_entries(partition: bytes, head: Epoch) -> list[CatalogEntry]:
    """`partition` has only the counts of its survey, so those of `head` take precedence."""
    rule = decode_partition(partition)
    counts = {entry.head.cluster_id: entry.member_count for entry in head.record.clusters}
    if partition != head.partition:
        counts = {}
    member_counts = map(counts.get, rule.cluster_ids, rule.member_counts)
    entries = map(_build_entry, rule.cluster_ids, member_counts, compute_centroids(partition))
    return restrict_entries(entries, head.record.level)


def _build_entry(cluster_id: str, member_count: int, centroid: bytes) -> CatalogEntry:
    size_class = member_count.bit_length()
    shift = max(0, size_class - SIGNIFICANT_BIT_COUNT)
    return CatalogEntry(cluster_id, size_class, centroid, 0, member_count >> shift << shift)


def merge_entries(entries: Iterable[CatalogEntry]) -> Catalog:
    """The result does not depend on the order of `entries`.

    Within a size class, an entry keeps its highest count. If it lost its group by a lower one, it
    would travel no further, and its older copies would keep that group in the other regions.
    For the same reason, a renamed cluster replaces its former entry only within a size class.
    """
    unexpired = (entry for entry in entries if entry.age <= MAX_AGE)
    newest = _select_newest(unexpired, lambda entry: entry.group_id)
    newest = _select_newest(newest, lambda e: (_get_stable_id(e.group_id), e.size_class))
    ordered = sorted(newest, key=lambda e: (-e.size_class, -e.rounded_count, e.group_id))
    centroids = b"".join(entry.centroid for entry in ordered)
    is_near = measure_centroid_distances(centroids, centroids) < parameters.GROUP_DISTANCE
    kept: list[int] = []
    for index in range(len(ordered)):
        if not is_near[index, kept].any():
            kept.append(index)
    return tuple(ordered[index] for index in kept[:MAX_GROUP_COUNT])


def _select_newest(
    entries: Iterable[CatalogEntry], get_key: Callable[[CatalogEntry], Hashable]
) -> Iterable[CatalogEntry]:
    newest: dict[Hashable, CatalogEntry] = {}
    for entry in sorted(entries, key=lambda e: (e.age, e.size_class, e.centroid, e.group_id)):
        kept_entry = newest.setdefault(key := get_key(entry), entry)
        is_same_class = entry.size_class == kept_entry.size_class
        if is_same_class and entry.rounded_count > kept_entry.rounded_count:
            newest[key] = replace(kept_entry, rounded_count=entry.rounded_count)
    return newest.values()


def _get_stable_id(cluster_id: str) -> tuple[str, str]:
    """Return what no rename changes: the region's key and the cluster's number."""
    return cluster_id.partition("-")[0], get_cluster_number(cluster_id)


@lru_cache(maxsize=16)
def list_group_ids(partition: bytes, encoded_catalog: bytes) -> tuple[str, ...]:
    """Return the group of each cluster. In a region without a border, each is its own group."""
    if not partition:
        return ()
    cluster_ids, catalog = decode_partition(partition).cluster_ids, decode_catalog(encoded_catalog)
    if not catalog:
        return cluster_ids
    distances = measure_centroid_distances(
        b"".join(compute_centroids(partition)), b"".join(entry.centroid for entry in catalog)
    )
    # Only a full catalog lacks a near entry.
    is_near = distances.min(axis=1) < parameters.GROUP_DISTANCE
    nearest_ids = [catalog[index].group_id for index in distances.argmin(axis=1)]
    return tuple(np.where(is_near, nearest_ids, cluster_ids).tolist())


@lru_cache(maxsize=16)
def list_missing_groups(partition: bytes, encoded_catalog: bytes) -> tuple[tuple[int, ...], bytes]:
    """Return the indexes and the centroids of the entries that `partition` may adopt.

    Each region cuts a continuum differently, so another region's part of it is no further kind.
    """
    if not partition or decode_partition(partition).is_continuum:
        return (), b""
    catalog, own_centroids = decode_catalog(encoded_catalog), b"".join(compute_centroids(partition))
    indexes = tuple(
        index
        for index, entry in enumerate(catalog)
        if measure_centroid_distances(entry.centroid, own_centroids).min()
        >= parameters.GROUP_DISTANCE
    )
    return indexes, b"".join(catalog[index].centroid for index in indexes)
