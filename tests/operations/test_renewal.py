"""`meshfl device renew` through one gateway, on real nodes that run from copies of their files."""

import shutil
import signal
import ssl
import threading
from contextlib import closing
from unittest.mock import patch

import pytest

from meshfl.admin import renewal_delivery
from meshfl.admin.authority import create_authority
from meshfl.admin.registry import issue_certificate, open_operator_state
from meshfl.client.certificates import CertificateDelivery, deliver_certificate
from meshfl.client.node import NodeError
from meshfl.node.credentials import Credentials
from meshfl.node.http.mesh_queries import POLL_SECONDS
from tests.operations.test_change_conflicts import copy_state, run_device_command
from tests.support.commands import BackgroundCommand, run_command
from tests.support.network import renew_certificate
from tests.support.waiting import wait_until


def read_serial(directory, node):
    return Credentials(directory / f"node-{node}").certificate.serial


def run_renew(fleet, state, *options):
    gateway = "--url", fleet.get_entry(0).api_url
    return run_command("device", "renew", "--state", state, *gateway, *options)


def wait_for_absence(fleet, count):
    def count_absent():
        return len(fleet.get_client(0).poll_absent_devices().devices)

    wait_until(lambda: count_absent() == count)


@pytest.mark.parametrize("transport", ["dtls", "stream"])
def test_a_node_that_was_down_gets_its_certificate_after_its_expiry(create_fleet, transport):
    fleet = create_fleet(5, 5, "uniform", transport)
    fleet.start_all()
    state, previous = copy_state(fleet), [read_serial(fleet.state, node) for node in range(5)]
    fleet.kill_nodes(4)
    renew_certificate(fleet, 4, validity_days=-1)
    fleet.wait_for_new_version(0, 1, 2, 3)
    wait_for_absence(fleet, 1)
    result = run_renew(fleet, state)
    assert result.exit_code == 2 and "4 of 5" in result.output
    assert "node-4 has not" in result.output and "a neighbor holds it" in result.output
    for node in range(4):
        certificate = (fleet.get_directory(node) / "node.crt").read_text()
        assert certificate == (state / f"node-{node}/node.crt").read_text()
        assert read_serial(fleet.state, node) > previous[node]
    # The holders keep it on their disks.
    fleet.kill_nodes(0, 1, 2, 3)
    fleet.start_all()
    assert not Credentials(fleet.get_directory(4)).certificate.is_expired
    result = run_renew(fleet, state, "--resume")
    assert result.exit_code == 0 and "1 of 1" in result.output
    assert "0 of 0" in run_renew(fleet, state, "--resume").output
    fleet.check_histories()


def test_a_renewal_is_resumed_after_the_command_and_its_gateway_are_killed(create_fleet):
    fleet = create_fleet(5, 5, "uniform", "dtls")
    fleet.start_all()
    state = copy_state(fleet)
    # The delivery to this node cannot end before the kill.
    fleet.processes[4].send_signal(signal.SIGSTOP)
    arguments = "device", "renew", "--state", state, "--url", fleet.get_entry(0).api_url
    with closing(BackgroundCommand(fleet.directory / "renew.log", *arguments)):
        wait_until(lambda: "loaded the certificate" in fleet.read_log(0))
    fleet.kill_nodes(0, 4)
    assert (state / "operator/renewals/node-4.crt").exists()
    for node in (0, 4):
        fleet.start_node(node)
    fleet.wait_for_new_version(*range(5))
    assert run_renew(fleet, state, "--resume").exit_code == 0
    for node in range(5):
        certificate = (fleet.get_directory(node) / "node.crt").read_text()
        assert certificate == (state / f"node-{node}/node.crt").read_text()
    fleet.check_histories()


