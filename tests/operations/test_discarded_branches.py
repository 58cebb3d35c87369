"""What a discarded or unknown branch of signed changes leaves in epochs and in recoveries."""

from functools import partial

import pytest

from meshfl import api
from meshfl.admin.change_signing import issue_change
from meshfl.admin.recovery import EPOCH_STRIDE
from meshfl.admin.registry import open_operator_state, read_registry
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.addresses import allocate_ports
from meshfl.node.branch_revocations import list_discarded_revocations
from meshfl.node.changes import PolicyChange
from meshfl.node.options import ExitCode
from meshfl.protocol.policy import SetSettings, StartGeneration, find_first_epoch
from tests.admin.test_life_cycle import READINGS
from tests.operations.test_change_conflicts import copy_state, isolate_last_node, run_device_command
from tests.support.commands import run_json
from tests.support.waiting import wait_until


def wait_for_epochs(fleet):
    for _ in range(3):
        fleet.wait_for_new_version(0)


@pytest.mark.parametrize("node", [0, 3])
def test_a_device_joins_at_the_index_of_a_discarded_replacement(create_fleet, node):
    fleet = create_fleet(6, 3)
    copy = copy_state(fleet)
    options = "--neighbors", ",".join(read_registry(fleet.state).device_ids)
    run_device_command(fleet.state, "replace", read_registry(fleet.state).device_ids[0])
    fleet.start_all()
    run_device_command(copy, "enroll", "discarded", *options)
    run_device_command(copy, "replace", "discarded")
    wait_for_epochs(fleet)
    run_device_command(fleet.state, "publish", "--keep", "local")
    run_device_command(fleet.state, "enroll", "kept", *options, *["--node", "node-0"] * (node == 0))
    if node:
        fleet.start_node(node)
    client = fleet.get_client(node)
    wait_until(lambda: client.get_device("kept"))
    client.post_readings("kept", READINGS)
    fleet.wait_for_new_version(node)


@pytest.mark.parametrize("gateway_nodes", [[0], [3, 0], [3]])
def test_the_kept_replacement_votes_after_epochs_recorded_a_later_discarded_one(
    create_fleet, gateway_nodes
):
    """Each of `gateway_nodes` gets one `publish --keep`. Node 3 missed the discarded change."""
    fleet = create_fleet(5, 5)
    copy, registry = copy_state(fleet), read_registry(fleet.state)
    device_id = registry.device_ids[registry.nodes[4].initial_devices[0]]
    old_config = fleet.get_entry(4).config
    run_device_command(fleet.state, "replace", device_id)
    for node in range(4):
        fleet.start_node(node)
    fleet.start_node(4, config=old_config)
    fleet.wait_for_new_version(*range(5))
    fleet.stop_node(3)
    run_device_command(copy, "replace", device_id)
    assert fleet.wait_for_exit(4) == ExitCode.REVOKED
    wait_for_epochs(fleet)
    for gateway_node in gateway_nodes:
        restarted_nodes = range(3) if gateway_node == 3 else ()
        fleet.kill_nodes(*restarted_nodes)
        if restarted_nodes:
            fleet.start_node(3)
            wait_until(fleet.get_client(3).get_fleet)
        run_device_command(fleet.state, "publish", "--keep", "local")
        for node in restarted_nodes:
            fleet.start_node(node)
        wait_for_epochs(fleet)
    fleet.start_node(4)
    process, client = fleet.processes[4], fleet.get_client(4)
    wait_until(lambda: process.poll() is not None or client.get_device(device_id).serving)
    assert process.poll() is None


