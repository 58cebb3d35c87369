"""Forwards a query along one path, and returns its result along the same path.

A request ascends to the root. For a device, it then descends to the neighbor whose reply to a wave
listed that device, so routes cost no message. A device forwards one request per token, holds at
most MAX_PENDING_COUNT, and sends at most one reply per request. So in t seconds, a link carries at
most BURST_COUNT + t * rate requests in each direction, and as many replies. A forwarded body takes
one more token per datagram, which later requests wait for. No wave waits for any request.
"""

from collections.abc import Container, Iterable, Mapping, Sequence
from functools import partial
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from meshfl.consensus.quorum import NO_DEVICES, count_votes
from meshfl.inspection.absences import AbsenceLog
from meshfl.inspection.wire.messages import (
    MAX_ABSENCE_AGE_SECONDS,
    AbsenceQuery,
    BorderList,
    BorderQuery,
    BorderReply,
    BorderRequest,
    DeviceQuery,
    DeviceReport,
    InspectionMessage,
    InspectionReply,
    InspectionRequest,
    Query,
    QueryFailure,
    QueryResult,
    RegionRequest,
    RegionResponse,
    ResultCallback,
    get_target_index,
)
from meshfl.protocol.borders import BorderLink
from meshfl.protocol.effects import Port
from meshfl.protocol.frames import MAX_PART_BYTES
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE

MAX_PENDING_COUNT = 16
BURST_COUNT = 16
WAVE_POLL_SECONDS = 0.1
_ROUTE_FAILURES = "absent", "link_down", "no_route", "no_border"


class QueryLimits(NamedTuple):
    requests_per_second: float
    # The delay of a query's second attempt. It doubles with each further one.
    retry_seconds: float
    timeout_seconds: float


STREAM_LIMITS = QueryLimits(100.0, 1.0, 30.0)
# One reply of a datagram per second is 6% of 150 kbit/s. The timeout covers 4,000 hops of 70 ms.
FIELD_LIMITS = QueryLimits(1.0, 10.0, 300.0)

# A nonce, and whether the request descends; None if it crosses a border.
_Key = tuple[int, bool | None]


def compute_limits(has_field_links: bool, query: Query) -> QueryLimits:
    """A request crosses each region of its route, and may start a query in the last."""
    rate, retry_seconds, timeout_seconds = FIELD_LIMITS if has_field_links else STREAM_LIMITS
    factor = len(query.route) + 2 if isinstance(query, RegionRequest) else 1
    return QueryLimits(rate, factor * retry_seconds, factor * timeout_seconds)


class InspectedDevice(Protocol):
    def build_report(self) -> DeviceReport: ...

    def get_absence_log(self) -> AbsenceLog | None:
        """Return None unless the device is the proposer."""

    def list_child_voters(self) -> Iterable[tuple[int, bytes]]:
        """Return neighbors with the vote sets that they sent in recent waves, the newest first."""

    def list_border_devices(self) -> Mapping[str, Sequence[int]]:
        """At the proposer, return for each adjacent region some devices with a link to it."""


class _PendingRequest(NamedTuple):
    next_hop: int | BorderLink
    expiry_time: float
    on_result: ResultCallback


def is_target_link_down(query: Query, failure: QueryFailure) -> bool:
    return failure.cause == "link_down" and failure.link[1] == get_target_index(query)


def _report_after_recount(
    log: AbsenceLog, query: Query, on_result: ResultCallback, result: QueryResult
) -> None:
    """A failure that rests on the newest wave is not final while the root starts another."""
    is_stale = (
        isinstance(result, QueryFailure)
        and result.cause in _ROUTE_FAILURES
        and not is_target_link_down(query, result)
    )
    on_result(QueryFailure("no_route") if is_stale and log.request_recount() else result)


