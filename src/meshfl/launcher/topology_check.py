"""Detects, before any node starts, a fleet that could never save a version, and its islands."""

from collections.abc import Collection

import numpy as np

from meshfl.admin.placement import Integers
from meshfl.errors import InputError
from meshfl.protocol.records import WITNESS_COUNT
from meshfl.readings.components import label_components
from meshfl.readings.fleet import Fleet
from meshfl.readings.identifiers import resolve_identifiers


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
            f"others, such as {example_id!r}, in {fleet.path / 'links.csv'}, or run `meshfl init` "
            "first, which starts the fleet with that part"
        )


def select_first_voters(
    fleet: Fleet, installed_ids: Collection[str] | None
) -> tuple[Integers, str]:
    """Return the rows of the largest island of installed devices, and a warning about others."""
    rows, links = np.arange(len(fleet.device_ids)), np.asarray(fleet.links).reshape(-1, 2)
    if installed_ids is not None:
        installed_ids = set(resolve_identifiers(installed_ids, fleet.device_ids))
        if unknown_ids := installed_ids.difference(fleet.device_ids):
            raise InputError(f"the installed device {min(unknown_ids)!r} is not in {fleet.path}")
        if len(installed_ids) < WITNESS_COUNT:
            raise InputError(f"at least {WITNESS_COUNT} devices must be installed")
        is_installed = np.array([device_id in installed_ids for device_id in fleet.device_ids])
        rows, links = rows[is_installed], links[is_installed[links].all(axis=1)]
    islands = label_components(len(fleet.device_ids), links)[rows]
    is_first = islands == np.bincount(islands).argmax()
    if is_first.all():
        return rows, ""
    example_id = fleet.device_ids[rows[~is_first][0]]
    return rows[is_first], (
        f"the largest connected part of the mesh has {is_first.sum():,} of {len(rows):,} devices, "
        f"and the fleet starts with it; the others, such as {example_id!r}, "
        "only forecast locally until a link connects them (`meshfl link add`)"
    )
