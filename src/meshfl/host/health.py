"""Assesses a host's devices for the fleet's health, and keeps the newest total for its clients."""

from collections.abc import Callable
from typing import NamedTuple

from meshfl.protocol.health import STATES, DeviceProblem, Health
from meshfl.protocol.records import Epoch
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.status import DeviceStatus


class HealthReport(NamedTuple):
    health: Health
    epoch_number: int
    arrival_time: float


class HostHealth:
    def __init__(self, get_status: Callable[[int], DeviceStatus | None]) -> None:
        self.newest_report: HealthReport | None = None
        # Takes a device's index and status. A driver with a wall clock also checks the readings.
        self.is_stale: Callable[[int, DeviceStatus], bool] = lambda _, status: bool(
            status.stale_reason
        )
        self.is_certificate_expiring: Callable[[], bool] = lambda: False
        self._get_status = get_status
        # By device, the count of epochs and of sent bytes at its previous assessment.
        self._traffic_marks: dict[int, tuple[int, int]] = {}

    def assess_device(
        self, spec: DeviceSpec, head: Epoch, sent_bytes: int, is_relay: bool, has_failing_disk: bool
    ) -> Health:
        status = self._get_status(spec.index)
        assert status is not None
        lag_rounds, serving = 0, status.serving
        if serving is not None and serving.cluster_id in head.cluster_indexes:
            entry = head.record.clusters[head.cluster_indexes[serving.cluster_id]]
            lag_rounds = max(entry.head.round - serving.round, 0)
        is_idle, is_stale = status.state != "training", self.is_stale(spec.index, status)
        counts = [0] * len(STATES) + [int(lag_rounds > 0), int(is_stale), int(has_failing_disk)]
        counts.append(int(self.is_certificate_expiring()))
        counts[state_index := STATES.index(status.state)] = 1
        severity = has_failing_disk, lag_rounds, is_idle, is_stale
        epoch_count = head.record.ancestor_count
        marked_count, marked_bytes = self._traffic_marks.get(spec.index, (epoch_count, sent_bytes))
        self._traffic_marks[spec.index] = epoch_count, sent_bytes
        epoch_bytes = (sent_bytes - marked_bytes) // max(epoch_count - marked_count, 1)
        return Health(
            tuple(counts),
            (DeviceProblem(*severity, state_index, spec.device_id),) if any(severity) else (),
            ((epoch_bytes, spec.device_id),) if is_relay and epoch_bytes else (),
        )
