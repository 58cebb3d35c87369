"""Group commit in a thread, so that an fsync never blocks the event loop."""

import asyncio
import logging
import math
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from meshfl.errors import CorruptStoreError, StorageError
from meshfl.protocol.store import Store, WriteBatch
from meshfl.storage.store import UncertainWriteError

# A crash can leave this row behind. Nothing reads it, and the next probe deletes it.
PROBE_KEY = b"node/probe"
# Besides its rows, the failed write may have needed a few 4 kB pages for splits and the index.
PROBE_MARGIN_BYTES = 64 * 1024
STALLED_COMMIT_SECONDS = 5.0

logger = logging.getLogger(__name__)


class StoreWriter:
    """Merges the batches that arrive during one commit into the next commit."""

    def __init__(self, store: Store, fail_node: Callable[[BaseException], None]) -> None:
        self.store = store
        self.commit_seconds = 0.0
        self.is_failing = False
        # Whether the last commit failed, and may yet be found on the disk after a restart.
        self.is_failure_uncertain = False
        # Of the commit in progress, by time.monotonic. Its thread sets it, since the loop can lag.
        self._commit_start_time = math.inf
        self._last_commit_seconds = 0.0
        self._failed_batch_bytes = 0
        self._fail_node = fail_node
        self._loop = asyncio.get_running_loop()
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="store-writer")
        self._queued_rows: dict[bytes, bytes | None] = {}
        self._required_rows: dict[bytes, bytes | None] = {}
        self._queued_results: list[asyncio.Future[bool]] = []
        self._is_busy = self._is_closed = False

    @property
    def is_stalled(self) -> bool:
        return time.monotonic() - self._commit_start_time >= STALLED_COMMIT_SECONDS

    def get_write_seconds(self) -> float:
        """Return the duration of the last commit, or of the one in progress if that is longer."""
        return max(time.monotonic() - self._commit_start_time, self._last_commit_seconds)

    def submit_batch(self, batch: WriteBatch) -> asyncio.Future[bool]:
        """Return a future that tells whether `batch` became durable. Futures complete in order."""
        result: asyncio.Future[bool] = self._loop.create_future()
        if not batch:
            result.set_result(True)
            return result
        self._queued_rows.update(batch)
        self._queued_results.append(result)
        self._start_commit()
        return result

    def submit_required_batch(self, batch: WriteBatch) -> None:
        """Write `batch` now or, if that fails, with each later commit until one succeeds."""
        self._required_rows.update(batch)
        self.submit_batch(batch)

    async def probe_failing_store(self) -> None:
        """Clear `is_failing` once the store accepts a write as large as the one that failed.

        A smaller write can succeed on a full disk, inside the existing write-ahead log.
        """
        if not self.is_failing:
            return
        # The value is random, because SQLite does not rewrite an identical row.
        value = os.urandom(self._failed_batch_bytes + PROBE_MARGIN_BYTES)
        if await self.submit_batch({PROBE_KEY: value}):
            await self.submit_batch({PROBE_KEY: None})

    def close(self) -> None:
        """Wait for the commit in progress. Queued batches are never written nor acknowledged."""
        self._is_closed = True
        self._executor.shutdown()

    def _start_commit(self) -> None:
        if self._queued_results and not self._is_busy and not self._is_closed:
            commit = self._loop.run_in_executor(self._executor, self._write_rows, self._queued_rows)
            commit.add_done_callback(
                partial(self._finish_commit, self._queued_rows, self._queued_results)
            )
            self._queued_rows, self._queued_results, self._is_busy = {}, [], True

    def _write_rows(self, rows: WriteBatch) -> None:
        self._commit_start_time = start_time = time.monotonic()
        try:
            self.store.write_batch(rows)
        finally:
            self._last_commit_seconds = time.monotonic() - start_time
            self._commit_start_time = math.inf
        self.commit_seconds += self._last_commit_seconds

    def _finish_commit(
        self, rows: WriteBatch, results: list[asyncio.Future[bool]], commit: asyncio.Future[None]
    ) -> None:
        error = commit.exception()
        if isinstance(error, CorruptStoreError) or (error and not isinstance(error, StorageError)):
            self._fail_node(error)
        elif error and not self.is_failing:
            logger.error("a write failed: %s", error)
        elif not error and self.is_failing:
            logger.info("writes succeed again")
        if error:
            self._failed_batch_bytes = sum(len(key) + len(rows[key] or b"") for key in rows)
            self._queued_rows = self._required_rows | self._queued_rows
        else:
            for key in self._required_rows.keys() & rows.keys():
                del self._required_rows[key]
        self._is_busy, self.is_failing = False, error is not None
        self.is_failure_uncertain = isinstance(error, UncertainWriteError)
        for result in results:
            if not result.cancelled():
                result.set_result(error is None)
        self._start_commit()
