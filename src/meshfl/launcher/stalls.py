"""Explains why a local fleet completes no round, by asking its nodes."""

from meshfl.admin.discovery import connect_fleet
from meshfl.errors import InputError
from meshfl.launcher.local_fleet import LocalFleet
from meshfl.report.progress import ProgressDisplay

# The nodes are asked once a round is this much overdue, and again at this interval.
STALL_TIMEOUT_SECONDS = 30.0
# They are also asked once if there is no epoch this long after they have all started.
BOOTSTRAP_TIMEOUT_SECONDS = 3.0
# Both timeouts grow with the size of a node, as do a round and the cost of the request.
TIMEOUT_SECONDS_PER_HOSTED_DEVICE = 0.005
STATUS_TIMEOUT_SECONDS = 1.0


class StallReporter:
    """Without `awaits_readings`, it is an error that no device has enough history."""

    def __init__(
        self, local_fleet: LocalFleet, display: ProgressDisplay, *, awaits_readings: bool
    ) -> None:
        self._fleet = local_fleet
        self._display = display
        self._awaits_readings = awaits_readings
        self._report_seconds = 0.0
        hosted_count = max(node.entry.device_count for node in local_fleet.nodes)
        self._extra_timeout_seconds = TIMEOUT_SECONDS_PER_HOSTED_DEVICE * hosted_count

    def report_stall(self) -> None:
        fleet = self._fleet
        if fleet.elapsed_seconds < self._get_deadline_seconds() + self._extra_timeout_seconds:
            return
        self._report_seconds = fleet.elapsed_seconds
        client = connect_fleet(fleet.state_directory, timeout_seconds=STATUS_TIMEOUT_SECONDS)
        status = client.get_status()
        group = max(status.waiting, key=lambda group: group.device_count, default=None)
        if group is None:
            return
        text = f"{group.device_count:,} devices report {group.state}: {group.reason}"
        observers = fleet.observer.list_regions()
        for region, observer in zip(status.regions, observers, strict=False):
            insufficient_count = region.state_counts.get("insufficient_history")
            if insufficient_count == observer.member_count and not self._awaits_readings:
                cause = (
                    f"the region {region.region!r} has insufficient_history"
                    if region.region
                    else text
                )
                raise InputError(f"{cause}; supply more readings, or a larger --train-fraction")
        self._display.log_line(self._report_seconds, text)

    def _get_deadline_seconds(self) -> float:
        fleet, observer = self._fleet, self._fleet.observer
        is_first_report = not self._report_seconds and not observer.heads
        have_all_started = is_first_report and len(observer.node_devices) == len(fleet.nodes)
        if have_all_started and observer.startup_seconds is not None:
            return observer.startup_seconds + BOOTSTRAP_TIMEOUT_SECONDS
        round_seconds = observer.rounds[-1].elapsed_seconds if observer.rounds else 0.0
        interval_seconds = observer.epochs.get_round_interval(fleet.settings.round_interval_seconds)
        due_seconds = round_seconds + interval_seconds * bool(observer.rounds)
        return max(self._report_seconds, due_seconds) + STALL_TIMEOUT_SECONDS
