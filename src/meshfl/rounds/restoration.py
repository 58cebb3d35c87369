"""Restores the versions that a witness lacks, from any node that holds them.

Any boot may have brought a blank or an old disk, and such a device cannot know what it witnessed.
Its peers do: each proposal lists the witnesses that lack something (protocol.witness_digests). A
listed device makes a pass over its history, oldest first, in which it says what it holds and gets
the rest. It is listed again until it has all, also if a holder returns much later.

Most nodes of several devices hold a copy of each version. So that they do not all send it, a pass
scans the history for what witnesses supply, and only then, if needed, for the remaining copies.

A boot counts as restoring until a comparison or the witness filter rules it out, or a pass has
reached all holders that the comparison found. After a comparison has listed a blank witness, only
another comparison ends its restoration.
"""

import sys
from collections.abc import Callable
from enum import Enum, auto
from functools import partial
from typing import Protocol

from meshfl.protocol.archive_messages import (
    MAX_RESTORE_COUNT,
    MAX_VERSION,
    ArchiveMessage,
    FilterReply,
    FilterRequest,
    RestoreReply,
    RestoreRequest,
)
from meshfl.protocol.effects import Port
from meshfl.protocol.mesh_messages import RoundRequest
from meshfl.protocol.records import Epoch, compute_hash
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE
from meshfl.protocol.witness_digests import (
    LackingWitnesses,
    PairDigest,
    build_total,
    compute_ring_offset,
    hash_witness,
    is_auditor,
)
from meshfl.protocol.witness_filter import (
    HALF_BIT_COUNT,
    build_filter,
    compute_first_recent_version,
    estimate_false_positive_rate,
    may_contain,
)
from meshfl.protocol.workload import Platform
from meshfl.rounds.archive_search import ArchiveSearch

# On field links, a device fetches this much per round interval. Its relays then stay within 5
# times the 10 kB that a mean device sends in a round.
FIELD_BUDGET_BYTES = 24_000
# A request that finds nothing to fetch is charged this much, which is about its largest size.
EMPTY_REQUEST_BYTES = 1000
# On stream links, this only limits the size of a reply.
STREAM_BUDGET_BYTES = 1 << 20
# The models' size is unknown at the first request.
FIRST_REQUEST_COUNT = 2
# A request is repeated after the time for this many hops, which covers the way to the root of
# 400,000 devices and back. The timeout then doubles, up to the limit.
TIMEOUT_HOP_COUNT = 1000
MAX_TIMEOUT_SECONDS = 3600.0
# A match in the witness filter starts a pass only while at most this many devices of the roster
# are expected to match by chance. Otherwise the device waits for a comparison.
MAX_FALSE_POSITIVE_COUNT = 32
# A blank witness whose total is too low counts as restoring for this many comparisons in which no
# peer offers anything. The versions may be lost, so afterwards it only retries at this interval.
MAX_UNSUPPLIED_COUNT = 16
# No pass reaches this many holders, so only a comparison ends the restoration.
_UNKNOWN_HOLDER_COUNT = sys.maxsize


class RestoredReplica(Protocol):
    head: Epoch
    is_confirmed: bool
    is_durable: bool
    first_unrestored_version: int | None

    def set_unrestored_version(self, version_number: int | None) -> None:
        """Set `first_unrestored_version`, and write it for the next boot."""


