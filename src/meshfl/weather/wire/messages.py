"""Weather comes from the operator. No field is derived from readings."""

from typing import Annotated

from msgspec import Meta

from meshfl.protocol.wire import Count, WireStruct

MAX_ZONE_LENGTH = 64
MAX_ISSUE_HOURS = 800
# The distance of a device that has not heard of a gateway since its start, or that is cut off.
UNKNOWN_DISTANCE = 1 << 16

Zone = Annotated[str, Meta(max_length=MAX_ZONE_LENGTH)]
Signature = Annotated[bytes, Meta(max_length=128)]
HourlyCodes = Annotated[bytes, Meta(max_length=MAX_ISSUE_HOURS)]


class Issue(WireStruct, frozen=True):
    """One forecast for a zone, or its observations of one UTC day."""

    zone: Zone
    # Unix seconds. For observations, the newest timestamp.
    issue_time: Count
    # Unix time // 3600 of the first code.
    first_hour: Count
    # For each of meshfl.weather.issues.VARIABLES, a byte per hour. Empty if it has no value.
    codes: tuple[HourlyCodes, HourlyCodes, HourlyCodes]
    # None for a forecast. An observed hour is known from this many seconds after its start.
    observation_delay: Annotated[int, Meta(ge=0, lt=3600)] | None = None


class SignedIssue(WireStruct, frozen=True):
    """An Issue with the operator's signature."""

    issue: Issue
    # The number of the run of `meshfl fleet weather` that signed it. Later runs have higher ones.
    publication: Count
    signature: Signature


class Announcement(WireStruct, frozen=True):
    """A gateway has stored the issues of `publication`."""

    publication: Count
    signature: Signature


class WeatherNotice(WireStruct, frozen=True, tag=130):
    """Announces new weather, and the hop count to its gateway."""

    announcement: Announcement
    # The number of borders between the sender's region and the nearest gateway.
    distance: Annotated[int, Meta(ge=0, le=UNKNOWN_DISTANCE)]
    # Only for the sender's parent: the sender's subtree has a gateway or a border toward one.
    has_route: bool
    # Only on the routes to the gateways: the sender leads to a gateway of an earlier publication.
    # Release 0.5.0 drops the field.
    has_former_gateway: bool = False


class WeatherRequest(WireStruct, frozen=True, tag=131):
    """Asks for the issues of the publications above `known_publication`."""

    zone: Zone
    known_publication: Count


class WeatherReply(WireStruct, frozen=True, tag=132):
    """The retained issues of the publications above `known_publication`, up to `publication`."""

    zone: Zone
    known_publication: Count
    publication: Count
    issues: tuple[SignedIssue, ...]


WeatherMessage = WeatherNotice | WeatherRequest | WeatherReply


class BorderWeather(WireStruct, frozen=True, tag=133):
    """Carries a message over a border link."""

    message: WeatherMessage
