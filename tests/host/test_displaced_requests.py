"""A boot that a copy has displaced asks for no round, which would displace that copy in turn."""

from unittest.mock import Mock

import pytest

from meshfl.host.early_rounds import EarlyRounds
from meshfl.protocol.durable import DurableState


@pytest.mark.parametrize(
    ("member_state", "expected_count"), [(None, 1), (DurableState(cluster_id="c1"), 0)]
)
def test_only_a_boot_that_was_never_a_member_asks_for_a_round(member_state, expected_count):
    device = Mock(replica=Mock(is_confirmed=False, member_state=member_state))
    device.port.is_storage_failing.return_value = False
    early_rounds = EarlyRounds({0: device}, hop_seconds=0.001, has_partition=lambda: True)
    early_rounds.add_devices([0], 0.0)
    early_rounds.send_requests(early_rounds.deadline)
    assert device.waves.request_round.call_count == expected_count