class Restorer:
    """Decides when one boot of a device makes a pass."""

    __slots__ = (
        "_draw_nonce",
        "_filter",
        "_filter_requests",
        "_has_requested_round",
        "_holder_count",
        "_is_blank",
        "_is_pass_due",
        "_pass",
        "_platform",
        "_port",
        "_replica",
        "_tree",
        "_unsupplied_count",
        "has_reported",
        "search",
    )

    def __init__(
        self,
        port: Port,
        platform: Platform,
        tree: TreeView,
        replica: RestoredReplica,
        device_id: str,
        draw_nonce: Callable[[], int],
    ) -> None:
        self._port = port
        self._platform = platform
        self._tree = tree
        self._replica = replica
        self._draw_nonce = draw_nonce
        self.search = ArchiveSearch(port, tree, platform.archive, device_id)
        # The device has answered a collect wave since its boot and since its last pass.
        self.has_reported = False
        # The holders that a due or running pass must reach. None until anything is known.
        self._holder_count: int | None = None
        self._is_pass_due = self._has_requested_round = False
        self._pass: _RestorePass | None = None
        # The boot began without any of the history, and no wait for its holders has ended.
        self._is_blank = replica.first_unrestored_version == 0
        # The comparisons that listed the device without a peer that can supply it.
        self._unsupplied_count = 0
        # The newest witness filter, and the head of the collect wave that gathered it.
        self._filter: tuple[bytes, int] = b"", -1
        # By device index, the `min_head_epoch` of each unanswered request, also this device's own.
        self._filter_requests: dict[int, int] | None = None

    def is_restoring(self) -> bool:
        return self._replica.first_unrestored_version is not None or self._pass is not None

    def build_report(self, head_epoch: int) -> tuple[int, tuple[PairDigest, ...]]:
        """Return the device's own witness filter and digests for a collect wave."""
        self.has_reported, self.search.head_epoch = True, head_epoch
        archive, device_id = self._platform.archive, self.search.device_id
        witness_filter, digests = 0, []
        if archive.is_witness(device_id):
            digests = archive.build_digests(device_id, head_epoch)
        if archive.claim_custody(device_id, head_epoch) or digests:
            witness_filter = archive.build_witness_filter(device_id, head_epoch)
        is_root = self._tree.parent == NO_DEVICE
        if is_root or is_auditor(self._port.index, head_epoch, len(self._replica.head.roster)):
            for witness_id, version_count in archive.count_expected_versions().items():
                digests.append(build_total(witness_id, version_count, is_offer=True))
                # The root's filter routes nothing. It must not rule out a blank witness.
                witness_filter |= build_filter(witness_id) << HALF_BIT_COUNT if is_root else 0
        return witness_filter, tuple(digests)

    def handle_proposal(
        self, lacking: LackingWitnesses, witness_filter: bytes | None, head_epoch: int
    ) -> None:
        is_restoring = self.is_restoring()
        if is_restoring or (lacking.holder_counts and self.has_reported):
            own_hash = hash_witness(self.search.device_id)
            is_covered = compute_ring_offset(own_hash, head_epoch) < lacking.interval_length
            if own_hash in lacking.holder_counts:
                self._handle_listing(lacking.holder_counts[own_hash])
            elif is_covered and self.has_reported:
                self._is_blank &= not self._unsupplied_count
                self._cancel_restoration()
        if witness_filter is not None:
            self.handle_filter(witness_filter, head_epoch)

    def _handle_listing(self, holder_count: int) -> None:
        cycle, position = divmod(self._unsupplied_count, MAX_UNSUPPLIED_COUNT)
        self._unsupplied_count += not holder_count
        if not (holder_count and self.is_restoring()):
            self._replica.first_unrestored_version = 0
        if self._is_blank and not cycle:
            # The peers of its newer versions cannot show that it has the older ones.
            holder_count = _UNKNOWN_HOLDER_COUNT
        elif position and not holder_count:
            self._cancel_restoration()
            return
        self._holder_count, self._is_pass_due = holder_count, True
        self.continue_restoration()

    def handle_message(self, source: int, message: ArchiveMessage) -> None:
        if isinstance(message, RestoreReply):
            self.search.handle_reply(source, message)
        elif isinstance(message, FilterRequest):
            self._handle_filter_request(source, message)
        elif isinstance(message, FilterReply):
            self.handle_filter(message.witness_filter, message.head_epoch)
        else:
            self.search.handle_request(source, message)

    def _handle_filter_request(self, requester: int, request: FilterRequest) -> None:
        """A relay sends its parent at most one request per epoch."""
        if self._filter[1] >= request.min_head_epoch:
            self._port.send(requester, FilterReply(*self._filter))
            return
        requests = self._filter_requests = self._filter_requests or {}
        if request.min_head_epoch > max(requests.values(), default=-1):
            self._port.send(self._tree.parent, request)
        requests[requester] = request.min_head_epoch

    def handle_filter(self, witness_filter: bytes, head_epoch: int) -> None:
        if head_epoch < self._filter[1]:
            return
        self._filter = witness_filter, head_epoch
        if requests := self._filter_requests:
            answered = [index for index, epoch in requests.items() if epoch <= head_epoch]
            self._port.multicast(answered, FilterReply(*self._filter))
            self._filter_requests = {i: e for i, e in requests.items() if e > head_epoch}
            if self._port.index in self._filter_requests:
                return
        first_version = self._replica.first_unrestored_version
        if first_version is None or self._holder_count is not None:
            return
        bits = int.from_bytes(witness_filter)
        is_recent = first_version >= compute_first_recent_version(head_epoch)
        if not may_contain(bits, self.search.device_id, recent_only=is_recent):
            self._cancel_restoration()
        elif self._replica.is_confirmed:
            rate = estimate_false_positive_rate(bits, recent_only=is_recent)
            is_selective = rate * len(self._replica.head.roster) <= MAX_FALSE_POSITIVE_COUNT
            self._holder_count, self._is_pass_due = int(is_selective), is_selective
            self.continue_restoration()

    def continue_restoration(self) -> None:
        """Call after each write while `is_restoring`."""
        replica = self._replica
        if not (replica.is_confirmed and replica.is_durable):
            return
        if self._pass is not None:
            if self._pass.handle_durable():
                self._has_requested_round &= not self._pass.model_bytes
                self._pass, self._holder_count, self.has_reported = None, 0, False
                self._is_pass_due = False
                self._request_comparison()
        elif self._is_pass_due:
            self._pass = _RestorePass(
                self._port,
                self._platform,
                self.search,
                replica.first_unrestored_version or 0,
                self._draw_nonce,
                self._persist_progress,
            )
        elif self._holder_count is None and self._filter[1] >= replica.head.number - 1:
            self.handle_filter(*self._filter)
        elif self._holder_count is None:
            self._handle_filter_request(self._port.index, FilterRequest(replica.head.number - 1))

    def _request_comparison(self) -> None:
        """Start a round early if a witness is still restoring after its first or a non-empty pass.

        Restarted relays have no routes to the holders until the next collect wave.
        """
        is_witness = self._platform.archive.is_witness(self.search.device_id)
        if is_witness and self.is_restoring() and not self._has_requested_round:
            self._has_requested_round = True
            if self._tree.parent >= 0:
                self._port.send(self._tree.parent, RoundRequest(self._replica.head.number))

    def _cancel_restoration(self) -> None:
        self._holder_count, self._is_pass_due = 0, False
        if self._pass is None:
            self._replica.first_unrestored_version = None

    def _persist_progress(self, next_version: int | None, holder_count: int) -> None:
        """A pass that missed a holder makes no progress, so the next one repeats its range."""
        if holder_count < (self._holder_count or 0):
            next_version = self._replica.first_unrestored_version
        self._replica.set_unrestored_version(next_version)


