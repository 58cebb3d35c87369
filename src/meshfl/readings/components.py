"""Connected components of a mesh. SciPy is imported on first use."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

Indexes = NDArray[np.integer]
Mask = NDArray[np.bool_]

# At a mean degree of 20, every third link already connects almost all devices.
SAMPLED_LINK_STRIDE = 3


def label_components(
    device_count: int, links: Indexes, is_up: NDArray[np.bool_] | None = None
) -> NDArray[np.int32]:
    """Number the components in the order of their first device. `is_up` selects among `links`.

    A sample of the links is connected first, then only the links between the resulting components.
    """
    from scipy.sparse import coo_array, csgraph

    def connect_links(pairs: Indexes) -> NDArray[np.int32]:
        graph = coo_array((np.ones(len(pairs)), pairs.T), shape=(device_count, device_count))
        return np.asarray(csgraph.connected_components(graph, directed=False)[1])

    is_up = np.ones(len(links), np.bool_) if is_up is None else is_up
    sampled = SAMPLED_LINK_STRIDE * np.flatnonzero(is_up[::SAMPLED_LINK_STRIDE])
    labels = connect_links(links.take(sampled, axis=0))
    pairs = labels.take(links)
    return connect_links(pairs[is_up & (pairs[:, 0] != pairs[:, 1])])[labels]


def group_rows(labels: Indexes, is_selected: Mask, label_count: int = 0) -> list[Indexes]:
    """Return the ascending selected rows of each label: below `label_count`, or else in use."""
    rows = np.flatnonzero(is_selected)
    rows = rows[np.argsort(labels[rows], kind="stable")]
    sorted_labels = labels[rows]
    values = np.arange(label_count) if label_count else np.unique(sorted_labels)
    return [*np.split(rows, sorted_labels.searchsorted(values))[1:]]


def split_links(
    links: Indexes, labels: Indexes, label_count: int
) -> Iterator[tuple[Indexes, Indexes, Indexes]]:
    """Yield each label's rows, its links as pairs of positions among them, and their indexes.

    A row with a label of `label_count` or more is in no part.
    """
    link_labels, positions = labels[links[:, 0]], np.empty(len(labels), np.int32)
    is_inside = (link_labels == labels[links[:, 1]]) & (link_labels < label_count)
    row_groups = group_rows(labels, labels < label_count, label_count)
    link_groups = group_rows(link_labels, is_inside, label_count)
    for rows, link_indexes in zip(row_groups, link_groups, strict=True):
        positions[rows] = np.arange(len(rows))
        yield rows, positions[links[link_indexes]], link_indexes
