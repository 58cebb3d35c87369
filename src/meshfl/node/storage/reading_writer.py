"""Makes posted readings durable, applies them to the buffer, and compacts their journal."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from meshfl.errors import CorruptStoreError, InputError, StorageError
from meshfl.node.event_loop import yield_until_idle
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.log import MAX_ROW_ENTRIES, Entries, ReadingLog, build_journal_key
from meshfl.readings.post_dates import build_clock_rows
from meshfl.readings.post_order import PostOrder
from meshfl.storage.store_writer import StoreWriter

# A compaction rewrites one chunk per device. It starts at this many pending readings per device,
# when the journal takes at most 2 kB per device, but not below the minimum for the node.
PENDING_READINGS_PER_DEVICE = 32
MIN_PENDING_READINGS = 256
# Requests wait for the compaction while the journal exceeds its usual size by this many readings.
MAX_BACKLOG_READINGS = 250_000
# One commit of a compaction writes about 1 MB.
DEVICES_PER_COMMIT = 256
# Their chunks or their late readings block the event loop for some milliseconds.
DEVICES_PER_SLICE = 16
# A slice that updates windows doubles up to this size while it takes less than SLICE_SECONDS.
MAX_DEVICES_PER_SLICE = 256
SLICE_SECONDS = 0.004
# A request then ends. Its remaining windows follow in the background, or on their next use.
MAX_UPDATE_SECONDS = 1.0


class Sender(NamedTuple):
    """What a request tells about its client."""

    # It rises with each request of the client.
    sequence: int | None = None
    # The Unix time of the client's clock.
    clock_time: float | None = None
    is_connected: Callable[[], bool] = lambda: True


UNKNOWN_SENDER = Sender()


class ReadingWriter:
    def __init__(
        self,
        writer: StoreWriter,
        log: ReadingLog,
        buffer: ReadingBuffer,
        fail_node: Callable[[BaseException], None],
    ) -> None:
        self.accepted_count = 0
        self._writer, self._log, self._buffer, self._fail_node = writer, log, buffer, fail_node
        self._post_order = PostOrder(log, buffer.get_newest_post_us)
        buffer.store_rows = writer.submit_required_batch
        self._next_sequence = log.journal_sequences.stop
        self._background_update: asyncio.Task[None] | None = None
        self._compaction: asyncio.Task[None] | None = None

    async def append_entries(self, entries: Entries, sender: Sender = UNKNOWN_SENDER) -> list[int]:
        """Store all `entries` with one commit and then use them, or raise and store none.

        Return the indexes of those that are stored, but set aside for their dates.
        """
        now = time.time()
        outlying_indexes = self._buffer.check_entries(entries, now)
        if len(entries):
            # Durable entries must reach the windows even if the request is cancelled.
            await asyncio.shield(self._store_entries(entries, now, sender))
        self.accepted_count += len(entries)
        return outlying_indexes

    async def wait_for_compaction(self) -> None:
        if self._compaction:
            await asyncio.wait([self._compaction])

    async def _store_entries(self, entries: Entries, now: float, sender: Sender) -> None:
        if self._count_excess_readings() > MAX_BACKLOG_READINGS:
            await self.wait_for_compaction()
        # Nothing is awaited between these checks and the submission, so no post can overtake.
        if not sender.is_connected():
            # The client has given up, and may since have repeated and corrected this post.
            raise InputError("the client closed the connection, so nothing was stored")
        buffer = self._buffer
        clock_rows = build_clock_rows(
            self._log, entries, buffer.get_history_end, buffer.step_seconds, now, sender.clock_time
        )
        rows = clock_rows | self._post_order.admit_post(entries, sender.sequence)
        journal_entries = self._log.build_journal_entries(entries)
        for start in range(0, len(entries), MAX_ROW_ENTRIES):
            row_entries = journal_entries[start : start + MAX_ROW_ENTRIES]
            rows[build_journal_key(self._next_sequence)] = row_entries.tobytes()
            self._next_sequence += 1
        devices: list[int] = []
        commit = self._writer.submit_batch(rows)
        del rows
        # Callbacks run in the order of the sequence numbers, which is the order after a restart.
        commit.add_done_callback(
            partial(self._finish_commit, entries, journal_entries, clock_rows, devices)
        )
        if not await commit:
            if self._writer.is_failure_uncertain:
                raise StorageError(
                    "the readings are not in use, but may be after a restart: the disk is "
                    "failing; post them again"
                )
            raise StorageError("the readings were not stored: the disk is full or failing")
        try:
            await self._update_windows(devices, time.monotonic() + MAX_UPDATE_SECONDS)
        except CorruptStoreError as error:
            # The entries are durable, so the request must not be reported as failed.
            self._fail_node(error)

    async def _update_windows(self, devices: list[int], deadline: float = math.inf) -> None:
        """Leave those of `devices` that remain at `deadline` to the background update."""
        start, device_count = 0, DEVICES_PER_SLICE
        while True:
            start_time = time.monotonic()
            self._buffer.apply_queued_records(devices[start : start + device_count])
            if (start := start + device_count) >= len(devices):
                return
            if (now := time.monotonic()) >= deadline:
                break
            is_quick = now - start_time < SLICE_SECONDS
            device_count = (
                min(2 * device_count, MAX_DEVICES_PER_SLICE) if is_quick else DEVICES_PER_SLICE
            )
            await yield_until_idle()
        if self._background_update is None:
            self._background_update = asyncio.create_task(self._update_queued_windows())

    async def _update_queued_windows(self) -> None:
        try:
            while devices := list(self._buffer.queued_records):
                await self._update_windows(devices)
                await yield_until_idle()
        except Exception as error:
            self._fail_node(error)
        self._background_update = None

    def _finish_commit(
        self,
        entries: Entries,
        journal_entries: Entries,
        clock_rows: dict[bytes, bytes],
        devices: list[int],
        commit: asyncio.Future[bool],
    ) -> None:
        """If `commit` has succeeded, `devices` receives those of `entries`."""
        log = self._log
        # A row can be durable although its commit failed, so it is deleted like the others.
        stop = log.journal_sequences.stop + math.ceil(len(entries) / MAX_ROW_ENTRIES)
        log.journal_sequences = range(log.journal_sequences.start, stop)
        if commit.cancelled() or not commit.result():
            return
        log.add_journal_entries(journal_entries)
        log.add_clock_rows(clock_rows)
        devices += self._buffer.queue_entries(entries)
        if self._compaction is None and self._count_excess_readings() >= 0:
            self._compaction = asyncio.create_task(self._compact_journal())
            self._compaction.add_done_callback(self._finish_compaction)

    def _count_excess_readings(self) -> int:
        limit = PENDING_READINGS_PER_DEVICE * self._log.count_pending_devices()
        return self._log.pending_count - max(limit, MIN_PENDING_READINGS)

    async def _compact_journal(self) -> None:
        """After a failed write, the next request starts another compaction."""
        log = self._log
        while self._count_excess_readings() >= 0:
            sequences, slots = log.journal_sequences, log.list_pending_slots()
            for start in range(0, len(slots), DEVICES_PER_COMMIT):
                if not await self._write_chunks(slots[start : start + DEVICES_PER_COMMIT]):
                    return
            deletions = dict.fromkeys(map(build_journal_key, sequences))
            if not await self._writer.submit_batch(deletions):
                return
            log.journal_sequences = range(sequences.stop, log.journal_sequences.stop)

    async def _write_chunks(self, slots: list[int]) -> bool:
        rows: dict[bytes, bytes] = {}
        reading_counts = {}
        for slot in slots:
            readings = self._log.get_pending_readings(slot)
            rows |= self._log.build_chunk_rows(slot, readings)
            reading_counts[slot] = len(readings)
            if len(reading_counts) % DEVICES_PER_SLICE == 0:
                await asyncio.sleep(0)
        if not await self._writer.submit_batch(rows):
            return False
        for slot, reading_count in reading_counts.items():
            self._log.remove_pending_readings(slot, reading_count)
        return True

    def _finish_compaction(self, task: asyncio.Task[None]) -> None:
        self._compaction = None
        if not task.cancelled() and (error := task.exception()):
            self._fail_node(error)
