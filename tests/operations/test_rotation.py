"""`meshfl ca rotate` through one gateway, on real nodes that run from copies of their files."""

import math
import shutil
import ssl
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest
from msgspec import json, msgpack

from meshfl.admin.change_signing import issue_change
from meshfl.admin.enrollment import NewDevice, enroll_devices
from meshfl.admin.registry import issue_certificate, open_operator_state
from meshfl.admin.resolution import issue_resolution
from meshfl.client.certificates import CertificateDelivery, deliver_certificate
from meshfl.client.enrollments import post_bodies
from meshfl.client.node import CHANGES_PATH, NodeError
from meshfl.client.weather import ISSUES_PATH, WeatherPage
from meshfl.errors import InputError, MeshflError
from meshfl.node.authority_files import read_history
from meshfl.node.changes import AuthorityChange
from meshfl.node.config import read_node_list
from meshfl.node.credentials import Credentials
from meshfl.weather.signatures import encode_gateway_grant, sign_announcement, sign_issue
from meshfl.weather.wire.messages import Issue
from tests.operations.test_change_conflicts import copy_state, read_files, run_device_command
from tests.operations.test_renewal import wait_for_absence
from tests.regions.support import TownFleet
from tests.support.commands import BackgroundCommand, run_command, run_json
from tests.support.waiting import wait_until

CRASH_CODE = 99


def select_gateway(fleet, node=0):
    return "--url", fleet.get_entry(node).api_url


def run_rotate(fleet, state, *options):
    return run_command("ca", "rotate", "--state", state, *select_gateway(fleet), *options)


def wait_for_retirement(fleet, state, nodes):
    """Wait until `nodes` trust only the newest authority, which has also certified them."""
    history = read_history(state / "operator")
    assert history.retirement.count == history.newest_number
    for directory in map(fleet.get_directory, nodes):
        wait_until(lambda d=directory: (d / "ca.crt").read_bytes() == history.encode_trusted())
        assert history.has_issued(Credentials(directory).certificate.der_bytes)


def copy_operator(state, name):
    return shutil.copytree(state, state.with_name(name), ignore=shutil.ignore_patterns("node-*"))


def check_old_key_is_refused(fleet, old_state, state, node):
    """The old key signs at the head of the present chain, and below the rotation."""
    client = fleet.get_client(node)
    head = client.get_changes(0, limit=0)
    with pytest.raises(InputError, match="lacks the key"):
        run_command("fleet", "freeze", "--state", old_state, *select_gateway(fleet, node))
    with open_operator_state(old_state) as old:
        authority = old.authority
        issue_resolution(old, 99)
        fork = list(old.registry.changes)
        enroll_devices(old, [NewDevice("intruder", [old.registry.device_ids[0]])])
        bodies = list(old.registry.enrollments.values())
    with open_operator_state(state) as present:
        present.authority, changes = authority, present.registry.changes
        other = authority.create_successor().history
        issue_change(present, lambda n: AuthorityChange(n, other.successors[0], other.retirement))
        record = present.registry.nodes[node]
        pem = issue_certificate(authority, record, 9, present.registry.allocate_serial())
    issue = sign_issue(Issue("zone", 0, 0, (b"", b"", b"")), 1 << 40, authority.sign_payload)
    grant = authority.sign_payload(encode_gateway_grant(1 << 40, f"node-{node}"))
    announcement = msgpack.encode(sign_announcement(1 << 40, authority.sign_payload))
    pages = WeatherPage([msgpack.encode(issue)]), WeatherPage([], announcement, grant)
    requests = [(CHANGES_PATH, fork), (CHANGES_PATH, changes), *((ISSUES_PATH, p) for p in pages)]
    for path, body in requests:
        with pytest.raises(NodeError, match="has replaced"):
            client.send_request("POST", path, json.encode(body))
    with pytest.raises(NodeError, match="has replaced"):
        post_bodies(client, bodies)
    certificate = ssl.PEM_cert_to_DER_cert(pem.decode())
    with pytest.raises(NodeError, match="newest authority"):
        deliver_certificate(client, CertificateDelivery(certificate, record.initial_devices[0]))
    after = client.get_changes(0, limit=0)
    assert (after.term, after.change_count) == (head.term, head.change_count)
    assert after.successor_hashes == head.successor_hashes


