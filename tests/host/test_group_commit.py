import pytest
from msgspec.structs import replace

from meshfl.archive import layout
from meshfl.archive.wire.messages import VersionQuery
from meshfl.host.group_commit import RETRY_SECONDS, SNAPSHOT_INTERVAL, GroupCommit
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import (
    Chain,
    ChainReplica,
    ClusterEntry,
    Version,
    build_epoch,
    open_model,
)
from meshfl.simulator.store import MemoryStore


def build_state(number, holders="abc", replicas=()):
    model = open_model(b"model %d" % number)
    entry = ClusterEntry(Version("c1", number, number, model.hash), 3)
    chains = (Chain("c1", tuple(holders), replicas),)
    epoch = build_epoch(number, range(3), b"rule", (entry,), chains=chains)
    return DurableState(epoch, models=frozenset({model}))


def open_storage():
    store = MemoryStore()
    layout.format_store(store, range(3), build_epoch(0, range(3)))
    return store, GroupCommit(store)


def write_queued_states(store, storage, now=0.0):
    store.write_batch(storage.take_batch(now))
    storage.complete_write(True, now)


def test_snapshots_bound_the_log_and_keep_every_version_and_state():
    store, storage = open_storage()
    count = 3 * SNAPSHOT_INTERVAL + 5
    for number in range(1, count + 1):
        storage.queue_state(0, build_state(number))
        write_queued_states(store, storage)
    for prefix in (layout.STATE_PREFIX, layout.PART_PREFIX):
        assert len(list(store.scan_prefix(prefix))) <= SNAPSHOT_INTERVAL
    models = [layout.read_model(store, v.version.model_hash) for v in layout.list_versions(store)]
    assert models == [b"model %d" % number for number in range(1, count + 1)]
    reopened = GroupCommit(store)
    assert [reopened.get_durable_state(i).head.number for i in range(4)] == [count, 0, 0, -1]


@pytest.mark.parametrize("device_count", [1, 2])
def test_only_a_node_with_several_devices_keeps_versions_as_neither_holder_nor_replica(
    device_count,
):
    store, count = MemoryStore(), 2 * SNAPSHOT_INTERVAL
    layout.format_store(store, range(device_count), build_epoch(0, range(3)))
    storage = GroupCommit(store)
    for number in range(1, count + 1):
        replicas = (ChainReplica(0),) if number == 9 else ()
        state = build_state(number, "abc" if number == 7 else "xyz", replicas)
        [model], rejected = state.models, open_model(b"rejected %d" % number)
        base, head = build_state(number - 1).head, state.head.get_head("c1")
        for stored in (model, rejected):
            storage.archive.add_candidate(base, replace(head, model_hash=stored.hash), stored, "a")
        state = replace(state, models=state.models | {rejected})
        storage.queue_state(0, state)
        write_queued_states(store, storage)
    expected = [7, 9] if device_count == 1 else list(range(1, count + 1))
    assert [stored.version.version for stored in layout.list_versions(store)] == expected
    models = {value for key, value in store.scan_prefix(b"host/") if b"/model/" in key}
    assert models == {b"rejected %d" % count, *(b"model %d" % n for n in [*expected, count])}
    assert layout.list_candidates(store) == []
    assert GroupCommit(store).get_durable_state(0).models == state.models


def test_a_replaced_state_still_archives_its_saved_version():
    store, storage = open_storage()
    storage.queue_state(0, build_state(1))
    storage.queue_state(0, build_state(2))
    write_queued_states(store, storage)
    assert [v.holders for v in layout.list_versions(store)] == [("a", "b", "c")] * 2


def test_a_failed_write_is_not_durable_and_is_retried():
    store, storage = open_storage()
    storage.queue_state(0, build_state(1))
    storage.take_batch(0.0)
    storage.complete_write(False, 0.0)
    assert storage.get_durable_state(0).head.number == 0
    assert storage.take_batch(0.0) is None
    write_queued_states(store, storage, RETRY_SECONDS)
    assert layout.read_newest_epoch(store).number == 1


@pytest.mark.parametrize("replacement_time", ["before_write", "during_write", "after_failure"])
def test_a_version_of_a_failed_write_is_stored_after_its_state_is_replaced(replacement_time):
    store, storage = open_storage()
    storage.queue_state(0, build_state(1))
    if replacement_time == "before_write":
        storage.queue_state(0, build_state(2))
    for now in (0.0, RETRY_SECONDS):
        storage.take_batch(now)
        if replacement_time == "during_write":
            storage.queue_state(0, build_state(2))
        storage.complete_write(False, now)
        if replacement_time == "after_failure":
            storage.queue_state(0, build_state(2))
    write_queued_states(store, storage, 2 * RETRY_SECONDS)
    for supplier in (storage.archive, GroupCommit(store).archive):
        assert 1 in supplier.rounds["c1"]
        versions = supplier.query_versions(VersionQuery(0, "c1", 1, 1, 2, includes_model=True))
        assert [version.model for version in versions] == [b"model 1"]
    storage.queue_state(0, build_state(3))
    assert b"model 1" not in storage.take_batch(2 * RETRY_SECONDS).values()
