"""Commands in a state directory that is behind the fleet, or whose node directories have moved."""

import shutil

import pytest
from msgspec.structs import replace

from meshfl.admin.enrollment import NewDevice, enroll_devices
from meshfl.admin.registry import open_operator_state, read_registry
from meshfl.admin.revocation import revoke_devices
from meshfl.errors import InputError
from meshfl.node.config import read_config, read_node_list
from meshfl.node.credentials import Credentials
from tests.operations.test_change_conflicts import copy_state, read_files, run_device_command
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until


def restore_files(contents):
    for path, content in contents.items():
        path.write_bytes(content)


def enroll_and_replace(fleet):
    """Write new directories for nodes 2 and 3, and return their settings."""
    device_ids = read_registry(fleet.state).device_ids
    run_device_command(fleet.state, "enroll", "new", "--neighbors", device_ids[0])
    run_device_command(fleet.state, "replace", device_ids[-1], "--whole-node")
    assert fleet.get_directory(2).name != "node-2"
    return [read_config(fleet.get_entry(node).config).settings for node in (2, 3)]


@pytest.mark.parametrize("command", ["replace", "revoke"])
def test_a_renewal_by_a_stale_copy_leaves_a_key_revoked(create_fleet, command):
    fleet = create_fleet(3, 3)
    copy, directory, registry = (
        copy_state(fleet),
        fleet.get_directory(2),
        read_registry(fleet.state),
    )
    run_device_command(
        fleet.state, command, registry.device_ids[registry.nodes[2].initial_devices[0]]
    )
    output = run_device_command(copy, "renew")
    shutil.copy(copy / "node-2/node.crt", directory)
    change_log = read_registry(fleet.state).build_change_log()
    assert change_log.is_revoked(Credentials(directory).certificate)
    assert "no running node was reached" in output
    if command == "replace":
        first = Credentials(fleet.get_directory(2)).certificate
        run_device_command(fleet.state, "renew")
        renewed = Credentials(fleet.get_directory(2)).certificate
        assert renewed.serial != first.serial and not change_log.is_revoked(renewed)


def test_an_enrollment_overwrites_no_node_directory(create_fleet):
    fleet = create_fleet(3, 3)
    backup, neighbor_id = (
        read_files(fleet.state / "operator"),
        read_registry(fleet.state).device_ids[0],
    )
    run_device_command(fleet.state, "enroll", "first", "--neighbors", neighbor_id)
    restore_files(backup)
    contents = read_files(fleet.state)
    with pytest.raises(InputError, match="node-3 exists"):
        run_device_command(fleet.state, "enroll", "second", "--neighbors", neighbor_id)
    assert read_files(fleet.state) == contents


@pytest.mark.parametrize("is_published", [False, True])
def test_an_operator_directory_from_before_a_recovery_writes_current_nodes(
    create_fleet, is_published
):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    backup = read_files(fleet.state / "operator")
    fleet.kill_nodes(0, 1, 2)
    fleet_id = run_json("recover", "--state", fleet.state)["fleet_id"]
    restore_files(backup)
    with pytest.raises(InputError, match="predates"):
        enroll_and_replace(fleet)
    fleet.start_node(0)
    wait_until(fleet.get_client(0).get_fleet)
    if is_published:
        run_device_command(fleet.state, "publish")
        fleet.kill_nodes(0)
    assert {settings.fleet_id for settings in enroll_and_replace(fleet)} == {fleet_id}


def test_recovery_needs_neither_the_node_directories_nor_the_generations_file(create_fleet):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    fleet.kill_nodes(0, 1, 2)
    moved = [shutil.move(fleet.get_directory(n), fleet.directory / f"host-{n}") for n in range(3)]
    epochs = []
    for attempt in range(3):
        backup = shutil.copytree(moved[0] / "data", fleet.directory / f"backup-{attempt}")
        result = run_json("recover", "--state", fleet.state, "--data-dir", backup)
        epochs.append(result["epoch"])
        (fleet.state / "generations.json").unlink()
    assert epochs[2] - epochs[1] >= 10**12 <= epochs[1] - epochs[0]
    shutil.rmtree(fleet.get_directory(1))
    run_json("recover", "--state", fleet.state, "--rejoin", "--data-dir", moved[1] / "data")
    for node, data_directory in enumerate([backup, moved[1] / "data"]):
        config = shutil.copy(fleet.get_entry(node).config, moved[node])
        options = "--data-dir", data_directory, "--fleet", fleet.directory / "fleet"
        fleet.start_node(node, *options, config=config)
    fleet.wait_for_new_version(0, 1)


@pytest.mark.parametrize("is_moved", [False, True])
def test_new_nodes_get_the_settings_that_were_edited_on_the_others(create_fleet, is_moved):
    fleet = create_fleet(12, 3)
    directory = fleet.get_directory(0)
    if is_moved:
        directory = shutil.move(directory, fleet.state / "moved")
    path = directory / "node.toml"
    text = path.read_text().replace('"shared-tree"', '"cluster-parents"')
    path.write_text(text.replace('"stream"', '"tls"'))
    if is_moved:
        fleet.start_node(0, config=path)
        wait_until(fleet.get_client(0).get_fleet)
    assert {s.aggregation_mode for s in enroll_and_replace(fleet)} == {"cluster-parents"}
    assert read_config(fleet.get_entry(3).config).transport == "tls"


