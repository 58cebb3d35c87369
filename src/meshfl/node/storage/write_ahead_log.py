"""Finds damage in a SQLite write-ahead log, and applies the frames that follow it.

SQLite takes the first frame with a wrong checksum for the end of the log, and discards all later
commits without an error. A frame's checksum continues the one stored in its predecessor, so each
frame can still be verified by itself.
"""

import os
import struct
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.node.files import read_file_size

PAGE_BYTES = 4096
LOG_HEADER_BYTES = 32
_RESTART_COUNT_OFFSET = 12
# The page number, the database's page count if the frame is a commit, the salt and the checksum.
_FRAME_HEADER = struct.Struct(">II8s8s")
FRAME_BYTES = _FRAME_HEADER.size + PAGE_BYTES
_SALT, _CHECKSUM = slice(8, 16), slice(16, 24)
# The lowest bit of the header's magic number selects the byte order of the checksums.
_WORD_TYPES = {b"\x37\x7f\x06\x82": "<u4", b"\x37\x7f\x06\x83": ">u4"}

_Bytes = NDArray[np.uint8]


class Frame(NamedTuple):
    page_number: int
    # 0 unless the frame ends a transaction.
    page_count: int
    page: bytes
    is_intact: bool


class DamagedLog(NamedTuple):
    # Of the first damaged frame; -1 for the log's header.
    frame_index: int
    # False if only the last transaction is damaged, as after a power loss before its fsync.
    is_before_last_commit: bool
    # Versions of the log up to its last commit: with a repaired frame header, with the damaged
    # frames as they are, and without them.
    variants: list[list[Frame]]


def get_log_path(database_path: Path) -> Path:
    return database_path.with_name(f"{database_path.name}-wal")


def is_database_empty(database_path: Path) -> bool:
    """Return whether SQLite takes the file for a new database, and so deletes its log.

    Its Unix file layer reports a size of 1 byte as 0.
    """
    return read_file_size(database_path) <= 1