class _PassState(Enum):
    FETCHING = auto()
    # The device waits for the write of a reply, after which it fetches again or has finished.
    STORING = auto()
    STORING_LAST = auto()


class _RestorePass:
    """Fetches the versions that a device lacks, from `first_version` on."""

    def __init__(
        self,
        port: Port,
        platform: Platform,
        search: ArchiveSearch,
        first_version: int,
        draw_nonce: Callable[[], int],
        persist_progress: Callable[[int | None, int], None],
    ) -> None:
        """`persist_progress` starts a write.

        It receives the version at which to continue, or None at the end, and the fewest holders
        that any request has reached.
        """
        self._port = port
        self._platform = platform
        self._search = search
        self._draw_nonce = draw_nonce
        self._persist_progress = persist_progress
        self._state = _PassState.FETCHING
        self._after_key = (first_version, "")
        self._includes_copies = False
        # The start of the first request for which a custodian withheld a copy.
        self._first_copy_version: int | None = None
        self._holder_counts: set[int] = set()
        # The size of the newest fetched model; 0 if none was fetched.
        self.model_bytes = 0
        self._credit_bytes = FIELD_BUDGET_BYTES
        self._schedule_request(0.0)

    def handle_durable(self) -> bool:
        """Continue, as the device has no outstanding write. Return True at the end."""
        if self._state is _PassState.STORING:
            self._state, pause_seconds = _PassState.FETCHING, 0.0
            while self._credit_bytes <= 0:
                self._credit_bytes += FIELD_BUDGET_BYTES
                pause_seconds += self._platform.settings.round_interval_seconds
            self._schedule_request(pause_seconds)
        return self._state is _PassState.STORING_LAST

    def _schedule_request(self, delay_seconds: float) -> None:
        timeout_seconds = TIMEOUT_HOP_COUNT * self._platform.hop_seconds
        self._port.call_later(delay_seconds, partial(self._send_request, timeout_seconds))

    def _send_request(self, timeout_seconds: float) -> None:
        if self.model_bytes:
            budget_bytes = self._credit_bytes if self._port.has_field_links else STREAM_BUDGET_BYTES
            max_count = max(1, min(budget_bytes // self.model_bytes, MAX_RESTORE_COUNT))
        else:
            max_count = FIRST_REQUEST_COUNT
        request = self._platform.archive.describe_held_versions(
            RestoreRequest(
                self._draw_nonce(),
                self._search.device_id,
                self._after_key,
                MAX_VERSION,
                max_count,
                includes_copies=self._includes_copies,
            )
        )

        def repeat_request() -> None:
            if self._is_outstanding(request):
                self._send_request(min(2 * timeout_seconds, MAX_TIMEOUT_SECONDS))

        self._port.call_later(timeout_seconds, repeat_request)
        self._search.start_search(self._port.index, request, partial(self._handle_reply, request))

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
        self._holder_counts.add(reply.holder_count)
        self._platform.archive.add_versions(reply.versions)
        self._persist_progress(None if is_last else next_version, min(self._holder_counts))
