"""A flipped bit in every kind of page and frame costs at most the row that holds it."""

import random
from collections import defaultdict
from contextlib import suppress

import pytest

from meshfl.errors import CorruptStoreError
from meshfl.storage import pages
from meshfl.storage.data_directory import READINGS_FILE, open_directory, open_store
from meshfl.storage.logged_rows import MAX_LOGGED_ROW_COUNT
from meshfl.storage.pages import PAGE_BYTES, PageImage
from meshfl.storage.store import SqliteStore
from meshfl.storage.write_ahead_log import FRAME_BYTES, LOG_HEADER_BYTES
from tests.node.test_store_crashes import apply_batch, draw_batch, read_files, restore_files
from tests.node.test_write_ahead_log import IDENTITY, LOG_NAME, flip_bit, list_frame_offsets

PAGE_KINDS = {
    pages.INDEX_INTERIOR: "index interior",
    pages.TABLE_INTERIOR: "table interior",
    pages.INDEX_LEAF: "index leaf",
    pages.TABLE_LEAF: "table leaf",
    0: "overflow",
}


@pytest.fixture(scope="module", params=["ON", "OFF"], ids="secure_delete={}".format)
def sample(tmp_path_factory, request):
    """A store's files, its rows, and its pages' offsets by kind.

    Without secure_delete, as in earlier releases, free pages keep outdated and deleted rows.
    """
    path, generator, rows = tmp_path_factory.mktemp("sample") / READINGS_FILE, random.Random(0), {}
    with open_store(path, IDENTITY) as store:
        store._writer.execute(f"PRAGMA secure_delete={request.param}").fetchall()
        for sizes in ([300] * 20 + [9000], [200] * 40 + [9000], [0, 0, 100] * 20 + [9000]):
            batch = {
                b"row/%040d" % number: generator.randbytes(generator.choice(sizes)) or None
                for number in range(400)
            }
            store.write_batch(batch)
            rows = apply_batch(rows, batch)
    offsets = defaultdict(list, schema=[0])
    with path.open("rb") as file:
        image = PageImage(file, {})
        kinds = dict.fromkeys(image.find_free_pages(), "free")
        kinds[int.from_bytes(image.read_page(1)[32:36])] = "free list"
        for number in image.list_page_numbers()[1:]:
            kind = kinds.get(number) or PAGE_KINDS[image.read_page(number)[0]]
            offsets[kind].append((number - 1) * PAGE_BYTES)
    return read_files(path.parent), rows, offsets


def read_and_write_store(directory):
    with open_store(directory / READINGS_FILE, IDENTITY) as store:
        store.write_batch({b"new": bytes(20_000)})
        store.verify_content()
        return dict(store.scan_prefix(b"row/"))


def draw_offsets(generator, count):
    """Return offsets in a page: its header, its first cell pointers, its first cells, and any."""
    ranges = range(12, 40), range(PAGE_BYTES - 200, PAGE_BYTES), range(PAGE_BYTES)
    return [*range(12), *(offset for part in ranges for offset in generator.sample(part, count))]


@pytest.mark.parametrize("kind", [*PAGE_KINDS.values(), "schema", "free", "free list"])
def test_a_flipped_bit_in_a_page_costs_at_most_the_row_that_holds_it(tmp_path, sample, kind):
    (files, rows, page_offsets), generator = sample, random.Random(1)
    # The file's header precedes that of the first page.
    for offset in draw_offsets(generator, 8) + [*range(12, 116)] * (kind == "schema"):
        directory = restore_files(tmp_path / "damaged", files)
        position = generator.choice(page_offsets[kind]) + offset, generator.randrange(8)
        flip_bit(directory / READINGS_FILE, *position)
        kept_rows = read_and_write_store(directory)
        may_be_in_row = kind == "overflow" or (kind == "table leaf" and offset >= 12)
        assert kept_rows.items() <= rows.items(), position
        assert len(kept_rows) >= len(rows) - may_be_in_row, position


@pytest.mark.parametrize("kind", ["table interior", "index interior", "index leaf", "free list"])
@pytest.mark.parametrize("block", [bytes(4096), random.Random(2).randbytes(4096)], ids=["0", "rng"])
def test_a_destroyed_page_without_rows_costs_none(tmp_path, sample, kind, block):
    files, rows, page_offsets = sample
    for offset in page_offsets[kind]:
        content = bytearray(files[READINGS_FILE])
        content[offset : offset + PAGE_BYTES] = block
        directory = restore_files(tmp_path / "damaged", files | {READINGS_FILE: content})
        assert read_and_write_store(directory) == rows


