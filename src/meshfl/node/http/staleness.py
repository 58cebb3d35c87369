"""Decides whether a device's forecast is stale, for the forecast itself and for the metrics."""

from typing import Literal

from meshfl.learning.sensor_status import SensorStatus
from meshfl.protocol.settings import FleetSettings
from meshfl.protocol.status import CURRENT_STATES, DeviceStatus
from meshfl.readings.outliers import MAX_CLOCK_SKEW_SECONDS

StaleCause = Literal["model", "old_readings", "stuck_sensor"]

# A reading is complete one step after its timestamp, so this tolerates two that are missing.
# A coarser reading is complete as many steps later as it is repeated.
MAX_READING_AGE_STEPS = 4


def find_stale_causes(
    status: DeviceStatus, sensor: SensorStatus | None, settings: FleetSettings, now: float
) -> dict[StaleCause, str]:
    """Return a description of each cause. `now` is the node's Unix time."""
    causes: dict[StaleCause, str] = {}
    if status.stale_reason:
        causes["model"] = status.stale_reason
    elif status.state not in CURRENT_STATES:
        causes["model"] = f"{status.state}: {status.reason}"
    if sensor is None:
        causes["old_readings"] = "the device has no readings"
        return causes
    age_seconds = now - sensor.newest_timestamp
    lead_seconds = -age_seconds - (sensor.interval_steps - 1) * settings.step_seconds
    if age_seconds > (MAX_READING_AGE_STEPS + sensor.interval_steps - 1) * settings.step_seconds:
        causes["old_readings"] = f"the newest reading is {age_seconds / 3600:.1f} hours old"
    elif lead_seconds > MAX_CLOCK_SKEW_SECONDS:
        causes["old_readings"] = (
            f"the newest reading is {lead_seconds / 3600:.1f} hours ahead of the node's clock"
        )
    if sensor.is_stuck:
        causes["stuck_sensor"] = (
            "the readings have been constant for a day; the sensor may be stuck"
        )
    return causes
