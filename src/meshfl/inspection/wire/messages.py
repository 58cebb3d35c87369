"""A query travels up to the root and, for a device, down one path. Its result retraces both.

A RegionRequest descends to a border instead, and continues likewise in each region of its route.
No field is in kW, and none quotes a reading or a reading file.
"""

from collections.abc import Callable
from typing import Annotated, Literal

from msgspec import Meta

from meshfl.protocol.records import Version
from meshfl.protocol.status import State
from meshfl.protocol.wire import NO_DEVICE, Count, DeviceIndex, WireStruct

# These keep a reply with an ordinary identifier within one datagram.
MAX_REASON_LENGTH = 600
MAX_DISTANCE_COUNT = 3
MAX_ROUTE_LENGTH = 255
MAX_TARGET_LENGTH = 8192
# Holds a page of signed changes, or a model of the default size many times.
MAX_FORWARDED_BYTES = 1 << 20
# Without a quorum, the operator may revoke the listed devices while others are being repaired. So
# an AbsenceQuery then starts a census if the newest wave is this old.
MAX_ABSENCE_AGE_SECONDS = 60

ForwardedBody = Annotated[bytes, Meta(max_length=MAX_FORWARDED_BYTES)]

FailureCause = Literal[
    # The device is a voter, and did not answer the root's newest wave.
    "absent",
    # The device is no voter, and did not answer that wave either.
    "unknown",
    # A link of the path from the root to the device is down.
    "link_down",
    # The tree is changing, or its root has not finished a wave.
    "no_route",
    # A device of the path is at its rate limit, or has too many pending requests.
    "busy",
    # The root knows no device with a link to the next region, or that device's links are down.
    "no_border",
    "timeout",
]


class DeviceQuery(WireStruct, frozen=True, tag=1):
    """Asks a device for a DeviceReport."""

    index: DeviceIndex


class AbsenceQuery(WireStruct, frozen=True, tag=2):
    """Asks the root for the absent voters from `start_index` on."""

    start_index: DeviceIndex
    # The root answers only from a wave that started at most this long before the query arrived,
    # and starts a census for that. Release 0.5.0 drops the field.
    max_age_seconds: Count | None = None


class BorderQuery(WireStruct, frozen=True, tag=3):
    """Asks the root for the adjacent regions."""


class RegionRequest(WireStruct, frozen=True, tag=4):
    """An HTTP request for another node; see meshfl.node.http.forwarding."""

    # The regions that it has yet to enter.
    route: Annotated[tuple[str, ...], Meta(max_length=MAX_ROUTE_LENGTH)]
    method: Literal["GET", "POST"]
    # The percent-encoded path and query.
    target: Annotated[str, Meta(max_length=MAX_TARGET_LENGTH)]
    body: ForwardedBody
    # Each attempt takes the next device and link of a border.
    attempt_index: Count = 0
    # The device whose border link the root has selected.
    border_index: int = NO_DEVICE
    # The device of the last region whose node must answer. By default, the first node does.
    device_index: int = NO_DEVICE


class DeviceReport(WireStruct, frozen=True, tag=1):
    """One device's status. Its reason quotes no file and no load."""

    device_id: str
    state: State
    reason: Annotated[str, Meta(max_length=MAX_REASON_LENGTH)] | None
    epoch: int | None
    cluster_id: str | None
    serving: Version | None
    release: str
    # Cluster identifiers with distances in hundredths, the nearest first.
    distances: Annotated[tuple[tuple[str, Count], ...], Meta(max_length=MAX_DISTANCE_COUNT)]


class AbsenceBounds(WireStruct, frozen=True):
    """Bounds the time since the root last counted an answer of a device."""

    min_seconds: Count
    # None if the root has never counted one.
    max_seconds: Count | None


class AbsencePage(WireStruct, frozen=True, tag=2):
    """Indexes of absent voters, grouped by the duration of their absence."""

    # Device indexes in the encoding of meshfl.protocol.index_runs.
    groups: tuple[tuple[AbsenceBounds, bytes], ...]
    # The `start_index` of the next page; None after the last.
    next_index: DeviceIndex | None
    # The time since the end of the root's newest wave, and whether that had a quorum.
    age_seconds: Count
    has_quorum: bool
    # For a query with `max_age_seconds`, whether that wave counted over half of the voters.
    has_majority: bool = True


class QueryFailure(WireStruct, frozen=True, tag=3):
    """Why a query did not reach its target."""

    cause: FailureCause
    # For "link_down", the two ends of the link, the one nearer to the root first.
    link: tuple[int, int] = (NO_DEVICE, NO_DEVICE)
    # For "absent".
    bounds: AbsenceBounds | None = None


class BorderList(WireStruct, frozen=True, tag=4):
    """The names of the adjacent regions."""

    regions: tuple[str, ...]


class RegionResponse(WireStruct, frozen=True, tag=5):
    """The HTTP response to a RegionRequest. It holds no reading or forecast."""

    status: Annotated[int, Meta(ge=200, lt=600)]
    is_json: bool
    body: ForwardedBody
    # False if the node that answers is cut off from its region's majority. Level 1 ignores it.
    reaches_majority: bool = True


Query = DeviceQuery | AbsenceQuery | BorderQuery | RegionRequest
QueryResult = DeviceReport | AbsencePage | BorderList | RegionResponse | QueryFailure
ResultCallback = Callable[[QueryResult], None]


def get_target_index(query: Query) -> int:
    """Return the device of this region that must answer, or NO_DEVICE."""
    if isinstance(query, RegionRequest) and not query.route:
        return query.device_index
    return query.index if isinstance(query, DeviceQuery) else NO_DEVICE


class InspectionRequest(WireStruct, frozen=True, tag=100):
    """An operator's query, on its way from a gateway through the root."""

    nonce: int
    # The request has passed the root. A device can be on both parts of its path.
    is_descending: bool
    query: Query


class InspectionReply(WireStruct, frozen=True, tag=101):
    """The result of an InspectionRequest, on its way back."""

    # As in the request that the sender received.
    nonce: int
    is_descending: bool
    result: QueryResult


class BorderRequest(WireStruct, frozen=True, tag=120):
    """Carries a RegionRequest over a border link."""

    nonce: int
    request: RegionRequest


class BorderReply(WireStruct, frozen=True, tag=121):
    """Carries a BorderRequest's result back."""

    nonce: int
    result: RegionResponse | QueryFailure


InspectionMessage = InspectionRequest | InspectionReply
