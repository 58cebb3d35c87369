"""`meshfl status`."""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from meshfl.cli import client_options as options
from meshfl.cli.shared_options import expand_options
from meshfl.client.alarms import list_alarms, list_notices
from meshfl.client.regions import describe_regions
from meshfl.client.schema import ClusterInfo, FleetHealth, FleetInfo
from meshfl.client.status import FleetStatus, NodeStatus, RegionStatus, format_names
from meshfl.errors import MeshflError

MAX_ROW_COUNT = 16
MAX_CLUSTER_COUNT = 64


@expand_options
def run_status(
    client_options: options.ClientOptions,
    region: options.RegionOption = None,
    as_json: options.JsonOption = False,
) -> None:
    """Show the clusters and nodes of a running fleet, and what its devices wait for."""
    client = client_options.create_client(region)
    status = client.get_status()
    if as_json:
        options.print_json(status)
    if status.fleet is None:
        if (node := next((node for node in status.nodes if node.error), None)) is None:
            raise MeshflError(f"no queried node is in the region {region!r}")
        raise MeshflError(f"0 of {len(status.nodes)} nodes responded; {node.url}: {node.error}")
    if not as_json:
        print_clusters(status, status.fleet)
        print_waiting(status)
        print_nodes(status)
        if status.fleet.health and not status.health_outdated:
            print_health(status.fleet.health, status.fleet.region)


def format_counts(state_counts: Mapping[str, int]) -> str:
    return ", ".join(f"{count:,} {state}" for state, count in state_counts.items()) or "none"


def print_first_rows(headers: Sequence[str], rows: Sequence[Sequence[object]]) -> None:
    options.print_table(headers, rows[:MAX_ROW_COUNT])
    if len(rows) > MAX_ROW_COUNT:
        print(f"{len(rows) - MAX_ROW_COUNT} more rows are in the output of --json.")


def print_clusters(status: FleetStatus, fleet: FleetInfo) -> None:
    available_count = sum(node.error is None for node in status.nodes)
    if len(status.regions) > 1:
        reached_count = sum(region.error is None for region in status.regions)
        print(f"Regions: {reached_count} of {len(status.regions)}, {fleet.roster_size:,} voters")
    else:
        print(f"Fleet {fleet.fleet_id}: epoch {fleet.epoch}, {fleet.roster_size:,} voters")
    print(f"Nodes: {available_count} of {len(status.nodes)} available")
    print(f"Devices on these nodes: {format_counts(status.state_counts)}")
    if fleet.changed_settings:
        print("Changed settings:", *(f"{k}={v}" for k, v in fleet.changed_settings.items()))
    print_regional_settings(status.regions, fleet)
    for alarm in list_alarms(status)[:MAX_ROW_COUNT]:
        print(f"Warning: {alarm}")
    for notice in list_notices(fleet, status.regions):
        print(notice)
    if len(status.regions) > 1:
        print_regions(status.regions)
    activity = status.activity
    clusters = [c for c in fleet.clusters if c.member_count or activity[c.cluster_id].state_counts]
    options.print_table(
        ("Cluster", "Members", "Round", "Version", "Validation loss", "Serving head", "Devices"),
        [
            (
                cluster.cluster_id,
                f"{cluster.member_count:,}",
                cluster.round,
                cluster.version if cluster.round else None,
                None if cluster.validation_loss is None else f"{cluster.validation_loss:.4f}",
                *describe_activity(status, cluster),
            )
            for cluster in clusters[:MAX_CLUSTER_COUNT]
        ],
    )
    if len(clusters) > MAX_CLUSTER_COUNT:
        print(f"{len(clusters) - MAX_CLUSTER_COUNT} more clusters are shown by --region or --json.")


def print_regional_settings(regions: Sequence[RegionStatus], fleet: FleetInfo) -> None:
    """Print the changed settings that only some regions have."""
    names_by_setting = defaultdict(list)
    for region in regions:
        for name, value in region.changed_settings.items() - fleet.changed_settings.items():
            names_by_setting[f"{name}={value}"].append(region.region or "")
    for setting, names in sorted(names_by_setting.items()):
        print(f"Changed only in the {describe_regions(names)}: {setting}")


def print_regions(regions: Sequence[RegionStatus]) -> None:
    """List every region, the unreachable ones first."""
    options.print_table(
        ("Region", "Epoch", "Voters", "Health"),
        [
            (r.region, r.epoch, r.roster_size and f"{r.roster_size:,}", describe_region(r))
            for r in sorted(regions, key=lambda region: region.error is None)
        ],
    )


def describe_region(region: RegionStatus) -> str:
    if region.error:
        return f"unreachable: {region.error}"
    if region.quorum_problem:
        return f"paused: {region.quorum_problem}"
    if region.health is None or region.health_outdated:
        return f"unknown; on the queried nodes: {format_counts(region.state_counts)}"
    return format_health_counts(region.health)


def format_health_counts(health: FleetHealth) -> str:
    counts = *health.state_counts.items(), ("absent", health.absent_count)
    return format_counts({state: count for state, count in counts if count})


def describe_activity(status: FleetStatus, cluster: ClusterInfo) -> tuple[str, str]:
    """Return the columns "Serving head" and "Devices"."""
    activity, prefix = status.activity[cluster.cluster_id], "frozen; " if cluster.frozen else ""
    counts = dict(activity.state_counts)
    if (unknown_count := cluster.member_count - sum(counts.values())) > 0:
        counts["unknown"] = unknown_count
    serving = f"{activity.serving_head_count:,}" if activity.state_counts else "unknown"
    return serving, prefix + format_counts(counts)


def print_waiting(status: FleetStatus) -> None:
    print_first_rows(
        ("State", "Devices", "Nodes", "Reason"),
        [
            (entry.state, f"{entry.device_count:,}", format_names(entry.node_names), entry.reason)
            for entry in status.waiting
        ],
    )


def describe_node(node: NodeStatus) -> str:
    if node.error:
        return f"unavailable: {node.error}"
    return "; ".join(filter(None, [format_counts(node.state_counts), node.disk_problem]))


def print_nodes(status: FleetStatus) -> None:
    nodes = sorted(
        status.nodes,
        key=lambda node: (not node.error, not node.disk_problem, "paused" not in node.state_counts),
    )
    has_regions = len(status.regions) > 1
    print_first_rows(
        ("Node", *["Region"] * has_regions, "URL", "Epoch", "Devices"),
        [
            (
                node.name + (" (proposer)" if node.proposer_ids else ""),
                *[node.region] * has_regions,
                node.url,
                node.epoch,
                describe_node(node),
            )
            for node in nodes
        ],
    )


def print_health(health: FleetHealth, region_name: str | None) -> None:
    label = f"Region {region_name!r}" if region_name else "Whole fleet"
    print(f"\n{label}, {health.age_seconds:,.0f} s ago: {format_health_counts(health)}")
    print(
        f"Problems: {health.lagging_count:,} lagging, {health.stale_count:,} stale, "
        f"{health.failing_disk_count:,} with a failing disk"
    )
    print(f"Releases: {format_counts(dict(sorted(health.release_counts.items())))}")
    options.print_table(
        ("Worst device", "State", "Rounds behind", "Stale", "Disk", "Cause"),
        [
            (
                d.device_id,
                d.state,
                d.lag_rounds,
                "yes" if d.stale else "no",
                "failing" if d.failing_disk else "ok",
                d.cause,
            )
            for d in health.worst_devices
        ],
    )
    options.print_table(
        ("Busiest relay", "kB per round"),
        [(r.device_id, f"{r.bytes_per_round / 1000:,.1f}") for r in health.busiest_relays],
    )