def test_a_running_store_raises_instead_of_answering_from_a_damaged_index_key(tmp_path, sample):
    (files, rows, page_offsets), generator = sample, random.Random(3)
    index_offsets = *page_offsets["index leaf"], *page_offsets["index interior"]
    for key, value in rows.items():
        [key_offset, *_] = (
            offset + page.rindex(key)
            for offset in index_offsets
            if key in (page := files[READINGS_FILE][offset:][:PAGE_BYTES])
        )
        path = restore_files(tmp_path / "damaged", files) / READINGS_FILE
        flip_bit(path, key_offset + generator.choice([0, 30, len(key) - 1]), generator.randrange(8))
        with SqliteStore(path, sync_writes=False) as store:
            for other_key in rows:
                with suppress(CorruptStoreError):
                    assert store.read_value(other_key) == rows[other_key]
            for start, stop, key_suffix, expected in (
                (b"row/", b"row0", b"", rows),
                (b"row/", b"row0", key[-3:], {key: value}),
                (key, key + b"\0", b"", {key: value}),
            ):
                for descending in (False, True):
                    options = {"descending": descending, "key_suffix": key_suffix}
                    with suppress(CorruptStoreError):
                        assert dict(store.scan_range(start, stop, 1000, **options)) == expected


def test_a_store_of_any_size_is_verified_at_the_start(tmp_path):
    rows = {b"row/%03d" % number: bytes(1 << 20) for number in range(70)}
    with open_store(tmp_path / READINGS_FILE, IDENTITY) as store:
        store.write_batch(rows)
    # This lowers the index's cell count, which no read can notice.
    flip_bit(store.path, (pages.INDEX_ROOT_PAGE - 1) * PAGE_BYTES + 4, 6)
    with open_directory(tmp_path, IDENTITY) as stores:
        assert len(stores.readings.scan_prefix(b"row/")) == len(rows)


@pytest.mark.parametrize("is_counted", [True, False])
def test_a_flipped_bit_in_a_log_outdates_at_most_the_row_that_holds_it(tmp_path, is_counted):
    """Earlier releases counted no commits, and a damaged last one there counts as interrupted."""
    generator, rows, versions = random.Random(4), {}, set()
    (directory := tmp_path / "live").mkdir()
    with SqliteStore(directory / READINGS_FILE) as store:
        if is_counted:
            store.start_counting_commits()
        for _ in range(12):
            store.write_batch(batch := draw_batch(generator))
            versions.update((rows := apply_batch(rows, batch)).items())
        store.write_batch(deletions := dict.fromkeys(sorted(rows)[:3]))
        rows = apply_batch(rows, deletions)
        frame_offsets = list_frame_offsets((directory / LOG_NAME).read_bytes())
        for number in range(0 if is_counted else 2):
            store.write_batch({b"other": b"%d" % number})
        files = read_files(directory)
    header_bytes = FRAME_BYTES - PAGE_BYTES
    offsets = dict.fromkeys(range(0, LOG_HEADER_BYTES, 3), 0)
    for start in frame_offsets:
        offsets[start + generator.choice([3, 7, generator.randrange(header_bytes)])] = 0
        offsets[start + header_bytes + generator.choice(draw_offsets(generator, 8))] = 1
    # The checksums of the last frames, which delete rows.
    offsets |= {start + header_bytes - 1: 0 for start in frame_offsets[-10:]}
    for offset, max_changed_count in offsets.items():
        directory = restore_files(tmp_path / "damaged", files)
        flip_bit(directory / LOG_NAME, offset, bit := generator.randrange(8))
        kept_rows = read_and_write_store(directory)
        assert kept_rows.items() <= versions
        assert len(dict(kept_rows.items() ^ rows.items())) <= max_changed_count, (offset, bit)


