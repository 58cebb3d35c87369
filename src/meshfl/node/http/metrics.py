"""Prometheus metrics of a node. None is labeled by device or holds a reading's value."""

import asyncio
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import get_args

from msgspec.structs import replace
from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from meshfl.client.schema import NodeSummary
from meshfl.client.status import RegionStatus, is_health_outdated, lacks_quorum
from meshfl.membership.member_entries import count_serving_members
from meshfl.node.assembly import Node
from meshfl.node.http.staleness import StaleCause, find_stale_causes
from meshfl.node.http.views import build_fleet_info
from meshfl.protocol.status import State

# The inspection of sensors lets the node run after this time. It takes no turn at the request gate,
# where a scrape of a busy node would exceed Prometheus's timeout.
MAX_SLICE_SECONDS = 0.05
ACCURACY_DESCRIPTIONS = {
    "served_error": "Mean absolute error of the newest day's forecasts, over the mean load.",
    "persistence_error": "The same for repeating the last reading.",
    "bias": "Mean of the forecast minus the reading, over the mean load.",
    "coverage": "Share of the readings within the 80% interval.",
}
HEALTH_DESCRIPTIONS = {
    "fleet_region_unreachable": "1 if no node of the region answers this node through the mesh.",
    "fleet_health_outdated": "1 if the node has no quorum, or its health reports are overdue.",
    "fleet_health_age_seconds": "Time since the newest report arrived.",
    "fleet_devices": "The whole fleet's devices by state.",
    "fleet_problem_devices": "The same by problem.",
    "fleet_release_devices": "The same by release.",
    "fleet_revoked_peers": "Nodes, up to 5, refused for a revoked key in the last day.",
    "fleet_busiest_relay_bytes": "Sent per round.",
    **{f"cluster_{name}": description for name, description in ACCURACY_DESCRIPTIONS.items()},
}


def _list_health_samples(region: RegionStatus) -> Iterator[tuple[str, dict[str, str], float]]:
    """Yield names, labels and values. Counts that are not current are omitted."""
    if region.region:
        yield "fleet_region_unreachable", {}, bool(region.error)
    if region.error:
        return
    is_outdated = region.health_outdated or bool(region.quorum_problem)
    yield "fleet_health_outdated", {}, is_outdated
    if (health := region.health) is None:
        return
    yield "fleet_health_age_seconds", {}, health.age_seconds
    yield "fleet_problem_devices", {"problem": "fork"}, health.fork_count
    if is_outdated:
        return
    for state, count in (*health.state_counts.items(), ("absent", health.absent_count)):
        yield "fleet_devices", {"state": state}, count
    for problem, count in (
        ("lagging", health.lagging_count),
        ("stale", health.stale_count),
        ("failing_disk", health.failing_disk_count),
        ("expiring_certificate", health.expiring_certificate_count),
        ("failed_proposer", health.failed_proposer_count),
        ("change_conflict", health.change_conflict_count),
    ):
        yield "fleet_problem_devices", {"problem": problem}, count
    yield "fleet_revoked_peers", {}, len(health.revoked_peers)
    for release, count in health.release_counts.items():
        yield "fleet_release_devices", {"release": release}, count
    relay_bytes = max((relay.bytes_per_round for relay in health.busiest_relays), default=0)
    yield "fleet_busiest_relay_bytes", {}, relay_bytes
    for row in health.accuracy:
        for name in ACCURACY_DESCRIPTIONS:
            yield f"cluster_{name}", {"cluster_id": row.cluster_id}, getattr(row, name)