@pytest.mark.parametrize("command", ["revoke", "replace"])
def test_a_recovery_keeps_a_branch_revocation_that_no_survivor_has(create_fleet, command):
    fleet = create_fleet(4, 4)
    fleet.start_all()
    copy, device_id = copy_state(fleet), fleet.get_device_id(3)
    fleet.kill_nodes(*range(4))
    run_device_command(copy, command, device_id)
    with open_operator_state(fleet.state) as state:
        revocations = list_discarded_revocations(read_registry(copy).changes, [])
        state.registry.add_branch_revocations(revocations)
        state.save_registry()
    result = run_json("recover", "--state", fleet.state)
    for node in range(4):
        fleet.start_node(node)
    assert fleet.wait_for_exit(3) == ExitCode.REVOKED
    assert (result["roster_size"], result["revoked_nodes"]) == (3, ["node-3"])
    assert result["lost_nodes"] == result["rejoining_nodes"] == []
    fleet.wait_for_new_version(0, 1, 2)


def test_a_roster_from_before_the_admission_does_not_confirm_a_revocation(create_fleet):
    fleet = create_fleet(9, 3)
    fleet.start_all()
    fleet.stop_node(2)
    options = "--neighbors", fleet.get_device_id(0), "--node", "node-0"
    run_device_command(fleet.state, "enroll", "new", *options)
    wait_until(lambda: fleet.get_client(0).get_fleet().roster_size == 10)
    fleet.kill_nodes(0, 1)
    fleet.start_node(2)
    wait_until(lambda: fleet.get_client(2).get_fleet().roster_size == 9)
    output = run_device_command(fleet.state, "revoke", "new")
    assert "An epoch has committed" not in output and "restart no nodes" in output


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_a_replacement_starts_after_the_resolution_that_discarded_it_is_reversed(
    create_fleet, transport
):
    fleet = create_fleet(5, 5, "uniform", transport)
    copy, registry = copy_state(fleet), read_registry(fleet.state)
    device_id = registry.device_ids[registry.nodes[4].initial_devices[0]]
    for state in copy, fleet.state:
        run_device_command(state, "replace", device_id)
    fleet.start_all()
    run_device_command(copy, "publish", "--keep", "local")
    assert fleet.wait_for_exit(4) == ExitCode.REVOKED
    fleet.start_node(4)
    assert fleet.wait_for_exit(4) == ExitCode.REVOKED
    for _ in range(2):
        run_device_command(fleet.state, "publish", "--keep", "local")
    fleet.start_node(4)
    process, client = fleet.processes[4], fleet.get_client(4)
    wait_until(lambda: process.poll() is not None or client.get_device(device_id).serving)
    assert process.poll() is None


def test_the_connected_node_of_a_discarded_replacement_exits(create_fleet):
    fleet = create_fleet(5, 5)
    fleet.start_all()
    copy, device_id = copy_state(fleet), fleet.get_device_id(4)
    fleet.kill_nodes(4)
    for node in 0, 1:
        fleet.send_command(node, BlockPeers(*[["node-2", "node-3", "node-4"]] * 2))
    wait_until(lambda: fleet.get_client(0).list_devices()[0].state != "training")
    # With another API port, `publish` cannot deliver the kept branch to the node directly.
    options = "--url", fleet.get_entry(2).api_url, "--api-port", *allocate_ports(1)
    run_device_command(copy, "replace", device_id, *options)
    [config] = copy.glob("node-4*/node.toml")
    log_length = len(fleet.read_log(4))
    fleet.start_node(4, config=config)
    wait_until(lambda: "is up" in fleet.read_log(4)[log_length:])
    run_device_command(fleet.state, "replace", device_id, "--url", fleet.get_entry(0).api_url)
    for node in 0, 1:
        fleet.send_command(node, BlockPeers([], []))
    run_device_command(fleet.state, "publish", "--keep", "local")
    fleet.wait_for_new_version(*range(4))
    assert fleet.processes[4].wait(10) == ExitCode.REVOKED


