"""What a command reports agrees with the state of each running region."""

import json
import shutil
from datetime import UTC, datetime
from unittest.mock import Mock, patch
from uuid import UUID

import pytest

from meshfl.admin import delivery, enrollment, gateways
from meshfl.admin.regional_changes import RegionalChanges, read_unpublished
from meshfl.admin.registry import read_registry
from meshfl.client.node import NodeClient
from meshfl.client.schema import ChangeReceipt
from meshfl.errors import InputError, MeshflError
from meshfl.faults.actions import NodeConditions
from meshfl.launcher.fault_commands import ApplyConditions, BlockPeers
from meshfl.node.addresses import allocate_ports
from meshfl.node.options import ExitCode
from tests.operations.test_change_conflicts import copy_state
from tests.support.commands import revoke_devices, run_command, run_json
from tests.support.waiting import wait_until

BRIDGE = (0, 0), (1, 0)


def start_with_gateway(fleet, node=0):
    """Return the options of a gateway that reaches the region "b"."""
    fleet.start_all()
    wait_until(fleet.get_client(node).enter_region("b").get_fleet)
    return "--state", fleet.state, "--url", fleet.get_entry(node).api_url


def isolate_node(fleet, node, others):
    names = [f"node-{other}" for other in others]
    fleet.send_command(node, BlockPeers(names, names))
    wait_until(lambda: not fleet.get_client(node).get_changes(limit=0).reaches_majority)
    fleet.wait_for_new_version(*others)


def get_change_counts(fleet, nodes):
    return [fleet.get_client(node).get_changes(limit=0).change_count for node in nodes]


def restore_operator(fleet, backup):
    shutil.rmtree(fleet.state / "operator")
    shutil.copytree(backup, fleet.state / "operator")


def back_up_operator(fleet):
    return shutil.copytree(fleet.state / "operator", fleet.directory / "backup")


def test_a_receipt_from_a_border_device_that_is_cut_off_is_no_success(create_towns, monkeypatch):
    monkeypatch.setattr(delivery, "ATTEMPT_COUNT", 2)
    fleet = create_towns([3, 5], 8, [BRIDGE])
    options = start_with_gateway(fleet)
    isolate_node(fleet, 3, range(4, 8))
    result = run_command("device", "revoke", fleet.towns[1][4], *options)
    assert result.exit_code == 2 and "error: region 'b'" in result.output
    assert "Published" not in result.output and "has committed" not in result.output
    assert get_change_counts(fleet, range(4, 7)) == [0] * 3


def test_a_directive_that_only_a_cut_off_device_has_is_not_published(
    create_towns, monkeypatch, caplog
):
    monkeypatch.setattr(delivery, "ATTEMPT_COUNT", 2)
    fleet = create_towns([3, 5], 8, [BRIDGE])
    options = start_with_gateway(fleet)
    isolate_node(fleet, 3, range(4, 8))
    with pytest.raises(MeshflError, match=r"region 'b'.*no contact with a majority"):
        run_command("fleet", "freeze", "--wait", 2, *options)
    options = "--state", fleet.state, "--url", fleet.get_entry(3).api_url, "--region", "b"
    result = run_command("fleet", "resume", "--wait", 0, *options)
    assert result.exit_code == 0 and "Published" not in result.output
    assert "no contact with a majority" in caplog.text
    assert get_change_counts(fleet, range(4, 8)) == [0] * 4


def test_a_change_that_cuts_its_own_route_is_confirmed(create_towns):
    fleet = create_towns([3, 3], 2, [BRIDGE])
    options = start_with_gateway(fleet)
    device_ids = fleet.towns[0][0], fleet.towns[1][0]
    result = run_command("link", "remove", *device_ids, "--force", *options)
    wait_until(lambda: get_change_counts(fleet, range(2)) == [1, 1])
    assert result.exit_code == 0


@pytest.mark.parametrize("transport", ["stream", "dtls"])
@pytest.mark.parametrize("town", [0, 1], ids=["near", "far"])
def test_the_replacement_of_the_only_border_node_is_confirmed(create_towns, transport, town):
    fleet = create_towns([4, 4], 8, [BRIDGE], transport)
    fleet.start_all()
    nodes = {fleet.get_device_id(node): node for node in range(8)}
    gateway = fleet.get_client(nodes[fleet.towns[0][1]])
    wait_until(gateway.enter_region("b").get_fleet)
    options = "--state", fleet.state, "--url", gateway.url
    border_node = nodes.pop(device_id := fleet.towns[town][0])
    result = run_command("device", "replace", device_id, *options)
    assert result.exit_code == 0 and result.output.count("Published") == 2, result.output
    wait_until(lambda: get_change_counts(fleet, nodes.values()) == [1] * 7)
    assert fleet.wait_for_exit(border_node) == ExitCode.REVOKED


