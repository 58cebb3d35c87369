"""The dashboard in Chromium."""

from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.support.select import Select

from tests.operations.dashboard_page import count_pixels, get_text, open_dashboard
from tests.operations.mock_nodes import PAUSE_REASON, MockNodes
from tests.support.browser import start_browser
from tests.support.waiting import wait_until

FIRST_CLUSTER_COLOR, PROBLEM_COLOR, UNREACHABLE_COLOR = 0x4269D0, 0xD7191C, 0xD0D5DB


@pytest.fixture(scope="module")
def browser():
    with start_browser() as driver:
        yield driver


def test_page_follows_a_real_fleet_into_a_pause(browser, create_fleet):
    fleet = create_fleet(30, 3)
    fleet.start_all()
    with open_dashboard(browser, "--state", fleet.state) as process:
        wait_until(lambda: count_pixels(browser, FIRST_CLUSTER_COLOR))
        wait_until(lambda: browser.find_elements("css selector", "#clusters .version.saved"))
        assert "3 of 3" in get_text(browser, "overview")
        script = "return performance.getEntriesByType('resource').map((entry) => entry.name)"
        assert all(url.startswith(browser.current_url) for url in browser.execute_script(script))

        fleet.kill_nodes(1, 2)
        wait_until(lambda: "16 required" in get_text(browser, "waiting"))
        wait_until(lambda: count_pixels(browser, PROBLEM_COLOR))
        assert count_pixels(browser, UNREACHABLE_COLOR)
        assert "unreachable (20)" in get_text(browser, "legend")
        fleet.kill_nodes(0)
        wait_until(lambda: "No node responds" in get_text(browser, "alert"))
        process.terminate()
        wait_until(lambda: "outdated" in get_text(browser, "alert"))


def test_large_fleet_shows_its_bridge_and_keeps_identifiers_as_text(browser):
    bridge_id = '<b>Pole 7</b> & "Main"/../?x=1#ü'
    device_ids = [bridge_id, *(f"{number:07}" for number in range(1, 400_000))]
    with MockNodes(device_ids, 8) as nodes, open_dashboard(browser, *nodes.url_options):
        assert "paused (50,000)" in get_text(browser, "legend")
        assert PAUSE_REASON in get_text(browser, "waiting")
        assert "0.250" in get_text(browser, "clusters")
        assert "6.3e-2" in get_text(browser, "certificates")
        assert bridge_id in get_text(browser, "bridges")

        Select(browser.find_element("id", "color-mode")).select_by_value("load")
        wait_until(lambda: 0 < count_pixels(browser, PROBLEM_COLOR) < 100)
        search = browser.find_element("name", "device")
        for device_id, expected in (("0000007", "paused"), (bridge_id, "training")):
            search.clear()
            search.send_keys(f"{device_id}\n")
            prefix = f"{device_id}: {expected}"
            wait_until(lambda prefix=prefix: get_text(browser, "selection").startswith(prefix))
        assert not browser.find_elements("tag name", "b")

        browser.find_element("id", "reset-view").click()
        canvas = browser.find_element("id", "map")
        ActionChains(browser).click(canvas).perform()
        wait_until(lambda: get_text(browser, "selection")[:7].isdigit())
        ActionChains(browser).scroll_from_origin(ScrollOrigin(canvas, 0, 0), 0, -800).perform()
        # Zooming in moves the bridge, which is in a corner, out of view.
        wait_until(lambda: count_pixels(browser, PROBLEM_COLOR) == 0)


def test_server_is_read_only_and_local(browser):
    with MockNodes(["a", "b"], 1) as nodes, open_dashboard(browser, *nodes.url_options):
        for method, headers, status in (("POST", {}, 405), ("GET", {"Host": "a.invalid"}, 403)):
            with closing(HTTPConnection(urlsplit(browser.current_url).netloc)) as connection:
                connection.request(method, "/api/snapshot", headers=headers)
                assert connection.getresponse().status == status
