"""Finds saved versions in the nodes' archives.

A request is an echo along the tree. It goes to the root and into each subtree with a holder, and
the replies merge on the way back. No wave waits for it. The reply tells whether it missed a holder.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from msgspec.structs import replace
from pyroaring import BitMap

from meshfl.archive.holder_routes import HolderRoutes
from meshfl.archive.wire.messages import (
    ArchivedVersion,
    SearchReply,
    SearchRequest,
    VersionQuery,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.tree_view import TreeView

# A search whose neighbor fails unnoticed never ends. It is evicted by later ones.
MAX_SEARCH_COUNT = 1024
# A request is repeated after the time for this many hops, which covers the way to the root of
# 400,000 devices and back.
TIMEOUT_HOP_COUNT = 1000
# The first delay after an inconclusive reply, which covers several local repairs.
RETRY_HOP_COUNT = 100


class SearchResponder(Protocol):
    def answer_request(self, request: SearchRequest) -> SearchReply:
        """Return the device's own part of the reply."""

    def draw_nonce(self) -> int: ...


@dataclass(slots=True)
class _Search:
    request: SearchRequest
    pending: set[int]
    reply: SearchReply
    on_reply: Callable[[SearchReply], None]


class ArchiveSearch:
    """Starts and relays requests."""

    __slots__ = ("_port", "_responder", "_routes", "_searches", "_tree")

    def __init__(
        self, port: Port, tree: TreeView, routes: HolderRoutes, responder: SearchResponder
    ) -> None:
        self._port = port
        self._tree = tree
        self._routes = routes
        self._responder = responder
        # By the request's nonce.
        self._searches: dict[int, _Search] = {}

    def start_search(self, request: SearchRequest, on_reply: Callable[[SearchReply], None]) -> None:
        """Send `request` with a new nonce."""
        request = replace(request, nonce=self._responder.draw_nonce())
        self._forward_request(self._port.index, request, on_reply)

    def handle_request(self, source: int, request: SearchRequest) -> None:
        self._forward_request(source, request, partial(self._port.send, source))

    def handle_reply(self, source: int, reply: SearchReply) -> None:
        search = self._searches.get(reply.nonce)
        if search is not None and source in search.pending:
            search.pending.remove(source)
            if isinstance(search.request, VersionQuery) and source in self._routes.by_child:
                reported = decode_indexes(reply.reached) | decode_indexes(reply.missed)
                self._routes.check_route(source, reported)
            search.reply = _merge_replies(search.request, search.reply, reply)
            self._finish_if_complete(reply.nonce)

    def handle_link_down(self, neighbor: int) -> None:
        """Finish without `neighbor`. The reply then lacks the root, or has missed its holders."""
        self._routes.update_routes()
        for nonce in list(self._searches):
            self.handle_reply(neighbor, SearchReply(nonce))

    def _forward_request(
        self, source: int, request: SearchRequest, on_reply: Callable[[SearchReply], None]
    ) -> None:
        if request.nonce in self._searches:
            # The tree changed, and the request has come round a loop.
            on_reply(SearchReply(request.nonce))
            return
        if len(self._searches) >= MAX_SEARCH_COUNT:
            del self._searches[next(iter(self._searches))]
        tree, routes, index = self._tree, self._routes, self._port.index
        expected = routes.list_expected_holders()
        targets = set(routes.by_child)
        if not isinstance(request, VersionQuery) and request.supplier is not None:
            expected &= BitMap([request.supplier])
            targets = {child for child in targets if request.supplier in routes.by_child[child]}
        reached = expected & BitMap([index])
        # The request need not climb above a device that has its supplier below it.
        is_climbing = isinstance(request, VersionQuery) or not (
            request.supplier is not None and expected
        )
        reply = replace(
            self._responder.answer_request(request),
            has_settled_root=routes.is_settled_root(),
            reached=encode_indexes(reached),
            missed=encode_indexes(expected - reached),
        )
        if tree.parent >= 0 and is_climbing:
            targets.add(tree.parent)
        targets.discard(source)
        self._searches[request.nonce] = _Search(request, targets, reply, on_reply)
        self._port.multicast(sorted(targets), request)
        self._finish_if_complete(request.nonce)

    def _finish_if_complete(self, nonce: int) -> None:
        if not self._searches[nonce].pending:
            search = self._searches.pop(nonce)
            search.on_reply(search.reply)


def _merge_replies(request: SearchRequest, first: SearchReply, second: SearchReply) -> SearchReply:
    by_key = {version.key: version for version in first.versions}
    for version in second.versions:
        # A node that decided a candidate by the next version knows only itself as a holder.
        known = by_key.get(version.key, version)
        by_key[version.key] = max(known, version, key=lambda archived: len(archived.holders))
    versions = [by_key[key] for key in sorted(by_key)]
    if isinstance(request, VersionQuery):
        versions = _select_newest(versions, request.max_count)
    reached = decode_indexes(first.reached) | decode_indexes(second.reached)
    missed = (decode_indexes(first.missed) | decode_indexes(second.missed)) - reached
    return SearchReply(
        request.nonce,
        tuple(versions),
        max(filter(None, (first.offer, second.offer)), default=None),
        first.has_settled_root or second.has_settled_root,
        encode_indexes(reached),
        encode_indexes(missed),
    )


def _select_newest(versions: list[ArchivedVersion], max_count: int) -> list[ArchivedVersion]:
    """Keep the last `max_count` versions of each cluster."""
    counts: Counter[str] = Counter()
    selected = []
    for archived in reversed(versions):
        counts[archived.version.cluster_id] += 1
        if counts[archived.version.cluster_id] <= max_count:
            selected.append(archived)
    return selected[::-1]
