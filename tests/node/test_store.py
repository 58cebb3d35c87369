import asyncio
import json
import random
import sqlite3
import sys
import threading
from itertools import islice

import pytest
from msgspec import msgpack

from meshfl.archive.layout import encode_version, list_versions, read_model, read_newest_epoch
from meshfl.archive.wire.messages import ArchivedVersion
from meshfl.errors import CorruptStoreError, InputError, StorageError
from meshfl.node.history_file import HistoryFile
from meshfl.node.http.versions import NodeQuery, iterate_version_pages
from meshfl.node.request_gate import RequestGate
from meshfl.protocol.history import Stop
from meshfl.protocol.records import NO_EPOCH, Version, build_epoch, compute_hash
from meshfl.storage.data_directory import (
    SCRUB_PAUSE_STEPS,
    Identity,
    format_directory,
    open_directory,
    scrub_store,
)
from meshfl.storage.statements import SCHEMA
from meshfl.storage.store import MAX_STATEMENT_ROWS, SqliteStore, encode_store
from meshfl.storage.store_writer import StoreWriter

IDENTITY = Identity("fleet", "node-0")


def damage_marker(path, marker):
    content = path.read_bytes()
    assert marker in content
    path.write_bytes(content.replace(marker, marker.upper()))


def test_batch_of_several_statements_is_atomic(tmp_path):
    batch = {number.to_bytes(4): b"value" for number in range(MAX_STATEMENT_ROWS + 1)}
    with SqliteStore(tmp_path / "store") as store:
        with pytest.raises(TypeError):
            store.write_batch(batch | {b"last": 1})
        assert store.scan_prefix(b"") == []
        store.write_batch(batch)
        assert dict(store.scan_prefix(b"")) == batch


def test_damaged_value_is_never_returned(tmp_path):
    with SqliteStore(tmp_path / "store") as store:
        store.write_batch({b"key": b"marker"})
    damage_marker(tmp_path / "store", b"marker")
    with SqliteStore(tmp_path / "store") as store, pytest.raises(CorruptStoreError):
        store.read_value(b"key")


def test_corrupt_store_is_set_aside_and_keeps_models_but_no_votes(tmp_path):
    format_directory(tmp_path, IDENTITY, [0], build_epoch(0, range(3)), [b"model"])
    with open_directory(tmp_path, IDENTITY) as stores:
        stores.state.write_batch({b"node/other": b"marker"})
        stores.readings.write_batch({b"readings/1": b"reading"})
    damage_marker(tmp_path / "state.sqlite", b"marker")
    damaged_content = (tmp_path / "state.sqlite").read_bytes()
    with open_directory(tmp_path, IDENTITY) as stores:
        assert read_newest_epoch(stores.state) is NO_EPOCH
        assert read_model(stores.state, compute_hash(b"model")) == b"model"
        assert stores.readings.read_value(b"readings/1") == b"reading"
    assert next(tmp_path.glob("corrupt-*/state.sqlite")).read_bytes() == damaged_content


