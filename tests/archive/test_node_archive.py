"""One node's archive: its index, its candidates, and the stores of earlier releases."""

from random import Random
from unittest.mock import Mock

import pytest
from pyroaring import BitMap

from meshfl.archive import layout
from meshfl.archive.chain_index import build_final_round_rows
from meshfl.archive.node_archive import NodeArchive
from meshfl.archive.wire.messages import ArchivedVersion, VersionQuery
from meshfl.archive.wire.round_coverage import encode_coverage
from meshfl.host.group_commit import GroupCommit
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import (
    Chain,
    ClusterEntry,
    Version,
    build_epoch,
    compute_hash,
    open_model,
)
from meshfl.simulator.store import MemoryStore


def build_version(round_number, first_number=0, cluster_id="c1", holders=("a", "b", "c")):
    model = b"model %d" % round_number
    version = Version(cluster_id, first_number + round_number, round_number, compute_hash(model))
    return ArchivedVersion(version, holders, 0.5, model)


def open_archive(store):
    archive = NodeArchive(store, 0, "own")
    write_archive(store, archive)
    return archive


def write_archive(store, archive):
    store.write_batch(archive.take_rows())
    archive.complete_batch()


def build_unindexed_store(versions):
    return MemoryStore({k: v for item in versions for k, v in layout.encode_version(item).items()})


def read_rounds(archive, **rounds):
    return list(archive.read_rounds(encode_coverage({k: BitMap(v) for k, v in rounds.items()})))


# A recovery continues at version numbers of over 32 bits.
@pytest.mark.parametrize("first_number", [1, 1 << 41])
def test_a_long_history_is_indexed_once_and_a_pull_reads_only_its_rounds(first_number):
    versions = [build_version(number, first_number) for number in range(1, 5001)]
    open_archive(store := build_unindexed_store(versions))
    assert max(len(value) for _, value in store.scan_prefix(layout.INDEX_PREFIX)) < 100
    observed_store = Mock(wraps=store)
    archive = NodeArchive(observed_store, 0, "own")
    observed_store.scan_range.assert_not_called()
    observed_store.reset_mock()
    assert read_rounds(archive, c1=[11, 4501, 6000]) == [versions[10], versions[4500]]
    assert [name for name, *_ in observed_store.method_calls] == ["read_value"] * 8


