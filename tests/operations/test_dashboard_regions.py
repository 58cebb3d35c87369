"""The dashboard of several regions, in Chromium."""

from contextlib import closing
from types import SimpleNamespace

from meshfl.dashboard.accuracy import AccuracyTracker
from tests.operations.dashboard_page import get_text, open_dashboard, search_device, wait_for_text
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


def test_the_accuracy_of_a_far_region_accumulates_for_a_week():
    tracker = AccuracyTracker()
    for served_error, age_days in ((0.1, 8), (0.2, 1), (0.2, 1), (0.3, 0)):
        row = SimpleNamespace(cluster_id="b-c1", served_error=served_error, persistence_error=0.5)
        health = SimpleNamespace(accuracy=[row], age_seconds=age_days * 86_400)
        tracker.update_errors(SimpleNamespace(health=health), {})
    assert [point[1:] for point in tracker.errors["b-c1"]] == [(0.2, 0.5), (0.3, 0.5)]
