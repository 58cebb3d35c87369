"""Combines the devices' writes into one batch per fsync.

Most devices write equal states, so a batch holds each distinct state once, with a bitmap of its
devices. Batches append to a log, which a full snapshot replaces every SNAPSHOT_INTERVAL batches.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from meshfl.archive import layout
from meshfl.archive.node_archive import NodeArchive
from meshfl.consensus.seals import Seal
from meshfl.host.disk_health import DiskHealth
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import NO_EPOCH
from meshfl.protocol.store import Store, WriteBatch

SNAPSHOT_INTERVAL = 128
RETRY_SECONDS = 0.5
_MAX_SUPERSEDED_COUNT = 4096

Groups = dict[DurableState, list[int]]


def group_devices(states: Mapping[int, DurableState]) -> Groups:
    groups: Groups = {}
    for index, state in states.items():
        groups.setdefault(state, []).append(index)
    return groups


@dataclass(frozen=True)
class Write:
    states: dict[int, DurableState]
    groups: Groups
    # The keys of the blobs that are on disk, and of the log, once this write has succeeded.
    blob_keys: set[bytes]
    sequences: list[int]
    seal: Seal | None


class GroupCommit:
    def __init__(self, store: Store, location: int = 0, *device_ids: str) -> None:
        """The other arguments are those of NodeArchive."""
        self._durable, self._sequences = layout.read_states(store)
        self._blob_keys = {key for key, _ in store.scan_prefix(layout.PART_PREFIX)}
        self.archive = NodeArchive(store, location, *device_ids)
        self._queued: dict[int, DurableState] = {}
        # By device, the state of its newest wipe.
        self._empty_states: dict[int, DurableState] = {}
        # Replaced before they were written; their versions are archived all the same.
        self._superseded: dict[DurableState, None] = {}
        self._in_flight: Write | None = None
        # When to try again after a failed write; None while writes succeed.
        self.retry_time: float | None = None
        self.health = DiskHealth()
        self.stored_seal = layout.read_seal(store)
        self.unwritten_seal: Seal | None = None
        self._is_sealing = False
        heads = {state.head for state in self._durable.values()}
        self.newest_epoch = max(heads, key=lambda head: head.number, default=NO_EPOCH)
        self.archive.restore_epoch(self.newest_epoch)

    def get_durable_state(self, index: int) -> DurableState:
        return self._durable.get(index) or DurableState()

    def has_unwritten_state(self, index: int) -> bool:
        is_in_flight = self._in_flight is not None and index in self._in_flight.states
        return is_in_flight or index in self._queued

    def list_written_indexes(self) -> list[int]:
        """Return the devices whose states are in the batch in flight."""
        return list(self._in_flight.states) if self._in_flight else []

    def adopt_empty_state(self, index: int) -> bool:
        """Let a wiped device start before its write. Return False for any other device.

        An empty state holds no promise, so a crash that brings the former one back breaks none.
        """
        in_flight = self._in_flight.states if self._in_flight else {}
        state = self._queued.get(index) or in_flight[index]
        if state is not self._empty_states.get(index):
            return False
        if self._in_flight and index in in_flight:
            # The result of that write must not reach the new boot.
            self._in_flight.groups[in_flight.pop(index)].remove(index)
        self._durable[index] = self._queued[index] = state
        return True

    def queue_empty_state(self, index: int) -> None:
        self._empty_states[index] = DurableState()
        self.queue_state(index, self._empty_states[index])

    def queue_state(self, index: int, state: DurableState) -> None:
        replaced = self._queued.get(index)
        if replaced is not None and len(self._superseded) < _MAX_SUPERSEDED_COUNT:
            self._superseded[replaced] = None
        self._queued[index] = state

    def queue_seal(self, seal: Seal) -> None:
        """Write `seal` together with all queued states."""
        self.unwritten_seal, self._is_sealing = seal, True

    def get_write_time(self) -> float:
        """Return the time of the next retry or probe, or infinity if there is none."""
        if self.retry_time is not None:
            return self.retry_time
        # A probe is a batch without states. A blank or sealed disk gets none.
        may_probe = self.health.is_failing and self._durable and not self._is_sealing
        return self.health.get_probe_time() if may_probe else math.inf

    def take_batch(self, now: float, *, has_other_rows: bool = False) -> WriteBatch | None:
        """With `has_other_rows`, the caller has rows of its own to add to the batch."""
        is_waiting = self.retry_time is not None and now < self.retry_time
        has_new_index = self.archive.has_unwritten_index() and self._durable
        has_other_rows = has_other_rows and bool(self._durable) and not self._is_sealing
        has_rows = self._queued or self.unwritten_seal or has_new_index or has_other_rows
        is_due = has_rows or now >= self.get_write_time()
        if not is_due or self._in_flight is not None or is_waiting:
            return None
        states, self._queued = self._queued, {}
        groups = group_devices(states)
        # Several devices share the cost of further copies. A field device cannot afford it.
        has_several_devices = max(len(self._durable), len(states)) > 1
        for state in self._superseded | groups:
            self.archive.add_commit(state, keeps_all=has_several_devices)
        is_snapshot = len(self._sequences) >= SNAPSHOT_INTERVAL
        rows = group_devices(self._durable | states) if is_snapshot else groups
        blobs: dict[bytes, bytes] = {}
        for state in rows:
            heads = (entry.head for entry in state.head.record.clusters)
            archived_hashes = {
                head.model_hash for head in heads if self.archive.is_newest_saved(head)
            }
            blobs |= layout.list_blobs(state, archived_hashes)
        self._superseded = {}
        batch: dict[bytes, bytes | None] = {
            key: blobs[key] for key in sorted(blobs.keys() - self._blob_keys)
        }
        sequence = self._sequences[-1] + 1 if self._sequences else 0
        batch |= layout.encode_states(sequence, rows)
        if seal := self.unwritten_seal:
            batch |= layout.encode_seal(seal)
        if is_snapshot:
            unreferenced = sorted(self._blob_keys - blobs.keys())
            batch |= {key: None for key in unreferenced if key.startswith(layout.PART_PREFIX)}
            batch |= dict.fromkeys(map(layout.build_state_key, self._sequences))
            # A write that reports failure may still have been applied.
            self._blob_keys.intersection_update(blobs)
        sequences = [sequence] if is_snapshot else [*self._sequences, sequence]
        self._in_flight = Write(states, groups, self._blob_keys | blobs.keys(), sequences, seal)
        self.health.start_write(now)
        return batch | self.archive.take_rows()

    def complete_write(self, succeeded: bool, now: float) -> Write:
        write, self._in_flight = self._in_flight, None
        assert write is not None, "complete_write requires a batch in flight"
        self.health.finish_write(succeeded, now)
        if succeeded:
            if write.seal is not None:
                self.unwritten_seal = None
            self.retry_time = None
            self._durable |= write.states
            self.archive.complete_batch()
            self._blob_keys, self._sequences = write.blob_keys, write.sequences
            heads = [self.newest_epoch, *(state.head for state in write.groups)]
            self.newest_epoch = max(heads, key=lambda head: head.number)
        else:
            self.retry_time = now + RETRY_SECONDS
            self._queued = write.states | self._queued
        return write
