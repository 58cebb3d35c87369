"""One device's part in its node's archive.

Every device relays searches. Only the archive's owner, one device per node, answers them, reports
in collect waves, pulls rounds and decides the node's readiness. A device that has answered a
collect wave which the owner missed becomes the owner. A device creates its keeper at the first use.
"""

from collections.abc import Callable
from functools import partial
from itertools import islice
from typing import Protocol

from pyroaring import BitMap

from meshfl.archive import readiness
from meshfl.archive.holder_routes import HolderRoutes
from meshfl.archive.holder_rule import list_deciding_rounds
from meshfl.archive.pull import MAX_DOUBLING_COUNT, Puller, limit_reply
from meshfl.archive.reports import build_report
from meshfl.archive.save_relay import SaveRelay
from meshfl.archive.search import RETRY_HOP_COUNT, ArchiveSearch
from meshfl.archive.version_deltas import DELTA_LEVEL, encode_versions
from meshfl.archive.version_lookup import VersionLookup
from meshfl.archive.wire.messages import (
    ArchiveMessage,
    HolderRoute,
    SaveNotice,
    SearchReply,
    SearchRequest,
    VersionQuery,
)
from meshfl.archive.wire.reports import ArchiveReport
from meshfl.archive.wire.round_coverage import RoundCoverage, decode_rounds, encode_coverage
from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.workload import Platform

# One wait asks for early rounds under this many heads: one each to name replicas, to list their
# missing rounds and to find those lost, and one spare.
MAX_REQUEST_HEAD_COUNT = 4


class DeviceLog(Protocol):
    head: Epoch
    is_confirmed: bool
    is_durable: bool
    # The head of the newest collect wave that the device answered.
    reported_number: int

    def persist_state(self) -> None: ...


