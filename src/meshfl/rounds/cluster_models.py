"""The model cache of a fleet with a tree per cluster, where models return along the sums' paths."""

from collections.abc import Mapping
from functools import partial
from typing import Protocol

from meshfl.protocol.cluster_messages import ClusterModelRequest
from meshfl.protocol.records import Version
from meshfl.protocol.wire import NO_DEVICE
from meshfl.rounds.models import MAX_MODEL_COUNT, ModelCache, ModelRoute

# A cluster's first two rounds use the shared tree, whose relays then have the model.
FIRST_CLUSTER_TREE_ROUND = 3
# After this many ticks, a request follows the shared tree instead, which repairs itself.
REQUEST_TICK_COUNT = 4


class ModelRoutes(Protocol):
    def list_parents(self, cluster_index: int) -> list[int]: ...

    def get_tick_seconds(self) -> float: ...

    def list_model_routes(self) -> Mapping[int, ModelRoute]: ...


class ClusterModelCache(ModelCache):
    __slots__ = ("routes",)
    routes: ModelRoutes

    def request_head_model(self, cluster_index: int, head: Version) -> None:
        if head.round < FIRST_CLUSTER_TREE_ROUND:
            self.request_model(head.model_hash)
        else:
            self.handle_request(NO_DEVICE, ClusterModelRequest(cluster_index, head.model_hash))

    def handle_request(self, requester: int, request: ClusterModelRequest) -> None:
        model_hash, parents = request.model_hash, self.routes.list_parents(request.cluster_index)
        is_known = model_hash in self.models or model_hash in self.requests
        if is_known or not parents or len(self.requests) >= MAX_MODEL_COUNT:
            self.request_model(model_hash, requester)
            return
        self.requests[model_hash] = {requester: b""}
        self._port.send(parents[0], request)
        delay_seconds = REQUEST_TICK_COUNT * self.routes.get_tick_seconds()
        self._port.call_later(delay_seconds, partial(self._handle_timeout, model_hash))

    def _handle_timeout(self, model_hash: bytes) -> None:
        if model_hash in self.requests:
            self.repeat_requests()

    def _list_routes(self) -> Mapping[int, ModelRoute]:
        return self.routes.list_model_routes()
