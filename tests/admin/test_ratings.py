"""A rating reaches the directory of its device's node, and no other file that a node gets."""

import json
import os
import shutil
import struct
import zlib
from pathlib import Path
from unittest.mock import Mock, patch

import pytest
from msgspec import msgpack

from meshfl import api
from meshfl.admin import publishing
from meshfl.admin.device_files import open_new_devices, open_ratings
from meshfl.admin.enrollment import NewDevice, enroll_devices, replace_device
from meshfl.admin.ratings import rate_devices
from meshfl.admin.registry import open_operator_state
from meshfl.errors import InputError
from meshfl.launcher.state import plan_state
from meshfl.node.config import RATINGS_FILE, read_node_list, read_provisioning
from meshfl.node.ratings import RatingsFile
from meshfl.readings.device_columns import read_optional_columns, read_ratings
from meshfl.readings.fleet import open_fleet
from meshfl.readings.importing.importer import import_fleet
from meshfl.readings.importing.options import ImportOptions
from tests.support.commands import run_command

RATINGS_KW = {"a": 250.0, "b": 400.5, "d": 630.0}


@pytest.fixture
def state_directory(tmp_path):
    export_path, devices_path = tmp_path / "export.csv", tmp_path / "list.csv"
    rows = (f"{name},2025-01-01T0{hour}:00:00Z,{hour}\n" for name in "abcd" for hour in range(9))
    export_path.write_text("device_id,timestamp,load_kw\n" + "".join(rows))
    devices_path.write_text("Device ID;Rating (kW)\nd;630\n;\nc;\nb;400,5\na;250\n")
    import_fleet([export_path], tmp_path / "fleet", ImportOptions(devices_path=devices_path))
    api.init_fleet(tmp_path / "fleet", tmp_path / "state", node_count=2)
    return tmp_path / "state"


def load_ratings(entry):
    return RatingsFile(Path(entry.config).parent).load_ratings()


def merge_ratings(state_directory):
    entries = read_node_list(state_directory)
    return {key: value for entry in entries for key, value in load_ratings(entry).items()}


def test_init_gives_each_node_only_its_ratings(state_directory):
    for entry in read_node_list(state_directory):
        device_ids = {spec.device_id for spec in read_provisioning(entry.config).specs}
        assert load_ratings(entry) == {k: v for k, v in RATINGS_KW.items() if k in device_ids}
    assert merge_ratings(state_directory) == RATINGS_KW


def test_enrollment_signs_no_rating(state_directory, tmp_path):
    path = tmp_path / "new.csv"
    path.write_text(
        "device_id,neighbors,node,rating_kw\ne,a,node-0,\ne,b,,123.25\nf,a,,77.75\ng,a,,\n"
    )
    with open_operator_state(state_directory) as state:
        with open_new_devices(path, state.registry.device_ids, ()) as devices:
            entries = enroll_devices(state, devices)
        body, _ = msgpack.decode(state.registry.changes[-1])
    body = zlib.decompress(body) if body.startswith(b"\x78") else body
    assert load_ratings(entries[0])["e"] == 123.25
    assert [load_ratings(entry) for entry in entries[1:]] == [{"f": 77.75}, {}]
    assert b"node-0" in body
    assert not any(struct.pack(">d", rating_kw) in body for rating_kw in (123.25, 77.75))


def test_changed_ratings_reach_a_running_node_and_its_replacement(state_directory, tmp_path):
    files = [RatingsFile(Path(entry.config).parent) for entry in read_node_list(state_directory)]
    assert sum(len(file.load_ratings()) for file in files) == 3
    (path := tmp_path / "ratings.csv").write_text("device_id,rating_kw\na,\nc,100\nd,1000\n")
    expected = {"b": 400.5, "c": 100, "d": 1000}
    with open_operator_state(state_directory) as state, open_ratings(path) as ratings_kw:
        assert rate_devices(state, ratings_kw)
        assert rate_devices(state, ratings_kw) == []
    assert {**files[0].load_ratings(), **files[1].load_ratings()} == expected
    with open_operator_state(state_directory) as state:
        replace_device(state, "c", whole_node=True)
    assert merge_ratings(state_directory) == expected


def rate_device(state_directory, device_id, rating_kw):
    path = state_directory.parent / "ratings.csv"
    path.write_text(f"device_id,rating_kw\n{device_id},{rating_kw}\n")
    assert run_command("device", "rate", "--from", path, "--state", state_directory).exit_code == 0


