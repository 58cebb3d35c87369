"""Names successors for the witnesses that were revoked, or have been absent for long.

It also does so for all versions when the connected fleet gains a second or third node or failure
domain, since the versions from before then span fewer.

A node's custodian polls the witnesses of the node's versions. Where those that answer span too few
failure domains or nodes, it adds devices to the versions' lists, and tells them to fetch their
copies. Custodians rank the candidates alike, so they mostly name the same. Lists only grow, and a
witness that was wrongly taken for dead costs only a further copy.

Lists hold identifiers and revocations indexes. A node learns a witness's index from a certification
or a poll, and until then any revocation may concern it. After such a revocation, the node is
unready until each of that witness's versions is known to be on two other witnesses' disks.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial

from pyroaring import FrozenBitMap

from meshfl.archive.search import (
    MAX_TIMEOUT_SECONDS,
    RETRY_HOP_COUNT,
    TIMEOUT_HOP_COUNT,
    ArchiveSearch,
)
from meshfl.archive.wire.messages import RestoreReply, WitnessGroup, WitnessPoll
from meshfl.archive.wire.witness_digests import LackingWitnesses, compute_ring_offset, hash_witness
from meshfl.archive.witnesses import select_successors
from meshfl.protocol.effects import Port
from meshfl.protocol.locations import SAFE_NODE_COUNT, count_locations
from meshfl.protocol.records import WITNESS_COUNT, encode_indexes
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.protocol.wire import NO_DEVICE
from meshfl.protocol.workload import Platform

# A witness is polled once this many comparisons in a row have listed it, and at each doubling.
# That is 4 hours at the default round interval. With fewer, a repair would cause more copies.
ABSENT_COMPARISON_COUNT = 16
# This many replies that may have missed a holder are ignored, since the tree may be under repair.
MAX_INCOMPLETE_COUNT = 5


class WitnessSuccession:
    def __init__(
        self,
        port: Port,
        platform: Platform,
        search: ArchiveSearch,
        has_quorum: Callable[[], bool],
        persist_state: Callable[[], None],
    ) -> None:
        self._port = port
        self._archive = platform.archive
        self._hop_seconds = platform.hop_seconds
        self._search = search
        self._has_quorum = has_quorum
        self._persist_state = persist_state
        # By the hash of a witness, the comparisons in a row that have listed it.
        self._listed_counts: Counter[int] = Counter()
        # The witnesses whose versions the running polls examine.
        self._suspect_ids: set[str] = set()
        # The witnesses that may be revoked, as of the start of those polls or their newest reply.
        self._revoked_ids: set[str] = set()
        # That reply found enough copies without them.
        self._is_safe = False
        # The revoked devices that the running polls account for; None if none runs.
        self._polled_devices: FrozenBitMap | None = None
        self._location_revision = 0
        # A poll found fewer locations than the fleet has, so the next one visits all devices.
        self._needs_broadcast = False
        # The successors that have not yet answered a poll that names them.
        self._successor_ids: set[str] = set()
        # Each step invalidates the timers and replies of the earlier ones.
        self._step_number = self._attempt_count = 0
        self._needs_quorum = False

    def check_revocations(self) -> bool:
        """Account for a new revocation or a grown fleet, and return whether there is one."""
        revoked = self._port.get_revoked_devices()
        if is_new := self._archive.needs_witness_poll(revoked) and self._is_poll_outdated():
            self._update_polls()
        return is_new

    def probe_locations(self) -> None:
        """Ask the holders whether the fleet has grown since the newest comparison."""

        def handle_reply(reply: RestoreReply) -> None:
            counts = count_locations(device.location for device in reply.devices)
            if counts > self._archive.fleet_counts:
                self._archive.set_fleet_counts(counts)
                self.check_revocations()

        self._search.start_search(WitnessPoll(0, (), (), 0), handle_reply)

    def _is_poll_outdated(self) -> bool:
        return (
            self._polled_devices is None
            or self._polled_devices != self._port.get_revoked_devices()
            or self._location_revision != self._archive.location_revision
        )

    def handle_comparison(self, lacking: LackingWitnesses, head_epoch: int) -> None:
        counts = self._listed_counts
        for witness_hash in counts.keys() - lacking.holder_counts.keys():
            if compute_ring_offset(witness_hash, head_epoch) < lacking.interval_length:
                del counts[witness_hash]
        counts.update(lacking.holder_counts.keys())
        due_hashes = {
            witness_hash
            for witness_hash in lacking.holder_counts
            if (count := counts[witness_hash]) >= ABSENT_COMPARISON_COUNT and count.bit_count() == 1
        }
        if due_hashes or self._needs_quorum:
            device_ids = _list_device_ids(self._archive.list_groups())
            self._suspect_ids.update(key for key in device_ids if hash_witness(key) in due_hashes)
            self._start_polls()

    def _update_polls(self) -> None:
        """Running polls go on unless a further witness may be revoked or the locations changed.

        If each revocation restarted them, frequent ones would outdate every reply.
        """
        revoked, archive = self._port.get_revoked_devices(), self._archive
        if (
            self._polled_devices is None
            or self._location_revision != archive.location_revision
            or not self._revoked_ids.issuperset(archive.list_possibly_revoked(revoked))
        ):
            self._start_polls()
            return
        self._polled_devices = FrozenBitMap(revoked)
        if self._is_safe:
            self._record_result(is_finished=False)

    def _start_polls(self) -> None:
        revoked = self._port.get_revoked_devices()
        self._revoked_ids, self._is_safe = set(), False
        if self._archive.needs_witness_poll(revoked):
            self._revoked_ids.update(self._archive.list_possibly_revoked(revoked))
            self._suspect_ids |= self._revoked_ids
        if self._archive.has_fleet_grown():
            self._suspect_ids.update(_list_device_ids(self._archive.list_groups()))
        self._location_revision, self._needs_broadcast = self._archive.location_revision, False
        self._polled_devices = FrozenBitMap(revoked)
        self._attempt_count, self._needs_quorum = 0, False
        self._send_poll()

    def _send_poll(self) -> None:
        groups = [
            group
            for group in self._archive.list_groups()
            if not self._suspect_ids.isdisjoint(group.list_devices())
        ]
        if not groups:
            self._record_result(is_finished=True)
            return
        device_ids, known = _list_device_ids(groups), self._archive.get_witness_indexes()
        indexes = {self._port.index, *(known.get(key, NO_DEVICE) for key in device_ids)}
        # A first poll on field links visits only the witnesses' paths, if it knows them all.
        is_targeted = self._port.has_field_links and known.keys() >= set(device_ids)
        is_targeted &= not (self._attempt_count or self._needs_broadcast)
        targets = encode_indexes(indexes - {NO_DEVICE}) if is_targeted else b""
        successor_ids = tuple(sorted(self._successor_ids))
        hop_count = MAX_DEVICE_COUNT if self._needs_broadcast else WITNESS_COUNT - 1
        poll = WitnessPoll(0, device_ids, successor_ids, hop_count, targets)
        self._schedule_poll(TIMEOUT_HOP_COUNT)
        self._attempt_count += 1
        self._search.start_search(
            poll, partial(self._handle_reply, self._step_number, poll, groups)
        )

    def _handle_reply(
        self, step_number: int, poll: WitnessPoll, groups: list[WitnessGroup], reply: RestoreReply
    ) -> None:
        if step_number == self._step_number and self._is_poll_outdated():
            # A former custodian is not told of revocations, and must not record an outdated result.
            self._update_polls()
        if step_number != self._step_number:
            return
        revoked = self._port.get_revoked_devices()
        devices = {d.device_id: d for d in reply.devices if d.index not in revoked}
        self._successor_ids -= devices.keys()
        is_complete = (
            reply.is_complete and not poll.targets
        ) or self._attempt_count > MAX_INCOMPLETE_COUNT
        self._needs_quorum = not self._has_quorum()
        # Behind a cut, the nodes that answer are not all that the fleet has.
        is_whole_fleet = is_complete and not self._needs_quorum
        counts = count_locations(device.location for device in devices.values())
        node_count, has_all_locations = counts[0], counts >= self._archive.fleet_counts
        if is_whole_fleet and not (has_all_locations or self._needs_broadcast):
            self._needs_broadcast = True
            self._send_poll()
            return
        required_count = min(SAFE_NODE_COUNT, node_count) if is_whole_fleet else SAFE_NODE_COUNT
        is_safe, successors = True, {}
        for group in groups:
            running = [devices[key] for key in group.list_devices() if key in devices]
            is_safe &= len({d.location for d in running if not d.is_restoring}) >= required_count
            if device_ids := select_successors(running, devices.values()):
                successors[group] = device_ids
        is_conclusive = is_whole_fleet or (has_all_locations and node_count >= WITNESS_COUNT)
        is_finished = is_safe and not successors and is_conclusive
        if is_finished:
            self._archive.set_fleet_counts(min(counts, self._archive.fleet_counts))
        indexes = dict.fromkeys(sorted(self._suspect_ids) if is_finished else (), NO_DEVICE)
        indexes |= {device_id: device.index for device_id, device in devices.items()}
        self._archive.set_witness_indexes(indexes)
        self._revoked_ids -= devices.keys()
        self._is_safe = is_safe
        if is_safe:
            self._record_result(is_finished=is_finished)
        if self._needs_quorum:
            may_name = is_complete and not is_safe
        else:
            # On field links, a missed holder stays expected until the next round.
            may_name = is_complete or self._port.has_field_links
        if successors and may_name:
            self._name_successors(successors, indexes)
        elif is_safe and self._needs_quorum:
            # The next comparison starts the polls again.
            self._step_number += 1
        elif not is_finished:
            self._schedule_poll(RETRY_HOP_COUNT)

    def _name_successors(
        self, successors: dict[WitnessGroup, list[str]], indexes: dict[str, int]
    ) -> None:
        if not successors:
            self._archive.set_witness_indexes(indexes)
            self._attempt_count = 0
            self._send_poll()
            return
        group, device_ids = next(iter(successors.items()))
        self._successor_ids.update(device_ids)
        if not self._archive.name_successors(group, device_ids):
            del successors[group]
        self._persist_state()
        self._schedule_step(self._hop_seconds, partial(self._name_successors, successors, indexes))

    def _record_result(self, *, is_finished: bool) -> None:
        assert self._polled_devices is not None
        self._archive.record_witness_poll(self._polled_devices, is_finished=is_finished)
        if is_finished:
            self._step_number += 1
            self._polled_devices, self._needs_quorum = None, False
            self._suspect_ids, self._successor_ids = set(), set()

    def _schedule_poll(self, hop_count: int) -> None:
        """The delay grows with the square of the attempts, so it stays small beside their total."""
        delay_seconds = hop_count * self._hop_seconds * max(1, self._attempt_count) ** 2
        self._schedule_step(min(delay_seconds, MAX_TIMEOUT_SECONDS), self._send_poll)

    def _schedule_step(self, delay_seconds: float, step: Callable[[], None]) -> None:
        self._step_number = step_number = self._step_number + 1

        def run_step() -> None:
            if step_number == self._step_number:
                step()

        self._port.call_later(delay_seconds, run_step)


def _list_device_ids(groups: list[WitnessGroup]) -> tuple[str, ...]:
    return tuple(sorted({device_id for group in groups for device_id in group.list_devices()}))