def find_log_damage(database_path: Path) -> DamagedLog | None:
    """Return None if SQLite will read every commit in the database's log."""
    try:
        content = get_log_path(database_path).read_bytes()
    except FileNotFoundError:
        return None
    if (frame_count := (len(content) - LOG_HEADER_BYTES) // FRAME_BYTES) < 1:
        return None
    header = np.frombuffer(content, np.uint8, LOG_HEADER_BYTES).reshape(1, -1)
    body = np.frombuffer(content, np.uint8, frame_count * FRAME_BYTES, LOG_HEADER_BYTES)
    rows = body.reshape(frame_count, -1).copy()
    word_type = _WORD_TYPES.get(content[:4], "=u4")
    zeros = np.zeros((1, 8), np.uint8)
    is_header_intact = _verify_checksums(header[:, :24], zeros, header[:, 24:], word_type)[0]
    is_header_intact &= content[:4] in _WORD_TYPES
    word_type = word_type if is_header_intact else "=u4"
    seeds = np.vstack([header[:, 24:], rows[:-1, _CHECKSUM]])
    is_intact = _verify_frames(rows, seeds, word_type)
    # Frames from before the log's last restart have another salt.
    salt = header[0, 16:24] if is_header_intact else _find_salt(rows, is_intact)
    is_current = (rows[:, _SALT] == salt).all(axis=1)
    first_index = int(np.append(is_intact & is_current, False).argmin()) if is_header_intact else -1
    if first_index == frame_count:
        return None
    repairs = []
    if first_index >= 0 and (is_intact[first_index] or is_current[first_index]):
        is_current[first_index] = True
        repairs = _list_header_repairs(rows[first_index], seeds[first_index], word_type)
    is_commit = is_current & rows[:, 4:8].any(axis=1)
    lost_commit_count = int(np.count_nonzero(is_commit[max(first_index, 0) :]))
    if not (lost_commit_count or any(frame.page_count for frame in repairs)):
        # The frame after the last current one may have been a commit.
        stop = first_index + int(np.append(is_current[first_index:], False).argmin()) + 1
        is_damaged = first_index >= 0 and _has_invalid_header(rows[first_index:stop], content)
        return DamagedLog(first_index, False, []) if is_damaged else None
    last_index = np.flatnonzero(is_commit).max(initial=first_index)
    frames = {
        index: _decode_frame(rows[index].tobytes(), bool(is_intact[index]))
        for index in np.flatnonzero(is_current[: last_index + 1]).tolist()
    }
    variants = [*(frames | {first_index: frame} for frame in repairs), frames]
    variants.append({index: frame for index, frame in frames.items() if frame.is_intact})
    frame_lists = [list(variant.values()) for variant in variants]
    return DamagedLog(first_index, first_index < 0 or lost_commit_count > 1, frame_lists)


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


def apply_frames(database_path: Path, frames: list[Frame]) -> None:
    """Write the pages into a copy of the database file, as a checkpoint would."""
    page_counts = [frame.page_count for frame in frames if frame.is_intact]
    max_page_number = max([database_path.stat().st_size // PAGE_BYTES + len(frames), *page_counts])
    with database_path.open("r+b") as file:
        for frame in frames:
            if 0 < frame.page_number <= max_page_number:
                file.seek((frame.page_number - 1) * PAGE_BYTES)
                file.write(frame.page)


def _decode_frame(row: bytes, is_intact: bool) -> Frame:
    page_number, page_count, *_ = _FRAME_HEADER.unpack_from(row)
    return Frame(page_number, page_count, row[_FRAME_HEADER.size :], is_intact)


def _has_invalid_header(rows: _Bytes, content: bytes) -> bool:
    """Return whether SQLite cannot have written a header of `rows` to the log `content`.

    Page numbers start at 1. Each restart of the log increments the first half of the salt.
    """
    restart_count, salt = struct.unpack_from(">II", content, _RESTART_COUNT_OFFSET)
    page_numbers, _, salts = np.ascontiguousarray(rows[:, :12]).view(">u4").T
    return bool(((page_numbers == 0) | (np.uint32(salt) - salts > restart_count)).any())


def _find_salt(rows: _Bytes, is_intact: NDArray[np.bool_]) -> _Bytes:
    """Return the salt of the first intact frame. Zeroed frames match their checksums too."""
    salt: _Bytes = rows[(is_intact & rows[:, _SALT].any(axis=1)).argmax(), _SALT]
    return salt


def _list_header_repairs(row: _Bytes, seed: _Bytes, word_type: str) -> list[Frame]:
    """Return the intact frames that differ from `row` in one bit of the page number or count.

    The checksum is linear, so such a match can also come from a flipped bit in the page.
    """
    candidates = np.tile(row, (64, 1))
    candidates[:, :8] ^= np.packbits(np.eye(64, dtype=np.uint8), axis=1)
    is_intact = _verify_frames(candidates, np.tile(seed, (64, 1)), word_type)
    return [_decode_frame(candidate.tobytes(), True) for candidate in candidates[is_intact]]


def _verify_frames(rows: _Bytes, seeds: _Bytes, word_type: str) -> NDArray[np.bool_]:
    data = np.hstack([rows[:, :8], rows[:, _FRAME_HEADER.size :]])
    return _verify_checksums(data, seeds, rows[:, _CHECKSUM], word_type)


def _verify_checksums(
    data: _Bytes, seeds: _Bytes, expected: _Bytes, word_type: str
) -> NDArray[np.bool_]:
    """Compute SQLite's checksum for all rows of `data` at once."""
    words = np.ascontiguousarray(data).view(word_type).T
    first, second = np.ascontiguousarray(seeds).view(">u4").T.astype(np.uint32)
    for even_words, odd_words in zip(words[::2], words[1::2], strict=True):
        first += even_words + second
        second += odd_words + first
    stored = np.ascontiguousarray(expected).view(">u4").T
    is_equal: NDArray[np.bool_] = (first == stored[0]) & (second == stored[1])
    return is_equal
