"""Bodies of the HTTP API, shared by the server, the client and the OpenAPI document.

Hashes are hexadecimal SHA-256 digests. Class docstrings appear in the OpenAPI document.
"""

from datetime import datetime
from typing import Annotated, Any, Literal

from msgspec import Meta, Struct

from meshfl.protocol.health import Cause
from meshfl.protocol.status import State

Timestamp = Annotated[datetime, Meta(tz=True)]
Probability = Annotated[float, Meta(ge=0, le=1)]
DEFAULT_MIN_PROBABILITY = 0.5
LookupStatus = Literal["pending", "found", "unreachable"]


class ErrorBody(Struct, frozen=True):
    """The cause of a failed request."""

    error: str


class Serving(Struct, frozen=True):
    """The model version that a device serves."""

    cluster_id: str
    version: int
    round: int
    model_hash: str


class DeviceInfo(Struct, frozen=True):
    """A device. `epoch` and `cluster_id` are null until it is confirmed."""

    device_id: str
    state: State
    reason: str | None
    epoch: int | None
    cluster_id: str | None
    serving: Serving | None


class ClusterDistance(Struct, frozen=True):
    """The scale-free distance from a device's signature to a cluster's nearest landmark."""

    cluster_id: str
    distance: float


class DeviceDetails(DeviceInfo, frozen=True):
    """A device of any node. `cluster_distances` has the 3 nearest, or none without a signature."""

    release: str
    cluster_distances: list[ClusterDistance]


class AbsentDevice(Struct, frozen=True):
    """A voter that missed the proposer's last wave. A node does not know its `device_id`.

    The time since its last counted answer lies between the two bounds. `max_absent_seconds` is
    null if the present proposer has not seen it answer, and it may then be absent for far longer.
    """

    device_id: str | None
    index: int
    min_absent_seconds: int
    max_absent_seconds: int | None
    # Like `device_id`, filled in by the client.
    region: str | None = None


class DeviceLookup(Struct, frozen=True):
    """Repeat the request while it is pending. `link` has the indexes of a link that is down."""

    status: LookupStatus
    reason: str | None = None
    device: DeviceDetails | None = None
    absence: AbsentDevice | None = None
    link: list[int] | None = None


class AbsenceLookup(Struct, frozen=True):
    """Repeat the request while it is pending. `next_index` starts the next page, if there is one.

    `age_seconds` and `has_quorum` describe the proposer's last wave.
    """

    status: LookupStatus
    reason: str | None = None
    devices: list[AbsentDevice] = []
    next_index: int | None = None
    age_seconds: int = 0
    has_quorum: bool = False


class BorderLookup(Struct, frozen=True):
    """Repeat the request while it is pending."""

    status: LookupStatus
    reason: str | None = None
    regions: list[str] = []
    # Whether the node that answers is in contact with over half of its region's voters.
    reaches_majority: bool = True


class Forecast(Struct, frozen=True):
    """Load for the steps after `origin`, the timestamp of the last reading used.

    `load_kw` is the mean, so forecasts can be summed. `median_kw`, `lower_kw` and `upper_kw` are
    the 50%, 10% and 90% quantiles. `stale_reason` is null unless `stale`.

    `peak_kw` and `peak_upper_kw` are the 50% and 90% quantiles of the highest load of these steps.
    `overload_probability` is that of import or export over `rating_kw`; null without a rating.
    `weather_issue_time` is that of the newest weather issue that changed these loads. If the
    device has weather and none did, `weather_ignored_reason` has the cause.
    """

    origin: Timestamp
    timestamps: list[Timestamp]
    load_kw: list[float]
    source: Literal["cluster", "local"]
    stale: bool
    serving: Serving | None
    device_id: str
    median_kw: list[float]
    lower_kw: list[float]
    upper_kw: list[float]
    stale_reason: str | None
    peak_kw: float
    peak_upper_kw: float
    rating_kw: float | None = None
    overload_probability: float | None = None
    weather_issue_time: Timestamp | None = None
    weather_ignored_reason: str | None = None


class Overload(Struct, frozen=True):
    """A device's risk of an overload. Fields that a Forecast has mean the same.

    The peaks are those in `direction`, so they are negative for an export. `timestamp` starts the
    step whose interval reaches furthest in it. `onset` starts the first step whose interval exceeds
    the rating in any direction, or equals `timestamp` without one; a node of 0.5.0 gives null.
    """

    device_id: str
    overload_probability: float
    rating_kw: float
    peak_kw: float
    peak_upper_kw: float
    direction: Literal["import", "export"]
    timestamp: Timestamp
    origin: Timestamp
    stale: bool
    stale_reason: str | None
    onset: Timestamp | None = None


