"""Restores the versions that a witness lacks, from any node that holds them.

Any boot may have brought a blank or an old disk, and such a device cannot know what it witnessed.
Its peers do: each proposal lists the witnesses that lack something (protocol.witness_digests). A
listed device makes a pass over its history. It is listed again until it has all, also if a holder
returns much later.

A boot counts as restoring until a comparison or the witness filter rules it out, or a pass has
missed no holder. Holders that are absent say nothing. So for a blank device, these count only if
the nodes that took part account for every round of every chain (protocol.round_coverage).
"""

from collections.abc import Callable
from typing import Protocol

from msgspec.structs import replace
from pyroaring import FrozenBitMap

from meshfl.archive.holder_routes import HolderRoutes
from meshfl.archive.missed_announcements import recover_announcement
from meshfl.archive.reports import OwnVersions
from meshfl.archive.restore_pass import RestorePass
from meshfl.archive.search import (
    MAX_TIMEOUT_SECONDS,
    RETRY_HOP_COUNT,
    TIMEOUT_HOP_COUNT,
    ArchiveSearch,
)
from meshfl.archive.version_lookup import VersionLookup
from meshfl.archive.wire.messages import (
    ArchiveMessage,
    FilterReply,
    FilterRequest,
    HolderRoute,
    PolledDevice,
    RestoreReply,
    RestoreRequest,
    SearchRequest,
    VersionQuery,
)
from meshfl.archive.wire.reports import ArchiveReport
from meshfl.archive.wire.round_coverage import (
    find_missing_rounds,
    has_all_heads,
    select_reported_rounds,
)
from meshfl.archive.wire.witness_digests import (
    LackingWitnesses,
    build_total,
    compute_ring_offset,
    find_lacking_witnesses,
    hash_witness,
    is_auditor,
)
from meshfl.archive.wire.witness_filter import (
    ALL_OLDER_WITNESSES,
    HALF_BIT_COUNT,
    build_filter,
    compute_first_recent_version,
    encode_filter,
    estimate_false_positive_rate,
    may_contain,
)
from meshfl.archive.witness_succession import WitnessSuccession
from meshfl.protocol.durable import DurableState
from meshfl.protocol.effects import Port
from meshfl.protocol.locations import SAFE_NODE_COUNT, count_locations
from meshfl.protocol.records import Epoch, decode_indexes, encode_indexes
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE
from meshfl.protocol.workload import Platform

# A match in the witness filter starts a pass only while at most this many devices of the roster
# are expected to match by chance. Otherwise the device waits for a comparison.
MAX_FALSE_POSITIVE_COUNT = 32
_NO_DEVICES = FrozenBitMap()


class RestoredReplica(Protocol):
    head: Epoch
    durable: DurableState
    is_confirmed: bool
    is_durable: bool
    first_unrestored_version: int | None

    def persist_state(self) -> None:
        """Write `first_unrestored_version` for the next boot."""


class TreeMember(Protocol):
    # 0 unless the tree has a quorum.
    term: int

    def draw_nonce(self) -> int: ...


