"""The models that a device holds, and their transfer along the tree."""

from collections.abc import Collection, Iterable

from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch, Model, open_model
from meshfl.protocol.round_messages import ModelMissing, ModelPush, ModelRequest, ModelTransfer
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import MAX_CLUSTER_COUNT, NO_DEVICE

# Bounds the outstanding requests, and the candidates of failed attempts at one epoch.
MAX_MODEL_COUNT = 8 * MAX_CLUSTER_COUNT
_NO_HASHES: frozenset[bytes] = frozenset()


class ModelCache:
    __slots__ = (
        "_port",
        "_recipients",
        "_tree",
        "models",
        "pinned",
        "pushed_mask",
        "requests",
        "witnessed_hashes",
    )

    def __init__(
        self,
        port: Port,
        tree: TreeView,
        models: frozenset[Model],
        witnessed_hashes: frozenset[bytes] | None = None,
    ) -> None:
        self._port = port
        self._tree = tree
        self.models = {model.hash: model for model in sorted(models, key=lambda m: m.hash)}
        # The models that this device stores. Others that it only relays stay in memory.
        self.pinned = models
        # Those for which it was named a witness, and so must keep for good.
        hashes = frozenset(self.models) if witnessed_hashes is None else witnessed_hashes
        self.witnessed_hashes = hashes or _NO_HASHES
        # For each hash requested from the parent, the neighbors that wait for it.
        self.requests: dict[bytes, set[int]] = {}
        # Clusters whose model was forwarded to the children in the current wave.
        self.pushed_mask = 0
        # For each hash, the neighbors that fetched the model since the last commit.
        self._recipients: dict[bytes, set[int]] = {}

    def get_model(self, model_hash: bytes) -> bytes | None:
        model = self.models.get(model_hash)
        return None if model is None else model.data

    def add_model(self, data: bytes) -> None:
        self.push_models(((0, data),))

    def retain_heads(self, epoch: Epoch) -> None:
        """Keep only the models of the heads and of the best earlier versions."""
        for model_hash in self.models.keys() - epoch.model_hashes:
            del self.models[model_hash]
        if self.pinned:
            self.pinned = self.pinned.intersection(self.models.values())
            self.witnessed_hashes = self.witnessed_hashes.intersection(epoch.model_masks)
        self._recipients.clear()

    def push_new_heads(self, epoch: Epoch, head: Epoch) -> None:
        """Forward the models that `epoch` adds to `head` and that a validation has stored here."""
        new_models = [
            (cluster_mask, self.models[model_hash].data)
            for model_hash, cluster_mask in epoch.model_masks.items()
            if model_hash in self.models and model_hash not in head.model_masks
        ]
        # On a radio, each hop can forward one model while it receives the next.
        for batch in zip(new_models) if self._port.has_field_links else (new_models,):
            self.push_models(batch)

    def pin_models(self, model_hashes: Iterable[bytes]) -> None:
        self.pinned = self.pinned.union(filter(None, map(self.models.get, model_hashes)))

    def witness_models(self, model_hashes: Collection[bytes]) -> None:
        self.pin_models(model_hashes)
        self.witnessed_hashes |= self.models.keys() & model_hashes

    def push_models(self, models: Iterable[tuple[int, bytes]]) -> None:
        """Add `models`, and send each child those whose cluster mask overlaps its subtree's."""
        children = self._tree.children
        batches: dict[int, tuple[tuple[int, bytes], ...]] = dict.fromkeys(reversed(children), ())
        for cluster_mask, data in models:
            model = open_model(data)
            if len(self.models) >= MAX_MODEL_COUNT:
                self._evict_model()
            self.models.setdefault(model.hash, model)
            if requesters := self.requests.pop(model.hash, None):
                self._send_model(model, requesters)
            recipients = self._recipients.get(model.hash, ())
            new_mask = cluster_mask & ~self.pushed_mask
            self.pushed_mask |= new_mask
            for child, subtree in children.items():
                if subtree.cluster_mask & new_mask and child not in recipients:
                    batches[child] += ((cluster_mask, data),)
        for child, batch in batches.items():
            if batch:
                self._port.send(child, ModelPush(batch))

    def request_model(self, model_hash: bytes, requester: int = NO_DEVICE) -> None:
        """Send the model to `requester`, first asking the parent for it if necessary."""
        if model := self.models.get(model_hash):
            self._send_model(model, {requester})
        elif model_hash in self.requests:
            self.requests[model_hash].add(requester)
        elif self._tree.parent == NO_DEVICE or len(self.requests) >= MAX_MODEL_COUNT:
            self._port.send(requester, ModelMissing(model_hash))
        else:
            self.requests[model_hash] = {requester}
            self._port.send(self._tree.parent, ModelRequest(model_hash))

    def handle_missing(self, missing: ModelMissing) -> None:
        self._port.multicast(sorted(self.requests.pop(missing.model_hash, ())), missing)

    def repeat_requests(self) -> None:
        requests, self.requests = self.requests, {}
        for model_hash, requesters in requests.items():
            for requester in sorted(requesters):
                self.request_model(model_hash, requester)

    def _evict_model(self) -> None:
        oldest = min(self.models.values(), key=self.pinned.__contains__)
        del self.models[oldest.hash]
        self._recipients.clear()

    def _send_model(self, model: Model, requesters: set[int]) -> None:
        self._recipients.setdefault(model.hash, set()).update(requesters)
        self._port.multicast(sorted(requesters), ModelTransfer(model.data))
