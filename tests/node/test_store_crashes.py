"""A crash at every write of a commit and of a repair, every level of free space, and I/O errors."""

import errno
import os
import random
import shutil
import subprocess
import sys
from contextlib import contextmanager, suppress

import pytest

from meshfl.archive.layout import read_states
from meshfl.errors import CorruptStoreError
from meshfl.node.options import ExitCode
from meshfl.node.storage.export import open_snapshot
from meshfl.storage.backup import back_up_directory
from meshfl.storage.data_directory import READINGS_FILE, open_directory
from meshfl.storage.pages import PAGE_BYTES
from meshfl.storage.store import UnavailableStoreError
from meshfl.storage.write_ahead_log import FRAME_BYTES, LOG_HEADER_BYTES
from tests.node.test_write_ahead_log import (
    COUNT_NAME,
    IDENTITY,
    LOG_NAME,
    flip_bit,
    list_frame_offsets,
    read_rows,
    skip_checkpoints,
    write_killed_directory,
)
from tests.support.sqlite_writes import intercept_writes
from tests.support.tracing import require_strace

SECTOR_BYTES = 512


def read_files(directory):
    paths = filter(os.path.isfile, directory.rglob("*"))
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


def restore_files(directory, files):
    shutil.rmtree(directory, ignore_errors=True)
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
    return directory


def draw_batch(generator):
    """Insert, replace and delete rows, of which some need overflow pages."""
    sizes = generator.choices([0, 100, 1500, 9000], k=generator.choice([1, 4]))
    return {b"row/%d" % generator.randrange(12): generator.randbytes(n) or None for n in sizes}


def apply_batch(rows, batch):
    return {key: value for key, value in (rows | batch).items() if value is not None}


@contextmanager
def record_crashes(directory):
    """Yield a list that gets the files before each write, rename, link and deletion."""
    crashes = []

    def record_files(*_):
        crashes.append(read_files(directory))

    def wrap_function(function):
        return lambda *arguments, **options: record_files() or function(*arguments, **options)

    with intercept_writes(record_files), pytest.MonkeyPatch.context() as patch:
        for name in ("link", "rename", "replace", "unlink"):
            patch.setattr(os, name, wrap_function(getattr(os, name)))
        yield crashes
    assert crashes
    record_files()


@contextmanager
def limit_free_space(directory, free_bytes):
    def count_used_bytes():
        statuses = map(os.stat, filter(os.path.isfile, directory.rglob("*")))
        return sum({status.st_ino: status.st_size for status in statuses}.values())

    def check_space(descriptor, end_offset):
        added_bytes = end_offset - os.fstat(descriptor).st_size
        if added_bytes > max(capacity_bytes - count_used_bytes(), 0):
            raise OSError(errno.ENOSPC, "full")

    def write_if_space_is_free(descriptor, content, offset):
        check_space(descriptor, offset + len(content))
        return write_bytes(descriptor, content, offset)

    capacity_bytes, write_bytes = count_used_bytes() + free_bytes, os.pwrite
    with intercept_writes(check_space), pytest.MonkeyPatch.context() as patch:
        patch.setattr(os, "pwrite", write_if_space_is_free)
        yield


def check_start_without_repair(directory, *possible_rows):
    with limit_free_space(directory, 0):
        assert (rows := read_rows(directory)) in possible_rows
    assert read_rows(directory) == rows
    assert not any(directory.glob("corrupt-*"))


@pytest.mark.parametrize(
    ("commits_per_checkpoint", "is_log_restart_paused"), [(1, False), (1, True), (3, False)]
)
def test_a_crash_at_each_write_of_a_commit_loses_nothing(
    tmp_path, caplog, commits_per_checkpoint, is_log_restart_paused
):
    generator, rows = random.Random(0), {}
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        for store in stores:
            store.is_log_restart_paused = is_log_restart_paused
        for number in range(10):
            if commits_per_checkpoint > 1:
                skip_checkpoints(stores.readings, number % commits_per_checkpoint > 0)
            with record_crashes(tmp_path / "live") as crashes:
                stores.readings.write_batch(batch := draw_batch(generator))
                stores.state.write_batch({b"number": b"%d" % number})
            previous_rows, rows = rows, apply_batch(rows, batch)
            for files in crashes:
                directory = restore_files(tmp_path / "crashed", files)
                check_start_without_repair(directory, previous_rows, rows)
            assert read_rows(directory) == rows
    assert "ERROR" not in caplog.text


