"""Connected components of a mesh. SciPy is imported on first use."""

import numpy as np
from numpy.typing import NDArray

Indexes = NDArray[np.integer]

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