def test_a_refused_start_of_a_discarded_enrollment_is_no_duplicate(create_fleet):
    fleet = create_fleet(3, 3, "uniform", "dtls")
    copy, options = copy_state(fleet), ("--neighbors", read_registry(fleet.state).device_ids[0])
    for state in fleet.state, copy:
        mesh_port, api_port = allocate_ports(2)
        ports = "--address", f"127.0.0.1:{mesh_port}", "--api-port", api_port
        run_device_command(state, "enroll", state.name, *options, *ports)
    for node in range(3):
        fleet.start_node(node)
    fleet.wait_for_new_version(0, 1, 2)
    run_device_command(copy, "publish")
    fleet.start_node(4, config=copy / "node-3/node.toml")
    wait_until(lambda: fleet.get_client(0).get_fleet().roster_size == 4)
    run_device_command(fleet.state, "publish", "--keep", "local")
    assert fleet.wait_for_exit(4) == ExitCode.REVOKED
    fleet.start_node(3)
    wait_until(lambda: fleet.get_client(3).get_fleet().epoch > 0)
    fleet.start_node(4, config=copy / "node-3/node.toml")
    assert fleet.wait_for_exit(4) == ExitCode.REVOKED
    wait_for_epochs(fleet)
    assert "runs twice" not in "".join(map(fleet.read_log, range(4)))


def test_a_discarded_node_stops_cleanly_while_it_asks_for_a_later_term(create_fleet):
    fleet = create_fleet(5, 5, "uniform", "dtls")
    copy, registry = copy_state(fleet), read_registry(fleet.state)
    device_id = registry.device_ids[registry.nodes[4].initial_devices[0]]
    # The kept replacement is the later one, so the peers refuse the discarded key.
    for state in fleet.state, copy:
        run_device_command(state, "replace", device_id)
    fleet.start_all()
    run_device_command(copy, "publish", "--keep", "local")
    assert fleet.wait_for_exit(4) == ExitCode.REVOKED
    log_length = len(fleet.read_log(4))
    fleet.start_node(4)
    wait_until(lambda: "opened a session" in fleet.read_log(4)[log_length:])
    fleet.processes[4].terminate()
    assert fleet.wait_for_exit(4) == ExitCode.STOPPED
    assert "Traceback" not in fleet.read_log(4)


@pytest.mark.parametrize("gateway_node", [0, 2])
def test_a_kept_freeze_takes_effect_after_epochs_applied_the_other_branch(
    create_fleet, gateway_node
):
    """Only node 0 has the other branch, and so shows where it forks."""
    fleet = create_fleet(12, 3)
    fleet.start_all()
    copy, urls = copy_state(fleet), [fleet.get_entry(node).api_url for node in range(3)]
    isolate_last_node(fleet, True)
    assert api.set_frozen(fleet.state, True, urls=urls[2:], wait_seconds=0) is None
    for step_count in 2, 3:
        assert api.set_settings(copy, {"gossip_steps": step_count}, urls=urls[:1])
    isolate_last_node(fleet, False)
    wait_until(lambda: fleet.get_client(2).get_fleet().applied_change_count == 2)
    run_device_command(fleet.state, "publish", "--keep", "local", "--url", urls[gateway_node])
    wait_until(lambda: fleet.get_client(0).get_fleet().clusters[0].frozen)


@pytest.mark.parametrize("gateway_node", [0, 2])
def test_a_resolution_repeats_no_refused_directive_from_before_the_fork(
    create_fleet, tmp_path, monkeypatch, gateway_node
):
    """The other branch has replaced the epoch's refusal, and node 2 is not on that branch."""
    (tmp_path / "refused_model.py").write_text("from meshfl.learning.mlp import MlpModel")
    monkeypatch.syspath_prepend(tmp_path)
    fleet = create_fleet(12, 3)
    fleet.start_all()
    with pytest.raises(api.InputError, match="No module named"):
        api.set_settings(fleet.state, {"model": "refused_model:MlpModel"})
    copy, urls = copy_state(fleet), [fleet.get_entry(node).api_url for node in range(3)]
    isolate_last_node(fleet, True)
    assert api.set_frozen(fleet.state, True, urls=urls[2:], wait_seconds=0) is None
    for step_count in 2, 3:
        assert api.set_settings(copy, {"gossip_steps": step_count}, urls=urls[:1])
    isolate_last_node(fleet, False)
    wait_until(lambda: fleet.get_client(2).get_fleet().applied_change_count == 3)
    wait_for_epochs(fleet)
    run_device_command(fleet.state, "publish", "--keep", "local", "--url", urls[gateway_node])
    registry = read_registry(fleet.state)
    directives = [linked.directive for linked in registry.build_change_log().directives.values()]
    assert directives.count(directives[0]) == 1 and not registry.branch_revocations
    wait_until(lambda: fleet.get_client(0).get_fleet().clusters[0].frozen)


