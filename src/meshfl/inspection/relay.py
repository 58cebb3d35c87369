"""Forwards a query along one path, and returns its result along the same path.

A request ascends to the root. For a device, it then descends to the neighbor whose reply to a wave
listed that device, so routes cost no message. A device forwards one request per token, holds at
most MAX_PENDING_COUNT, and sends at most one reply per request. So in t seconds, a link carries at
most BURST_COUNT + t * rate requests in each direction, and as many replies. No wave waits for any.
"""

from collections.abc import Callable, Container, Iterable
from typing import NamedTuple, Protocol

from meshfl.consensus.quorum import NO_DEVICES, count_votes
from meshfl.inspection.absences import AbsenceLog
from meshfl.inspection.wire.messages import (
    AbsenceQuery,
    DeviceQuery,
    DeviceReport,
    InspectionMessage,
    InspectionReply,
    InspectionRequest,
    QueryFailure,
    QueryResult,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE

MAX_PENDING_COUNT = 16
BURST_COUNT = 16


class QueryLimits(NamedTuple):
    requests_per_second: float
    # The delay of a query's second attempt. It doubles with each further one.
    retry_seconds: float
    timeout_seconds: float


STREAM_LIMITS = QueryLimits(100.0, 1.0, 30.0)
# One reply of a datagram per second is 6% of 150 kbit/s. The timeout covers 4,000 hops of 70 ms.
FIELD_LIMITS = QueryLimits(1.0, 10.0, 300.0)

ResultCallback = Callable[[QueryResult], None]


def get_limits(has_field_links: bool) -> QueryLimits:
    return FIELD_LIMITS if has_field_links else STREAM_LIMITS


class InspectedDevice(Protocol):
    def build_report(self) -> DeviceReport: ...

    def get_absence_log(self) -> AbsenceLog | None:
        """Return None unless the device is the proposer."""

    def list_child_voters(self) -> Iterable[tuple[int, bytes]]:
        """Return neighbors with the vote sets that they sent in recent waves, the newest first."""


class _PendingRequest(NamedTuple):
    next_hop: int
    expiry_time: float
    on_result: ResultCallback


class QueryRelay:
    def __init__(
        self, port: Port, tree: TreeView, links: Container[int], device: InspectedDevice
    ) -> None:
        """`links` holds the neighbors whose link is up."""
        self._port, self._tree, self._links, self._device = port, tree, links, device
        self._limits = get_limits(port.has_field_links)
        # By the nonce and the direction of the forwarded request.
        self._pending: dict[tuple[int, bool], _PendingRequest] = {}
        self._token_count, self._refill_time = float(BURST_COUNT), port.get_time()

    def handle_message(self, source: int, message: InspectionMessage) -> None:
        key = message.nonce, message.is_descending

        def send_reply(result: QueryResult) -> None:
            if source in self._links:
                self._port.send(source, InspectionReply(*key, result))

        if isinstance(message, InspectionRequest):
            self.handle_request(message, send_reply)
        elif key in self._pending and self._pending[key].next_hop == source:
            self._pending.pop(key).on_result(message.result)

    def handle_link_down(self, neighbor: int) -> None:
        for key in [key for key, pending in self._pending.items() if pending.next_hop == neighbor]:
            self._pending.pop(key).on_result(self._describe_lost_link(neighbor, key[1]))

    def handle_request(self, request: InspectionRequest, on_result: ResultCallback) -> None:
        """Call `on_result` at most once, possibly before this returns."""
        query, now = request.query, self._port.get_time()
        log = self._device.get_absence_log()
        if not self._take_token(now):
            on_result(QueryFailure("busy"))
        elif query == DeviceQuery(self._port.index):
            on_result(self._device.build_report())
        elif log is None and not request.is_descending:
            self._forward_request(self._tree.parent, request, on_result)
        elif isinstance(query, AbsenceQuery):
            on_result(log.build_page(query.start_index, now) if log else QueryFailure("no_route"))
        elif log and (failure := log.explain_absence(query.index, now)):
            on_result(failure)
        else:
            descending = InspectionRequest(request.nonce, True, query)
            self._forward_request(self.find_next_hop(query.index), descending, on_result)

    def _take_token(self, now: float) -> bool:
        refill_count = max(now - self._refill_time, 0) * self._limits.requests_per_second
        self._token_count = min(self._token_count + refill_count, BURST_COUNT)
        self._refill_time = now
        if has_token := self._token_count >= 1:
            self._token_count -= 1
        return has_token

    def find_next_hop(self, index: int) -> int:
        """The neighbor may have another parent by now. Its own routes are still valid."""
        for neighbor, voters in self._device.list_child_voters():
            if neighbor != self._port.index and index in count_votes(voters, NO_DEVICES).present:
                return neighbor
        return NO_DEVICE

    def _forward_request(
        self, next_hop: int, request: InspectionRequest, on_result: ResultCallback
    ) -> None:
        now, key = self._port.get_time(), (request.nonce, request.is_descending)
        self._pending = {k: entry for k, entry in self._pending.items() if entry.expiry_time > now}
        # A request that is pending here already has travelled in a loop.
        if next_hop == NO_DEVICE or key in self._pending:
            on_result(QueryFailure("no_route"))
        elif next_hop not in self._links:
            on_result(self._describe_lost_link(next_hop, request.is_descending))
        elif len(self._pending) >= MAX_PENDING_COUNT:
            on_result(QueryFailure("busy"))
        else:
            expiry_time = now + self._limits.timeout_seconds
            self._pending[key] = _PendingRequest(next_hop, expiry_time, on_result)
            self._port.send(next_hop, request)

    def _describe_lost_link(self, neighbor: int, is_descending: bool) -> QueryFailure:
        if is_descending:
            return QueryFailure("link_down", (self._port.index, neighbor))
        return QueryFailure("no_route")
