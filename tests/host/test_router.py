from unittest.mock import patch

import pytest

from meshfl.errors import ProtocolError
from meshfl.host.field_router import FieldRouter
from meshfl.host.stream_router import STREAM_LINK_OPTIONS, StreamRouter
from meshfl.protocol.bundles import Bundle
from meshfl.protocol.frames import encode_frames, encode_message
from meshfl.protocol.mesh_messages import WaveHeader
from meshfl.protocol.messages import LinkDown, LinkUp
from meshfl.protocol.packets import Packet
from meshfl.protocol.records import NO_BALLOT
from meshfl.protocol.round_messages import ModelRequest, Propose
from meshfl.protocol.settings import DeviceSpec

MESSAGE = ModelRequest(b"hash")
PACKET = Packet(1, 0, sequence=1, fragments=(encode_message(MESSAGE),))


def create_router(router_type):
    """Devices 0, 1 and 2 of the line 0 - 1 - 2 - 3 - 4, connected to the host of 3 and 4."""
    specs = [DeviceSpec(i, str(i), links, i) for i, links in enumerate([(1,), (0, 2), (1, 3)])]
    router = router_type(specs, STREAM_LINK_OPTIONS, lambda: 7, lambda *_: None)
    assert set(router.start_devices(range(3))[0]) == {1}
    router.connect_peer("peer", range(3, 5))
    return router


def receive_envelopes(router, *envelopes):
    router.receive_frame("peer", encode_frames(envelopes)[0], 0.0)


def test_only_provisioned_links_that_are_up_carry_messages():
    router = create_router(StreamRouter)
    receive_envelopes(router, (3, 2, MESSAGE), (4, 2, LinkUp()), (4, 2, MESSAGE), (3, 0, LinkUp()))
    assert not router.inbox
    receive_envelopes(router, (3, 2, LinkUp()), (3, 2, MESSAGE))
    router.disconnect_peer("peer")
    assert list(router.inbox) == [(3, 2, LinkUp()), (3, 2, MESSAGE), (3, 2, LinkDown())]


def test_equal_requests_from_other_nodes_share_one_object():
    router = create_router(StreamRouter)
    headers = [WaveHeader(1, 1, number, number, 0, 0, 0, 0, b"") for number in (1, 1, 2)]
    bundle = Bundle(b"", None, None, is_delta=True)
    requests = [Propose(header, NO_BALLOT, bundle, {}) for header in headers]
    receive_envelopes(router, (3, 2, LinkUp()), *((3, 2, request) for request in requests))
    received = [message for *_, message in router.inbox][1:]
    assert received == requests and received[0] is received[1]


def test_only_provisioned_field_links_carry_packets():
    router = create_router(FieldRouter)
    receive_envelopes(router, (4, 2, PACKET), (3, 0, PACKET), (3, 2, PACKET))
    assert list(router.inbox) == [(3, 2, MESSAGE)]
    with pytest.raises(ProtocolError, match="stream message"):
        receive_envelopes(router, (3, 2, MESSAGE))


def test_on_field_links_a_device_starts_and_stops_silently():
    router = create_router(FieldRouter)
    router.stop_device(2)
    router.start_devices([2])
    assert (list(router.inbox), router.take_frames()) == ([], [])


@pytest.mark.parametrize("router_type", [StreamRouter, FieldRouter])
@pytest.mark.parametrize("source", [1, 9])
def test_a_peer_cannot_speak_for_other_devices(router_type, source):
    with pytest.raises(ProtocolError, match=f"speak for device index {source}"):
        receive_envelopes(create_router(router_type), (source, 2, LinkUp()))


def test_frames_of_a_removed_device_are_ignored():
    router = create_router(StreamRouter)
    router.connect_peer("peer", {4})
    router.remove_device(3)
    receive_envelopes(router, (3, 2, LinkUp()), (3, 2, MESSAGE))
    assert (list(router.inbox), router.specs[2].neighbors) == ([], (1,))


def test_a_full_inbox_refuses_frames():
    router = create_router(StreamRouter)
    receive_envelopes(router, (3, 2, LinkUp()), *[(3, 2, MESSAGE)] * 20_000)
    with pytest.raises(ProtocolError, match="20001 messages wait"):
        receive_envelopes(router, (3, 2, MESSAGE))


def test_link_events_for_a_previous_boot_are_discarded():
    router = create_router(StreamRouter)
    receive_envelopes(router, (3, 2, LinkUp()))
    router.stop_device(2)
    router.discard_queued({2})
    assert list(router.inbox) == [(2, 1, LinkDown())]


def test_many_restarts_scan_the_inbox_once():
    router = create_router(StreamRouter)
    receive_envelopes(router, (3, 2, LinkUp()))
    for index in range(3):
        router.stop_device(index)
    messages = router.messages
    with patch.object(messages, "discard_messages", wraps=messages.discard_messages) as scan:
        for index in range(3):
            router.discard_queued([index])
            router.start_devices([index])
    assert scan.call_count == 1
    assert list(router.inbox) == [(1, 0, LinkUp()), (2, 1, LinkUp())]
