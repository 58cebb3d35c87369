"""`meshfl fleet weather` through one gateway."""

import shutil
import signal
import time
from datetime import UTC, datetime, timedelta

import pyarrow.compute as compute
import pyarrow.parquet as pq
import pytest
from msgspec import json, msgpack

from meshfl import api
from meshfl.admin.authority import create_authority
from meshfl.admin.registry import open_operator_state
from meshfl.client.weather import ISSUES_PATH, WeatherPage
from meshfl.learning.weather.outcomes import NO_SKILL
from meshfl.weather.signatures import encode_gateway_grant, sign_announcement, sign_issue
from meshfl.weather.wire.messages import Issue
from tests.support.commands import run_command
from tests.support.waiting import wait_until

DAY_COUNT = 16
# The generator issues a forecast every 6 hours.
NEWEST_TIME = datetime(2025, 4, 7, tzinfo=UTC) + timedelta(days=DAY_COUNT, hours=-6)
INTERVAL = timedelta(hours=6)


class WeatherFleet:
    """Its nodes find no weather file in the fleet directory."""

    def __init__(self, fleet):
        self.fleet, self.path = fleet, fleet.directory / "weather.parquet"
        self.zones = api.open_fleet(fleet.directory / "fleet").load_weather_zones()
        self.file_path = fleet.directory / "fleet" / "weather.parquet"
        shutil.move(self.file_path, self.path)

    def write_file(self, max_time, min_time=datetime(2000, 1, 1, tzinfo=UTC)):
        times, path = compute.field("issue_time"), self.path.with_name("part.parquet")
        pq.write_table(
            pq.read_table(self.path).filter((times >= min_time) & (times <= max_time)), path
        )
        return path

    def publish_issues(self, node, *times):
        urls = [self.fleet.get_entry(node).api_url]
        return api.publish_weather(self.fleet.state, self.write_file(*times), urls=urls)

    def wait_for_issue(self, issue_time, nodes):
        """Return the forecasts by device. A load that the weather does not predict has none."""

        def has_issue(node, forecast):
            if issue_time is None or forecast.weather_ignored_reason != NO_SKILL.ignored_reason:
                return (forecast.weather_issue_time, forecast.weather_ignored_reason) == expected
            zones = self.fleet.get_client(node).get_weather().zones
            times = {zone.weather_zone: zone.forecast_range[1] for zone in zones}
            time = times.get(self.zones.get(forecast.device_id))
            return time == issue_time.timestamp() or self.file_path.exists()

        def list_forecasts():
            pairs = [(n, f) for n in nodes for f in self.fleet.get_client(n).list_forecasts()]
            return all(has_issue(*pair) for pair in pairs) and [pair[1] for pair in pairs]

        expected = issue_time, None
        return {forecast.device_id: forecast for forecast in wait_until(list_forecasts)}

    def wait_for_loads(self, issue_time, nodes):
        """Return the medians of the clusters' models by device."""

        def map_loads():
            forecasts = self.wait_for_issue(issue_time, nodes)
            is_served = all(forecast.serving for forecast in forecasts.values())
            return is_served and {name: f.median_kw for name, f in forecasts.items()}

        return wait_until(map_loads)


@pytest.fixture
def create_weather_fleet(create_fleet):
    def create(device_count, node_count, transport, *init_options, scenario="uniform"):
        arguments = device_count, node_count, scenario, transport, init_options
        return WeatherFleet(create_fleet(*arguments, days=DAY_COUNT, weather=True))

    return create