@pytest.mark.parametrize("transport", ["dtls", "tls", "stream"])
def test_a_rotation_outlasts_kills_and_then_the_old_key_is_refused(create_fleet, transport):
    fleet = create_fleet(5, 5, "uniform", transport)
    fleet.start_all()
    state = copy_state(fleet)
    run_command("fleet", "set", "gossip_steps=2", "--state", state, *select_gateway(fleet))
    old_state = copy_operator(state, "old")
    old_directory = shutil.copytree(fleet.get_directory(3), fleet.directory / "old-node")
    fleet.kill_nodes(4)
    arguments = "ca", "rotate", "--state", state, *select_gateway(fleet)
    with closing(BackgroundCommand(fleet.directory / "rotate.log", *arguments)):
        wait_until(lambda: "loaded the certificate" in fleet.read_log(0))
    fleet.kill_nodes(0, 1)
    for node in (0, 1):
        fleet.start_node(node)
    fleet.wait_for_new_version(0, 1, 2, 3)
    wait_for_absence(fleet, 1)

    result = run_rotate(fleet, state, "--resume")

    assert result.exit_code == 2 and "4 of 5" in result.output and "is retired" in result.output
    assert "node-4 has not" in result.output and "a neighbor holds it" in result.output
    assert (state / "operator/ca.key").read_text().count("BEGIN") == 1
    wait_for_retirement(fleet, state, range(4))
    fleet.wait_for_new_version(0, 1, 2, 3)
    check_old_key_is_refused(fleet, old_state, state, 1)
    # This node was down all the time.
    fleet.start_node(4)
    fleet.wait_for_new_version(0, 4)
    wait_for_retirement(fleet, state, [4])
    result = run_rotate(fleet, state, "--resume")
    assert result.exit_code == 0 and "5 of 5" in result.output

    # This one returns with its old certificate and a blank disk.
    fleet.kill_nodes(3)
    shutil.rmtree(fleet.get_directory(3))
    shutil.copytree(old_directory, fleet.get_directory(3), ignore=shutil.ignore_patterns("data"))
    fleet.start_node(3)
    wait_until(lambda: "refused a connection" in fleet.read_log(0) + fleet.read_log(3))
    fleet.wait_for_new_version(0, 1, 2, 4)
    assert wait_until(fleet.get_client(3).list_devices)[0].serving is None
    wait_for_absence(fleet, 1)
    result = run_command("device", "renew", "--node", "node-3", "--state", state, *arguments[-2:])
    assert "a neighbor holds it" in result.output
    fleet.wait_for_new_version(0, 3)
    wait_for_retirement(fleet, state, [3])
    fleet.check_histories()


@pytest.mark.parametrize("transport", ["dtls", "stream"])
def test_enrollments_and_blank_disks_work_across_two_rotations(create_fleet, transport):
    fleet = create_fleet(5, 5, "uniform", transport)
    fleet.start_all()
    state, gateway = fleet.state, select_gateway(fleet)
    neighbors = "--neighbors", ",".join(map(fleet.get_device_id, (0, 1)))
    # Its node starts only after both rotations, and no neighbor has its body until then.
    with open_operator_state(state) as operator:
        enroll_devices(operator, [NewDevice("early", neighbors[1].split(","))])
        operator.registry.unpublished_enrollments = []
        operator.save_registry()
    early_directory = shutil.copytree(fleet.get_directory(5), fleet.directory / "early")
    revoked_directory = shutil.copytree(fleet.get_directory(4), fleet.directory / "revoked")
    revoked_client = fleet.get_client(4)
    run_device_command(state, "revoke", fleet.get_device_id(4), *gateway)
    fleet.wait_for_exit(4)
    for _ in range(2):
        assert "4 of 5" in run_rotate(fleet, state).output
        wait_for_retirement(fleet, state, range(4))
    backup = copy_operator(state, "backup")
    run_device_command(state, "enroll", "late", *neighbors, *gateway)
    assert "Adopted 1 " in run_device_command(backup, "publish", *gateway)

    fleet.kill_nodes(1)
    shutil.rmtree(fleet.get_directory(1) / "data")
    fleet.start_node(1)
    fleet.start_node(4, config=revoked_directory / "node.toml")
    fleet.start_node(5, config=early_directory / "node.toml")
    fleet.start_node(6)
    fleet.wait_for_new_version(0, 1, 2, 3)
    wait_until(lambda: fleet.get_client(0).get_fleet().roster_size == 6)
    change_count = fleet.get_client(0).get_changes(0, limit=0).change_count
    for node in (1, 5, 6):
        assert fleet.get_client(node).get_changes(0, limit=0).change_count == change_count
    assert read_history(early_directory).retirement.count == 2
    revoked = Credentials(revoked_directory).certificate
    assert not read_history(state / "operator").has_issued(revoked.der_bytes)
    assert wait_until(lambda: revoked_client.get_changes(0, limit=0)).change_count < change_count
    fleet.kill_nodes(4)
    fleet.check_histories()


