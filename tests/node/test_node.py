"""Faults of processes, links and disks on real nodes."""

import resource
import shutil
import signal
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from meshfl.checker.capture import read_capture
from meshfl.client.node import NodeError
from meshfl.faults.actions import NodeConditions
from meshfl.faults.links import LinkConditions
from meshfl.launcher.disk_faults import corrupt_store
from meshfl.launcher.fault_commands import (
    ApplyConditions,
    BlockPeers,
    LosePower,
    StartDevices,
    StopDevices,
)
from meshfl.node.config import read_config, read_provisioning, write_config
from meshfl.node.options import ExitCode
from meshfl.storage.data_directory import read_identity
from meshfl.storage.files import write_file
from meshfl.storage.store import SqliteStore
from tests.readings.files import format_series, write_fleet
from tests.support.running_fleet import get_metric, post_next_reading
from tests.support.waiting import wait_until


def test_node_rejoins_with_the_same_a_corrupt_and_a_blank_disk(create_fleet):
    fleet = create_fleet(9, 3)
    fleet.start_all()
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    data_directory = fleet.get_directory(0) / "data"
    saved_version = wait_until(client.list_versions)[0]
    timestamp = post_next_reading(client, device_id)
    fleet.send_command(0, LosePower())
    assert fleet.wait_for_exit(0) == -signal.SIGKILL
    fleet.wait_for_new_version(1, 2)
    fleet.start_node(0)
    fleet.wait_for_new_version(0, 1)
    assert client.get_forecast(device_id).origin == timestamp

    fleet.processes[0].send_signal(signal.SIGINT)
    assert fleet.wait_for_exit(0) == ExitCode.STOPPED
    store_path = data_directory / "state.sqlite"
    store_path.write_bytes(store_path.read_bytes().replace(b"host/state/", b"host/stale/"))
    fleet.start_node(0)
    fleet.wait_for_new_version(0, 1)
    assert len(list(data_directory.glob("corrupt-*/state.sqlite"))) == 1
    assert client.get_forecast(device_id).origin == timestamp
    assert client.list_versions()[0] == saved_version

    fleet.stop_node(0)
    shutil.rmtree(data_directory)
    fleet.start_node(0)
    fleet.wait_for_new_version(0, 1)
    fleet.check_histories()


def test_cluster_of_three_pauses_without_one_member_and_resumes(create_fleet):
    fleet = create_fleet(3, 3)
    fleet.start_all()
    client = fleet.get_client(0)
    fleet.send_command(2, LosePower())
    fleet.wait_for_exit(2)
    wait_until(lambda: "2 present, 3 required" in str(client.list_devices()[0].reason))
    assert "2 present, 3 required" in client.get_forecast(fleet.get_device_id(0)).stale_reason
    fleet.start_node(2)
    fleet.wait_for_new_version(0, 1, 2)
    fleet.check_histories()


