"""Reads the frames of a SQLite write-ahead log, including those that SQLite ignores.

SQLite takes the first frame with a wrong checksum or salt for the end of the log, and discards all
later commits without an error. A frame's checksum continues the one stored in its predecessor, so
each frame can still be verified by itself.
"""

import os
import struct
from functools import cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.storage.files import read_file_size
from meshfl.storage.pages import PAGE_BYTES

LOG_HEADER_BYTES = 32
# The page number, the database's page count if the frame is a commit, the salt and the checksum.
_FRAME_HEADER = struct.Struct(">II8s8x")
FRAME_BYTES = _FRAME_HEADER.size + PAGE_BYTES
_SALT, _CHECKSUM = slice(8, 16), slice(16, 24)
# The lowest bit of the header's magic number selects the byte order of the checksums.
_WORD_TYPES = {b"\x37\x7f\x06\x82": "<u4", b"\x37\x7f\x06\x83": ">u4"}

_Bytes = NDArray[np.uint8]


class Frame(NamedTuple):
    page_number: int
    # 0 unless the frame ends a transaction.
    page_count: int
    salt: bytes
    page: bytes
    # Whether the checksum matches. It does not cover the salt.
    is_intact: bool


class LogPosition(NamedTuple):
    salt: bytes | None
    frame_count: int


class Log(NamedTuple):
    # The salt of the frames since the log's last restart; None if the header is damaged.
    salt: bytes | None
    frames: list[Frame]
    # SQLite reads this many frames, and uses those up to the last commit among them.
    valid_frame_count: int
    # With these, which differ from its own in one bit, the first invalid frame would be intact.
    # The checksum is linear, so such a match can also come from a flipped bit in the page.
    repaired_page_numbers: list[int]

    def list_commit_ends(self) -> list[int]:
        """Return 0, and the frame count after each commit that SQLite reads."""
        frames = enumerate(self.frames[: self.valid_frame_count], 1)
        return [0, *(frame_count for frame_count, frame in frames if frame.page_count)]


def get_log_path(database_path: Path) -> Path:
    return database_path.with_name(f"{database_path.name}-wal")


def is_database_empty(database_path: Path) -> bool:
    """Return whether SQLite takes the file for a new database, and so deletes its log.

    Its Unix file layer reports a size of 1 byte as 0.
    """
    return read_file_size(database_path) <= 1


