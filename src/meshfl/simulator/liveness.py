"""Checks on progress that need to know when faults are active, which a history does not show."""

from collections import deque

from meshfl.checker.liveness import MAX_LAG_ROUNDS
from meshfl.faults.schedule import SlowDisk
from meshfl.node.changes import format_node_name
from meshfl.protocol.history import Decide, Entry, Propose, Save
from meshfl.simulator.simulation import Simulation


class LivenessCheck:
    """A region is live once every cluster has saved, and every device serves, a new version."""

    def __init__(self, simulation: Simulation, region: int = 0) -> None:
        self._simulation, self._region = simulation, region
        self._nodes = set(map(format_node_name, simulation.operators[region].nodes))
        # A proposal that is never decided may have a higher number than later ones.
        self._proposed_epochs = {0}
        self._saved_versions: dict[str, int] = {}
        self._has_progressed = False
        simulation.entry_listeners.append(self._observe_entry)

    def run_until_live(self, timeout_seconds: float) -> bool:
        """Versions count as new if they are first proposed during this call."""
        old_epochs = self._proposed_epochs.copy()
        return self._simulation.run_until(lambda: self._is_live(old_epochs), timeout_seconds)

    def _observe_entry(self, entry: Entry) -> None:
        if entry.node not in self._nodes:
            return
        if isinstance(entry.event, Propose):
            self._proposed_epochs.add(entry.event.epoch)
        elif isinstance(entry.event, Save):
            self._saved_versions[entry.event.cluster_id] = entry.event.version
            self._has_progressed = True

    def _is_live(self, old_epochs: set[int]) -> bool:
        if not self._has_progressed:
            return False
        self._has_progressed = False
        statuses = self._simulation.get_statuses(self._region).values()
        return len(statuses) == self._simulation.operators[self._region].device_count and all(
            status.serving is not None
            and status.serving.version not in old_epochs
            and self._saved_versions.get(status.cluster_id or "", 0) not in old_epochs
            for status in statuses
        )


class ReconnectionCheck:
    """While no fault is active, no device may stay more than MAX_LAG_ROUNDS rounds behind.

    Only rounds that every cluster completes count, and rounds that run back to back count as one.
    """

    def __init__(self, simulation: Simulation) -> None:
        self.violation: str | None = None
        # The end of the faults that the injector does not know of.
        self.faults_end_time = 0.0
        self._simulation = simulation
        options = simulation.plan.options
        write_delays = (f.write_delay_seconds for f in options.faults.faults if type(f) is SlowDisk)
        # After this long without a fault, all connections are up and no slow write is in flight.
        self._settling_seconds = options.profile.redial_seconds + max(write_delays, default=0.0)
        self._full_round_hashes: set[str] = set()
        self._recent_rounds: deque[tuple[float, int]] = deque(maxlen=MAX_LAG_ROUNDS + 1)
        simulation.entry_listeners.append(self._observe_entry)

    def _observe_entry(self, entry: Entry) -> None:
        event = entry.event
        if isinstance(event, Propose) and all(head.version == event.epoch for head in event.heads):
            self._full_round_hashes.add(event.epoch_hash)
        elif isinstance(event, Decide) and event.epoch_hash in self._full_round_hashes:
            self._full_round_hashes.remove(event.epoch_hash)
            self._add_round(entry.time, event.epoch)

    def _add_round(self, time: float, epoch: int) -> None:
        simulation, rounds = self._simulation, self._recent_rounds
        if rounds and time - rounds[-1][0] < simulation.plan.settings.round_interval_seconds / 2:
            return
        rounds.append((time, epoch))
        oldest_time, oldest_epoch = rounds[0]
        settled_time = max(simulation.injector.fault_free_since, self.faults_end_time)
        settled_time += self._settling_seconds
        if self.violation or len(rounds) <= MAX_LAG_ROUNDS or oldest_time < settled_time:
            return
        if lagging := [
            index
            for index, status in simulation.get_statuses().items()
            if status.serving is None or status.serving.version < oldest_epoch
        ]:
            self.violation = (
                f"at {time:.3f} s, device indexes {lagging[:10]} serve none of the {len(rounds)} "
                f"rounds decided without a fault since {oldest_time:.3f} s"
            )
