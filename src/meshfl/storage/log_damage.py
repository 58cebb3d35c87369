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

from meshfl.storage.commit_counter import find_commit_count, read_counter_file
from meshfl.storage.doublewrite import RESERVED_PAGE
from meshfl.storage.pages import PAGE_BYTES
from meshfl.storage.write_ahead_log import Frame, Log, is_database_empty, read_log

_LOST_FRAME = Frame(0, 0, b"", bytes(PAGE_BYTES), is_intact=False)


class DamagedLog(NamedTuple):
    # Of the first frame that SQLite does not read; -1 for the log's header.
    frame_index: int
    # What remains of the completed commits, in order. Empty if the database file holds them.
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
    # The commits that create a store, and those of an earlier release, have the count 0.
    readable_count = max(counts[: log.list_commit_ends()[-1]], default=database_count)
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
    end = _find_commit_end(frames, counts, database_count)
    # A log that ends inside the database's last commit has nothing of a later one.
    is_newest = database_count == completed_count or (
        database_count == logged_count > 0 and not end
    )
    if is_newest and _is_checkpointed(
        database_path, frames[:end] if end else [*frames, _LOST_FRAME]
    ):
        return DamagedLog(frame_index, [])
    return DamagedLog(frame_index, frames[: _find_commit_end(frames, counts, last_count)])


def _find_commit_end(frames: list[Frame], counts: list[int], commit_count: int) -> int | None:
    """Return the frame count after the first intact commit frame from commit `commit_count` on."""
    for end, (frame, count) in enumerate(zip(frames, accumulate(counts, max), strict=False), 1):
        if frame.is_intact and frame.page_count and count >= commit_count:
            return end
    return None


def _is_checkpointed(database_path: Path, frames: list[Frame]) -> bool:
    """Return whether each page in the database file is as new as its last intact frame.

    The commit count does not show that, since a checkpoint can end after any page. A page that
    differs is newer only if a later, damaged frame may be its source.
    """
    last_indexes = {f.page_number: index for index, f in enumerate(frames) if f.is_intact}
    with database_path.open("rb") as file:
        for page_number, index in last_indexes.items():
            file.seek((page_number - 1) * PAGE_BYTES)
            if len(page := file.read(PAGE_BYTES)) < PAGE_BYTES or page == RESERVED_PAGE:
                return False
            if page != frames[index].page and not any(
                frame is _LOST_FRAME or frame.page_number == page_number or frame.page == page
                for frame in frames[index + 1 :]
            ):
                return False
    return True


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
