"""Decides whether SQLite would discard an acknowledged commit when it opens a store.

An invalid frame is no evidence of that. Interrupted and failed commits leave frames after the end
of a healthy log, with any salt, and a frame's header can precede an outdated page. The evidence is
the commits' numbers (see commit_counter): a log is damaged only if it ends before a commit that is
known to have been completed.
"""

from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple

from meshfl.node.storage.commit_counter import find_commit_count, read_counter_file
from meshfl.node.storage.pages import PAGE_BYTES
from meshfl.node.storage.write_ahead_log import Frame, Log, is_database_empty, read_log

_LOST_FRAME = Frame(0, 0, b"", bytes(PAGE_BYTES), is_intact=False)


class DamagedLog(NamedTuple):
    # Of the first frame that SQLite does not read; -1 for the log's header.
    frame_index: int
    # What remains of the completed commits, in order. Empty if the database file is newer.
    frames: list[Frame]


def find_log_damage(database_path: Path) -> DamagedLog | None:
    """Return None if SQLite will read every completed commit that the files still hold."""
    file_count, log = read_counter_file(database_path), read_log(database_path)
    if not log.frames:
        return None
    frame_index = log.valid_frame_count if log.salt else -1
    counts = [find_commit_count(frame.page) for frame in log.frames]
    database_count, logged_count = _read_database_count(database_path), max(counts)
    if not (file_count or database_count or logged_count):
        return _find_uncounted_damage(log, frame_index)
    readable_count = max(counts[: log.list_commit_ends()[-1]], default=0) or database_count
    # A commit gets its number only after its predecessor has been completed.
    completed_count = max(file_count, database_count, logged_count - 1)
    if readable_count >= completed_count:
        return None
    if database_count > max(logged_count, readable_count):
        return DamagedLog(frame_index, [])
    if log.valid_frame_count == len(log.frames) and database_count <= readable_count:
        return None
    newest_salt = log.frames[counts.index(logged_count)].salt
    salt = log.salt or (newest_salt if logged_count > readable_count else None)
    # If the counter file lags, the last commit in the log may have been acknowledged too.
    last_count = file_count if file_count == completed_count else logged_count
    frames = _list_current_frames(log, salt)
    for end, (frame, count) in enumerate(zip(frames, accumulate(counts, max), strict=False), 1):
        if frame.is_intact and frame.page_count and count >= last_count:
            return DamagedLog(frame_index, frames[:end])
    return DamagedLog(frame_index, frames)


def _find_uncounted_damage(log: Log, frame_index: int) -> DamagedLog | None:
    """In a store of an earlier release, the evidence is a further commit after an unread one."""
    salt = log.salt or next((frame.salt for frame in log.frames if frame.is_intact), None)
    frames = _list_current_frames(log, salt)
    ends = [end for end, frame in enumerate(frames, 1) if frame.page_count and end > frame_index]
    return DamagedLog(frame_index, frames[: ends[-1]]) if len(ends) > bool(log.salt) else None


def _list_current_frames(log: Log, salt: bytes | None) -> list[Frame]:
    """Return the frames that have `salt` or continue the checksum of one, with gaps filled."""
    frames: list[Frame] = []
    is_current = log.salt is not None
    for index, frame in enumerate(log.frames):
        if is_current := frame.salt == salt or (is_current and frame.is_intact):
            frames += [_LOST_FRAME] * (index - len(frames)) + [frame]
    return frames


def _read_database_count(database_path: Path) -> int:
    if is_database_empty(database_path):
        return 0
    with database_path.open("rb") as file:
        pages = iter(partial(file.read, PAGE_BYTES), b"")
        return max(find_commit_count(page.ljust(PAGE_BYTES, b"\0")) for page in pages)
