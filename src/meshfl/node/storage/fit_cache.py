"""Keeps each device's newest private fit on its node's disk, so that a restart computes none.

Fits can be recomputed: writes are delayed and not synced, a corrupt file is deleted, and no error
reaches the node. The file is open only during the initial read and during a write.
"""

import asyncio
import logging
import shutil
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from msgspec import DecodeError, msgpack

from meshfl.errors import CorruptStoreError, StorageError
from meshfl.learning.fits import Fit, decode_fit
from meshfl.storage.store import SqliteStore
from meshfl.storage.write_ahead_log import get_log_path

FITS_FILE = "fits.sqlite"
# A crash loses the fits of this interval.
WRITE_INTERVAL_SECONDS = 2.0
# The cache leaves this much of the disk to votes and readings.
RESERVED_DISK_BYTES = 32 << 20
# Reading all rows at once would leave their memory fragmented.
ROWS_PER_READ = 256
_KEY_BYTES = 4

logger = logging.getLogger(__name__)


class FitCache:
    """Implements learning.fits.FitStore."""

    def __init__(self, cache_directory: Path) -> None:
        self._path = cache_directory / FITS_FILE
        self._loaded_fits: dict[int, Fit] = {}
        self._unwritten_fits: dict[int, Fit] = {}
        self._file_lock = threading.Lock()
        with suppress(OSError):
            if self._path.exists():
                self._access_store(self._load_fits)

    def take_fit(self, device: int) -> Fit | None:
        return self._loaded_fits.pop(device, None)

    def store_fit(self, device: int, fit: Fit) -> None:
        self._unwritten_fits[device] = fit

    async def run_writes(self) -> None:
        """Write new fits periodically, and once more when cancelled."""
        try:
            while True:
                await asyncio.sleep(WRITE_INTERVAL_SECONDS)
                await self.flush_fits()
        finally:
            await self.flush_fits()

    async def flush_fits(self) -> None:
        fits, self._unwritten_fits = self._unwritten_fits, {}
        if rows := {index.to_bytes(_KEY_BYTES): msgpack.encode(fit) for index, fit in fits.items()}:
            await asyncio.to_thread(self._write_rows, rows)

    def _load_fits(self, store: SqliteStore) -> None:
        store.verify_content()
        start_key = b""
        while rows := store.scan_range(start_key, b"\xff" * _KEY_BYTES, ROWS_PER_READ):
            self._loaded_fits |= {int.from_bytes(key): decode_fit(value) for key, value in rows}
            start_key = rows[-1][0] + b"\0"

    def _write_rows(self, rows: dict[bytes, bytes]) -> None:
        with suppress(OSError):
            self._path.parent.mkdir(mode=0o700, exist_ok=True)
            if shutil.disk_usage(self._path.parent).free > RESERVED_DISK_BYTES:
                self._access_store(lambda store: store.write_batch(rows))

    def _access_store(self, operation: Callable[[SqliteStore], None]) -> None:
        with self._file_lock:
            try:
                with SqliteStore(self._path, sync_writes=False) as store:
                    operation(store)
            except (CorruptStoreError, DecodeError):
                logger.warning("deleting the corrupt cache %s", self._path)
                for path in (get_log_path(self._path), self._path):
                    path.unlink(missing_ok=True)
            except StorageError as error:
                logger.debug("the fit cache is unavailable: %s", error)
