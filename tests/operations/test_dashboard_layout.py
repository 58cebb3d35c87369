"""The cluster table in Chromium: its colors, and its width in a narrow window."""

import msgspec
import pytest
from msgspec.structs import replace

from meshfl.client import schema
from tests.operations.dashboard_page import open_dashboard
from tests.operations.mock_nodes import MockNodes
from tests.support.waiting import wait_until

COLORS_SCRIPT = """
const labels = [...document.querySelectorAll("#clusters td:first-child .label")];
const entries = labels.map((label) => [label.textContent, label.firstChild.style.background]);
return Object.fromEntries(entries);
"""
OVERFLOW_SCRIPT = """
const elements = [document.documentElement, document.getElementById("clusters")];
return elements.map((element) => element.scrollWidth - element.clientWidth);
"""
ROUND, VERSION = 35_040, 3 << 40


def set_clusters(nodes, cluster_ids):
    """Give each cluster a chain with the long numbers of a recovered fleet that is a year old."""
    fleet = msgspec.json.decode(nodes.bodies["/0/v1/fleet"], type=schema.FleetInfo)
    head = replace(fleet.clusters[0], member_count=100_000, version=VERSION, round=ROUND)
    clusters = [replace(head, cluster_id=name) for name in cluster_ids]
    versions = [
        schema.SavedVersion(name, VERSION - age, ROUND - age, "aa", "bb", "cc", ["a"], 0.1 + age)
        for name in cluster_ids
        for age in range(6)
    ]
    nodes.bodies["/0/v1/versions"] = msgspec.json.encode(versions)
    nodes.bodies["/0/v1/fleet"] = msgspec.json.encode(replace(fleet, clusters=clusters))


def test_a_cluster_keeps_its_color(browser):
    def show_clusters(*cluster_ids):
        set_clusters(nodes, cluster_ids)
        wait_until(lambda: browser.execute_script(COLORS_SCRIPT).keys() == set(cluster_ids))
        return browser.execute_script(COLORS_SCRIPT)

    with MockNodes(["a", "b"], 1) as nodes, open_dashboard(browser, *nodes.url_options):
        # The palette has 24 colors.
        colors = show_clusters("c1", "c2", "c3", "c25")
        assert len(set(colors.values())) == 4
        assert show_clusters("c25", "c3").items() <= colors.items()
        browser.refresh()
        assert show_clusters("c3") == {"c3": colors["c3"]}


@pytest.mark.parametrize("prefix", ["c", "g1a2b3c4d-m1234-"])
def test_the_cluster_table_fits_a_narrow_window(browser, prefix):
    original_size = browser.get_window_size()
    with MockNodes(["a", "b"], 1) as nodes:
        set_clusters(nodes, [f"{prefix}{number}" for number in range(1, 13)])
        with open_dashboard(browser, *nodes.url_options):
            # The mock serves no model, so the first chart is copied into the cell of a typical day.
            script = """
            const chart = document.querySelector("#clusters svg").cloneNode(true);
            document.querySelector("#clusters td:nth-child(3)").replaceChildren(chart);
            """
            try:
                for width in (800, 1090, 1100, 1200, 1280, 1400):
                    browser.set_window_size(width, 900)
                    assert browser.execute_script(script + OVERFLOW_SCRIPT) == [0, 0], width
            finally:
                browser.set_window_size(**original_size)