def test_dtls_nodes_get_the_weather_although_some_are_killed(create_weather_fleet):
    weather = create_weather_fleet(7, 7, "dtls", "--horizon", "96")
    fleet, nodes = weather.fleet, range(7)
    fleet.start_all()
    weather.wait_for_issue(None, nodes)
    [proposer] = wait_until(
        lambda: [node for node in nodes if fleet.get_client(node).get_summary().proposer_ids]
    )
    gateway, absent, wiped, *_ = [node for node in nodes if node != proposer]
    fleet.kill_nodes(absent)
    # The relay of all requests dies while the first publication spreads.
    fleet.processes[proposer].send_signal(signal.SIGSTOP)
    result = weather.publish_issues(gateway, NEWEST_TIME - INTERVAL)
    assert result.zone_count == 16 and result.newest_issue_time == NEWEST_TIME - INTERVAL
    fleet.kill_nodes(proposer)
    weather.wait_for_issue(NEWEST_TIME - INTERVAL, set(nodes) - {absent, proposer})

    assert weather.publish_issues(gateway, NEWEST_TIME, NEWEST_TIME).issue_count == 16
    fleet.kill_nodes(gateway)
    for node in (gateway, absent, proposer):
        fleet.start_node(node)
    weather.wait_for_issue(NEWEST_TIME, nodes)
    fleet.kill_nodes(wiped)
    shutil.rmtree(fleet.get_directory(wiped) / "data")
    fleet.start_node(wiped)
    weather.wait_for_issue(NEWEST_TIME, nodes)
    expected = {zone.weather_zone: zone for zone in fleet.get_client(gateway).get_weather().zones}
    for node in set(nodes) - {gateway}:
        zone = weather.zones[fleet.get_device_id(node)]
        assert fleet.get_client(node).get_weather().zones == [expected[zone]]
    assert all(fleet.get_client(node).get_changes().change_count == 0 for node in nodes)

    # A node needs no neighbor to keep its weather.
    for node in nodes:
        fleet.stop_node(node)
    fleet.start_node(absent)
    weather.wait_for_issue(NEWEST_TIME, [absent])
    fleet.check_histories()


def test_the_mesh_and_a_file_give_equal_forecasts(create_weather_fleet):
    weather = create_weather_fleet(24, 3, "stream", "--horizon", "24", scenario="regional")
    fleet, nodes = weather.fleet, range(3)
    fleet.start_all()
    api.set_frozen(fleet.state, True)
    plain = weather.wait_for_loads(None, nodes)
    result = run_command("fleet", "weather", weather.path, "--state", fleet.state)
    assert result.exit_code == 0 and "Their zones: 16." in result.stdout
    assert "no device has the weather_zone" in result.stderr
    expected = weather.wait_for_loads(NEWEST_TIME, nodes)
    assert expected != plain
    output = fleet.directory / "forecasts.parquet"
    assert not run_command(
        "forecast", "--all", "--output", output, "--state", fleet.state
    ).exit_code
    assert set(pq.read_table(output)["weather_issue_time"].to_pylist()) == {NEWEST_TIME, None}

    fleet.stop_node(2)
    shutil.rmtree(fleet.get_directory(2) / "data")
    shutil.copy(weather.path, fleet.directory / "fleet")
    fleet.start_node(2)
    wait_until(lambda: weather.wait_for_loads(NEWEST_TIME, nodes) == expected)


def test_a_node_follows_the_weather_file_of_its_fleet_directory(create_weather_fleet):
    weather = create_weather_fleet(24, 1, "stream", scenario="regional")
    fleet, path = weather.fleet, weather.file_path
    config = fleet.get_directory(0) / "node.toml"
    config.write_text(config.read_text().replace("poll_seconds = 30.0", "poll_seconds = 0.1"))
    weather.write_file(NEWEST_TIME - INTERVAL).rename(path)
    fleet.start_node(0)
    forecast = next(
        f for f in wait_until(fleet.get_client(0).list_forecasts) if f.weather_issue_time
    )
    assert forecast.weather_issue_time == NEWEST_TIME - INTERVAL
    weather.write_file(NEWEST_TIME).rename(path)
    wait_until(
        lambda: (
            fleet.get_client(0).get_forecast(forecast.device_id).weather_issue_time == NEWEST_TIME
        )
    )
    path.write_text("damaged")
    wait_until(lambda: "ignoring the weather file" in fleet.read_log(0))
    weather.wait_for_issue(NEWEST_TIME, [0])
    path.unlink()
    weather.wait_for_issue(None, [0])


