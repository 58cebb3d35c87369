"""Assesses a host's devices for the fleet's health, and keeps the newest total for its clients."""

import logging
from collections import deque
from collections.abc import Callable, Collection
from typing import NamedTuple

from msgspec.structs import replace

from meshfl.host.accuracy import AccuracyPanel
from meshfl.protocol import levels
from meshfl.protocol.failed_proposer import FailedProposer
from meshfl.protocol.health import CAUSES, STATES, Cause, DeviceProblem, Health, HealthGroup
from meshfl.protocol.records import Epoch
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.status import DeviceStatus, describe_freeze

# The devices of a host report the same few descriptions of a fork, in any order.
RECENT_FORK_COUNT = 8

_OWN_RELEASE_COUNTS = {levels.RELEASE: 1}

_logger = logging.getLogger(__name__)


class HealthReport(NamedTuple):
    health: Health
    epoch_number: int
    arrival_time: float
    # By cluster index in that epoch. Empty if no device of the host has answered under it.
    cluster_ids: tuple[str, ...] = ()


def select_cause(status: DeviceStatus, stale_causes: Collection[str]) -> Cause:
    """A freeze is no cause, or it would displace all faults from the list of the worst devices."""
    if status.state == "paused" and status.reason != describe_freeze(status.cluster_id):
        return "paused"
    if "stuck_sensor" in stale_causes:
        return "stuck_sensor"
    if "old_readings" in stale_causes:
        return "old_readings"
    return "none" if status.state in ("training", "paused") else "waiting"


class HostHealth:
    def __init__(self, get_status: Callable[[int], DeviceStatus | None]) -> None:
        self.newest_report: HealthReport | None = None
        self.accuracy_panel = AccuracyPanel()
        # The number and the cluster identifiers of the newest head of an assessment.
        self._assessed_head: tuple[int, tuple[str, ...]] = -1, ()
        # The round interval of the newest collect wave; None before the first.
        self.proposer_interval_seconds: float | None = None
        # Takes a device's index and status. A driver with a wall clock also checks the readings.
        self.find_stale_causes: Callable[[int, DeviceStatus], Collection[str]] = lambda _, status: (
            ("model",) if status.stale_reason else ()
        )
        self.is_certificate_expiring: Callable[[], bool] = lambda: False
        self.has_duplicate: Callable[[], bool] = lambda: False
        self.get_failed_proposer: Callable[[], FailedProposer | None] = lambda: None
        # A node adds the problems of its links, certificate and reading files.
        self.get_shared_status = self._get_status = get_status
        # The nodes whose revoked certificates this node has recently refused.
        self.revoked_peers: tuple[str, ...] = ()
        self.has_change_conflict = False
        # By device, the count of epochs and of sent bytes at its previous assessment.
        self._traffic_marks: dict[int, tuple[int, int]] = {}
        self._logged_forks: deque[str] = deque(maxlen=RECENT_FORK_COUNT)
        # The devices that know of a fork.
        self._forked_devices: set[int] = set()
        # Of the device that last reported on a fork; None if none has.
        self.is_halted: bool | None = None
        self.max_valid_version: int | None = None

    def record_report(self, health: Health, epoch_number: int, now: float) -> None:
        number, cluster_ids = self._assessed_head
        cluster_ids = cluster_ids if number == epoch_number else ()
        self.newest_report = HealthReport(health, epoch_number, now, cluster_ids)

    def count_forked_devices(self) -> int:
        return max(len(self._forked_devices), int(self.has_duplicate()))

    def record_fork(self, index: int, description: str | None, common_number: int | None) -> None:
        self.is_halted, self.max_valid_version = common_number is not None, common_number
        if description is None:
            self._forked_devices.discard(index)
            return
        self._forked_devices.add(index)
        if description not in self._logged_forks:
            self._logged_forks.append(description)
            _logger.error("%s", description)

    def assess_device(
        self, spec: DeviceSpec, head: Epoch, sent_bytes: int, is_relay: bool, has_failing_disk: bool
    ) -> HealthGroup:
        status = self._get_status(spec.index)
        assert status is not None
        if head.number > self._assessed_head[0]:
            self._assessed_head = head.number, tuple(head.cluster_indexes)
        lag_rounds, serving = 0, status.serving
        if serving is not None and serving.cluster_id in head.cluster_indexes:
            entry = head.record.clusters[head.cluster_indexes[serving.cluster_id]]
            lag_rounds = max(entry.head.round - serving.round, 0)
        pending, cluster_index = None, status.deciding_cluster_index
        # A paused device that lags does not receive its cluster's versions, whatever the record.
        is_pending = status.state in ("training", "recovering") or (
            status.state == "paused" and not lag_rounds
        )
        if is_pending and cluster_index is not None:
            pending = cluster_index, STATES.index(status.state)
            lag_rounds = lag_rounds if status.state == "training" else 0
            status = replace(status, state="training", reason=None, stale_reason=None)
        stale_causes = self.find_stale_causes(spec.index, status)
        is_stale = bool(stale_causes)
        counts = [0] * len(STATES) + [int(lag_rounds > 0), int(is_stale), int(has_failing_disk)]
        counts.append(int(self.is_certificate_expiring()))
        counts.append(int(status.has_fork or self.has_duplicate()))
        failed = self.get_failed_proposer()
        is_failed_proposer = (
            failed is not None and failed.index == spec.index and failed.is_suspected
        )
        counts.append(int(is_failed_proposer))
        counts[state_index := STATES.index(status.state)] = 1
        cause = "failed_proposer" if is_failed_proposer else select_cause(status, stale_causes)
        if head.record.policy.requested_level > levels.MAX_LEVEL:
            cause = max(cause, "old_release", key=CAUSES.index)
        severity = has_failing_disk, lag_rounds, CAUSES.index(cause)
        epoch_bytes = self._measure_epoch_bytes(spec.index, head.record.ancestor_count, sent_bytes)
        problem = DeviceProblem(*severity, is_stale, state_index, spec.device_id)
        health = Health(
            tuple(counts),
            (problem,) if pending or problem.is_reportable() else (),
            ((epoch_bytes, spec.device_id),) if is_relay and epoch_bytes else (),
            _OWN_RELEASE_COUNTS,
            self.revoked_peers,
            self.accuracy_panel.report_device(spec.index, status, head),
            int(self.has_change_conflict),
        )
        return HealthGroup(health, pending)

    def _measure_epoch_bytes(self, index: int, epoch_count: int, sent_bytes: int) -> int:
        """Return the device's mean bytes per epoch since the previous call."""
        marked_count, marked_bytes = self._traffic_marks.get(index, (epoch_count, sent_bytes))
        self._traffic_marks[index] = epoch_count, sent_bytes
        return (sent_bytes - marked_bytes) // max(epoch_count - marked_count, 1)