@pytest.mark.parametrize("disk", ["same", "corrupt", "empty"])
def test_only_clusters_with_a_majority_train_until_a_node_rejoins(create_fleet, disk):
    fleet = create_fleet(150, 3, "regional")
    fleet.start_all()
    clients = [fleet.get_client(node) for node in range(3)]
    counts = [Counter(device.cluster_id for device in client.list_devices()) for client in clients]
    totals = sum(counts, Counter())
    lost_clusters = [
        {name for name, total in totals.items() if total - count[name] < max(3, total // 2 + 1)}
        for count in counts
    ]
    node = next(node for node in range(3) if 0 < len(lost_clusters[node]) < len(totals))
    fleet.send_command(node, LosePower())
    fleet.wait_for_exit(node)
    del clients[node]
    epoch = max(client.get_fleet().epoch for client in clients)

    def has_expected_state(device):
        has_new_version = device.serving.version > epoch + 2
        if device.cluster_id in lost_clusters[node]:
            assert not has_new_version
            return device.state == "paused" and "too few members" in device.reason
        return has_new_version

    for client in clients:
        wait_until(lambda client=client: all(map(has_expected_state, client.list_devices())))
    data_directory = fleet.get_directory(node) / "data"
    if disk == "corrupt":
        corrupt_store(data_directory / "state.sqlite")
    elif disk == "empty":
        shutil.rmtree(data_directory)
    fleet.start_node(node)
    fleet.wait_for_new_version(0, 1, 2)
    assert any(data_directory.glob("corrupt-*")) == (disk == "corrupt")
    fleet.check_histories()


def test_fleet_outlasts_a_pause_a_one_way_block_and_stopped_devices(create_fleet):
    fleet = create_fleet(9, 3)
    fleet.start_all()
    client = fleet.get_client(0)
    fleet.processes[1].send_signal(signal.SIGSTOP)
    wait_until(lambda: get_metric(client, "meshfl_peer_up", peer="node-1") == 0)
    fleet.wait_for_new_version(0, 2)
    fleet.processes[1].send_signal(signal.SIGCONT)
    fleet.processes[1].stdin.close()
    fleet.send_command(0, BlockPeers(send=["node-1", "node-2"]))
    wait_until(lambda: {device.state for device in client.list_devices()} == {"paused"})
    assert "present" in client.get_forecast(fleet.get_device_id(0)).stale_reason
    fleet.send_command(0, StopDevices([0]))
    wait_until(lambda: get_metric(client, "meshfl_devices", state="stopped") == 1)
    fleet.send_command(0, StartDevices([0], wipe=True))
    conditions = NodeConditions(LinkConditions(duplication=0.2), clock_rate=1.5)
    fleet.send_command(0, ApplyConditions(conditions))
    fleet.send_command(0, BlockPeers())
    fleet.wait_for_new_version(0, 1, 2)
    fleet.check_histories()


@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
def test_node_survives_failing_and_stalled_writes(create_fleet):
    fleet = create_fleet(4, 1)
    fleet.start_all()
    client, device_id, pid = fleet.get_client(0), fleet.get_device_id(0), fleet.processes[0].pid
    # With a file size limit of zero, the kernel fails every write: stores, history and log.
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    origin = client.get_forecast(device_id).origin
    with pytest.raises(NodeError, match="503"):
        post_next_reading(client, device_id)
    wait_until(lambda: not client.is_ready())
    assert client.get_forecast(device_id).origin == origin
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    origin = post_next_reading(client, device_id)
    fleet.wait_for_new_version(0)

    fleet.send_command(0, ApplyConditions(NodeConditions(write_delay_seconds=3600)))
    fleet.send_command(0, StopDevices([3]))
    wait_until(lambda: get_metric(client, "meshfl_devices", state="stopped"))
    with ThreadPoolExecutor() as executor:
        stalled_post = executor.submit(post_next_reading, client, device_id)
        assert {client.get_forecast(device_id).origin for _ in range(20)} == {origin}
        fleet.send_command(0, LosePower())
        assert isinstance(stalled_post.exception(), NodeError)
    fleet.wait_for_exit(0)
    fleet.check_histories()


@pytest.mark.skipif(sys.platform != "linux", reason="needs prlimit")
def test_node_starts_on_a_full_disk(create_fleet):
    fleet = create_fleet(4, 1)
    client, posted_timestamp = fleet.get_client(0), None
    command = [sys.executable, "-B", "-m", "meshfl", "node", fleet.get_entry(0).config]
    # The first start has no store of readings yet. The second follows a clean stop.
    for _ in range(2):
        fleet.start_process(0, ["sh", "-c", 'ulimit -S -f 0 && exec "$@"', "sh", *command])
        device_id = fleet.get_device_id(0)
        assert posted_timestamp in (None, client.get_forecast(device_id).origin)
        with pytest.raises(NodeError, match="503"):
            post_next_reading(client, device_id)
        assert not client.is_ready()
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.prlimit(fleet.processes[0].pid, resource.RLIMIT_FSIZE, limits)
        posted_timestamp = post_next_reading(client, device_id)
        fleet.wait_for_new_version(0)
        fleet.stop_node(0)
        with SqliteStore(fleet.get_directory(0) / "data/readings.sqlite") as store:
            assert read_identity(store).node == "node-0"


def test_devices_pause_while_only_the_store_of_readings_is_full(create_fleet, tmp_path):
    fleet, marker_path = create_fleet(4, 1), tmp_path / "is-full"
    script = """if True:
        import sys
        from pathlib import Path
        from meshfl.errors import StorageError
        from meshfl.node.process import NodeOptions, run_node

        config, marker = map(Path, sys.argv[1:])

        def inject_fault(node):
            store = node.readings_writer.store
            write_batch = store.write_batch

            def write_or_refuse_batch(batch):
                if marker.exists() and any(batch.values()):
                    marker.with_name("probed" if b"node/probe" in batch else "posted").touch()
                    raise StorageError("the disk is full (injected fault)")
                write_batch(batch)

            store.write_batch = write_or_refuse_batch

        sys.exit(run_node(NodeOptions(config), None, inject_fault))
    """
    fleet.start_process(0, [sys.executable, "-c", script, fleet.get_entry(0).config, marker_path])
    client, device_id = fleet.get_client(0), fleet.get_device_id(0)
    wait_until(client.list_versions)
    wait_until(lambda: client.get_device(device_id).state == "training")
    was_stale = client.get_forecast(device_id).stale
    marker_path.touch()
    with pytest.raises(NodeError, match="503"):
        post_next_reading(client, device_id)
    assert client.get_device(device_id).state == "paused"
    wait_until((tmp_path / "probed").exists)
    device, forecast = client.get_device(device_id), client.get_forecast(device_id)
    assert (device.state, forecast.stale) == ("paused", True)
    assert "disk is full" in device.reason
    assert "disk is full" in forecast.stale_reason

    marker_path.unlink()
    wait_until(lambda: client.get_device(device_id).state == "training")
    assert client.get_forecast(device_id).stale == was_stale


def test_node_runs_another_workload_with_churn_and_a_capture(create_fleet, tmp_path):
    fleet = create_fleet(4, 1)
    script = """if True:
        import sys
        from pathlib import Path
        from meshfl.readings.buffer import load_buffer
        from meshfl.learning.workload import ForecastWorkload
        from meshfl.launcher.fault_control import install_faults
        from meshfl.node.process import NodeOptions, run_node

        config, fleet, capture = map(Path, sys.argv[1:])

        def create_workload(settings, specs):
            devices = {spec.index: spec.device_id for spec in specs}
            options = {"train_fraction": 1, "step_seconds": 900, "time_zone": "UTC"}
            return ForecastWorkload(settings, load_buffer(fleet, devices, **options))

        options = NodeOptions(config, capture_directory=capture)
        sys.exit(run_node(options, create_workload, lambda node: install_faults(node, 0.2)))
    """
    arguments = [fleet.get_entry(0).config, fleet.directory / "fleet", tmp_path]
    fleet.start_process(0, [sys.executable, "-c", script, *arguments])
    wait_until(fleet.get_client(0).list_versions)
    with pytest.raises(NodeError, match="501"):
        fleet.get_client(0).get_forecast(fleet.get_device_id(0))
    fleet.stop_node(0)
    assert {source for source, _, _ in read_capture(*tmp_path.glob("*.capture"))} == {0, 1, 2, 3}


def test_node_follows_a_growing_reading_file(create_fleet, tmp_path):
    fleet = create_fleet(3, 3)
    config_path = fleet.get_entry(0).config
    write_config(config_path, replace(read_config(config_path), readings_poll_seconds=0.1))
    device_id = read_provisioning(config_path).specs[0].device_id
    path = tmp_path / "readings" / f"{device_id}.csv"
    path.parent.mkdir()
    timestamps = [datetime(2024, 1, 1, tzinfo=UTC) + timedelta(minutes=15 * k) for k in range(300)]
    lines = [f"{timestamp.isoformat()},{timestamp.hour}\n" for timestamp in timestamps]
    path.write_text("".join(["timestamp,load_kw\n", *lines[:-1]]))
    fleet.start_node(0, "--fleet", tmp_path)
    wait_until(lambda: fleet.get_client(0).get_forecast(device_id).origin == timestamps[-2])
    with path.open("a") as file:
        file.write(lines[-1])
    wait_until(lambda: fleet.get_client(0).get_forecast(device_id).origin == timestamps[-1])


def test_invalid_reading_file_affects_only_its_device_and_is_not_quoted(create_fleet, tmp_path):
    fleet = create_fleet(5, 1)
    client, config_path = fleet.get_client(0), fleet.get_entry(0).config
    write_config(config_path, replace(read_config(config_path), readings_poll_seconds=0.1))
    device_ids = [spec.device_id for spec in read_provisioning(config_path).specs]
    write_fleet(tmp_path, dict.fromkeys(device_ids, format_series([*range(96)] * 3)))
    path = tmp_path / "readings" / f"{device_ids[0]}.csv"
    content, header = path.read_text(), "timestamp,load_kw\n"
    path.write_text(header + "2024-01-04T00:00Z,73.125 kW\n")
    fleet.start_node(0, "--fleet", tmp_path)
    fleet.wait_for_new_version(0)
    device, *others = client.list_devices()
    assert {other.state for other in others} == {"training"}
    assert device.state == "insufficient_history"
    for text in (device.reason, fleet.read_log(0)):
        assert f"{path}, line 2: an entry is not a number" in text
        assert "73.125" not in text

    write_file(path, content.encode())
    wait_until(lambda: client.get_device(device.device_id).reason is None)
    origin = client.get_forecast(device.device_id).origin
    for rows, expected in ((content, "line 290 (an entry"), (header, "line 2: an entry")):
        write_file(path, f"{rows}2024-01-04T00:00Z,73.125,kW\n".encode())
        wait_until(lambda text=expected: f"{text} is malformed" in fleet.read_log(0))
        reason = client.get_device(device.device_id).reason
        assert expected in reason and "73.125" not in fleet.read_log(0) + reason
        assert client.get_forecast(device.device_id).origin == origin


def test_node_refuses_the_data_directory_of_another_node(create_fleet):
    fleet = create_fleet(4, 2)
    fleet.start_node(0, "--data-dir", fleet.get_directory(1) / "data")
    assert fleet.wait_for_exit(0) == ExitCode.INVALID_CONFIGURATION
    assert "belongs to node-1" in fleet.read_log(0)