class Restorer:
    """Decides when one boot of a device makes a pass, and answers the searches of others."""

    __slots__ = (
        "_covered_revocations",
        "_device_id",
        "_filter",
        "_filter_requests",
        "_has_progress",
        "_has_reported",
        "_has_revoked_voters",
        "_has_timer",
        "_has_uncovered_revocation",
        "_has_unreachable_rounds",
        "_is_comparison_outdated",
        "_is_filter_pending",
        "_is_head_unreported",
        "_is_pass_conclusive",
        "_is_pass_due",
        "_member",
        "_needs_all_rounds",
        "_omission_epoch",
        "_pass",
        "_platform",
        "_port",
        "_replica",
        "_report_epoch",
        "_request_count",
        "_request_round",
        "_succession",
        "_suppliers",
        "_tree",
        "_unsupplied_count",
        "routes",
        "search",
    )

    def __init__(
        self,
        port: Port,
        platform: Platform,
        tree: TreeView,
        member: TreeMember,
        replica: RestoredReplica,
        device_id: str,
        request_round: Callable[[int], None],
    ) -> None:
        self._port = port
        self._platform = platform
        self._tree = tree
        self._member = member
        self._replica = replica
        self._device_id = device_id
        self._request_round = request_round
        self.routes = HolderRoutes(port, platform, tree)
        self.search = ArchiveSearch(port, tree, self.routes, self)
        # Set once the device has been its node's custodian.
        self._succession: WitnessSuccession | None = None
        # The device has answered a collect wave since its boot and since its last pass.
        self._has_reported = False
        # The head of the newest collect wave that it answered.
        self._report_epoch = -1
        # The head of the newest comparison that saw all rounds and did not list the device.
        self._omission_epoch = -1
        # The next witness filter decides whether a pass is due.
        self._is_filter_pending = True
        self._pass: RestorePass | None = None
        self._is_pass_due = self._is_pass_conclusive = False
        # A pass of this boot has set `first_unrestored_version`. The value from the disk is no
        # lower bound: since a backup, the device may have become a successor for older versions.
        self._has_progress = False
        # While the device is a successor that lacks its copies: the WitnessPoll.targets.
        self._suppliers: bytes | None = None
        # The disk is known to lack versions, and the device cannot tell which.
        self._needs_all_rounds = replica.first_unrestored_version == 0 or replica.durable.is_empty
        # As of the newest comparison, which a new holder or a revocation can outdate.
        self._has_unreachable_rounds = self._is_comparison_outdated = False
        self._has_uncovered_revocation = False
        # At the root: a revoked device took part in the newest comparison, and the revoked
        # devices at the newest one that accounted for all rounds without any of them.
        self._has_revoked_voters, self._covered_revocations = False, _NO_DEVICES
        # At the root: the newest comparison lacked a head, which may merely be uncertified.
        self._is_head_unreported = False
        # The requests for a comparison since the device last needed none.
        self._request_count, self._has_timer = 0, False
        # The comparisons that listed the device without a peer that can supply it.
        self._unsupplied_count = 0
        # The newest witness filter, and the head of the collect wave that gathered it.
        self._filter: tuple[bytes, int] = b"", -1
        # By device index, the `min_head_epoch` of each unanswered request, also this device's own.
        self._filter_requests: dict[int, int] | None = None

    def is_restoring(self) -> bool:
        return self._may_lack_versions() or self._may_miss_last_copy()

    def _may_miss_last_copy(self) -> bool:
        """Return whether a revocation may have left a version only on a node that is cut off.

        That node has not received the revocation and stays ready, so the proposer is unready for
        it. So is each custodian until an epoch has committed the revocation, or without a proposer.
        """
        revoked, head = self._port.get_revoked_devices(), self._replica.head
        if revoked == self._covered_revocations or not head.record.clusters:
            return False
        if self._tree.is_root and self._has_quorum():
            is_uncovered = self._has_uncovered_revocation or self._has_unreachable_rounds
        elif self._platform.archive.is_custodian(self._device_id):
            is_uncovered = self._has_uncovered_revocation and not self._has_quorum()
        else:
            return False
        return is_uncovered or head.roster.intersect(revoked)

    def _may_lack_versions(self) -> bool:
        has_fetched = self._pass is not None and self._pass.model_bytes > 0
        return has_fetched or self._replica.first_unrestored_version is not None

    def draw_nonce(self) -> int:
        return self._member.draw_nonce()

    def create_lookup(self) -> VersionLookup:
        return VersionLookup(self._port, self.search, self._platform.hop_seconds)

    def build_report(self, head_epoch: int) -> OwnVersions:
        """Return the device's own witness filter, digests and coverage for a collect wave."""
        self._has_reported, self._is_comparison_outdated = True, False
        self._report_epoch = head_epoch
        archive, device_id, head = self._platform.archive, self._device_id, self._replica.head
        witness_filter, digests = 0, []
        if archive.is_witness(device_id):
            digests = archive.build_digests(device_id, head_epoch)
        if archive.claim_custody(device_id, head_epoch) or digests:
            witness_filter = archive.build_witness_filter(device_id, head_epoch)
        is_root = self._tree.parent == NO_DEVICE
        coverage = select_reported_rounds(
            archive.build_coverage(device_id), head, includes_held=is_root or bool(witness_filter)
        )
        # No digest covers a copy, so a custodian that accounts for one must name its witnesses.
        has_copies = coverage is not None and archive.has_copies(device_id)
        if is_root or has_copies or is_auditor(self._port.index, head_epoch, len(head.roster)):
            for witness_id, version_count in archive.count_expected_versions().items():
                digests.append(build_total(witness_id, version_count, is_offer=True))
                # The root's filter must not rule out a blank witness.
                witness_filter |= build_filter(witness_id) << HALF_BIT_COUNT if is_root else 0
        return witness_filter, tuple(digests), coverage

    def compare_reports(
        self,
        report: ArchiveReport,
        voter_locations: tuple[int, ...],
        *,
        has_all_voters: bool,
        has_revoked_voters: bool,
    ) -> tuple[bytes, LackingWitnesses]:
        """At the root, return the witness filter and the comparison of a collect wave."""
        head, has_field_links = self._replica.head, self._port.has_field_links
        witness_filter = report.witness_filter or b""
        lacking = find_lacking_witnesses(report.witness_digests, head.number, has_field_links)
        locations = (self._platform.location, *voter_locations, *report.other_locations)
        lacking = replace(
            lacking,
            fleet_counts=count_locations(locations),
            voter_counts=count_locations(voter_locations or locations[:1]),
        )
        missing_rounds = find_missing_rounds(report.coverage, head)
        self._is_head_unreported = not (has_all_voters or has_all_heads(report.coverage, head))
        if has_all_voters:
            lacking = replace(lacking, lost_rounds=missing_rounds)
        elif missing_rounds or self._is_head_unreported:
            lacking = replace(lacking, has_unreachable_rounds=True)
            witness_filter = encode_filter(int.from_bytes(witness_filter) | ALL_OLDER_WITNESSES)
        self._has_revoked_voters = has_revoked_voters
        revoked = self._port.get_revoked_devices()
        if has_revoked_voters or self._is_head_unreported:
            self._schedule_request()
        elif not lacking.has_unreachable_rounds:
            self._covered_revocations = FrozenBitMap(revoked)
        if revoked != self._covered_revocations:
            lacking = replace(lacking, has_uncovered_revocation=True)
        if has_all_voters or has_field_links:
            self.routes.finish_settling()
        self.handle_filter(witness_filter, head.number)
        return witness_filter, lacking

    def handle_proposal(
        self, lacking: LackingWitnesses, witness_filter: bytes | None, head_epoch: int
    ) -> None:
        self._has_unreachable_rounds = lacking.has_unreachable_rounds
        self._has_uncovered_revocation = lacking.has_uncovered_revocation
        archive = self._platform.archive
        if archive.is_custodian(self._device_id):
            archive.set_fleet_counts(lacking.fleet_counts, lacking.voter_counts)
            if archive.has_fleet_grown():
                self._get_succession().check_revocations()
            if self.routes.is_holder:
                archive.add_lost_rounds(lacking.lost_rounds or {})
                self._get_succession().handle_comparison(lacking, head_epoch)
            head, persist_state = self._replica.head, self._replica.persist_state
            if self._report_epoch == head_epoch == head.number:
                recover_announcement(archive, self.search, head, lacking, persist_state)
        if self._may_lack_versions() or (lacking.holder_counts and self._has_reported):
            own_hash = hash_witness(self._device_id)
            is_covered = compute_ring_offset(own_hash, head_epoch) < lacking.interval_length
            if own_hash in lacking.holder_counts:
                self._handle_listing(lacking.holder_counts[own_hash])
            elif is_covered and self._has_reported:
                self._handle_omission(head_epoch)
        if witness_filter is not None:
            self.handle_filter(witness_filter, head_epoch)

    def _handle_omission(self, head_epoch: int) -> None:
        """No witness has anything to supply. Only the filter shows whether a custodian may have."""
        if not self._needs_all_rounds and self._suppliers is None:
            self._finish_restoration()
        elif not self._has_unreachable_rounds and self._pass is None:
            self._omission_epoch, self._is_filter_pending = head_epoch, True

    def _handle_listing(self, holder_count: int) -> None:
        is_unrestored = self._replica.first_unrestored_version is not None
        self._needs_all_rounds |= is_unrestored and self._has_reported and not holder_count
        if holder_count:
            self._is_pass_due = True
            if not is_unrestored:
                self._restart_restoration()
        else:
            # The versions may be lost, so the passes back off, and leave a restored device ready.
            self._unsupplied_count += 1
            may_finish = is_unrestored and not self._has_unreachable_rounds
            self._is_pass_due |= may_finish or self._unsupplied_count.bit_count() == 1
            if is_unrestored and (self._pass is None or self._pass.first_version):
                self._restart_restoration()
        self._is_filter_pending = False
        self._continue_restoration()

    def handle_message(self, source: int, message: ArchiveMessage) -> None:
        if isinstance(message, RestoreReply):
            self.search.handle_reply(source, message)
        elif isinstance(message, HolderRoute):
            if self.routes.handle_route(source, message):
                self._invalidate_comparison()
                if self._platform.archive.fleet_counts[0] < SAFE_NODE_COUNT:
                    # After a healed cut, the other nodes are ready before the next comparison.
                    self._get_succession().probe_locations()
        elif isinstance(message, FilterRequest):
            self._handle_filter_request(source, message)
        elif isinstance(message, FilterReply):
            self.handle_filter(message.witness_filter, message.head_epoch)
        else:
            self.search.handle_request(source, message)

    def answer_request(self, request: SearchRequest) -> RestoreReply:
        archive, device_id, port = self._platform.archive, self._device_id, self._port
        if isinstance(request, VersionQuery):
            return archive.query_versions(device_id, request)
        if isinstance(request, RestoreRequest):
            coverage = archive.build_coverage(device_id)
            return replace(archive.read_versions(device_id, request), coverage=coverage)
        if self._tree.is_root and self._may_miss_last_copy():
            # A returning holder polls for the revocation. It may never have left the routes.
            self._invalidate_comparison()
        if device_id in request.successor_ids:
            self._restart_restoration()
            self._is_pass_due, self._is_filter_pending, self._has_reported = True, False, False
            known = request.targets if self._suppliers is None else self._suppliers
            union = encode_indexes(decode_indexes(known) | decode_indexes(request.targets))
            self._suppliers = known and request.targets and union
            self._replica.persist_state()
        device = PolledDevice(
            device_id,
            port.index,
            self._platform.location,
            self.routes.is_holder,
            self._may_lack_versions(),
        )
        return RestoreReply(
            request.nonce, (), devices=() if port.is_storage_failing() else (device,)
        )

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
        if (
            first_version is None
            or not self._is_filter_pending
            or head_epoch < self._omission_epoch
        ):
            return
        bits = int.from_bytes(witness_filter)
        is_recent = first_version >= compute_first_recent_version(head_epoch)
        is_recent &= not self._needs_all_rounds
        if not may_contain(bits, self._device_id, recent_only=is_recent):
            self._finish_restoration()
        elif self._replica.is_confirmed:
            rate = estimate_false_positive_rate(bits, recent_only=is_recent)
            is_selective = rate * len(self._replica.head.roster) <= MAX_FALSE_POSITIVE_COUNT
            is_omitted = self._omission_epoch >= 0 and not self._has_unreachable_rounds
            is_witness = self._platform.archive.is_witness(self._device_id)
            self._is_pass_due = is_selective or (is_omitted and is_witness)
            self._is_filter_pending = False
            if is_omitted and not self._is_pass_due:
                self._finish_restoration()
            self._continue_restoration()

    def claim_custody(self) -> bool:
        """Return whether the device is the custodian. The host asks after a stop or revocation."""
        is_custodian = self._platform.archive.claim_custody(
            self._device_id, self._replica.head.number
        )
        if is_custodian:
            self._port.call_later(0, self.handle_durable)
        return is_custodian

    def handle_durable(self) -> None:
        """Call after each write, which may have changed the archive."""
        archive, routes = self._platform.archive, self.routes
        if archive.is_holder(self._device_id) != routes.is_holder:
            routes.is_holder = not routes.is_holder
            routes.update_routes()
        may_poll = self._replica.is_confirmed or not routes.is_holder
        if (
            archive.is_custodian(self._device_id)
            and may_poll
            and self._get_succession().check_revocations()
        ):
            self._invalidate_comparison()
        if self._pass or self._is_pass_due or self._replica.first_unrestored_version is not None:
            self._continue_restoration()

    def _get_succession(self) -> WitnessSuccession:
        if self._succession is None:
            self._succession = WitnessSuccession(
                self._port,
                self._platform,
                self.search,
                self._has_quorum,
                self._replica.persist_state,
            )
        return self._succession

    def _has_quorum(self) -> bool:
        return self._member.term > 0 and (self._tree.is_root or self._tree.parent != NO_DEVICE)

    def _continue_restoration(self) -> None:
        replica = self._replica
        if not (replica.is_confirmed and replica.is_durable):
            return
        if self._pass is not None:
            if self._pass.handle_durable():
                self._pass, self._is_pass_due, self._has_reported = None, False, False
        elif self._is_pass_due:
            self._is_pass_conclusive = True
            self._pass = RestorePass(
                self._port,
                self._platform,
                self.search,
                self._device_id,
                (replica.first_unrestored_version or 0) if self._has_progress else 0,
                self._persist_progress,
            )
        elif self._is_filter_pending:
            min_head_epoch = max(replica.head.number - 1, self._omission_epoch)
            if self._filter[1] >= min_head_epoch:
                self.handle_filter(*self._filter)
            else:
                self._handle_filter_request(self._port.index, FilterRequest(min_head_epoch))
        if self._pass is not None:
            self._pass.is_exhaustive |= self._needs_all_rounds or self._suppliers is not None
            self._pass.targets = b"" if self._needs_all_rounds else self._suppliers or b""
        self._schedule_request()

    def _invalidate_comparison(self) -> None:
        """A holder joined, or an absent voter was revoked. Blank devices may wait for either."""
        self._is_comparison_outdated = self._has_unreachable_rounds
        self._schedule_request()

    def _needs_round(self) -> bool:
        if (self._has_revoked_voters or self._is_head_unreported) and self._tree.is_root:
            return True
        if self._has_unreachable_rounds and self._is_comparison_outdated:
            return True
        if not self._replica.is_confirmed:
            # See meshfl.host.early_rounds.
            return False
        is_blocked = self._needs_all_rounds and self._has_unreachable_rounds
        return self._may_lack_versions() and self._pass is None and not is_blocked

    def _schedule_request(self) -> None:
        """Ask for a round, with a backoff. A root ignores a request that crosses a running one."""
        if self._has_timer or not self._needs_round():
            return
        hop_count = TIMEOUT_HOP_COUNT if self._is_filter_pending else RETRY_HOP_COUNT
        delay_seconds = (hop_count << self._request_count) * self._platform.hop_seconds
        self._request_count += delay_seconds < MAX_TIMEOUT_SECONDS
        self._has_timer = True
        self._port.call_later(delay_seconds, self._repeat_request)

    def _repeat_request(self) -> None:
        self._has_timer = False
        if self._needs_round():
            self._request_round(self._replica.head.number)
            self._schedule_request()
        elif self._pass is None:
            self._request_count = 0

    def _restart_restoration(self) -> None:
        if self._pass is not None:
            self._pass.cancel_requests()
        self._pass, self._replica.first_unrestored_version = None, 0

    def _finish_restoration(self) -> None:
        self._is_filter_pending = self._is_pass_due = False
        self._needs_all_rounds, self._suppliers = False, None
        self._replica.first_unrestored_version = None

    def _persist_progress(self, next_version: int | None, reply: RestoreReply) -> None:
        """A pass that missed a holder makes no progress, so the next one repeats its range."""
        replica = self._replica
        if find_missing_rounds(reply.coverage, replica.head):
            self._is_pass_conclusive &= reply.has_settled_root and not self._needs_all_rounds
        self._is_pass_conclusive &= not reply.missed
        if self._is_pass_conclusive and replica.first_unrestored_version is not None:
            replica.first_unrestored_version, self._has_progress = next_version, True
            if next_version is None:
                self._finish_restoration()
        replica.persist_state()
