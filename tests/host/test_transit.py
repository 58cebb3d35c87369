from types import SimpleNamespace

import pytest

from meshfl.host import transit
from meshfl.host.stream_router import STREAM_LINK_OPTIONS, StreamRouter
from meshfl.protocol.settings import DeviceSpec

REMOTE = 9


@pytest.fixture
def host(monkeypatch):
    """Device 0 has the children 1 and 2, which both have a link to REMOTE, a child of 1."""
    monkeypatch.setattr(transit, "MIN_DEVICE_COUNT", 0)
    links = {0: (1, 2), 1: (0, REMOTE), 2: (0, REMOTE)}
    specs = [DeviceSpec(index, str(index), links[index], index) for index in links]
    router = StreamRouter(specs, STREAM_LINK_OPTIONS, lambda: 1, lambda *_: None)
    devices = {
        index: SimpleNamespace(
            waves=SimpleNamespace(
                position=SimpleNamespace(parent=parent), children=dict.fromkeys(below)
            )
        )
        for index, parent, below in [(0, -1, (1, 2)), (1, 0, (REMOTE,)), (2, 0, ())]
    }
    return router.inbox, devices, transit.TransitQueue(router, devices)


def test_messages_toward_another_node_go_first(host):
    inbox, _, queue = host
    inbox += [(0, 2, "a"), (0, 1, "b"), (0, 2, "c"), (1, 0, "d")]
    assert [message for *_, message in queue.take_messages(0)] == ["b", "d"]
    inbox += [(0, 2, "e"), (0, 1, "f")]
    assert [message for *_, message in queue.take_messages(0)] == ["f", "a", "c", "e"]


def test_a_device_gets_its_messages_in_order_while_it_becomes_a_transit_device(host):
    inbox, devices, queue = host
    inbox += [(0, 2, "a"), (0, 2, "b")]
    assert not list(queue.take_messages(0))
    assert next(queue.take_messages(0))[2] == "a"
    devices[2].waves.children, devices[1].waves.children = {REMOTE: None}, {}
    inbox += [(0, 2, "c")]
    assert [message for *_, message in queue.take_messages(1)] == ["b", "c"]
    inbox += [(0, 1, "d"), (0, 2, "e")]
    assert [message for now in (2, 3) for *_, message in queue.take_messages(now)] == ["e", "d"]


def test_an_overloaded_host_delivers_deferred_messages_first(host):
    inbox, _, queue = host
    inbox += [(0, 2, "a"), (0, 1, "b"), (0, 2, "c"), (0, 1, "d")]
    assert next(queue.take_messages(0))[2] == "b"
    assert [message for *_, message in queue.take_messages(0, True)] == ["a", "c", "d"]
