"""A running node never answers from an index that has lost chunks of readings."""

import pytest

from meshfl.errors import CorruptStoreError
from meshfl.readings.log import MAX_CHUNK_READINGS, ReadingLog
from meshfl.readings.posted import build_entries
from meshfl.storage.data_directory import open_directory
from meshfl.storage.key_counts import KeyCounts
from meshfl.storage.pages import INDEX_INTERIOR, INDEX_LEAF, PAGE_BYTES
from tests.node.test_write_ahead_log import IDENTITY, flip_bit
from tests.readings.files import START

DEVICES = range(0, 300, 3)
READING_COUNT = 2 * MAX_CHUNK_READINGS + 1


def write_chunks(store):
    log, timestamps = ReadingLog(store), range(START, START + 900 * READING_COUNT, 900)
    for device in DEVICES:
        log.add_entries(build_entries(device, timestamps, [1.0] * READING_COUNT))
        store.write_batch(log.build_chunk_rows(device, log.get_pending_readings(device)))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_damaged_cell_count_or_child_pointer_hides_no_reading(tmp_path, is_restarted):
    if is_restarted:
        with open_directory(tmp_path, IDENTITY) as (_, store):
            write_chunks(store)
    with open_directory(tmp_path, IDENTITY) as (_, store):
        if not is_restarted:
            write_chunks(store)
        log, content, error_count = ReadingLog(store), store.path.read_bytes(), 0
        checks = [lambda: log.select_logged_devices(range(300)) == list(DEVICES)]
        checks += [lambda d=d: len(log.read_readings(d)) == READING_COUNT for d in DEVICES]
        assert all(check() for check in checks)
        header_offsets = {INDEX_LEAF: [4], INDEX_INTERIOR: [4, 11]}
        positions = [
            (start + offset, bit)
            for start in range(0, len(content), PAGE_BYTES)
            for offset in header_offsets.get(content[start], ())
            for bit in range(8)
        ]
        for position in positions:
            flip_bit(store.path, *position)
            store._default_reader.execute("PRAGMA shrink_memory")
            for check in checks:
                try:
                    assert check(), position
                except CorruptStoreError:
                    error_count += 1
            flip_bit(store.path, *position)
        assert error_count


def test_chunks_that_are_committed_during_a_scan_are_no_damage(tmp_path, monkeypatch):
    def commit_and_check(*arguments):
        monkeypatch.undo()
        write_chunks(store)
        return KeyCounts.is_range_complete(*arguments)

    with open_directory(tmp_path, IDENTITY) as (_, store):
        log = ReadingLog(store)
        monkeypatch.setattr(KeyCounts, "is_range_complete", commit_and_check)
        assert len(log.read_readings(0)) == READING_COUNT
