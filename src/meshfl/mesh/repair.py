"""Finds a new parent inside the same tree, without ever forming a loop.

Each device has a level above its parent's, and a level only falls while the device stays in its
tree. So a neighbor with a lower level is no descendant. A neighbor with a higher level passes the
request up its own path. If that reaches a device below the requester's level, the devices on the
path lower theirs to fit in between, which no child needs to know. If it reaches the requester, the
neighbor was a descendant.

Every request gets a reply or a LinkDown. An orphan defers only requests from lower levels than its
own, so orphans never wait for each other in a cycle.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from meshfl.mesh.load import can_carry
from meshfl.mesh.waves import ORPHANED, Waves
from meshfl.protocol.effects import Port
from meshfl.protocol.mesh_messages import PathReply, PathRequest
from meshfl.protocol.wire import NO_DEVICE

# A candidate that is silent for this many repair times is overtaken by the next one. Less opens
# more sessions; more lets a dead candidate delay the repair.
STAGGER_REPAIR_COUNT = 3
# A device takes this share of the gap between its parent's level and the limit, and leaves the rest
# to the path below it. At 1/8, a float has room for a path of 200 devices.
GAP_SHARE = 1 / 8


@dataclass(slots=True)
class _Search:
    # The next candidate comes last.
    candidates: list[int]
    request: PathRequest
    awaited: set[int] = field(default_factory=set)


class Repair:
    """Exists from a device's first repair in a tree until it leaves that tree."""

    __slots__ = ("_deferred", "_on_finished", "_port", "_search", "_tree_id", "_waves")

    def __init__(
        self, port: Port, waves: Waves, tree_id: int, on_finished: Callable[[int | None], None]
    ) -> None:
        self._port = port
        self._waves = waves
        self._tree_id = tree_id
        self._on_finished = on_finished
        self._search: _Search | None = None
        # By level limit, the neighbors whose requests wait for the parent's reply.
        self._deferred: dict[float, list[int]] = {}

    def search_parent(self, candidates: list[int], load: int = 0) -> None:
        """Ask `candidates` in order. If `load` is not 0, only one with that capacity accepts."""
        request = PathRequest(self._tree_id, self._waves.level, load)
        self._search = _Search(candidates[::-1], request)
        self._ask_next_candidate(self._search, len(candidates))

    def end_search(self) -> None:
        self._search = None

    def leave_tree(self) -> None:
        self._search = None
        for limit in list(self._deferred):
            self._answer_deferred(limit)

    def handle_request(self, source: int, request: PathRequest) -> None:
        waves, limit = self._waves, request.level_limit
        if request.load and not can_carry(waves.children, request.load):
            self._port.send(source, PathReply(self._tree_id, limit, limit))
        elif waves.level <= limit or waves.parent == NO_DEVICE:
            self._port.send(source, PathReply(self._tree_id, limit, waves.level))
        elif limit in self._deferred:
            self._deferred[limit].append(source)
        else:
            self._deferred[limit] = [source]
            self._port.send(waves.parent, PathRequest(self._tree_id, limit))

    def handle_reply(self, source: int, reply: PathReply) -> None:
        waves, limit = self._waves, reply.level_limit
        if source == waves.parent and limit in self._deferred:
            level = reply.level + GAP_SHARE * (limit - reply.level)
            if reply.level < level < waves.level:
                waves.level = level
            self._answer_deferred(limit)
        search = self._search
        if search is None or source not in search.awaited or limit != search.request.level_limit:
            return
        if reply.level < waves.level:
            self._search = None
            self._on_finished(source)
            for deferred_limit in self._deferred:
                self._port.send(source, PathRequest(self._tree_id, deferred_limit))
        else:
            self.remove_candidate(source)

    def add_candidate(self, neighbor: int) -> None:
        if self._search is not None and self._waves.parent == ORPHANED:
            self._search.awaited.add(neighbor)
            self._port.send(neighbor, self._search.request)

    def remove_candidate(self, neighbor: int) -> None:
        search = self._search
        if search is None:
            return
        if neighbor in search.candidates:
            search.candidates[search.candidates.index(neighbor)] = NO_DEVICE
        if neighbor in search.awaited:
            search.awaited.remove(neighbor)
            self._ask_next_candidate(search, len(search.candidates))

    def _ask_next_candidate(self, search: _Search, candidate_count: int) -> None:
        """Continue `search`, unless it has done so since it had `candidate_count` candidates."""
        if search is not self._search or len(search.candidates) != candidate_count:
            return
        while search.candidates:
            if (candidate := search.candidates.pop()) != NO_DEVICE:
                search.awaited.add(candidate)
                self._port.send(candidate, search.request)
                self._port.call_later(
                    STAGGER_REPAIR_COUNT * self._waves.get_repair_seconds(),
                    partial(self._ask_next_candidate, search, len(search.candidates)),
                )
                return
        # A link that just went down may come back at once.
        self._port.call_later(self._waves.get_repair_seconds(), partial(self._fail_search, search))

    def _fail_search(self, search: _Search) -> None:
        if search is self._search and not search.awaited:
            self._search = None
            self._on_finished(None)

    def _answer_deferred(self, limit: float) -> None:
        reply = PathReply(self._tree_id, limit, self._waves.level)
        self._port.multicast(self._deferred.pop(limit), reply)
