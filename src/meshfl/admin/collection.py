"""Builds a node's result archive.

Many nodes store each model, and the reader needs one copy. Under a size limit, each node takes the
newest model that it serves of each cluster. Then it takes those of round 1 and those that its
other devices served last, then those of the next rounds, then the rest. Each of these groups is in
a random order, so that the archives complement each other without coordination.
"""

import random
from pathlib import Path
from typing import NamedTuple

from meshfl.admin.compaction import merge_entries, reduce_persist_events, sum_traffic
from meshfl.archive.layout import list_versions, read_model, read_newest_epoch
from meshfl.checker.files import read_history
from meshfl.client.results import encode_results
from meshfl.errors import InputError
from meshfl.node.config import NodeConfig
from meshfl.node.storage.export import open_snapshot
from meshfl.protocol.history import Boot, Entry, Serve
from meshfl.protocol.records import Version
from meshfl.protocol.settings import FleetSettings
from meshfl.storage.data_directory import read_earlier_fleet_ids, read_identity

# The time to model depends on the first rounds.
FIRST_ROUND_COUNT = 3
# History and models are measured apart, and can compress slightly worse in one stream.
MARGIN_BYTES = 1000


class CollectedResults(NamedTuple):
    archive: bytes
    included_model_count: int
    stored_model_count: int


def find_served_hashes(entries: list[Entry]) -> set[str]:
    """Return the hash of the model that each device served last."""
    served: dict[int, str] = {}
    for entry in entries:
        if isinstance(entry.event, Serve):
            served |= dict.fromkeys(entry.devices, entry.event.model_hash)
    return set(served.values())


def rank_versions(
    versions: list[Version], served_hashes: set[str], node_name: str
) -> list[Version]:
    """Return `versions`, which ascend, in the order in which the node includes them."""
    generator = random.Random(node_name)
    newest = {v.cluster_id: v for v in versions if v.model_hash.hex() in served_hashes}

    def draw_rank(version: Version) -> float:
        if version is newest.get(version.cluster_id):
            return 0
        is_served = version.model_hash.hex() in served_hashes
        return (1 if is_served else min(version.round, FIRST_ROUND_COUNT + 1)) + generator.random()

    return sorted(versions, key=draw_rank)


def select_models(
    settings: FleetSettings, models: dict[str, bytes], free_bytes: int
) -> dict[str, bytes]:
    """Return the leading `models` that compress into `free_bytes`."""
    items = list(models.items())
    # The size is nearly proportional to the count, so a few compressions suffice.
    while items and (size_bytes := len(encode_results(settings, [], dict(items)))) > free_bytes:
        del items[len(items) * max(free_bytes, 0) // size_bytes :]
    return dict(items)


def collect_results(
    config: NodeConfig,
    data_directory: Path,
    history_path: Path,
    resolution_seconds: float,
    max_bytes: int | None,
    run_end_time: float | None,
) -> CollectedResults:
    # The history is read first: on a running node, the store then has every version that it names.
    entries = list(sum_traffic(list(read_history(history_path))))
    if other_node := next((entry.node for entry in entries if entry.node != config.name), None):
        raise InputError(
            f"--history {history_path} has entries of {other_node}, but CONFIG is that of "
            f"{config.name}; pass the file that {config.name} wrote"
        )
    with open_snapshot(data_directory) as store:
        if (owner := read_identity(store)) and owner.node != config.name:
            raise InputError(
                f"--data-dir {data_directory} belongs to {owner.node}, but CONFIG is that of "
                f"{config.name}; pass the data directory of {config.name}"
            )
        fleet_id = config.settings.fleet_id
        if owner and owner.fleet_id != fleet_id:
            raise InputError(
                f"--data-dir {data_directory} belongs to fleet {owner.fleet_id}, but CONFIG to "
                f"fleet {fleet_id}; pass the data directory that this node runs on"
            )
        boot_ids = {entry.event.fleet_id for entry in entries if isinstance(entry.event, Boot)}
        if boot_ids and boot_ids.isdisjoint([fleet_id, *read_earlier_fleet_ids(store)]):
            raise InputError(
                f"--history {history_path} belongs to fleet {min(boot_ids)}, but CONFIG to "
                f"fleet {fleet_id}; pass the file that this node wrote"
            )
        settings = read_newest_epoch(store).record.policy.override_settings(config.settings)
        versions = [stored.version for stored in list_versions(store)]
        models = {
            version.model_hash.hex(): model
            for version in rank_versions(versions, find_served_hashes(entries), config.name)
            if (model := read_model(store, version.model_hash))
        }
    entries = merge_entries(reduce_persist_events(entries, versions), resolution_seconds)
    selected = models
    if max_bytes is not None:
        history_bytes = len(encode_results(settings, entries, {}))
        selected = select_models(settings, models, max_bytes - history_bytes - MARGIN_BYTES)
    archive = encode_results(settings, entries, selected, run_end_time)
    return CollectedResults(archive, len(selected), len(models))
