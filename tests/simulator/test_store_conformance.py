"""The simulated and the real store must be indistinguishable to a host."""

from random import Random

import pytest

from meshfl.errors import StorageError
from meshfl.simulator.store import MemoryStore
from meshfl.storage.store import SqliteStore


@pytest.fixture(params=["memory", "sqlite"])
def open_store(request, tmp_path):
    """Return a function that opens the same disk anew, as after a power loss."""
    stores = [MemoryStore()]

    def open_disk():
        if request.param == "memory":
            stores.append(MemoryStore(stores[-1].take_snapshot()))
        else:
            stores.append(SqliteStore(tmp_path / "store.sqlite"))
            request.addfinalizer(stores[-1].close)
        return stores[-1]

    return open_disk


def test_empty_values_differ_from_absent_keys(open_store):
    store = open_store()
    store.write_batch({})
    store.write_batch({b"empty": b"", b"absent": None})
    assert (store.read_value(b"empty"), store.read_value(b"absent")) == (b"", None)


def test_batches_behave_like_a_sorted_dictionary_across_restarts(open_store):
    random, store, expected = Random(0), open_store(), {}

    def draw_key(min_length):
        return bytes(random.choices(b"\x00a\xfe\xff", k=random.randint(min_length, 3)))

    for step in range(100):
        batch = {draw_key(1): random.choice([None, random.randbytes(step**2)]) for _ in range(5)}
        store.write_batch(batch)
        expected = {key: value for key, value in (expected | batch).items() if value is not None}
        if step % 20 == 0:
            store = open_store()
        prefix = draw_key(0)
        assert store.read_value(prefix) == expected.get(prefix)
        matching = sorted(row for row in expected.items() if row[0].startswith(prefix))
        assert list(store.scan_prefix(prefix)) == matching


def test_full_simulated_disk_refuses_the_whole_batch():
    store = MemoryStore({b"key": b"old"})
    store.is_full = True
    with pytest.raises(StorageError):
        store.write_batch({b"key": b"new"})
    assert store.read_value(b"key") == b"old"
