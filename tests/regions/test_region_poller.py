"""The polls of other regions, with a scripted clock and without nodes."""

import threading
from types import SimpleNamespace

import pytest

from meshfl.client import region_poller
from meshfl.client.node import NodeClient, NodeError
from meshfl.client.region_poller import RegionPoller
from meshfl.client.schema import BorderLookup, FleetHealth, FleetInfo
from tests.operations.mock_nodes import build_summary
from tests.support.waiting import wait_until

INTERVAL_SECONDS, TIMEOUT_SECONDS = 100, 10


class Gateway(NodeClient):
    """In region a. A request to one of `dead_regions` fails once `failure` is set."""

    def __init__(self):
        super().__init__("http://localhost")
        self.dead_regions, self.failure, self.polled_routes = set(), threading.Event(), []

    def check_route(self):
        if self.dead_regions.intersection(self.route):
            self.failure.wait()
            raise NodeError(self.url, "timeout")

    def poll_adjacent_regions(self):
        self.check_route()
        return BorderLookup("found", regions=[] if self.route else ["b", "c"])

    def get_summary(self):
        self.check_route()
        return build_summary(0, ["x", "y"], False)

    def get_fleet(self):
        self.polled_routes.append(self.route)
        health = FleetHealth(8, 1, {"training": 2}, 0, 0, 0, 0, [], [])
        return FleetInfo(
            "fleet", self.polled_routes.count(self.route), "", 2, [], [], health=health
        )


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(region_poller, "time", clock)
    return clock


def test_a_silent_region_delays_no_other_and_each_is_polled_once_per_interval(clock, request):
    gateway, poller = Gateway(), RegionPoller()
    request.addfinalizer(gateway.failure.set)

    def poll_regions():
        statuses = poller.poll_regions({"a": gateway}, "bc", INTERVAL_SECONDS, TIMEOUT_SECONDS)
        return {name: status.regions[0] for name, status in statuses.items()}

    wait_until(lambda: len(poll_regions()) == 2)
    clock.now = INTERVAL_SECONDS - 1
    assert [(r.epoch, r.health.age_seconds) for r in poll_regions().values()] == [(1, 100)] * 2
    gateway.dead_regions.add("b")
    clock.now = INTERVAL_SECONDS
    assert wait_until(lambda: (r := poll_regions())["c"].epoch == 2 and r)["b"].error is None
    clock.now += INTERVAL_SECONDS
    regions = wait_until(lambda: (r := poll_regions())["c"].epoch == 3 and r)
    assert regions["b"].error == "no response through the mesh within 10 s"
    gateway.failure.set()
    wait_until(lambda: "no route" in poll_regions()["b"].error)

    # After a long time without a caller, no old result passes for the present.
    gateway.failure.clear()
    gateway.dead_regions.add("c")
    clock.now += 10 * INTERVAL_SECONDS
    assert poll_regions() == {}


def test_a_silent_region_does_not_delay_the_first_poll_of_another(clock, request):
    gateway, poller = Gateway(), RegionPoller()
    request.addfinalizer(gateway.failure.set)
    gateway.dead_regions.add("b")
    wait_until(
        lambda: "c" in poller.poll_regions({"a": gateway}, "bc", INTERVAL_SECONDS, TIMEOUT_SECONDS),
        timeout_seconds=2,
    )
