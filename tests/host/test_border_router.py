from typing import get_args

import pytest

from meshfl.errors import ProtocolError
from meshfl.groups.wire.messages import CatalogEntry, CatalogOffer
from meshfl.host.border_router import BorderRouter
from meshfl.host.packet_exchange import FieldLinkOptions
from meshfl.protocol.borders import BorderLink, BorderMessage
from meshfl.protocol.frames import decode_border_message, decode_message, encode_message
from meshfl.protocol.messages import Message
from meshfl.protocol.packets import Packet
from meshfl.protocol.round_messages import CommitNotice
from tests.compatibility.golden_messages import build_samples

# Both regions have a device of index 3.
WEST_LINK, EAST_LINK = BorderLink(3, "east", 3, "node-1"), BorderLink(3, "west", 3, "node-0")
OFFER = CatalogOffer(
    tuple(CatalogEntry(f"c{i}", 5, bytes(range(i, i + 48))) for i in range(40)), True
)


class End:
    def __init__(self, name, link):
        self.name, self.sent_bytes, self.captured, self.received = name, 0, [], []
        self.router = BorderRouter(
            [link],
            {3},
            FieldLinkOptions(70),
            lambda: hash(link.region[0].encode()[0] << 20),
            self.add_wire_bytes,
            lambda *record: self.captured.append(record),
        )

    def add_wire_bytes(self, index, byte_count):
        self.sent_bytes += byte_count


def run_links(ends, start_time, seconds, is_lost=lambda count: False):
    frame_count = 0
    for step in range(10 * seconds):
        now = start_time + step / 10
        for sender, receiver in (ends, ends[::-1]):
            sender.router.packets.send_packets(now)
            for name, frame in sender.router.take_frames():
                assert name == receiver.name
                frame_count += 1
                if not is_lost(frame_count):
                    receiver.router.receive_frame(sender.name, frame, now)
            receiver.received += receiver.router.take_messages()


@pytest.fixture
def ends():
    return End("node-0", WEST_LINK), End("node-1", EAST_LINK)


def test_a_message_crosses_a_lossy_link_once_and_is_captured_and_counted(ends):
    west, east = ends
    west.router.send_message(WEST_LINK, OFFER, 0)
    run_links(ends, 0, 30, lambda count: count % 3 == 1)
    assert (west.received, east.received) == ([], [(EAST_LINK, OFFER)])
    assert west.captured == [(3, 3, encode_message(OFFER))]
    assert west.sent_bytes > east.sent_bytes > 0


def test_a_link_that_was_cut_from_the_start_comes_up_when_it_is_needed(ends):
    west, east = ends
    west.router.send_message(WEST_LINK, OFFER, 0)
    run_links(ends, 0, 100, lambda _: True)
    assert west.router.get_link_states(3) == {WEST_LINK: False}
    for start_time in (100, 110):
        west.router.send_message(WEST_LINK, OFFER, start_time)
        run_links(ends, start_time, 10)
    assert west.router.get_link_states(3) == {WEST_LINK: True}
    assert east.received == [(EAST_LINK, OFFER)]


def test_only_the_provisioned_node_and_devices_use_a_link(ends):
    router, packet = ends[0].router, Packet(1, 0, sequence=1, fragments=(encode_message(OFFER),))
    for node, source, target in (("node-2", 3, 3), ("node-1", 4, 3), ("node-1", 3, 4)):
        router.receive_frame(node, encode_message((source, target, packet)), 0)
    assert router.take_messages() == []
    with pytest.raises(ProtocolError, match="malformed"):
        router.receive_frame("node-1", encode_message([(3, 3, CommitNotice(1, b""))]), 0)
    router.receive_frame("node-1", encode_message((3, 3, packet)), 0)
    assert router.take_messages() == [(WEST_LINK, OFFER)]


def test_an_unknown_message_is_discarded_and_the_next_one_arrives(ends):
    fragments = encode_message(CommitNotice(1, b"")), b"\xc1\xff", encode_message(OFFER)
    router = ends[0].router
    router.receive_frame(
        "node-1", encode_message((3, 3, Packet(1, 0, sequence=1, fragments=fragments))), 0
    )
    assert (router.take_messages(), router.packets.invalid_count) == ([(WEST_LINK, OFFER)], 2)


@pytest.mark.parametrize(
    ("schema", "decode"), [(Message, decode_border_message), (BorderMessage, decode_message)]
)
def test_the_two_schemas_share_no_message(schema, decode):
    samples = build_samples()
    for message_type in get_args(schema) or [schema]:
        with pytest.raises(ProtocolError):
            decode(encode_message(samples[message_type.__name__]))
