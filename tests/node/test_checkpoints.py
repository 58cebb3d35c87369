"""Each commit of readings is durable in both the log and the database file."""

import errno
import os
import random
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import chain

import numpy as np
import pytest

from meshfl.readings.log import MAX_CHUNK_READINGS, READING_TYPE, ReadingLog
from meshfl.storage.data_directory import READINGS_FILE, READINGS_LOG_BYTES, open_directory
from meshfl.storage.pages import PAGE_BYTES
from meshfl.storage.store import SqliteStore, UnavailableStoreError, UncertainWriteError
from tests.node.test_store_crashes import (
    SECTOR_BYTES,
    apply_batch,
    draw_batch,
    limit_free_space,
    read_files,
    record_crashes,
    restore_files,
)
from tests.node.test_write_ahead_log import (
    COUNT_NAME,
    IDENTITY,
    LOG_NAME,
    flip_bit,
    list_frame_offsets,
    read_rows,
    skip_checkpoints,
)
from tests.support.sqlite_writes import intercept_writes
from tests.support.tracing import require_strace

WRITER = """
import os, pathlib, sys
from meshfl.storage.data_directory import Identity, open_directory
with open_directory(pathlib.Path(sys.argv[1]), Identity("fleet", "node-0")) as stores:
    for number in range(61):
        getattr(stores, sys.argv[2]).write_batch({b"row/%d" % number: b"value"})
        os.write(1, b"returned")
    os._exit(0)
"""


def trace_commits(directory, store_name):
    require_strace()
    command = ["strace", "-y", "-e", "trace=write,pwrite64,fsync,fdatasync", sys.executable]
    trace = subprocess.run(
        [*command, "-c", WRITER, directory, store_name], capture_output=True, text=True, check=True
    ).stderr
    return trace.split('"returned"')[1:-1]


def test_a_commit_of_the_state_syncs_the_log_and_then_the_counter(tmp_path):
    commits = trace_commits(tmp_path, "state")
    assert len(commits) == 60
    for commit in commits:
        calls = re.findall(r"(sync|pwrite64)\(\d+<[^>]*state.sqlite-(\w+)>", commit)
        assert calls[-3:] == [("sync", "wal"), ("pwrite64", "commits"), ("sync", "commits")]


def test_a_commit_syncs_the_log_the_doublewrite_file_and_the_database_once(tmp_path):
    sync_counts = Counter()
    for commit in trace_commits(tmp_path, "readings"):
        calls = [line for line in commit.splitlines() if READINGS_FILE in line]
        log_calls = [call for call in calls if f"{LOG_NAME}>" in call]
        database_calls = [call for call in calls if f"{READINGS_FILE}>" in call]
        stages = log_calls, [call for call in calls if "-doublewrite>" in call], database_calls
        assert [call for call in calls if COUNT_NAME not in call] == list(chain(*stages))
        assert all("sync(" in stage[-1] for stage in stages)
        sync_counts[commit.count("sync(")] += 1
    # The fourth is that of the header of a restarted log.
    assert sync_counts.keys() == {3, 4}
    assert sync_counts[3] >= 54
    assert (tmp_path / LOG_NAME).stat().st_size < 2 * READINGS_LOG_BYTES


@pytest.mark.parametrize("has_backup", [False, True])
def test_damage_to_a_checkpointed_log_changes_no_row(tmp_path, has_backup):
    generator, rows = random.Random(0), {}
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        for number in range(5):
            skip_checkpoints(stores.readings, has_backup and number < 4)
            stores.readings.write_batch(batch := draw_batch(generator))
            rows = apply_batch(rows, batch)
        files = read_files(tmp_path / "live")
    for start in list_frame_offsets(files[LOG_NAME]):
        for offset in (start + 3, start + 9, start + generator.randrange(4000), start + 4100):
            content = bytearray(files[LOG_NAME])
            if generator.random() < 0.5:
                content[offset] ^= 1
            else:
                sector_offset = offset - offset % SECTOR_BYTES
                content[sector_offset : sector_offset + SECTOR_BYTES] = bytes(SECTOR_BYTES)
            damaged = {LOG_NAME: content, COUNT_NAME: generator.choice([b"", files[COUNT_NAME]])}
            assert read_rows(restore_files(tmp_path / "crashed", files | damaged)) == rows, offset


