"""The dashboard of several regions, in Chromium."""

from contextlib import closing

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