class ArchiveKeeper:
    __slots__ = (
        "_draw_nonce",
        "_has_timer",
        "_is_disk_behind",
        "_is_unsupplied",
        "_log",
        "_platform",
        "_port",
        "_puller",
        "_request_heads",
        "_request_round",
        "_saves",
        "routes",
        "search",
    )

    def __init__(
        self,
        port: Port,
        platform: Platform,
        tree: TreeView,
        log: DeviceLog,
        draw_nonce: Callable[[], int],
        request_round: Callable[[int], None],
    ) -> None:
        self._port = port
        self._platform = platform
        self._log = log
        self._draw_nonce = draw_nonce
        self._request_round = request_round
        self.routes = HolderRoutes(port, platform, tree)
        self.search = ArchiveSearch(port, tree, self.routes, self)
        self._saves = SaveRelay(
            port, tree, self.routes, platform.hop_seconds, lambda: log.head, self._add_announcement
        )
        self._puller: Puller | None = None
        # No connected node had any of the rounds in the newest request.
        self._is_unsupplied = False
        # The node lacked a round at its newest write. The archive counts pulled ones at once.
        self._is_disk_behind = False
        # The heads under which the present wait has asked for a round.
        self._request_heads: tuple[int, ...] = ()
        self._has_timer = False

    def is_restoring(self) -> bool:
        """Return whether the device keeps its node unready; see meshfl.archive.readiness."""
        is_waiting = self._compute_awaited_number() is not None
        return is_waiting or self._is_disk_behind or bool(self._list_lacking_rounds())

    def draw_nonce(self) -> int:
        return self._draw_nonce()

    def create_lookup(self) -> VersionLookup:
        return VersionLookup(self._port, self.search, self._platform.hop_seconds)

    def claim_archive(self) -> None:
        """The host calls this after a start, a stop or a revocation."""
        self._platform.archive.owner_index = self._port.index
        self._port.call_later(0, self.handle_durable)

    def build_report(self) -> ArchiveReport | None:
        """Return the owner's part of the answer to the collect wave after its head."""
        archive, head = self._platform.archive, self._log.head
        if self._port.is_storage_failing():
            return None
        archive.owner_epoch = head.number
        if self._puller is not None:
            self._puller.cancel_backoff()
        self._port.call_later(0, self.handle_durable)
        return build_report(archive, head, self._platform.location, self._port.index)

    def replace_owner(self) -> None:
        """Call at a proposal, if the owner has missed the collect wave that the device answered."""
        archive = self._platform.archive
        archive.owner_index, archive.owner_epoch = self._port.index, self._log.reported_number

    def handle_parent_change(self) -> None:
        self.routes.handle_parent_change()
        self._saves.handle_parent_change()

    def handle_message(self, source: int, message: ArchiveMessage) -> None:
        if isinstance(message, SearchReply):
            self.search.handle_reply(source, message)
        elif isinstance(message, HolderRoute):
            was_route = source in self.routes.by_child
            self.routes.handle_route(source, message)
            if not was_route and source in self.routes.by_child:
                self._saves.repeat_announcement(source)
        elif isinstance(message, SaveNotice):
            self._saves.handle_notice(source, message)
        else:
            self.search.handle_request(source, message)

    def answer_request(self, request: SearchRequest) -> SearchReply:
        archive, index = self._platform.archive, self._port.index
        if not self.routes.is_holder:
            return SearchReply(request.nonce)
        if isinstance(request, VersionQuery):
            return SearchReply(request.nonce, archive.query_versions(request))
        if request.supplier is not None:
            versions = archive.read_rounds(request.rounds if request.supplier == index else {})
            if self._port.has_field_links and self._log.head.record.level >= DELTA_LEVEL:
                versions = encode_versions(versions)
            supplied = limit_reply(islice(versions, request.max_count), self._port)
            return SearchReply(request.nonce, tuple(supplied))
        round_count = sum(
            archive.rounds[cluster_id].intersection_cardinality(decode_rounds(encoded))
            for cluster_id, encoded in request.rounds.items()
            if cluster_id in archive.rounds
        )
        return SearchReply(request.nonce, offer=(round_count, index) if round_count else None)

    def handle_durable(self) -> None:
        """Call after each write, which may have changed the head or the archive."""
        archive, routes, log = self._platform.archive, self.routes, self._log
        is_owner = self._is_owner()
        if (is_owner and bool(archive.rounds)) != routes.is_holder:
            routes.is_holder = not routes.is_holder
            routes.update_routes()
        if not is_owner:
            return
        self._saves.add_acks(archive.list_acks(log.head))
        if archive.decide_candidates(log.head):
            log.persist_state()
        archive.awaited_number = self._compute_awaited_number()
        if log.is_confirmed and log.is_durable:
            self._is_disk_behind = bool(self._list_lacking_rounds())
            if rounds := self._list_requested_rounds():
                self._get_puller().request_rounds(rounds)
            if not self._needs_round():
                self._request_heads = ()
            elif not self._has_timer:
                self._schedule_round_request(0)

    def _add_announcement(self, notice: SaveNotice) -> None:
        if self._is_owner() and self._platform.archive.add_announcement(notice.acks):
            self._log.persist_state()

    def _is_owner(self) -> bool:
        return self._platform.archive.owner_index == self._port.index

    def _compute_awaited_number(self) -> int | None:
        platform, log, revoked = self._platform, self._log, self._port.get_revoked_devices()
        return readiness.compute_awaited_number(
            platform.archive, log.head, platform.location, revoked, is_fresh=log.is_confirmed
        )

    def _list_lacking_rounds(self, *, includes_heads: bool = False) -> dict[str, BitMap]:
        archive, location = self._platform.archive, self._platform.location
        return readiness.list_lacking_rounds(
            archive, self._log.head, location, includes_heads=includes_heads
        )

    def _list_requested_rounds(self) -> RoundCoverage | None:
        """A member gets a new head's model with its commit, so pulls wait for the next wave."""
        archive, head = self._platform.archive, self._log.head
        has_reported = self._log.reported_number == head.number
        requested = self._list_lacking_rounds(includes_heads=has_reported)
        for version in archive.list_candidates():
            cluster_id, rounds = version.cluster_id, list_deciding_rounds(version, head)
            requested[cluster_id] = rounds | requested.get(cluster_id, BitMap())
        return encode_coverage(requested)

    def _get_puller(self) -> Puller:
        if self._puller is None:
            self._puller = Puller(
                self._port, self._platform, self.search, self._handle_pull, self.handle_durable
            )
        return self._puller

    def _handle_pull(self, is_supplied: bool) -> None:
        self._is_unsupplied = not is_supplied
        self._log.persist_state()

    def _needs_round(self) -> bool:
        """Only an epoch ends a wait, or counts a round as lost."""
        if not (self._is_owner() and self._log.is_confirmed):
            return False
        is_waiting = self._platform.archive.awaited_number is not None
        return is_waiting or (self._is_unsupplied and bool(self._list_lacking_rounds()))

    def _schedule_round_request(self, attempt_count: int) -> None:
        """A root ignores a request that crosses a running round, so it repeats with a backoff."""
        hop_count = RETRY_HOP_COUNT << min(attempt_count, MAX_DOUBLING_COUNT)
        send_request = partial(self._send_round_request, self._log.head.number, attempt_count)
        self._has_timer = True
        self._port.call_later(hop_count * self._platform.hop_seconds, send_request)

    def _send_round_request(self, previous_number: int, attempt_count: int) -> None:
        self._has_timer, number = False, self._log.head.number
        heads = tuple({*self._request_heads, number})
        if self._needs_round() and len(heads) <= MAX_REQUEST_HEAD_COUNT:
            self._request_heads = heads
            self._request_round(number)
            self._schedule_round_request(attempt_count + 1 if number == previous_number else 0)