def test_only_a_node_that_has_the_revocation_confirms_its_epoch(create_towns):
    fleet = create_towns([4], 1)
    fleet.run_command("device", "revoke", fleet.towns[0][0])
    fleet.start_all()
    client = fleet.get_client(0)
    gateway = gateways.Gateway(client, client.get_changes(limit=0))
    fleet.wait_for_new_version(0)
    status = gateways.wait_for_revocations([gateway], read_registry(fleet.state).changes)
    assert status is gateways.RevocationStatus.PENDING


def test_a_node_that_drops_a_change_gives_no_receipt(create_towns):
    fleet = create_towns([5], 1)
    for device_id in fleet.towns[0][:2]:
        fleet.run_command("device", "revoke", device_id)
    fleet.start_all()
    gateway = gateways.Gateway(client := fleet.get_client(0), client.get_changes(limit=0))
    with pytest.raises(MeshflError, match="stored only 0 of 2 changes"):
        gateway.upload_changes(read_registry(fleet.state).changes, 1)


def test_the_old_key_is_not_retired_through_a_node_that_is_cut_off(create_towns, monkeypatch):
    monkeypatch.setattr(delivery, "ATTEMPT_COUNT", 2)
    fleet = create_towns([5], 5)
    fleet.start_all()
    command = "ca", "rotate", "--url", fleet.get_entry(0).api_url
    with patch("meshfl.admin.rotation.retire_predecessor"):
        fleet.run_command(*command)
    isolate_node(fleet, 0, range(1, 5))
    with pytest.raises(MeshflError, match=r"rotation is incomplete.*no contact with a majority"):
        fleet.run_command(*command, "--resume")


@pytest.mark.parametrize("command", [("renew",), ("enroll", "new", "--neighbors", "d0000000")])
def test_a_gateway_that_does_not_respond_is_an_error(create_towns, command):
    options = "--state", create_towns([3], 1).state
    url = f"http://127.0.0.1:{allocate_ports(1)[0]}"
    result = run_command("device", *command, *options, "--url", url)
    assert result.exit_code == 2 and "no running node was reached" in result.output


def write_weather(fleet):
    path, hour = fleet.directory / "weather.csv", f"{datetime.now(UTC):%Y-%m-%dT%H}:00:00Z"
    path.write_text(f"issue_time,timestamp,temperature_c\n{hour},{hour},7\n")
    return path


def test_weather_goes_to_a_node_that_can_store_it(create_towns):
    fleet = create_towns([4], 4)
    fleet.start_all()
    fleet.wait_for_new_version(*range(4))
    fleet.send_command(0, ApplyConditions(NodeConditions(is_disk_full=True)))
    assert fleet.get_entry(0).api_url not in fleet.run_command(
        "fleet", "weather", write_weather(fleet)
    )
    wait_until(lambda: all(fleet.get_client(node).get_weather().zones for node in range(1, 4)))


def test_weather_after_an_interrupted_rotation_names_the_remedy(create_towns):
    fleet = create_towns([3], 3)
    # As on their own machines, the nodes see no file that the command writes.
    copy = shutil.copytree(fleet.state, fleet.directory / "deployed")
    for node in range(3):
        fleet.start_node(node, config=copy / f"node-{node}/node.toml")
    fleet.wait_for_new_version(*range(3))
    publish_regions = RegionalChanges.publish_regions
    command = "fleet", "weather", write_weather(fleet), "--state", fleet.state

    def interrupt_introduction(changes, *arguments, **options):
        if len(read_registry(fleet.state).changes) > 1:
            raise KeyboardInterrupt
        return publish_regions(changes, *arguments, **options)

    with patch.object(RegionalChanges, "publish_regions", interrupt_introduction):
        assert run_command("ca", "rotate", "--state", fleet.state).exit_code
    with pytest.raises(MeshflError, match="meshfl device publish"):
        run_command(*command)
    fleet.run_command("device", "publish")
    assert run_command(*command).exit_code == 0


