"""Commands through a node whose cluster is paused, or whose disk is full or corrupt."""

import struct
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from meshfl.client.fleet import FleetClient
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import Reading
from meshfl.client.versions import VersionCatalog, VersionSelection
from meshfl.errors import MeshflError
from meshfl.faults.actions import NodeConditions
from meshfl.launcher.fault_commands import ApplyConditions
from meshfl.node.options import ExitCode
from meshfl.storage.data_directory import READINGS_FILE
from tests.node.test_write_ahead_log import flip_bit
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until


def test_an_expiry_warning_turns_no_freeze_into_a_fault(create_fleet, tmp_path):
    fleet = create_fleet(6, 3)
    run_command("device", "renew", "--days", 20, "--state", fleet.state)
    fleet.start_all()
    run_command("fleet", "freeze", "--state", fleet.state)
    client = fleet.get_client(0)
    wait_until(lambda: all("frozen" in device.reason for device in client.list_devices()))
    options = "--url", client.url, "--output", tmp_path / "models"
    assert run_command("export", *options).exit_code == 0
    groups = run_json("status", "--url", client.url)["waiting"]
    assert groups and not any(group["is_fault"] for group in groups)


@pytest.mark.parametrize("selected_id", [None, "c1"])
def test_a_cut_that_only_the_search_reveals_is_a_gap(create_fleet, monkeypatch, selected_id):
    def reveal_cut(client, limit, cluster_id=None, *_):
        if cluster_id is not None:
            return client.list_versions(cluster_id=cluster_id)
        summary = client.get_summary()
        groups = [replace(group, state="paused", reason="no quorum") for group in summary.groups]
        monkeypatch.setattr(
            NodeClient, "get_summary", lambda *_, **__: replace(summary, groups=groups)
        )
        raise NodeError(client.url, "no quorum")

    fleet = create_fleet(6, 3)
    fleet.start_all()
    monkeypatch.setattr(NodeClient, "list_fleet_versions", reveal_cut)
    catalog = VersionCatalog(FleetClient([fleet.get_client(0)]))
    gaps = catalog.find_versions(VersionSelection(selected_id, newest_only=True)).gaps
    assert any("no responding node takes part" in gap for gap in gaps)


@pytest.mark.parametrize("newest_only", [False, True])
def test_a_failed_search_for_all_clusters_is_repeated_per_cluster(
    running_fleet, monkeypatch, newest_only
):
    list_fleet_versions, failing_ids = NodeClient.list_fleet_versions, {None}

    def fail_search(client, limit, cluster_id=None, *arguments):
        if cluster_id in failing_ids:
            raise NodeError(client.url, "a holder did not reply")
        return list_fleet_versions(client, limit, cluster_id, *arguments)

    client, selection = running_fleet.get_client(0), VersionSelection(newest_only=newest_only)
    wait_until(lambda: all(head.round > 1 for head in client.get_fleet().clusters))
    cluster_ids = {head.cluster_id for head in client.get_fleet().clusters}
    # The gateway is no witness.
    monkeypatch.setattr(NodeClient, "list_versions", lambda *_, **__: [])
    monkeypatch.setattr(NodeClient, "list_fleet_versions", fail_search)
    catalog = VersionCatalog(FleetClient([client]))
    listing = catalog.find_versions(selection)
    assert not listing.gaps
    assert {saved.cluster_id for saved in listing.versions} == cluster_ids
    failing_ids.add(max(cluster_ids))
    assert any(max(cluster_ids) in gap for gap in catalog.find_versions(selection).gaps)


def test_a_change_through_a_full_disk_is_not_called_undelivered(create_fleet):
    fleet = create_fleet(6, 3)
    fleet.start_all()
    fleet.send_command(2, ApplyConditions(NodeConditions(is_disk_full=True)))
    wait_until(lambda: not fleet.get_client(2).is_ready())
    options = "--state", fleet.state, "--url", fleet.get_entry(2).api_url
    with pytest.raises(MeshflError, match="may take effect"):
        run_command("fleet", "set", "gossip_steps=2", *options)
    wait_until(lambda: fleet.get_client(0).get_fleet().changed_settings == {"gossip_steps": 2})
    assert "may take effect" in run_command("device", "publish", *options).output


def test_a_node_whose_store_is_damaged_while_it_runs_exits_4(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.start_all()
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    start_time = datetime(2024, 1, 1, tzinfo=UTC)
    readings = [Reading(start_time + timedelta(minutes=15 * i), i + 0.5) for i in range(5000)]
    client.post_readings(device_id, readings)
    path = fleet.get_directory(0) / "data" / READINGS_FILE
    chunk_start = struct.pack("<4f", 1000.5, 1001.5, 1002.5, 1003.5)
    wait_until(lambda: chunk_start in path.read_bytes())
    # After a clean restart, the log has no page that hides the damage.
    fleet.stop_node(0)
    fleet.start_all()
    flip_bit(path, path.read_bytes().index(chunk_start))
    with suppress(MeshflError):
        client.post_readings(device_id, readings)
    assert fleet.wait_for_exit(0) == ExitCode.STORE_CORRUPTED
    assert "wrong checksum" in fleet.read_log(0)
