"""A rejoined or repaired disk makes no unacknowledged round count as saved."""

import pytest
from msgspec import msgpack

from meshfl.archive.layout import STATE_PREFIX, list_versions
from meshfl.archive.replica_plan import ChainInputs, plan_chains
from meshfl.archive.salvaged_head import build_ledger_rows
from meshfl.archive.save_ledger import MAX_SAVED_COUNT, UNSAVED_KEY, list_unsaved_rounds
from meshfl.archive.wire.reports import ArchiveReport, SaveAck
from meshfl.node.storage.export import open_snapshot
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import Chain, ClusterEntry, Version, build_epoch, open_model
from meshfl.storage.data_directory import open_directory
from tests.archive.test_node_archive import (
    build_unindexed_store,
    build_version,
    open_archive,
    write_archive,
)
from tests.archive.test_salvaged_head import IDENTITY, OWN_STATES, commit_states, damage_store

LAST_ROUND = 2 * MAX_SAVED_COUNT


@pytest.mark.parametrize("unsaved_rounds", [[], [LAST_ROUND], [3, *range(58, LAST_ROUND + 1)]])
@pytest.mark.parametrize("level", [1, 2])
def test_a_raised_final_round_saves_no_unacknowledged_round(level, unsaved_rounds):
    versions = (build_version(n, holders=("own", "b", "c")) for n in range(1, LAST_ROUND + 1))
    store = build_unindexed_store(versions)
    store.write_batch({UNSAVED_KEY: msgpack.encode({"c1": dict.fromkeys(unsaved_rounds, 0b110)})})
    archive, final_rounds = open_archive(store), (("c1", LAST_ROUND),)
    head = build_epoch(100, range(3), final_rounds=(("c1", 2),), chains=(Chain("c1"),), level=level)
    for number in range(101, 104):
        inputs = ChainInputs(ArchiveReport(acks=archive.list_acks(head)))
        chains = plan_chains(head, (), final_rounds, {}, inputs)
        head = build_epoch(number, range(3), final_rounds=final_rounds, chains=chains, level=level)
        archive.add_commit(DurableState(head), keeps_all=False)
        write_archive(store, archive)
    expected = unsaved_rounds if level > 1 else []
    assert [s.version.round for s in list_versions(store) if not s.witnesses] == expected
    assert list(list_unsaved_rounds(head).get("c1", ())) == expected


@pytest.mark.parametrize("loses_states", [False, True])
def test_a_repair_that_loses_the_ledger_saves_no_unacknowledged_round(tmp_path, loses_states):
    model = open_model(b"model")
    clusters = (ClusterEntry(Version("c1", 2, 1, model.hash), 3),)
    chains = (Chain("c1", ("own", "b", "c")),)
    head = build_epoch(2, range(3), clusters=clusters, chains=chains, level=2)
    with open_directory(tmp_path, IDENTITY) as stores:
        archive = commit_states(
            stores.state, [DurableState(head, False, models=frozenset([model]))]
        )
        assert archive.list_acks(head) == (SaveAck("c1", 1, 0b110),)
        state_keys = [key for key, _ in stores.state.scan_prefix(STATE_PREFIX) if loses_states]
        stores.state.write_batch(dict.fromkeys([UNSAVED_KEY, *state_keys]))
    damage_store(tmp_path)
    with open_snapshot(tmp_path) as snapshot:
        assert [stored.witnesses for stored in list_versions(snapshot)] == [()]
    with open_directory(tmp_path, IDENTITY) as stores:
        assert [stored.witnesses for stored in list_versions(stores.state)] == [()]
        archive = commit_states(stores.state, [DurableState(head)])
        assert archive.list_acks(head) == (SaveAck("c1", 1, 0b110),)
        assert [stored.witnesses for stored in list_versions(stores.state)] == [()]


@pytest.mark.parametrize("loses_states", [False, True])
def test_the_first_epoch_after_a_repair_lists_the_saved_rounds_again(tmp_path, loses_states):
    with open_directory(tmp_path, IDENTITY) as stores:
        commit_states(stores.state, OWN_STATES)
        expected = list_versions(stores.state)
        assert expected[0].witnesses
        state_keys = [key for key, _ in stores.state.scan_prefix(STATE_PREFIX) if loses_states]
        stores.state.write_batch(dict.fromkeys([UNSAVED_KEY, *state_keys]))
    damage_store(tmp_path)
    with open_directory(tmp_path, IDENTITY) as stores:
        assert list_versions(stores.state)[0].is_acknowledged != loses_states
        commit_states(stores.state, OWN_STATES[-1:])
        assert list_versions(stores.state) == expected


def test_a_ledger_that_a_destroyed_frame_may_have_outdated_is_rebuilt():
    store = build_unindexed_store([build_version(1, holders=("own", "b", "c"))])
    store.write_batch({UNSAVED_KEY: msgpack.encode({})})
    for may_be_outdated in False, True:
        rows = dict(store.scan_prefix(b""))
        store.write_batch(build_ledger_rows(rows, may_be_outdated=may_be_outdated))
        assert list_versions(store)[0].is_acknowledged != may_be_outdated