def test_weather_goes_to_a_node_of_the_majority(create_towns):
    fleet = create_towns([4], 4)
    fleet.start_all()
    isolate_node(fleet, 0, range(1, 4))
    path = write_weather(fleet)
    assert fleet.get_entry(0).api_url not in fleet.run_command("fleet", "weather", path)
    wait_until(lambda: all(fleet.get_client(node).get_weather().zones for node in range(1, 4)))
    output = fleet.run_command("fleet", "weather", path, "--url", fleet.get_entry(0).api_url)
    assert "no contact with a majority" in output


@pytest.mark.parametrize("is_repeated", [False, True])
def test_the_next_command_publishes_both_parts_of_an_interrupted_one(create_towns, is_repeated):
    fleet = create_towns([4, 4], 2, [BRIDGE, ((0, 1), (1, 1))])
    fleet.start_all()
    command = "device", "revoke", fleet.towns[0][0], "--state", fleet.state
    with patch.object(RegionalChanges, "publish_regions", side_effect=KeyboardInterrupt):
        assert run_command(*command).exit_code
    assert get_change_counts(fleet, range(2)) == [0, 0]
    if is_repeated:
        result = run_command(*command)
        assert result.exit_code == 0 and "revoked already" in result.output
    else:
        fleet.run_command("fleet", "resume", "--region", "a")
    assert get_change_counts(fleet, range(2)) == [2 - is_repeated, 1]
    assert read_unpublished(fleet.state) == []


def test_the_loser_of_a_race_in_one_region_changes_no_region(create_towns):
    fleet = create_towns([3, 3], 2)
    fleet.start_all()
    copy, commit = shutil.copytree(fleet.state, fleet.directory / "copy"), RegionalChanges.commit
    path = fleet.directory / "new.csv"
    path.write_text(f"device_id,neighbors\nx,{fleet.towns[0][0]}\ny,{fleet.towns[1][0]}")

    def lose_race(changes):
        patcher.stop()
        fleet.run_command("fleet", "resume", "--region", "a")
        commit(changes)

    (patcher := patch.object(RegionalChanges, "commit", lose_race)).start()
    with pytest.raises(MeshflError, match="undone"):
        run_command("device", "enroll", "--from", path, "--state", copy)
    assert [read_registry(copy, name).changes for name in "ab"] == [[], []]
    assert get_change_counts(fleet, range(2)) == [1, 0] and len(list(copy.glob("node-*"))) == 2


def test_a_large_enrollment_crosses_a_border_in_pages(create_towns, monkeypatch):
    monkeypatch.setattr(enrollment, "CHANGE_PAGE_BYTES", 600)
    fleet = create_towns([3, 3], 2, [BRIDGE])
    options, path = start_with_gateway(fleet), fleet.directory / "new.csv"
    device_ids = [fleet.towns[1][0], *(str(UUID(int=7**n % 2**128)) for n in range(50, 70))]
    rows = (
        f"{key},{device_ids[n]},{'node-1' * (n % 4 > 0)}" for n, key in enumerate(device_ids[1:])
    )
    path.write_text("\n".join(["device_id,neighbors,node", *rows]))
    backup = back_up_operator(fleet)
    assert run_command("device", "enroll", "--from", path, *options).exit_code == 0
    registry = read_registry(fleet.state, "b")
    assert len(registry.changes) > 1 and max(map(len, registry.changes)) <= 600
    wait_until(lambda: len(fleet.get_client(1).list_devices()) == 18)
    restore_operator(fleet, backup)
    fleet.run_command("device", "publish")
    adopted = read_registry(fleet.state, "b")
    assert adopted.device_ids == registry.device_ids
    assert [r.public_key for r in adopted.nodes] == [r.public_key for r in registry.nodes]


def test_a_restored_backup_revokes_a_device_that_has_changed_its_region(create_towns):
    fleet = create_towns([4, 4], 2)
    fleet.start_all()
    backup, device_id = back_up_operator(fleet), fleet.towns[1][3]
    fleet.run_command("device", "revoke", device_id)
    options = "--neighbors", fleet.towns[0][0], "--node", "node-0"
    fleet.run_command("device", "enroll", device_id, *options)
    restore_operator(fleet, backup)
    assert f"Revoked {device_id}; node-0" in fleet.run_command("device", "revoke", device_id)


def test_a_restored_backup_needs_force_for_the_last_route(create_towns):
    fleet = create_towns([3] * 3, 3, [((town, 0), ((town + 1) % 3, 1)) for town in range(3)])
    fleet.start_all()
    backup, (a, b, c) = back_up_operator(fleet), fleet.towns
    fleet.run_command("link", "remove", b[0], c[1])
    restore_operator(fleet, backup)
    with pytest.raises(InputError, match="no route between the region 'a' and the region 'b'"):
        fleet.run_command("link", "remove", a[0], b[1])