class NodeCollector(Collector):
    def __init__(self, node: Node, summary: NodeSummary, other_regions: list[RegionStatus]) -> None:
        self._node, self._summary, self._other_regions = node, summary, other_regions
        self._staleness_metrics: list[Metric] = []

    def collect(self) -> Iterator[Metric]:
        yield from self._collect_counters()
        yield from self._collect_gauges()
        yield from self._collect_labeled_gauges()
        yield from self._staleness_metrics
        yield from self._collect_fleet_health()

    def _collect_fleet_health(self) -> Iterator[Metric]:
        """In a fleet of several regions, each sample has the label `region`."""
        node, summaries = self._node, [self._summary]
        fleet = build_fleet_info(node)
        is_outdated = lacks_quorum(summaries) or is_health_outdated(fleet, summaries)
        if (health := fleet.health) and is_outdated:
            health = replace(health, fork_count=node.host.health.count_forked_devices())
        own_region = RegionStatus(fleet.region, health=health, health_outdated=is_outdated)
        gauges: dict[str, Metric] = {}
        for region in (own_region, *self._other_regions):
            region_label = {"region": region.region} if region.region else {}
            for name, labels, value in _list_health_samples(region):
                if name not in gauges:
                    gauges[name] = GaugeMetricFamily(f"meshfl_{name}", HEALTH_DESCRIPTIONS[name])
                gauges[name].add_sample(gauges[name].name, labels | region_label, value)
        yield from gauges.values()

    def _collect_counters(self) -> Iterator[Metric]:
        node, host = self._node, self._node.host.counters
        link_failure_count = node.transport.link_failure_count + node.host.get_link_failure_count()
        reading_count = node.forecasting.reading_writer.accepted_count if node.forecasting else 0
        for name, description, value in (
            ("messages_sent", "Messages that devices sent.", host.messages_sent),
            ("sent_bytes", "Bytes that devices sent, to any neighbor.", host.bytes_sent),
            ("invalid_messages", "Messages that could not be decoded.", host.invalid_messages),
            ("device_errors", "Exceptions that restarted a device.", host.device_errors),
            ("updates_computed", "Local model updates.", host.updates_computed),
            ("group_commits", "Commits of protocol state.", host.group_commits),
            ("write_failures", "Failed commits of protocol state.", host.write_failures),
            ("commit_seconds", "Time in those commits.", node.state_writer.commit_seconds),
            ("busy_seconds", "Time spent on the protocol and training.", node.driver.busy_seconds),
            ("link_failures", "Links that went down.", link_failure_count),
            ("refused_connections", "Peer connections refused.", node.transport.refusal_count),
            ("posted_readings", "Readings that were acknowledged.", reading_count),
        ):
            yield CounterMetricFamily(f"meshfl_{name}", description, value)

    def _collect_gauges(self) -> Iterator[Metric]:
        node, epoch = self._node, self._node.host.newest_epoch
        expiry = node.credentials.certificate.expiry_unix_seconds
        for name, description, value in (
            ("epoch", "Newest durable epoch.", epoch.number),
            ("roster_size", "Voters in that epoch.", len(epoch.roster)),
            ("proposers", "Devices that are the root of a tree.", len(self._summary.proposer_ids)),
            ("device_changes", "Signed changes known.", node.changes.change_count),
            ("change_conflict", "1 if they conflict.", bool(node.describe_change_conflict())),
            ("loop_lag_seconds", "Delay of the latest timer.", node.transport.loop_lag_seconds),
            ("certificate_expiry_timestamp_seconds", "End of the certificate's validity.", expiry),
        ):
            yield GaugeMetricFamily(f"meshfl_{name}", description, value)

    def _collect_labeled_gauges(self) -> Iterator[Metric]:
        state_counts = dict.fromkeys((*get_args(State), "stopped"), 0)
        for group in self._summary.groups:
            state_counts[group.state] += group.device_count
        yield _build_gauge("devices", "Devices by state.", "state", state_counts)
        link_states = self._node.transport.get_link_states()
        if self._node.transport.field_links:
            # A session outlives its peer; only the link layer notices the silence.
            has_link_up = self._node.host.has_link_up
            link_states = {name: is_up and has_link_up(name) for name, is_up in link_states.items()}
        yield _build_gauge("peer_up", "1 if the link works both ways.", "peer", link_states)
        epoch = self._node.host.newest_epoch
        clusters = epoch.record.clusters
        cluster_ids = [entry.head.cluster_id for entry in clusters]
        for name, description, values in (
            ("cluster_round", "Round of the head.", [entry.head.round for entry in clusters]),
            ("cluster_version", "Version of the head.", [entry.head.version for entry in clusters]),
            ("cluster_members", "Member count.", count_serving_members(epoch)),
        ):
            samples = dict(zip(cluster_ids, values, strict=True))
            yield _build_gauge(name, description, "cluster_id", samples)

    async def inspect_sensors(self) -> None:
        """Call this before `collect`. For thousands of devices, it can take seconds."""
        node, now = self._node, time.time()
        if node.forecasting is None:
            return
        cause_counts, oldest_timestamp = Counter(dict.fromkeys(get_args(StaleCause), 0)), now
        slice_end_time = time.monotonic() + MAX_SLICE_SECONDS
        for index in list(node.host.specs):
            if time.monotonic() >= slice_end_time:
                await asyncio.sleep(0)
                slice_end_time = time.monotonic() + MAX_SLICE_SECONDS
            if (spec := node.host.specs.get(index)) is None:
                continue
            sensor = node.forecasting.workload.get_sensor_status(spec.index)
            for cause in find_stale_causes(
                node.get_status(spec), sensor, node.config.settings, now
            ):
                cause_counts[cause] += 1
            if sensor:
                oldest_timestamp = min(oldest_timestamp, sensor.newest_timestamp)
        description = "Age of a device's newest reading; the maximum over the node's devices."
        self._staleness_metrics = [
            _build_gauge("stale_devices", "Devices with a stale forecast.", "cause", cause_counts),
            GaugeMetricFamily("meshfl_reading_age_seconds", description, now - oldest_timestamp),
        ]


async def encode_metrics(
    node: Node, summary: NodeSummary, other_regions: list[RegionStatus]
) -> bytes:
    registry, collector = CollectorRegistry(), NodeCollector(node, summary, other_regions)
    await collector.inspect_sensors()
    registry.register(collector)
    ProcessCollector(registry=registry)
    return generate_latest(registry)


def _build_gauge(name: str, description: str, label: str, samples: Mapping[str, float]) -> Metric:
    gauge = GaugeMetricFamily(f"meshfl_{name}", description, labels=[label])
    for label_value, value in samples.items():
        gauge.add_metric([label_value], value)
    return gauge
