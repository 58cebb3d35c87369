from collections import deque
from itertools import islice
from random import Random
from types import SimpleNamespace

import pytest

from meshfl.host import transit
from meshfl.host.message_queue import MessageQueue
from meshfl.host.stream_router import STREAM_LINK_OPTIONS, StreamRouter
from meshfl.protocol.messages import LinkDown
from meshfl.protocol.round_messages import CommitNotice, ModelRequest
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


def test_a_subtree_gets_its_messages_before_the_next_one():
    queue, received = MessageQueue(), []
    queue.inbox += [(0, 1, "request"), (0, 1, "models")]
    for _, target, message in queue.take_depth_first((), is_priority_only=False):
        received.append((target, message))
        queue.inbox += [(target, 2 * target + side, message) for side in (0, 1) if target < 4]
    order = (1, 3, 7, 6, 2, 5, 4)
    assert received == [(target, text) for target in order for text in ("request", "models")]


def test_each_device_gets_its_messages_in_order_whatever_the_calls():
    random, queue = Random(0), MessageQueue()
    expected = {target: deque() for target in range(8)}
    for number in range(5000):
        target = random.randrange(8)
        if random.random() < 0.02:
            queue.discard_messages({target})
            expected[target].clear()
        queue.inbox.append((0, target, number))
        expected[target].append(number)
        messages = queue.take_in_arrival_order()
        if random.random() < 0.95:
            priority_targets = random.sample(range(8), 2)
            messages = queue.take_depth_first(priority_targets, is_priority_only=number % 3 == 0)
        for _, target, message in islice(messages, random.choice([0, 0, 0, 1, 4])):
            assert message == expected[target].popleft()
        assert len(queue) == sum(map(len, expected.values()))
    waiting_count = len(queue)
    assert len(list(queue.take_depth_first((), is_priority_only=False))) == waiting_count


def test_an_overloaded_host_delivers_deferred_messages_first(host):
    inbox, _, queue = host
    inbox += [(0, 2, "a"), (0, 1, "b"), (0, 2, "c"), (0, 1, "d")]
    assert next(queue.take_messages(0))[2] == "b"
    assert [message for *_, message in queue.take_messages(0, True)] == ["a", "c", "d"]


def test_a_commit_notice_overtakes_the_messages_of_other_devices_only():
    queue, notice = MessageQueue(), CommitNotice(2, bytes(32))
    queue.inbox.extend([(0, 1, "proposal"), (0, 1, notice), (0, 2, "collect")])
    delivered = [envelope[1:] for envelope in queue.take_depth_first((), is_priority_only=False)]
    assert delivered == [(1, "proposal"), (1, notice), (2, "collect")]


@pytest.mark.parametrize("repair", [LinkDown(), ModelRequest(bytes(32))])
def test_a_repair_does_not_wait_for_a_later_wave(repair):
    queue, notice = MessageQueue(), CommitNotice(2, bytes(32))
    queue.inbox.extend([(4, 1, "proposal"), (4, 1, repair), (0, 2, notice), (0, 3, "collect")])
    delivered = [envelope[1:] for envelope in queue.take_depth_first((), is_priority_only=False)]
    assert delivered == [(1, "proposal"), (1, repair), (2, notice), (3, "collect")]
