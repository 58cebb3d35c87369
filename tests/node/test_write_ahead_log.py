"""Damage to the write-ahead log that a killed node has left behind."""

import random
import shutil
from pathlib import Path

import pytest

from meshfl.archive.layout import read_model, read_newest_epoch
from meshfl.errors import StorageError
from meshfl.protocol.records import build_epoch, compute_hash
from meshfl.storage.data_directory import Identity, format_directory, open_directory
from meshfl.storage.write_ahead_log import FRAME_BYTES, LOG_HEADER_BYTES

IDENTITY = Identity("fleet", "node-0")
LOG_NAME = "readings.sqlite-wal"
COUNT_NAME = "readings.sqlite-commits"
RESTART_COMMIT_INDEX = 48


def skip_checkpoints(store, are_skipped=True):
    """Leave commits in the log only, as earlier releases did."""
    store._run_checkpoint = lambda: are_skipped or type(store)._run_checkpoint(store)


def write_killed_directory(tmp_path, commit_count):
    """Return the files of a node that was killed after its last commit, and the rows.

    Its checkpoints were skipped, so that only the logs hold the newest commits.
    """
    generator, rows = random.Random(0), {}
    format_directory(tmp_path / "live", IDENTITY, [0], build_epoch(0, range(3)), [b"model"])
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        for number in range(commit_count):
            batch = {b"row/%d" % number: generator.randbytes(100), b"row/count": b"%4d" % number}
            skip_checkpoints(stores.readings, number != RESTART_COMMIT_INDEX)
            stores.readings.write_batch(batch)
            stores.state.write_batch(batch)
            rows |= batch
        return shutil.copytree(tmp_path / "live", tmp_path / "killed"), rows


def list_frame_offsets(content):
    offsets = range(LOG_HEADER_BYTES, len(content) - FRAME_BYTES + 1, FRAME_BYTES)
    return [offset for offset in offsets if content[offset + 8 : offset + 16] == content[16:24]]


def flip_bit(path, offset, bit=0):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1 << bit
    path.write_bytes(content)
    return content


def read_rows(directory):
    with open_directory(directory, IDENTITY) as stores:
        return dict(stores.readings.scan_prefix(b"row/"))


