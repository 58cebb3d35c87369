"""Requests through one gateway for other regions, on real nodes."""

import pytest

from meshfl.admin.discovery import connect_fleet
from meshfl.client.node import FORWARDED_PATHS, MAX_QUERY_COUNT, NodeClient, NodeError
from meshfl.client.openapi import OPERATIONS, build_content
from meshfl.client.routes import RouteFinder, wait_for_lookup
from meshfl.errors import MeshflError
from meshfl.inspection.wire.messages import MAX_FORWARDED_BYTES
from meshfl.node.addresses import allocate_ports
from meshfl.node.options import ExitCode
from tests.support.commands import run_command, run_json
from tests.support.waiting import wait_until


def test_no_forwarded_route_has_a_value_in_kilowatts():
    forwarded = [o for o in OPERATIONS if o.path.startswith(FORWARDED_PATHS)]
    components = {}
    for operation in forwarded:
        for body in filter(None, (operation.request, operation.response)):
            build_content(body, components)
    names = {name for schema in components.values() for name in schema.get("properties", ())}
    assert "roster_size" in names and not [name for name in names if name.endswith("_kw")]


def test_only_the_routes_without_readings_cross_a_border(create_towns):
    fleet = create_towns([4, 4], 2, [((0, 0), (1, 0))])
    fleet.enable_remote_api()
    fleet.start_all()
    gateway, device_id = fleet.get_client(0), fleet.get_device_id(1)
    finder = RouteFinder(gateway, "a")
    remote, _ = wait_until(lambda: finder.send_request("b", NodeClient.get_fleet))
    assert remote.get_fleet().region == remote.get_summary().region == "b"
    assert remote.enter_region("a").get_fleet().region == "a"
    assert wait_for_lookup(remote, lambda: remote.poll_device(device_id, 0)).status == "found"
    saved = remote.list_fleet_versions(1)[0]
    assert remote.get_fleet_model(saved) == fleet.get_client(1).get_fleet_model(saved)

    without_token = NodeClient(gateway.url, None, fleet.state / "ca.crt").enter_region("b")
    for request, status in (
        (without_token.get_fleet, 401),
        (remote.list_devices, 400),
        (remote.list_forecasts, 400),
        (lambda: remote.get_forecast(device_id), 400),
        (lambda: remote.send_request("GET", "/v1/fleet/../forecasts"), 404),
        (lambda: remote.send_request("POST", "/v1/changes", b"{"), 400),
        (lambda: remote.send_request("POST", "/v1/changes", bytes(MAX_FORWARDED_BYTES + 1)), 400),
        (gateway.enter_region("unknown, ünnamed").get_fleet, 400),
        (gateway.enter_region("a").get_fleet, 504),
    ):
        with pytest.raises(NodeError) as error:
            request()
        assert error.value.status == status
    fleet.check_histories()


def test_requests_for_unknown_regions_take_no_query_slot(create_towns):
    fleet = create_towns([3, 3], 2, [((0, 0), (1, 0))])
    fleet.start_all()
    gateway = fleet.get_client(0)
    wait_until(gateway.enter_region("b").get_fleet)
    for number in range(MAX_QUERY_COUNT + 1):
        for query in (f"via=x{number}", f"via=b&via=x{number}", "via="):
            # A client without a route returns at the first 202, and leaves its query running.
            with pytest.raises(NodeError, match=r"no such region \(HTTP 400"):
                gateway.send_request("GET", f"/v1/fleet?{query}")


