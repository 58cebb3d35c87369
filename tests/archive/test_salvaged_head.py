"""A repaired store keeps its versions, unless the chain that its node rejoins supersedes them."""

import pytest

from meshfl.archive import layout
from meshfl.errors import MeshflError
from meshfl.host.group_commit import GroupCommit
from meshfl.protocol.durable import DurableState
from meshfl.protocol.records import open_model
from meshfl.storage.data_directory import STATE_FILE, Identity, open_directory
from tests.archive.test_node_archive import BASE_EPOCH, propose_version
from tests.support.commands import run_command, run_json

IDENTITY = Identity("fleet", "node-0")


def extend_chain(states, count, nonce):
    states = list(states)
    for _ in range(count):
        model = open_model(b"model %d of %d" % (len(states), nonce))
        epoch = propose_version(states[-1].head, model, ("own", "b", "c"), nonce)
        states.append(DurableState(epoch, False, models=frozenset([model])))
    return states


COMMON_STATES = extend_chain([DurableState(BASE_EPOCH)], 2, nonce=1)
OWN_STATES = extend_chain(COMMON_STATES, 3, nonce=2)


def commit_states(store, states):
    group_commit = GroupCommit(store, 0, "own")
    for state in states:
        group_commit.queue_state(0, state)
        group_commit.queue_state(1, state)
        store.write_batch(group_commit.take_batch(0))
        group_commit.complete_write(True, 0)
    return group_commit.archive


def damage_store(directory):
    """Flip a bit in a row that belongs to no version and no state."""
    with open_directory(directory, IDENTITY) as stores:
        stores.state.write_batch({b"node/other": b"some value"})
    path = directory / STATE_FILE
    path.write_bytes(path.read_bytes().replace(b"some value", b"some valud"))


@pytest.mark.parametrize("repair_count", [1, 2])
@pytest.mark.parametrize("knows_rival", [False, True])
@pytest.mark.parametrize("rival_count", [1, 9])
def test_a_repaired_store_drops_the_versions_of_a_fork(
    tmp_path, repair_count, knows_rival, rival_count
):
    rival = extend_chain(COMMON_STATES, rival_count, nonce=3)[-1].head
    last_state = DurableState(OWN_STATES[-1].head, False, rival=rival if knows_rival else None)
    with open_directory(tmp_path, IDENTITY) as stores:
        commit_states(stores.state, [*OWN_STATES, last_state])
    for _ in range(repair_count):
        damage_store(tmp_path)
    with open_directory(tmp_path, IDENTITY) as stores:
        assert not layout.read_states(stores.state)[0]
        archive = commit_states(stores.state, [DurableState()])
        assert archive.max_valid_version == (3 if knows_rival else None)
        archive = commit_states(stores.state, [DurableState(rival)])
        assert [stored.version.version for stored in layout.list_versions(stores.state)] == [2, 3]
        assert (list(archive.rounds["c1"]), archive.max_valid_version) == ([1, 2], None)


@pytest.mark.parametrize("first_index", [0, 2, 5, 8])
def test_a_repaired_store_keeps_the_versions_of_its_chain(tmp_path, first_index):
    with open_directory(tmp_path, IDENTITY) as stores:
        commit_states(stores.state, OWN_STATES)
    damage_store(tmp_path)
    heads = [state.head for state in extend_chain(OWN_STATES, 3, nonce=4)]
    with open_directory(tmp_path, IDENTITY) as stores:
        commit_states(stores.state, map(DurableState, heads[first_index:]))
        assert [s.version.version for s in layout.list_versions(stores.state)] == [2, 3, 4, 5, 6]
        assert stores.state.read_value(b"host/salvaged") is None


def test_a_repair_skips_an_undecodable_state(tmp_path):
    with open_directory(tmp_path, IDENTITY) as stores:
        commit_states(stores.state, OWN_STATES)
        stores.state.write_batch({layout.build_state_key(99): b"no state"})
    with open_directory(tmp_path, IDENTITY) as stores:
        assert len(layout.list_versions(stores.state)) == 5


@pytest.mark.parametrize(
    ("head_source", "message"),
    [
        ("repair", "3 of the 5 rounds of c1 were not found"),
        ("intact_state", "3 of the 5 rounds of c1 were not found"),
        (None, "no epoch names the last round of c1"),
    ],
)
def test_export_writes_no_older_model_from_a_damaged_store(tmp_path, head_source, message):
    directory, output_path = tmp_path / "data", tmp_path / "model.safetensors"
    with open_directory(directory, IDENTITY) as stores:
        commit_states(stores.state, [*COMMON_STATES, DurableState(OWN_STATES[-1].head, False)])
        if head_source == "intact_state":
            stores.state.write_batch({layout.build_state_key(99): b"no state"})
        elif head_source is None:
            keys = [key for key, _ in stores.state.scan_prefix(layout.STATE_PREFIX)]
            stores.state.write_batch(dict.fromkeys(keys))
    if head_source == "repair":
        damage_store(directory)
        with open_directory(directory, IDENTITY) as stores:
            assert not layout.read_states(stores.state)[0]
    command = "export", "--data-dir", directory, "--output", output_path
    with pytest.raises(MeshflError, match=message):
        run_command(*command)
    assert not output_path.exists()
    assert [row["round"] for row in run_json(*command, "--version", 3)] == [2]