@pytest.mark.parametrize("seed", range(5))
def test_an_archive_supplies_exactly_the_requested_rounds_that_it_holds(seed):
    random, store = Random(seed), MemoryStore()
    first_numbers = 0, 65_520, 1 << 20, (1 << 32) - 130, 1 << 41
    versions = [
        build_version(index + 1, first_numbers[index // 30], cluster_id)
        for cluster_id in ("c1", "c10")
        for index in range(150)
    ]
    held, requested = random.sample(versions, 200), random.sample(range(1, 151), 70)
    archive = open_archive(store)
    archive.add_versions(held)
    write_archive(store, archive)
    expected = [v for v in versions if v in held and v.version.round in requested]
    for supplier in (archive, open_archive(store)):
        assert read_rounds(supplier, c1=requested, c10=requested) == expected


def test_a_query_reads_only_the_newest_versions_of_each_cluster():
    former = [build_version(number, cluster_id="m7-1") for number in range(1, 5)]
    present = [build_version(number, 4, "g1a-m7-1") for number in range(1, 1000)]
    open_archive(store := build_unindexed_store(former + present))
    archive = NodeArchive(observed_store := Mock(wraps=store), 0, "own")
    observed_store.reset_mock()

    def query_numbers(*arguments):
        return [v.version.version for v in archive.query_versions(VersionQuery(0, *arguments))]

    assert query_numbers("m7-1", 0, 99, 3) == [2, 3, 4]
    assert query_numbers("m7-1", 4, 99, 3) == [4]
    assert query_numbers(None, 0, 9999, 2) == [3, 4, 1002, 1003]
    assert query_numbers(None, 0, 3, 2) == [2, 3]
    assert {name for name, *_ in observed_store.method_calls} == {"read_value"}


@pytest.mark.parametrize("is_indexed", [False, True])
def test_a_version_whose_model_is_lost_leaves_the_index_and_hides_no_other(is_indexed):
    versions = [build_version(number) for number in (1, 2, 3)]
    store = build_unindexed_store(versions)
    if is_indexed:
        open_archive(store)
    store.write_batch({layout.MODEL_PREFIX + versions[1].version.model_hash: None})
    archive = open_archive(store)
    assert read_rounds(archive, c1=[1, 2, 3]) == versions[::2]
    assert archive.rounds == {"c1": BitMap([1, 3])}
    archive.add_versions(versions[1:2])
    assert read_rounds(archive, c1=[1, 2, 3]) == versions


@pytest.mark.parametrize("index_format", [None, b"2", b"3"])
def test_each_version_of_an_earlier_release_gets_holders_and_enters_the_index(index_format):
    store = build_unindexed_store(
        [build_version(1), build_version(2, holders=()), build_version(3, holders=())]
    )
    named_key = layout.NAMED_PREFIX + layout.build_version_name(2, "c1")
    stale_key = layout.INDEX_PREFIX + b"rounds/c1"
    store.write_batch(
        {named_key: layout.encode_holders(("x", "y", "z")), layout.INDEX_PREFIX: index_format}
        | {stale_key: BitMap(range(9)).serialize()}
        | build_final_round_rows({"c0": 7})
    )
    open_archive(store)
    archive = open_archive(store)
    holders = [stored.holders for stored in layout.list_versions(store)]
    assert holders == [("a", "b", "c"), ("x", "y", "z"), ("own",)]
    assert (archive.rounds, archive.final_rounds) == ({"c1": BitMap([1, 2, 3])}, {"c0": 7})
    assert store.read_value(stale_key) is None


@pytest.mark.parametrize("keeps_all", [False, True])
@pytest.mark.parametrize("chains", [(), (Chain("c1"),)], ids=["its_record", "a_later_record"])
def test_a_version_that_an_earlier_release_left_undecided_is_saved_at_its_commit(keeps_all, chains):
    saved, undecided = build_version(1), build_version(2, holders=("own",))
    origin = build_version(0, cluster_id="c2")
    archive = open_archive(store := build_unindexed_store([saved]))
    for head in (saved, undecided):
        entries = [ClusterEntry(v.version, 3, validation_loss=0.5) for v in (head, origin)]
        epoch = build_epoch(head.version.version, range(3), clusters=tuple(entries), chains=chains)
        models = frozenset(open_model(v.model) for v in (head, origin))
        archive.add_commit(DurableState(epoch, False, models=models), keeps_all=keeps_all)
    write_archive(store, archive)
    assert read_rounds(open_archive(store), c1=[1, 2], c2=[0]) == [saved, undecided]


def test_an_idle_node_writes_its_new_index():
    store = build_unindexed_store([build_version(4)])
    layout.format_store(store, [0], build_epoch(0, range(3)))
    group_commit = GroupCommit(store)
    store.write_batch(group_commit.take_batch(0))
    group_commit.complete_write(True, 0)
    assert group_commit.take_batch(0) is None
    assert GroupCommit(store).take_batch(0) is None


def store_candidate(store, head):
    archive, model = open_archive(store), open_model(b"candidate")
    base = build_epoch(head.version, range(3), clusters=(ClusterEntry(head, 3),))
    version = head.build_next_version(base.number + 1, model.hash)
    archive.add_candidate(base, version, model, "own")
    write_archive(store, archive)
    return version


def test_a_fork_repair_deletes_the_versions_and_candidates_of_the_superseded_chain():
    versions = [build_version(number) for number in (3, 5)]
    store = build_unindexed_store(versions)
    kept, _ = (store_candidate(store, archived.version) for archived in versions)
    store.write_batch(dict.fromkeys(layout.list_keys_after(store, 4)))
    archive = open_archive(store)
    assert (archive.rounds, archive.list_candidates()) == ({"c1": BitMap([3])}, [kept])


def test_the_salvage_of_a_corrupt_store_keeps_its_candidates():
    version = store_candidate(store := MemoryStore(), build_version(3).version)
    salvaged = MemoryStore(layout.select_complete_versions(store.take_snapshot()))
    assert [(c.version, c.model) for c in layout.list_candidates(salvaged)] == [
        (version, b"candidate")
    ]


def test_a_salvaged_version_names_no_false_holder():
    versions = [build_version(1)]
    open_archive(store := build_unindexed_store(versions))
    # A corrupt store lost the row of holders, and is indexed again.
    holders_key = layout.SAVED_PREFIX + layout.build_version_name(*versions[0].key)
    store.write_batch({holders_key: None, layout.INDEX_PREFIX: None})
    for repaired in (MemoryStore(layout.select_complete_versions(store.take_snapshot())), store):
        (salvaged,) = read_rounds(open_archive(repaired), c1=[1])
        assert set(salvaged.holders) <= set(versions[0].holders)
        assert salvaged.model == versions[0].model


def propose_version(base, model, holders, nonce=1):
    version = base.get_head("c1").build_next_version(base.number + 1, model.hash)
    clusters, chains = (ClusterEntry(version, 3),), (Chain("c1", holders),)
    return build_epoch(version.version, range(3), b"", clusters, base, nonce, chains=chains)


BASE_EPOCH = build_epoch(1, range(3), clusters=(ClusterEntry(Version("c1"), 3),))


def test_a_repaired_store_keeps_the_candidate_of_a_holder_that_did_not_store_it_first():
    archive, model = open_archive(store := MemoryStore()), open_model(b"candidate")
    epoch = propose_version(BASE_EPOCH, model, ("a", "b", "holder"))
    for device_id in ("first", "holder"):
        archive.add_candidate(BASE_EPOCH, epoch.get_head("c1"), model, device_id)
    write_archive(store, archive)
    salvaged = MemoryStore(layout.select_complete_versions(store.take_snapshot()))
    group_commit = GroupCommit(salvaged, 0, "first", "holder")
    group_commit.queue_state(0, DurableState(epoch, False))
    salvaged.write_batch(group_commit.take_batch(0))
    assert [stored.version for stored in layout.list_versions(salvaged)] == [epoch.get_head("c1")]


@pytest.mark.parametrize(("nonce", "is_saved"), [(1, True), (2, True), (3, False)])
def test_a_later_epoch_decides_a_candidate_only_by_a_record_that_the_node_accepted(nonce, is_saved):
    archive, model = open_archive(store := MemoryStore()), open_model(b"candidate")
    proposals = {n: propose_version(BASE_EPOCH, model, ("own", "b", str(n)), n) for n in (1, 2, 3)}
    version = proposals[1].get_head("c1")
    archive.add_candidate(BASE_EPOCH, version, model, "own")
    for accepted in (proposals[1], proposals[2]):
        archive.add_commit(DurableState(BASE_EPOCH, False, accepted=accepted), keeps_all=False)
    write_archive(store, archive)
    archive = open_archive(store)
    later = propose_version(proposals[nonce], open_model(b"later"), ("x", "y", "z"))
    archive.add_commit(DurableState(later, False), keeps_all=False)
    expected = [ArchivedVersion(version, ("own", "b", str(nonce)), None, model.data)] * is_saved
    assert read_rounds(archive, c1=[1]) == expected
    assert archive.list_candidates() == [version] * (not is_saved)