@pytest.mark.parametrize("damage", ["bytes", "page", "truncation"])
def test_random_damage_loses_only_some_rows(tmp_path, damage):
    generator, kept_counts = random.Random(1), []
    rows = {b"readings/%d" % number: generator.randbytes(300) for number in range(400)}
    for trial in range(30):
        directory = tmp_path / str(trial)
        with open_directory(directory, IDENTITY) as stores:
            stores.readings.write_batch(rows)
        content = bytearray((directory / "readings.sqlite").read_bytes())
        # The first trials damage the header, the schema and the root pages.
        offset = generator.randrange(min(100 << trial // 2, len(content)))
        length = {"bytes": 2, "page": 4096, "truncation": len(content)}[damage]
        content[offset : offset + length] = generator.randbytes(length % len(content))
        (directory / "readings.sqlite").write_bytes(content)
        with open_directory(directory, IDENTITY) as stores:
            kept_rows = dict(stores.readings.scan_prefix(b"readings/"))
            stores.readings.write_batch(rows)
        assert kept_rows.items() <= rows.items()
        kept_counts.append(len(kept_rows))
    assert max(kept_counts) > len(rows) / 2


def test_destroyed_first_page_loses_no_reading(tmp_path):
    rows = {b"readings/%d" % number: bytes(100 * number) for number in range(100)}
    with open_directory(tmp_path, IDENTITY) as stores:
        stores.readings.write_batch(rows)
    with (tmp_path / "readings.sqlite").open("r+b") as file:
        file.write(random.Random(0).randbytes(4096))
    with open_directory(tmp_path, IDENTITY) as stores:
        assert dict(stores.readings.scan_prefix(b"readings/")) == rows


def test_salvage_finds_rows_after_many_deletions(tmp_path):
    rows = {b"readings/%d" % number: b"reading" for number in range(20)}
    with open_directory(tmp_path, IDENTITY) as stores:
        for key, value in rows.items():
            journal = {b"journal/%d" % number: b"" for number in range(300)}
            stores.readings.write_batch(journal | {key: value})
            stores.readings.write_batch(dict.fromkeys(journal) | {b"other": b"marker"})
    damage_marker(tmp_path / "readings.sqlite", b"marker")
    with open_directory(tmp_path, IDENTITY) as stores:
        assert dict(stores.readings.scan_prefix(b"readings/")) == rows


def test_a_damaged_version_is_found_at_the_start_and_by_the_scrub(tmp_path):
    rows = {}
    for number in range(1, 601):
        model = b"model %d." % number
        version = Version("c1", number, number, compute_hash(model))
        rows |= encode_version(ArchivedVersion(version, ("a", "b", "c"), None, model))
    with open_directory(tmp_path, IDENTITY) as stores:
        stores.state.write_batch(rows)
    damage_marker(tmp_path / "state.sqlite", b"model 600.")
    with pytest.raises(CorruptStoreError), SqliteStore(tmp_path / "state.sqlite") as store:
        list(islice(scrub_store(store), SCRUB_PAUSE_STEPS + len(rows)))
    with open_directory(tmp_path, IDENTITY) as stores:
        assert [stored.version.round for stored in list_versions(stores.state)] == [*range(1, 600)]


@pytest.mark.parametrize("is_copied", [False, True])
def test_only_the_owner_can_read_the_files_of_an_existing_directory(tmp_path, is_copied):
    tmp_path.chmod(0o755)
    if is_copied:
        (tmp_path / "readings.sqlite").write_bytes(encode_store({}))
        (tmp_path / "readings.sqlite").chmod(0o644)
    with open_directory(tmp_path, IDENTITY):
        assert {path.stat().st_mode & 0o777 for path in tmp_path.iterdir()} == {0o600}


def test_state_that_refers_to_a_missing_row_is_set_aside(tmp_path):
    format_directory(tmp_path, IDENTITY, [0], build_epoch(0, range(3)))
    with open_directory(tmp_path, IDENTITY) as stores:
        stores.state.write_batch({stores.state.scan_prefix(b"host/part/")[0][0]: None})
    with open_directory(tmp_path, IDENTITY) as stores:
        assert read_newest_epoch(stores.state) is NO_EPOCH


def test_directory_refuses_other_owners_and_a_second_user(tmp_path):
    with (
        open_directory(tmp_path, IDENTITY),
        pytest.raises(InputError, match="in use"),
        open_directory(tmp_path, IDENTITY),
    ):
        pass
    for other in (Identity("fleet", "node-1"), Identity("other", "node-0")):
        with pytest.raises(InputError, match="belongs to node-0"), open_directory(tmp_path, other):
            pass
    older = Identity("fleet", "node-0", format_version=2)
    with pytest.raises(StorageError, match="format version 4"), open_directory(tmp_path, older):
        pass
    with pytest.raises(InputError, match="already a data directory"):
        format_directory(tmp_path, IDENTITY, [0], build_epoch(0, [0]))


def test_writer_merges_batches_that_arrive_during_a_commit():
    release, batches = threading.Event(), []

    class BlockedStore:
        def write_batch(self, batch):
            release.wait()
            batches.append(batch)
            if b"a" in batch:
                raise StorageError("full")

    async def write_batches():
        writer = StoreWriter(BlockedStore(), pytest.fail)
        results = [writer.submit_batch({key: b"1"}) for key in (b"a", b"b", b"c")]
        await asyncio.sleep(0)
        assert not any(result.done() for result in results)
        release.set()
        return await asyncio.gather(*results)

    assert asyncio.run(write_batches()) == [False, True, True]
    assert batches == [{b"a": b"1"}, {b"b": b"1", b"c": b"1"}]


@pytest.mark.parametrize("include_unsaved", [False, True])
@pytest.mark.parametrize("limit", [0, 1, 450, 5000])
def test_version_pages_match_the_full_listing(tmp_path, include_unsaved, limit):
    async def collect_pages(store):
        return [
            page
            async for page in iterate_version_pages(
                store, RequestGate(lambda: False), NodeQuery(limit, include_unsaved)
            )
        ]

    rows = {}
    for number in range(1001):
        version = Version(f"c{number % 11}", number // 11, 1, b"hash")
        name = version.version.to_bytes(8) + version.cluster_id.encode()
        rows[b"host/version/" + name] = msgpack.encode(version)
        rows[b"host/saved/" + name] = msgpack.encode(["a", "b", "c"]) if number % 3 else None
    with SqliteStore(tmp_path / "store") as store:
        store.write_batch(rows)
        expected = [s.version for s in list_versions(store) if s.holders or include_unsaved]
        pages = asyncio.run(collect_pages(store))
    hashes = [version.record_hash for page in pages for version in page]
    assert hashes[::-1] == [version.record_hash.hex() for version in expected[::-1][:limit]]


@pytest.mark.parametrize("limit", [2, sys.maxsize])
def test_the_pages_of_one_cluster_skip_a_bounded_number_of_other_rows(tmp_path, limit):
    async def collect_pages(store):
        query = NodeQuery(limit, include_unsaved=True, cluster_id="rare")
        gate = RequestGate(lambda: False)
        return [page async for page in iterate_version_pages(store, gate, query)]

    numbers = [0, 2000, 9000, 10**12]
    versions = [Version("rare", number, 1, b"hash") for number in numbers]
    versions += [Version("other", number, 1, b"hash") for number in range(20_000)]
    with SqliteStore(tmp_path / "store") as store:
        store.write_batch(
            {
                b"host/version/" + v.version.to_bytes(8) + v.cluster_id.encode(): msgpack.encode(v)
                for v in versions
            }
        )
        pages = asyncio.run(collect_pages(store))
    assert [saved.version for page in pages for saved in page] == numbers[-limit:]
    assert len(pages) >= 6


def test_torn_history_line_does_not_damage_the_next_entry(tmp_path):
    (tmp_path / "history").write_text('{"time":1')
    history = HistoryFile(tmp_path / "history", "node-0")
    history.record_event([7], Stop())
    history.close()
    assert json.loads((tmp_path / "history").read_text().splitlines()[1])["devices"] == [7]


class LegacyConnection(sqlite3.Connection):
    """As with a SQLite before 3.36."""

    @property
    def serialize(self):
        raise AttributeError("serialize")


@pytest.mark.parametrize("factory", [sqlite3.Connection, LegacyConnection])
def test_encoded_stores_are_valid_and_independent(tmp_path, monkeypatch, factory):
    connection = sqlite3.connect(":memory:", isolation_level=None, factory=factory)
    connection.executescript(SCHEMA)
    monkeypatch.setattr("meshfl.storage.store._connect_empty_store", lambda _: connection)
    for name, batch in (("large", {b"a": bytes(50_000)}), ("small", {b"b": b"value"})):
        (tmp_path / name).write_bytes(encode_store(batch))
        with SqliteStore(tmp_path / name) as store:
            store.verify_content()
            assert dict(store.scan_prefix(b"")) == batch
