"""Fetches the rounds that a node lacks: those of its replicas, and those that decide a candidate.

One request is outstanding at a time. A request without a supplier finds the node that holds the
most, and the following ones ask only that node, so no model crosses a link twice.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial

from meshfl.archive.search import RETRY_HOP_COUNT, TIMEOUT_HOP_COUNT, ArchiveSearch
from meshfl.archive.version_deltas import count_version_bytes, decode_versions
from meshfl.archive.wire.messages import MAX_PULL_COUNT, ArchivedVersion, RangeRequest, SearchReply
from meshfl.archive.wire.round_coverage import RoundCoverage
from meshfl.protocol.effects import Port
from meshfl.protocol.workload import Platform

# On field links, a device fetches this much per round interval. Its relays then stay within 5
# times the 10 kB that a mean device sends in a round.
FIELD_BUDGET_BYTES = 24_000
# On stream links, this only limits the size of a reply.
STREAM_BUDGET_BYTES = 1 << 20
# The models' size is unknown at the first request.
FIRST_REQUEST_COUNT = 2
# Retry delays and timeouts double this many times: a delay to 13 s, or to 7 minutes on field links.
MAX_DOUBLING_COUNT = 6


def get_budget_bytes(port: Port) -> int:
    return FIELD_BUDGET_BYTES if port.has_field_links else STREAM_BUDGET_BYTES


def limit_reply(versions: Iterable[ArchivedVersion], port: Port) -> Iterator[ArchivedVersion]:
    """End a reply once it fills the budget. The request knows only an earlier model's size."""
    remaining_bytes = get_budget_bytes(port)
    for archived in versions:
        yield archived
        if (remaining_bytes := remaining_bytes - count_version_bytes(archived)) <= 0:
            return


class Puller:
    def __init__(
        self,
        port: Port,
        platform: Platform,
        search: ArchiveSearch,
        on_result: Callable[[bool], None],
        on_timer: Callable[[], None],
    ) -> None:
        """`on_result` takes whether the request found any round, and must start a write."""
        self._port = port
        self._platform = platform
        self._search = search
        self._on_result = on_result
        self._on_timer = on_timer
        self._request: RangeRequest | None = None
        self._supplier: int | None = None
        # The size of a whole model, and the mean size of each further version of a reply.
        self._model_bytes = self._version_bytes = 0
        # The requests in a row that brought no version.
        self._failure_count = 0
        # The newest reply's time, and the bytes since the budget was last full.
        self._reply_time, self._reply_bytes = 0.0, 0
        self._retry_time = self._timer_time = 0.0

    def request_rounds(self, rounds: RoundCoverage) -> None:
        """Send the next request if it is due. Otherwise, one of the callbacks follows."""
        if self._request is not None:
            return
        port, platform = self._port, self._platform
        # A replica outside a cluster must outpace that chain's growth, whatever the model's size.
        budget_bytes = max(get_budget_bytes(port), 2 * self._model_bytes * len(rounds))
        interval_seconds = platform.settings.round_interval_seconds * port.has_field_links
        paced_time = self._reply_time + interval_seconds * self._reply_bytes / budget_bytes
        if paced_time - port.get_time() <= platform.hop_seconds:
            self._reply_bytes = 0
        credit_bytes = budget_bytes - self._reply_bytes
        due_time = max(paced_time if credit_bytes < self._model_bytes else 0.0, self._retry_time)
        if (delay_seconds := due_time - port.get_time()) > platform.hop_seconds:
            if due_time != self._timer_time:
                self._timer_time = due_time
                port.call_later(delay_seconds, self._on_timer)
            return
        max_count = FIRST_REQUEST_COUNT
        if self._model_bytes:
            max_count = 1 + (credit_bytes - self._model_bytes) // self._version_bytes
        request = RangeRequest(0, rounds, self._supplier, max(1, min(max_count, MAX_PULL_COUNT)))
        self._request = request
        on_timeout = partial(self._handle_reply, request, SearchReply(0))
        port.call_later(self._compute_backoff_seconds(TIMEOUT_HOP_COUNT), on_timeout)
        self._search.start_search(request, partial(self._handle_reply, request))

    def cancel_backoff(self) -> None:
        """Call once per epoch, since a holder that has returned causes one."""
        self._retry_time = 0.0

    def _compute_backoff_seconds(self, hop_count: int) -> float:
        doubling_count = min(self._failure_count, MAX_DOUBLING_COUNT)
        return (hop_count << doubling_count) * self._platform.hop_seconds

    def _handle_reply(self, request: RangeRequest, reply: SearchReply) -> None:
        if request is not self._request:
            return
        self._request, now = None, self._port.get_time()
        if versions := decode_versions(reply.versions):
            self._platform.archive.add_versions(versions)
            sizes = list(map(count_version_bytes, reply.versions))
            self._reply_time, self._reply_bytes = now, self._reply_bytes + sum(sizes)
            self._model_bytes, self._failure_count = len(versions[-1].model), 0
            self._version_bytes = self._model_bytes
            if any(archived.delta for archived in reply.versions):
                self._version_bytes = max(sum(sizes[1:]) // max(len(sizes) - 1, 1), 1)
            self._on_result(True)
        elif reply.offer is not None:
            self._supplier = reply.offer[1]
            self._port.call_later(0, self._on_timer)
        else:
            if self._failure_count or request.supplier is None:
                self._retry_time = now + self._compute_backoff_seconds(RETRY_HOP_COUNT)
            self._supplier, self._failure_count = None, self._failure_count + 1
            if request.supplier is None and reply.is_complete:
                self._on_result(False)
            else:
                self._port.call_later(0, self._on_timer)
