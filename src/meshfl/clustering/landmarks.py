"""Chooses the landmarks of a partition, and their clusters, from a summary.

The sample decides every cluster that it represents well, so those do not depend on the tree. The
whole coarse graph, which does, only adds the rare clusters and refines the member counts.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.clustering import parameters
from meshfl.clustering.certificates import scale_certificate
from meshfl.clustering.coarsening import (
    Supernodes,
    combine_supernodes,
    compute_squared_distances,
    contract_supernodes,
    find_nearest,
    plan_contraction,
)
from meshfl.clustering.continuum import compute_min_side_count
from meshfl.clustering.encoding import RESOLUTION, Floats
from meshfl.clustering.grouping import (
    MIN_MEMBER_COUNT,
    Grouping,
    PreviousRule,
    find_groups,
)
from meshfl.clustering.summary import Summary

# A cluster's share of the sample is this many standard errors off once in 15,000 clusters.
_MAX_STANDARD_ERRORS = 4


class Landmarks(NamedTuple):
    # Their counts add up to the members of each cluster in the whole fleet.
    nodes: Supernodes
    grouping: Grouping


def choose_landmarks(summary: Summary, find_previous: PreviousRule | None = None) -> Landmarks:
    sample, others = summary
    # The sample is small where few devices have a signature.
    if not len(others) or len(sample) < parameters.SMALL_FLEET_DEVICES:
        records = sample.append_rows(others)
        return _recount_continuum(_group_supernodes(records, find_previous), records)
    nodes, grouping = _recount_continuum(_group_supernodes(sample, find_previous), sample)
    # Coarse supernodes straddle a continuum's previous boundaries, so a cluster could seem rare.
    whole_rule = None if grouping.is_continuum else find_previous
    whole = _group_supernodes(sample.append_rows(others), whole_rule)
    weight = float(whole.nodes.counts.sum()) / len(sample)
    certificates = tuple(scale_certificate(cut, weight) for cut in grouping.certificates)
    grouping = replace(grouping, certificates=certificates)
    common = Landmarks(replace(nodes, counts=nodes.counts * weight), grouping)
    return _add_rare_clusters(common, whole, weight)


def condense_landmarks(landmarks: Landmarks) -> Landmarks:
    """Describe each cluster by fewer landmarks, as far as it stays clear of the other clusters.

    Every device receives the partition before the first round, at 50 bytes per landmark.
    """
    nodes, labels = landmarks.nodes, landmarks.grouping.labels
    for label in range(labels.max() + 1):
        members, others = np.flatnonzero(labels == label), np.flatnonzero(labels != label)
        for exponent in range(1, len(members).bit_length() - 1):
            fewer = contract_supernodes(nodes.select_rows(members), 1 << exponent)
            rest = nodes.select_rows(others)
            if _keeps_assignments(landmarks, label, fewer, rest):
                nodes, labels = (
                    rest.append_rows(fewer),
                    np.append(labels[others], [label] * len(fewer)),
                )
                break
    return Landmarks(nodes, replace(landmarks.grouping, labels=labels))


def compute_outlier_radii(nodes: Supernodes) -> Floats:
    """Return the distance from each landmark beyond which a signature is an outlier."""
    spreads = nodes.spreads.sum(axis=1) + (parameters.TOLERANCE * RESOLUTION) ** 2
    radii: Floats = parameters.OUTLIER_RADIUS_FACTOR * np.sqrt(spreads)
    return radii


def _keeps_assignments(
    original: Landmarks, label: int, fewer: Supernodes, rest: Supernodes
) -> bool:
    """Return whether the landmarks `fewer` clearly attract cluster `label`, and no other."""
    nodes, is_member = original.nodes, original.grouping.labels == label
    distances = compute_squared_distances(nodes.centroids, fewer.centroids)
    inner = distances.min(axis=1)
    outer = compute_squared_distances(nodes.centroids, rest.centroids).min(axis=1, initial=np.inf)
    own, foreign = np.where(is_member, [inner, outer], [outer, inner])
    own += nodes.spreads.sum(axis=1)
    is_outlier = own > compute_outlier_radii(fewer)[distances.argmin(axis=1)] ** 2
    return bool((foreign > parameters.MOVE_RATIO * own).all() and not is_outlier[is_member].any())


def _group_supernodes(records: Supernodes, find_previous: PreviousRule | None) -> Landmarks:
    nodes, grouping = find_groups(records, find_previous)
    targets = plan_contraction(nodes, parameters.MAX_SUPERNODES, grouping.labels)
    labels = grouping.labels[np.unique(targets, return_index=True)[1]]
    return Landmarks(combine_supernodes(nodes, targets), replace(grouping, labels=labels))


def _recount_continuum(landmarks: Landmarks, records: Supernodes) -> Landmarks:
    """Count each record at its nearest landmark, which in a continuum is often not its own."""
    nodes, grouping = landmarks
    nearest = find_nearest(records.centroids, nodes.centroids)
    counts = np.bincount(nearest, records.counts, len(nodes)).astype(float)
    if not grouping.is_continuum or np.bincount(grouping.labels, counts).min() <= MIN_MEMBER_COUNT:
        return landmarks
    return _select_landmarks(Landmarks(replace(nodes, counts=counts), grouping), counts > 0)


def _add_rare_clusters(common: Landmarks, whole: Landmarks, weight: float) -> Landmarks:
    """Add the rare clusters of `whole` to `common`. `weight` is the devices per sampled one."""
    labels = whole.grouping.labels
    is_rare = (np.bincount(labels, whole.nodes.counts) < compute_min_side_count(whole.nodes))[
        labels
    ]
    # In a continuum that is mostly sampled, a rare cluster would be a chance valley in its tail.
    is_rare &= not common.grouping.is_continuum or weight > 2
    # A cluster of the sample gives way if most of it lies in rare clusters.
    is_replaced = is_rare[find_nearest(common.nodes.centroids, whole.nodes.centroids)]
    replaced_counts = np.bincount(common.grouping.labels, common.nodes.counts * is_replaced)
    is_replaced |= (2 * replaced_counts >= _count_members(common))[common.grouping.labels]
    if is_replaced.all():
        return whole
    common, rare = _select_landmarks(common, ~is_replaced), _select_landmarks(whole, is_rare)
    if not common.grouping.is_continuum:
        common = _refine_counts(common, whole.nodes.select_rows(np.flatnonzero(~is_rare)), weight)
    labels = np.append(
        common.grouping.labels, rare.grouping.labels + common.grouping.labels.max() + 1
    )
    if labels.max() >= parameters.MAX_CLUSTER_COUNT:
        return whole
    certificates = (rare if len(rare.nodes) else common).grouping.certificates
    grouping = Grouping(labels, common.grouping.is_continuum, certificates)
    return Landmarks(common.nodes.append_rows(rare.nodes), grouping)


def _refine_counts(landmarks: Landmarks, nodes: Supernodes, weight: float) -> Landmarks:
    """Count each cluster's members among `nodes`, unless the sample contradicts that count.

    The count is exact if no supernode straddles two clusters.
    """
    labels, estimates = landmarks.grouping.labels, _count_members(landmarks)
    nearest = find_nearest(nodes.centroids, landmarks.nodes.centroids)
    counts = np.bincount(labels[nearest], nodes.counts, len(estimates))
    max_errors = _MAX_STANDARD_ERRORS * np.sqrt(counts * (weight - 1))
    is_plausible = (np.abs(counts - estimates) <= max_errors) & (counts >= MIN_MEMBER_COUNT)
    factors = np.where(is_plausible, counts / estimates, 1)[labels]
    return landmarks._replace(
        nodes=replace(landmarks.nodes, counts=landmarks.nodes.counts * factors)
    )


def _count_members(landmarks: Landmarks) -> Floats:
    return np.bincount(landmarks.grouping.labels, landmarks.nodes.counts).astype(float)


def _select_landmarks(landmarks: Landmarks, mask: NDArray[np.bool_]) -> Landmarks:
    """Return the landmarks in `mask`, with their clusters numbered from 0."""
    labels = np.unique(landmarks.grouping.labels[mask], return_inverse=True)[1]
    nodes = landmarks.nodes.select_rows(np.flatnonzero(mask))
    return Landmarks(nodes, replace(landmarks.grouping, labels=labels))
