"""Repeats a gateway's query until it has a result. Each attempt takes the tree as it is by then.

On field links, for example, attempts start after 0, 10, 30, 70 and 150 s, and the query ends after
300 s. The result of an earlier attempt still counts. Those times suit a lost reply, so an attempt
that finds the tree under repair is repeated sooner.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from meshfl.inspection.relay import QueryRelay, compute_limits, is_target_link_down
from meshfl.inspection.wire.messages import (
    AbsenceQuery,
    InspectionRequest,
    Query,
    QueryFailure,
    QueryResult,
    RegionRequest,
    RegionResponse,
    ResultCallback,
    get_target_index,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.wire import NO_DEVICE

# The root reports a lost relay only if no recount will replace that route; see meshfl.mesh.recount.
MAX_LOST_RELAY_COUNT = 3
# One attempt for each of the 3 devices that a root knows of a border, and one after their probes.
MAX_LOST_BORDER_COUNT = 4
# One attempt for each of those 3 devices, since one of them may be cut off from its region.
MAX_MINORITY_COUNT = 3
REFUSAL_RETRY_SECONDS = 1.0
# After "no_route", the delay is this share of the query's age, and at least REFUSAL_RETRY_SECONDS.
# That adds at most 23 attempts in 300 s.
NO_ROUTE_RETRY_SHARE = 0.25


class QueryAttempts:
    def __init__(
        self,
        port: Port,
        relay: QueryRelay,
        draw_nonce: Callable[[], int],
        query: Query,
        on_result: ResultCallback,
    ) -> None:
        """`on_result` is called once, unless the device stops before."""
        self._port, self._relay, self._draw_nonce, self._query = port, relay, draw_nonce, query
        self._on_result: ResultCallback | None = on_result
        self._start_time = port.get_time()
        self._lost_relay_count, self._is_route_awaited = 0, False
        self._refusal_counts: Counter[str] = Counter()
        # That of the newest attempt that has ended.
        self._failure = QueryFailure("timeout")
        self._minority_responses: list[RegionResponse] = []

    def start(self) -> None:
        limits = compute_limits(self._port.has_field_links, self._query)
        self._port.call_later(limits.timeout_seconds, lambda: self._finish_query(self._failure))
        self._start_attempt(limits.retry_seconds)

    def _start_attempt(self, retry_seconds: float) -> None:
        if self._on_result is not None:
            self._port.call_later(retry_seconds, partial(self._start_attempt, 2 * retry_seconds))
            self._send_request()

    def _send_request(self) -> None:
        if self._on_result is None:
            return
        if isinstance(query := self._query, RegionRequest):
            self._query = replace(query, attempt_index=query.attempt_index + 1)
        elif isinstance(query, AbsenceQuery) and query.max_age_seconds is not None:
            # All attempts share one wave.
            elapsed_seconds = int(self._port.get_time() - self._start_time)
            query = replace(query, max_age_seconds=query.max_age_seconds + elapsed_seconds)
        request = InspectionRequest(self._draw_nonce(), False, query)
        self._relay.handle_request(request, self._handle_result)

    def _handle_result(self, result: QueryResult) -> None:
        is_for_any_node = get_target_index(self._query) == NO_DEVICE
        if isinstance(result, RegionResponse) and not result.reaches_majority and is_for_any_node:
            self._minority_responses.append(result)
            if len(self._minority_responses) < MAX_MINORITY_COUNT:
                self._send_request()
                return
        if not isinstance(result, QueryFailure) or result.cause in ("absent", "unknown"):
            self._finish_query(result)
            return
        self._failure = result
        if result.cause in ("no_border", "busy") and isinstance(self._query, RegionRequest):
            # The timer of such a request suits a lost reply, and is too long for a refusal.
            self._refusal_counts[result.cause] += 1
            if self._refusal_counts["no_border"] >= MAX_LOST_BORDER_COUNT:
                self._finish_query(result)
            else:
                delay_seconds = REFUSAL_RETRY_SECONDS * self._refusal_counts[result.cause]
                self._port.call_later(delay_seconds, self._send_request)
        elif result.cause == "no_route" and not self._is_route_awaited:
            self._is_route_awaited = True
            delay_seconds = NO_ROUTE_RETRY_SHARE * (self._port.get_time() - self._start_time)
            self._port.call_later(max(REFUSAL_RETRY_SECONDS, delay_seconds), self._retry_route)
        elif result.cause == "link_down":
            self._lost_relay_count += 1
            is_own_link = is_target_link_down(self._query, result)
            if is_own_link or self._lost_relay_count >= MAX_LOST_RELAY_COUNT:
                self._finish_query(result)

    def _retry_route(self) -> None:
        self._is_route_awaited = False
        self._send_request()

    def _finish_query(self, result: QueryResult) -> None:
        on_result, self._on_result = self._on_result, None
        if isinstance(result, QueryFailure) and self._minority_responses:
            result = self._minority_responses[-1]
        if on_result is not None:
            on_result(result)
