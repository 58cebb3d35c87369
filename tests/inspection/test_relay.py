from itertools import pairwise
from types import SimpleNamespace

import pytest

from meshfl.inspection.attempts import QueryAttempts
from meshfl.inspection.relay import BURST_COUNT, FIELD_LIMITS, MAX_PENDING_COUNT, QueryRelay
from meshfl.inspection.reports import build_report
from meshfl.inspection.wire.messages import (
    AbsenceQuery,
    DeviceQuery,
    InspectionReply,
    InspectionRequest,
    QueryFailure,
    RegionRequest,
    RegionResponse,
)
from meshfl.protocol.frames import MAX_PART_BYTES, decode_message, encode_message
from meshfl.protocol.status import DeviceStatus

PARENT, CHILD, OTHER = 1, 2, 3


class RecordingPort:
    index, has_field_links = 0, True

    def __init__(self):
        self.now, self.messages, self.timers = 0.0, [], []

    def get_time(self):
        return self.now

    def send(self, target, message):
        self.messages.append((target, message))

    def call_later(self, delay_seconds, callback):
        self.timers.append((self.now + delay_seconds, callback))

    def count_requests(self):
        return sum(isinstance(message, InspectionRequest) for _, message in self.messages)


def create_relay():
    port = RecordingPort()
    device = SimpleNamespace(get_absence_log=lambda: None, list_child_voters=tuple)
    return port, QueryRelay(port, SimpleNamespace(parent=PARENT), {PARENT, CHILD, OTHER}, device)


def build_request(nonce):
    return InspectionRequest(nonce, False, DeviceQuery(9))


def test_a_flood_is_forwarded_at_the_rate_limit():
    port, relay = create_relay()
    for nonce in range(1001):
        port.now = nonce / 8
        relay.handle_message(CHILD, build_request(nonce))
        relay.handle_message(PARENT, InspectionReply(nonce, False, QueryFailure("unknown")))
    assert port.count_requests() == BURST_COUNT + 125 * FIELD_LIMITS.requests_per_second
    assert [m.nonce for target, m in port.messages if target == CHILD] == list(range(1001))


def test_unanswered_requests_are_bounded_and_expire():
    port, relay = create_relay()
    for nonce in range(100):
        port.now = 2.0 * nonce
        relay.handle_message(CHILD, build_request(nonce))
    assert port.count_requests() == MAX_PENDING_COUNT
    assert port.messages[-1] == (CHILD, InspectionReply(99, False, QueryFailure("busy")))
    port.now += FIELD_LIMITS.timeout_seconds
    relay.handle_message(CHILD, build_request(100))
    assert port.messages[-1] == (PARENT, build_request(100))


def test_loops_misdirected_queries_and_foreign_replies_go_no_further():
    port, relay = create_relay()
    relay.handle_message(CHILD, build_request(1))
    relay.handle_message(OTHER, build_request(1))
    relay.handle_message(OTHER, InspectionRequest(2, True, AbsenceQuery(0)))
    relay.handle_message(OTHER, InspectionReply(1, False, QueryFailure("unknown")))
    relay.handle_link_down(PARENT)
    assert port.messages == [
        (PARENT, build_request(1)),
        (OTHER, InspectionReply(1, False, QueryFailure("no_route"))),
        (OTHER, InspectionReply(2, True, QueryFailure("no_route"))),
        (CHILD, InspectionReply(1, False, QueryFailure("no_route"))),
    ]


def test_a_query_without_a_reply_is_repeated_and_then_ends_once():
    (port, relay), results = create_relay(), []
    QueryAttempts(port, relay, iter(range(99)).__next__, DeviceQuery(9), results.append).start()
    while port.timers:
        port.timers.sort(key=lambda timer: timer[0])
        port.now, callback = port.timers.pop(0)
        callback()
    relay.handle_message(PARENT, InspectionReply(4, False, QueryFailure("unknown")))
    assert port.count_requests() == 5
    assert results == [QueryFailure("timeout")]


def test_a_query_without_a_route_is_repeated_soon_and_a_bounded_number_of_times():
    port, attempt_times = RecordingPort(), []

    def refuse_request(request, on_result):
        attempt_times.append(port.now)
        on_result(QueryFailure("no_route"))

    relay = SimpleNamespace(handle_request=refuse_request)
    QueryAttempts(port, relay, iter(range(99)).__next__, DeviceQuery(9), [].append).start()
    while port.timers:
        port.timers.sort(key=lambda timer: timer[0])
        port.now, callback = port.timers.pop(0)
        callback()
    assert all(later <= max(time + 1, 1.25 * time) for time, later in pairwise(attempt_times))
    assert attempt_times[-1] > 240 and len(attempt_times) <= 5 + 23


def test_a_long_reason_fits_the_schema_and_one_datagram():
    status = DeviceStatus("paused", "x" * 100_000, 1, "c1", None, None)
    reply = InspectionReply(1 << 62, True, build_report("pole-1", status, b"", None))
    assert len(encode_message(reply)) <= MAX_PART_BYTES
    assert decode_message(encode_message(reply)) == reply


@pytest.mark.parametrize(("majority_index", "expected_count"), [(0, 1), (1, 2), (None, 3)])
def test_a_response_from_a_minority_side_starts_an_attempt_on_the_next_border_link(
    majority_index, expected_count
):
    (port, relay), results = create_relay(), []
    query = RegionRequest(("b",), "GET", "/v1/fleet", b"")
    QueryAttempts(port, relay, iter(range(99)).__next__, query, results.append).start()
    for index in range(expected_count):
        assert not results and port.messages[-1][1].query.attempt_index == index
        response = RegionResponse(200, True, b"", index == majority_index)
        relay.handle_message(PARENT, InspectionReply(index, False, response))
    assert results == [response]