# After 55 commits, the log has restarted and ends with older frames.
@pytest.mark.parametrize("commit_count", [8, 55])
def test_a_flipped_bit_costs_at_most_the_row_that_holds_it(tmp_path, caplog, commit_count):
    killed, rows = write_killed_directory(tmp_path, commit_count)
    original, generator = (killed / LOG_NAME).read_bytes(), random.Random(1)
    frames = list_frame_offsets(original)
    offsets = [3, 10, 17, 30] + [
        frame + offset
        for frame in (frames[0], frames[len(frames) // 2], *frames[-2:])
        for offset in (3, 7, 9, 20, 2000, 4000)
    ]
    for offset in offsets:
        directory = shutil.copytree(killed, tmp_path / str(offset))
        damaged = flip_bit(directory / LOG_NAME, offset, generator.randrange(8))
        caplog.clear()
        intact = {k: v for k, v in rows.items() if damaged.count(k + v) == original.count(k + v)}
        assert intact.items() <= read_rows(directory).items(), offset
        assert "wrong checksum" in caplog.text
        assert next(directory.glob(f"corrupt-*/{LOG_NAME}")).read_bytes() == damaged


@pytest.mark.parametrize("block_index", [0, 1, 9])
def test_the_commits_after_a_zeroed_block_survive(tmp_path, block_index):
    directory, rows = write_killed_directory(tmp_path, 8)
    with (directory / LOG_NAME).open("r+b") as file:
        file.seek(4096 * block_index)
        file.write(bytes(4096))
    assert read_rows(directory) == rows


@pytest.mark.parametrize("commit_count", [8, 55])
@pytest.mark.parametrize("block", [bytes(4096), random.Random(2).randbytes(4096)], ids=["0", "rng"])
def test_an_overwritten_header_of_the_last_commit_is_reported(
    tmp_path, caplog, commit_count, block
):
    killed, rows = write_killed_directory(tmp_path, commit_count)
    last_offset = list_frame_offsets((killed / LOG_NAME).read_bytes())[-1]
    # The block covers a part of the header, all of it, or the header and its page.
    for offset in (-4088, -4080, -2000, 0, 8):
        directory = shutil.copytree(killed, tmp_path / str(offset))
        with (directory / LOG_NAME).open("r+b") as file:
            file.seek(last_offset + offset)
            file.write(block)
        caplog.clear()
        assert len(read_rows(directory)) >= len(rows) - 1, offset
        assert "wrong checksum" in caplog.text, offset
        assert any(directory.glob(f"corrupt-*/{LOG_NAME}"))
    assert read_rows(killed) == rows
    assert not any(killed.glob("corrupt-*"))


@pytest.mark.parametrize("removed_byte_count", [0, 1, FRAME_BYTES, FRAME_BYTES + 1])
def test_an_interrupted_append_is_no_damage(tmp_path, removed_byte_count):
    directory, rows = write_killed_directory(tmp_path, 8)
    # An interrupted commit was not counted.
    previous_directory, _ = write_killed_directory(tmp_path / "previous", 7)
    shutil.copy(previous_directory / COUNT_NAME, directory)
    content = (directory / LOG_NAME).read_bytes()
    (directory / LOG_NAME).write_bytes(content[: len(content) - removed_byte_count])
    assert len(read_rows(directory)) == len(rows) - bool(removed_byte_count)
    assert not any(directory.glob("corrupt-*"))


@pytest.mark.parametrize("commit_count", [8, 55])
@pytest.mark.parametrize("size_bytes", [20, 4096, 12_288, None])
def test_a_truncated_log_is_reported(tmp_path, caplog, commit_count, size_bytes):
    directory, rows = write_killed_directory(tmp_path, commit_count)
    (directory / LOG_NAME).write_bytes((directory / LOG_NAME).read_bytes()[:size_bytes])
    assert (read_rows(directory) != rows) == bool(size_bytes)
    assert (f"{LOG_NAME} ends inside a frame" in caplog.text) == bool(size_bytes)


@pytest.mark.parametrize("commit_count", [24, 55])
def test_a_log_truncated_between_frames_is_reported_once(tmp_path, caplog, commit_count):
    killed, rows = write_killed_directory(tmp_path, commit_count)
    content = (killed / LOG_NAME).read_bytes()
    for size_bytes in [None, 0, *list_frame_offsets(content)]:
        directory = shutil.copytree(killed, tmp_path / str(size_bytes))
        (directory / LOG_NAME).write_bytes(content[:size_bytes])
        if size_bytes is None:
            (directory / LOG_NAME).unlink()
        caplog.clear()
        assert read_rows(directory) != rows
        assert "acknowledged commits" in caplog.text, size_bytes
        kept_logs = [path.read_bytes() for path in directory.glob(f"corrupt-*/{LOG_NAME}")]
        assert kept_logs == ([content[:size_bytes]] if size_bytes else [])
        caplog.clear()
        read_rows(directory)
        assert not caplog.text


@pytest.mark.parametrize("content", [b"", bytes(12), b"\xff" * 12, b"\x01" * 5])
def test_a_damaged_commit_count_reports_no_loss(tmp_path, caplog, content):
    directory, rows = write_killed_directory(tmp_path, 8)
    (directory / COUNT_NAME).write_bytes(content)
    assert read_rows(directory) == rows
    assert not caplog.text


@pytest.mark.parametrize(
    ("frame_index", "counted_commit_count", "expected_epoch"),
    [(1, 8, -1), (2, 1, -1), (-1, 8, -1), (-1, 7, 0)],
)
def test_only_damage_to_a_completed_commit_discards_votes(
    tmp_path, frame_index, counted_commit_count, expected_epoch
):
    directory, _ = write_killed_directory(tmp_path, 8)
    counted_directory, _ = write_killed_directory(tmp_path / "counted", counted_commit_count)
    shutil.copy(counted_directory / "state.sqlite-commits", directory)
    log_path = directory / "state.sqlite-wal"
    flip_bit(log_path, list_frame_offsets(log_path.read_bytes())[frame_index] + 2000)
    with open_directory(directory, IDENTITY) as stores:
        assert read_newest_epoch(stores.state).number == expected_epoch
        assert read_model(stores.state, compute_hash(b"model")) == b"model"
    assert any(directory.glob("corrupt-*/state.sqlite-wal")) == (expected_epoch < 0)


def test_a_crash_after_the_log_was_removed_loses_no_row(tmp_path, monkeypatch):
    directory, rows = write_killed_directory(tmp_path, 8)
    flip_bit(directory / LOG_NAME, LOG_HEADER_BYTES + 2000)
    replace_path = Path.replace

    def fail_at_installation(path, target):
        if target.name == "readings.sqlite":
            raise OSError("simulated crash")
        return replace_path(path, target)

    with monkeypatch.context() as patch, pytest.raises(StorageError, match="simulated crash"):
        patch.setattr(Path, "replace", fail_at_installation)
        read_rows(directory)
    assert read_rows(directory) == rows