class NodeOverloads(Struct, frozen=True):
    """The likely overloads among a node's devices, in no fixed order.

    `rated_count` devices have a rating, `assessed_count` of them a forecast, and `stale_count` of
    those a stale one. A horizon starts at the end of its device's newest reading.
    """

    overloads: list[Overload]
    horizon_seconds: int
    rated_count: int
    assessed_count: int
    stale_count: int


class Reading(Struct, frozen=True, forbid_unknown_fields=True):
    """Mean load in the interval that starts at `timestamp`. A null `load_kw` is a gap."""

    timestamp: Timestamp
    load_kw: float | None


class DeviceReading(Struct, frozen=True, forbid_unknown_fields=True):
    """A reading of any device of the node."""

    device_id: str
    timestamp: Timestamp
    load_kw: float | None


class SavedVersion(Struct, frozen=True):
    """A saved version. `parent_hash` is the `record_hash` of the previous round."""

    cluster_id: str
    version: int
    round: int
    record_hash: str
    parent_hash: str
    model_hash: str
    witnesses: list[str]
    validation_loss: float | None = None


class RollbackInfo(Struct, frozen=True):
    """A cluster's newest `meshfl fleet rollback`. It fails if no reachable device has `version`."""

    version: int
    state: Literal["pending", "committed", "failed"]


class ClusterInfo(Struct, frozen=True):
    """A cluster and the head of its chain. Round 0 means that it has no version yet."""

    cluster_id: str
    member_count: int
    version: int
    round: int
    record_hash: str
    parent_hash: str
    model_hash: str
    conductance: float | None
    validation_loss: float | None
    frozen: bool = False
    rollback: RollbackInfo | None = None
    # The newest rounds in a row whose solution was not finite, raised or validated too badly.
    failed_round_count: int = 0
    # The part of `member_count` that serves the head, but does not count toward the majority.
    learner_count: int = 0
    # Equal for the clusters of one kind of load in all connected regions.
    group_id: str = ""
    # For each committed rollback, oldest first: its target, and the version that it replaced.
    rollback_ranges: list[tuple[int, int]] = []
    # By replaced version, the cluster's identifier at the time, if a recovery has changed it since.
    replaced_cluster_ids: dict[int, str] = {}


class ProblemDevice(Struct, frozen=True):
    """A device that has a failing disk, lags its cluster, or has a `cause`. A freeze is none."""

    device_id: str
    state: State
    lag_rounds: int
    stale: bool
    failing_disk: bool
    cause: Cause = "none"


class Relay(Struct, frozen=True):
    """A device that forwards others' messages."""

    device_id: str
    bytes_per_round: int


class ClusterAccuracy(Struct, frozen=True):
    """Means over `device_count` sampled members, of the forecasts for their newest day of readings.

    Errors are mean absolute errors over that day's mean absolute load: of `median_kw`, and of
    repeating the origin's reading. `bias` is `load_kw` minus the reading, in that unit. `coverage`
    is the share of the readings between `lower_kw` and `upper_kw`.
    """

    cluster_id: str
    device_count: int
    served_error: float
    persistence_error: float
    bias: float
    coverage: float


class AccuracyReport(Struct, frozen=True):
    """The accuracy that reached a node at `timestamp`, by its clock."""

    timestamp: Timestamp
    clusters: list[ClusterAccuracy]


class FleetHealth(Struct, frozen=True):
    """Device counts of the whole fleet, merged over the mesh in the round after `epoch`.

    `absent_count` is the number of voters less the devices that answered.
    """

    epoch: int
    age_seconds: float
    state_counts: dict[State, int]
    absent_count: int
    lagging_count: int
    stale_count: int
    failing_disk_count: int
    worst_devices: list[ProblemDevice]
    busiest_relays: list[Relay]
    # Devices whose node's certificate expires within 90 days.
    expiring_certificate_count: int = 0
    # Devices that report a fork of the chain, or a node that runs twice.
    fork_count: int = 0
    # Devices that stepped down as the proposer in the last day, as their solutions kept failing.
    failed_proposer_count: int = 0
    # The devices that answered, by their release.
    release_counts: dict[str, int] = {}
    # Up to 5 nodes that have tried to connect with a revoked key in the last day.
    revoked_peers: list[str] = []
    # The clusters in which at least 3 devices have a score.
    accuracy: list[ClusterAccuracy] = []
    # Devices whose node's signed changes conflict with those of a peer or of its epoch.
    change_conflict_count: int = 0


