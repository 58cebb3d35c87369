"""The dashboard of several regions, in Chromium."""

from contextlib import closing
from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from meshfl.client import schema
from meshfl.dashboard.accuracy import AccuracyTracker
from tests.operations.dashboard_page import get_text, open_dashboard, search_device, wait_for_text
from tests.operations.mock_nodes import MockNodes, build_summary
from tests.regions.support import TownFleet
from tests.support.waiting import wait_until


def test_page_shows_every_region_and_names_an_unreachable_one(browser, tmp_path):
    with closing(TownFleet(tmp_path, [5, 4], 2)) as fleet:
        fleet.start_all()
        with open_dashboard(browser, "--state", fleet.state):
            wait_for_text(browser, "health", "9 training")
            assert "2 of 2" in get_text(browser, "overview")
            assert all(name in get_text(browser, "clusters") for name in ("a-c1", "b-c1"))
            wait_until(lambda: len(browser.find_elements("css selector", "#clusters svg")) == 4)
            search_device(browser, fleet.towns[1][0])
            wait_for_text(browser, "selection", "b-c1")
            fleet.kill_nodes(1)
            wait_for_text(browser, "alert", "region 'b' is unreachable")
            assert "unreachable" in get_text(browser, "regions")
            assert "Unknown" in get_text(browser, "health")
            assert "unreachable (4)" in get_text(browser, "legend")


def test_page_fetches_no_history_across_a_border(browser, tmp_path):
    with closing(TownFleet(tmp_path, [4, 3], 2, [((0, 0), (1, 0))])) as fleet:
        fleet.start_all()
        with open_dashboard(browser, "--state", fleet.state, "--url", fleet.get_entry(0).api_url):
            wait_for_text(browser, "health", "7 training")
            search_device(browser, fleet.towns[1][1])
            wait_for_text(browser, "selection", "cluster b-c1")
            near, far = get_text(browser, "clusters").split("b-c1")
            assert ("24:00" in near, "24:00" in far, "?" in far) == (True, False, True)


def wait_for_words(browser, element_id, text):
    """Ignore the kind of white space between cells and lines."""
    wait_until(lambda: text in " ".join(get_text(browser, element_id).split()))


def test_a_region_without_a_quorum_is_paused_and_its_nodes_name_it(browser, tmp_path):
    with closing(TownFleet(tmp_path, [6, 6], 6)) as fleet:
        fleet.start_all()
        survivor, *others = fleet.list_nodes("b")
        with open_dashboard(browser, "--state", fleet.state):
            fleet.kill_nodes(*others)
            wait_for_words(browser, "regions", "paused: no quorum: 2 voters present, 4 required")
            wait_for_words(browser, "nodes", f"node-{others[0]} b ")
            wait_for_words(browser, "accuracy", "b-c1 Unknown")
            search_device(browser, fleet.towns[0][0])
            wait_for_text(browser, "selection", "up to date")
            search_device(browser, fleet.get_device_id(survivor))
            wait_for_text(browser, "selection", "the queried nodes may have missed rounds")
        wait_until(lambda: "paused: no quorum: 2 voters" in fleet.run_command("status"))


