import os
import random
import shutil

import pytest

from meshfl.archive.layout import encode_version, list_versions, read_model, read_newest_epoch
from meshfl.archive.wire.messages import ArchivedVersion
from meshfl.errors import CorruptStoreError
from meshfl.node.storage.export import open_snapshot
from meshfl.protocol.records import NO_EPOCH, Version, build_epoch, compute_hash
from meshfl.storage.backup import back_up_directory
from meshfl.storage.data_directory import (
    READINGS_FILE,
    STATE_FILE,
    Identity,
    format_directory,
    open_directory,
)
from tests.node.test_write_ahead_log import skip_checkpoints

IDENTITY = Identity("fleet", "node-0")
MODELS = {number: random.Random(number).randbytes(1500) for number in range(1, 35)}
CHECKPOINTED_ROUNDS, LOGGED_ROUNDS = range(1, 31), range(31, 35)
# A negative size counts from the end of the file.
TRUNCATED_SIZES = [0, 1, 50, 4096, 49152, 50_000, -4096, -2000, -1]


def write_rounds(stores, numbers):
    for number in numbers:
        model = MODELS[number]
        version = Version("c1", number, number, compute_hash(model))
        archived = ArchivedVersion(version, ("a", "b", "c"), None, model)
        stores.state.write_batch(encode_version(archived))
        stores.readings.write_batch({b"readings/%d" % number: model})


@pytest.fixture
def stopped_directory(tmp_path):
    format_directory(tmp_path / "stopped", IDENTITY, [0], build_epoch(0, range(3)))
    with open_directory(tmp_path / "stopped", IDENTITY) as stores:
        write_rounds(stores, CHECKPOINTED_ROUNDS)
    return tmp_path / "stopped"


def truncate_file(path, size_bytes):
    os.truncate(path, size_bytes % path.stat().st_size)
    return path.read_bytes()


def read_models(store):
    versions = [stored.version for stored in list_versions(store)]
    return {version.round: read_model(store, version.model_hash) for version in versions}


@pytest.mark.parametrize("size_bytes", TRUNCATED_SIZES)
def test_a_truncated_state_is_reported_once_and_kept(stopped_directory, caplog, size_bytes):
    content = truncate_file(stopped_directory / STATE_FILE, size_bytes)
    with open_directory(stopped_directory, IDENTITY) as stores:
        assert read_newest_epoch(stores.state) is NO_EPOCH
        assert len(stores.readings.scan_prefix(b"readings/")) == len(CHECKPOINTED_ROUNDS)
        models = read_models(stores.state)
    assert models.items() <= MODELS.items()
    # The two models of one page may lose their versions' other rows.
    assert len(models) >= sum(model in content for model in MODELS.values()) - 2
    assert STATE_FILE in caplog.text
    kept = [path.read_bytes() for path in stopped_directory.glob(f"corrupt-*/{STATE_FILE}")]
    assert kept == ([content] if len(content) > 1 else [])
    caplog.clear()
    with open_directory(stopped_directory, IDENTITY) as stores:
        assert read_models(stores.state) == models
    assert not caplog.text


@pytest.mark.parametrize("size_bytes", [None, 0, 1, 50, 4096])
@pytest.mark.parametrize("file_name", [STATE_FILE, READINGS_FILE])
def test_the_log_of_a_truncated_or_deleted_store_is_salvaged(
    stopped_directory, tmp_path, caplog, file_name, size_bytes
):
    with open_directory(stopped_directory, IDENTITY) as stores:
        skip_checkpoints(stores.readings)
        write_rounds(stores, LOGGED_ROUNDS)
        directory = shutil.copytree(stopped_directory, tmp_path / "killed")
    if size_bytes is None:
        (directory / file_name).unlink()
    else:
        truncate_file(directory / file_name, size_bytes)
    with open_directory(directory, IDENTITY) as stores:
        assert read_models(stores.state).items() >= {(n, MODELS[n]) for n in LOGGED_ROUNDS}
        assert all(stores.readings.read_value(b"readings/%d" % n) for n in LOGGED_ROUNDS)
    assert file_name in caplog.text
    # SQLite may have moved the log's pages into the store.
    kept = b"".join(path.read_bytes() for path in directory.glob(f"corrupt-*/{file_name}*"))
    assert all(MODELS[number] in kept for number in LOGGED_ROUNDS)


@pytest.mark.parametrize("size_bytes", TRUNCATED_SIZES)
def test_export_warns_of_a_truncated_state_and_backup_refuses_it(
    stopped_directory, tmp_path, caplog, size_bytes
):
    content = truncate_file(stopped_directory / STATE_FILE, size_bytes)
    with open_snapshot(stopped_directory):
        assert str(stopped_directory) in caplog.text
    with pytest.raises(CorruptStoreError, match=STATE_FILE):
        back_up_directory(IDENTITY.node, stopped_directory, tmp_path / "backup")
    assert not list((tmp_path / "backup").iterdir())
    assert (stopped_directory / STATE_FILE).read_bytes() == content