def test_a_node_installs_only_a_later_certificate_of_its_own_key(create_fleet):
    fleet = create_fleet(3, 3, "uniform", "dtls")
    fleet.start_all()
    path, client = fleet.get_directory(1) / "node.crt", fleet.get_client(0)
    first, state_directory = path.read_bytes(), copy_state(fleet)
    assert run_renew(fleet, state_directory, "--node", "node-1").exit_code == 0
    renewed = path.read_bytes()
    assert renewed != first
    with open_operator_state(state_directory) as state:
        record, serial = state.registry.nodes[1], state.registry.allocate_serial()
        index = record.initial_devices[0]
        expired = issue_certificate(state.authority, record, -1, serial)
        foreign = issue_certificate(create_authority("other"), record, 9, serial)
        record.public_key = state.registry.nodes[2].public_key
        other_key = issue_certificate(state.authority, record, 9, serial)

    def deliver(pem):
        return deliver_certificate(
            client, CertificateDelivery(ssl.PEM_cert_to_DER_cert(pem.decode()), index)
        )

    assert deliver(first).is_installed
    authority = (fleet.state / "ca.crt").read_bytes()
    causes = "has expired", "no certificate of a node", "no certificate of a node", "another key"
    for pem, cause in zip((expired, foreign, authority, other_key), causes, strict=True):
        with pytest.raises(NodeError, match=cause):
            deliver(pem)
    assert path.read_bytes() == renewed
    fleet.check_histories()


def test_the_command_waits_for_a_delivery_that_outlasts_one_request(create_fleet):
    fleet = create_fleet(4, 4, "uniform", "dtls")
    fleet.start_all()
    # No wave may find the node absent while it is paused.
    run_command("fleet", "set", "round_interval_seconds=900", "--state", fleet.state)
    state, process = copy_state(fleet), fleet.processes[3]
    process.send_signal(signal.SIGSTOP)
    timer = threading.Timer(3 * POLL_SECONDS, process.send_signal, [signal.SIGCONT])
    timer.start()
    result = run_renew(fleet, state, "--node", "node-3")
    timer.join()
    assert result.exit_code == 0 and "1 of 1" in result.output


def test_a_resumed_delivery_skips_a_key_that_was_replaced_meanwhile(create_fleet):
    fleet = create_fleet(4, 4, "uniform", "dtls")
    state = copy_state(fleet)
    assert "--resume" in run_device_command(state, "renew")
    assert run_renew(fleet, state, "--resume").exit_code == 2
    fleet.start_all()
    device_id = fleet.get_device_id(3)
    shutil.rmtree(state / "node-3")
    run_device_command(state, "replace", device_id)
    result = run_renew(fleet, state, "--resume")
    assert result.exit_code == 0 and "3 of 3" in result.output


def test_absent_nodes_do_not_end_the_delivery_to_the_others(create_fleet, monkeypatch):
    monkeypatch.setattr(renewal_delivery, "MAX_FAILURE_COUNT", 1)
    monkeypatch.setattr(renewal_delivery, "MAX_HOLDER_ATTEMPTS", 1)
    monkeypatch.setattr(renewal_delivery, "CONCURRENT_COUNT", 1)
    fleet = create_fleet(5, 5)
    fleet.start_all()
    state = copy_state(fleet)
    fleet.kill_nodes(0, 1)
    fleet.wait_for_new_version(2, 3, 4)
    result = run_command("device", "renew", "--state", state, "--url", fleet.get_entry(4).api_url)
    assert result.exit_code == 2 and "3 of 5" in result.output
    assert result.output.count("a neighbor holds it") == 2


def test_a_delivery_skips_the_certificates_that_another_one_has_confirmed(create_fleet):
    fleet = create_fleet(3, 3)
    state = copy_state(fleet)
    run_device_command(state, "renew")
    fleet.start_all()
    with open_operator_state(state) as operator:
        records = renewal_delivery.list_pending_nodes(operator)
    assert run_renew(fleet, state, "--resume").exit_code == 0
    with patch.object(renewal_delivery, "list_pending_nodes", return_value=records):
        result = run_renew(fleet, state, "--resume")
    assert result.exit_code == 0 and "3 of 3" in result.output
