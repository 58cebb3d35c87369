"""Fleets that were provisioned with the stream transport switch to DTLS."""

from contextlib import closing

from meshfl.node.config import read_config
from meshfl.node.options import ExitCode
from tests.compatibility.test_released_state import (
    NODES,
    ReleasedFleet,
    check_forecasts,
    check_versions,
    read_stored_readings,
)
from tests.support.commands import run_command
from tests.support.running_fleet import wait_for_new_version


def test_upgrade_switches_present_and_future_nodes_to_dtls(tmp_path):
    with closing(ReleasedFleet(tmp_path)) as fleet:
        config_path = fleet.get_directory(1) / "node.toml"
        config_path.write_text(f'transport = "dtls"\n{config_path.read_text()}')
        fleet.start_node(1)
        assert fleet.wait_for_exit(1) == ExitCode.INVALID_CONFIGURATION
        assert "meshfl upgrade" in fleet.read_log(1)
        assert run_command("upgrade", "--state", fleet.state, "--transport", "dtls").exit_code == 0
        for node in NODES:
            fleet.start_node(node)
        wait_for_new_version([fleet.get_client(node) for node in NODES])
        for node in NODES:
            check_versions(fleet, node)
            check_forecasts(fleet, node)
            assert "opened a session" in fleet.read_log(node)
        options = ["--state", fleet.state, "--neighbors", "d0000000"]
        assert run_command("device", "enroll", "later", *options).exit_code == 0
        assert read_config(fleet.get_entry(3).config).transport == "dtls"
        fleet.check_histories()
        assert read_stored_readings(fleet) == fleet.expected["readings"]


def test_new_node_follows_a_transport_that_was_edited_by_hand(create_fleet):
    fleet = create_fleet(3, 3)
    for path in fleet.state.glob("*/node.toml"):
        path.write_text(path.read_text().replace('"stream"', '"dtls"'))
    run_command("device", "enroll", "later", "--state", fleet.state, "--neighbors", "d0000000")
    assert read_config(fleet.get_entry(3).config).transport == "dtls"
