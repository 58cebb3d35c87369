"""Copies files that have unreadable sectors. Zeros replace those, and count as ordinary damage."""

import errno
import logging
import os
import shutil
import time
from pathlib import Path

from meshfl.storage.pages import PAGE_BYTES

# A page is unreadable if its read fails again after each of these delays.
RETRY_DELAYS_SECONDS = 0.1, 1.0, 4.0
# With more, or with over half of a file's pages, the whole disk is failing, and may recover.
MAX_UNREADABLE_PAGE_COUNT = 64
READ_BYTES = 1 << 16

logger = logging.getLogger(__name__)


def has_read_error(path: Path) -> bool:
    try:
        with path.open("rb", buffering=0) as file:
            while file.read(READ_BYTES):
                pass
    except OSError as error:
        return error.errno == errno.EIO
    return False


def copy_readable_pages(path: Path, copy_path: Path) -> int:
    """Copy a file, and return the number of its unreadable pages."""
    try:
        shutil.copyfile(path, copy_path)
        return 0
    except OSError as error:
        if error.errno != errno.EIO:
            raise
    with path.open("rb", buffering=0) as file, copy_path.open("wb") as copy:
        copy.truncate(size_bytes := os.fstat(file.fileno()).st_size)
        offsets = list(range(0, size_bytes, PAGE_BYTES))
        max_count = min(MAX_UNREADABLE_PAGE_COUNT, max(len(offsets) // 2, 1))
        for delay_seconds in (0, *RETRY_DELAYS_SECONDS):
            time.sleep(delay_seconds)
            pending_offsets, offsets = offsets, []
            for offset in pending_offsets:
                try:
                    page = os.pread(file.fileno(), PAGE_BYTES, offset)
                except OSError as error:
                    if error.errno != errno.EIO or len(offsets) == max_count:
                        raise OSError(error.errno, error.strerror, str(path)) from None
                    offsets.append(offset)
                else:
                    copy.seek(offset)
                    copy.write(page)
            if not offsets:
                return 0
    logger.error("%s has %d unreadable pages, which are skipped", path, len(offsets))
    return len(offsets)
