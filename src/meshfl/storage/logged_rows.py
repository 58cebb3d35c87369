"""Names the current checksum of each row that only the write-ahead log holds.

A destroyed frame leaves the former version of its page, whose rows have valid checksums. For
example, commit 7 deletes a row, and its frame is destroyed. This list then tells the salvage that
the row is deleted. It follows the count in the commit counter's file, so it needs no write or fsync
of its own.
"""

import struct
import zlib
from contextlib import suppress
from hashlib import blake2b

# By the digest of a key, the checksum of its row, or DELETED_CHECKSUM.
LoggedRows = dict[bytes, int]

DELETED_CHECKSUM = 0
# The number of entries, and the CRC-32 of the commit count and the entries.
_HEADER = struct.Struct(">II")
_ENTRY = struct.Struct(">8sI")
# With the commit count, this many entries fill one page. A checkpoint then empties the list.
MAX_LOGGED_ROW_COUNT = 339


def compute_key_digest(key: bytes) -> bytes:
    return blake2b(key, digest_size=8).digest()


def encode_logged_rows(rows: LoggedRows, commit_count: int) -> bytes:
    """The result is padded, since an fsync takes longer if the file has grown."""
    entries = b"".join(map(_ENTRY.pack, rows, rows.values()))
    header = _HEADER.pack(len(rows), _compute_checksum(entries, commit_count))
    return header + entries.ljust(MAX_LOGGED_ROW_COUNT * _ENTRY.size, b"\0")


def decode_logged_rows(content: bytes, commit_count: int) -> LoggedRows:
    """Return no rows if `content` is damaged, or was not written with commit `commit_count`."""
    with suppress(struct.error):
        row_count, checksum = _HEADER.unpack_from(content)
        entries = content[_HEADER.size :][: row_count * _ENTRY.size]
        if checksum == _compute_checksum(entries, commit_count):
            return dict(_ENTRY.iter_unpack(entries))
    return {}


def _compute_checksum(entries: bytes, commit_count: int) -> int:
    return zlib.crc32(entries, zlib.crc32(commit_count.to_bytes(8)))
