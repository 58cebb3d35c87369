"""The polls for early rounds take a bounded share of a large node's time."""

from unittest.mock import Mock

import pytest

from meshfl.host.early_rounds import EarlyRounds


def test_no_device_is_polled_until_the_host_has_a_partition():
    device = Mock(replica=Mock(is_confirmed=False, member_state=None))
    device.port.is_storage_failing.return_value = False
    early_rounds = EarlyRounds({0: device}, 0.002, Mock(side_effect=[False, True]))
    early_rounds.add_devices([0], 0.0)
    early_rounds.send_requests(early_rounds.deadline)
    device.get_head.assert_not_called()
    early_rounds.send_requests(early_rounds.deadline)
    device.waves.request_round.assert_called_once()


@pytest.mark.parametrize(("device_count", "expected_seconds"), [(1, 2), (12_500, 2), (100_000, 10)])
def test_the_poll_interval_grows_with_the_number_of_devices(device_count, expected_seconds):
    early_rounds = EarlyRounds({}, 0.002, lambda: True)
    early_rounds.add_devices(range(device_count), 0.0)
    assert early_rounds.deadline == pytest.approx(expected_seconds)