@pytest.mark.parametrize("is_registry_newer", [True, False])
def test_the_newer_of_registry_and_file_has_the_ratings(state_directory, is_registry_newer):
    older = shutil.copytree(state_directory, state_directory.with_name("older"))
    for path in older.glob(f"*/{RATINGS_FILE}"):
        os.utime(path, (1e9, 1e9))
    rate_device(state_directory, "a", 10)
    source, target = (state_directory, older) if is_registry_newer else (older, state_directory)
    shutil.copytree(
        source / "operator", target / "operator", copy_function=shutil.copy, dirs_exist_ok=True
    )
    # This command makes the registry newer than every file.
    with open_operator_state(target) as state:
        state.save_registry()
    with open_operator_state(target) as state:
        assert load_ratings(replace_device(state, "a", whole_node=True))["a"] == 10


def test_rate_contacts_no_node_if_the_registry_is_current(state_directory):
    with patch.object(publishing, "find_gateways", return_value=[]) as find_gateways:
        rate_device(state_directory, "a", 10)
    find_gateways.assert_not_called()
    assert merge_ratings(state_directory)["a"] == 10


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("device_id,rating_kw\na,1\nx,5\n", "line 3: the fleet has no device 'x'"),
        ("device_id,rating_kw\na,1\na,2\n", "line 3: the rows of 'a' differ in rating_kw"),
        ("device_id,rating_kva\na,1\n", "rating_kw"),
        ("device_id,rating_kw\na,1\n\nb,0\n", "line 4: the rating_kw '0' is no positive number"),
        ("device_id,rating_kw\na,-4\n", "line 2: .* no positive number"),
        ("device_id,rating_kw\nb,\na,#REF!\n", "line 3: .*'#REF!' .* leave the cell empty"),
        ("device_id,rating_kw\na,NaN\n", "line 2: .*'NaN' .* leave the cell empty"),
        ("device_id,rating_kw\na,400 kVA\n", "line 2: .* without a unit"),
        ("device_id,rating_kw,Unit\nb,630,kVA\na,0.4,MVA\n", "line 3: .* another unit"),
        ("device_id;rating_kw\na;630\nb;1.600\n", "line 3: the rating_kw '1.600' is ambiguous"),
    ],
)
def test_invalid_table_changes_no_rating(state_directory, tmp_path, content, message):
    (path := tmp_path / "ratings.csv").write_text(content)
    with (
        pytest.raises(InputError, match=message),
        open_operator_state(state_directory) as state,
        open_ratings(path) as ratings_kw,
    ):
        rate_devices(state, ratings_kw)
    assert merge_ratings(state_directory) == RATINGS_KW


def test_a_unit_column_without_another_unit_changes_no_rating(tmp_path):
    content = "device_id,rating_kw,unit\na,400,kVA\nb,,MVA\nc,50,Field service\n"
    (path := tmp_path / "devices.csv").write_text(content)
    assert read_ratings(path) == [400, None, 50]


def test_a_resumed_run_counts_the_ratings_that_were_edited(state_directory, tmp_path):
    def count_ignored_ratings():
        fleet = open_fleet(tmp_path / "fleet")
        return plan_state(fleet, state_directory, None, {}).count_ignored_ratings()

    assert count_ignored_ratings() == 0
    path = tmp_path / "fleet/devices.csv"
    path.write_text(path.read_text().replace(",630\n", ",800\n"))
    assert count_ignored_ratings() == 1
    assert run_command("device", "rate", "--from", path, "--state", state_directory).exit_code == 0
    assert count_ignored_ratings() == 0
    path.write_text(path.read_text().replace(",800\n", ",unknown yet\n"))
    assert count_ignored_ratings() == 0


def test_damaged_file_is_reported_until_it_is_repaired(tmp_path):
    path, file = tmp_path / RATINGS_FILE, RatingsFile(tmp_path)
    path.write_text('{"a": 2')
    assert file.load_ratings() == {}
    assert RATINGS_FILE in file.problem
    path.write_text(json.dumps({"a": 25}))
    assert (file.load_ratings(), file.problem) == ({"a": 25}, None)


def test_optional_columns_skip_rows_without_a_device(tmp_path):
    (path := tmp_path / "devices.csv").write_text("device_id,region,x\na,007,1\n,,\nb,,2\n")
    assert read_optional_columns(path)["region"].to_pylist() == ["007", ""]
    assert read_ratings(path) is None


def test_a_gateway_without_a_majority_does_not_shorten_the_node_list(state_directory, tmp_path):
    backup = shutil.copytree(state_directory / "operator", tmp_path / "backup")
    with open_operator_state(state_directory) as state:
        enroll_devices(state, [NewDevice("e", ["a"])])
    shutil.copytree(backup, state_directory / "operator", dirs_exist_ok=True)
    head = Mock(
        reaches_majority=False, change_count=0, shared_settings={}, branch_revocations=[], term=0
    )
    with open_operator_state(state_directory) as state:
        publishing.catch_up_registry(state, [Mock(head=head, count_common_changes=lambda _: 0)])
        rate_devices(state, {"a": 10})
    assert len(read_node_list(state_directory)) == 3
