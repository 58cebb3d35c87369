"""Builds a node's result archive.

Many nodes store each model, and the reader needs one copy. Under a size limit, each node takes a
weighted random sample of its own, so that the archives complement each other without coordination.
"""

import random
from bisect import bisect_right
from pathlib import Path
from typing import NamedTuple

from meshfl.checker.files import read_history
from meshfl.client.results import encode_results
from meshfl.host.archive import list_versions, read_model
from meshfl.protocol.records import Version
from meshfl.protocol.settings import FleetSettings
from meshfl.runtime.compaction import merge_entries, reduce_persist_events, sum_traffic
from meshfl.runtime.config import NodeConfig
from meshfl.runtime.export import open_snapshot

# Reports depend most on a chain's first rounds, where the error falls, and on its last ones.
PREFERRED_ROUND_COUNT = 5
PREFERRED_ROUND_WEIGHT = 4
# History and models are measured apart, and can compress slightly worse in one stream.
MARGIN_BYTES = 1000


class CollectedResults(NamedTuple):
    archive: bytes
    included_model_count: int
    stored_model_count: int


def rank_versions(versions: list[Version], node_name: str) -> list[Version]:
    """Return `versions`, which are oldest first, in the order in which the node includes them."""
    last_rounds = {version.cluster_id: version.round for version in versions}
    generator = random.Random(node_name)

    def draw_rank(version: Version) -> float:
        later_round_count = last_rounds[version.cluster_id] - version.round
        is_preferred = min(version.round - 1, later_round_count) < PREFERRED_ROUND_COUNT
        return generator.expovariate(PREFERRED_ROUND_WEIGHT if is_preferred else 1)

    return sorted(versions, key=draw_rank)


def select_models(
    settings: FleetSettings, models: dict[str, bytes], free_bytes: int
) -> dict[str, bytes]:
    """Return the leading `models` that compress into `free_bytes`."""
    items = list(models.items())
    model_count = bisect_right(
        range(1, len(items) + 1),
        free_bytes,
        key=lambda count: len(encode_results(settings, [], dict(items[:count]))),
    )
    return dict(items[:model_count])


def collect_results(
    config: NodeConfig,
    data_directory: Path,
    history_path: Path,
    resolution_seconds: float,
    max_bytes: int | None,
) -> CollectedResults:
    # The history is read first: on a running node, the store then has every version that it names.
    entries = list(sum_traffic(list(read_history(history_path))))
    with open_snapshot(data_directory) as store:
        versions = [stored.version for stored in list_versions(store)]
        models = {
            version.model_hash.hex(): model
            for version in rank_versions(versions, config.name)
            if (model := read_model(store, version.model_hash))
        }
    entries = merge_entries(reduce_persist_events(entries, versions), resolution_seconds)
    selected = models
    if max_bytes is not None:
        history_bytes = len(encode_results(config.settings, entries, {}))
        selected = select_models(config.settings, models, max_bytes - history_bytes - MARGIN_BYTES)
    archive = encode_results(config.settings, entries, selected)
    return CollectedResults(archive, len(selected), len(models))