def test_a_damaged_log_is_salvaged_after_an_interrupted_checkpoint(tmp_path):
    rows = {b"row/%d" % number: bytes(3000) for number in range(6)}
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        stores.readings.write_batch(rows)
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        skip_checkpoints(stores.readings)
        for key in rows:
            rows[key] = b"\1" * 3000
            stores.readings.write_batch({key: rows[key]})
        skip_checkpoints(stores.readings, False)
        with record_crashes(tmp_path / "live") as crashes:
            stores.readings.write_batch({})
    for files in crashes:
        directory = restore_files(tmp_path / "crashed", files)
        # No row is at this offset of a page.
        flip_bit(directory / LOG_NAME, list_frame_offsets(files[LOG_NAME])[-3] + 200)
        assert read_rows(directory) == rows


@pytest.mark.parametrize("does_disk_recover", [False, True])
def test_a_failed_sync_of_the_database_loses_nothing(tmp_path, monkeypatch, does_disk_recover):
    def discard_unsynced_pages(descriptor):
        if not os.path.samefile(descriptor, stores.readings.path):
            return
        os.pwrite(descriptor, synced_content, 0)
        os.ftruncate(descriptor, len(synced_content))
        raise OSError(errno.EIO, "simulated failure")

    rows = {b"row/0": random.Random(1).randbytes(2 * READINGS_LOG_BYTES)}
    with open_directory(tmp_path, IDENTITY) as stores:
        synced_content = stores.readings.path.read_bytes()
        skip_checkpoints(stores.readings)
        stores.readings.write_batch(rows)
        skip_checkpoints(stores.readings, False)
        monkeypatch.setattr(os, "fdatasync", discard_unsynced_pages)
        for key in (b"reverted", b"row/refused"):
            with pytest.raises(UnavailableStoreError, match="simulated failure"):
                stores.readings.write_batch({key: b"value"})
        assert dict(stores.readings.scan_prefix(b"row/")) == rows
        monkeypatch.undo()
        if does_disk_recover:
            stores.readings.write_batch({b"other": b"value"})
            (tmp_path / LOG_NAME).unlink()
    assert read_rows(tmp_path) == rows
    with open_directory(tmp_path, IDENTITY) as stores:
        assert stores.readings.read_value(b"reverted") is None
    assert not any(tmp_path.glob("corrupt-*"))


def test_a_read_during_a_failing_sync_sees_no_discarded_page(tmp_path, monkeypatch):
    def discard_page_and_read(descriptor):
        if os.path.samefile(descriptor, store.path):
            os.pwrite(descriptor, bytes(PAGE_BYTES), os.fstat(descriptor).st_size - PAGE_BYTES)
            reads.append(executor.submit(store.scan_prefix, b"row/"))
            reads[-1].exception()
            raise OSError(errno.EIO, "simulated failure")

    rows, reads = {b"row/%d" % number: b"\1" * 900 for number in range(8)}, []
    with open_directory(tmp_path, IDENTITY) as (_, store), ThreadPoolExecutor(1) as executor:
        store.write_batch(rows)
        monkeypatch.setattr(os, "fdatasync", discard_page_and_read)
        with pytest.raises(UnavailableStoreError, match="simulated failure"):
            store.write_batch(batch := dict.fromkeys(rows, b"\2" * 3000))
        assert dict(reads[0].result()) in (rows, batch)


def test_a_log_that_cannot_grow_is_restarted(tmp_path):
    with open_directory(tmp_path, IDENTITY) as stores, limit_free_space(tmp_path, 0):
        for number in range(20):
            stores.readings.write_batch({b"row/0": b"%d" % number})
    assert read_rows(tmp_path) == {b"row/0": b"19"}