def test_a_gateway_on_the_kept_branch_suffices_to_restore_each_setting(create_fleet):
    """Both branches end with a freeze. The discarded one returns to the horizon of node.toml."""
    fleet = create_fleet(12, 3)
    fleet.start_all()
    horizon = read_registry(fleet.state).nodes[0].config.settings.horizon
    common = {"horizon": horizon + 1, "gossip_steps": 2}
    assert all(api.set_settings(fleet.state, dict([pair])) for pair in common.items())
    copy, urls = copy_state(fleet), [fleet.get_entry(node).api_url for node in range(3)]
    isolate_last_node(fleet, True)
    kept = {"training_sample_size": 128}
    api.set_settings(fleet.state, kept, urls=urls[2:], wait_seconds=0)
    api.set_frozen(fleet.state, True, urls=urls[2:], wait_seconds=0)
    for value in horizon + 2, horizon:
        assert api.set_settings(copy, {"horizon": value}, urls=urls[:1])
    assert api.set_frozen(copy, True, urls=urls[:1])
    isolate_last_node(fleet, False)
    client = fleet.get_client(2)
    wait_until(
        lambda: client.get_fleet().applied_change_count == 5 and client.get_changes().conflict
    )
    wait_until(lambda: len(client.get_changes().branch_directives) == 5)
    run_device_command(fleet.state, "publish", "--keep", "local", "--url", urls[2])
    wait_until(lambda: client.get_fleet().changed_settings == common | kept)


def test_a_kept_setting_takes_effect_after_epochs_applied_another_resolution(create_fleet):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    copy, urls = copy_state(fleet), [fleet.get_entry(node).api_url for node in range(3)]
    isolate_last_node(fleet, True)
    api.set_settings(fleet.state, {"training_sample_size": 128}, urls=urls[2:], wait_seconds=0)
    api.set_frozen(fleet.state, False, urls=urls[2:], wait_seconds=0)
    for step_count in 2, 3, 4:
        assert api.set_settings(copy, {"gossip_steps": step_count}, urls=urls[:1])
    for state, url in (fleet.state, urls[2]), (copy, urls[0]):
        run_device_command(state, "publish", "--keep", "local", "--url", url)
    isolate_last_node(fleet, False)
    client = fleet.get_client(2)
    wait_until(lambda: client.get_fleet().applied_change_count == 4)
    wait_until(lambda: len(client.get_changes().branch_revocations) == 2)
    run_device_command(fleet.state, "publish", "--keep", "local", "--url", urls[2])
    expected = {"training_sample_size": 128, "gossip_steps": 1}
    wait_until(lambda: client.get_fleet().changed_settings == expected, 30)


def test_a_conflict_with_a_longer_branch_is_reported_after_its_nodes_are_lost(create_fleet):
    fleet = create_fleet(12, 3)
    fleet.start_all()
    copy, urls = copy_state(fleet), [fleet.get_entry(node).api_url for node in range(3)]
    isolate_last_node(fleet, True)
    api.set_frozen(fleet.state, True, urls=urls[2:], wait_seconds=0)
    for step_count in 2, 3, 4:
        assert api.set_settings(copy, {"gossip_steps": step_count}, urls=urls[:1])
    isolate_last_node(fleet, False)
    client = fleet.get_client(2)
    wait_until(lambda: client.get_fleet().applied_change_count == 3)
    wait_for_epochs(fleet)
    fleet.stop_node(2)
    fleet.kill_nodes(0, 1)
    fleet.start_node(2)
    assert "the newest epoch" in (wait_until(client.get_fleet).change_conflict or "")


