"""A command that root runs on a data directory leaves it usable by the node's user."""

import os

import pytest

from meshfl.storage.data_directory import READINGS_FILE, open_directory
from tests.node.test_write_ahead_log import COUNT_NAME, IDENTITY, flip_bit, read_rows

NODE_OWNER = 65534, 65534


@pytest.mark.parametrize("condition", ["no counter", "no store", "corrupt store"])
def test_files_that_root_creates_belong_to_the_nodes_user(tmp_path, condition):
    read_rows(directory := tmp_path / "data")
    (directory / COUNT_NAME).unlink()
    if condition == "no store":
        (directory / READINGS_FILE).unlink()
    elif condition == "corrupt store":
        flip_bit(directory / READINGS_FILE, 0)
    try:
        for path in (*directory.iterdir(), directory):
            os.chown(path, *NODE_OWNER)
    except OSError:
        pytest.skip("changing a file's owner needs root")
    with open_directory(directory, IDENTITY) as stores:
        stores.readings.write_batch({b"row": b"value"})
    for path in directory.iterdir():
        assert (path.stat().st_uid, path.stat().st_gid) == NODE_OWNER, path
