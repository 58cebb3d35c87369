"""The status of a fleet, merged from the summaries of its nodes."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from msgspec import Struct
from msgspec.structs import replace

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.regions import join_fleets
from meshfl.client.schema import DeviceGroup, FleetHealth, FleetInfo, NodeSummary
from meshfl.protocol.health import compute_health_interval
from meshfl.protocol.status import NO_QUORUM, describe_freeze

MAX_NAME_COUNT = 3
NO_NODE_CAUSE = "none of its nodes was queried, or reached across a border"
# A slow round may delay the fleet's health by this long.
HEALTH_GRACE_SECONDS = 30.0


class NodeStatus(Struct, frozen=True):
    name: str
    url: str
    # Set if the node did not respond, or belongs to another generation.
    error: str | None = None
    epoch: int | None = None
    state_counts: dict[str, int] = {}
    proposer_ids: list[str] = []
    disk_problem: str | None = None
    change_conflict: str | None = None
    # None in a fleet of one region, and for a node that is known only by its URL and is silent.
    region: str | None = None


class WaitingDevices(Struct):
    """Devices that report the same state and reason."""

    state: str
    reason: str
    device_count: int
    cluster_ids: list[str]
    node_names: list[str]
    # The devices are paused, and not by a freeze alone.
    is_fault: bool = False


class ClusterActivity(Struct, frozen=True):
    """Counts of a cluster's members on the nodes that responded."""

    state_counts: dict[str, int]
    serving_head_count: int


class RegionStatus(Struct, frozen=True):
    # None for the only region of a fleet.
    region: str | None
    # Set if no node of the region responded. The other fields are then empty.
    error: str | None = None
    fleet_id: str | None = None
    epoch: int | None = None
    roster_size: int | None = None
    state_counts: dict[str, int] = {}
    health: FleetHealth | None = None
    health_outdated: bool = False
    changed_settings: dict[str, Any] = {}
    # The devices' reason, if none of those on the nodes that responded has a quorum.
    quorum_problem: str | None = None


class FleetStatus(Struct, frozen=True):
    # The newest epoch on any node that responded; None if none did. See also `join_fleets`.
    fleet: FleetInfo | None
    state_counts: dict[str, int]
    # By cluster identifier, for each cluster of `fleet`.
    activity: dict[str, ClusterActivity]
    waiting: list[WaitingDevices]
    nodes: list[NodeStatus]
    # `fleet.health` describes the past only.
    health_outdated: bool = False
    regions: list[RegionStatus] = []


def count_states(groups: Iterable[DeviceGroup]) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for group in groups:
        counts[group.state] += group.device_count
    return dict(counts.most_common())


def count_voters(summary: NodeSummary) -> int:
    return sum(group.device_count for group in summary.groups) - summary.nonvoter_count


def count_activity(fleet: FleetInfo, groups: list[DeviceGroup]) -> dict[str, ClusterActivity]:
    activity = {}
    for cluster in fleet.clusters:
        members = [group for group in groups if group.cluster_id == cluster.cluster_id]
        serving_head_count = sum(
            group.device_count
            for group in members
            if group.serving
            and group.serving.cluster_id == cluster.cluster_id
            and group.serving.version >= cluster.version
        )
        activity[cluster.cluster_id] = ClusterActivity(count_states(members), serving_head_count)
    return activity


def list_waiting(groups_by_node: Mapping[str, list[DeviceGroup]]) -> list[WaitingDevices]:
    """Return faults first, then the largest sets."""
    by_reason = defaultdict(list)
    for name, groups in groups_by_node.items():
        for group in groups:
            if group.reason:
                by_reason[group.state, group.reason].append((name, group))
    waiting = [
        WaitingDevices(
            state,
            reason,
            device_count=sum(group.device_count for _, group in pairs),
            cluster_ids=sorted({group.cluster_id for _, group in pairs if group.cluster_id}),
            node_names=list(dict.fromkeys(name for name, _ in pairs)),
            is_fault=state == "paused"
            and not reason.startswith(describe_freeze(pairs[0][1].cluster_id)),
        )
        for (state, reason), pairs in by_reason.items()
    ]
    return _sort_waiting(waiting)


def _sort_waiting(waiting: Iterable[WaitingDevices]) -> list[WaitingDevices]:
    return sorted(waiting, key=lambda entry: (not entry.is_fault, -entry.device_count))