def read_log(database_path: Path, start: LogPosition | None = None) -> Log:
    """Omit the frames before `start`, unless the log was restarted since."""
    try:
        with get_log_path(database_path).open("rb") as file:
            predecessor = content = file.read(LOG_HEADER_BYTES)
            if start and start.frame_count and start.salt == content[16:24]:
                file.seek(LOG_HEADER_BYTES + (start.frame_count - 1) * FRAME_BYTES)
                predecessor = file.read(FRAME_BYTES)[: _FRAME_HEADER.size]
            content += file.read()
    except FileNotFoundError:
        content = b""
    if (frame_count := (len(content) - LOG_HEADER_BYTES) // FRAME_BYTES) < 1:
        return Log(None, [], 0, [])
    header = np.frombuffer(content, np.uint8, LOG_HEADER_BYTES).reshape(1, -1)
    body = np.frombuffer(content, np.uint8, frame_count * FRAME_BYTES, LOG_HEADER_BYTES)
    rows = body.reshape(frame_count, -1)
    word_type = _WORD_TYPES.get(content[:4], "=u4")
    zeros = np.zeros((1, 8), np.uint8)
    is_header_intact = (
        _compute_checksums(header[:, :24], zeros, word_type) == header[:, 24:]
    ).all()
    salt = content[16:24] if is_header_intact and content[:4] in _WORD_TYPES else None
    seeds = np.vstack([np.frombuffer(predecessor[-8:], np.uint8), rows[:-1, _CHECKSUM]])
    word_type = word_type if salt else "=u4"
    frames = list(map(_decode_frame, rows, _verify_frames(rows, seeds, word_type).tolist()))
    valid_count = [*(f.is_intact and f.salt == salt for f in frames), False].index(False)
    page_numbers = []
    if valid_count < frame_count and frames[valid_count].salt == salt:
        page_numbers = _repair_page_number(rows[valid_count], seeds[valid_count], word_type)
        pair = rows[valid_count : valid_count + 2]
        seed = _compute_frame_checksums(pair[:1], seeds[valid_count, None], word_type)
        if len(pair) == 2 and _verify_frames(pair[1:], seed, word_type)[0]:
            # Only the stored checksum between these two frames is damaged.
            for index in (valid_count, valid_count + 1):
                frames[index] = frames[index]._replace(is_intact=True)
    return Log(salt, frames, valid_count, page_numbers)


def is_log_truncated(database_path: Path) -> bool:
    """Return whether the log ends inside its header, or inside a frame since its last restart."""
    try:
        with get_log_path(database_path).open("rb") as log:
            if len(header := log.read(LOG_HEADER_BYTES)) < LOG_HEADER_BYTES:
                return bool(header)
            tail_bytes = (log.seek(0, os.SEEK_END) - LOG_HEADER_BYTES) % FRAME_BYTES
            log.seek(-tail_bytes, os.SEEK_END)
            return tail_bytes > 0 and header[16:24].startswith(log.read()[_SALT])
    except FileNotFoundError:
        return False


def _decode_frame(row: _Bytes, has_valid_checksum: bool) -> Frame:
    page_number, page_count, salt = _FRAME_HEADER.unpack_from(row.data)
    page = row[_FRAME_HEADER.size :].tobytes()
    # Zeroed frames match their checksums too.
    return Frame(page_number, page_count, salt, page, has_valid_checksum and page_number > 0)


def _repair_page_number(row: _Bytes, seed: _Bytes, word_type: str) -> list[int]:
    candidates = np.tile(row, (32, 1))
    candidates[:, :4] ^= np.packbits(np.eye(32, dtype=np.uint8), axis=1)
    is_intact = _verify_frames(candidates, np.tile(seed, (32, 1)), word_type)
    return [int.from_bytes(candidate[:4].tobytes()) for candidate in candidates[is_intact]]


def _verify_frames(rows: _Bytes, seeds: _Bytes, word_type: str) -> NDArray[np.bool_]:
    checksums = _compute_frame_checksums(rows, seeds, word_type)
    is_equal: NDArray[np.bool_] = (checksums == rows[:, _CHECKSUM]).all(axis=1)
    return is_equal


def _compute_frame_checksums(rows: _Bytes, seeds: _Bytes, word_type: str) -> _Bytes:
    data = np.hstack([rows[:, :8], rows[:, _FRAME_HEADER.size :]])
    return _compute_checksums(data, seeds, word_type)


def _compute_checksums(data: _Bytes, seeds: _Bytes, word_type: str) -> _Bytes:
    """Compute SQLite's checksum for all rows of `data` at once."""
    words = np.ascontiguousarray(data).view(word_type)
    terms = np.hstack([np.ascontiguousarray(seeds).view(">u4"), words])
    checksums: _Bytes = (terms @ _compute_weights(words.shape[1])).astype(">u4").view(np.uint8)
    return checksums


@cache
def _compute_weights(word_count: int) -> NDArray[np.uint32]:
    """Return the factors of the two seed words, and of each data word, in the two checksum words.

    Each sum adds a word to the two previous sums, so the factors are Fibonacci numbers.
    """
    fibonacci = [0, 1]
    for _ in range(word_count):
        fibonacci.append(sum(fibonacci[-2:]) % (1 << 32))
    indexes = word_count - 1, *range(word_count, -1, -1)
    return np.array([fibonacci[index : index + 2] for index in indexes], np.uint32)
