"""Assigns the transformers' ratings. Each is written only into the directory of its device's node.

A signed change reaches every node, so none holds a rating.
"""

from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec import json

from meshfl.admin.fleet_index import FleetIndex
from meshfl.admin.registry import NodeRecord, OperatorState
from meshfl.errors import FieldError
from meshfl.node.config import RATINGS_FILE

# By device identifier. None removes a rating.
Ratings = Mapping[str, float | None]


def assign_ratings(ratings_kw: Ratings, hosts: Mapping[str, NodeRecord]) -> list[NodeRecord]:
    """Edit the records in `hosts`, which is keyed like `ratings_kw`. Return the changed ones."""
    changed = {}
    for device_id, rating_kw in ratings_kw.items():
        record = hosts[device_id]
        if record.ratings_kw.get(device_id) == rating_kw:
            continue
        changed[record.entry.name] = record
        if rating_kw is None:
            del record.ratings_kw[device_id]
        else:
            record.ratings_kw[device_id] = rating_kw
    return list(changed.values())


def get_ratings_path(record: NodeRecord) -> Path:
    return Path(record.entry.config).with_name(RATINGS_FILE)


def write_ratings(state: OperatorState, records: Iterable[NodeRecord]) -> None:
    state.save_files((get_ratings_path(r), json.encode(r.ratings_kw)) for r in records)


def rate_devices(state: OperatorState, ratings_kw: Ratings) -> list[Path]:
    """Set or remove the ratings of enrolled devices. Return the files that have changed."""
    fleet, hosts = FleetIndex(state.registry), {}
    resolved: dict[str, float | None] = {}
    for name, rating_kw in ratings_kw.items():
        index = fleet.find_device(name)
        device_id = state.registry.device_ids[index] or name
        if resolved.setdefault(device_id, rating_kw) != rating_kw:
            raise FieldError(f"the rows of {device_id!r} differ in rating_kw", "device_id", name)
        hosts[device_id] = fleet.hosts[index]
    records = assign_ratings(resolved, hosts)
    write_ratings(state, records)
    state.save_registry()
    return list(map(get_ratings_path, records))
