"""The model cache of a fleet with a tree per cluster, where models return along the sums' paths."""

from collections.abc import Callable, Mapping
from functools import partial
from typing import Protocol

from meshfl.cluster_trees.wire.messages import ClusterModelRequest
from meshfl.protocol.durable import DurableState
from meshfl.protocol.effects import Port
from meshfl.protocol.records import Version
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE
from meshfl.rounds.model_sets import MAX_MODEL_COUNT
from meshfl.rounds.models import ModelCache, ModelRoute

# A cluster's first two rounds use the shared tree, whose relays then have the model.
FIRST_CLUSTER_TREE_ROUND = 3
# A member waits this long for a push, then as long for an answer from its cluster's tree, and then
# asks the shared tree. Less transfers models twice; more delays a member below a dead relay.
REQUEST_TICK_COUNT = 3

_Retry = Callable[[int, ClusterModelRequest], None]


class ModelRoutes(Protocol):
    def list_parents(self, cluster_index: int) -> list[int]: ...

    def is_relay(self, cluster_index: int) -> bool: ...

    def get_tick_seconds(self) -> float: ...

    def list_model_routes(self) -> Mapping[int, ModelRoute]: ...


class ClusterModelCache(ModelCache):
    __slots__ = ("_routes", "_timed_hashes")

    def __init__(
        self, port: Port, tree: TreeView, state: DurableState, routes: ModelRoutes
    ) -> None:
        super().__init__(port, tree, state.models)
        self._routes = routes
        # The requests that move to the shared tree only when their timer expires.
        self._timed_hashes: frozenset[bytes] = frozenset()

    def request_head_model(self, cluster_index: int, head: Version) -> None:
        request = ClusterModelRequest(cluster_index, head.model_hash)
        if self._is_lagging(head):
            # No push can help, since it is a delta, and the caches drop a model at the next commit.
            self._timed_hashes = frozenset()
            self.repeat_requests()
            self.request_model(head.model_hash)
        elif head.round < FIRST_CLUSTER_TREE_ROUND or head.model_hash in self.requests:
            self.request_model(head.model_hash)
        elif self._routes.is_relay(cluster_index):
            # The commit can overtake the push, whose path is longer.
            self._start_timer(request, NO_DEVICE, self.handle_request)
        else:
            self.handle_request(NO_DEVICE, request)

    def handle_request(self, requester: int, request: ClusterModelRequest) -> None:
        model_hash, parents = request.model_hash, self._routes.list_parents(request.cluster_index)
        is_known = model_hash in self.models or model_hash in self.requests
        if is_known or not parents or len(self.requests) >= MAX_MODEL_COUNT:
            self._request_from_parent(requester, request)
        else:
            self._port.send(parents[0], request)
            self._start_timer(request, requester, self._request_from_parent)

    def repeat_requests(self) -> None:
        timed = {
            key: self._take_requesters(key) for key in self.requests if key in self._timed_hashes
        }
        super().repeat_requests()
        self.requests = {**self.requests, **timed}

    def _is_lagging(self, head: Version) -> bool:
        """Return whether the device itself still waits for the model of a version before `head`."""
        earlier_hashes = self._timed_hashes - {head.model_hash}
        return any(NO_DEVICE in self.requests.get(key, ()) for key in earlier_hashes)

    def _request_from_parent(self, requester: int, request: ClusterModelRequest) -> None:
        self.request_model(request.model_hash, requester)

    def _start_timer(self, request: ClusterModelRequest, requester: int, retry: _Retry) -> None:
        self.requests = {**self.requests, request.model_hash: {requester: b""}}
        self._timed_hashes |= {request.model_hash}
        delay_seconds = REQUEST_TICK_COUNT * self._routes.get_tick_seconds()
        self._port.call_later(delay_seconds, partial(self._handle_timeout, request, retry))

    def _handle_timeout(self, request: ClusterModelRequest, retry: _Retry) -> None:
        self._timed_hashes -= {request.model_hash}
        for requester in self._take_requesters(request.model_hash):
            retry(requester, request)

    def _list_routes(self) -> Mapping[int, ModelRoute]:
        return self._routes.list_model_routes()