def mix_sectors(generator, old, new):
    offsets, old = range(0, len(new), SECTOR_BYTES), old.ljust(len(new), b"\0")
    return b"".join(generator.choice([old, new])[start:][:SECTOR_BYTES] for start in offsets)


def test_a_power_loss_with_any_unsynced_sectors_loses_nothing(tmp_path):
    generator, rows = random.Random(1), {}
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        for _ in range(40):
            skip_checkpoints(stores.readings, generator.random() < 0.5)
            old = read_files(tmp_path / "live")
            stores.readings.write_batch(batch := draw_batch(generator))
            new = read_files(tmp_path / "live")
            previous_rows, rows = rows, apply_batch(rows, batch)
            for files, name in ((old, LOG_NAME), (new, READINGS_FILE)):
                unsynced = {name: mix_sectors(generator, old[name], new[name])}
                unsynced[COUNT_NAME] = generator.choice([b"", old[COUNT_NAME]])
                directory = restore_files(tmp_path / "crashed", files | unsynced)
                check_start_without_repair(directory, previous_rows, rows)


def test_a_crash_at_each_level_of_free_space_keeps_exactly_the_acknowledged_rows(tmp_path, caplog):
    generator, rows, failure_count = random.Random(2), {}, 0
    for free_bytes in range(0, 16 * PAGE_BYTES, PAGE_BYTES // 2):
        with (
            open_directory(tmp_path / "live", IDENTITY) as stores,
            limit_free_space(tmp_path / "live", free_bytes),
        ):
            # Each commit is shorter than its predecessor, whose frames remain after it.
            for size in (70_000, 30_000, 9000, 100):
                batch = {b"row/%d/%d" % (free_bytes, size): generator.randbytes(size)}
                failure_count += 1
                with suppress(UnavailableStoreError):
                    stores.readings.write_batch(batch)
                    rows, failure_count = rows | batch, failure_count - 1
            files = read_files(tmp_path / "live")
        check_start_without_repair(restore_files(tmp_path / "crashed", files), rows)
    assert rows and failure_count
    assert "ERROR" not in caplog.text


@pytest.fixture(params=[READINGS_FILE, LOG_NAME])
def damaged(tmp_path, request):
    """A directory whose readings need a repair that loses no row, and those rows."""
    directory, rows = write_killed_directory(tmp_path, 55)
    if request.param == READINGS_FILE:
        read_rows(directory)
    flip_bit(directory / request.param, PAGE_BYTES if request.param == READINGS_FILE else 17)
    return directory, rows


def test_a_crash_at_each_step_of_a_repair_loses_nothing(tmp_path, damaged):
    directory, rows = damaged
    originals = {
        name: content
        for name, content in read_files(directory).items()
        if name in (READINGS_FILE, LOG_NAME)
    }
    with record_crashes(directory) as crashes:
        read_rows(directory)
    for files in crashes:
        directory = restore_files(tmp_path / "crashed", files)
        with open_snapshot(directory, READINGS_FILE) as store:
            assert dict(store.scan_prefix(b"row/")) == rows
        assert read_rows(directory) == rows
        [quarantine_directory] = filter(os.path.isdir, directory.iterdir())
        assert originals.items() <= read_files(quarantine_directory).items()


def test_a_repair_at_each_level_of_free_space_is_complete_or_changes_nothing(tmp_path, damaged):
    def select_readings(files):
        return {name: content for name, content in files.items() if not name.startswith("state")}

    files, rows, outcomes = read_files(damaged[0]), damaged[1], set()
    files = select_readings(files)
    for free_bytes in range(0, 32 * PAGE_BYTES, PAGE_BYTES // 2):
        directory = restore_files(tmp_path / "full", files)
        try:
            with limit_free_space(directory, free_bytes):
                assert read_rows(directory) == rows
            outcomes.add("repaired")
        except UnavailableStoreError:
            assert select_readings(read_files(directory)) == files
            outcomes.add("refused")
        assert read_rows(directory) == rows
    assert outcomes == {"repaired", "refused"}


def test_the_log_of_readings_never_holds_the_only_copy_of_a_commit(tmp_path):
    generator, rows = random.Random(3), {}
    with open_directory(tmp_path / "live", IDENTITY) as stores:
        for _ in range(6):
            stores.readings.write_batch(batch := draw_batch(generator))
            rows, files = apply_batch(rows, batch), read_files(tmp_path / "live")
            for size_bytes in (0, *range(LOG_HEADER_BYTES, len(files[LOG_NAME]), FRAME_BYTES // 2)):
                truncated = {LOG_NAME: files[LOG_NAME][:size_bytes], COUNT_NAME: b""}
                assert read_rows(restore_files(tmp_path / "crashed", files | truncated)) == rows


def test_a_truncated_log_does_not_undo_its_own_checkpoint(tmp_path):
    directory, rows = write_killed_directory(tmp_path, 8)
    with open_directory(directory, IDENTITY) as stores:
        stores.readings.write_batch({})
        files = read_files(directory)
    for size_bytes in list_frame_offsets(files[LOG_NAME]):
        truncated = {LOG_NAME: files[LOG_NAME][:size_bytes]}
        assert read_rows(restore_files(tmp_path / "crashed", files | truncated)) == rows


@pytest.mark.parametrize("frame_index", [0, 9, -1])
def test_a_state_that_lost_commits_is_reported_and_votes_as_empty(tmp_path, caplog, frame_index):
    directory, _ = write_killed_directory(tmp_path, 8)
    log_path = directory / "state.sqlite-wal"
    os.truncate(log_path, list_frame_offsets(log_path.read_bytes())[frame_index])
    with pytest.raises(CorruptStoreError, match="lacks acknowledged commits"):
        back_up_directory(IDENTITY.node, directory, tmp_path / "backup")
    for _ in range(2):
        with open_directory(directory, IDENTITY) as stores:
            assert read_states(stores.state)[0][0].is_empty
    assert caplog.text.count("state.sqlite lacks its last") == 1


def test_a_state_whose_log_is_truncated_after_a_power_loss_votes_as_empty(tmp_path):
    directory, _ = write_killed_directory(tmp_path, 8)
    for name in ("state.sqlite-wal", "state.sqlite-commits"):
        os.truncate(directory / name, 0)
    with open_directory(directory, IDENTITY) as stores:
        assert read_states(stores.state)[0][0].is_empty


def test_a_damaged_counter_of_the_state_is_reported_once(tmp_path, caplog):
    directory, _ = write_killed_directory(tmp_path, 8)
    with open_directory(directory, IDENTITY) as stores:
        assert not read_states(stores.state)[0][0].is_empty
    flip_bit(directory / "state.sqlite-commits", 7)
    for _ in range(2):
        with open_directory(directory, IDENTITY) as stores:
            assert read_states(stores.state)[0][0].is_empty
    assert caplog.text.count("state.sqlite may lack acknowledged commits") == 1


FAILING_WRITER = """
import os, pathlib, sys
from meshfl.storage.data_directory import Identity, open_directory
with open_directory(pathlib.Path(sys.argv[1]), Identity("fleet", "node-0")) as stores:
    try:
        stores.readings.write_batch({b"row/new": b"value"})
    except Exception as error:
        print(type(error).__name__, end="", flush=True)
    os._exit(0)
"""


def test_a_write_is_found_after_a_crash_only_if_it_succeeded_whichever_fsync_fails(tmp_path):
    require_strace()
    outcomes = set()
    # strace fails the call with that number, or with `+` all calls from it on.
    for numbers in (f"{number}{suffix}" for number in range(1, 6) for suffix in ("", "+")):
        read_rows(directory := tmp_path / numbers)
        command = ["strace", "-qqo", os.devnull, "-P", directory / LOG_NAME]
        command += ["-P", directory / READINGS_FILE]
        command += ["-e", f"inject=fdatasync:error=EIO:when={numbers}"]
        command += ["-e", "inject=fsync:error=EIO"] if numbers.endswith("+") else []
        command += [sys.executable, "-c", FAILING_WRITER, directory]
        outcomes.add(error_name := subprocess.check_output(command, text=True))
        assert read_rows(directory) == ({} if error_name else {b"row/new": b"value"}), numbers
    assert outcomes == {"", "UnavailableStoreError", "UncertainWriteError"}


@pytest.mark.parametrize("name", [LOG_NAME, COUNT_NAME, "state.sqlite-wal", READINGS_FILE])
def test_a_node_that_cannot_read_a_file_names_it_and_exits_3(create_fleet, name):
    fleet = create_fleet(3, 1)
    (fleet.get_directory(0) / "data" / name).mkdir()
    fleet.start_node(0)
    assert fleet.wait_for_exit(0) == ExitCode.STORAGE_UNAVAILABLE
    assert name in fleet.read_log(0)


def test_later_commits_leave_a_quarantined_store_unchanged(damaged):
    with open_directory(damaged[0], IDENTITY) as stores:
        [quarantine_directory] = damaged[0].glob("corrupt-*")
        files = read_files(quarantine_directory)
        stores.readings.write_batch({b"row/new": b"value"})
    assert COUNT_NAME in files and read_files(quarantine_directory) == files
