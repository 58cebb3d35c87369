"""A checkpoint that a crash or a disk error interrupts needs no write-ahead log."""

import errno
import os
import random

import pytest

from meshfl.storage.backup import back_up_directory
from meshfl.storage.data_directory import READINGS_FILE, open_directory
from meshfl.storage.store import UnavailableStoreError
from tests.node.test_store_crashes import (
    apply_batch,
    draw_batch,
    mix_sectors,
    read_files,
    record_crashes,
    restore_files,
)
from tests.node.test_write_ahead_log import IDENTITY, LOG_NAME, read_rows, write_killed_directory
from tests.support.sqlite_writes import intercept_writes

DOUBLEWRITE_NAME = "readings.sqlite-doublewrite"


@pytest.mark.parametrize("is_log_restart_paused", [False, True])
def test_a_crash_at_each_write_survives_a_truncated_log(tmp_path, caplog, is_log_restart_paused):
    generator, rows, directory = random.Random(0), {}, tmp_path / "live"
    with open_directory(directory, IDENTITY) as (_, store):
        store.is_log_restart_paused = is_log_restart_paused
        for _ in range(12):
            with record_crashes(directory) as crashes:
                store.write_batch(batch := draw_batch(generator))
            previous_rows, rows = rows, apply_batch(rows, batch)
            old, new = crashes[0], crashes[-1]
            # A power loss leaves any sectors of the file that is being written.
            for name in (DOUBLEWRITE_NAME, READINGS_FILE, READINGS_FILE):
                torn = mix_sectors(generator, old[name], new[name])
                crashes.append(new | {READINGS_FILE: old[READINGS_FILE], name: torn})
            for files in (files for files in crashes if files[LOG_NAME] == new[LOG_NAME]):
                size_bytes = generator.choice([0, generator.randrange(len(new[LOG_NAME]))])
                files = files | {LOG_NAME: new[LOG_NAME][:size_bytes]}
                assert read_rows(restore_files(tmp_path / "copy", files)) in (previous_rows, rows)
    assert "that its index lists" not in caplog.text
    assert not (directory / DOUBLEWRITE_NAME).exists()


def test_a_doublewrite_file_changes_no_older_or_newer_database(tmp_path):
    generator, rows, states = random.Random(1), {}, []
    # After this commit, the next ones change only pages that it has appended.
    batches = [{b"row/%d" % number: b"\1" * 3000 for number in range(6)}, {b"row/5": b"\2" * 3000}]
    with open_directory(tmp_path / "live", IDENTITY) as (_, store):
        for batch in batches + [draw_batch(generator) for _ in range(6)]:
            store.write_batch(batch)
            states.append((rows := apply_batch(rows, batch), read_files(tmp_path / "live")))
    for index, (rows, files) in enumerate(states):
        for _, other_files in states[: index + 1] + states[index + 2 :]:
            replaced = {LOG_NAME: b"", DOUBLEWRITE_NAME: other_files[DOUBLEWRITE_NAME]}
            assert read_rows(restore_files(tmp_path / "copy", files | replaced)) == rows
            assert not any(tmp_path.glob("copy/corrupt-*"))


@pytest.mark.parametrize("written_page_count", range(6))
def test_a_failed_checkpoint_survives_a_truncated_log(tmp_path, written_page_count):
    def refuse_write(descriptor, _):
        if os.path.samefile(descriptor, store.path) and next(allowed_writes, None) is None:
            raise OSError(errno.EIO, "simulated failure")

    rows = {b"row/%d" % number: b"\1" * 900 for number in range(8)}
    allowed_writes = iter(range(written_page_count))
    with open_directory(tmp_path, IDENTITY) as (_, store):
        store.write_batch(rows)
        with intercept_writes(refuse_write), pytest.raises(UnavailableStoreError):
            store.write_batch(dict.fromkeys(rows, b"\2" * 3000))
    (tmp_path / LOG_NAME).unlink()
    assert read_rows(tmp_path) == rows


def test_a_failing_sync_and_its_revert_survive_a_truncated_log(tmp_path, monkeypatch):
    def refuse_sync(descriptor):
        if os.path.samefile(descriptor, store.path):
            raise OSError(errno.EIO, "simulated failure")

    rows, generator = {b"row/%d" % number: b"\1" * 900 for number in range(8)}, random.Random(2)
    with open_directory(tmp_path / "live", IDENTITY) as (_, store):
        store.write_batch(rows)
        content = store.path.read_bytes()
        monkeypatch.setattr(os, "fdatasync", refuse_sync)
        for _ in range(3):
            with pytest.raises(UnavailableStoreError):
                store.write_batch(dict.fromkeys(rows, b"\2" * 3000))
            files = read_files(tmp_path / "live")
            content = mix_sectors(generator, content, files[READINGS_FILE])
            files |= {READINGS_FILE: content, LOG_NAME: b""}
            assert read_rows(restore_files(tmp_path / "copy", files)) == rows


def test_the_checkpoint_at_the_close_survives_a_truncated_log(tmp_path):
    directory, rows = write_killed_directory(tmp_path, 45)
    content = (directory / READINGS_FILE).read_bytes()
    with record_crashes(directory) as crashes:
        read_rows(directory)
    crashes = [files for files in crashes if not files[READINGS_FILE].startswith(content)]
    assert crashes
    for files in crashes:
        assert read_rows(restore_files(tmp_path / "copy", files | {LOG_NAME: b""})) == rows


def test_a_backup_completes_an_interrupted_checkpoint(tmp_path):
    directory, rows = write_killed_directory(tmp_path, 40)
    with open_directory(directory, IDENTITY) as (_, store):
        store.write_batch({})
        with record_crashes(directory) as crashes:
            store.write_batch(rows := dict.fromkeys(rows, b"\2" * 500))
    for index, files in enumerate(crashes[-5:]):
        directory = restore_files(tmp_path / "copy", files | {LOG_NAME: b""})
        back_up_directory(IDENTITY.node, directory, backup := tmp_path / f"backup-{index}")
        assert not (backup / DOUBLEWRITE_NAME).exists()
        assert read_rows(backup) == rows


def test_an_unusable_doublewrite_file_refuses_no_commit(tmp_path):
    (tmp_path / DOUBLEWRITE_NAME).mkdir()
    with open_directory(tmp_path, IDENTITY) as (_, store):
        store.write_batch(rows := {b"row/0": b"value"})
    assert read_rows(tmp_path) == rows
