"""`meshfl device list --absent` and `meshfl device show` through one gateway."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from meshfl.api import InputError, NodeClient, NodeError, connect_fleet
from meshfl.protocol.levels import RELEASE
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until


def test_a_gateway_shows_and_names_dtls_nodes_while_they_are_killed(create_fleet):
    fleet = create_fleet(7, 7, "uniform", "dtls")
    fleet.start_all()
    device_ids = [fleet.get_device_id(node) for node in range(7)]
    proposer = wait_until(
        lambda: [node for node in range(7) if fleet.get_client(node).get_summary().proposer_ids]
    )[0]
    gateway, target, killed = [node for node in range(7) if node != proposer][:3]
    url = fleet.get_entry(gateway).api_url
    options, client = ("--state", fleet.state, "--url", url), connect_fleet(fleet.state, urls=[url])

    def list_absent_ids():
        return {device.device_id for device in client.list_absent_devices().devices}

    wait_until(lambda: not list_absent_ids())
    for node, device_id in enumerate(device_ids):
        shown = run_json("device", "show", device_id, *options)
        own = msgspec.to_builtins(fleet.get_client(node).get_device(device_id))
        assert shown.keys() == {*own, "release", "cluster_distances"}
        assert (shown["device_id"], shown["release"]) == (device_id, RELEASE)
        assert shown["cluster_distances"][0]["cluster_id"] == own["cluster_id"]

    start_time = time.monotonic()
    fleet.kill_nodes(killed)
    with pytest.raises(NodeError, match="is unreachable"):
        client.get_device(device_ids[killed])
    wait_until(lambda: list_absent_ids() == {device_ids[killed]})
    [row] = run_json("device", "list", "--absent", *options)
    assert row["min_absent_seconds"] <= time.monotonic() - start_time
    assert row["min_absent_seconds"] < row["max_absent_seconds"]

    with ThreadPoolExecutor() as executor:
        fleet.kill_nodes(proposer)
        pending = executor.submit(wait_until, lambda: client.get_device(device_ids[target]))
        wait_until(lambda: list_absent_ids() == {device_ids[killed], device_ids[proposer]})
        assert pending.result().device_id == device_ids[target]
    output = run_command("device", "list", "--absent", *options).stdout
    assert f"{device_ids[killed]}: absent for at least 0:0" in output
    command = [sys.executable, "-m", "meshfl", "device", "show", device_ids[killed], *options]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert process.returncode == 2 and "absent for at least" in process.stderr
    result = run_command("device", "list", "--absent", "--url", url)
    assert "index " in result.stdout and "2 devices have only an index" in result.output

    fleet.start_node(killed)
    wait_until(lambda: list_absent_ids() == {device_ids[proposer]})
    wait_until(lambda: client.get_device(device_ids[killed]).state == "training")
    fleet.check_histories()


def test_queries_need_the_read_token_and_quote_no_reading_file(create_fleet, tmp_path):
    fleet = create_fleet(6, 3)
    fleet.enable_remote_api()
    fleet.start_all()
    gateway, device_id = fleet.get_client(0), fleet.get_device_id(2)
    client = connect_fleet(fleet.state, urls=[gateway.url])
    metrics_token = (fleet.state / "metrics.token").read_text().strip()
    for token, status in ((None, 401), (metrics_token, 403)):
        other = NodeClient(gateway.url, token, fleet.state / "ca.crt")
        for request in (other.poll_absent_devices, lambda c=other: c.poll_device(device_id, 4)):
            with pytest.raises(NodeError) as error:
                request()
            assert error.value.status == status

    for index, status in (
        (-1, 400),
        (MAX_DEVICE_COUNT, 400),
        (1 << 70, 400),
        (None, 404),
        (0, 404),
    ):
        with pytest.raises(NodeError) as error:
            wait_for_device(gateway, device_id, index)
        assert error.value.status == status
    with pytest.raises(NodeError, match="HTTP 400"):
        gateway.poll_absent_devices(MAX_DEVICE_COUNT)
    assert "not in the roster" in wait_for_device(gateway, "x", MAX_DEVICE_COUNT - 1).reason
    with pytest.raises(InputError, match="not in the state directory"):
        client.get_device("x")
    other_state = create_fleet(6, 3).state
    mixed = connect_fleet(
        other_state,
        urls=[gateway.url],
        token=(fleet.state / "api.token").read_text().strip(),
        ca_file=fleet.state / "ca.crt",
    )
    with pytest.raises(InputError, match="belongs to fleet"):
        mixed.list_absent_devices()

    (tmp_path / "readings").mkdir()
    (tmp_path / "readings" / f"{device_id}.csv").write_text("2025-05-05T00:00:00Z,73.125\n")
    fleet.stop_node(2)
    fleet.start_node(2, "--fleet", tmp_path)
    wait_until(lambda: ".csv" in (fleet.get_client(2).get_device(device_id).reason or ""))
    reason = wait_until(lambda: client.get_device(device_id)).reason
    assert reason.endswith("ignoring its reading file: its node's log has the cause")
    assert ".csv" not in reason and "73.125" not in reason
    assert not any("malformed" in fleet.read_log(node) for node in fleet.processes)


def wait_for_device(gateway, device_id, index):
    while (lookup := gateway.poll_device(device_id, index)).status == "pending":
        pass
    return lookup
