"""Detects, before any node starts, a fleet that could never save a version, and its islands."""

from collections.abc import Collection

import numpy as np

from meshfl.admin.placement import Integers
from meshfl.admin.region_division import MeshDivision, RegionMesh, divide_mesh
from meshfl.client.status import format_names
from meshfl.errors import InputError
from meshfl.protocol.records import HOLDER_COUNT
from meshfl.readings.components import label_components
from meshfl.readings.fleet import Fleet
from meshfl.readings.identifiers import normalize_identifier, resolve_identifiers


def divide_fleet(fleet: Fleet, region_size: int | None = None) -> MeshDivision:
    from meshfl.readings.device_columns import read_text_column

    cells = read_text_column(fleet.path / "devices.csv", "region") or []
    names = {cell: normalize_identifier(cell) for cell in set(cells)}
    declared_names = list(map(names.__getitem__, cells)) if any(names.values()) else None
    return divide_mesh(fleet, region_size, declared_names)


def check_topology(fleet: Fleet, division: MeshDivision, *, requires_quorum: bool = True) -> None:
    """Raise InputError if there are too few devices, or if too many are on small islands."""
    device_count = len(fleet.device_ids)
    if device_count < HOLDER_COUNT:
        raise InputError(
            f"a version is saved on {HOLDER_COUNT} devices, but {fleet.path} has only "
            f"{device_count}; use a larger fleet"
        )
    connected_rows = [mesh.connected_rows for mesh in division.regions]
    detached_ids = _list_other_devices(division, connected_rows)
    if requires_quorum and 4 * len(detached_ids) >= device_count:
        raise InputError(
            f"the mesh connects only {device_count - len(detached_ids):,} of {device_count:,} "
            f"devices to a region; connect the others, such as {detached_ids[0]!r}, in "
            f"{fleet.path / 'links.csv'}, or run `meshfl init` first, which starts the fleet "
            "without them"
        )


def select_first_voters(
    fleet: Fleet, division: MeshDivision, installed_ids: Collection[str] | None
) -> tuple[list[Integers], list[str]]:
    """Return each region's rows of its largest island of installed devices, and warnings."""
    first_rows, warnings = [mesh.connected_rows for mesh in division.regions], []
    detached_ids = _list_other_devices(division, first_rows)
    if detached_ids:
        warnings.append(
            f"{len(detached_ids):,} of {len(fleet.device_ids):,} devices are on islands that are "
            f"too small to save a version: {format_names(list(map(repr, detached_ids)))}; they "
            "forecast locally, and join the first region that is linked to them (`meshfl link add`)"
        )
    if installed_ids is None:
        return first_rows, warnings
    installed_ids = set(resolve_identifiers(installed_ids, fleet.device_ids))
    if unknown_ids := installed_ids.difference(fleet.device_ids):
        raise InputError(f"the installed device {min(unknown_ids)!r} is not in {fleet.path}")
    if len(installed_ids) < HOLDER_COUNT:
        raise InputError(f"at least {HOLDER_COUNT} devices must be installed")
    waiting_names = []
    for number, mesh in enumerate(division.regions):
        rows = _select_installed_rows(mesh, installed_ids)
        if len(rows) >= HOLDER_COUNT or not mesh.name:
            first_rows[number] = rows
        else:
            waiting_names.append(repr(mesh.name))
    if waiting_names:
        warnings.append(
            f"under {HOLDER_COUNT} connected devices are installed in the regions "
            f"{format_names(waiting_names)}; each starts once more than three quarters of its "
            "devices run, or with `meshfl fleet start --region NAME`"
        )
    later_ids = installed_ids.intersection(_list_other_devices(division, first_rows))
    if later_ids := later_ids.difference(detached_ids):
        warnings.append(
            f"the largest connected part of the installed devices starts the fleet; the other "
            f"{len(later_ids):,}, such as {min(later_ids)!r}, only forecast locally until "
            "installed devices or a link connect them (`meshfl link add`)"
        )
    return first_rows, warnings


def _select_installed_rows(mesh: RegionMesh, installed_ids: set[str]) -> Integers:
    is_installed = np.array([device_id in installed_ids for device_id in mesh.device_ids])
    rows, links = np.flatnonzero(is_installed), mesh.links[is_installed[mesh.links].all(axis=1)]
    islands = label_components(len(is_installed), links)[rows]
    largest_rows: Integers = rows[islands == np.bincount(islands, minlength=1).argmax()]
    return largest_rows


def _list_other_devices(division: MeshDivision, region_rows: list[Integers]) -> list[str]:
    return [
        mesh.device_ids[row]
        for mesh, rows in zip(division.regions, region_rows, strict=True)
        for row in np.delete(np.arange(len(mesh.device_ids)), rows).tolist()
    ]