@pytest.mark.parametrize("transport", ["dtls", "stream"])
def test_a_node_that_the_old_key_has_misled_misleads_no_other(create_fleet, transport):
    fleet = create_fleet(5, 5, "uniform", transport)
    fleet.start_all()
    state, victim_id = copy_state(fleet), fleet.get_device_id(1)
    old_state = copy_operator(state, "old")
    fleet.kill_nodes(4)
    wait_for_absence(fleet, 1)
    assert "is retired" in run_rotate(fleet, state, "--force").output
    wait_for_retirement(fleet, state, range(4))
    fleet.kill_nodes(0, 1, 2, 3)
    fleet.start_node(4)
    wait_until(fleet.get_client(4).list_devices)
    run_device_command(old_state, "revoke", victim_id, *select_gateway(fleet, 4))
    for node in range(4):
        fleet.start_node(node)
    wait_until(lambda: fleet.get_client(4).get_changes(0, limit=0).conflict)
    with pytest.raises(InputError, match="no node can undo"):
        run_device_command(state, "publish", "--keep", "fleet", *select_gateway(fleet, 4))
    run_device_command(state, "publish", "--keep", "local", *select_gateway(fleet, 4))
    wait_until(lambda: fleet.get_client(1).get_changes(0, limit=0).term == 1)

    fleet.kill_nodes(4)
    shutil.rmtree(fleet.get_directory(4) / "data")
    for name in ("authorities.json", "ca.crt", "node.crt"):
        shutil.copy(state / "node-4" / name, fleet.get_directory(4))
    fleet.start_node(4)
    fleet.wait_for_new_version(*range(5))
    assert fleet.get_device_id(1) == victim_id
    assert not fleet.get_client(0).get_changes(0, limit=0).branch_revocations
    fleet.check_histories()


def test_a_rotation_keeps_all_links_and_the_remote_api(create_fleet):
    fleet = create_fleet(6, 3)
    fleet.enable_remote_api()
    fleet.start_all()
    state = copy_state(fleet)
    lost_counts = [fleet.read_log(node).count("is down") for node in range(3)]
    old_node = shutil.copytree(
        fleet.get_directory(0), state.with_name("old-node"), ignore=shutil.ignore_patterns("data")
    )
    old_states = []
    for number in range(2):
        old_states.append(copy_operator(state, f"old-{number}"))
        assert run_rotate(fleet, state).exit_code == 0
        wait_for_retirement(fleet, state, range(3))
    # A client with any earlier ca.crt still connects, and an outdated copy is told why it fails.
    for old_state in old_states:
        assert run_command("status", "--state", old_state, *select_gateway(fleet)).exit_code == 0
        with pytest.raises(InputError, match="lacks the key"):
            run_device_command(old_state, "revoke", fleet.get_device_id(1), *select_gateway(fleet))
    shutil.copy(state / "ca.crt", fleet.state)
    fleet.wait_for_new_version(0, 1, 2)
    assert [fleet.read_log(node).count("is down") for node in range(3)] == lost_counts

    # A client with the new ca.crt refuses an API whose certificate is from the old key.
    fleet.kill_nodes(0, 1, 2)
    shutil.rmtree(fleet.get_directory(0))
    shutil.copytree(old_node, fleet.get_directory(0))
    shutil.copy(old_states[0] / "ca.crt", fleet.state)
    fleet.start_node(0)
    wait_until(fleet.get_client(0).list_devices)
    shutil.copy(state / "ca.crt", fleet.state)
    with pytest.raises(NodeError, match="certificate"):
        fleet.get_client(0).list_devices()