def test_a_tls_gateway_follows_a_region_whose_border_has_three_nodes(browser, tmp_path):
    bridges = [((0, member), (1, member)) for member in range(6)]
    with closing(TownFleet(tmp_path, [6, 6], 6, bridges)) as fleet:
        fleet.enable_remote_api()
        fleet.start_all()
        gateway = fleet.list_nodes("a")[0]
        options = "--state", fleet.state, "--url", fleet.get_entry(gateway).api_url
        with open_dashboard(browser, *options, "--fleet", tmp_path / "fleet"):
            wait_for_words(browser, "overview", "Devices reporting 12 Training 12 Paused 0")
            assert "unknown (10)" in get_text(browser, "legend")
            assert get_text(browser, "nodes").count("node-") == 1
            for device_id in fleet.towns[1][::2]:

                def shows_training(device_id=device_id):
                    """A lookup's result is not refreshed, and a busy machine can delay a round."""
                    search_device(browser, device_id)
                    wait_until(lambda: get_text(browser, "selection").startswith(device_id))
                    text = get_text(browser, "selection")
                    return text.startswith(f"{device_id}: training, cluster b-c1")

                wait_until(shows_training)
                assert "only the device's own node has it" in get_text(browser, "forecast")

            fleet.kill_nodes(*fleet.list_nodes("b"))
            wait_for_words(browser, "overview", "Regions reached 1 of 2")
            wait_for_words(browser, "overview", "Training at least 6")
            wait_for_words(browser, "accuracy", "region b Unknown")
            wait_until(lambda: "%" in get_text(browser, "accuracy"))
            regions_text = get_text(browser, "regions")
            wait_until(lambda: get_text(browser, "regions") != regions_text)
            fleet.kill_nodes(gateway)
            wait_for_text(browser, "alert", "No node responds")


def serve_two_regions(nodes):
    """Make node 0 a gateway with 2 devices, in a fleet with rounds of an hour.

    Each region has two clusters of 38, of which the first is frozen and has scores.
    """
    for region, query in (("a", ""), ("b", "?via=b")):
        names = {"fleet_id": region, "region": region, "region_names": ["a", "b"]}
        summary = replace(build_summary(0, ["x", "y"], False), round_interval_seconds=3600, **names)
        groups = [replace(g, cluster_id=f"{region}-{g.cluster_id}") for g in summary.groups]
        clusters = [
            schema.ClusterInfo(f"{region}-{name}", 38, 8, 7, "", "", "", 0, 0, group_id=f"a-{name}")
            for name in ("c1", "c2")
        ]
        accuracy = [schema.ClusterAccuracy(f"{region}-c1", 30, 0.125, 0.25, 0, 0.8)]
        counts = {"training": 38, "paused": 38}
        health = schema.FleetHealth(7, 1, counts, 0, 0, 0, 0, [], [], accuracy=accuracy)
        fleet = replace(schema.FleetInfo("", 8, "", 76, clusters, []), health=health, **names)
        for path, body in (
            (f"fleet{query}", fleet),
            (f"summary{query or '?devices=true'}", replace(summary, groups=groups)),
            (f"fleet/adjacent-regions{query}", schema.BorderLookup("found", regions=["a", "b"])),
        ):
            nodes.bodies[f"/0/v1/{path}"] = msgspec.json.encode(body)


def test_a_gateway_with_long_rounds_shows_whole_regions_and_its_own_death(browser):
    with MockNodes(["x", "y"], 1) as nodes:
        serve_two_regions(nodes)
        with open_dashboard(browser, *nodes.url_options):
            wait_for_words(browser, "overview", "Training 76 Paused 76")
            wait_for_words(browser, "legend", "group a-c1 (1)")
            wait_for_words(browser, "clusters", "b-c1 group a-c1")
            for region in "ab":
                wait_for_words(browser, "accuracy", f"{region}-c2 Under 3 of its devices")
            assert get_text(browser, "accuracy").count("12.5%\t25.0%") == 2
            nodes.bodies.clear()
            wait_for_text(browser, "alert", "No node responds")


def test_the_accuracy_of_a_far_region_accumulates_for_a_week():
    tracker = AccuracyTracker()
    for served_error, age_days in ((0.1, 8), (0.2, 1), (0.2, 1), (0.3, 0)):
        row = SimpleNamespace(cluster_id="b-c1", served_error=served_error, persistence_error=0.5)
        health = SimpleNamespace(accuracy=[row], age_seconds=age_days * 86_400)
        tracker.update_errors(SimpleNamespace(health=health), {})
    assert [point[1:] for point in tracker.errors["b-c1"]] == [(0.2, 0.5), (0.3, 0.5)]
