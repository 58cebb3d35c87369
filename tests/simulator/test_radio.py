import pytest

from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.radio import Radios

FULL_PAYLOAD_BYTES = 1496
FRAME_SECONDS = 1576 * 8 / 150_000


def create_radios(name="wisun-150"):
    return Radios(LINK_PROFILES[name].radio, LINK_PROFILES[name].hop_seconds, seed=0)


def get_delay(radios, source, target, size_bytes=FULL_PAYLOAD_BYTES):
    [delay] = radios.get_delays(source, target, size_bytes, False, 0.0)
    return delay


def test_each_frame_has_a_header():
    delay = get_delay(create_radios(), 0, 1, FULL_PAYLOAD_BYTES + 1)
    assert delay == pytest.approx(0.065 + FRAME_SECONDS + 81 * 8 / 150_000)


@pytest.mark.parametrize(("link", "frame_count"), [((0, 2), 2), ((2, 1), 2), ((2, 3), 1)])
def test_links_share_the_radios_of_both_ends(link, frame_count):
    radios = create_radios()
    get_delay(radios, 0, 1)
    assert get_delay(radios, *link) == pytest.approx(0.065 + frame_count * FRAME_SECONDS)
    assert radios.longest_queue_seconds == pytest.approx(frame_count * FRAME_SECONDS)


def test_reception_from_another_node_occupies_the_radio():
    sender, receiver = create_radios(), create_radios()
    assert sender.get_delays(0, 1, FULL_PAYLOAD_BYTES, True, 0.0) == pytest.approx([FRAME_SECONDS])
    receiver.charge_airtimes(sender.remote_airtimes, 0.0)
    assert get_delay(receiver, 1, 2) == pytest.approx(0.065 + 2 * FRAME_SECONDS)


def test_computation_delays_only_its_device():
    radios = create_radios()
    radios.charge_computation([0], 2.0, 0.0)
    assert get_delay(radios, 0, 1) - get_delay(radios, 2, 3) == pytest.approx(2.0)


def test_lost_frames_are_retried_in_order():
    radios = create_radios("wisun-50")
    delays = [get_delay(radios, 0, 1) for _ in range(10_000)]
    assert delays == sorted(delays)
    expected_seconds = (3 * FRAME_SECONDS + 0.1 * 0.02) / 0.9
    assert delays[-1] / len(delays) == pytest.approx(expected_seconds, rel=0.01)