class FleetInfo(Struct, frozen=True):
    """The newest epoch known to a node. `epoch` is -1 on a blank data directory."""

    fleet_id: str
    epoch: int
    epoch_hash: str
    roster_size: int
    clusters: list[ClusterInfo]
    cut_certificates: list[dict[str, Any]]
    health: FleetHealth | None = None
    # The `meshfl fleet` commands among this many signed changes are in effect.
    applied_change_count: int = 0
    # The values of `meshfl fleet set`, which replace those of node.toml.
    changed_settings: dict[str, Any] = {}
    # The chain hash of the first `applied_change_count` signed changes.
    applied_change_hash: str = ""
    # As in NodeSummary.
    change_conflict: str | None = None
    # The part of `roster_size` that is revoked, and that the next epoch removes.
    revoked_voter_count: int = 0
    # An earlier epoch had a cluster that `clusters` lacks.
    has_former_clusters: bool = False
    # Why the newest `meshfl fleet set` was refused; null if it took effect.
    refusal: str | None = None
    protocol_level: int = 1
    # The level that `meshfl fleet activate` has asked for, until the fleet reaches it.
    pending_level: int | None = None
    # By identifier, the last round of each cluster that has ended in this generation.
    final_rounds: dict[str, int] = {}
    # The node's region, which the other fields describe, and all regions; null and empty for one.
    region: str | None = None
    region_names: list[str] = []


class DeviceGroup(Struct, frozen=True):
    """The devices of a node that agree in all other fields. Stopped ones are "stopped"."""

    state: State | Literal["stopped"]
    reason: str | None
    epoch: int | None
    cluster_id: str | None
    serving: Serving | None
    device_count: int


class DeviceColumns(Struct, frozen=True):
    """One element per device. `sent_bytes` counts from the start of the node process."""

    device_ids: list[str]
    group_indexes: list[int]
    sent_bytes: list[int]


class NodeSummary(Struct, frozen=True):
    """A node's devices, grouped by status. `devices` is null unless it was requested."""

    name: str
    fleet_id: str
    epoch: int
    proposer_ids: list[str]
    groups: list[DeviceGroup]
    devices: DeviceColumns | None = None
    disk_problem: str | None = None
    uptime_seconds: float = 0.0
    round_interval_seconds: float = 0.0
    # Set while the node's signed changes conflict with those of a peer or of its epoch.
    change_conflict: str | None = None
    # The devices of `groups` that have not joined the roster yet.
    nonvoter_count: int = 0
    # As in FleetInfo.
    region: str | None = None
    region_names: list[str] = []


class ReadingReceipt(Struct, frozen=True, omit_defaults=True):
    """All posted readings are durable. Those at `set_aside_indexes` have outlying dates."""

    reading_count: int
    set_aside_indexes: list[int] = []


# A node verifies about this much of small changes within a request's timeout.
CHANGE_PAGE_BYTES = 100_000


class ChangePage(Struct, frozen=True):
    """A node's chain of signed changes, and about 100 kB of them from number `start` on.

    `parent_hash` covers the changes before `start`, and is null if the node lacks some.
    `shared_settings` are the values of its node.toml that a peer must have too.
    The first page lists the `branch_revocations`: those of conflicting or discarded changes.
    `revoked_voter_count` devices are revoked but still in the roster of its newest `epoch`; null
    without a roster.
    """

    fleet_id: str
    authority_hash: str
    term: int
    change_count: int
    conflict: str | None
    parent_hash: str | None
    changes: list[bytes]
    shared_settings: dict[str, bool | int | float | str] = {}
    branch_revocations: list[bytes] = []
    revoked_voter_count: int | None = None
    epoch: int = 0
    # Empty for the only region of a fleet.
    region: str = ""
    # Those of the authorities after the first, whose hash is `authority_hash`.
    successor_hashes: list[str] = []
    # The roster of `epoch` has only lower device indexes. Releases up to 0.5.0 omit it.
    voter_index_limit: int = 0
    # As in ChangeReceipt.
    reaches_majority: bool = True
    # Like `branch_revocations`, for the directives. They have no effect.
    branch_directives: list[bytes] = []
    # The node that answers, and the hash of all of its changes.
    node: str = ""
    head_hash: str = ""


class ChangeReceipt(Struct, frozen=True):
    """The node holds the operator's first `change_count` signed changes durably.

    `reaches_majority` is false if it had no contact with over half of its region's voters, or if
    the changes have revoked it. Releases up to 0.5.0 omit it.
    """

    change_count: int
    reaches_majority: bool = True


class Health(Struct, frozen=True):
    """A passed liveness or readiness check."""

    status: Literal["ok"]
