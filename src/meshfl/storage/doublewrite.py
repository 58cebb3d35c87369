"""Completes an interrupted checkpoint without the write-ahead log.

A checkpoint overwrites pages in place, so a row that moves between two pages is briefly in neither.
The new pages are therefore first synced to a doublewrite file. It also has the checksums of the
sectors that they replace, and applies only to a database in which each of those sectors is either
old or new. So it never changes a database that has later commits, or that was replaced.
"""

import os
import struct
import zlib
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

from meshfl.storage.files import PRIVATE_FILE_MODE, copy_owner, sync_directory
from meshfl.storage.pages import PAGE_BYTES

# The content of a reserved page until a checkpoint overwrites it. SQLite writes no such page.
RESERVED_PAGE = b"\xff" * PAGE_BYTES
# A power loss can tear a page at these boundaries.
_SECTOR_BYTES = 512
# The size and the CRC-32 of all records.
_HEADER = struct.Struct(">QI")
# The page number, the new page, and the checksums of the old page's sectors.
_RECORD = struct.Struct(f">I{PAGE_BYTES}s{PAGE_BYTES // _SECTOR_BYTES}I")


def get_doublewrite_path(database_path: Path) -> Path:
    return database_path.with_name(f"{database_path.name}-doublewrite")


def save_pages(
    database_path: Path,
    database_descriptor: int,
    pages: Mapping[int, bytes],
    kept_bytes: int,
    unsynced_records: bytes,
) -> bytes:
    """Sync `pages`, by page number, to the file, and return its records.

    `unsynced_records` are from a failed checkpoint, whose old and new sectors the disk may hold.
    The file keeps up to `kept_bytes` of unused space.
    """
    records = unsynced_records + b"".join(
        _RECORD.pack(number, page, *_compute_checksums(_read_page(database_descriptor, number)))
        for number, page in pages.items()
    )
    if not (path := get_doublewrite_path(database_path)).exists():
        path.touch(PRIVATE_FILE_MODE)
        copy_owner(database_path, path)
        sync_directory(path.parent)
    with path.open("r+b") as file:
        byte_count = file.write(_HEADER.pack(len(records), zlib.crc32(records)) + records)
        if file.seek(0, os.SEEK_END) > (max_bytes := max(byte_count, kept_bytes)):
            file.truncate(max_bytes)
        file.flush()
        os.fdatasync(file.fileno())
    return records


def complete_checkpoint(database_path: Path) -> None:
    """Call this before SQLite opens the database. After a disk error, only the log can do it."""
    with suppress(OSError, struct.error):
        content = get_doublewrite_path(database_path).read_bytes()
        byte_count, checksum = _HEADER.unpack_from(content)
        if zlib.crc32(records := content[_HEADER.size :][:byte_count]) != checksum:
            return
        with database_path.open("r+b") as database:
            for number, page in _select_unwritten_pages(database.fileno(), records).items():
                database.seek((number - 1) * PAGE_BYTES)
                database.write(page)
            database.flush()
            os.fdatasync(database.fileno())


def _select_unwritten_pages(database_descriptor: int, records: bytes) -> dict[int, bytes]:
    """Return no pages if `records` belong to another state of the database."""
    pages, new_pages, known_checksums = {}, {}, defaultdict(list)
    for number, new_page, *old_checksums in _RECORD.iter_unpack(records):
        new_pages[number] = new_page
        known_checksums[number].extend([old_checksums, _compute_checksums(new_page)])
    for number, new_page in new_pages.items():
        if (page := _read_page(database_descriptor, number)) != new_page:
            sectors = zip(_compute_checksums(page), *known_checksums[number], strict=True)
            if any(actual not in known for actual, *known in sectors):
                return {}
            pages[number] = new_page
    return pages


def _read_page(database_descriptor: int, page_number: int) -> bytes:
    return os.pread(database_descriptor, PAGE_BYTES, (page_number - 1) * PAGE_BYTES)


def _compute_checksums(page: bytes) -> list[int]:
    """A reservation is not synced, so a reserved, a zeroed and a missing sector are equivalent."""
    page = page.ljust(PAGE_BYTES, b"\0")
    sectors = (page[start : start + _SECTOR_BYTES] for start in range(0, PAGE_BYTES, _SECTOR_BYTES))
    return [
        zlib.crc32(bytes(_SECTOR_BYTES) if RESERVED_PAGE.startswith(sector) else sector)
        for sector in sectors
    ]
