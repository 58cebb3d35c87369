"""Finds a new parent inside the same tree, without ever forming a loop.

Each device has a level above its parent's, and a level only falls while the device stays in its
tree. So a neighbor with a lower level is no descendant. A neighbor with a higher level passes the
request up its own path. If that reaches a device below the requester's level, the devices on the
path lower theirs to fit in between, which no child needs to know. If it reaches the requester, the
neighbor was a descendant.

On stream links, or if its parent is stopping, a device whose neighbors are all descendants asks
them for a *detour*. Each asks its own neighbors for a path below that device's level, takes the
first, and offers it to the device. On field links, they also ask their children.

An orphan defers only requests from lower levels than its own, so orphans never wait for each other
in a cycle.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from meshfl.mesh.backoff import BACKOFF_FACTOR
from meshfl.mesh.load import can_carry
from meshfl.mesh.neighbors import CANDIDATE_BATCH_SIZE, Neighbors
from meshfl.mesh.position import ATTACHED, ORPHANED
from meshfl.mesh.waves import Waves
from meshfl.protocol.effects import Port
from meshfl.protocol.mesh_messages import DetourRequest, PathReply, PathRequest
from meshfl.protocol.wire import NO_DEVICE

# Candidates that are silent for this many repair times are overtaken by the next ones. Less opens
# more sessions; more lets a dead candidate delay the repair.
STAGGER_REPAIR_COUNT = 2
# A device takes this share of the gap between its parent's level and the limit, and leaves the rest
# to the path below it. At 1/8, a float has room for a path of 200 devices.
GAP_SHARE = 1 / 8
# On field links, a detour request is forwarded into subtrees of up to this size. Each device there
# can cost 3 handshakes.
MAX_DETOUR_DEVICE_COUNT = 64


@dataclass(slots=True)
class _Search:
    # The next candidate comes last.
    candidates: list[int]
    request: PathRequest
    start_time: float
    # Only a candidate with a cheaper path than the parent's accepts.
    needs_gain: bool
    # All candidates have been asked, and the last timeout runs.
    is_extended: bool = False
    # No candidate had a path, so the descendants among the neighbors are searching.
    is_detour: bool = False
    # Increases whenever the search's timer becomes obsolete.
    step: int = 0
    # The level and index of a candidate whose path is broken. It is the last resort, or orphans
    # would gather below one of them that may have no other link.
    fallback: tuple[float, int] = (math.inf, NO_DEVICE)
    awaited: set[int] = field(default_factory=set)


@dataclass(slots=True)
class _Deferred:
    # The neighbors whose requests wait for the parent's reply. The values are unused.
    sources: dict[int, None] = field(default_factory=dict)
    # No further request is forwarded before this time.
    repeat_time: float = -math.inf


class Repair:
    __slots__ = (
        "_deferred",
        "_detour",
        "_expired_search",
        "_may_detour",
        "_neighbors",
        "_on_finished",
        "_port",
        "_search",
        "_tree_id",
        "_waves",
    )

    def __init__(
        self,
        port: Port,
        waves: Waves,
        neighbors: Neighbors,
        tree_id: int,
        on_finished: Callable[[int | None], None],
        may_detour: Callable[[], bool],
    ) -> None:
        """`on_finished` receives the parent, if any. `may_detour` is asked if a search fails."""
        self._port = port
        self._waves = waves
        self._neighbors = neighbors
        self._tree_id = tree_id
        self._on_finished = on_finished
        self._may_detour = may_detour
        self._search: _Search | None = None
        # The failed search of a device that keeps its stalled or stopping parent for now. A path
        # that arrives late, as after a handshake with a lost flight, is still taken.
        self._expired_search: _Search | None = None
        # By level limit.
        self._deferred: dict[float, _Deferred] = {}
        # The level limit and the index of the orphan for which this device seeks a path.
        self._detour: tuple[float, int] | None = None

    def search_parent(
        self,
        candidates: list[int],
        load: int = 0,
        *,
        needs_gain: bool = False,
        first_count: int = 1,
    ) -> None:
        """Ask `candidates` in order. If `load` is not 0, only one with that capacity accepts."""
        request = PathRequest(self._tree_id, self._waves.position.level, load)
        self._expired_search = None
        self._search = _Search(candidates[::-1], request, self._port.get_time(), needs_gain)
        # A reversal lowers the level, perhaps below limits for which other orphans are waiting.
        for limit in [limit for limit in self._deferred if limit >= request.level_limit]:
            self._answer_deferred(limit, is_broken=not load)
        self._ask_candidates(self._search, first_count)

    def search_detour(self, orphan: int, limit: float) -> None:
        position = self._waves.position
        if position.level > limit and not self.is_replacing_parent():
            self._detour = limit, orphan
            candidates = self._neighbors.list_candidates((position.parent, orphan))
            self._port.multicast(candidates, PathRequest(self._tree_id, limit))
            if self._port.has_field_links:
                for child, subtree in position.children.items():
                    if subtree.device_count <= MAX_DETOUR_DEVICE_COUNT:
                        self._port.send(child, DetourRequest(self._tree_id, limit))

    def is_replacing_parent(self) -> bool:
        return self._search is not None and not self._search.request.load

    def is_searching(self) -> bool:
        return self._search is not None

    def end_search(self) -> None:
        self._search = self._expired_search = None

    def leave_tree(self) -> None:
        self.end_search()
        for limit in list(self._deferred):
            self._answer_deferred(limit, is_broken=True)

    def handle_request(self, source: int, request: PathRequest) -> None:
        waves, limit = self._waves, request.level_limit
        max_cost = request.max_path_cost
        is_costly = max_cost is not None and self._neighbors.compute_path_cost() > max_cost
        # Repairs can give unrelated devices the same level.
        may_be_requester = waves.position.level == limit and self._search is not None
        if is_costly or (request.load and not can_carry(waves.children, request.load)):
            self._port.send(source, self._build_reply(limit, limit, is_broken=False))
        elif waves.position.level < limit or waves.position.is_root or may_be_requester:
            is_broken = self.is_replacing_parent()
            self._port.send(source, self._build_reply(limit, waves.position.level, is_broken))
        else:
            deferred, now = self._deferred.setdefault(limit, _Deferred()), self._port.get_time()
            deferred.sources[source] = None
            # Without a repeat, one lost reply would block `limit` for good. Without the delay, a
            # request would circulate in a parent cycle.
            if now >= deferred.repeat_time:
                deferred.repeat_time = now + waves.get_repair_seconds()
                self._port.send(waves.position.parent, PathRequest(self._tree_id, limit))

    def handle_reply(self, source: int, reply: PathReply) -> None:
        waves, limit = self._waves, reply.level_limit
        self._neighbors.record_path_cost(source, reply.path_cost)
        if source == waves.position.parent and limit in self._deferred:
            level = reply.level + GAP_SHARE * (limit - reply.level)
            if reply.level < level:
                waves.position.lower_level(level)
            self._answer_deferred(limit, reply.is_broken)
        if self._detour and self._detour[0] == limit and not reply.is_broken:
            self._take_detour(source, reply.level, *self._detour)
        search = self._search or self._expired_search
        if search is None or source not in search.awaited or limit != search.request.level_limit:
            return
        if reply.level < waves.position.level and not reply.is_broken:
            self._finish_search(source)
            return
        if search.needs_gain:
            self._neighbors.record_path_cost(
                source, max(reply.path_cost, self._neighbors.compute_path_cost())
            )
        self.remove_candidate(source)
        if not search.request.load:
            search.fallback = min(search.fallback, (reply.level, source))

    def add_candidate(self, neighbor: int) -> None:
        search = self._search
        if search is None or self._waves.position.state is not ORPHANED:
            return
        # It comes last, since a link that has just failed would answer before a new one.
        search.candidates.insert(0, neighbor)
        if not search.awaited:
            self._ask_candidates(search, 1)

    def remove_candidate(self, neighbor: int) -> None:
        search = self._search
        if search is None:
            return
        if neighbor == search.fallback[1]:
            search.fallback = math.inf, NO_DEVICE
        if neighbor in search.candidates:
            search.candidates.remove(neighbor)
        if neighbor in search.awaited:
            search.awaited.remove(neighbor)
            self._ask_candidates(search, CANDIDATE_BATCH_SIZE)

    def _take_detour(self, parent: int, parent_level: float, limit: float, orphan: int) -> None:
        position = self._waves.position
        level = min(position.level, parent_level + GAP_SHARE * (limit - parent_level))
        if parent_level < level < limit:
            self._detour = None
            position.lower_level(level)
            if parent != position.parent:
                self._finish_search(parent)
            self._port.send(orphan, self._build_reply(limit, level, is_broken=False))

    def _ask_candidates(self, search: _Search, count: int) -> None:
        """A device that still has its parent is in no hurry, and asks only one."""
        for _ in range(min(1 if search.request.load else count, len(search.candidates))):
            search.awaited.add(candidate := search.candidates.pop())
            max_cost = (
                self._neighbors.compute_max_path_cost(candidate) if search.needs_gain else None
            )
            self._port.send(candidate, replace(search.request, max_path_cost=max_cost))
        self._start_timer(search, STAGGER_REPAIR_COUNT if search.awaited else 0)

    def _has_live_candidate(self, search: _Search) -> bool:
        port = self._port
        elapsed_seconds = port.get_time() - search.start_time
        return any(
            not port.has_field_links or port.get_silence_seconds(candidate) < elapsed_seconds
            for candidate in search.awaited
        )

    def _start_timer(self, search: _Search, repair_count: int) -> None:
        search.step += 1
        delay_seconds = repair_count * self._waves.get_repair_seconds()
        self._port.call_later(delay_seconds, partial(self._handle_timeout, search, search.step))

    def _handle_timeout(self, search: _Search, step: int) -> None:
        if search is not self._search or step != search.step:
            return
        if search.candidates:
            # Silent candidates suggest a cut, so their number at least doubles.
            self._ask_candidates(search, max(CANDIDATE_BATCH_SIZE, len(search.awaited)))
        elif not search.is_extended and self._has_live_candidate(search):
            # The candidate may be asking its own path, but can also die before it replies.
            search.is_extended = True
            self._start_timer(search, BACKOFF_FACTOR * STAGGER_REPAIR_COUNT)
        elif search.fallback[0] < self._waves.position.level:
            self._finish_search(search.fallback[1])
        elif not search.is_detour and self._may_detour():
            search.is_detour = search.is_extended = True
            if self._port.has_field_links:
                # The offer of a deep descendant arrives after this search has ended.
                self._detour = search.request.level_limit, NO_DEVICE
            search.awaited = set(links := self._neighbors.links)
            self._port.multicast(links, DetourRequest(self._tree_id, search.request.level_limit))
            self._start_timer(search, STAGGER_REPAIR_COUNT)
        else:
            self._finish_search(None)

    def _finish_search(self, parent: int | None) -> None:
        search, former_parent = self._search, self._waves.position.parent
        has_expired = parent is None and self.is_replacing_parent()
        self.end_search()
        if has_expired and self._waves.position.state is ATTACHED:
            self._expired_search = search
        self._on_finished(parent)
        if self._waves.position.parent != former_parent:
            for limit in self._deferred:
                self._port.send(self._waves.position.parent, PathRequest(self._tree_id, limit))

    def _build_reply(self, limit: float, level: float, is_broken: bool) -> PathReply:
        return PathReply(
            self._tree_id, limit, level, is_broken, self._neighbors.compute_path_cost()
        )

    def _answer_deferred(self, limit: float, is_broken: bool) -> None:
        reply = self._build_reply(limit, self._waves.position.level, is_broken)
        self._port.multicast(list(self._deferred.pop(limit).sources), reply)
