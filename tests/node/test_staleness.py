from types import SimpleNamespace

import pytest

from meshfl.learning.serving import SensorStatus
from meshfl.node.http.staleness import find_stale_causes
from meshfl.protocol.settings import FleetSettings


@pytest.mark.parametrize(
    ("lead_hours", "expected"),
    [
        (-2, ["the newest reading is 2.0 hours old"]),
        (1, []),
        (2, ["the newest reading is 2.0 hours ahead of the node's clock"]),
    ],
)
def test_an_origin_far_from_the_clock_is_stale(lead_hours, expected):
    status, now = SimpleNamespace(state="training", stale_reason=None), 1_800_000_000
    sensor = SensorStatus(now + 3600 * lead_hours, is_stuck=False)
    causes = find_stale_causes(status, sensor, FleetSettings(fleet_id=""), now)
    assert list(causes.values()) == expected
