"""One pass of a witness over its history, in which it says what it holds and gets the rest.

Most nodes of several devices hold a copy of each version. So that they do not all send it, a pass
scans the history for what witnesses supply, and only then, if needed, for the remaining copies.
"""

import math
from collections.abc import Callable
from enum import Enum, auto
from functools import partial

from meshfl.archive.search import MAX_TIMEOUT_SECONDS, TIMEOUT_HOP_COUNT, ArchiveSearch
from meshfl.archive.wire.messages import (
    MAX_RESTORE_COUNT,
    MAX_VERSION,
    RestoreReply,
    RestoreRequest,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.records import compute_hash
from meshfl.protocol.workload import Platform

# On field links, a device fetches this much per round interval. Its relays then stay within 5
# times the 10 kB that a mean device sends in a round.
FIELD_BUDGET_BYTES = 24_000
# A request that finds nothing to fetch is charged this much, which is about its largest size.
EMPTY_REQUEST_BYTES = 1000
# On stream links, this only limits the size of a reply.
STREAM_BUDGET_BYTES = 1 << 20
# The models' size is unknown at the first request.
FIRST_REQUEST_COUNT = 2


class _PassState(Enum):
    FETCHING = auto()
    # The device waits for the write of a reply, after which it fetches again or has finished.
    STORING = auto()
    STORING_LAST = auto()
    # On field links, it waits for new credit.
    PAUSED = auto()
    CANCELED = auto()


class RestorePass:
    """Fetches the versions that a device lacks, from `first_version` on."""

    def __init__(
        self,
        port: Port,
        platform: Platform,
        search: ArchiveSearch,
        device_id: str,
        first_version: int,
        persist_progress: Callable[[int | None, RestoreReply], None],
    ) -> None:
        """`persist_progress` starts a write.

        It receives the version at which to continue, or None at the end, and the newest reply.
        """
        self._port = port
        self._platform = platform
        self._search = search
        self._device_id = device_id
        self.first_version = first_version
        # As in RestoreRequest.
        self.is_exhaustive, self.targets = False, b""
        self._persist_progress = persist_progress
        self._state = _PassState.PAUSED
        self._after_key = (first_version, "")
        self._includes_copies = False
        # The start of the first request for which a custodian withheld a copy.
        self._first_copy_version: int | None = None
        # The size of the newest fetched model; 0 if none was fetched.
        self.model_bytes = 0
        self._credit_bytes = FIELD_BUDGET_BYTES
        # The newest pause lasts this many round intervals, whose length the operator may change.
        self._pause_interval_count = 0
        self._pause_start = self._pause_end = 0.0
        self._schedule_request(0.0)

    def cancel_requests(self) -> None:
        self._state = _PassState.CANCELED

    def handle_durable(self) -> bool:
        """Continue, as the device has no outstanding write. Return True at the end."""
        if self._state is _PassState.STORING:
            self._state, self._pause_interval_count = _PassState.PAUSED, 0
            self._pause_start, self._pause_end = self._port.get_time(), math.inf
            while self._credit_bytes <= 0:
                self._credit_bytes += FIELD_BUDGET_BYTES
                self._pause_interval_count += 1
        if self._state is _PassState.PAUSED:
            interval_seconds = self._platform.settings.round_interval_seconds
            pause_end = self._pause_start + self._pause_interval_count * interval_seconds
            if pause_end != self._pause_end:
                self._pause_end = pause_end
                self._schedule_request(max(0.0, pause_end - self._port.get_time()))
        return self._state is _PassState.STORING_LAST

    def _schedule_request(self, delay_seconds: float) -> None:
        self._port.call_later(delay_seconds, partial(self._end_pause, self._pause_end))

    def _end_pause(self, pause_end: float) -> None:
        if self._state is _PassState.PAUSED and pause_end == self._pause_end:
            self._state = _PassState.FETCHING
            self._send_request(TIMEOUT_HOP_COUNT * self._platform.hop_seconds)

    def _send_request(self, timeout_seconds: float) -> None:
        if self.model_bytes:
            budget_bytes = self._credit_bytes if self._port.has_field_links else STREAM_BUDGET_BYTES
            max_count = max(1, min(budget_bytes // self.model_bytes, MAX_RESTORE_COUNT))
        else:
            max_count = FIRST_REQUEST_COUNT
        request = self._platform.archive.describe_held_versions(
            RestoreRequest(
                0,
                self._device_id,
                self._after_key,
                MAX_VERSION,
                max_count,
                includes_copies=self._includes_copies,
                is_exhaustive=self.is_exhaustive,
                targets=self.targets,
            )
        )

        def repeat_request() -> None:
            if self._is_outstanding(request):
                self._send_request(min(2 * timeout_seconds, MAX_TIMEOUT_SECONDS))

        self._port.call_later(timeout_seconds, repeat_request)
        self._search.start_search(request, partial(self._handle_reply, request))

    def _is_outstanding(self, request: RestoreRequest) -> bool:
        return self._state is _PassState.FETCHING and request.after_key == self._after_key

    def _handle_reply(self, request: RestoreRequest, reply: RestoreReply) -> None:
        if not self._is_outstanding(request):
            return
        for archived in reply.versions:
            if compute_hash(archived.model) != archived.version.model_hash:
                raise ValueError(f"the restored model of {archived.version} has another hash")
            self._after_key, self.model_bytes = archived.key, len(archived.model)
        if self._port.has_field_links:
            self._credit_bytes -= sum(len(v.model) for v in reply.versions) or EMPTY_REQUEST_BYTES
        if len(reply.versions) < request.max_count:
            self._after_key = request.max_version + 1, ""
        if reply.has_copies and self._first_copy_version is None and not self._includes_copies:
            self._first_copy_version = request.after_key[0]
        next_version = self._first_copy_version
        if next_version is None:
            next_version = self._after_key[0]
        elif self._after_key[0] > MAX_VERSION:
            self._after_key, self._first_copy_version = (next_version, ""), None
            self._includes_copies = True
        is_last = self._after_key[0] > MAX_VERSION
        self._state = _PassState.STORING_LAST if is_last else _PassState.STORING
        self._platform.archive.add_versions(reply.versions)
        self._persist_progress(None if is_last else next_version, reply)
