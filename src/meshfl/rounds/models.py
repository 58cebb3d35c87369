"""The models that a device holds, and their transfer along the tree."""

from collections.abc import Iterable, Mapping
from typing import Protocol

from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch, Model, Version
from meshfl.protocol.round_messages import (
    ModelMissing,
    ModelPush,
    ModelRequest,
    ModelSearch,
    ModelTransfer,
)
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE
from meshfl.rounds import model_sets
from meshfl.rounds.model_deltas import build_transfer
from meshfl.rounds.model_sets import MAX_MODEL_COUNT, ModelSet, PushResult

# The models of a taller subtree often exceed one packet, and would delay the commit at every hop.
MAX_DEFERRED_HEIGHT = 1
MODEL_SEARCH_LEVEL = 2

# Most devices never request a model, and testing one shared mapping causes no cache miss.
_NO_REQUESTS: Mapping[bytes, dict[int, bytes]] = {}

_Batch = tuple[tuple[int, ModelTransfer], ...]


class ModelRoute(Protocol):
    @property
    def cluster_mask(self) -> int:
        """The clusters whose new models a neighbor needs."""


class ModelCache:
    __slots__ = (
        "_port",
        "_recipients",
        "_search_masks",
        "_tree",
        "deferred_batches",
        "held",
        "models",
        "pushed_mask",
        "requests",
    )

    def __init__(self, port: Port, tree: TreeView, models: frozenset[Model]) -> None:
        self._port = port
        self._tree = tree
        self.held = model_sets.restore_model_set(models)
        # Those of `held`.
        self.models: Mapping[bytes, Model] = self.held.by_hash
        # For each hash requested from the parent, the waiting neighbors and their bases' hashes.
        self.requests = _NO_REQUESTS
        # Clusters whose model was forwarded to the children in the current wave.
        self.pushed_mask = 0
        # By child, the pushes that wait for `send_deferred_pushes`; None while none may wait.
        self.deferred_batches: dict[int, _Batch] | None = None
        # For each hash, the neighbors that fetched the model since the last commit.
        self._recipients: dict[bytes, set[int]] | None = None
        # By hash, the cluster mask of each search since the last commit whose model is missing
        # here. It is 0 for a model that the root has refused, but not searched.
        self._search_masks: dict[bytes, int] | None = None

    def get_model(self, model_hash: bytes) -> bytes | None:
        model = self.models.get(model_hash)
        return None if model is None else model.data

    def add_model(self, data: bytes) -> None:
        self.handle_transfer(ModelTransfer(data))

    def retain_heads(self, epoch: Epoch) -> None:
        self._set_models(model_sets.retain_heads(self.held, epoch))
        self._recipients = self._search_masks = None

    def push_new_heads(self, epoch: Epoch, head: Epoch) -> None:
        """Forward the models that `epoch` adds to `head` and that a validation has stored here."""
        new_models = []
        for cluster_index, entry in enumerate(epoch.record.clusters):
            version = entry.head
            if version.version == epoch.number and (model := self.models.get(version.model_hash)):
                base = self.models.get(head.get_head(version.cluster_id).model_hash)
                if base is None or base.hash != model.hash:
                    new_models.append((1 << cluster_index, build_transfer(model, base)))
        # On a radio, each hop can forward one model while it receives the next.
        for batch in zip(new_models) if self._port.has_field_links else (new_models,):
            self.push_models(ModelPush(tuple(batch)))

    def pin_models(self, model_hashes: Iterable[bytes]) -> None:
        pinned = self.held.pinned.union(filter(None, map(self.models.get, model_hashes)))
        self._set_models(model_sets.open_model_set(tuple(self.models.values()), pinned))

    def push_models(self, push: ModelPush) -> None:
        """Add the models, and send each child those whose cluster mask overlaps its subtree's.

        A delta whose base is missing is only forwarded. A member then requests the whole model.
        """
        result = model_sets.apply_push(self.held, push)
        self._set_models(result.held)
        if self.requests:
            for _, model in result.models:
                if requesters := self._take_requesters(model.hash):
                    self._send_model(model, requesters)
        new_mask = result.cluster_mask & ~self.pushed_mask
        self.pushed_mask |= new_mask
        if new_mask and (routes := self._list_routes()):
            for child, route in reversed([*routes.items()]):
                child_mask = route.cluster_mask & new_mask
                if self._recipients:
                    child_mask &= ~self._find_fetched_clusters(child, result)
                if child_mask:
                    self._send_push(child, model_sets.select_transfers(push, child_mask))

    def defer_pushes(self) -> None:
        """Keep the models for short subtrees, so that they share a packet with the commit."""
        self.send_deferred_pushes()
        self.deferred_batches = {}

    def send_deferred_pushes(self) -> None:
        batches, self.deferred_batches = self.deferred_batches or {}, None
        for child, batch in batches.items():
            self._port.send(child, ModelPush(batch))

    def handle_transfer(self, transfer: ModelTransfer) -> None:
        if transfer.base_hash and transfer.base_hash not in self.models:
            self.repeat_requests()
        else:
            self.push_models(ModelPush(((0, transfer),)))
            if self._search_masks:
                self._finish_searches(self._search_masks)

    def add_recipients(self, model_hash: bytes, neighbors: Iterable[int]) -> None:
        if self._recipients is None or len(self._recipients) > MAX_MODEL_COUNT:
            self._recipients = {}
        self._recipients.setdefault(model_hash, set()).update(neighbors)

    def request_head_model(self, cluster_index: int, head: Version) -> None:
        self.request_model(head.model_hash)

    def request_model(
        self, model_hash: bytes, requester: int = NO_DEVICE, base_hash: bytes = b""
    ) -> None:
        """Send the model to `requester`, which holds `base_hash`. Ask the parent if necessary."""
        if model := self.models.get(model_hash):
            self._send_model(model, {requester: base_hash})
        elif model_hash in self.requests:
            self.requests[model_hash][requester] = base_hash
        elif self._tree.is_root or len(self.requests) >= MAX_MODEL_COUNT:
            self._port.send(requester, ModelMissing(model_hash))
            if self._tree.is_root:
                self._add_search_mask(model_hash, 0)
        else:
            # A base that was requested earlier also arrives earlier.
            has_base = base_hash in self.models or base_hash in self.requests
            own_base_hash = base_hash if has_base else b""
            self.requests = {**self.requests, model_hash: {requester: base_hash}}
            self._port.send(self._tree.parent, ModelRequest(model_hash, own_base_hash))

    def handle_missing(self, missing: ModelMissing) -> None:
        self._port.multicast(sorted(self._take_requesters(missing.model_hash)), missing)

    def start_searches(self, head: Epoch) -> None:
        """At a root without a quorum, ask the members for each head's model that it has refused.

        With a quorum, the collect wave brings those models.
        """
        if not self._search_masks or head.record.level < MODEL_SEARCH_LEVEL:
            return
        masks = dict.fromkeys(self._search_masks.keys() - self.models.keys(), 0)
        for cluster_index, entry in enumerate(head.record.clusters):
            if entry.head.model_hash in masks:
                masks[entry.head.model_hash] |= 1 << cluster_index
        for model_hash, cluster_mask in sorted(masks.items()):
            self._forward_search(ModelSearch(model_hash, cluster_mask))

    def handle_search(self, source: int, search: ModelSearch) -> None:
        if source != self._tree.parent:
            return
        if model := self.models.get(search.model_hash):
            self._port.send(source, build_transfer(model, None))
        else:
            self._forward_search(search)

    def _forward_search(self, search: ModelSearch) -> None:
        self._add_search_mask(search.model_hash, search.cluster_mask)
        for child, subtree in self._tree.children.items():
            if subtree.cluster_mask & search.cluster_mask:
                self._port.send(child, search)

    def _add_search_mask(self, model_hash: bytes, cluster_mask: int) -> None:
        masks = self._search_masks = self._search_masks or {}
        if model_hash in masks or len(masks) < MAX_MODEL_COUNT:
            masks[model_hash] = masks.get(model_hash, 0) | cluster_mask

    def _finish_searches(self, masks: dict[bytes, int]) -> None:
        """Send the first copy of a searched model to the parent or, at the root, to all members."""
        for model_hash in sorted(masks.keys() & self.models.keys()):
            if cluster_mask := masks.pop(model_hash):
                transfer = build_transfer(self.models[model_hash], None)
                if self._tree.is_root:
                    self.push_models(ModelPush(((cluster_mask, transfer),)))
                else:
                    self._port.send(self._tree.parent, transfer)

    def repeat_requests(self) -> None:
        requests, self.requests = self.requests, _NO_REQUESTS
        for model_hash, requesters in requests.items():
            for requester, base_hash in requesters.items():
                self.request_model(model_hash, requester, base_hash)

    def _list_routes(self) -> Mapping[int, ModelRoute]:
        return self._tree.children

    def _take_requesters(self, model_hash: bytes) -> dict[int, bytes]:
        requests = dict(self.requests)
        requesters = requests.pop(model_hash, {})
        self.requests = requests or _NO_REQUESTS
        return requesters

    def _set_models(self, held: ModelSet) -> None:
        self.held, self.models = held, held.by_hash

    def _find_fetched_clusters(self, child: int, result: PushResult) -> int:
        recipients = self._recipients or {}
        return sum(mask for mask, model in result.models if child in recipients.get(model.hash, ()))

    def _send_push(self, child: int, push: ModelPush) -> None:
        deferred = self.deferred_batches
        if deferred is not None and self._tree.children[child].height <= MAX_DEFERRED_HEIGHT:
            deferred[child] = deferred.get(child, ()) + push.models
        else:
            self._port.send(child, push)

    def _send_model(self, model: Model, requesters: dict[int, bytes]) -> None:
        self.add_recipients(model.hash, requesters)
        for requester, base_hash in requesters.items():
            self._port.send(requester, build_transfer(model, self.models.get(base_hash)))
