"""The status of a fleet, merged from the summaries of its nodes."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from meshfl.client.node import NodeClient, NodeError
from meshfl.client.schema import DeviceGroup, FleetHealth, FleetInfo, NodeSummary

MAX_NAME_COUNT = 3
# Churn of 5% an hour keeps about 1% of the devices out of each round.
ABSENT_ALARM_FRACTION = 0.05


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


class WaitingDevices(Struct):
    """Devices that report the same state and reason."""

    state: str
    reason: str
    device_count: int
    cluster_ids: list[str]
    node_names: list[str]


class ClusterActivity(Struct, frozen=True):
    """Counts of a cluster's members on the nodes that responded."""

    state_counts: dict[str, int]
    serving_head_count: int


class FleetStatus(Struct, frozen=True):
    # The newest epoch on any node that responded; None if none did.
    fleet: FleetInfo | None
    state_counts: dict[str, int]
    # By cluster identifier, for each cluster of `fleet`.
    activity: dict[str, ClusterActivity]
    waiting: list[WaitingDevices]
    nodes: list[NodeStatus]


def count_states(groups: Iterable[DeviceGroup]) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for group in groups:
        counts[group.state] += group.device_count
    return dict(counts.most_common())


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
    """Return paused devices first, then the largest sets."""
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
        )
        for (state, reason), pairs in by_reason.items()
    ]
    return sorted(waiting, key=lambda entry: (entry.state != "paused", -entry.device_count))


def list_alarms(status: FleetStatus) -> list[str]:
    """Return one line for each cause that needs an operator, with the nodes that it affects."""
    node_names = defaultdict(list)
    for node in status.nodes:
        if cause := node.disk_problem or (node.error and f"unavailable: {node.error}"):
            node_names[cause].append(node.name)
    for entry in status.waiting:
        if entry.state == "paused" and entry.reason not in node_names:
            node_names[f"{entry.device_count:,} paused: {entry.reason}"] = entry.node_names
    alarms = [f"{format_names(names)}: {cause}" for cause, names in node_names.items()]
    if conflict := describe_change_conflict(status):
        alarms.append(conflict)
    if status.fleet and (health := status.fleet.health):
        if health.failing_disk_count:
            names = [device.device_id for device in health.worst_devices if device.failing_disk]
            alarms.append(
                f"whole fleet: the disk of {health.failing_disk_count:,} devices is failing, "
                f"such as {', '.join(names[:MAX_NAME_COUNT])}"
            )
        if health.absent_count > ABSENT_ALARM_FRACTION * status.fleet.roster_size:
            alarms.append(f"whole fleet: {health.absent_count:,} devices missed the last round")
        if warning := describe_expiring_certificates(health):
            alarms.append(f"whole fleet: {warning}")
    return alarms


def describe_change_conflict(status: FleetStatus) -> str | None:
    conflicts = (f"{n.name}: {n.change_conflict}" for n in status.nodes if n.change_conflict)
    return next(conflicts, None)


def describe_expiring_certificates(health: FleetHealth) -> str | None:
    if not health.expiring_certificate_count:
        return None
    return (
        f"the certificates of {health.expiring_certificate_count:,} devices expire within 30 days; "
        "run `meshfl device renew`"
    )


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - MAX_NAME_COUNT
    suffix = f" and {omitted_count:,} more" if omitted_count > 0 else ""
    return ", ".join(names[:MAX_NAME_COUNT]) + suffix


def build_status(
    summaries: Mapping[NodeClient, NodeSummary | NodeError], fleet: FleetInfo | None
) -> FleetStatus:
    nodes = []
    groups_by_node = {}
    for node, summary in summaries.items():
        if isinstance(summary, NodeError):
            nodes.append(NodeStatus(node.name, node.url, summary.cause))
        elif fleet and summary.fleet_id != fleet.fleet_id:
            error = f"fleet_id is {summary.fleet_id}: another fleet, or a previous generation"
            nodes.append(NodeStatus(summary.name, node.url, error, summary.epoch))
        else:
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
                )
            )
    groups = [group for node_groups in groups_by_node.values() for group in node_groups]
    activity = count_activity(fleet, groups) if fleet else {}
    return FleetStatus(fleet, count_states(groups), activity, list_waiting(groups_by_node), nodes)
