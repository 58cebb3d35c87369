"""The bodies of the requests that deliver signed weather to a gateway."""

from msgspec import Struct

WEATHER_PATH = "/v1/weather"
ISSUES_PATH = f"{WEATHER_PATH}/issues"
# A node verifies a page of this size in about 0.1 s.
WEATHER_PAGE_BYTES = 100_000


class ZoneInfo(Struct, frozen=True):
    """The least and the greatest Unix `issue_time` of a zone's stored issues, or null."""

    weather_zone: str
    forecast_range: tuple[int, int] | None
    observation_range: tuple[int, int] | None


class WeatherInfo(Struct, frozen=True):
    """The weather that a node has received through the mesh or as a gateway.

    `publication` numbers the newest known run of `meshfl fleet weather`, and is 0 without any.
    With `is_gateway`, the node serves that publication to the mesh, with all of its own issues.
    """

    node: str
    publication: int
    is_gateway: bool
    zones: list[ZoneInfo]
    # As in ChangeReceipt.
    reaches_majority: bool = True


class WeatherPage(Struct, frozen=True, forbid_unknown_fields=True):
    """Signed issues, as MessagePack. The last page has an `announcement` and a `grant`."""

    issues: list[bytes] = []
    announcement: bytes | None = None
    grant: bytes = b""


class WeatherReceipt(Struct, frozen=True):
    """The page is durable. `publication` is as in WeatherInfo."""

    publication: int
