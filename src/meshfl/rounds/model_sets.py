"""The immutable sets of models that devices hold, and the pure transitions between them.

Devices with the same clusters in their subtrees hold equal sets and receive equal pushes. A process
therefore computes each transition once, and its devices share the result.
"""

from dataclasses import dataclass

from meshfl.protocol.caches import ROUND_CACHES
from meshfl.protocol.records import Epoch, Model, open_model
from meshfl.protocol.round_messages import ModelPush
from meshfl.protocol.wire import MAX_CLUSTER_COUNT
from meshfl.rounds.model_deltas import apply_delta

# Bounds the outstanding requests, and the candidates of failed attempts at one epoch.
MAX_MODEL_COUNT = 8 * MAX_CLUSTER_COUNT
# Twice the subsets of 8 clusters. With more clusters, the rarest transitions are computed again.
_CACHED_COUNT = 512


class ModelSet:
    """It is never changed, and is compared by identity."""

    __slots__ = ("by_hash", "pinned")

    def __init__(self, models: tuple[Model, ...], pinned: frozenset[Model]) -> None:
        # The oldest first.
        self.by_hash = {model.hash: model for model in models}
        # The models that the device stores. Others that it only relays stay in memory.
        self.pinned = pinned


@dataclass(slots=True)
class PushResult:
    held: ModelSet
    # The models that could be decoded, each with its cluster mask.
    models: tuple[tuple[int, Model], ...]
    # The clusters of all transfers.
    cluster_mask: int


@ROUND_CACHES.cache_results(_CACHED_COUNT)
def open_model_set(models: tuple[Model, ...], pinned: frozenset[Model]) -> ModelSet:
    return ModelSet(models, pinned)


@ROUND_CACHES.cache_results(_CACHED_COUNT)
def restore_model_set(stored: frozenset[Model]) -> ModelSet:
    return open_model_set(tuple(sorted(stored, key=lambda model: model.hash)), stored)


@ROUND_CACHES.cache_results(_CACHED_COUNT)
def apply_push(held: ModelSet, push: ModelPush) -> PushResult:
    """Add the models of `push`, except deltas whose base is missing."""
    by_hash, models, push_mask = dict(held.by_hash), [], 0
    for cluster_mask, transfer in push.models:
        push_mask |= cluster_mask
        base = by_hash.get(transfer.base_hash)
        if base is not None or not transfer.base_hash:
            model = apply_delta(transfer.model, base) if base else open_model(transfer.model)
            if len(by_hash) >= MAX_MODEL_COUNT:
                del by_hash[min(by_hash.values(), key=held.pinned.__contains__).hash]
            by_hash.setdefault(model.hash, model)
            models.append((cluster_mask, model))
    held = open_model_set(tuple(by_hash.values()), held.pinned)
    return PushResult(held, tuple(models), push_mask)


@ROUND_CACHES.cache_results(_CACHED_COUNT)
def select_transfers(push: ModelPush, cluster_mask: int) -> ModelPush:
    return ModelPush(tuple(entry for entry in push.models if entry[0] & cluster_mask))


@ROUND_CACHES.cache_results(_CACHED_COUNT)
def retain_heads(held: ModelSet, epoch: Epoch) -> ModelSet:
    """Keep only the models of the heads and of the best earlier versions."""
    models = tuple(model for model in held.by_hash.values() if model.hash in epoch.model_hashes)
    return open_model_set(models, held.pinned.intersection(models))


@ROUND_CACHES.cache_results(2 * _CACHED_COUNT)
def select_stored(held: ModelSet, head: Epoch, cluster_mask: int) -> frozenset[Model]:
    """Return the pinned and origin models, and the two of the cluster in `cluster_mask`, if any."""
    hashes = head.origin_hashes
    if cluster_mask:
        entry = head.record.clusters[cluster_mask.bit_length() - 1]
        hashes += entry.head.model_hash, entry.best_hash
    return _intern_models(held.pinned.union(filter(None, map(held.by_hash.get, hashes))))


@ROUND_CACHES.cache_results(_CACHED_COUNT)
def _intern_models(models: frozenset[Model]) -> frozenset[Model]:
    """A host groups equal states, which is faster if their sets are identical."""
    return models