def test_a_restored_backup_keeps_the_ratings_and_finds_the_present_directory(create_towns):
    fleet = create_towns([6], 2)
    fleet.start_node(0)
    wait_until(fleet.get_client(0).get_fleet)
    backup, path = back_up_operator(fleet), fleet.directory / "ratings.csv"
    device_ids = read_registry(fleet.state).device_ids[3:]
    path.write_text("\n".join(["device_id,rating_kw", *(f"{key},5" for key in device_ids)]))
    fleet.run_command("device", "rate", "--from", path)
    restore_operator(fleet, backup)
    fleet.run_command("device", "replace", device_ids[0], "--whole-node")
    restore_operator(fleet, backup)
    path.write_text(f"device_id,rating_kw\n{device_ids[0]},6\n{device_ids[1]},")
    fleet.run_command("device", "rate", "--from", path)
    assert fleet.get_directory(1).name != "node-1"
    ratings_kw = json.loads((fleet.get_directory(1) / "ratings.json").read_text())
    assert ratings_kw == {device_ids[0]: 6, device_ids[2]: 5}


def is_key_refused(fleet, serial):
    """Return whether the region "b" refuses that key of node-0."""
    return read_registry(fleet.state, "b").build_change_log().is_key_revoked("node-0", serial)


def test_a_later_border_link_refuses_a_replaced_key(create_towns):
    fleet = create_towns([3, 3], 6)
    fleet.run_command("device", "replace", fleet.towns[0][0])
    fleet.run_command("link", "add", fleet.towns[0][0], fleet.towns[1][0])
    serial = read_registry(fleet.state, "a").nodes[0].serial
    assert is_key_refused(fleet, 0) and not is_key_refused(fleet, serial)


@pytest.mark.parametrize("is_copy_lost", [False, True])
def test_publish_restores_the_border_part_of_a_revocation(create_towns, is_copy_lost):
    fleet = create_towns([4, 3], 7, [BRIDGE, ((0, 1), (1, 1))])
    copy, backup = shutil.copytree(fleet.state, fleet.directory / "copy"), back_up_operator(fleet)
    fleet.start_node(1)
    wait_until(fleet.get_client(1).get_fleet)
    fleet.run_command("device", "revoke", fleet.towns[0][0])
    fleet.start_node(6)
    wait_until(fleet.get_client(6).get_fleet)
    if is_copy_lost:
        restore_operator(fleet, backup)
        fleet.run_command("device", "publish")
    else:
        run_command("fleet", "resume", "--region", "b", "--wait", 0, "--state", copy)
        fleet.run_command("device", "publish", "--keep", "fleet", "--region", "b")
    assert fleet.get_client(6).get_changes().changes == read_registry(fleet.state, "b").changes
    log = read_registry(fleet.state, "b").build_change_log()
    assert log.get_minimum_serial("node-0") > 0


def test_a_region_without_devices_blocks_no_command(create_towns):
    fleet = create_towns([3, 3, 3], 3, [BRIDGE, ((1, 1), (2, 0))])
    fleet.start_all()
    fleet.kill_nodes(0)
    revoke_devices(fleet.state, fleet.towns[0])
    assert "In effect" in fleet.run_command("fleet", "set", "gossip_steps=2")
    fleet.run_command("device", "list", "--absent")
    fleet.run_command("forecast", "--all", "-o", fleet.directory / "all.csv")
    fleet.run_command("device", "publish")
    fleet.run_command("device", "renew")
    assert "The old key is retired" in fleet.run_command("ca", "rotate")
    wait_until(lambda: run_json("status", "--state", fleet.state)["fleet"]["health"])
    assert "region 'a'" not in fleet.run_command("status")


def test_an_island_with_a_border_link_moves_with_its_zone_and_links(create_towns):
    fleet = create_towns([3, 3], 6)
    (a0, a1, a2), path = fleet.towns[0], fleet.directory / "new.csv"
    rows = "lone,mate,b,north", "mate,lone,b,south", f"new,{a1} {a2} lone,a,"
    path.write_text("\n".join(["device_id,neighbors,region,weather_zone", *rows]))
    fleet.run_command("device", "enroll", "--from", path)
    assert "leaves its small island" in fleet.run_command("link", "add", "lone", a0)
    registry = read_registry(fleet.state, "a")
    log = registry.build_change_log()
    [lone], [mate] = (log.apply_to_specs(record.entry.name, []) for record in registry.nodes[-2:])
    assert (lone.weather_zone, mate.weather_zone) == ("north", "south")
    assert {registry.device_ids[index] for index in lone.neighbors} == {a0, "new", "mate"}
    assert not log.borders.list_links([], range(len(registry.device_ids)))


