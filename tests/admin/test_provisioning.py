import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from meshfl.archive.layout import read_newest_epoch
from meshfl.errors import InputError
from meshfl.node.addresses import allocate_ports
from meshfl.node.config import read_config, read_node_list
from meshfl.storage.store import SqliteStore
from meshfl.synthetic.generator import generate_fleet
from tests.support.commands import run_command


@pytest.fixture(scope="module")
def fleet_path(tmp_path_factory):
    """A fleet directory with a topology and no readings."""
    path = generate_fleet(tmp_path_factory.mktemp("topology") / "fleet", 30).path
    (path / "fleet.json").unlink()
    return path


def test_init_writes_node_directories_without_operator_secrets(fleet_path, tmp_path):
    (tmp_path / "hosts").write_text("a.invalid:7000\n# spare\na.invalid:7001\n\nb.invalid:7000\n")
    state = tmp_path / "state"
    run_command("init", fleet_path, "--state", state, "--hosts", f"@{tmp_path / 'hosts'}")
    entries = json.loads((state / "nodes.json").read_text())
    assert set(entries[0]) == {"name", "config", "api_url", "mesh_address", "device_count"}
    assert [entry["name"] for entry in entries] == ["node-0", "node-1", "node-2"]
    assert [entry["device_count"] for entry in entries] == [10, 10, 10]
    assert entries[0]["api_url"] != entries[1]["api_url"]
    configs = [read_config(entry["config"]) for entry in entries]
    assert [config.failure_domain for config in configs] == [0, 0, 1]
    assert configs[0].peers["node-1"] == "a.invalid:7001"
    assert all(config.api_listen.startswith("127.0.0.1:") for config in configs)
    contents = b"".join(path.read_bytes() for path in state.glob("node-*/**/*.*"))
    for secret_path in (state / "operator/ca.key", state / "api.token", state / "metrics.token"):
        assert secret_path.read_bytes() not in contents
        assert secret_path.stat().st_mode & 0o077 == 0
    assert (state / "node-0/write.token").stat().st_mode & 0o077 == 0
    state.rename(tmp_path / "moved")
    assert all(Path(entry.config).exists() for entry in read_node_list(tmp_path / "moved"))


@pytest.mark.parametrize("options", [[], ["--region-size", 8]])
def test_forked_workers_write_the_same_specs(fleet_path, tmp_path, monkeypatch, options):
    def provision_nodes(state):
        run_command("init", fleet_path, "--state", state, "--nodes", 7, *options)
        entries = read_node_list(state)
        paths = [Path(entry.config).with_name("devices.msgpack") for entry in entries]
        names = sorted(str(path.relative_to(state)) for path in state.rglob("*"))
        return [entry.region for entry in entries], [path.read_bytes() for path in paths], names

    expected = provision_nodes(tmp_path / "serial")
    monkeypatch.setattr("meshfl.admin.worker_processes.MIN_DEVICES_PER_WORKER", 1)
    monkeypatch.setattr("meshfl.admin.worker_processes.cpu_count", lambda: 3)
    assert provision_nodes(tmp_path / "forked") == expected


def test_init_refuses_existing_state(fleet_path, tmp_path):
    run_command("init", fleet_path, "--state", tmp_path, "--nodes", 2)
    key = (tmp_path / "operator/ca.key").read_bytes()
    with pytest.raises(InputError, match="already holds"):
        run_command("init", fleet_path, "--state", tmp_path, "--nodes", 2)
    assert (tmp_path / "operator/ca.key").read_bytes() == key


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ([], "either --nodes"),
        (["--nodes", 2, "--hosts", "a.invalid:1"], "either --nodes"),
        (["--nodes", 31], "30 devices"),
        (["--hosts", "a.invalid"], "HOST:PORT"),
        (["--hosts", "a.invalid:70000"], "HOST:PORT"),
        (["--hosts", "a.invalid:7,a.invalid:7"], "used twice"),
        (["--hosts", "a.invalid:7", "--api-port", 7], "used twice"),
        (["--hosts", "@absent"], "cannot read"),
    ],
)
def test_invalid_options_create_nothing(fleet_path, tmp_path, options, message):
    with pytest.raises(InputError, match=message):
        run_command("init", fleet_path, "--state", tmp_path, *options)
    assert not list(tmp_path.iterdir())


def test_format_writes_epoch_zero_once(fleet_path, tmp_path):
    run_command("init", fleet_path, "--state", tmp_path, "--nodes", 2)
    command = ["format", tmp_path / "node-1/node.toml", "--data-dir", tmp_path / "elsewhere"]
    run_command(*command)
    with SqliteStore(tmp_path / "elsewhere/state.sqlite") as store:
        epoch = read_newest_epoch(store)
    assert (epoch.number, len(epoch.roster)) == (0, 30)
    with pytest.raises(InputError, match="already a data directory"):
        run_command(*command)


def test_concurrent_fleets_get_distinct_ports_below_the_ephemeral_range():
    with ThreadPoolExecutor(8) as executor:
        ports = [port for group in executor.map(allocate_ports, [60] * 8) for port in group]
    assert len(set(ports)) == 480
    assert max(ports) < 32768


def test_worker_processes_write_nodes_that_run_and_can_be_renewed(create_fleet, monkeypatch):
    monkeypatch.setattr("meshfl.admin.node_directories.NODES_PER_TASK", 2)
    monkeypatch.setattr("os.sync", lambda: None)
    fleet = create_fleet(10, 5)
    run_command("device", "renew", "--state", fleet.state)
    fleet.start_all()
    fleet.check_histories()