def test_a_client_of_one_gateway_covers_the_selected_regions(create_towns):
    fleet = create_towns([3, 4], 2, [((0, 0), (1, 0))])
    fleet.start_all()
    urls = [fleet.get_entry(0).api_url]
    wait_until(lambda: connect_fleet(fleet.state, urls=urls).get_fleet().roster_size == 7)
    client = connect_fleet(fleet.state, urls=urls, region="b")
    assert client.get_fleet().roster_size == 4
    expected_ids = {cluster.cluster_id for cluster in fleet.get_client(1).get_fleet().clusters}
    assert {saved.cluster_id for saved in wait_until(client.list_versions)} == expected_ids


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_one_gateway_operates_a_ring_of_regions_while_one_is_killed(create_towns, transport):
    bridges = [((town, 0), ((town + 1) % 4, 1)) for town in range(4)]
    fleet = create_towns([4] * 4, 4, bridges, transport, names=["a", "b", "c & ü", "d"])
    fleet.start_all()
    url, far_town = ("--url", fleet.get_entry(0).api_url), fleet.towns[2]

    def list_health_counts():
        regions = run_json("status", *url)["regions"]
        return [
            region["health"] and region["health"]["state_counts"]["training"] for region in regions
        ]

    wait_until(lambda: list_health_counts() == [4, 4, 4, 4])
    assert "all regions" in fleet.run_command("fleet", "set", "gossip_steps=2", *url)
    assert fleet.get_client(2).get_fleet().changed_settings == {"gossip_steps": 2}
    assert len(run_json("export", "-o", fleet.directory / "m", *url, "--state", fleet.state)) == 4
    with pytest.raises(MeshflError, match="regions 'b', 'c & ü', 'd'"):
        fleet.run_command("forecast", "--all", "-o", fleet.directory / "all.csv", *url)
    shown = run_json("device", "show", far_town[3], *url, "--state", fleet.state)
    assert (shown["device_id"], shown["state"]) == (far_town[3], "training")

    # The first route to the far region leads through this one.
    fleet.kill_nodes(1)
    fleet.run_command("device", "revoke", far_town[3], *url)
    wait_until(lambda: fleet.get_client(2).get_fleet().roster_size == 3)
    assert [fleet.get_client(node).get_changes().change_count for node in (0, 2, 3)] == [1, 2, 1]
    with pytest.raises(MeshflError, match="region 'b'"):
        fleet.run_command("device", "list", "--absent", *url)
    fleet.start_node(1)
    wait_until(lambda: list_health_counts() == [4, 4, 3, 4])
    fleet.check_histories()


@pytest.mark.parametrize("is_deferred", [False, True])
def test_a_far_region_learns_of_a_change_that_cuts_its_route(create_towns, is_deferred):
    fleet = create_towns([3] * 3, 3, [((0, 0), (1, 0)), ((1, 1), (2, 0))])
    command = "device", "replace", fleet.towns[2][0], "--whole-node"
    fleet.start_all()
    url = "--url", fleet.get_entry(0).api_url
    wait_until(fleet.get_client(0).enter_region("b").enter_region("c").get_fleet)
    if is_deferred:
        closed_url = f"http://127.0.0.1:{allocate_ports(1)[0]}"
        assert run_command(*command, "--state", fleet.state, "--url", closed_url).exit_code == 2
        command = "device", "publish"
    result = run_command(*command, "--state", fleet.state, *url)
    assert fleet.wait_for_exit(2) == ExitCode.REVOKED
    # The only node of "c" has stopped, so nothing shows that the change spreads there.
    assert result.exit_code == 2 and "error: region 'c'" in result.output
    assert "region 'b': Published" in result.output


def test_a_change_takes_another_route_if_its_own_fails(create_towns):
    bridges = [((town, 0), ((town + 1) % 3, 1)) for town in range(3)]
    fleet = create_towns([3] * 3, 3, bridges)
    fleet.start_all()
    url = fleet.get_entry(0).api_url
    for route in ("b", "c"):
        wait_until(fleet.get_client(0).enter_region(route).get_fleet)
    ends = fleet.towns[0][0], fleet.towns[1][1]
    output = fleet.run_command("link", "remove", *ends, "--url", url)
    assert "region 'b': Published" in output
    assert [fleet.get_client(node).get_changes().change_count for node in range(3)] == [1, 1, 0]


def test_a_slow_route_is_reported_and_ends_at_the_route_timeout(create_towns, monkeypatch, caplog):
    fleet = create_towns([3, 3], 2, [((0, 0), (1, 0))])
    fleet.start_all()
    wait_until(fleet.get_client(0).enter_region("b").get_fleet)
    attempt_request = NodeClient._attempt_request

    def keep_route_pending(client, *arguments):
        content = attempt_request(client, *arguments)
        return None if client.route else content

    monkeypatch.setattr(NodeClient, "_attempt_request", keep_route_pending)
    monkeypatch.setattr("meshfl.client.fleet.SLOW_ROUTE_SECONDS", 0.1)
    status = run_json("status", "--url", fleet.get_entry(0).api_url, "--route-timeout", 1)
    assert [region["roster_size"] for region in status["regions"]] == [3, None]
    assert "still searching for a route to region 'b'" in caplog.text
