"""The work of comparing and restoring versions does not depend on how many are already held."""

from random import Random
from unittest.mock import Mock

import pytest

from meshfl.archive import witness_index
from meshfl.archive.layout import INDEX_PREFIX
from meshfl.archive.wire.messages import MAX_VERSION, ArchivedVersion, RestoreRequest
from meshfl.archive.witness_archive import WitnessArchive
from meshfl.protocol.records import Version, compute_hash
from meshfl.simulator.store import MemoryStore


def build_version(number, witnesses=("a", "b"), cluster_id="c1"):
    version = Version(cluster_id, number, number % (1 << 31), compute_hash(b"model"))
    return ArchivedVersion(version, witnesses, 0.5, b"model")


def build_store(versions):
    store, batch = MemoryStore(), {}
    archive = WitnessArchive(store)
    archive.add_versions(versions)
    archive.extend_batch(batch, [])
    store.write_batch(batch)
    return store


def fetch_lacking_versions(holder, requester):
    """Page through the history as device b, with device a as the supplier."""
    supplied, after_key = [], (0, "")
    while after_key[0] <= MAX_VERSION:
        request = RestoreRequest(0, "b", after_key, MAX_VERSION, max_count=3)
        request = requester.describe_held_versions(request)
        versions = holder.read_versions("a", request).versions
        supplied += versions
        after_key = versions[-1].key if len(versions) == 3 else (request.max_version + 1, "")
    return supplied


@pytest.mark.parametrize("version_count", [10, 3000])
def test_a_pass_reads_only_the_rows_of_the_lacking_version(version_count):
    versions = [build_version(n, ("a", "b", f"d{n // 50}")) for n in range(1, version_count)]
    stores = [Mock(wraps=build_store(held)) for held in (versions, versions[:5] + versions[6:])]
    holder, requester = map(WitnessArchive, stores)
    for store in stores:
        store.reset_mock()
    assert fetch_lacking_versions(holder, requester) == [versions[5]]
    assert [name for name, *_ in stores[0].method_calls] == ["read_value"] * 3
    assert stores[1].method_calls == []


@pytest.mark.parametrize("seed", range(10))
def test_a_pass_supplies_exactly_the_shared_versions_that_are_lacking(seed):
    random = Random(seed)
    versions = [
        build_version(first + offset, tuple(sorted(random.sample("abcde", 3))), cluster_id)
        for first in (0, 65_520, 1 << 20, (1 << 32) - 10, 1 << 41)
        for offset in range(30)
        for cluster_id in ("c1", "c10", "c2")
    ]
    held = {version for version in versions if random.random() < seed / 10}
    holder, requester = (WitnessArchive(build_store(stored)) for stored in (versions, held))
    expected = [v for v in versions if v not in held and {"a", "b"} <= set(v.witnesses)]
    assert fetch_lacking_versions(holder, requester) == expected


def test_digests_are_computed_again_only_after_a_change(monkeypatch):
    versions = [build_version(number, ("a", f"d{number}")) for number in range(1, 51)]
    archive = WitnessArchive(build_store(versions[1:]))
    hash_version = Mock(wraps=witness_index._hash_version)
    monkeypatch.setattr(witness_index, "_hash_version", hash_version)
    for head_epoch in range(51, 60):
        archive.build_digests("a", head_epoch).clear()
    assert hash_version.call_count == 49
    assert archive.build_digests("a", 60)
    archive.add_versions(versions[:1])
    for head_epoch in (60, 50):
        expected = WitnessArchive(build_store(versions)).build_digests("a", head_epoch)
        assert set(archive.build_digests("a", head_epoch)) == set(expected)


def test_an_index_of_another_format_is_rebuilt():
    version = build_version(1)
    store = build_store([version])
    store.write_batch({key: b"" for key, _ in store.scan_prefix(INDEX_PREFIX)})
    assert fetch_lacking_versions(WitnessArchive(store), WitnessArchive(MemoryStore())) == [version]