def test_a_resolution_repeats_no_rollback_from_before_the_fork(create_fleet):
    fleet = create_fleet(6, 1)
    fleet.start_all()
    assert api.roll_back_cluster(
        fleet.state, "c1", wait_until(fleet.get_client(0).list_versions)[0].version
    )
    assert api.set_frozen(copy_state(fleet), False)
    fleet.stop_node(0)
    run_device_command(fleet.state, "replace", read_registry(fleet.state).device_ids[0])
    fleet.start_all()
    run_device_command(fleet.state, "publish", "--keep", "local")
    assert len(read_registry(fleet.state).changes) == 3


def test_the_devices_of_a_discarded_enrollment_lose_their_votes(create_fleet):
    fleet = create_fleet(6, 1)
    copy, device_ids = copy_state(fleet), read_registry(fleet.state).device_ids
    run_device_command(fleet.state, "replace", device_ids[0])
    fleet.start_all()
    client, options = fleet.get_client(0), ("--neighbors", device_ids[1], "--node", "node-0")
    for device_id in "first", "second":
        run_device_command(copy, "enroll", device_id, *options)
    wait_until(lambda: client.get_fleet().roster_size == 8)
    run_device_command(fleet.state, "publish", "--keep", "local")
    wait_until(lambda: client.get_fleet().roster_size == 6)
    run_device_command(copy, "publish", "--keep", "fleet")
    run_device_command(copy, "enroll", "third", *options)
    wait_until(lambda: client.get_fleet().roster_size == 7)
    assert read_registry(copy).device_ids == [*device_ids, None, None, "third"]


def test_a_resolution_reverses_the_discarded_settings_and_freezes(create_fleet):
    fleet = create_fleet(6, 1)
    fleet.start_all()
    assert api.set_settings(fleet.state, {"gossip_steps": 2})
    copy = copy_state(fleet)
    assert api.set_settings(copy, {"gossip_steps": 3, "exchange_interval_rounds": 5})
    assert api.set_frozen(copy, True)
    fleet.stop_node(0)
    run_device_command(fleet.state, "replace", read_registry(fleet.state).device_ids[0])
    fleet.start_node(0)
    client = fleet.get_client(0)
    wait_until(lambda: client.get_fleet().clusters[0].frozen)
    run_device_command(fleet.state, "publish", "--keep", "local")
    wait_until(lambda: not client.get_fleet().clusters[0].frozen)
    assert client.get_fleet().changed_settings == {
        "gossip_steps": 2,
        "exchange_interval_rounds": 16,
    }


def start_other_branch(fleet):
    """Make the only node follow a change of `fleet.state` that no other copy has."""
    fleet.stop_node(0)
    run_device_command(fleet.state, "replace", read_registry(fleet.state).device_ids[0])
    fleet.start_node(0)
    client = fleet.get_client(0)
    wait_until(lambda: client.get_fleet().clusters)
    return client


def test_a_resolution_reverses_a_discarded_horizon_despite_its_freeze(create_fleet):
    fleet = create_fleet(6, 1)
    fleet.start_all()
    copy, horizon = copy_state(fleet), read_registry(fleet.state).nodes[0].config.settings.horizon
    assert api.set_settings(copy, {"horizon": horizon + 1})
    assert api.set_frozen(copy, True)
    client = start_other_branch(fleet)
    wait_until(lambda: client.get_fleet().clusters[0].frozen)
    run_device_command(fleet.state, "publish", "--keep", "local")
    wait_until(lambda: client.get_fleet().changed_settings == {"horizon": horizon})
    assert not client.get_fleet().clusters[0].frozen


