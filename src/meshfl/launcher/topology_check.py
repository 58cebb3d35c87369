"""Detects, before any node starts, a fleet that could never save a version."""

import numpy as np

from meshfl.errors import InputError
from meshfl.protocol.records import WITNESS_COUNT
from meshfl.readings.fleet import Fleet
from meshfl.synthetic.geometry import label_components


def check_topology(fleet: Fleet, *, requires_quorum: bool = True) -> None:
    """Raise InputError if there are too few devices, or too few connected for a first quorum."""
    device_count = len(fleet.device_ids)
    if device_count < WITNESS_COUNT:
        raise InputError(
            f"a version is saved on {WITNESS_COUNT} devices, but {fleet.path} has only "
            f"{device_count}; use a larger fleet"
        )
    if not requires_quorum:
        return
    components = label_components(device_count, fleet.links)
    sizes = np.bincount(components)
    if 4 * sizes.max() <= 3 * device_count:
        example_id = fleet.device_ids[int(np.argmax(components != sizes.argmax()))]
        raise InputError(
            f"the largest connected part of the mesh has {sizes.max():,} of {device_count:,} "
            "devices, and training starts only with more than three quarters; connect the "
            f"others, such as {example_id!r}, in {fleet.path / 'links.csv'}"
        )
