import shutil
from datetime import timedelta

import pytest

from meshfl.errors import CorruptStoreError, InputError
from meshfl.storage.backup import back_up_directory, copy_database, is_being_copied
from meshfl.storage.data_directory import open_directory
from meshfl.storage.store import SqliteStore
from tests.node.test_write_ahead_log import IDENTITY, LOG_NAME, flip_bit, read_rows
from tests.support.commands import run_command
from tests.support.running_fleet import post_next_reading
from tests.support.waiting import wait_until


def test_backup_of_a_running_node_restores_its_readings_and_versions(create_fleet, tmp_path):
    fleet = create_fleet(15, 3)
    fleet.start_all()
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    timestamp = post_next_reading(client, device_id)
    versions = wait_until(client.list_versions)
    command = ["backup", fleet.get_entry(0).config, "--output", tmp_path / "backup"]
    assert run_command(*command).exit_code == 0
    assert (tmp_path / "backup").stat().st_mode & 0o077 == 0
    with pytest.raises(InputError, match="not an empty directory"):
        run_command(*command)
    assert post_next_reading(client, device_id) == timestamp + timedelta(minutes=15)
    fleet.wait_for_new_version(0)

    fleet.stop_node(0)
    shutil.rmtree(fleet.get_directory(0) / "data")
    shutil.copytree(tmp_path / "backup", fleet.get_directory(0) / "data")
    fleet.start_node(0)
    fleet.wait_for_new_version(0, 1, 2)
    assert client.get_forecast(device_id).origin == timestamp
    assert all(client.get_model(version.model_hash) for version in versions)
    fleet.check_histories()


def test_wrong_or_corrupt_directory_leaves_no_backup(create_fleet, tmp_path):
    fleet = create_fleet(6, 2)
    command = ["backup", fleet.get_entry(0).config, "--output", tmp_path]
    with pytest.raises(InputError, match="belongs to node-1"):
        run_command(*command, "--data-dir", fleet.get_directory(1) / "data")
    path = fleet.get_directory(0) / "data/state.sqlite"
    path.write_bytes(path.read_bytes().replace(b"node-0", b"node-9"))
    with pytest.raises(CorruptStoreError):
        run_command(*command)
    assert not any(tmp_path.iterdir())


def test_a_backup_reports_no_readings_that_it_lacks(create_fleet, tmp_path):
    fleet = create_fleet(6, 1)
    command = ["backup", fleet.get_entry(0).config, "--output", tmp_path / "backup"]
    with pytest.raises(InputError, match=r"no node has run on .* pass the --data-dir"):
        run_command(*command)
    assert not any((tmp_path / "backup").iterdir())
    fleet.start_all()
    fleet.stop_node(0)
    for path in (fleet.get_directory(0) / "data").glob("readings.sqlite*"):
        path.unlink()
    assert "without readings" in run_command(*command).stdout


def test_a_damaged_redundant_log_does_not_prevent_a_backup(tmp_path):
    rows = {b"row/%d" % number: b"value" for number in range(5)}
    with open_directory(tmp_path / "data", IDENTITY) as stores:
        for key, value in rows.items():
            stores.readings.write_batch({key: value})
        log_path = tmp_path / "data" / LOG_NAME
        flip_bit(log_path, log_path.stat().st_size // 2)
        back_up_directory(IDENTITY.node, tmp_path / "data", tmp_path / "backup")
    assert len(list((tmp_path / "backup").iterdir())) == 2
    assert read_rows(tmp_path / "backup") == rows


def test_copy_is_consistent_while_the_log_is_restarted(tmp_path, monkeypatch):
    copy_file, written_keys = shutil.copyfile, []

    def copy_then_write(source, target):
        copy_file(source, target)
        # The node notices the copy only after two attempts.
        store.is_log_restart_paused = len(written_keys) >= 40 and is_being_copied(store.path)
        for _ in range(10):
            written_keys.append(b"%04d" % len(written_keys))
            store.write_batch({written_keys[-1]: bytes(5000)})

    (tmp_path / "copy").mkdir()
    monkeypatch.setattr(shutil, "copyfile", copy_then_write)
    with SqliteStore(tmp_path / "store", sync_writes=False) as store:
        store.checkpoint_each_commit(16 << 10)
        copy_database(store.path, tmp_path / "copy")
        assert not is_being_copied(store.path)
    with SqliteStore(tmp_path / "copy/store") as copy:
        copy.verify_content()
        assert [key for key, _ in copy.scan_prefix(b"")] == written_keys[:-10]


def test_restored_backups_form_no_quorum_until_a_recovery(create_fleet, tmp_path):
    fleet, nodes = create_fleet(9, 3), range(3)
    fleet.start_all()
    for node in nodes:
        run_command("backup", fleet.get_entry(node).config, "--output", tmp_path / str(node))
    fleet.kill_nodes(*nodes)
    for node in nodes:
        shutil.rmtree(fleet.get_directory(node) / "data")
        shutil.copytree(tmp_path / str(node), fleet.get_directory(node) / "data")
        fleet.start_node(node)
    client = fleet.get_client(0)
    wait_until(lambda: "4 voters present, 7 required" in client.list_devices()[0].reason)
    fleet.kill_nodes(*nodes)
    assert run_command("recover", "--state", fleet.state).exit_code == 0
    fleet.start_all()
