"""Regions on real nodes."""

import json
from datetime import UTC, datetime

import pytest

from meshfl import api
from meshfl.errors import MeshflError
from meshfl.launcher.fault_commands import BlockPeers
from meshfl.node.addresses import allocate_ports
from meshfl.node.options import ExitCode
from tests.regions.support import write_towns
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until

BRIDGES = ((0, 0), (1, 0)), ((1, 1), (2, 0)), ((0, 1), (2, 1))
# The first index of the first region, and the last of the second.
FAULTS = """
[[faults]]
kind = "device_crash"
targets = [0, 59]
at_round = 2
duration_rounds = 1
"""


def get_status(fleet, *options):
    return run_json("status", "--state", fleet.state, *options)


def test_up_trains_all_islands_and_resumes_them(tmp_path):
    fleet, _ = write_towns(tmp_path / "fleet", [8, 6, 4])
    state, capture = tmp_path / "state", tmp_path / "capture"
    for rounds in (2, 4):
        report = api.run_fleet(fleet, state, rounds=rounds, node_count=3, capture_directory=capture)
        assert [cluster.member_count for cluster in report.clusters] == [8, 6, 4]
        assert min(cluster.round for cluster in report.clusters) >= rounds
        assert (report.never_served_count, report.unfinished_round_count) == (0, 0)
    assert run_json("verify", state)["device_count"] == 18
    (state / "node-1/history.jsonl").unlink()
    assert "no history: 'r2'" in run_command("verify", state).output
    result = run_command("report", fleet.path, state, "--report", tmp_path / "report.json")
    assert "Regions without a history: r2" in result.output
    summary = json.loads((tmp_path / "report.json").read_text())
    assert (summary["device_count"], summary["never_served_count"]) == (18, 6)


def test_regions_train_through_cuts_and_commands_name_the_unreachable_one(create_towns):
    fleet = create_towns([5, 5, 5], 3, BRIDGES)
    fleet.start_all()
    for node in range(3):
        others = [f"node-{other}" for other in range(3) if other != node]
        fleet.send_command(node, BlockPeers(others, others))
    for node in range(3):
        fleet.wait_for_new_version(node)
    assert (
        wait_until(lambda: get_status(fleet)["fleet"]["health"])["state_counts"]["training"] == 15
    )
    assert get_status(fleet)["state_counts"] == {"training": 15}
    assert "15 devices" in fleet.run_command("forecast", "--all", "-o", fleet.directory / "all.csv")
    models = run_json("export", "--state", fleet.state, "--output", fleet.directory / "models")
    assert [model["cluster_id"] for model in models] == ["a-c1", "b-c1", "c-c1"]
    assert "all regions" in fleet.run_command("fleet", "set", "gossip_steps=2")
    fleet.run_command("fleet", "freeze", "--cluster", "c-c1")
    clusters = get_status(fleet)["fleet"]["clusters"]
    assert [cluster["frozen"] for cluster in clusters] == [False, False, True]

    fleet.stop_node(1)
    status = get_status(fleet)
    assert [bool(region["error"]) for region in status["regions"]] == [False, True, False]
    assert status["fleet"]["health"] is None
    text = fleet.run_command("status")
    assert "region 'b' is unreachable" in text and "Whole fleet" not in text
    for arguments in (
        ["export"],
        ["forecast", "--all", "-o", fleet.directory / "all.csv"],
        ["device", "list", "--absent"],
        ["fleet", "resume"],
    ):
        with pytest.raises(MeshflError, match="region 'b'"):
            fleet.run_command(*arguments)
    fleet.wait_for_new_version(2)
    fleet.run_command("export", "--cluster", "c-c1")
    fleet.run_command("export", "--region", "a")

    result = run_json("recover", "--region", "b", "--state", fleet.state)
    assert result["clusters"][0]["cluster_id"].startswith("b-g")
    fleet.start_node(1)
    fleet.wait_for_new_version(1)
    fleet.run_command("fleet", "set", "horizon=2")
    wait_until(lambda: all("m" in c["cluster_id"] for c in get_status(fleet)["fleet"]["clusters"]))
    assert [c["cluster_id"][:2] for c in get_status(fleet)["fleet"]["clusters"]] == [
        "a-",
        "b-",
        "c-",
    ]
    fleet.check_histories()


