"""Relates what an observer saw to the rows of the fleet directory, for evaluation."""

from collections import Counter
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import MeshflError
from meshfl.readings.fleet import Fleet
from meshfl.report.observer import RunObserver

# Returns the model with a hexadecimal hash, or None if no node holds it.
ModelReader = Callable[[str], bytes | None]


def collect_served_models(
    observer: RunObserver, served_positions: NDArray[np.int32], read_model: ModelReader
) -> dict[int, tuple[str, bytes]]:
    """Return the cluster identifier and the model of each fleet row that serves one.

    A version from before a change of the horizon or the model is no longer served.
    """
    row_positions = get_row_positions(observer, served_positions)
    min_version = observer.epochs.newest.min_version
    # Position -1 selects the trailing False.
    is_servable = np.array([*(v.version >= min_version for v in observer.versions), False])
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


def get_row_positions(
    observer: RunObserver, served_positions: NDArray[np.int32]
) -> NDArray[np.int32]:
    """Reorder the members' `served_positions` from device indexes to the fleet's rows."""
    indexes, is_member = observer.topology.row_indexes, observer.is_member
    # An earlier round's snapshot lacks the indexes of devices that were enrolled later.
    padding = 0, len(is_member) - len(served_positions)
    positions = np.pad(served_positions, padding, constant_values=-1)
    return np.where((indexes >= 0) & is_member[indexes], positions[indexes], -1)


def find_member_rows(observer: RunObserver) -> NDArray[np.intp]:
    """A row that no history names counts unless the histories name all members."""
    indexes, is_member = observer.topology.row_indexes, observer.is_member
    named_count = sum(is_member[devices].sum() for devices in observer.node_devices.values())
    return np.flatnonzero(np.where(indexes >= 0, is_member[indexes], named_count < is_member.sum()))


def get_row_clusters(observer: RunObserver) -> list[str | None]:
    """Return the cluster of the version that each fleet row served last."""
    # Position -1 selects the trailing None.
    cluster_ids = [*(version.cluster_id for version in observer.versions), None]
    positions = get_row_positions(observer, observer.get_served_positions())
    return [cluster_ids[position] for position in positions.tolist()]


def count_label_pairs(observer: RunObserver, fleet: Fleet) -> Counter[tuple[str, str]]:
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
