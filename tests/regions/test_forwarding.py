"""Requests through one gateway for other regions, on real nodes."""

import pytest

from meshfl.client.node import FORWARDED_PATHS, NodeClient, NodeError
from meshfl.client.openapi import OPERATIONS, build_content
from meshfl.client.routes import find_routes, wait_for_lookup
from meshfl.inspection.wire.messages import MAX_FORWARDED_BYTES
from meshfl.node.config import read_node_list
from tests.support.waiting import wait_until


def list_region_nodes(fleet):
    nodes = {}
    for node, entry in enumerate(read_node_list(fleet.state)):
        nodes.setdefault(entry.region, []).append(node)
    return nodes


def start_regions(fleet):
    nodes = list_region_nodes(fleet)
    for region_nodes in nodes.values():
        for node in region_nodes:
            fleet.start_node(node)
    for region_nodes in nodes.values():
        fleet.wait_for_new_version(*region_nodes)
    return nodes


def test_no_forwarded_route_has_a_value_in_kilowatts():
    forwarded = [o for o in OPERATIONS if o.path.startswith(FORWARDED_PATHS)]
    components = {}
    for operation in forwarded:
        for body in filter(None, (operation.request, operation.response)):
            build_content(body, components)
    names = {name for schema in components.values() for name in schema.get("properties", ())}
    assert "roster_size" in names and not [name for name in names if name.endswith("_kw")]


def test_only_the_routes_without_readings_cross_a_border(create_fleet):
    fleet = create_fleet(24, 6, "uniform", "stream", ["--region-size", 12])
    fleet.enable_remote_api()
    nodes = start_regions(fleet)
    gateway, device_id = fleet.get_client(0), fleet.get_device_id(nodes["r2"][0])
    [remote] = wait_until(lambda: find_routes(gateway, "r1", ["r2"])).values()
    assert remote.get_fleet().region == remote.get_summary().region == "r2"
    assert remote.enter_region("r1").get_fleet().region == "r1"
    assert wait_for_lookup(remote, lambda: remote.poll_device(device_id, 0)).status == "found"
    saved = remote.list_fleet_versions(1)[0]
    assert remote.get_fleet_model(saved) == fleet.get_client(nodes["r2"][0]).get_fleet_model(saved)

    without_token = NodeClient(gateway.url, None, fleet.state / "ca.crt").enter_region("r2")
    for request, status in (
        (without_token.get_fleet, 401),
        (remote.list_devices, 400),
        (remote.list_forecasts, 400),
        (lambda: remote.get_forecast(device_id), 400),
        (lambda: remote.send_request("GET", "/v1/fleet/../forecasts"), 404),
        (lambda: remote.send_request("POST", "/v1/changes", b"{"), 400),
        (lambda: remote.send_request("POST", "/v1/changes", bytes(MAX_FORWARDED_BYTES + 1)), 400),
        (gateway.enter_region("unknown, ünnamed").get_fleet, 504),
    ):
        with pytest.raises(NodeError) as error:
            request()
        assert error.value.status == status
    fleet.check_histories()
