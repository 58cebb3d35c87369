"""What one relay sends on its links, and when."""

from types import SimpleNamespace

import pytest

from meshfl.protocol.borders import BorderLink
from meshfl.protocol.wire import NO_DEVICE
from meshfl.weather.relay import STREAM_ISSUES_PER_SECOND, STREAM_PROBE_SECONDS, WeatherRelay
from meshfl.weather.signatures import sign_announcement
from meshfl.weather.wire.messages import WeatherNotice, WeatherReply, WeatherRequest
from tests.weather.test_store import build_issue, open_stores, publish_issues, sign_payload

LINKS = [BorderLink(0, "b", neighbor, f"node-{neighbor}") for neighbor in range(3)]


class StreamPort:
    index, has_field_links = 0, False

    def __init__(self):
        self.time, self.timers, self.sent = 0.0, [], []

    def get_time(self):
        return self.time

    def get_border_links(self):
        return dict.fromkeys(LINKS, True)

    def send(self, target, message):
        self.sent.append((self.time, target, message))

    def send_border_message(self, link, message):
        self.send(link, message.message)

    def call_later(self, delay_seconds, callback):
        self.timers.append((self.time + delay_seconds, callback))

    def run_until(self, end_time):
        while self.timers and (timer := min(self.timers, key=lambda t: t[0]))[0] <= end_time:
            self.timers.remove(timer)
            self.time = timer[0]
            timer[1]()
        self.time = end_time


def start_relay(port, store, has_majority=True):
    tree = SimpleNamespace(parent=NO_DEVICE, children={})
    relay = WeatherRelay(port, tree, store, "a", lambda: has_majority)
    relay.adopt_stored_announcement()
    return relay


@pytest.mark.parametrize("isolated_count", range(4))
def test_a_notice_crosses_a_border_until_it_reaches_a_majority(isolated_count):
    port, store = StreamPort(), open_stores().get_store(0)
    publish_issues(store, 1, [build_issue(0)])
    relay, notified = start_relay(port, store), []
    while port.sent:
        _, link, notice = port.sent.pop(0)
        notified.append(link)
        far_port = StreamPort()
        far_port.get_border_links = lambda: {LINKS[0]: True}
        far = start_relay(far_port, open_stores().get_store(0), len(notified) > isolated_count)
        far.handle_message(LINKS[0], notice)
        assert far_port.sent[-1][2] == WeatherRequest("a", 0)
        for _, _, message in far_port.sent[:-1]:
            relay.handle_message(link, message)
    assert len(set(notified)) == len(notified) == min(isolated_count + 1, len(LINKS))


def test_the_devices_of_a_node_share_one_rate_of_replies():
    port, store, zones = StreamPort(), open_stores().get_store(0), list(map(str, range(500)))
    publish_issues(store, 1, [build_issue(12 * n, zone) for zone in zones for n in range(30)])
    relays = [start_relay(port, store) for _ in range(10)]
    for index, zone in enumerate(zones):
        relays[index % 10].handle_message(7, WeatherRequest(zone, 0))
    port.run_until(60)
    times = [time for time, _, message in port.sent if isinstance(message, WeatherReply)]
    assert len(times) == len(zones)
    assert all(30 * n <= (time + 1) * STREAM_ISSUES_PER_SECOND for n, time in enumerate(times))


def test_an_unanswered_request_does_not_delay_the_probe_of_the_next():
    port = StreamPort()
    relay = start_relay(port, open_stores().get_store(0))
    for publication in (1, 2):
        start_time, port.sent = port.time, []
        notice = WeatherNotice(sign_announcement(publication, sign_payload), 0, False)
        relay.handle_message(LINKS[0], notice)
        port.run_until(start_time + 10_000)
        probe_times = [time - start_time for time, _, _ in port.sent if time > start_time]
        assert probe_times[0] == STREAM_PROBE_SECONDS and len(probe_times) < 15