def list_rows_after_destroyed_frames(tmp_path):
    """Return the rows after a commit with a change and a deletion, per destroyed frame of it."""
    (directory := tmp_path / "live").mkdir()
    with SqliteStore(directory / READINGS_FILE) as store:
        store.start_counting_commits()
        store.write_batch({b"row/%d" % number: b"old" * 300 for number in range(40)})
        first_offsets = list_frame_offsets((directory / LOG_NAME).read_bytes())
        store.write_batch({b"row/1": b"new" * 300, b"row/20": None})
        offsets = list_frame_offsets((directory / LOG_NAME).read_bytes())[len(first_offsets) :]
        store.write_batch({b"other": b""})
        files = read_files(directory)
    for offset in offsets:
        directory = restore_files(tmp_path / "damaged", files)
        with (directory / LOG_NAME).open("r+b") as log:
            log.seek(offset)
            log.write(b"\xff" * FRAME_BYTES)
        yield read_and_write_store(directory)


def test_a_destroyed_frame_asks_for_the_recent_readings(tmp_path, caplog):
    for _ in list_rows_after_destroyed_frames(tmp_path):
        assert "post the recent readings again" in caplog.text
        caplog.clear()


def test_a_destroyed_frame_revives_no_row(tmp_path):
    for rows in list_rows_after_destroyed_frames(tmp_path):
        assert b"row/20" not in rows and rows.get(b"row/1") != b"old" * 300
        assert len(rows) >= 38


@pytest.mark.parametrize("seed", range(3))
def test_destroyed_sectors_of_a_log_leave_only_current_rows(tmp_path, seed):
    """The commits span a crash, and the checkpoints that bound the list of logged rows."""
    generator, rows, files = random.Random(seed), {}, {}
    for commit_count in 40, 3:
        directory = restore_files(tmp_path / f"live-{commit_count}", files)
        directory.mkdir(exist_ok=True)
        with SqliteStore(directory / READINGS_FILE) as store:
            store.start_counting_commits()
            for _ in range(commit_count):
                batch = {
                    b"row/%d" % number: generator.randbytes(generator.choice([0, 200])) or None
                    for number in generator.sample(range(600), 30)
                }
                store.write_batch(batch)
                rows = apply_batch(rows, batch)
                assert len(store._commit_counter.logged_rows) <= MAX_LOGGED_ROW_COUNT
            files = read_files(directory)
    for _ in range(40):
        content = bytearray(files[LOG_NAME])
        for offset in generator.sample(range(PAGE_BYTES, len(content), PAGE_BYTES), 2):
            content[offset : offset + PAGE_BYTES] = b"\xff" * PAGE_BYTES
        directory = restore_files(tmp_path / "damaged", files | {LOG_NAME: content})
        kept_rows = read_and_write_store(directory)
        assert kept_rows.items() <= rows.items()
        # Two sectors overlap four pages, each with at most 19 rows.
        assert len(kept_rows) >= len(rows) - 4 * 19


def test_a_destroyed_frame_of_the_readings_costs_no_row(tmp_path):
    (directory := tmp_path / "live").mkdir()
    generator, rows = random.Random(6), {}
    with open_store(directory / READINGS_FILE, IDENTITY) as store:
        for _ in range(12):
            store.write_batch(batch := draw_batch(generator))
            rows = apply_batch(rows, batch)
        files = read_files(directory)
    for offset in range(LOG_HEADER_BYTES, len(files[LOG_NAME]), FRAME_BYTES):
        content = bytearray(files[LOG_NAME])
        content[offset : offset + FRAME_BYTES] = b"\xff" * FRAME_BYTES
        directory = restore_files(tmp_path / "damaged", files | {LOG_NAME: content})
        assert read_and_write_store(directory) == rows


@pytest.mark.parametrize(
    "block",
    [b"\xff" * 4096, b"\x0f" * 4096, random.Random(5).randbytes(4096)],
    ids=["ff", "0f", "rng"],
)
def test_a_destroyed_header_of_a_table_leaf_costs_no_row(tmp_path, sample, block):
    files, rows, page_offsets = sample
    for offset in page_offsets["table leaf"]:
        content = bytearray(files[READINGS_FILE])
        byte_count = min(512, int.from_bytes(content[offset + 5 : offset + 7]))
        content[offset : offset + byte_count] = block[:byte_count]
        directory = restore_files(tmp_path / "damaged", files | {READINGS_FILE: content})
        assert read_and_write_store(directory) == rows
