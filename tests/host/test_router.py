import pytest

from meshfl.errors import ProtocolError
from meshfl.host.router import Router
from meshfl.protocol.frames import encode_frames
from meshfl.protocol.mesh_messages import Shed
from meshfl.protocol.messages import LinkDown, LinkUp
from meshfl.protocol.settings import DeviceSpec


@pytest.fixture
def router():
    """Devices 0, 1 and 2 of the line 0 - 1 - 2 - 3 - 4, connected to the host of 3 and 4."""
    neighbors = [(1,), (0, 2), (1, 3)]
    router = Router([DeviceSpec(i, str(i), links, i) for i, links in enumerate(neighbors)], None)
    assert set(router.start_devices(range(3))[0]) == {1}
    router.connect_peer("peer", range(3, 5))
    return router


def receive_envelopes(router, *envelopes):
    router.receive_frame("peer", encode_frames(envelopes)[0])


def test_only_provisioned_links_that_are_up_carry_messages(router):
    receive_envelopes(router, (3, 2, Shed()), (4, 2, LinkUp()), (4, 2, Shed()), (3, 0, LinkUp()))
    assert not router.inbox
    receive_envelopes(router, (3, 2, LinkUp()), (3, 2, Shed()))
    router.disconnect_peer("peer")
    assert list(router.inbox) == [(3, 2, LinkUp()), (3, 2, Shed()), (3, 2, LinkDown())]


@pytest.mark.parametrize("source", [1, 9])
def test_a_peer_cannot_speak_for_other_devices(router, source):
    with pytest.raises(ProtocolError, match=f"device index {source}"):
        receive_envelopes(router, (source, 2, LinkUp()))
