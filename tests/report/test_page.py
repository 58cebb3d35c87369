"""The texts and labels of the HTML report."""

import re
from itertools import pairwise

from meshfl.api import simulate_fleet
from meshfl.report.charts import EVENT_LABEL_FRACTION, label_events
from tests.support.browser import start_browser


def test_close_events_share_a_label():
    assert label_events([10, 10, 12, 400, 700], 720) == [(10, "1-3"), (400, "4"), (700, "5")]
    times = [time for time, _ in label_events(range(720), 720)]
    assert min(later - earlier for earlier, later in pairwise(times)) > 720 * EVENT_LABEL_FRACTION


def test_page_names_faults_in_words_and_the_round_of_its_table(uniform_fleet, tmp_path):
    faults_path, html_path = tmp_path / "faults.toml", tmp_path / "report.html"
    faults_path.write_text(
        '[[faults]]\nkind = "full_disk"\ntargets = [0]\nat_round = 2\nduration_rounds = 2\n'
    )
    report = simulate_fleet(uniform_fleet, rounds=6, faults_path=faults_path, html_path=html_path)
    with start_browser() as browser:
        browser.get(html_path.as_uri())
        header = browser.find_element("tag name", "header").text
        events = browser.find_element("tag name", "ol").text
    assert f"at round {report.clusters[0].round} " in header
    assert re.findall("node-0: (?!hosts)(.*)", events) == ["full disk", "normal conditions"]
