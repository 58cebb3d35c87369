"""Chooses the models of a node's result archive.

Many nodes store each model, and the reader needs one copy. Under a size limit, each node takes a
weighted random sample of its own, so that the archives complement each other without coordination.
"""

import random
from pathlib import Path

from meshfl.client.results import NodeResults, encode_results
from meshfl.host.archive import list_versions, read_model, read_newest_epoch
from meshfl.protocol.records import Version
from meshfl.protocol.settings import FleetSettings
from meshfl.runtime.export import open_snapshot

# Reports depend most on a chain's first rounds, where the error falls, and on its last ones.
PREFERRED_ROUND_COUNT = 5
PREFERRED_ROUND_WEIGHT = 4
# Upper bound on the bytes that a model's hash and framing add to an archive.
MODEL_OVERHEAD_BYTES = 80


def read_ranked_models(data_directory: Path, node_name: str) -> dict[str, bytes]:
    """Return the models by hexadecimal hash, in the order in which the node includes them."""
    with open_snapshot(data_directory) as store:
        versions = [stored.version for stored in list_versions(store)]
        last_rounds = {
            entry.head.cluster_id: entry.head.round
            for entry in read_newest_epoch(store).record.clusters
        }
        generator = random.Random(node_name)

        def draw_rank(version: Version) -> float:
            later_round_count = last_rounds.get(version.cluster_id, 0) - version.round
            is_preferred = min(version.round - 1, abs(later_round_count)) < PREFERRED_ROUND_COUNT
            return generator.expovariate(PREFERRED_ROUND_WEIGHT if is_preferred else 1)

        return {
            version.model_hash.hex(): model
            for version in sorted(versions, key=draw_rank)
            if (model := read_model(store, version.model_hash))
        }


def build_archive(
    settings: FleetSettings, history: bytes, models: dict[str, bytes], max_bytes: int | None
) -> tuple[bytes, int]:
    """Return the archive with the leading `models` that fit into `max_bytes`, and their count."""
    selected = dict(models)
    if max_bytes is not None:
        size = len(encode_results(NodeResults(settings, history, {})))
        for model_hash, model in models.items():
            size += len(model) + MODEL_OVERHEAD_BYTES
            if size > max_bytes:
                del selected[model_hash]
    return encode_results(NodeResults(settings, history, selected)), len(selected)