def describe_other_fleet(summary: NodeSummary) -> str:
    return f"fleet_id is {summary.fleet_id}: another fleet, or a previous generation"


def lacks_quorum(summaries: Sequence[NodeSummary]) -> bool:
    groups = (group for summary in summaries for group in summary.groups)
    return all(NO_QUORUM in (group.reason or "") for group in groups if group.state != "stopped")


def is_health_outdated(fleet: FleetInfo, summaries: Sequence[NodeSummary]) -> bool:
    """Return whether the nodes have lost the quorum, or missed reports, since their last one."""
    if fleet.health is None or lacks_quorum(summaries):
        return fleet.health is not None
    round_seconds = max(summary.round_interval_seconds for summary in summaries)
    interval_seconds = round_seconds + compute_health_interval(fleet.roster_size)
    return fleet.health.age_seconds > 2 * interval_seconds + HEALTH_GRACE_SECONDS


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_NAME_COUNT
    suffix = f" and {omitted_count:,} more" if omitted_count > 0 else ""
    return ", ".join(names[:MAX_NAME_COUNT]) + suffix


def build_status(
    summaries: Mapping[NodeClient, NodeSummary | NodeError],
    fleet: FleetInfo | None,
    region_name: str = "",
) -> FleetStatus:
    nodes, current = [], []
    groups_by_node = {}
    for node, summary in summaries.items():
        if isinstance(summary, NodeError):
            known_region = None if node.name == node.url else region_name or None
            nodes.append(NodeStatus(node.name, node.url, summary.cause, region=known_region))
        elif fleet and summary.fleet_id != fleet.fleet_id:
            error = describe_other_fleet(summary)
            nodes.append(NodeStatus(summary.name, node.url, error, summary.epoch))
        else:
            current.append(summary)
            groups_by_node[summary.name] = summary.groups
            counts = count_states(summary.groups)
            nodes.append(
                NodeStatus(
                    summary.name,
                    node.url,
                    None,
                    summary.epoch,
                    counts,
                    summary.proposer_ids,
                    summary.disk_problem,
                    summary.change_conflict,
                    summary.region,
                )
            )
    groups = [group for node_groups in groups_by_node.values() for group in node_groups]
    if fleet and fleet.health:
        # A node knows of its duplicate before the next health wave tells the others.
        count = sum((group.reason or "").startswith("duplicate:") for group in groups)
        health = replace(fleet.health, fork_count=max(fleet.health.fork_count, count))
        fleet = replace(fleet, health=health)
    activity = count_activity(fleet, groups) if fleet else {}
    state_counts = count_states(groups)
    is_outdated = fleet is not None and is_health_outdated(fleet, current)
    if fleet is None:
        error = next((node.error for node in nodes if node.error), NO_NODE_CAUSE)
        region = RegionStatus(region_name or None, error)
    else:
        reasons = (group.reason for group in groups if group.state != "stopped")
        region = RegionStatus(
            region_name or None,
            None,
            fleet.fleet_id,
            fleet.epoch,
            fleet.roster_size,
            state_counts,
            fleet.health,
            is_outdated,
            fleet.changed_settings,
            next(reasons, None) if lacks_quorum(current) else None,
        )
    waiting = list_waiting(groups_by_node)
    return FleetStatus(fleet, state_counts, activity, waiting, nodes, is_outdated, [region])


def build_unreachable_status(region_name: str, cause: str) -> FleetStatus:
    return FleetStatus(None, {}, {}, [], [], regions=[RegionStatus(region_name, cause)])


def join_statuses(statuses: Sequence[FleetStatus]) -> FleetStatus:
    """Join those of the regions."""
    if len(statuses) == 1:
        return statuses[0]
    fleets = [status.fleet for status in statuses if status.fleet]
    state_counts = sum((Counter(status.state_counts) for status in statuses), Counter[str]())
    fleet = join_fleets(fleets, len(statuses)) if fleets else None
    return FleetStatus(
        fleet and replace(fleet, health=fleet.health if len(fleets) > 1 else None),
        dict(state_counts.most_common()),
        {key: value for status in statuses for key, value in status.activity.items()},
        _sort_waiting(entry for status in statuses for entry in status.waiting),
        [node for status in statuses for node in status.nodes],
        any(status.health_outdated for status in statuses),
        [region for status in statuses for region in status.regions],
    )
