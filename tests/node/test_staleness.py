from types import SimpleNamespace

import pytest

from meshfl.learning.sensor_status import SensorStatus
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


@pytest.mark.parametrize("interval_steps", [1, 2, 4])
@pytest.mark.parametrize(("delay_seconds", "is_stale"), [(1800, False), (1801, True)])
def test_any_meter_may_be_two_steps_late(interval_steps, delay_seconds, is_stale):
    status = SimpleNamespace(state="training", stale_reason=None)
    sensor, now = SensorStatus(-900, False, interval_steps), 900 * interval_steps + delay_seconds
    assert bool(find_stale_causes(status, sensor, FleetSettings(fleet_id=""), now)) == is_stale


@pytest.mark.parametrize(("lead_seconds", "is_stale"), [(3600, False), (3601, True)])
def test_the_repeats_of_a_reading_do_not_count_as_its_lead(lead_seconds, is_stale):
    status = SimpleNamespace(state="training", stale_reason=None)
    sensor = SensorStatus(lead_seconds + 2700, False, 4)
    assert bool(find_stale_causes(status, sensor, FleetSettings(fleet_id=""), 0)) == is_stale
