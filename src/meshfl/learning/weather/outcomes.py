"""What a forecast reports of its weather: the issue that changed it, or why none did."""

from typing import NamedTuple


class WeatherOutcome(NamedTuple):
    """At most one field is set. Neither is for a device without any weather."""

    issue_time: int | None = None
    ignored_reason: str | None = None


NO_WEATHER = WeatherOutcome()
NO_ISSUE = WeatherOutcome(None, "no weather issue from before the origin covers these steps")
LONG_STEP = WeatherOutcome(None, "the fleet's step is over 6 hours")
SHORT_HISTORY = WeatherOutcome(None, "the zone has under 7 days of past weather")
UNIT_CHANGE = WeatherOutcome(
    None, "the temperature or the wind speed has changed its unit in the last 7 days"
)
FEW_READINGS = WeatherOutcome(None, "the device has under 7 days of readings with weather")
NO_SKILL = WeatherOutcome(None, "the weather has not predicted this device's load")
