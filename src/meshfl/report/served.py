"""Relates what an observer saw to the rows of the fleet directory, for evaluation."""

from collections import Counter
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import MeshflError
from meshfl.readings.fleet import Fleet
from meshfl.report.regional_observer import Observer

# Returns the model with a hexadecimal hash, or None if no node holds it.
ModelReader = Callable[[str], bytes | None]


def collect_served_models(
    observer: Observer, served_positions: NDArray[np.int32], read_model: ModelReader
) -> dict[int, tuple[str, bytes]]:
    """Return the cluster identifier and the model of each fleet row that serves one.

    A version from before a change of the horizon or the model is no longer served.
    """
    row_positions = observer.get_row_positions(served_positions)
    # Position -1 selects the trailing False.
    is_servable = np.zeros(len(observer.versions) + 1, np.bool_)
    is_servable[observer.list_servable_positions()] = True
    rows = np.flatnonzero(is_servable[row_positions])
    models = {}
    for position in np.unique(row_positions[rows]).tolist():
        version = observer.versions[position]
        model = read_model(version.model_hash)
        if model is None:
            raise MeshflError(
                f"no data directory or archive holds version {version.version} of cluster "
                f"{version.cluster_id} (model {version.model_hash})"
            )
        models[position] = version.cluster_id, model
    pairs = zip(rows.tolist(), row_positions[rows].tolist(), strict=True)
    return {row: models[position] for row, position in pairs}


def get_row_clusters(observer: Observer) -> list[str | None]:
    """Return the cluster of the version that each fleet row served last."""
    # Position -1 selects the trailing None.
    cluster_ids = [*(version.cluster_id for version in observer.versions), None]
    positions = observer.get_row_positions(observer.get_served_positions())
    return [cluster_ids[position] for position in positions.tolist()]


def count_label_pairs(observer: Observer, fleet: Fleet) -> Counter[tuple[str, str]]:
    """Count the labeled devices that served a model, by their label and their cluster."""
    labels = fleet.load_labels()
    if labels is None:
        return Counter()
    counts = Counter(zip(labels, get_row_clusters(observer), strict=True))
    return Counter(
        {
            (label, cluster_id): count
            for (label, cluster_id), count in counts.items()
            if label is not None and cluster_id is not None
        }
    )
