"""Finds saved versions on the disks of their witnesses.

A request is an echo along the tree. It goes to the root and into each subtree whose witness filter
matches, and the replies merge on the way back. No wave waits for it.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from meshfl.protocol.archive_messages import (
    Archive,
    ArchivedVersion,
    RestoreReply,
    RestoreRequest,
    VersionQuery,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.witness_filter import compute_first_recent_version, may_contain
from meshfl.rounds.witnesses import merge_witnesses

# A search whose neighbor fails unnoticed never ends. It is evicted by later ones.
MAX_SEARCH_COUNT = 1024

SearchRequest = RestoreRequest | VersionQuery


@dataclass(slots=True)
class _Search:
    request: SearchRequest
    pending: set[int]
    reply: RestoreReply
    on_reply: Callable[[RestoreReply], None]


class ArchiveSearch:
    """Answers and relays requests."""

    __slots__ = (
        "_archive",
        "_child_filters",
        "_port",
        "_searches",
        "_tree",
        "device_id",
        "head_epoch",
    )

    def __init__(self, port: Port, tree: TreeView, archive: Archive, device_id: str) -> None:
        self._port = port
        self._tree = tree
        self._archive = archive
        self.device_id = device_id
        # The head of the last collect wave that the device answered.
        self.head_epoch = -1
        # By child, its filters, and the head of the last collect wave in which it sent one.
        self._child_filters: dict[int, tuple[int, int]] = {}
        # By the request's nonce.
        self._searches: dict[int, _Search] = {}

    def add_child_filter(self, child: int, witness_filter: int, head_epoch: int) -> None:
        filters = self._child_filters
        for former_child in filters.keys() - self._tree.children.keys():
            del filters[former_child]
        filters[child] = filters.get(child, (0, 0))[0] | witness_filter, head_epoch

    def handle_request(self, source: int, request: SearchRequest) -> None:
        self.start_search(source, request, partial(self._port.send, source))

    def start_search(
        self, source: int, request: SearchRequest, on_reply: Callable[[RestoreReply], None]
    ) -> None:
        if request.nonce in self._searches:
            # The tree changed, and the request has come round a loop.
            on_reply(RestoreReply(request.nonce, ()))
            return
        if len(self._searches) >= MAX_SEARCH_COUNT:
            del self._searches[next(iter(self._searches))]
        tree, min_epoch = self._tree, compute_first_recent_version(self.head_epoch)
        # Holders move, so routes that never expired would come to cover the tree.
        filters = {
            c: bits for c, (bits, epoch) in self._child_filters.items() if epoch >= min_epoch
        }
        targets = filters.keys() & tree.children.keys()
        if isinstance(request, VersionQuery):
            reply = self._archive.query_versions(self.device_id, request)
        else:
            reply = self._archive.read_versions(self.device_id, request)
            targets = {child for child in targets if may_contain(filters[child], request.device_id)}
        if tree.parent >= 0:
            targets.add(tree.parent)
        targets.discard(source)
        self._searches[request.nonce] = _Search(request, targets, reply, on_reply)
        self._port.multicast(sorted(targets), request)
        self._finish_if_complete(request.nonce)

    def handle_reply(self, source: int, reply: RestoreReply) -> None:
        search = self._searches.get(reply.nonce)
        if search is not None and source in search.pending:
            search.pending.remove(source)
            search.reply = _merge_replies(search.request, search.reply, reply)
            self._finish_if_complete(reply.nonce)

    def handle_link_down(self, neighbor: int) -> None:
        """Finish without `neighbor`. A reply's `holder_count` shows whether it missed a holder."""
        for nonce in list(self._searches):
            self.handle_reply(neighbor, RestoreReply(nonce, ()))

    def _finish_if_complete(self, nonce: int) -> None:
        if not self._searches[nonce].pending:
            search = self._searches.pop(nonce)
            search.on_reply(search.reply)


def _merge_replies(
    request: SearchRequest, first: RestoreReply, second: RestoreReply
) -> RestoreReply:
    by_key = {version.key: version for version in first.versions}
    for version in second.versions:
        known = by_key.get(version.key, version)
        by_key[version.key] = replace(
            known,
            witnesses=merge_witnesses(known.witnesses, version.witnesses),
            named_witnesses=merge_witnesses(known.named_witnesses, version.named_witnesses),
        )
    versions = [by_key[key] for key in sorted(by_key)]
    if isinstance(request, VersionQuery):
        versions = _select_newest(versions, request.max_count)
    else:
        versions = versions[: request.max_count]
    holder_count = first.holder_count + second.holder_count
    has_copies = first.has_copies or second.has_copies
    return RestoreReply(request.nonce, tuple(versions), holder_count, has_copies)


def _select_newest(versions: list[ArchivedVersion], max_count: int) -> list[ArchivedVersion]:
    """Keep the last `max_count` versions of each cluster."""
    counts: Counter[str] = Counter()
    selected = []
    for archived in reversed(versions):
        counts[archived.version.cluster_id] += 1
        if counts[archived.version.cluster_id] <= max_count:
            selected.append(archived)
    return selected[::-1]