def test_a_running_node_that_cannot_store_its_certificate_delays_the_retirement(create_fleet):
    fleet = create_fleet(3, 3, "uniform", "dtls")
    fleet.start_all()
    state = copy_state(fleet)
    (obstacle := fleet.get_directory(2) / ".node.crt.tmp").mkdir()
    result = run_rotate(fleet, state)
    assert result.exit_code == 2 and "node-2 cannot write" in result.output
    assert "--force" in result.output and not read_history(state / "operator").retirement.count
    # Both authorities' certificates work in new handshakes, and only the new key signs.
    fleet.kill_nodes(2)
    fleet.start_node(2)
    fleet.wait_for_new_version(0, 1, 2)
    backup = copy_operator(state, "backup")
    assert run_command("fleet", "set", "gossip_steps=2", "--state", state).exit_code == 0
    obstacle.rmdir()
    assert run_rotate(fleet, state).exit_code == 0
    assert run_rotate(fleet, backup).exit_code == 0
    for directory in (state, backup):
        assert read_history(directory / "operator").newest_number == 1
        assert (directory / "ca.crt").read_text().count("BEGIN") == 1
    wait_for_retirement(fleet, state, range(3))
    fleet.check_histories()


@pytest.mark.parametrize("sizes", [[3], [3, 3]])
def test_the_command_is_resumed_after_a_crash_before_any_write(tmp_path, monkeypatch, sizes):
    replace_file, remaining_counts = Path.replace, [math.inf]

    def replace_or_crash(path, target):
        remaining_counts[0] -= 1
        if remaining_counts[0] < 0:
            raise SystemExit(CRASH_CODE)
        return replace_file(path, target)

    bridges = [((0, 0), (1, 0))][: len(sizes) - 1]
    with closing(TownFleet(tmp_path, sizes, len(sizes), bridges)) as fleet:
        fleet.start_all()
        state = copy_state(fleet)
        monkeypatch.setattr(Path, "replace", replace_or_crash)
        for write_count in count():
            remaining_counts[0] = write_count
            exit_code, remaining_counts[0] = run_rotate(fleet, state).exit_code, math.inf
            if exit_code != CRASH_CODE:
                break
            options = "--wait", 0, "--state", state, *select_gateway(fleet)
            assert run_command("fleet", "resume", *options).exit_code == 0
            assert run_rotate(fleet, state).exit_code == 0
            wait_for_retirement(fleet, state, range(len(sizes)))
        assert exit_code == 0 and write_count > 10
        fleet.kill_nodes(*fleet.processes)
        fleet.start_all()


def test_a_rotation_needs_a_running_node_and_else_changes_nothing(create_fleet):
    state = create_fleet(3, 3).state
    files = read_files(state)
    with pytest.raises(MeshflError, match="no running node was reached"):
        run_command("ca", "rotate", "--state", state)
    with pytest.raises(InputError, match="omit --resume"):
        run_command("ca", "rotate", "--state", state, "--resume")
    assert read_files(state) == files


def test_recovery_works_after_a_rotation_and_needs_its_key(create_fleet):
    fleet = create_fleet(9, 3)
    fleet.start_all()
    old_state = copy_state(fleet)
    old_disk = fleet.directory / "backup"
    assert run_command("backup", fleet.get_entry(1).config, "-o", old_disk).exit_code == 0
    assert run_command("ca", "rotate", "--state", fleet.state).exit_code == 0
    wait_for_retirement(fleet, fleet.state, range(3))
    fleet.kill_nodes(0, 1, 2)
    with pytest.raises(InputError, match="lacks the key"):
        run_json("recover", "--state", old_state, "--data-dir", fleet.get_directory(0) / "data")
    for node in (1, 2):
        shutil.rmtree(fleet.get_directory(node) / "data")
    shutil.copytree(old_disk, fleet.get_directory(1) / "data")
    run_json("recover", "--state", fleet.state)
    fleet.start_all()
    assert run_command("ca", "rotate", "--state", fleet.state).exit_code == 0
    fleet.wait_for_new_version(0, 1, 2)
    fleet.check_histories()


@pytest.mark.parametrize("transport", ["dtls", "stream"])
def test_one_gateway_rotates_all_regions(tmp_path, transport):
    bridges = [((0, 1), (1, 0)), ((1, 2), (2, 0))]
    with closing(TownFleet(tmp_path, (3, 3, 3), 9, bridges, transport)) as fleet:
        fleet.start_all()
        state = copy_state(fleet)
        result = run_rotate(fleet, state)
        assert result.exit_code == 0 and "9 of 9" in result.output
        wait_for_retirement(fleet, state, range(len(read_node_list(state))))
        # The border links need new handshakes.
        fleet.kill_nodes(*fleet.list_nodes("b"))
        for node in fleet.list_nodes("b"):
            fleet.start_node(node)
        fleet.wait_for_new_version(*fleet.list_nodes("b"))
        options = "--state", state, *select_gateway(fleet)
        assert run_command("fleet", "set", "gossip_steps=2", *options).exit_code == 0