def test_forged_replayed_and_older_issues_change_nothing(create_weather_fleet, monkeypatch):
    weather = create_weather_fleet(8, 2, "stream")
    fleet, bodies, send_request = weather.fleet, [], api.NodeClient.send_request
    with pytest.raises(api.MeshflError, match="no node has stored the weather"):
        weather.publish_issues(0, NEWEST_TIME)
    fleet.enable_remote_api()
    fleet.start_all()

    def record_request(client, method, path, body=None):
        bodies.extend([body] if path == ISSUES_PATH else [])
        return send_request(client, method, path, body)

    with monkeypatch.context() as patch:
        patch.setattr(api.NodeClient, "send_request", record_request)
        weather.publish_issues(0, NEWEST_TIME - 2 * INTERVAL)
    weather.publish_issues(0, NEWEST_TIME, NEWEST_TIME)
    weather.wait_for_issue(NEWEST_TIME, [0, 1])
    gateway, other = map(fleet.get_client, (0, 1))
    expected = gateway.get_weather(), other.get_weather()

    for times in ([NEWEST_TIME], [NEWEST_TIME - INTERVAL] * 2):
        result = weather.publish_issues(0, *times)
        assert result.issue_count == 0 and result.skipped_count > 0
    for body in bodies:
        gateway.send_request("POST", ISSUES_PATH, body)
    now, sign_payload = int(time.time()) + 100, create_authority("other").sign_payload
    issue = Issue(expected[1].zones[0].weather_zone, now, now // 3600, (b"\1", b"", b""))
    with open_operator_state(fleet.state) as state:
        announcement = msgpack.encode(sign_announcement(now, state.authority.sign_payload))
    for body in (
        bodies[-1],
        json.encode(WeatherPage([msgpack.encode(sign_issue(issue, now, sign_payload))])),
        json.encode(
            WeatherPage([], announcement, sign_payload(encode_gateway_grant(now, "node-1")))
        ),
        json.encode(WeatherPage([b"\x93\xff"])),
    ):
        with pytest.raises(api.NodeError) as refusal:
            other.send_request("POST", ISSUES_PATH, body)
        assert refusal.value.status == 400
    assert (gateway.get_weather(), other.get_weather()) == expected

    path = fleet.directory / "invalid.csv"
    for text, message in (
        ("weather_zone,timestamp,temperature_c\n{},2090-01-01T00:00Z,1", "is an observation"),
        ("weather_zone,timestamp,temperature_c\nx{},2025-01-01T00:00Z,1", "no row has the weather"),
    ):
        path.write_text(text.format(issue.zone))
        with pytest.raises(api.InputError, match=message):
            api.publish_weather(fleet.state, path)
    fleet.check_histories()


def test_an_enrolled_device_gets_the_history_of_its_zone(create_weather_fleet):
    weather = create_weather_fleet(6, 2, "stream")
    fleet, path = weather.fleet, weather.fleet.directory / "new.csv"
    fleet.start_all()
    weather.publish_issues(0, NEWEST_TIME)
    zone = min({f"zone-{number}" for number in range(16)} - set(weather.zones.values()))
    path.write_text(
        f"device_id,neighbors,Weather zone\nd0000099,{fleet.get_device_id(1)}, {zone}\n"
    )
    assert run_command("device", "enroll", "--from", path, "--state", fleet.state).exit_code == 0
    fleet.start_node(2)
    weather.zones["d0000099"] = zone
    weather.wait_for_issue(NEWEST_TIME, [2])
    [received] = fleet.get_client(2).get_weather().zones
    assert received.weather_zone == zone and received in fleet.get_client(0).get_weather().zones


@pytest.mark.parametrize(("transport", "device_count"), [("dtls", 8), ("stream", 32)])
def test_one_gateway_reaches_all_regions(create_weather_fleet, transport, device_count):
    node_count = 8 if transport == "dtls" else 4
    size = device_count // 2
    weather = create_weather_fleet(device_count, node_count, transport, "--region-size", size)
    fleet = weather.fleet
    regions = [fleet.get_entry(node).region for node in range(node_count)]
    absent = [node for node, region in enumerate(regions) if region != regions[0]]
    assert absent
    fleet.start_all()
    weather.publish_issues(0, NEWEST_TIME - INTERVAL)
    weather.wait_for_issue(NEWEST_TIME - INTERVAL, range(node_count))
    fleet.kill_nodes(*absent)
    weather.publish_issues(0, NEWEST_TIME)
    for node in absent:
        fleet.start_node(node)
    weather.wait_for_issue(NEWEST_TIME, range(node_count))


def test_weather_from_before_and_after_a_rotation_reaches_a_blank_disk(create_weather_fleet):
    weather = create_weather_fleet(3, 3, "dtls", "--horizon", "96")
    fleet = weather.fleet
    fleet.start_all()
    weather.publish_issues(0, NEWEST_TIME - INTERVAL)
    assert run_command("ca", "rotate", "--state", fleet.state).exit_code == 0
    fleet.kill_nodes(2)
    shutil.rmtree(fleet.get_directory(2) / "data")
    fleet.start_node(2)
    weather.wait_for_issue(NEWEST_TIME - INTERVAL, range(3))
    weather.publish_issues(0, NEWEST_TIME)
    weather.wait_for_issue(NEWEST_TIME, range(3))
