"""A client's result is complete and current, or it fails. The nodes are mocks."""

import csv
import ssl
import sys
from datetime import UTC, datetime

import msgspec
import numpy as np
import pyarrow.parquet as pq
import pytest

from meshfl import api
from meshfl.client.node import NodeClient, NodeError, load_tls_context
from meshfl.client.schema import FleetHealth
from meshfl.protocol.records import compute_hash
from meshfl.readings.topology import read_devices, read_links, write_topology
from tests.operations.mock_nodes import MockNodes
from tests.support.commands import run_command, run_json

NOW = datetime(2025, 1, 31, tzinfo=UTC)
MODEL = b"model"
FORMULAS = ["=E1+J01", "+T2", "-3", '@SUM("a",1)']


class QueryInsensitiveBodies(dict):
    def get(self, path):
        return super().get(path.partition("?")[0])


@pytest.fixture
def nodes():
    """Three nodes with two devices each. The last one has no quorum."""
    with MockNodes(list("abcdef"), 3) as nodes:
        nodes.bodies = QueryInsensitiveBodies(nodes.bodies)
        for node in range(3):
            set_forecasts(nodes, node, "abcdef"[node::3])
        set_versions(nodes, c1=range(1, 8), c2=range(1, 8))
        yield nodes


def set_forecasts(nodes, node, device_ids):
    forecasts = [
        api.Forecast(NOW, [NOW], [-1], "local", False, None, name, [1], [1], [1], None, 1, 1)
        for name in device_ids
    ]
    nodes.bodies[f"/{node}/v1/forecasts"] = msgspec.json.encode(forecasts)


def set_versions(nodes, **rounds_by_cluster):
    model_hash = compute_hash(MODEL).hex()
    versions = [
        api.SavedVersion(cluster_id, number + 1, number, "", "", model_hash, ["a"])
        for cluster_id, rounds in rounds_by_cluster.items()
        for number in rounds
    ]
    for node in range(3):
        nodes.bodies[f"/{node}/v1/versions"] = msgspec.json.encode(versions)
        nodes.bodies[f"/{node}/v1/fleet/versions"] = b"[]"
        nodes.bodies[f"/{node}/v1/models/{model_hash}"] = MODEL


def update_body(nodes, path, **fields):
    nodes.bodies[path] = msgspec.json.encode(msgspec.json.decode(nodes.bodies[path]) | fields)


