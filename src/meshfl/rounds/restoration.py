"""Restores the saved versions that a witness lost with its disk, from their other witnesses.

Any boot may have brought a blank or an old disk, and such a device cannot know what it witnessed.
So each collect wave gathers a filter of all witnesses, and a proposal that confirms devices carries
it. A device that the filter does not rule out asks for the versions that name it, oldest first.

A request is an echo along the tree. It goes to the root and into each subtree whose filter holds
the device, and the replies merge on the way back. No wave waits for it.
"""

from collections.abc import Callable
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial

from msgspec.structs import replace

from meshfl.protocol.archive_messages import (
    ANY_WITNESS,
    MAX_RESTORE_COUNT,
    Archive,
    ArchivedVersion,
    RestoreReply,
    RestoreRequest,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.records import compute_hash
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.witness_filter import may_contain
from meshfl.protocol.workload import Platform
from meshfl.rounds.witnesses import merge_witnesses

# On field links, a device fetches this much per round interval. Its relays then stay within 5
# times the 10 kB that a mean device sends in a round.
FIELD_BUDGET_BYTES = 24_000
# On stream links, this only limits the size of a reply.
STREAM_BUDGET_BYTES = 1 << 20
# The models' size is unknown at the first request. After a plain restart, one version answers it.
FIRST_REQUEST_COUNT = 2
# A request is repeated after the time for this many hops, which covers the way to the root of
# 400,000 devices and back. The timeout then doubles, up to the limit.
TIMEOUT_HOP_COUNT = 1000
MAX_TIMEOUT_SECONDS = 3600.0
# A search that a broken link interrupts never ends. It is evicted by later ones.
MAX_SEARCH_COUNT = 1024


@dataclass(slots=True)
class _Search:
    max_count: int
    pending: set[int]
    versions: list[ArchivedVersion]
    on_reply: Callable[[RestoreReply], None]


class ArchiveSearch:
    """Answers and relays restore requests."""

    __slots__ = ("_archive", "_child_filters", "_port", "_searches", "_tree", "device_id")

    def __init__(self, port: Port, tree: TreeView, archive: Archive, device_id: str) -> None:
        self._port = port
        self._tree = tree
        self._archive = archive
        self.device_id = device_id
        self._child_filters: dict[int, int] = {}
        # By the request's nonce.
        self._searches: dict[int, _Search] = {}

    def add_child_filter(self, child: int, witness_filter: int) -> None:
        filters = self._child_filters
        for former_child in filters.keys() - self._tree.children.keys():
            del filters[former_child]
        filters[child] = filters.get(child, 0) | witness_filter

    def handle_request(self, source: int, request: RestoreRequest) -> None:
        self.start_search(source, request, partial(self._port.send, source))

    def start_search(
        self, source: int, request: RestoreRequest, on_reply: Callable[[RestoreReply], None]
    ) -> None:
        if request.nonce in self._searches:
            # The tree changed, and the request has come round a loop.
            on_reply(RestoreReply(request.nonce, ()))
            return
        if len(self._searches) >= MAX_SEARCH_COUNT:
            del self._searches[next(iter(self._searches))]
        tree = self._tree
        targets = {tree.parent} if tree.parent >= 0 else set()
        for child in tree.children:
            bits = self._child_filters.get(child, 0)
            if bits if request.device_id == ANY_WITNESS else may_contain(bits, request.device_id):
                targets.add(child)
        targets.discard(source)
        versions = self._archive.read_versions(self.device_id, request)
        self._searches[request.nonce] = _Search(request.max_count, targets, versions, on_reply)
        self._port.multicast(sorted(targets), request)
        self._finish_if_complete(request.nonce)

    def handle_reply(self, source: int, reply: RestoreReply) -> None:
        search = self._searches.get(reply.nonce)
        if search is not None and source in search.pending:
            search.pending.remove(source)
            versions = {version.key: version for version in search.versions}
            for version in reply.versions:
                known = versions.get(version.key, version)
                witnesses = merge_witnesses(known.witnesses, version.witnesses)
                versions[version.key] = replace(known, witnesses=witnesses)
            search.versions = [versions[key] for key in sorted(versions)[: search.max_count]]
            self._finish_if_complete(reply.nonce)

    def _finish_if_complete(self, nonce: int) -> None:
        if not self._searches[nonce].pending:
            search = self._searches.pop(nonce)
            search.on_reply(RestoreReply(nonce, tuple(search.versions)))


class RestoreState(Enum):
    FETCHING = auto()
    # The device waits for the write of a reply, after which it fetches again or has finished.
    STORING = auto()
    STORING_LAST = auto()


class Restorer:
    """Fetches one device's versions. It exists from its confirmation until it has finished."""

    __slots__ = (
        "_after_key",
        "_credit_bytes",
        "_draw_nonce",
        "_max_version",
        "_model_bytes",
        "_persist_progress",
        "_platform",
        "_port",
        "_search",
        "_state",
    )

    def __init__(
        self,
        port: Port,
        platform: Platform,
        search: ArchiveSearch,
        first_version: int,
        max_version: int,
        draw_nonce: Callable[[], int],
        persist_progress: Callable[[int | None], None],
    ) -> None:
        """`persist_progress` writes the next boot's `first_version`, or None at the end."""
        self._port = port
        self._platform = platform
        self._search = search
        self._draw_nonce = draw_nonce
        self._persist_progress = persist_progress
        self._state = RestoreState.FETCHING
        self._after_key = (first_version, "")
        self._max_version = max_version
        self._model_bytes = 0
        self._credit_bytes = FIELD_BUDGET_BYTES
        self._schedule_request(0.0)

    def handle_durable(self) -> bool:
        """Continue, as the device has no outstanding write. Return True at the end."""
        if self._state is RestoreState.STORING:
            self._state, pause_seconds = RestoreState.FETCHING, 0.0
            while self._credit_bytes <= 0:
                self._credit_bytes += FIELD_BUDGET_BYTES
                pause_seconds += self._platform.settings.round_interval_seconds
            self._schedule_request(pause_seconds)
        return self._state is RestoreState.STORING_LAST

    def _schedule_request(self, delay_seconds: float) -> None:
        timeout_seconds = TIMEOUT_HOP_COUNT * self._platform.hop_seconds
        self._port.call_later(delay_seconds, partial(self._send_request, timeout_seconds))

    def _send_request(self, timeout_seconds: float) -> None:
        if self._model_bytes:
            budget_bytes = self._credit_bytes if self._port.has_field_links else STREAM_BUDGET_BYTES
            max_count = max(1, min(budget_bytes // self._model_bytes, MAX_RESTORE_COUNT))
        else:
            max_count = FIRST_REQUEST_COUNT
        request = RestoreRequest(
            self._draw_nonce(),
            self._search.device_id,
            self._after_key,
            self._max_version,
            max_count,
        )

        def repeat_request() -> None:
            if self._is_outstanding(request):
                self._send_request(min(2 * timeout_seconds, MAX_TIMEOUT_SECONDS))

        self._port.call_later(timeout_seconds, repeat_request)
        self._search.start_search(self._port.index, request, partial(self._handle_reply, request))

    def _is_outstanding(self, request: RestoreRequest) -> bool:
        return self._state is RestoreState.FETCHING and request.after_key == self._after_key

    def _handle_reply(self, request: RestoreRequest, reply: RestoreReply) -> None:
        if not self._is_outstanding(request):
            return
        for archived in reply.versions:
            if compute_hash(archived.model) != archived.version.model_hash:
                raise ValueError(f"the restored model of {archived.version} has another hash")
            self._after_key, self._model_bytes = archived.key, len(archived.model)
            if self._port.has_field_links:
                self._credit_bytes -= self._model_bytes
        is_last = len(reply.versions) < request.max_count
        self._state = RestoreState.STORING_LAST if is_last else RestoreState.STORING
        self._platform.archive.add_versions(reply.versions)
        self._persist_progress(None if is_last else self._after_key[0])