@pytest.mark.parametrize("api_port", [7700, None])
def test_a_loopback_first_node_does_not_take_the_remote_api_from_new_nodes(
    create_fleet, tmp_path, api_port
):
    state, hosts = tmp_path / "state", "127.0.0.1:7600,192.0.2.1:7600"
    options = "--state", state, "--hosts", hosts, "--api-port", 7700, "--remote-api"
    run_command("init", create_fleet(3, 1).directory / "fleet", *options)
    with open_operator_state(state) as operator:
        device = NewDevice("new", operator.registry.device_ids[:1], address="192.0.2.2:7600")
        [entry] = enroll_devices(operator, [device], api_port)
        shared = [
            NewDevice(f"new-{port}", ["new"], address=f"192.0.2.3:{port}") for port in (7701, 7702)
        ]
        assert len({entry.api_url for entry in enroll_devices(operator, shared)}) == 2
    assert entry.api_url == "https://192.0.2.2:7700"


def test_a_repeated_recovery_makes_no_voters_of_unused_directories(create_fleet):
    fleet = create_fleet(15, 5)
    for node in range(4):
        fleet.start_node(node)
    fleet.wait_for_new_version(*range(4))
    fleet.kill_nodes(*range(4))
    for _ in range(2):
        result = run_json("recover", "--state", fleet.state)
        assert result["voting_nodes"] == [f"node-{node}" for node in range(4)]
        assert (result["rejoining_nodes"], result["lost_nodes"]) == ([], ["node-4"])


@pytest.mark.parametrize("is_recovered_twice", [False, True])
def test_publish_adopts_no_earlier_generation_without_their_list(create_fleet, is_recovered_twice):
    fleet = create_fleet(12, 3)
    for attempt in range(1 + is_recovered_twice):
        if attempt:
            run_json("recover", "--state", fleet.state)
        fleet.start_all()
        fleet.kill_nodes(0, 1, 2)
    lost_directory = shutil.move(fleet.get_directory(2), fleet.state / "lost")
    fleet_id = run_json("recover", "--state", fleet.state)["fleet_id"]
    (fleet.state / "generations.json").unlink()
    with open_operator_state(fleet.state) as state:
        # As in a registry of release 0.3.
        state.registry.generations = []
        state.save_registry()
    fleet.start_node(2, config=lost_directory / "node.toml")
    wait_until(lambda: fleet.get_client(2).get_fleet().epoch > 0)
    if is_recovered_twice:
        with pytest.raises(InputError, match="may be older or newer"):
            run_device_command(fleet.state, "publish")
    else:
        assert "no running node was reached" in run_device_command(fleet.state, "renew")
    fleet.start_node(0)
    wait_until(lambda: fleet.get_client(0).get_fleet().epoch > 0)
    run_device_command(fleet.state, "publish")
    assert {settings.fleet_id for settings in enroll_and_replace(fleet)} == {fleet_id}
    assert [fleet.get_client(node).get_changes().change_count for node in (0, 2)] == [2, 0]


def test_an_identifier_that_is_not_utf8_is_refused(create_fleet):
    state = create_fleet(3, 1).state
    contents, neighbor_id = read_files(state), read_registry(state).device_ids[0]
    with pytest.raises(InputError, match="not valid UTF-8"):
        run_device_command(state, "enroll", "p\udcf4le", "--neighbors", neighbor_id)
    assert read_files(state).items() >= contents.items() and not (state / "node-1").exists()


def test_a_new_node_gets_the_api_port_of_the_fleet_wherever_it_is_free(create_fleet, tmp_path):
    def enroll_addresses(*addresses, api_port=None):
        neighbor_ids = operator.registry.device_ids[:1]
        devices = [NewDevice(text, neighbor_ids, address=f"192.0.2.{text}") for text in addresses]
        return [e.api_url.endswith(":7700") for e in enroll_devices(operator, devices, api_port)]

    state, hosts = tmp_path / "state", "127.0.0.1:7600,192.0.2.1:7600"
    options = "--state", state, "--hosts", hosts, "--api-port", 7700, "--remote-api"
    output = run_command("init", create_fleet(3, 1).directory / "fleet", *options).output
    assert "--remote-api does not apply to the 1 nodes" in output
    with open_operator_state(state) as operator:
        assert enroll_addresses("2:7600", "3:7600", "3:7601") == [True, True, False]
        revoke_devices(operator, ["2:7600"])
        assert enroll_addresses("2:7600") == [True]
        for address, api_port in (("1:7601", 7700), ("1:7700", None)):
            with pytest.raises(InputError, match="node-1 uses port 7700") as error:
                enroll_addresses(address, api_port=api_port)
            assert error.value.value == f"192.0.2.{address}"
    options = "--state", tmp_path / "local", "--hosts", "127.0.0.2:7600", "--api-port", 7700
    run_command("init", create_fleet(3, 1).directory / "fleet", *options)
    with open_operator_state(tmp_path / "local") as operator:
        device = NewDevice("local", operator.registry.device_ids[:1], address="127.0.0.4:7600")
        with pytest.raises(InputError, match="node-0 uses port 7700"):
            enroll_devices(operator, [device], 7700)


def test_a_restored_backup_removes_no_node_from_the_list(create_fleet):
    fleet = create_fleet(6, 3)
    backup, device_ids = read_files(fleet.state / "operator"), read_registry(fleet.state).device_ids
    fleet.start_node(0)
    wait_until(fleet.get_client(0).get_fleet)
    enroll_and_replace(fleet)
    entries = read_node_list(fleet.state)
    restore_files(backup)
    assert run_command("upgrade", "--transport", "tls", "--state", fleet.state).exit_code == 0
    assert read_node_list(fleet.state) == entries
    assert {read_config(entry.config).transport for entry in entries} == {"tls"}
    fleet.kill_nodes(0)
    restore_files(backup)
    with pytest.raises(InputError, match="older than the entry of node-2, node-3"):
        run_command("upgrade", "--state", fleet.state)
    run_device_command(fleet.state, "revoke", device_ids[0], "--force")
    assert read_node_list(fleet.state) == [replace(entries[0], device_count=1), *entries[1:]]