def test_a_gateway_of_one_island_names_the_others(create_towns):
    fleet = create_towns([4, 4], 2)
    fleet.start_all()
    status = run_json("status", "--url", fleet.get_entry(1).api_url)
    assert [(r["region"], bool(r["error"])) for r in status["regions"]] == [
        ("a", True),
        ("b", False),
    ]
    assert status["fleet"]["health"] is None
    weather_path = fleet.directory / "weather.csv"
    hour = f"{datetime.now(UTC):%Y-%m-%dT%H}:00:00Z"
    weather_path.write_text(f"issue_time,timestamp,temperature_c\n{hour},{hour},7\n")
    command = "fleet", "weather", weather_path
    with pytest.raises(MeshflError, match="no border link leads to the region 'a'"):
        fleet.run_command(*command, "--url", fleet.get_entry(1).api_url)
    assert fleet.get_client(1).get_weather().zones
    assert "no border link" not in fleet.run_command(*command)


def test_status_shows_a_setting_that_only_one_region_has(create_towns):
    fleet = create_towns([3, 3], 2)
    fleet.start_all()
    fleet.run_command("fleet", "set", "gossip_steps=2", "--region", "b")
    assert "Changed only in the region 'b': gossip_steps=2" in fleet.run_command("status")


@pytest.mark.parametrize("node_count", [2, 7])
def test_a_small_island_joins_the_first_region_that_is_linked_to_it(create_towns, node_count):
    fleet = create_towns([3, 3, 1], node_count, names="abb")
    assert "too small to save a version" in fleet.init_output
    [device_id], previous_nodes = fleet.towns[2], fleet.list_nodes("a")
    for node in range(node_count):
        fleet.start_node(node)
    fleet.wait_for_new_version(*previous_nodes)
    client = api.connect_fleet(fleet.state)
    assert wait_until(lambda: client.get_forecast(device_id)).source == "local"
    assert "leaves its small island" in fleet.run_command(
        "link", "add", device_id, fleet.towns[0][0]
    )
    for node in set(fleet.list_nodes("a")).difference(previous_nodes):
        assert fleet.wait_for_exit(6) == ExitCode.REVOKED
        fleet.start_node(node)
    fleet.wait_for_new_version(*fleet.list_nodes("a"))
    assert api.connect_fleet(fleet.state, region="a").get_device(device_id).cluster_id == "a-c1"


def test_audit_names_a_region_without_a_capture(tmp_path):
    fleet = api.generate_fleet(tmp_path / "fleet", 40, days=7, scenario="uniform", tag_samples=True)
    state, capture = tmp_path / "state", tmp_path / "capture"
    api.run_fleet(
        fleet,
        state,
        rounds=1,
        node_count=4,
        region_size=20,
        capture_directory=capture,
        evaluate=False,
    )
    assert run_json("audit", "--state", state, capture)["status"] == "passed"
    assert run_json("audit", fleet.path, capture)["status"] == "passed"
    next(capture.glob("r2-node-2-*")).unlink()
    result = run_command("audit", fleet.path, capture)
    assert result.exit_code == 2 and "of the region 'r2'" in result.output
    next(capture.glob("r2-node-3-*")).unlink()
    result = run_command("audit", fleet.path, capture, state / "node-0")
    assert result.exit_code == 2 and "the region 'r2'" in result.output
    result = run_command("audit", fleet.path, capture)
    assert result.exit_code == 2 and "whole regions" in result.output