def alternate_nodes(monkeypatch, clients):
    """Send the next reads of the changes to `clients` in turn, as a changing border device does."""
    get_changes, remaining = NodeClient.get_changes, iter(clients)

    def get_redirected_changes(client, *arguments, **options):
        return get_changes(next(remaining, client), *arguments, **options)

    monkeypatch.setattr(NodeClient, "get_changes", get_redirected_changes)


def test_a_node_that_lacks_the_newest_change_is_no_conflict(create_towns, monkeypatch):
    fleet = create_towns([4], 4)
    fleet.start_all()
    urls = [fleet.get_entry(node).api_url for node in range(4)]
    isolate_node(fleet, 3, range(3))
    fleet.run_command("fleet", "set", "gossip_steps=2", "--url", urls[0])
    alternate_nodes(monkeypatch, map(fleet.get_client, [0, 3]))
    assert "In effect" in fleet.run_command("fleet", "set", "gossip_steps=3", "--url", urls[0])


def test_keep_fleet_adopts_no_local_change_from_another_node(create_towns, monkeypatch):
    fleet = create_towns([4], 4)
    fleet.start_all()
    urls, copy = [fleet.get_entry(node).api_url for node in range(4)], copy_state(fleet)
    isolate_node(fleet, 3, range(3))
    fleet.run_command("fleet", "set", "gossip_steps=2", "--wait", 0, "--url", urls[3])
    run_command("fleet", "set", "gossip_steps=3", "--state", copy, "--url", urls[0])
    # The head and the comparison come from the fleet's branch, and the download from the local one.
    alternate_nodes(monkeypatch, map(fleet.get_client, [0, 0, 3, 3]))
    fleet.run_command("device", "publish", "--keep", "fleet", "--url", urls[0])
    assert read_registry(fleet.state).changes[0] == read_registry(copy).changes[0]


def test_a_slow_receipt_without_a_majority_is_not_requested_ten_times(monkeypatch):
    clock = Mock(now=0.0)
    clock.monotonic = lambda: clock.now

    def run_census(*_, **__):
        clock.now += 10
        return ChangeReceipt(1, False)

    gateway = Mock(upload_changes=Mock(side_effect=run_census))
    gateway.reload_head.return_value = gateway
    monkeypatch.setattr(delivery, "time", clock)
    assert not delivery.upload_changes(gateway, [], delivery.ATTEMPT_COUNT).reaches_majority
    assert gateway.upload_changes.call_count == 2


def test_an_enrollment_warns_once_half_of_the_indexes_are_used(create_towns, monkeypatch, caplog):
    monkeypatch.setattr(enrollment, "MAX_DEVICE_COUNT", 8)
    fleet = create_towns([3, 3], 2)
    options = "--neighbors", fleet.towns[1][0], "--node", "node-1"
    fleet.run_command("device", "enroll", "first", *options)
    fleet.run_command("device", "revoke", "first")
    assert "device indexes" not in caplog.text
    fleet.run_command("device", "enroll", "second", *options)
    assert "region 'b' has used 5 of its 8 device indexes" in caplog.text


@pytest.mark.xfail(strict=True, raises=MeshflError, reason="docs/reference/known-issues.md")
def test_keep_fleet_works_through_a_border_node_of_the_local_branch(create_towns):
    fleet = create_towns([3, 5], 8, [BRIDGE])
    options, copy = start_with_gateway(fleet), copy_state(fleet)
    isolate_node(fleet, 3, range(4, 8))
    for state, node, value in (fleet.state, 3, 2), (copy, 4, 3):
        target = "--state", state, "--url", fleet.get_entry(node).api_url, "--region", "b"
        run_command("fleet", "set", f"gossip_steps={value}", "--wait", 0, *target)
    fleet.send_command(3, BlockPeers([], []))
    wait_until(lambda: fleet.get_client(3).get_fleet().change_conflict)
    result = run_command("device", "publish", "--keep", "fleet", "--region", "b", *options)
    assert result.exit_code == 0
