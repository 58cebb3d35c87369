"""The lines that head `meshfl status` and the dashboard: faults, then the operator's actions."""

from collections import defaultdict
from collections.abc import Iterable

from meshfl.client.schema import FleetHealth, FleetInfo
from meshfl.client.status import MAX_NAME_COUNT, FleetStatus, RegionStatus, format_names
from meshfl.protocol.health import MAX_WORST_COUNT

# Churn of 5% an hour keeps about 1% of the devices out of each round.
ABSENT_ALARM_FRACTION = 0.05


def list_alarms(status: FleetStatus) -> list[str]:
    """Return one line for each cause that needs an operator, outages first."""
    node_names = defaultdict(list)
    for node in status.nodes:
        if cause := node.disk_problem or (node.error and f"unavailable: {node.error}"):
            node_names[cause].append(node.name)
    paused = [entry for entry in status.waiting if entry.is_fault]
    for entry in paused:
        if entry.reason not in node_names:
            node_names[f"{entry.device_count:,} paused: {entry.reason}"] = entry.node_names
    alarms = [f"{format_names(names)}: {cause}" for cause, names in node_names.items()]
    alarms += [f"{n.name}: {n.change_conflict}" for n in status.nodes if n.change_conflict][:1]
    outages = [
        f"region {region.region!r} is unreachable: {region.error}"
        for region in status.regions
        if region.region and region.error
    ]
    for region in status.regions:
        if (health := region.health) is None:
            continue
        label = f"region {region.region!r}" if region.region else "whole fleet"
        if not region.health_outdated and health.absent_count > ABSENT_ALARM_FRACTION * (
            region.roster_size or 0
        ):
            outages.append(f"{label}: {health.absent_count:,} devices missed the last round")
        if health.fork_count:
            text = f"{health.fork_count:,} devices report a fork, or a node that runs twice"
            outages.append(f"{label}: {text}" if region.region else text)
        if region.health_outdated:
            alarms.append(f"{label}: unknown; the last report is {health.age_seconds:,.0f} s old")
        else:
            faults = describe_fleet_faults(health, include_paused=not paused)
            alarms += [f"{label}: {text}" for text in faults]
    return outages + alarms


def describe_fleet_faults(health: FleetHealth, *, include_paused: bool) -> list[str]:
    faults, worst = [], health.worst_devices
    if health.failing_disk_count:
        names = [device.device_id for device in worst if device.failing_disk]
        faults.append((f"the disk of {health.failing_disk_count:,} devices is failing", names))
    names = [d.device_id for d in worst if d.cause == "paused" and not d.failing_disk]
    if names and include_paused:
        faults.append(("a fault has paused devices", names))
    if names := [device.device_id for device in worst if device.cause == "stuck_sensor"]:
        faults.append(("sensors may be stuck", names))
    lines = [f"{text}, such as {', '.join(names[:MAX_NAME_COUNT])}" for text, names in faults]
    if health.failed_proposer_count:
        names = [device.device_id for device in worst if device.cause == "failed_proposer"]
        examples = f", such as {', '.join(names[:MAX_NAME_COUNT])}" if names else ""
        lines.append(
            f"{health.failed_proposer_count:,} devices stepped down as the proposer because their "
            f"models kept failing{examples}; if the clusters train now, check those nodes"
        )
    if health.change_conflict_count:
        lines.append(
            f"{health.change_conflict_count:,} devices report that signed changes conflict; end "
            "that with `meshfl device publish --keep local` in the copy of the state directory "
            "that is right"
        )
    if health.expiring_certificate_count:
        lines.append(
            f"the certificates of {health.expiring_certificate_count:,} devices expire within "
            "30 days; run `meshfl device renew`"
        )
    return lines


def list_notices(fleet: FleetInfo, regions: Iterable[RegionStatus]) -> list[str]:
    """Describe a refused change or key, a pending level, the freeze and the newest rollbacks."""
    notices = [f"Refused change: {fleet.refusal}"] if fleet.refusal else []
    healths = [region.health for region in regions if region.health]
    if names := ", ".join(sorted({name for health in healths for name in health.revoked_peers})):
        notices.append(f"Refused in the last day, with a revoked key: {names}")
    if fleet.pending_level is not None:
        worst = (device for health in healths for device in health.worst_devices)
        old_ids = [device.device_id for device in worst if device.cause == "old_release"]
        names = ", ".join(old_ids[:MAX_WORST_COUNT])
        notices.append(
            f"Protocol level {fleet.pending_level} waits for more upgraded devices"
            + (f", such as {names}" if names else "")
        )
    if frozen_ids := [cluster.cluster_id for cluster in fleet.clusters if cluster.frozen]:
        names = "all clusters" if len(frozen_ids) == len(fleet.clusters) else ", ".join(frozen_ids)
        notices.append(f"Frozen until `meshfl fleet resume`: {names}")
    for cluster in fleet.clusters:
        if rollback := cluster.rollback:
            notices.append(
                f"Rollback of {cluster.cluster_id} to version {rollback.version}: {rollback.state}"
            )
    return notices
