"""Builds the bodies of the HTTP API. Long listings come in pages, between which the node runs."""

import shutil
import time
from collections import Counter
from collections.abc import AsyncIterator
from functools import lru_cache
from typing import Any

import msgspec
from pyroaring import BitMap

from meshfl.archive.layout import read_model
from meshfl.client import schema
from meshfl.clustering.partition import decode_partition, decode_record, has_former_clusters
from meshfl.groups.catalog import list_group_ids
from meshfl.membership.locks import Lock, get_lock
from meshfl.membership.member_entries import count_serving_members
from meshfl.node.accuracy_history import describe_accuracy
from meshfl.node.assembly import Node
from meshfl.node.device_status import STOPPED_STATUS
from meshfl.node.storage.export import describe_version
from meshfl.protocol.directive_targets import select_withdrawals
from meshfl.protocol.health import CAUSES, COUNT_NAMES, STATES
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.records import Version
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.status import DeviceStatus

# Each page takes a few milliseconds at most.
DEVICE_PAGE_SIZE = 1000
# The next write may be a round interval away, so little free space counts as a problem already.
MIN_FREE_BYTES = 1 << 20


@lru_cache(maxsize=256)
def build_serving(version: Version | None) -> schema.Serving | None:
    if version is None:
        return None
    return schema.Serving(
        version.cluster_id, version.version, version.round, version.model_hash.hex()
    )


def build_device_info(spec: DeviceSpec, status: DeviceStatus) -> schema.DeviceInfo:
    serving = build_serving(status.serving)
    return schema.DeviceInfo(
        spec.device_id, status.state, status.reason, status.epoch, status.cluster_id, serving
    )


async def iterate_device_pages(node: Node) -> AsyncIterator[list[DeviceSpec]]:
    host = node.host
    specs = list(host.specs.values())
    for start in range(0, len(specs), DEVICE_PAGE_SIZE):
        await node.driver.request_gate.wait_for_listing_turn()
        yield [spec for spec in specs[start : start + DEVICE_PAGE_SIZE] if spec.index in host.specs]


async def find_model(node: Node, model_hash: bytes) -> bytes | None:
    """A model that arrives after its commit is served before any write stores it."""
    if (model := read_model(node.store, model_hash)) is not None:
        return model
    async for specs in iterate_device_pages(node):
        for status in node.list_statuses(specs):
            if status.serving and status.serving.model_hash == model_hash:
                return status.served_model
    return None


async def build_summary(
    node: Node, with_devices: bool = False, *, is_shared: bool = False
) -> schema.NodeSummary:
    """With `is_shared`, the result may cross the mesh."""
    host, config = node.host, node.config
    group_indexes: dict[tuple[Any, ...], int] = {}
    columns = schema.DeviceColumns([], [], [])
    async for specs in iterate_device_pages(node):
        for status in node.list_statuses(specs, is_shared=is_shared):
            state = "stopped" if status is STOPPED_STATUS else status.state
            key = state, status.reason, status.epoch, status.cluster_id, status.serving
            columns.group_indexes.append(group_indexes.setdefault(key, len(group_indexes)))
        if with_devices:
            columns.device_ids.extend(spec.device_id for spec in specs)
            columns.sent_bytes.extend(host.get_sent_bytes(spec.index) for spec in specs)
    counts = Counter(columns.group_indexes)
    groups = [
        schema.DeviceGroup(state, reason, epoch, cluster_id, build_serving(serving), counts[index])
        for (state, reason, epoch, cluster_id, serving), index in group_indexes.items()
    ]
    roster = host.newest_epoch.roster
    return schema.NodeSummary(
        name=config.name,
        fleet_id=config.settings.fleet_id,
        region=node.region.name or None,
        region_names=node.list_active_regions(),
        epoch=host.newest_epoch.number,
        proposer_ids=[host.specs[index].device_id for index in host.get_proposers()],
        groups=groups,
        devices=columns if with_devices else None,
        change_conflict=node.describe_change_conflict(),
        disk_problem=describe_disk_problem(node),
        uptime_seconds=time.monotonic() - node.driver.start_time,
        round_interval_seconds=host.round_interval_seconds,
        nonvoter_count=len(BitMap(host.specs) - roster) if roster else 0,
    )


