from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from meshfl.protocol.settings import DeviceSpec
from meshfl.simulator.medium import Medium
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.radio import Radios

PROFILE = LINK_PROFILES["wisun-150"].radio
BYTE_SECONDS = 8 / 150_000
FRAME_SECONDS = (PROFILE.payload_bytes + PROFILE.header_bytes) * BYTE_SECONDS


def create_radios():
    return Radios(PROFILE, 0.065)


def create_medium(name, stopped_index=None):
    """Return a medium for a triangle of devices, and the bytes that it charges to each."""
    medium, sent_bytes = Medium(LINK_PROFILES[name].radio, 0.065, seed=0), Counter()
    medium.host = SimpleNamespace(
        specs={i: DeviceSpec(i, str(i), tuple({0, 1, 2} - {i}), i) for i in range(3)},
        add_wire_bytes=lambda index, byte_count: sent_bytes.update({index: byte_count}),
        get_device=lambda index: None if index == stopped_index else object(),
    )
    return medium, sent_bytes


def get_delay(radios, source, target, size_bytes=PROFILE.payload_bytes):
    [delay] = radios.get_delays(source, target, size_bytes, False, 0.0)
    return delay


def test_each_frame_has_a_header():
    delay = get_delay(create_radios(), 0, 1, PROFILE.payload_bytes + 1)
    assert delay == pytest.approx(0.065 + FRAME_SECONDS + (1 + PROFILE.header_bytes) * BYTE_SECONDS)


@pytest.mark.parametrize(("link", "frame_count"), [((0, 2), 2), ((2, 1), 2), ((2, 3), 1)])
def test_links_share_the_radios_of_both_ends(link, frame_count):
    radios = create_radios()
    get_delay(radios, 0, 1)
    assert get_delay(radios, *link) == pytest.approx(0.065 + frame_count * FRAME_SECONDS)
    assert radios.longest_queue_seconds == pytest.approx(frame_count * FRAME_SECONDS)


def test_reception_from_another_node_occupies_the_radio():
    sender, (receiver, _) = create_radios(), create_medium("wisun-150")
    delays = sender.get_delays(9, 1, PROFILE.payload_bytes, True, 0.0)
    assert delays == pytest.approx([FRAME_SECONDS])
    receiver.apply_charges(sender.remote_charges, 0.0)
    assert get_delay(receiver.radios, 1, 2) == pytest.approx(0.065 + 2 * FRAME_SECONDS)


def test_computation_delays_only_its_device():
    radios = create_radios()
    radios.charge_computation([0], 2.0, 0.0)
    assert get_delay(radios, 0, 1) - get_delay(radios, 2, 3) == pytest.approx(2.0)


def test_frames_are_lost_at_the_profile_rate_and_in_bursts():
    medium, _ = create_medium("wisun-50")
    is_lost = np.array([not medium.get_delays(0, 1, 50, False, i / 20) for i in range(40_000)])
    assert is_lost.mean() == pytest.approx(0.1, abs=0.01)
    assert is_lost[1:][is_lost[:-1]].mean() > 0.4


def test_a_handshake_delays_the_first_frame_and_is_charged_once_to_both_ends():
    medium, sent_bytes = create_medium("wisun-150")
    for _ in range(2):
        medium.open_session(0, 1, 0.0)
    flights = [size + PROFILE.header_bytes for size in PROFILE.handshake_flight_bytes]
    assert sent_bytes == {0: sum(flights[::2]), 1: sum(flights[1::2])}
    expected_seconds = sum(flights) * BYTE_SECONDS + FRAME_SECONDS + (len(flights) + 1) * 0.065
    assert get_delay(medium, 0, 1) == pytest.approx(expected_seconds)


def test_a_stopped_device_sends_no_handshake_flight():
    medium, sent_bytes = create_medium("wisun-150", stopped_index=1)
    medium.open_session(0, 1, 0.0)
    assert sent_bytes.keys() == {0}


def test_the_acceptor_of_a_handshake_repeats_a_flight_only_when_the_dialer_does(monkeypatch):
    medium, sent_bytes = create_medium("wisun-150")
    monkeypatch.setattr(medium, "_is_frame_lost", lambda source, *_: source == 1)
    medium.open_session(0, 1, 0.0)
    flights = [size + PROFILE.header_bytes for size in PROFILE.handshake_flight_bytes]
    assert sent_bytes == {0: 2 * flights[0], 1: 2 * flights[1]}


def test_interference_occupies_the_radio_of_a_third_device():
    medium, _ = create_medium("wisun-150-interference")
    for _ in range(5000):
        medium.get_delays(0, 1, PROFILE.payload_bytes, False, 0.0)
    expected_seconds = 5000 * 0.1 * FRAME_SECONDS / 0.75
    assert medium.radios.charge_airtime(2, 0.0, 0.0) == pytest.approx(expected_seconds, rel=0.1)


def test_a_silent_neighbor_is_dialed_again_and_its_answer_completes_a_handshake():
    medium, sent_bytes = create_medium("wisun-150")
    for now in (100, 102, 104):
        medium.use_session(0, 1, 0.0, now)
    assert not sent_bytes
    medium.use_session(0, 1, 0.0, 106)
    assert sent_bytes == {0: 2 * (PROFILE.handshake_flight_bytes[0] + PROFILE.header_bytes)}
    medium.use_session(0, 1, 106.5, 107)
    assert medium.handshake_count == 1
