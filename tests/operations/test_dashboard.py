"""The dashboard in Chromium."""

import re
import signal
import socket
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

from msgspec.structs import replace
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.support.select import Select

from meshfl.dashboard.devices import DeviceTable
from meshfl.faults.actions import NodeConditions
from meshfl.launcher.fault_commands import ApplyConditions
from tests.operations.dashboard_page import count_pixels, get_text, open_dashboard, search_device
from tests.operations.mock_nodes import PAUSE_REASON, MockNodes, build_summary
from tests.support.waiting import wait_until

FIRST_CLUSTER_COLOR, PROBLEM_COLOR, UNREACHABLE_COLOR = 0x4269D0, 0xD7191C, 0xD0D5DB


def test_page_follows_tls_nodes_through_a_full_disk_into_a_stop(browser, create_fleet):
    fleet = create_fleet(30, 3)
    fleet.enable_remote_api()
    fleet.start_all()
    with open_dashboard(browser, "--state", fleet.state) as process:
        wait_until(lambda: count_pixels(browser, FIRST_CLUSTER_COLOR))
        wait_until(lambda: browser.find_elements("css selector", "#clusters .version.saved"))
        wait_until(lambda: len(browser.find_elements("css selector", "#clusters svg")) == 2)
        assert "3 of 3" in get_text(browser, "overview")
        script = "return performance.getEntriesByType('resource').map((entry) => entry.name)"
        assert all(url.startswith(browser.current_url) for url in browser.execute_script(script))

        fleet.send_command(1, ApplyConditions(NodeConditions(is_disk_full=True)))
        wait_until(lambda: "node-1: the disk is full" in get_text(browser, "alert"))
        script = "document.body.style.height = '9000px'; scrollTo(0, 5000);"
        script += "return document.getElementById('alert').getBoundingClientRect().top"
        assert browser.execute_script(script) == 0
        search_device(browser, fleet.get_device_id(1))
        pattern = r"serves version \d+ \(round \d+, \d+ rounds behind\)"
        wait_until(lambda: re.search(pattern, get_text(browser, "selection")))
        browser.execute_script("scrollTo(0, 0)")
        browser.find_element("id", "reset-view").click()

        fleet.kill_nodes(1, 2)
        wait_until(lambda: "node-1, node-2: unavailable" in get_text(browser, "alert"))
        wait_until(lambda: "16 required" in get_text(browser, "waiting"))
        wait_until(lambda: count_pixels(browser, PROBLEM_COLOR))
        assert count_pixels(browser, UNREACHABLE_COLOR)
        assert "unreachable (20)" in get_text(browser, "legend")
        fleet.kill_nodes(0)
        wait_until(lambda: "No node responds" in get_text(browser, "alert"))
        assert "c1" in get_text(browser, "clusters")
        assert "stale" in get_text(browser, "cluster-age")
        process.terminate()
        wait_until(lambda: "outdated" in get_text(browser, "alert"))


def test_frozen_server_and_stalled_node_are_shown(browser):
    with MockNodes(["a", "b"], 1) as nodes, socket.create_server(("127.0.0.1", 0)) as listener:
        stalled_url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        with open_dashboard(browser, *nodes.url_options, "--url", stalled_url) as process:
            wait_until(lambda: "no response within 5 s" in get_text(browser, "alert"))
            process.send_signal(signal.SIGSTOP)
            try:
                wait_until(lambda: "outdated" in get_text(browser, "alert"))
            finally:
                process.send_signal(signal.SIGCONT)
            wait_until(lambda: "outdated" not in get_text(browser, "alert"))


def test_busiest_devices_are_those_of_recent_traffic():
    table, summary = DeviceTable([], None), build_summary(0, ["former", "present"], False)
    for seconds in range(0, 24, 2):
        summary.devices.sent_bytes[:] = 10**9, 1000 * seconds
        table.update_rows([replace(summary, uptime_seconds=3600.0 + seconds)], None, seconds)
    [busiest] = table.list_busiest(2)
    assert (busiest.device_id, busiest.sent_bytes) == ("present", 12_000)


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
        for text, device_id, expected in (
            (" 0000007 ", "0000007", "paused"),
            (bridge_id.upper(), bridge_id, "training"),
        ):
            search_device(browser, text)
            prefix = f"{device_id}: {expected}"
            wait_until(lambda prefix=prefix: get_text(browser, "selection").startswith(prefix))
        assert not browser.find_elements("tag name", "b")
        # A search zooms in, which enlarges the device.
        wait_until(lambda: count_pixels(browser, PROBLEM_COLOR) == 100)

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