def test_up_applies_faults_in_every_region(tmp_path):
    fleet = api.generate_fleet(tmp_path / "fleet", 60, days=7, scenario="uniform")
    faults = tmp_path / "faults.toml"
    faults.write_text(FAULTS)
    options = {"node_count": 6, "region_size": 30, "faults_path": faults, "evaluate": False}
    report = api.run_fleet(
        fleet, tmp_path / "state", rounds=8, round_interval_seconds=0.3, **options
    )
    assert [region.device_count for region in report.regions] == [30, 30]
    histories = [(tmp_path / f"state/node-{node}/history.jsonl").read_text() for node in (0, 5)]
    assert '"devices":[0],"event":{"type":"start"' in histories[0]
    assert '"devices":[29],"event":{"type":"start"' in histories[1]
    assert run_json("verify", tmp_path / "state")["status"] == "passed"


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_a_signed_border_link_carries_requests_and_follows_a_replacement(create_towns, transport):
    fleet = create_towns([3, 3], 6, transport=transport)
    fleet.start_all()
    foreign = fleet.get_client(1).enter_region("b")
    fleet.run_command("link", "add", fleet.towns[0][0], fleet.towns[1][0])
    assert wait_until(foreign.get_fleet).region == "b"
    fleet.run_command(
        "device", "replace", fleet.towns[1][0], "--address", f"127.0.0.1:{allocate_ports(1)[0]}"
    )
    assert fleet.wait_for_exit(3) == ExitCode.REVOKED
    fleet.start_node(3)
    fleet.wait_for_new_version(3, 4, 5)
    assert wait_until(foreign.get_fleet).region == "b"


def test_an_enrolled_node_trains_in_its_region(create_towns):
    fleet = create_towns([3, 3], 2)
    fleet.start_all()
    fleet.run_command("device", "enroll", "d0000006", "--neighbors", fleet.towns[1][0])
    nodes = fleet.list_nodes("b")
    fleet.start_node(nodes[-1])
    fleet.wait_for_new_version(*nodes)
    assert [region["roster_size"] for region in get_status(fleet)["regions"]] == [3, 4]
    assert "An epoch has committed" in fleet.run_command("device", "revoke", "d0000006")


def test_fleet_start_starts_the_regions_that_wait(create_towns):
    fleet = create_towns([3, 6], 9)
    for node in range(7):
        fleet.start_node(node)
    fleet.wait_for_new_version(0, 1, 2)
    wait_until(lambda: "meshfl fleet start" in fleet.get_client(3).list_devices()[0].reason)
    path = fleet.directory / "installed.csv"
    path.write_text("\n".join(["device_id", *fleet.towns[0], *fleet.towns[1][:4]]))
    assert "In effect" in fleet.run_command("fleet", "start", "--installed", path)
    fleet.wait_for_new_version(3, 4, 5, 6)


@pytest.mark.parametrize("has_gateway", [False, True])
def test_fleet_set_names_a_region_that_lacks_a_quorum(create_towns, has_gateway):
    fleet = create_towns([3, 3], 6, [((0, 0), (1, 0))])
    fleet.start_all()
    survivor, *others = fleet.list_nodes("b")
    fleet.kill_nodes(*others)
    wait_until(lambda: "quorum" in (fleet.get_client(survivor).list_devices()[0].reason or ""))
    options = ["--url", fleet.get_entry(0).api_url] * has_gateway
    command = "fleet", "set", "gossip_steps=2", "--wait", 5, *options
    if has_gateway:
        # Across a border, the survivor looks like a device that is cut off from a running region.
        with pytest.raises(MeshflError, match=r"(?s)^region 'b': .*a majority.*other 1 of 2"):
            fleet.run_command(*command)
        return
    output = fleet.run_command(*command)
    [line] = [line for line in output.splitlines() if line.startswith("region 'b'")]
    assert "not yet in effect" in line and "quorum" in line
    assert "In effect in all regions" not in output


def test_report_reads_the_archives_of_all_regions_in_parallel(tmp_path, monkeypatch):
    monkeypatch.setattr("meshfl.checker.files.MIN_PARALLEL_BYTES", 0)
    fleet, _ = write_towns(tmp_path / "fleet", [6, 4])
    expected = api.run_fleet(fleet, tmp_path / "state", rounds=2, node_count=2)
    for node in (0, 1):
        directory = tmp_path / f"state/node-{node}"
        arguments = "--history", directory / "history.jsonl", "--output", tmp_path / f"{node}.xz"
        assert run_command("collect", directory / "node.toml", *arguments).exit_code == 0
    result = run_command(
        "report", fleet.path, *tmp_path.glob("*.xz"), "--report", tmp_path / "report.json"
    )
    assert "P1 to P4 hold: 10 devices" in result.output
    actual = api.read_report(tmp_path / "report.json")
    assert [(r.region, r.device_count, r.stalled) for r in actual.regions] == [
        ("r1", 6, False),
        ("r2", 4, False),
    ]
    assert (actual.clusters, actual.error) == (expected.clusters, expected.error)
