"""Edits of [settings] in node.toml, on real nodes."""

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from meshfl.node.config import PROVISIONING_FILE, read_config, write_config
from meshfl.node.options import ExitCode
from tests.support.running_fleet import get_metric
from tests.support.waiting import wait_until


def edit_settings(fleet, node, **values):
    path = fleet.get_entry(node).config
    config = read_config(path)
    write_config(path, replace(config, settings=replace(config.settings, **values)))


def read_start_error(fleet, node, *options):
    fleet.start_node(node, *options)
    assert fleet.wait_for_exit(node) == ExitCode.INVALID_CONFIGURATION
    return fleet.read_log(node).splitlines()[-1]


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("horizon", 8, "horizon = 8 instead of 4"),
        ("model", "mlp", 'model = "mlp" instead of'),
        ("seed", 1, "seed = 1 instead of 0"),
        ("step_seconds", 1800, "step_seconds = 1800 instead of 900"),
        ("time_zone", "Asia/Tokyo", 'time_zone = "Asia/Tokyo" instead of'),
    ],
)
def test_fixed_setting_is_refused_even_on_a_blank_disk(
    create_fleet, tmp_path, name, value, expected
):
    fleet = create_fleet(4, 1)
    edit_settings(fleet, 0, **{name: value})
    assert expected in read_start_error(fleet, 0, "--data-dir", tmp_path / "blank")


def test_directory_without_recorded_settings_is_checked_against_its_model(create_fleet):
    fleet = create_fleet(6, 1)
    path = fleet.get_directory(0) / PROVISIONING_FILE
    provisioning = msgpack.decode(path.read_bytes())
    del provisioning["fixed_settings"]
    path.write_bytes(msgpack.encode(provisioning))
    fleet.start_all()
    fleet.stop_node(0)
    edit_settings(fleet, 0, horizon=8)
    assert "horizon = 8 and model" in read_start_error(fleet, 0)
    edit_settings(fleet, 0, horizon=4)
    fleet.start_all()
    fleet.stop_node(0)
    edit_settings(fleet, 0, seed=1)
    assert "seed = 1 instead of 0" in read_start_error(fleet, 0)


def test_shared_setting_must_be_equal_and_free_settings_may_differ(create_fleet):
    fleet = create_fleet(6, 2)
    edit_settings(fleet, 0, gossip_steps=2, round_interval_seconds=0.4, train_fraction=0.9)
    for node in (0, 1):
        fleet.start_node(node)
    wait_until(lambda: "node-0: its node.toml has gossip_steps = 2" in fleet.read_log(1))
    wait_until(lambda: "node-1: its node.toml has gossip_steps = 1" in fleet.read_log(0))
    assert get_metric(fleet.get_client(0), "meshfl_peer_up", peer="node-1") == 0
    fleet.stop_node(1)
    edit_settings(fleet, 1, gossip_steps=2)
    fleet.start_node(1)
    fleet.wait_for_new_version(0, 1)
