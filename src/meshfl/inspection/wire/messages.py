"""A query travels up to the root and, for a device, down one path. Its result retraces both.

No field is in kW, and none quotes a reading or a reading file.
"""

from typing import Annotated, Literal

from msgspec import Meta

from meshfl.protocol.records import Version
from meshfl.protocol.status import State
from meshfl.protocol.wire import NO_DEVICE, Count, DeviceIndex, WireStruct

# These keep a reply with an ordinary identifier within one datagram.
MAX_REASON_LENGTH = 600
MAX_DISTANCE_COUNT = 3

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
    "timeout",
]


class DeviceQuery(WireStruct, frozen=True, tag=1):
    index: DeviceIndex


class AbsenceQuery(WireStruct, frozen=True, tag=2):
    """Asks the root for the absent voters from `start_index` on."""

    start_index: DeviceIndex


class DeviceReport(WireStruct, frozen=True, tag=1):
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
    # Device indexes in the encoding of meshfl.protocol.index_runs.
    groups: tuple[tuple[AbsenceBounds, bytes], ...]
    # The `start_index` of the next page; None after the last.
    next_index: DeviceIndex | None
    # The time since the end of the root's newest wave, and whether that had a quorum.
    age_seconds: Count
    has_quorum: bool


class QueryFailure(WireStruct, frozen=True, tag=3):
    cause: FailureCause
    # For "link_down", the two ends of the link, the one nearer to the root first.
    link: tuple[int, int] = (NO_DEVICE, NO_DEVICE)
    # For "absent".
    bounds: AbsenceBounds | None = None


Query = DeviceQuery | AbsenceQuery
QueryResult = DeviceReport | AbsencePage | QueryFailure


class InspectionRequest(WireStruct, frozen=True, tag=100):
    nonce: int
    # The request has passed the root. A device can be on both parts of its path.
    is_descending: bool
    query: Query


class InspectionReply(WireStruct, frozen=True, tag=101):
    # As in the request that the sender received.
    nonce: int
    is_descending: bool
    result: QueryResult


InspectionMessage = InspectionRequest | InspectionReply
