"""Rules on the order of one device's events, checked while one node's history is replayed.

Per-device state is updated a whole entry at a time, with bitmap and dictionary operations. Python
loops over devices run only to name the device of a violation.
"""

import math
from collections import defaultdict, deque
from collections.abc import Callable
from typing import Any

from pyroaring import AbstractBitMap, BitMap

from meshfl.checker.evidence import Evidence, Gap
from meshfl.checker.verdict import Findings, Promise
from meshfl.errors import InputError
from meshfl.protocol import history
from meshfl.protocol.history import Entry
from meshfl.protocol.index_sets import decode_indexes

# Rounds that run back to back can take milliseconds, so no wait shorter than this is a lag or a
# stall. A starting node gets further time for the signatures of its devices.
MIN_WAIT_SECONDS = 2.0
START_SECONDS_PER_DEVICE = 0.001


class NodeReplay:
    def __init__(self, node: str, evidence: Evidence, findings: Findings) -> None:
        self._evidence = evidence
        self._findings = findings
        self.devices = evidence.node_devices[node]
        self.last_time = 0.0
        self.is_unnamed = False
        # Time of each stopped device's Stop event; used by the liveness check only.
        self.stop_times: dict[int, float] = {}
        # When the node first committed its newest epoch, or booted.
        self.commit_time, self._newest_epoch = 0.0, -1
        # The end time and the reply count of the node's last wave, if that was a census.
        self.census_time, self.census_count = -math.inf, 0
        # Of the node's last collect wave, and of the waves since.
        self._reply_counts: set[int] = set()
        self._stopped_confirmed = BitMap()
        self._recent_starts: deque[Entry] = deque()
        self._starting = BitMap()
        # Since each device's last start:
        self.running = BitMap()
        self.serving = BitMap()
        self._confirmed = BitMap()
        self._blank = BitMap()
        self._vouched = BitMap()
        self._sealed_hashes: tuple[str, ...] = ()
        self._current_epochs: dict[int, int] = {}
        # Across restarts:
        self._committed = BitMap()
        self._vouches: dict[int, Entry] = {}
        self.served_versions: dict[int, int] = {}
        self._durable_records: dict[str, BitMap] = defaultdict(BitMap)
        self._trained: dict[int, BitMap] = defaultdict(BitMap)
        self._members: dict[tuple[int, str], BitMap] = defaultdict(BitMap)
        # The newest epoch that each device had committed before its last start.
        self._restart_epochs: dict[int, int] = {}
        self._open_gaps: list[Gap] = []
        self._handlers: dict[type, Callable[[Entry, Any], None]] = {
            history.Boot: self._apply_boot,
            history.Provision: self._apply_provision,
            history.Statement: lambda entry, event: evidence.statements.add(event),
            history.Start: self._apply_start,
            history.Stop: self._apply_stop,
            history.Persist: self._apply_persist,
            history.Vote: self._apply_vote,
            history.Vouch: self._apply_vouch,
            history.Commit: self._apply_commit,
            history.Confirm: lambda entry, event: self._confirm_devices(
                BitMap(entry.devices), entry, event.epoch
            ),
            history.Train: self._apply_train,
            history.SkipUpdate: self._apply_skip_update,
            history.Serve: self._apply_serve,
            history.Save: self._apply_save,
            history.Halt: self._apply_halt,
            history.WaveEnd: self._apply_wave_end,
            history.Collect: self._apply_collect,
            history.Choose: self._apply_choose,
            history.Propose: self._apply_propose,
            history.Decide: lambda entry, event: evidence.decisions.add_entry(event, entry),
        }

    def apply_entry(self, entry: Entry) -> None:
        self.last_time = entry.time
        if handler := self._handlers.get(type(entry.event)):
            handler(entry, entry.event)

    def mark_truncation(self) -> None:
        """Note that the running devices' next events may be lost: histories are not fsynced."""
        if self.running:
            self._open_gap(self.running, min(map(self._current_epochs.__getitem__, self.running)))

    def mark_end(self) -> None:
        """Note the end of the history. Stopped devices may have run again, in later epochs."""
        self.mark_truncation()
        self._open_gap(self.devices, self._newest_epoch + 1)

    def find_confirmed_devices(self, time: float) -> BitMap:
        """Return the devices whose last start was confirmed, and lasted beyond `time`."""
        if self.last_time <= time:
            return BitMap()
        stopped = (device for device in self._stopped_confirmed if self.stop_times[device] > time)
        return self._confirmed | BitMap(stopped)

    def _open_gap(self, devices: BitMap, first_epoch: int) -> None:
        gap = Gap(devices.copy(), first_epoch)
        self._open_gaps.append(gap)
        self._evidence.gaps.append(gap)

    def _report(
        self, promise: Promise, rule: str, device: int, message: str, *entries: Entry
    ) -> None:
        self._findings.add_violation(
            promise, rule, f"device index {device} {message}", *entries, device=device
        )

    def _apply_boot(self, entry: Entry, event: history.Boot) -> None:
        if event.format_version != history.HISTORY_FORMAT_VERSION:
            raise InputError(
                f"the history of {entry.node} has format version {event.format_version}, expected "
                f"{history.HISTORY_FORMAT_VERSION}; verify it with the meshfl that wrote it"
            )
        self.mark_truncation()
        self.commit_time, self.is_unnamed = entry.time, event.is_unnamed
        self.running.clear()
        self._confirmed.clear()

    def _apply_provision(self, entry: Entry, event: history.Provision) -> None:
        device_indexes = self._evidence.device_indexes
        for device_id, index in zip(event.device_ids, entry.devices, strict=False):
            if index not in (indexes := device_indexes.get(device_id, ())):
                device_indexes[device_id] = (*indexes, index)

    def _apply_start(self, entry: Entry, event: history.Start) -> None:
        devices = BitMap(entry.devices)
        if event.epoch != 0 and (without_past := devices - self.devices):
            self._open_gap(without_past, 0)
        if event.epoch > max(self._newest_epoch, 0) and (restarted := devices & self.devices):
            # The node has run without this history.
            self._open_gap(restarted, self._newest_epoch + 1)
        for device in devices & self.devices:
            self._restart_epochs[device] = max(
                self._restart_epochs.get(device, -1), self._current_epochs[device]
            )
            self.stop_times.pop(device, None)
            self._evidence.restarts[self._current_epochs[device]].add(device)
        self._evidence.start_epochs.add(event.epoch)
        self._current_epochs.update(dict.fromkeys(entry.devices, event.epoch))
        self.devices |= devices
        self.running |= devices
        self.serving -= devices
        self._stopped_confirmed -= devices
        self._starting |= devices
        self._recent_starts.append(entry)
        self._vouched -= devices
        self._confirmed -= devices
        self._blank = self._blank | devices if event.epoch < 0 else self._blank - devices

    def _expire_starts(self, time: float) -> None:
        starts, count = self._recent_starts, len(self._recent_starts)
        while starts and abs(time - starts[0].time) >= (
            MIN_WAIT_SECONDS + START_SECONDS_PER_DEVICE * len(starts[0].devices)
        ):
            starts.popleft()
        if len(starts) < count:
            self._starting = BitMap(device for start in starts for device in start.devices)

    def _apply_stop(self, entry: Entry, event: history.Stop) -> None:
        devices = BitMap(entry.devices)
        self.running -= devices
        self._stopped_confirmed |= self._confirmed & devices
        self._confirmed -= devices
        self.stop_times.update(dict.fromkeys(entry.devices, entry.time))

    def _apply_persist(self, entry: Entry, event: history.Persist) -> None:
        devices = BitMap(entry.devices)
        if event.accepted_hash is not None:
            self._durable_records[event.accepted_hash] |= devices
        for model_hash in event.model_hashes:
            self._evidence.model_holders[model_hash] |= devices

    def _apply_vote(self, entry: Entry, event: history.Vote) -> None:
        devices = BitMap(entry.devices)
        if volatile := devices - self._durable_records[event.epoch_hash]:
            message = f"voted for epoch {event.epoch} before the record was durable"
            self._report("P2", "vote_before_fsync", volatile.min(), message, entry)
        unconfirmed = devices - self._confirmed
        overstated = unconfirmed if event.voter_status == "confirmed" else unconfirmed & self._blank
        if event.voter_status == "vouched":
            overstated |= unconfirmed - self._vouched
            self._evidence.vouched_votes[event.epoch_hash, self._sealed_hashes] = entry
        if overstated and event.voter_status != "empty":
            message = f"voted as {event.voter_status}, which no commit since its start justifies"
            self._report("P2", "overstated_standing", overstated.min(), message, entry)
        self._evidence.voters[event.epoch_hash, event.ballot, event.voter_status] |= devices
        if self.is_unnamed:
            self._evidence.unnamed_voters[event.epoch_hash, event.ballot] |= devices
        if unserved := devices - self.serving:
            self._evidence.unserved_voters[event.epoch_hash] |= unserved

    def _apply_collect(self, entry: Entry, event: history.Collect) -> None:
        self._evidence.collected[event.epoch_hash] = decode_devices(entry, event.voters)

    def _apply_choose(self, entry: Entry, event: history.Choose) -> None:
        self._evidence.choosers[event.partition_hash] = decode_devices(entry, event.choosers)

    def _apply_propose(self, entry: Entry, event: history.Propose) -> None:
        if event in self._evidence.proposals.devices:
            self._evidence.recovered_hashes.add(event.epoch_hash)
        if len(self._reply_counts) > 1:
            self._evidence.unstable_hashes.add(event.epoch_hash)
        self._evidence.proposals.add_entry(event, entry)

    def _apply_vouch(self, entry: Entry, event: history.Vouch) -> None:
        if (first := self._vouches.setdefault(event.seal_nonce, entry)) is not entry:
            message = f"two boots of {entry.node} were vouched for with one seal"
            self._findings.add_violation("P2", "reused_seal", message, first, entry)
        self._vouched, self._sealed_hashes = BitMap(entry.devices), event.epoch_hashes

    def _apply_commit(self, entry: Entry, event: history.Commit) -> None:
        self._evidence.commits.add_entry(event, entry)
        if (device := find_greater(self._current_epochs, entry.devices, event.epoch)) is not None:
            message = f"committed epoch {event.epoch} after epoch {self._current_epochs[device]}"
            self._report("P3", "epoch_decreased", device, message, entry)
        self._current_epochs.update(dict.fromkeys(entry.devices, event.epoch))
        if event.epoch > self._newest_epoch:
            self.commit_time, self._newest_epoch = entry.time, event.epoch
        devices = BitMap(entry.devices)
        # With an old disk, a device commits epochs again that an earlier boot has served.
        unserved = BitMap(
            device
            for device in devices - self.serving
            if event.epoch > self._restart_epochs.get(device, -1)
        )
        if unserved:
            self._expire_starts(entry.time)
            self._evidence.unserved_commits[event.epoch_hash] |= unserved
            self._evidence.starting_commits[event.epoch_hash] |= unserved & self._starting
            self._evidence.first_commits[event.epoch_hash] |= unserved - self._committed
            self._committed |= unserved
        if event.cluster_id is not None:
            self._members[event.epoch, event.cluster_id] |= devices
            if unconfirmed := devices - self._confirmed:
                self._confirm_devices(unconfirmed, entry, event.epoch)

    def _confirm_devices(self, devices: BitMap, entry: Entry, epoch: int) -> None:
        if (device := find_greater(self._restart_epochs, list(devices), epoch - 1)) is not None:
            message = (
                f"was confirmed by epoch {epoch}, but had committed epoch "
                f"{self._restart_epochs[device]} before it restarted"
            )
            self._report("P2", "stale_confirmation", device, message, entry)
        self._confirmed |= devices
        # The confirming record was created after the restart, so it bounds what was lost before.
        while self._open_gaps:
            self._open_gaps.pop().last_epoch = epoch

    def _apply_train(self, entry: Entry, event: history.Train) -> None:
        devices = BitMap(entry.devices)
        members = self._members[event.epoch, event.cluster_id]
        if uncommitted := (devices - members) or (devices - self._confirmed):
            message = (
                f"trained under epoch {event.epoch} without having committed it as a confirmed "
                f"member of {event.cluster_id}"
            )
            self._report("P3", "uncommitted_training", uncommitted.min(), message, entry)
        if repeated := devices & self._trained[event.epoch]:
            message = f"trained a second round under epoch {event.epoch} instead of pausing"
            self._report("P4", "repeated_training", repeated.min(), message, entry)
        self._trained[event.epoch] |= devices

    def _apply_skip_update(self, entry: Entry, event: history.SkipUpdate) -> None:
        self._evidence.ineligible[event.epoch].update(entry.devices)

    def _apply_serve(self, entry: Entry, event: history.Serve) -> None:
        serves = self._evidence.serves
        if (device := find_greater(self.served_versions, entry.devices, event.version)) is not None:
            version = self.served_versions[device]
            previous = next(
                serves.get_entry(serve, entry.node)
                for serve, devices in serves.devices.items()
                if serve.version == version and device in devices
            )
            message = f"served version {event.version} after version {version}"
            self._report("P2", "version_decreased", device, message, previous, entry)
        serves.add_entry(event, entry)
        self.served_versions.update(dict.fromkeys(entry.devices, event.version))
        self.serving.update(entry.devices)

    def _apply_save(self, entry: Entry, event: history.Save) -> None:
        self._evidence.saves.add_entry(event, entry)
        self._evidence.save_epochs[event] = max(event.version, self._newest_epoch)

    def _apply_wave_end(self, entry: Entry, event: history.WaveEnd) -> None:
        self.census_time = entry.time if event.kind == "census" else -math.inf
        self.census_count = event.reply_count
        if event.kind == "collect":
            self._reply_counts.clear()
        self._reply_counts.add(event.tree_size or event.reply_count)

    def _apply_halt(self, entry: Entry, event: history.Halt) -> None:
        self._findings.add_violation("P2", "halted", f"a device halted: {event.reason}", entry)


def decode_devices(entry: Entry, encoded: bytes) -> AbstractBitMap:
    try:
        return decode_indexes(encoded)
    except ValueError as error:
        raise InputError(f"the history of {entry.node} has corrupt voters: {error}") from error


def find_greater(values: dict[int, int], devices: list[int], limit: int) -> int | None:
    """Return the first of `devices` whose value exceeds `limit`, if any."""
    for value in set(map(values.get, devices)):
        if value is not None and value > limit:
            return next(device for device in devices if values.get(device) == value)
    return None