@pytest.mark.parametrize("free_page_count", range(4))
def test_a_full_disk_leaves_the_database_file_consistent(tmp_path, caplog, free_page_count):
    directory = tmp_path / "live"
    old_rows = {b"row/%d" % number: b"\1" * 900 for number in range(8)}
    new_rows = dict.fromkeys(old_rows, b"\2" * 3000)
    with open_directory(directory, IDENTITY) as stores:
        # After these commits, the log has space for the next one.
        for _ in range(40):
            stores.readings.write_batch(old_rows)
        with (
            limit_free_space(directory, free_page_count * PAGE_BYTES),
            pytest.raises(UnavailableStoreError, match="full"),
        ):
            content = stores.readings.path.read_bytes()
            stores.readings.write_batch(new_rows)
        assert stores.readings.path.read_bytes() == content
        assert read_rows(restore_files(tmp_path / "copy", read_files(directory))) == old_rows
    # An earlier release has left a commit in the log, for which the database has no space.
    with SqliteStore(directory / READINGS_FILE) as store:
        store.start_counting_commits()
        store.write_batch(new_rows)
        directory = restore_files(tmp_path / "killed", read_files(directory))
    with (
        limit_free_space(directory, free_page_count * PAGE_BYTES),
        open_directory(directory, IDENTITY),
    ):
        snapshots = [read_files(directory)]
    assert f"keep {LOG_NAME}" in caplog.text
    with limit_free_space(directory, 0):
        assert read_rows(directory) == new_rows
    for files in [*snapshots, read_files(directory)]:
        assert read_rows(restore_files(tmp_path / "copy", files)) == new_rows
        assert read_rows(restore_files(tmp_path / "copy", files | {LOG_NAME: b""})) == old_rows
        assert not any(tmp_path.glob("copy/corrupt-*"))


def test_a_reserved_page_is_not_taken_for_a_checkpointed_one(tmp_path):
    rows = {b"row/%d" % number: b"\1" * 3000 for number in range(6)}
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        skip_checkpoints(stores.readings)
        stores.readings.write_batch(rows)
        skip_checkpoints(stores.readings, False)
        with record_crashes(tmp_path / "live") as crashes:
            stores.readings.write_batch(batch := {b"row/5": b"\2" * 3000})
    log = crashes[-1][LOG_NAME]
    for files in (files for files in crashes if files[LOG_NAME] == log):
        directory = restore_files(tmp_path / "crashed", files)
        flip_bit(directory / LOG_NAME, list_frame_offsets(log)[-1] + 200)
        assert read_rows(directory) in (rows, rows | batch)


@pytest.mark.parametrize("can_copy_log", [False, True])
def test_a_damaged_redundant_log_needs_no_free_space(tmp_path, monkeypatch, caplog, can_copy_log):
    def refuse_copy(*_):
        raise OSError(errno.ENOSPC, "full")

    generator, rows = random.Random(0), {}
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        for _ in range(5):
            stores.readings.write_batch(batch := draw_batch(generator))
            rows = apply_batch(rows, batch)
        files = read_files(tmp_path / "live")
    if not can_copy_log:
        monkeypatch.setattr("shutil.copyfile", refuse_copy)
    for start in list_frame_offsets(files[LOG_NAME]):
        for offset in (3, 7, 9, 20, 4100):
            directory = restore_files(tmp_path / "crashed", files)
            damaged_log = flip_bit(directory / LOG_NAME, start + offset)
            caplog.clear()
            with limit_free_space(directory, 0):
                assert read_rows(directory) == rows
            copies = [path.read_bytes() for path in directory.glob("corrupt-*/*")]
            assert copies == [damaged_log] * (can_copy_log and "wrong checksum" in caplog.text)


def test_a_split_that_is_reverted_during_a_read_repeats_no_reading(tmp_path):
    readings = np.zeros(MAX_CHUNK_READINGS + 1, READING_TYPE)
    readings["timestamp_us"] = np.arange(len(readings))
    with SqliteStore(tmp_path / READINGS_FILE) as store:
        log = ReadingLog(store)
        store.write_batch(previous_rows := log.build_chunk_rows(0, readings[1:]))
        store.write_batch(split_rows := log.build_chunk_rows(0, readings[:1]))
        newest_run = next(runs := log.read_backward(0, 0, len(readings)))
        store.write_batch(dict.fromkeys(split_rows) | previous_rows)
        assert np.array_equal(np.concatenate([*runs, newest_run]), readings[1:])


