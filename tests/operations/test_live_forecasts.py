"""Live accuracy on real nodes, and the dashboard's charts of forecasts in Chromium."""

import json
from datetime import timedelta

import numpy as np

from meshfl.client.schema import Reading
from meshfl.node.config import RATINGS_FILE
from tests.operations.dashboard_page import get_text, open_dashboard, search_device, wait_for_text
from tests.support.running_fleet import get_metric
from tests.support.waiting import wait_until

# By class, the vertical coordinates of the first line with it. They grow downward.
HEIGHTS_SCRIPT = """
const lines = [...document.querySelectorAll(`#${arguments[0]} polyline`)].toReversed();
const listHeights = (line) => [...line.points].map((point) => point.y);
return Object.fromEntries(lines.map((line) => [line.classList[0], listHeights(line)]));
"""


def get_accuracy(client, device_count):
    health = client.get_fleet().health
    return (
        next((r for r in health.accuracy if r.device_count == device_count), None)
        if health
        else None
    )


def post_noisy_day(client, random):
    for forecast in client.list_forecasts():
        loads = forecast.load_kw[0] * random.uniform(0, 3, 96)
        times = (forecast.timestamps[0] + timedelta(minutes=15 * step) for step in range(96))
        client.post_readings(forecast.device_id, map(Reading, times, loads.tolist()))


def test_a_degradation_reaches_the_api_the_metrics_and_the_chart(browser, create_fleet):
    fleet, random = create_fleet(6, 3), np.random.default_rng(0)
    fleet.start_all()
    clients = [fleet.get_client(node) for node in range(3)]
    before = wait_until(lambda: get_accuracy(clients[0], 6))
    # The mean coverage of 6 devices has a standard deviation of about 0.1.
    assert 0 < before.served_error < 0.2 and 0.5 < before.coverage <= 1
    for client in clients:
        post_noisy_day(client, random)

    def find_degraded_accuracy():
        row = get_accuracy(clients[0], 6)
        return row if row and row.served_error > 4 * before.served_error else None

    after = wait_until(find_degraded_accuracy)
    assert after.persistence_error > 2 * before.persistence_error
    assert after.coverage < before.coverage
    metric = get_metric(clients[0], "meshfl_cluster_served_error", cluster_id=before.cluster_id)
    assert metric > 3 * before.served_error

    fleet.stop_node(0)
    fleet.start_node(0)
    fleet.wait_for_new_version(0)
    # The page opens only now, so the earlier values come from the node's stored record.
    with open_dashboard(browser, "--url", clients[0].url):

        def has_rising_chart():
            heights = browser.execute_script(HEIGHTS_SCRIPT, "accuracy")
            errors = heights and heights["axes"][1] - np.array(heights["series-0"])
            return heights and errors[-1] > 3 * errors[0] and "series-1" in heights

        wait_until(has_rising_chart)
        assert before.cluster_id in get_text(browser, "accuracy")
    fleet.check_histories()


def test_a_selected_device_shows_its_forecast_peak_and_rating(browser, create_fleet):
    fleet = create_fleet(6, 3, "uniform", "stream", ("--horizon", 96))
    fleet.start_all()
    rated, unrated = fleet.get_client(1).list_forecasts()
    rating_kw = round(0.5 * rated.peak_kw, 1)
    (fleet.get_directory(1) / RATINGS_FILE).write_text(json.dumps({rated.device_id: rating_kw}))
    browser.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Asia/Kathmandu"})
    with open_dashboard(browser, "--state", fleet.state):
        search_device(browser, rated.device_id)
        wait_for_text(browser, "forecast", "overload probability 100%")
        assert get_text(browser, "forecast").count("GMT+5:45") == 2
        assert f"rating {rating_kw:g} kW" in get_text(browser, "forecast")
        assert "stale: " in get_text(browser, "forecast")
        heights = browser.execute_script(HEIGHTS_SCRIPT, "forecast")
        assert (len(heights["load"]), len(heights["interval"])) == (2 * 96, 4 * 96)
        assert heights["peak-upper"][0] <= min(heights["interval"]) < min(heights["load"])
        assert heights["peak-upper"][0] < heights["peak"][0] < heights["rating"][0]

        search_device(browser, unrated.device_id)
        wait_for_text(browser, "forecast", "no rating")
        fleet.kill_nodes(1)
        wait_for_text(browser, "forecast", "No forecast: ")
        search_device(browser, "absent")
        wait_until(lambda: not get_text(browser, "forecast"))
