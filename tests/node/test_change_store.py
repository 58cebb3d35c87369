import pytest
from msgspec import msgpack

from meshfl.errors import InputError
from meshfl.node.storage.change_store import CHANGE_KEY_PREFIX, ChangeStore
from meshfl.storage.store import SqliteStore, UnavailableStoreError

CHANGES = [b"first", b"second", b"third"]


def load_changes(store, directory):
    changes = ChangeStore(store, writer=None)
    for signed_change in changes.load_changes(directory / "node.toml"):
        changes.append(signed_change)
    return [changes[sequence] for sequence in range(len(changes))]


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_provisioned_and_stored_changes_form_one_sequence(tmp_path, monkeypatch, is_disk_full):
    def refuse_write(*_):
        raise UnavailableStoreError("the disk is full")

    (tmp_path / "changes.msgpack").write_bytes(msgpack.encode(CHANGES[:2]))
    with SqliteStore(tmp_path / "state.sqlite") as store:
        store.write_batch({CHANGE_KEY_PREFIX + (2).to_bytes(8): CHANGES[2]})
        if is_disk_full:
            monkeypatch.setattr(SqliteStore, "write_batch", refuse_write)
        assert load_changes(store, tmp_path) == load_changes(store, tmp_path) == CHANGES
        assert len(store.scan_prefix(CHANGE_KEY_PREFIX)) == (1 if is_disk_full else 3)


@pytest.mark.parametrize("content", [b"", msgpack.encode(CHANGES)[:-1]])
def test_a_damaged_file_of_changes_is_named(tmp_path, content):
    (tmp_path / "changes.msgpack").write_bytes(content)
    with (
        SqliteStore(tmp_path / "state.sqlite") as store,
        pytest.raises(InputError, match="msgpack"),
    ):
        load_changes(store, tmp_path)