def test_an_interrupted_checkpoint_survives_a_truncated_log(tmp_path):
    old_rows = {b"row/%d" % number: b"\1" * 900 for number in range(8)}
    with open_directory(tmp_path / "live", IDENTITY) as (_, store):
        store.write_batch(old_rows)
        with record_crashes(tmp_path / "live") as crashes:
            store.write_batch(dict.fromkeys(old_rows, b"\2" * 3000))
    for files in crashes:
        directory = restore_files(tmp_path / "crashed", files | {LOG_NAME: b""})
        assert read_rows(directory).keys() == old_rows.keys()


def test_a_commit_during_a_backup_survives_a_truncated_log(tmp_path):
    generator, rows = random.Random(0), {}
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        stores.readings.is_log_restart_paused = True
        for _ in range(20):
            previous_log = (tmp_path / "live" / LOG_NAME).read_bytes()
            stores.readings.write_batch(batch := draw_batch(generator))
            rows, files = apply_batch(rows, batch), read_files(tmp_path / "live")
            assert files[LOG_NAME].startswith(previous_log)
            for log in (b"", previous_log):
                assert read_rows(restore_files(tmp_path / "copy", files | {LOG_NAME: log})) == rows
    assert len(previous_log) > READINGS_LOG_BYTES


def test_each_level_of_free_space_acknowledges_only_what_survives_a_truncated_log(tmp_path):
    generator, rows, directory = random.Random(0), {}, tmp_path / "live"
    with open_directory(directory, IDENTITY) as stores:
        for number in range(40):
            stores.readings.write_batch({b"other": b"%d" % number})
        for number in range(32):
            batch = {b"row/%d" % number: generator.randbytes(generator.choice([100, 3000, 20_000]))}
            with limit_free_space(directory, number % 8 * 2048), suppress(UnavailableStoreError):
                stores.readings.write_batch(batch)
                rows |= batch
            files = read_files(directory)
            for log in (b"", files[LOG_NAME]):
                assert read_rows(restore_files(tmp_path / "copy", files | {LOG_NAME: log})) == rows
    assert 0 < len(rows) < 32


@pytest.mark.parametrize("is_log_writable", [True, False])
@pytest.mark.parametrize("written_page_count", range(4))
def test_a_commit_without_a_checkpoint_is_refused(tmp_path, written_page_count, is_log_writable):
    """A full copy-on-write file system also refuses to overwrite a page."""

    def refuse_write(descriptor, _):
        is_database = os.path.samefile(descriptor, store.path)
        write_counts[is_database] += 1
        if write_counts[True] > written_page_count and (is_database or not is_log_writable):
            raise OSError(errno.ENOSPC, "full")

    directory, write_counts = tmp_path / "live", Counter()
    rows = {b"row/0": b"old", b"row/1": b"old"}
    batch = {b"row/0": b"new", b"row/1": None, b"row/2": b"\1" * 20_000}
    with open_directory(directory, IDENTITY) as (_, store):
        store.write_batch(rows)
        with intercept_writes(refuse_write):
            with pytest.raises(UnavailableStoreError, match="full") as error:
                store.write_batch(batch)
            assert (error.type is UncertainWriteError) != is_log_writable
            files = read_files(directory)
            with pytest.raises(UnavailableStoreError, match="full") as error:
                store.write_batch({b"row/3": b"refused"})
            assert error.type is UnavailableStoreError and read_files(directory) == files
        rows = rows if is_log_writable else apply_batch(rows, batch)
        assert dict(store.scan_prefix(b"row/")) == rows
        assert read_rows(restore_files(tmp_path / "copy", files)) == rows
        store.write_batch(batch := {b"row/4": b"accepted"})
        files = read_files(directory) | {LOG_NAME: b""}
    assert read_rows(restore_files(tmp_path / "copy", files)) == rows | batch
