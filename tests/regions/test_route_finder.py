"""The search for routes, on a graph of regions without nodes."""

import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from itertools import pairwise

import pytest

from meshfl.client import routes
from meshfl.client.node import NodeError
from meshfl.client.routes import RouteFinder
from meshfl.client.schema import BorderLookup

RING = {"a": "bd", "b": "ac", "c": "bd", "d": "ac"}


@dataclass
class RegionClient:
    dead_regions: set
    route: str = "a"
    minority_routes: tuple = ()

    def enter_region(self, region):
        return replace(self, route=self.route + region)

    def get_route(self):
        assert all(second in RING[first] for first, second in pairwise(self.route))
        if self.dead_regions.intersection(self.route):
            raise NodeError(self.route, "unreachable")
        return self.route


@pytest.fixture(autouse=True)
def share_every_search_of_the_ring(monkeypatch):
    def list_adjacent_regions(client):
        lookup = BorderLookup(
            "found", None, list(RING[client.route[-1]]), client.route not in client.minority_routes
        )
        return None if client.dead_regions.intersection(client.route) else lookup

    monkeypatch.setattr(routes, "_query_adjacent_regions", list_adjacent_regions)
    monkeypatch.setattr(routes, "SHARED_SEARCH_SECONDS", float("inf"))


def test_a_route_that_fails_just_after_its_search_is_replaced():
    gateway = RegionClient(set())
    finder = RouteFinder(gateway, "a")
    assert finder.send_request("c", RegionClient.get_route)[1] == "abc"
    gateway.dead_regions.add("b")
    assert finder.send_request("c", RegionClient.get_route)[1] == "adc"
    gateway.dead_regions.add("d")
    assert finder.send_request("c", RegionClient.get_route) is None


def test_a_request_that_fails_on_every_route_ends():
    def refuse_request(client):
        raise NodeError(client.route, "refused")

    assert RouteFinder(RegionClient(set()), "a").send_request("c", refuse_request) is None


@pytest.mark.parametrize(
    ("minority_routes", "expected_route"), [(("ab", "abc", "abcb"), "adcb"), (("ab", "abcb"), "ab")]
)
def test_a_minority_side_answers_only_if_no_route_leads_to_the_majority(
    minority_routes, expected_route
):
    finder = RouteFinder(RegionClient(set(), minority_routes=minority_routes), "a")
    assert finder.send_request("b", RegionClient.get_route)[1] == expected_route


def test_the_search_continues_past_a_silent_region(monkeypatch):
    query_regions, failure = routes._query_adjacent_regions, threading.Event()

    def query_with_silence(client):
        if client.route == "ab":
            failure.wait()
            return None
        return query_regions(client)

    monkeypatch.setattr(routes, "_query_adjacent_regions", query_with_silence)
    finder = RouteFinder(RegionClient(set()), "a")
    with ThreadPoolExecutor() as executor:
        try:
            silent = executor.submit(finder.send_request, "b", RegionClient.get_route)
            distant = executor.submit(finder.send_request, "c", RegionClient.get_route)
            assert distant.result(timeout=20)[1] == "adc"
        finally:
            failure.set()
        assert silent.result(timeout=20)[1] == "adcb"
