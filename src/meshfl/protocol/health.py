"""The health of a set of devices, in a bounded size.

A collect wave merges it up the tree, and the propose wave brings the total to every device. It
holds counts, identifiers and scale-free errors, never a reading or a forecast, and no protocol
decision reads it.
"""

from collections.abc import Sequence
from heapq import nlargest
from typing import Annotated, Literal, get_args

from msgspec import Meta, field
from msgspec.structs import replace

from meshfl.protocol.accuracy import MAX_ACCURACY_BYTES, merge_accuracy
from meshfl.protocol.status import State
from meshfl.protocol.wire import ClusterIndex, Count, WireStruct

STATES: tuple[State, ...] = get_args(State)
StateIndex = Annotated[int, Meta(ge=0, lt=len(STATES))]
COUNT_NAMES = (
    *STATES,
    "lagging",
    "stale",
    "failing_disk",
    "expiring_certificate",
    "fork",
    "failed_proposer",
)
# Each entry costs every device about 15 bytes up and 15 bytes down the tree.
MAX_WORST_COUNT = 5
MAX_RELAY_COUNT = 3
MAX_REVOKED_PEER_COUNT = 5
# The devices of any further releases count under OTHER_RELEASES.
MAX_RELEASE_COUNT = 8
OTHER_RELEASES = "other"
# In order of severity. "waiting" is any other state than training, except for a freeze.
Cause = Literal[
    "none", "waiting", "old_readings", "stuck_sensor", "paused", "failed_proposer", "old_release"
]
CAUSES: tuple[Cause, ...] = get_args(Cause)
# Every round gathers the fleet's health, unless rounds are closer together than the sum of these
# times. That bounds its share of the time of nodes that host thousands of devices.
MIN_INTERVAL_SECONDS = 2.0
INTERVAL_SECONDS_PER_VOTER = 0.001


class DeviceProblem(WireStruct, frozen=True, order=True):
    """One unhealthy device. The fields are in order of severity."""

    has_failing_disk: bool
    lag_rounds: Count
    cause_index: Annotated[int, Meta(ge=0, lt=len(CAUSES))]
    is_stale: bool
    state_index: StateIndex
    device_id: str

    def is_reportable(self) -> bool:
        return bool(self.has_failing_disk or self.lag_rounds or self.cause_index)


class Health(WireStruct, frozen=True):
    """Device counts by state, problem and release, and scale-free errors by cluster."""

    # In the order of COUNT_NAMES.
    counts: Annotated[
        tuple[Count, ...], Meta(min_length=len(COUNT_NAMES), max_length=len(COUNT_NAMES))
    ]
    worst: Annotated[tuple[DeviceProblem, ...], Meta(max_length=MAX_WORST_COUNT)]
    # The bytes that each sent per epoch since its previous report, and its identifier.
    relays: Annotated[tuple[tuple[Count, str], ...], Meta(max_length=MAX_RELAY_COUNT)]
    release_counts: Annotated[dict[str, Count], Meta(max_length=MAX_RELEASE_COUNT + 1)] = field(
        default_factory=dict
    )
    # The first names of the nodes that have recently tried to connect with a revoked certificate.
    revoked_peers: Annotated[tuple[str, ...], Meta(max_length=MAX_REVOKED_PEER_COUNT)] = ()
    # The rows of protocol.accuracy, by the cluster indexes of the wave's head.
    accuracy: Annotated[bytes, Meta(max_length=MAX_ACCURACY_BYTES)] = b""
    # The devices whose node knows of conflicting signed changes. Release 0.5.0 drops this count.
    change_conflict_count: Count = 0


class HealthGroup(WireStruct, frozen=True):
    """The health of devices that wait for the same outcome of the round."""

    health: Health
    # The cluster and the present state of devices whose state the next record decides. `health`
    # describes them as training, and lists some in `worst` even if they have no other problem.
    pending: tuple[ClusterIndex, StateIndex] | None = None


def compute_health_interval(voter_count: int) -> float:
    return MIN_INTERVAL_SECONDS + INTERVAL_SECONDS_PER_VOTER * voter_count


def merge_health(parts: Sequence[Health]) -> Health:
    """`parts` describe disjoint sets of devices."""
    if len(parts) == 1:
        return parts[0]
    revoked_peers = {name for part in parts for name in part.revoked_peers}
    return Health(
        tuple(map(sum, zip(*[part.counts for part in parts], strict=True))),
        tuple(nlargest(MAX_WORST_COUNT, [problem for part in parts for problem in part.worst])),
        tuple(nlargest(MAX_RELAY_COUNT, [relay for part in parts for relay in part.relays])),
        _merge_release_counts(parts),
        tuple(sorted(revoked_peers)[:MAX_REVOKED_PEER_COUNT]),
        merge_accuracy([part.accuracy for part in parts]),
        sum(part.change_conflict_count for part in parts),
    )


def _merge_release_counts(parts: Sequence[Health]) -> dict[str, int]:
    totals: dict[str, int] = {}
    for part in parts:
        for release, count in part.release_counts.items():
            totals[release] = totals.get(release, 0) + count
    for release in sorted(totals.keys() - {OTHER_RELEASES})[:-MAX_RELEASE_COUNT]:
        totals[OTHER_RELEASES] = totals.get(OTHER_RELEASES, 0) + totals.pop(release)
    return totals


def merge_health_groups(groups: Sequence[HealthGroup]) -> tuple[HealthGroup, ...]:
    if len(groups) < 2:
        return tuple(groups)
    totals = {
        pending: merge_health([group.health for group in groups if group.pending == pending])
        for pending in dict.fromkeys(group.pending for group in groups)
    }
    # No record changes the busiest relays, so the first group carries those of all.
    relays = merge_health(list(totals.values())).relays
    return tuple(
        HealthGroup(replace(health, relays=() if index else relays), pending)
        for index, (pending, health) in enumerate(totals.items())
    )


def override_state(health: Health, state: State, min_cause: Cause) -> Health:
    """Return `health` with all of its devices in `state`, and stale."""
    device_count = sum(health.counts[: len(STATES)])
    counts = dict(zip(COUNT_NAMES, health.counts, strict=True)) | dict.fromkeys(STATES, 0)
    counts[state] = counts["stale"] = device_count
    worst = (
        replace(
            problem,
            cause_index=max(problem.cause_index, CAUSES.index(min_cause)),
            is_stale=True,
            state_index=STATES.index(state),
        )
        for problem in health.worst
    )
    return replace(health, counts=tuple(counts.values()), worst=tuple(sorted(worst, reverse=True)))