class QueryRelay:
    def __init__(
        self, port: Port, tree: TreeView, links: Container[int], device: InspectedDevice
    ) -> None:
        """`links` holds the neighbors whose link is up."""
        self._port, self._tree, self._links, self._device = port, tree, links, device
        self._rate = (FIELD_LIMITS if port.has_field_links else STREAM_LIMITS).requests_per_second
        self._pending: dict[_Key, _PendingRequest] = {}
        self._token_count, self._refill_time = float(BURST_COUNT), port.get_time()

    def handle_message(self, source: int, message: InspectionMessage) -> None:
        key = message.nonce, message.is_descending

        def send_reply(result: QueryResult) -> None:
            if source in self._links:
                self._port.send(source, InspectionReply(*key, result))

        if isinstance(message, InspectionRequest):
            self.handle_request(message, send_reply)
        else:
            self._handle_reply(source, key, message.result)

    def handle_border_message(self, link: BorderLink, message: BorderRequest | BorderReply) -> None:
        def send_reply(result: QueryResult) -> None:
            if isinstance(result, RegionResponse | QueryFailure):
                self._port.send_border_message(link, BorderReply(message.nonce, result))

        if isinstance(message, BorderReply):
            self._handle_reply(link, (message.nonce, None), message.result)
        else:
            request = InspectionRequest(message.nonce, False, message.request)
            self.handle_request(request, send_reply)

    def handle_link_down(self, neighbor: int | BorderLink) -> None:
        for key in [key for key, pending in self._pending.items() if pending.next_hop == neighbor]:
            self._pending.pop(key).on_result(self._describe_lost_link(neighbor, bool(key[1])))

    def handle_request(self, request: InspectionRequest, on_result: ResultCallback) -> None:
        """Call `on_result` at most once, possibly before this returns."""
        query, now = request.query, self._port.get_time()
        log, target = self._device.get_absence_log(), get_target_index(query)
        is_here = target in (NO_DEVICE, self._port.index)
        if log is not None:
            on_result = partial(_report_after_recount, log, query, on_result)
        if not self._take_token(now):
            on_result(QueryFailure("busy"))
        elif query == DeviceQuery(self._port.index):
            on_result(self._device.build_report())
        elif isinstance(query, RegionRequest) and not query.route and is_here:
            self._port.serve_request(query, on_result)
        elif log is None and not request.is_descending:
            self._forward_request(self._tree.parent, request, on_result)
        elif isinstance(query, AbsenceQuery) and query.max_age_seconds is not None:
            self._await_wave(query.start_index, now - query.max_age_seconds, on_result)
        elif isinstance(query, AbsenceQuery):
            self._await_children(query.start_index, on_result)
        elif isinstance(query, BorderQuery):
            on_result(BorderList(tuple(sorted(self._device.list_border_devices()))))
        elif isinstance(query, RegionRequest) and query.route:
            self._descend_to_border(request.nonce, query, on_result)
        elif log and (failure := log.explain_absence(target, now)):
            on_result(failure)
        else:
            descending = InspectionRequest(request.nonce, True, query)
            self._forward_request(self.find_next_hop(target), descending, on_result)

    def _await_children(self, start_index: int, on_result: ResultCallback) -> None:
        """An idle root notices a cut only by probing its links. A lost one is worth a census."""
        log, port = self._device.get_absence_log(), self._port
        if log is None:
            on_result(QueryFailure("no_route"))
            return
        now, children = port.get_time(), dict(self._device.list_child_voters())
        children.pop(port.index, None)
        indexes = log.select_unconfirmed(children, now) if port.has_field_links else []
        if any(index not in self._links for index in indexes):
            self._await_wave(start_index, now - MAX_ABSENCE_AGE_SECONDS, on_result)
        elif silent := [
            i for i in indexes if port.get_silence_seconds(i) > MAX_ABSENCE_AGE_SECONDS
        ]:
            for index in silent:
                port.probe_link(index)
            port.call_later(
                WAVE_POLL_SECONDS, partial(self._await_children, start_index, on_result)
            )
        else:
            on_result(log.build_page(start_index, now))

    def _await_wave(
        self, start_index: int, min_start_time: float, on_result: ResultCallback
    ) -> None:
        log, now = self._device.get_absence_log(), self._port.get_time()
        if log is None or now > min_start_time + FIELD_LIMITS.timeout_seconds:
            on_result(QueryFailure("no_route"))
        elif page := log.poll_new_page(start_index, min_start_time, now):
            on_result(page)
        else:
            poll_wave = partial(self._await_wave, start_index, min_start_time, on_result)
            self._port.call_later(WAVE_POLL_SECONDS, poll_wave)

    def _descend_to_border(
        self, nonce: int, query: RegionRequest, on_result: ResultCallback
    ) -> None:
        region = query.route[0]
        if query.border_index == NO_DEVICE and (
            indexes := self._device.list_border_devices().get(region)
        ):
            query = replace(query, border_index=indexes[query.attempt_index % len(indexes)])
        if query.border_index not in (NO_DEVICE, self._port.index):
            descending = InspectionRequest(nonce, True, query)
            self._forward_request(self.find_next_hop(query.border_index), descending, on_result)
        else:
            self._cross_border(nonce, query, on_result)

    def _cross_border(self, nonce: int, query: RegionRequest, on_result: ResultCallback) -> None:
        states = self._port.get_border_links()
        links = [link for link in states if link.region == query.route[0]]
        query = replace(query, route=query.route[1:], border_index=NO_DEVICE)
        if up_links := list(filter(states.get, links)):
            link = up_links[query.attempt_index % len(up_links)]
            if self._add_pending((nonce, None), link, query, on_result):
                self._port.send_border_message(link, BorderRequest(nonce, query))
            return
        for link in links:
            # The link layer sends a probe instead, so a later attempt finds a healed link up.
            self._port.send_border_message(link, BorderRequest(nonce, query))
        on_result(QueryFailure("no_border"))

    def _handle_reply(self, source: int | BorderLink, key: _Key, result: QueryResult) -> None:
        if key in self._pending and self._pending[key].next_hop == source:
            self._charge_body(result)
            self._pending.pop(key).on_result(result)

    def _charge_body(self, content: Query | QueryResult) -> None:
        if isinstance(content, RegionRequest | RegionResponse):
            self._token_count -= len(content.body) // MAX_PART_BYTES

    def _take_token(self, now: float) -> bool:
        refill_count = max(now - self._refill_time, 0) * self._rate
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
        key = request.nonce, request.is_descending
        if next_hop == NO_DEVICE:
            on_result(QueryFailure("no_route"))
        elif next_hop not in self._links:
            on_result(self._describe_lost_link(next_hop, request.is_descending))
        elif self._add_pending(key, next_hop, request.query, on_result):
            self._port.send(next_hop, request)

    def _add_pending(
        self, key: _Key, next_hop: int | BorderLink, query: Query, on_result: ResultCallback
    ) -> bool:
        """Return whether the request may leave. Otherwise, `on_result` gets the cause."""
        now = self._port.get_time()
        self._pending = {k: entry for k, entry in self._pending.items() if entry.expiry_time > now}
        # A request that is pending here already has travelled in a loop.
        if key in self._pending or len(self._pending) >= MAX_PENDING_COUNT:
            on_result(QueryFailure("no_route" if key in self._pending else "busy"))
            return False
        expiry_time = now + compute_limits(self._port.has_field_links, query).timeout_seconds
        self._pending[key] = _PendingRequest(next_hop, expiry_time, on_result)
        self._charge_body(query)
        return True

    def _describe_lost_link(self, neighbor: int | BorderLink, is_descending: bool) -> QueryFailure:
        if isinstance(neighbor, BorderLink):
            return QueryFailure("no_border")
        if is_descending:
            return QueryFailure("link_down", (self._port.index, neighbor))
        return QueryFailure("no_route")
