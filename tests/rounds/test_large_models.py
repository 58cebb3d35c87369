"""The sums of a large model span frames, and a model that no message can hold is refused."""

import pytest

from meshfl.errors import InputError, ProtocolError
from meshfl.host.stream_router import StreamRouter
from meshfl.learning.registry import check_new_model
from meshfl.protocol import frames
from meshfl.protocol.answers import CollectAnswer
from meshfl.protocol.mesh_messages import Reply, Wake
from meshfl.protocol.messages import LinkUp
from meshfl.protocol.settings import FleetSettings
from meshfl.rounds.wire.reports import ClusterSum, TrainingReport
from tests.host.test_router import create_router


def build_envelopes():
    sums = tuple(ClusterSum(index, 3, update=bytes([index]) * 2_000_000) for index in range(24))
    reply = Reply(1, True, 1, 0, 0, (), CollectAnswer(TrainingReport(sums)))
    return [(3, 2, message) for message in (LinkUp(), reply, Wake())]


def test_sums_over_the_frame_limit_arrive_in_order_after_an_interrupted_transfer():
    router, envelopes = create_router(StreamRouter), build_envelopes()
    encoded = frames.encode_frames(envelopes)
    assert max(map(len, encoded)) <= frames.MAX_FRAME_BYTES
    router.receive_frame("peer", encoded[1], 0.0)
    router.disconnect_peer("peer")
    router.connect_peer("peer", range(3, 5))
    for frame in encoded:
        router.receive_frame("peer", frame, 0.0)
    assert list(router.inbox) == envelopes


def test_a_message_over_the_limit_closes_the_connection(monkeypatch):
    monkeypatch.setattr(frames, "MAX_MESSAGE_BYTES", 2 * frames.MAX_FRAME_BYTES)
    router = create_router(StreamRouter)
    with pytest.raises(ProtocolError, match="a message exceeds"):
        for frame in frames.encode_frames(build_envelopes()):
            router.receive_frame("peer", frame, 0.0)


def test_a_model_over_the_limit_is_refused():
    settings = FleetSettings(fleet_id="test", model="tests.rounds.faulty_models:OversizedModel")
    with pytest.raises(InputError, match="2,400,000 bytes of parameters"):
        check_new_model(settings)
