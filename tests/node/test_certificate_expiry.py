"""Real nodes whose certificates expire soon, or have expired."""

import pytest

from tests.support.commands import run_command
from tests.support.network import renew_certificate
from tests.support.running_fleet import get_metric, post_next_reading
from tests.support.waiting import wait_until


@pytest.mark.parametrize("transport", ["stream", "dtls"])
def test_expired_node_is_refused_but_forecasts_and_rejoins_after_a_renewal(create_fleet, transport):
    fleet = create_fleet(4, 2, "uniform", transport)
    renew_certificate(fleet, 1, validity_days=-1)
    for node in (0, 1):
        fleet.start_node(node)
    client, device_id = fleet.get_client(1), fleet.get_device_id(1)
    wait_until(lambda: "certificate has expired" in fleet.read_log(0))
    timestamp = post_next_reading(client, device_id)
    forecast = client.get_forecast(device_id)
    assert (forecast.source, forecast.origin, forecast.stale) == ("local", timestamp, True)
    status_text = run_command("status", "--state", fleet.state, "--json").stdout
    for text in (forecast.stale_reason, fleet.read_log(1), status_text):
        assert "certificate expired on" in text
    assert "meshfl recover" not in client.get_device(device_id).reason
    renew_certificate(fleet, 1, validity_days=100)
    wait_until(lambda: client.get_device(device_id).serving)
    assert "certificate" not in (client.get_device(device_id).reason or "")


def test_warnings_start_90_days_before_the_expiry(create_fleet):
    fleet = create_fleet(4, 2)
    for node, validity_days in enumerate([91, 89]):
        renew_certificate(fleet, node, validity_days)
    fleet.start_all()
    for node, has_warning in enumerate([False, True]):
        device = fleet.get_client(node).list_devices()[0]
        assert ("certificate expires on" in (device.reason or "")) == has_warning
        assert fleet.read_log(node).count("certificate expires on") == has_warning
    client, labels = fleet.get_client(0), {"problem": "expiring_certificate"}
    wait_until(lambda: get_metric(client, "meshfl_fleet_problem_devices", **labels) == 2)
    assert "certificates of 2 devices expire" in run_command("status", "--url", client.url).stdout
