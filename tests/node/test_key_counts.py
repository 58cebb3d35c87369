"""A running store never answers from an index that has lost keys, and raises no false alarm."""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from meshfl.errors import CorruptStoreError
from meshfl.storage.data_directory import open_directory
from meshfl.storage.pages import INDEX_INTERIOR, INDEX_LEAF, INDEX_ROOT_PAGE, PAGE_BYTES
from tests.node.test_store_crashes import apply_batch
from tests.node.test_write_ahead_log import IDENTITY, flip_bit


def drop_cached_pages(store):
    store._writer.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
    for connection in (store._default_reader, store._writer):
        connection.execute("PRAGMA shrink_memory")


def draw_batch(generator):
    """Write or delete a run of keys, so that buckets are split and emptied."""
    start, value = generator.randrange(900), generator.choice([b"1", b"2", None])
    return {b"row/%030d" % n: value for n in range(start, start + generator.randrange(300))}


def test_a_running_store_raises_instead_of_answering_from_a_damaged_cell_count(tmp_path):
    generator, rows = random.Random(0), {}
    with open_directory(tmp_path, IDENTITY) as (store, _):
        for _ in range(30):
            store.write_batch(batch := draw_batch(generator))
            rows = apply_batch(rows, batch)
        drop_cached_pages(store)
        content, expected = store.path.read_bytes(), sorted(rows.items())
        assert store.scan_prefix(b"row/") == expected
        # The cell count, and the rightmost child pointer.
        header_offsets = {INDEX_LEAF: [4], INDEX_INTERIOR: [4, 11]}
        offsets = [
            start + offset
            for start in range(0, len(content), PAGE_BYTES)
            for offset in header_offsets.get(content[start], ())
        ]
        assert len(offsets) > 5
        for position in ((offset, bit) for offset in offsets for bit in range(8)):
            flip_bit(store.path, *position)
            drop_cached_pages(store)
            for key, value in expected:
                with suppress(CorruptStoreError):
                    assert store.read_value(key) == value, position
            for suffix, row_count, step in [(b"", 9999, 1), (b"7", 40, 1), (b"", 400, -1)]:
                options = {"descending": step < 0, "key_suffix": suffix}
                selected = [row for row in expected[::step] if row[0].endswith(suffix)]
                with suppress(CorruptStoreError):
                    found = store.scan_range(b"row/", b"row0", row_count, **options)
                    assert found == selected[:row_count], position
            flip_bit(store.path, *position)


def test_a_write_does_not_conceal_a_lost_key(tmp_path):
    with open_directory(tmp_path, IDENTITY) as (store, _):
        store.write_batch({b"row/%d" % number: b"value" for number in range(3)})
        drop_cached_pages(store)
        # With the identity and the commit count, this lowers the cell count from 5 to 4.
        flip_bit(store.path, (INDEX_ROOT_PAGE - 1) * PAGE_BYTES + 4)
        drop_cached_pages(store)
        with pytest.raises(CorruptStoreError, match="lacks entries"):
            store.write_batch({b"row/new": b"value"})


def test_concurrent_writes_and_deletions_are_no_damage(tmp_path):
    def write_batches(store):
        generator = random.Random(1)
        for _ in range(200):
            store.write_batch(draw_batch(generator))

    with open_directory(tmp_path, IDENTITY) as stores, ThreadPoolExecutor(1) as executor:
        for store in stores:
            writes, generator = executor.submit(write_batches, store), random.Random(2)
            while not writes.done():
                key = b"row/%030d" % generator.randrange(1200)
                assert store.read_value(key) in (b"1", b"2", None)
                assert len(store.scan_backward(b"row/", key, 50)) <= 50
            writes.result()