def test_a_resolution_restores_the_model_from_before_a_refused_one(
    create_fleet, tmp_path, monkeypatch
):
    (tmp_path / "refused_model.py").write_text("from meshfl.learning.mlp import MlpModel")
    monkeypatch.syspath_prepend(tmp_path)
    fleet = create_fleet(6, 1)
    fleet.start_all()
    horizon = read_registry(fleet.state).nodes[0].config.settings.horizon
    with pytest.raises(api.InputError, match="No module named"):
        api.set_settings(fleet.state, {"model": "refused_model:MlpModel", "horizon": horizon + 1})
    model = read_registry(fleet.state).nodes[0].config.settings.model
    assert api.set_settings(copy_state(fleet), {"model": model, "horizon": horizon + 2})
    client = start_other_branch(fleet)
    run_device_command(fleet.state, "publish", "--keep", "local")
    *_, restored = read_registry(fleet.state).build_change_log().directives.values()
    assert restored.directive == SetSettings((("horizon", horizon),))
    wait_until(lambda: client.get_fleet().changed_settings["horizon"] == horizon)


@pytest.mark.parametrize("starts_generation", [False, True])
def test_a_resolution_restores_the_frozen_model_after_a_discarded_rollback(
    create_fleet, starts_generation
):
    fleet = create_fleet(6, 1)
    fleet.start_all()
    wait_for_epochs(fleet)
    first = fleet.get_client(0).list_versions()[0]
    frozen = api.set_frozen(fleet.state, True).clusters[0]
    assert first.cluster_id == frozen.cluster_id and first.model_hash != frozen.model_hash
    copy = copy_state(fleet)
    assert api.roll_back_cluster(copy, first.cluster_id, first.version)
    if starts_generation:
        with open_operator_state(copy) as state:
            issue_change(state, partial(PolicyChange, directive=StartGeneration(EPOCH_STRIDE)))
            state.save_registry()
        run_device_command(copy, "publish")
    client = start_other_branch(fleet)
    wait_until(lambda: (client.get_fleet().epoch > EPOCH_STRIDE) == starts_generation)
    wait_until(lambda: client.get_fleet().clusters[0].model_hash == first.model_hash)
    run_device_command(fleet.state, "publish", "--keep", "local")
    wait_until(lambda: client.get_fleet().clusters[0].model_hash == frozen.model_hash)


def test_a_resolution_through_a_lagging_gateway_repeats_no_rollback(create_fleet):
    fleet = create_fleet(12, 3, "uniform")
    fleet.start_all()
    client, urls = fleet.get_client(0), [fleet.get_entry(node).api_url for node in range(3)]
    first = wait_until(client.list_versions)[0]
    isolate_last_node(fleet, True)
    assert api.roll_back_cluster(fleet.state, first.cluster_id, first.version, urls=urls[:1])
    run_device_command(fleet.state, "publish", "--keep", "local", "--url", urls[2])
    isolate_last_node(fleet, False)
    wait_until(lambda: client.get_fleet().applied_change_count == 3)
    wait_for_epochs(fleet)
    assert len(client.get_fleet().clusters[0].rollback_ranges) == 1


@pytest.mark.parametrize("kept_side", ["local", "fleet"])
def test_the_start_of_a_generation_outlasts_its_branch(create_fleet, kept_side):
    fleet = create_fleet(6, 1)
    copy = copy_state(fleet)
    run_device_command(fleet.state, "replace", read_registry(fleet.state).device_ids[0])
    with open_operator_state(copy) as state:
        issue_change(state, lambda sequence: PolicyChange(sequence, StartGeneration(1)))
        state.save_registry()
    fleet.start_all()
    published, resolving = (copy, fleet.state) if kept_side == "local" else (fleet.state, copy)
    run_device_command(published, "publish")
    run_device_command(resolving, "publish", "--keep", kept_side)
    assert fleet.get_client(0).get_changes().changes == read_registry(resolving).changes
    assert find_first_epoch(read_registry(resolving).build_change_log().directives) == 1