def describe_disk_problem(node: Node) -> str | None:
    if node.host.disk_problem:
        return node.host.disk_problem
    try:
        free_bytes = shutil.disk_usage(node.store.path).free
    except OSError as error:
        return f"the data directory is unavailable: {error.strerror}"
    return "the disk is full or nearly full" if free_bytes < MIN_FREE_BYTES else None


def build_fleet_health(node: Node) -> schema.FleetHealth | None:
    if (report := node.host.health.newest_report) is None:
        return None
    health, epoch_number, arrival_time, _ = report
    counts = dict(zip(COUNT_NAMES, health.counts, strict=True))
    state_counts = {state: counts[state] for state in STATES}
    return schema.FleetHealth(
        epoch=epoch_number,
        age_seconds=round(max(node.driver.get_time() - arrival_time, 0), 1),
        state_counts=state_counts,
        absent_count=max(len(node.host.newest_epoch.roster) - sum(state_counts.values()), 0),
        lagging_count=counts["lagging"],
        stale_count=counts["stale"],
        failing_disk_count=counts["failing_disk"],
        worst_devices=[
            schema.ProblemDevice(
                p.device_id,
                STATES[p.state_index],
                p.lag_rounds,
                p.is_stale,
                p.has_failing_disk,
                CAUSES[p.cause_index],
            )
            for p in health.worst
        ],
        expiring_certificate_count=counts["expiring_certificate"],
        # A halted node gets no further reports.
        fork_count=max(counts["fork"], node.host.health.count_forked_devices()),
        failed_proposer_count=counts["failed_proposer"],
        release_counts=health.release_counts,
        revoked_peers=list(health.revoked_peers),
        accuracy=describe_accuracy(report),
        change_conflict_count=health.change_conflict_count,
        busiest_relays=[schema.Relay(name, byte_count) for byte_count, name in health.relays],
    )


def build_fleet_info(node: Node) -> schema.FleetInfo:
    epoch = node.host.newest_epoch
    policy = epoch.record.policy
    effective = filter(None, map(policy.get_rollback, epoch.cluster_indexes))
    rollbacks = {r.cluster_id: schema.RollbackInfo(r.version, r.state) for r in effective}
    member_counts = count_serving_members(epoch)
    group_ids = list_group_ids(epoch.partition, epoch.record.catalog)
    clusters = [
        schema.ClusterInfo(
            **describe_version(entry.head),
            member_count=member_count,
            conductance=entry.conductance_permille and entry.conductance_permille / 1000,
            validation_loss=entry.validation_loss,
            frozen=get_lock(entry, policy) is Lock.FROZEN,
            rollback=rollbacks.get(entry.head.cluster_id),
            failed_round_count=entry.failure_count,
            learner_count=len(decode_indexes(entry.learners)),
            group_id=group_id,
            rollback_ranges=[
                (item.target_version, item.last_version)
                for item in select_withdrawals(policy, entry.head.cluster_id)
            ],
            replaced_cluster_ids={
                item.last_version: item.cluster_id
                for item in select_withdrawals(policy, entry.head.cluster_id)
                if item.cluster_id != entry.head.cluster_id
            },
        )
        for entry, member_count, group_id in zip(
            epoch.record.clusters, member_counts, group_ids, strict=True
        )
    ]
    certificates = [
        msgspec.to_builtins(certificate) | {"epoch": decode_record(epoch.partition).estimate_epoch}
        for certificate in (
            decode_partition(epoch.partition).certificates if epoch.partition else ()
        )
    ]
    is_level_pending = policy.requested_level > epoch.record.level
    return schema.FleetInfo(
        fleet_id=node.config.settings.fleet_id,
        region=node.region.name or None,
        region_names=node.list_active_regions(),
        epoch=epoch.number,
        epoch_hash=epoch.hash.hex(),
        roster_size=len(epoch.roster),
        clusters=clusters,
        cut_certificates=certificates,
        health=build_fleet_health(node),
        applied_change_count=policy.change_count,
        applied_change_hash=policy.chain_hash.hex(),
        change_conflict=node.describe_change_conflict(),
        changed_settings=dict(policy.settings),
        revoked_voter_count=len(BitMap(node.changes.revoked_devices) & epoch.roster),
        has_former_clusters=bool(epoch.partition)
        and has_former_clusters(epoch.partition, node.region.cluster_prefix),
        refusal=policy.refusal or None,
        protocol_level=epoch.record.level,
        pending_level=policy.requested_level if is_level_pending else None,
        final_rounds=dict(epoch.record.final_rounds),
    )