def read_rows(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def test_export_through_a_node_without_a_quorum_writes_no_newest_model(nodes, tmp_path):
    with pytest.raises(api.MeshflError, match="may have newer versions"):
        run_command("export", "--url", nodes.urls[2], "--output", tmp_path)
    assert not any(tmp_path.iterdir())
    assert len(run_json("export", "--url", nodes.urls[0], "--output", tmp_path)) == 2


@pytest.mark.parametrize("node_count", [1, 2])
@pytest.mark.parametrize("is_search_failing", [False, True])
def test_export_reads_the_heads_of_a_node_that_reconnects_during_the_search(
    nodes, tmp_path, monkeypatch, node_count, is_search_failing
):
    def reconnect_last_node(client, _limit, cluster_id=None):
        clusters = msgspec.json.decode(nodes.bodies["/0/v1/fleet"])["clusters"]
        heads = [cluster | {"version": 9, "round": 8} for cluster in clusters]
        update_body(nodes, f"/{node_count - 1}/v1/fleet", epoch=9, clusters=heads)
        update_body(nodes, f"/{node_count - 1}/v1/summary", epoch=9)
        if is_search_failing or cluster_id is None or client.url != nodes.urls[node_count - 1]:
            raise NodeError(client.url, "a holder did not reply")
        return [api.SavedVersion(cluster_id, 9, 8, "", "", compute_hash(MODEL).hex(), ["a"])]

    monkeypatch.setattr(NodeClient, "list_fleet_versions", reconnect_last_node)
    command = "export", *nodes.url_options[:node_count], "--output", tmp_path
    if is_search_failing:
        with pytest.raises(api.MeshflError, match="1 of the 8 rounds of c1"):
            run_command(*command)
    else:
        assert [row["version"] for row in run_json(*command)] == [9, 9]


@pytest.mark.parametrize("cut_node_count", [1, 2])
def test_export_trusts_the_state_of_a_node_only_after_its_own_search(
    nodes, tmp_path, monkeypatch, cut_node_count
):
    def reveal_cut(client, *_):
        if (node := nodes.urls.index(client.url)) < cut_node_count:
            paused_groups = msgspec.json.decode(nodes.bodies["/2/v1/summary"])["groups"]
            update_body(nodes, f"/{node}/v1/summary", groups=paused_groups)
        return []

    monkeypatch.setattr(NodeClient, "list_fleet_versions", reveal_cut)
    command = "export", *nodes.url_options[:2], "--output", tmp_path
    if cut_node_count == 2:
        with pytest.raises(api.MeshflError, match="no responding node takes part"):
            run_command(*command)
    else:
        assert [row["version"] for row in run_json(*command)] == [8, 8]


@pytest.mark.parametrize("cluster_id", ["c1", "former"])
def test_export_reports_missing_rounds_although_all_nodes_respond(nodes, cluster_id):
    assert len(run_json("export", *nodes.url_options)) == 14
    set_versions(nodes, **{"c1": range(1, 8), "c2": range(1, 8), cluster_id: range(3, 8)})
    with pytest.raises(api.MeshflError, match=f"2 of the 7 rounds of {cluster_id}"):
        run_command("export", *nodes.url_options)


def test_export_reports_the_lost_last_rounds_of_a_former_cluster(nodes, tmp_path):
    set_versions(nodes, c0=[1, 2], c1=range(1, 8), c2=range(1, 8))
    for node in range(3):
        update_body(nodes, f"/{node}/v1/fleet", has_former_clusters=True, final_rounds={"c0": 4})
    command = "export", *nodes.url_options, "--output", tmp_path
    assert [row["cluster_id"] for row in run_json(*command)] == ["c1", "c2"]
    for options in ("--cluster", "c0"), ("--all",):
        with pytest.raises(api.MeshflError, match="round 4, the last of c0"):
            run_command(*command, *options)


def test_the_newest_version_of_a_former_cluster_needs_all_witnesses(nodes, tmp_path):
    set_versions(nodes, c0=[1, 2], c1=range(1, 8), c2=range(1, 8))
    command = "export", *nodes.url_options, "--output", tmp_path
    assert [row["cluster_id"] for row in run_json(*command)] == ["c0", "c1", "c2"]
    del nodes.bodies["/1/v1/summary"]
    assert [row["cluster_id"] for row in run_json(*command)] == ["c1", "c2"]
    with pytest.raises(api.MeshflError, match="newer versions of c0"):
        run_command(*command, "--cluster", "c0")


@pytest.mark.parametrize(
    ("cluster_id", "round_number", "options"),
    [
        ("c0", 3, ("--all",)),
        ("c0", 3, ()),
        ("c0", 3, ("--cluster", "c0")),
        ("c1", 3, ("--all",)),
        ("c1", 7, ("--all",)),
    ],
)
def test_export_writes_an_unannounced_version(
    nodes, monkeypatch, tmp_path, cluster_id, round_number, options
):
    def is_unannounced(row):
        return (row["cluster_id"], row["round"]) == (cluster_id, round_number)

    def get_body(bodies, path):
        if "/v1/versions" not in path:
            return dict.get(bodies, path.partition("?")[0])
        include_unsaved = "include_unsaved=true" in path.lower()
        return msgspec.json.encode([row for row in rows if row["witnesses"] or include_unsaved])

    set_versions(nodes, c0=range(1, 4), c1=range(1, 8), c2=range(1, 8))
    rows = msgspec.json.decode(nodes.bodies["/0/v1/versions"])
    next(filter(is_unannounced, rows))["witnesses"] = []
    for node in range(3):
        update_body(nodes, f"/{node}/v1/fleet", has_former_clusters=True)
    monkeypatch.setattr(QueryInsensitiveBodies, "get", get_body)
    exported = run_json("export", *nodes.url_options, "--output", tmp_path, *options)
    assert any(map(is_unannounced, exported))


def test_export_writes_an_unannounced_head_as_the_newest(nodes, tmp_path):
    rows = msgspec.json.decode(nodes.bodies["/0/v1/versions"])
    rows[6]["witnesses"] = []
    for node in range(3):
        nodes.bodies[f"/{node}/v1/versions"] = msgspec.json.encode(rows)
    assert [r["round"] for r in run_json("export", *nodes.url_options, "-o", tmp_path)] == [7, 7]
    assert rows[6] in run_json("export", *nodes.url_options)


@pytest.mark.parametrize("options", [(), ("--all",), ("--cluster", "c0")])
def test_a_gateway_exports_a_former_cluster_up_to_its_final_round(nodes, tmp_path, options):
    update_body(nodes, "/0/v1/fleet", has_former_clusters=True, final_rounds={"c0": 2})
    command = "export", "--url", nodes.urls[0], "--output", tmp_path
    set_versions(nodes, c0=[1, 2], c1=range(1, 8), c2=range(1, 8))
    assert ("c0", 2) in [(row["cluster_id"], row["round"]) for row in run_json(*command, *options)]
    set_versions(nodes, c0=[1], c1=range(1, 8), c2=range(1, 8))
    with pytest.raises(api.MeshflError, match="round 2, the last of c0"):
        run_command(*command, *(options or ["--all"]))


def test_a_gateway_cannot_vouch_for_former_clusters(nodes):
    fleet = msgspec.json.decode(nodes.bodies["/0/v1/fleet"])
    health = FleetHealth(8, 0, {"training": 6}, 0, 0, 0, 0, [], [])
    update_body(
        nodes,
        "/0/v1/fleet",
        clusters=fleet["clusters"][1:],
        health=health,
        has_former_clusters=True,
    )
    for former_rounds in ([], [1, 2]):
        set_versions(nodes, c1=former_rounds, c2=range(1, 8))
        with pytest.raises(api.MeshflError, match="may have newer versions"):
            run_command("export", "--url", nodes.urls[0])
        assert len(run_json("export", "--url", nodes.urls[0], "--cluster", "c2")) == 7


@pytest.mark.parametrize(
    "fields", [{"name": "node-0"}, {"fleet_id": "other", "epoch": 1}, {"nonvoter_count": 2}]
)
def test_other_devices_do_not_stand_in_for_missing_voters(nodes, tmp_path, fields):
    update_body(nodes, "/2/v1/summary", **fields)
    with pytest.raises(api.MeshflError, match="2 of 6 devices are missing"):
        run_command("forecast", "--all", *nodes.url_options, "--output", tmp_path / "all.csv")
    assert len(read_rows(tmp_path / "all.csv")) == (6 if "nonvoter_count" in fields else 4)


def test_revoked_voters_are_not_missing(create_fleet, tmp_path):
    fleet = create_fleet(9, 3)
    fleet.start_all()
    device_id = fleet.get_device_id(0)
    fleet.kill_nodes(1, 2)
    run_command("device", "revoke", device_id, "--state", fleet.state)
    with pytest.raises(api.MeshflError, match="6 of 8 devices are missing"):
        run_command("forecast", "--all", "--state", fleet.state, "--output", tmp_path / "all.csv")


def test_status_does_not_count_a_node_at_the_url_of_another(nodes):
    client = api.FleetClient([api.NodeClient(nodes.urls[1], name=f"node-{i}") for i in range(3)])
    status = client.get_status()
    assert [node.error is None for node in status.nodes] == [False, True, False]
    assert status.state_counts == {"training": 2}


def test_forecasts_are_written_as_text_and_without_pyarrow(nodes, tmp_path, monkeypatch):
    for name in ("meshfl.client.forecast_table", "meshfl.client.forecast_files"):
        monkeypatch.delitem(sys.modules, name, raising=False)
    monkeypatch.setitem(sys.modules, "pyarrow", None)
    set_forecasts(nodes, 0, FORMULAS)
    command = "forecast", "--all", *nodes.url_options, "--output"
    run_command(*command, tmp_path / "all.csv")
    rows = read_rows(tmp_path / "all.csv")
    assert {row["device_id"] for row in rows} == {*"bcef", *(f"\t{name}" for name in FORMULAS)}
    assert {float(row["load_kw"]) for row in rows} == {-1}
    with pytest.raises(api.InputError, match=r"\.csv"):
        run_command(*command, tmp_path / "all.parquet")


@pytest.mark.parametrize("suffix", [".csv", ".parquet"])
def test_a_table_of_forecasts_says_why_weather_was_ignored(nodes, tmp_path, suffix):
    reason, path = "the zone has under 7 days of past weather", tmp_path / f"all{suffix}"
    rows = msgspec.json.decode(nodes.bodies["/0/v1/forecasts"])
    rows[0]["weather_ignored_reason"] = reason
    nodes.bodies["/0/v1/forecasts"] = msgspec.json.encode(rows)
    run_command("forecast", "--all", *nodes.url_options, "--output", path)
    table = read_rows(path) if suffix == ".csv" else pq.read_table(path).to_pylist()
    reasons = {(row["device_id"], row["weather_ignored_reason"] or None) for row in table}
    assert {pair for pair in reasons if pair[1]} == {(rows[0]["device_id"], reason)}


def test_fleet_files_hold_no_formula_and_keep_their_identifiers(tmp_path):
    links = np.array([[0, 1], [1, 2], [2, 3]])
    write_topology(tmp_path, FORMULAS, None, links)
    rows = read_rows(tmp_path / "devices.csv") + read_rows(tmp_path / "links.csv")
    assert {cell[0] for row in rows for cell in row.values()} == {"\t"}
    assert read_devices(tmp_path / "devices.csv")[0] == FORMULAS
    assert read_links(tmp_path / "links.csv", FORMULAS).links.tolist() == links.tolist()


def test_an_unreachable_device_raises_a_node_error():
    with MockNodes(["a", "b"], 2) as nodes:
        client = api.connect_fleet(urls=nodes.urls)
    with pytest.raises(api.NodeError, match="2 of 2 nodes are unreachable") as caught:
        client.get_forecast("a")
    assert caught.value.status is None


def test_a_path_that_cannot_be_written_raises_an_input_error(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(api.InputError, match="file"):
        api.generate_fleet(tmp_path / "file/fleet", 30)


def test_a_client_of_urls_posts_numpy_values_with_the_write_token(create_fleet):
    class Timestamp(datetime):
        pass

    fleet = create_fleet(3, 1)
    fleet.enable_remote_api()
    fleet.start_all()
    (node,) = api.connect_fleet(fleet.state, urls=[fleet.get_entry(0).api_url + "/"]).nodes
    reading = api.DeviceReading(fleet.get_device_id(0), Timestamp.now(UTC), np.float32(4))
    assert node.post_node_readings([reading]).reading_count == 1
    with pytest.raises(api.InputError, match="type complex"):
        node.post_readings(reading.device_id, [api.Reading(NOW, 1j)])


def test_a_replaced_ca_certificate_is_loaded_again(create_fleet, tmp_path):
    for fleet in (create_fleet(3, 1), create_fleet(3, 1)):
        certificate = (fleet.state / "ca.crt").read_text()
        (tmp_path / "ca.crt").write_text(certificate)
        loaded = load_tls_context(tmp_path / "ca.crt").get_ca_certs(binary_form=True)
        assert loaded == [ssl.PEM_cert_to_DER_cert(certificate)]


def test_a_new_horizon_leaves_former_clusters(create_fleet):
    fleet = create_fleet(3, 1)
    fleet.start_all()
    assert not fleet.get_client(0).get_fleet().has_former_clusters
    assert api.set_settings(fleet.state, {"horizon": 8}, wait_seconds=120).has_former_clusters
