"""Follows a run through its history entries: who serves what, and when each round completed.

A device is *connected* while it runs in the mesh component that holds a majority of the roster.
A device that has not started yet counts as connected, so that a slow start delays the rounds. A
device that restarted counts again once it is confirmed, or after RECOVERY_ROUND_LIMIT rounds.

A device is a *member* of the fleet if it is in the newest roster, or runs and awaits admission.
An enrolled member is *unobserved* while no history names it. It delays no round.
"""

import math
from collections.abc import Sequence
from operator import attrgetter

import numpy as np
from numpy.typing import NDArray

from meshfl.protocol import history
from meshfl.report.decided_epochs import DecidedEpochs, build_roster_mask
from meshfl.report.observed_run import CompletedRound, ObservedRun, ServedVersion
from meshfl.report.restarts import RECOVERY_ROUND_LIMIT, RestartTracker
from meshfl.report.topology import CutPredicate, Indexes, Mask, ObservedTopology

COMPLETION_PERCENT = 99
# The end of a run interrupts a round. That one counts as unfinished only if it has taken this many
# median rounds, plus the time for a shutdown.
UNFINISHED_ROUND_FACTOR = 3
SHUTDOWN_SECONDS = 3.0
SNAPSHOT_LIMIT = 64

# Bits of a device's exclusion mask. It is connected while the mask is zero.
_STOPPED, _PAUSED, _RECOVERING, _ISOLATED, _REMOVED = 1, 2, 4, 8, 16


class RunObserver(ObservedRun):
    """Consumes the entries of all nodes of a region, roughly in time order.

    `device_ids` and `links` (pairs of rows) are those of the fleet directory. Arguments named
    `time` are on the clock of the entries. Results are in seconds since `start_time`, which
    defaults to the time of the first entry.
    """

    def __init__(
        self,
        device_ids: Sequence[str],
        links: Indexes,
        *,
        start_time: float | None = None,
        snapshot_limit: int = SNAPSHOT_LIMIT,
        fleet_run: ObservedRun | None = None,
    ) -> None:
        super().__init__(start_time, fleet_run)
        self.topology = ObservedTopology(device_ids, links)
        self.epochs = DecidedEpochs(len(device_ids))
        # When the newest epoch was decided.
        self.epoch_seconds = 0.0
        self.proposer_node: str | None = None
        # When the last node had loaded its readings and first started its devices.
        self.startup_seconds: float | None = None
        self.bootstrap_seconds: float | None = None
        self.restarts = RestartTracker()
        self.node_devices: dict[str, Indexes] = {}
        self.connected_count = len(device_ids)
        # Connected devices that serve a round above completed_round.
        self.ahead_count = 0
        # By device index. A device that serves nothing has round 0, and keeps its last position.
        self._exclusions = np.zeros(len(device_ids), np.uint8)
        self._has_started = np.zeros(len(device_ids), np.bool_)
        self._served_rounds = np.zeros(len(device_ids), np.int32)
        self._served_positions = np.full(len(device_ids), -1, np.int32)
        self._byte_counts = np.zeros(len(device_ids), np.int64)
        self._was_in_roster = np.zeros(len(device_ids), np.bool_)
        self._is_unobserved = np.zeros(len(device_ids), np.bool_)
        # As of the newest epoch.
        self._unobserved_count = 0
        self._snapshot_limit = snapshot_limit
        self._is_resumed = False
        # Lower versions precede the last reset of `completed_round`, and count as round 0.
        self._min_counted_version = 0
        self._is_topology_stale = True
        self._proposals: dict[str, history.Propose] = {}
        self._version_positions: dict[history.Serve, int] = {}
        self._round_epochs: dict[int, int] = {}
        self._training_start_seconds: dict[int, float] = {}
        self._recovery_deadlines: dict[int, list[Indexes]] = {}

    @property
    def epoch(self) -> int:
        return self.epochs.newest.epoch

    @property
    def heads(self) -> tuple[history.HeadSummary, ...]:
        return self.epochs.heads

    @property
    def device_count(self) -> int:
        """The number of device indexes, including those of revoked devices."""
        return len(self._exclusions)

    @property
    def is_member(self) -> Mask:
        return ~(self._exclusions & _REMOVED).astype(np.bool_)

    @property
    def member_count(self) -> int:
        return int(np.count_nonzero(self.is_member))

    @property
    def has_majority(self) -> bool:
        present_count = self.connected_count + self._unobserved_count
        return self.connected_count > 0 and 2 * present_count > self.epochs.roster_size

    def list_regions(self) -> list["RunObserver"]:
        return [self]

    def has_member(self, node: str) -> bool:
        return bool((self._exclusions[self.node_devices[node]] & _REMOVED == 0).any())

    def count_nodes(self) -> int:
        """Count the nodes that host a member. Copies of a node have the same first device."""
        return len(
            {self.node_devices[node][0] for node in filter(self.has_member, self.node_devices)}
        )

    def count_never_served(self) -> int:
        is_observed_member = self.is_member & ~self._is_unobserved
        return int(np.count_nonzero(self._served_positions[is_observed_member] < 0))

    def get_running_count(self) -> int:
        is_stopped = self._exclusions & (_STOPPED | _PAUSED) != 0
        return int(np.count_nonzero(self._has_started & ~is_stopped))

    def get_byte_counts(self) -> NDArray[np.int64]:
        """Return the bytes that each device sent after the bootstrap."""
        return self._byte_counts.copy()

    def get_bytes_per_round(self) -> NDArray[np.float64]:
        """Divide the members' byte counts by the epochs with a served version or a freeze.

        An unfinished round at the end of the run adds bytes only.
        """
        numbers = {
            served.version for served in self._version_positions
        } | self.epochs.frozen_numbers
        return self._byte_counts[self.is_member & ~self._is_unobserved] / max(len(numbers), 1)

    def get_served_positions(self) -> NDArray[np.int32]:
        """Return the position in `versions` of the version each device served last, or -1."""
        return self._served_positions.copy()

    def get_row_positions(self, served_positions: NDArray[np.int32]) -> NDArray[np.int32]:
        """Reorder the members' `served_positions` from device indexes to rows."""
        indexes, is_member = self.topology.row_indexes, self.is_member
        # An earlier round's snapshot lacks the indexes of devices that were enrolled later.
        padding = 0, len(is_member) - len(served_positions)
        positions = np.pad(served_positions, padding, constant_values=-1)
        return np.where((indexes >= 0) & is_member[indexes], positions[indexes], -1)

    def find_member_rows(self) -> NDArray[np.intp]:
        """A row that no history names counts unless the histories name all members."""
        indexes, is_member = self.topology.row_indexes, self.is_member
        named_count = sum(is_member[devices].sum() for devices in self.node_devices.values())
        has_unnamed = named_count < is_member.sum()
        return np.flatnonzero(np.where(indexes >= 0, is_member[indexes], has_unnamed))

    def list_servable_positions(self) -> list[int]:
        """A version from before a change of the horizon or the model is no longer served."""
        min_version = self.epochs.newest.min_version
        return [i for served, i in self._version_positions.items() if served.version >= min_version]

    def summarize_restarts(self) -> dict[str, int | None]:
        return self.restarts.summarize_waits()

    def has_finished_round(self, round_number: int) -> bool:
        """Return whether `round_number` or a later round is both completed and saved."""
        index = len(self.rounds) + round_number - self.completed_round - 1
        return self.completed_round >= round_number and any(
            self.get_saved_seconds(completed) is not None
            for completed in self.rounds[max(index, self.first_round_index) :]
        )

    def list_unfinished_rounds(self, default_interval_seconds: float) -> list[float]:
        """Return the age in seconds of each round that was overdue at the end of the run.

        While one round stalls, another becomes due in each interval, or in each median round.
        `default_interval_seconds` applies if the histories record no round interval.
        """
        interval_seconds = self.epochs.get_round_interval(default_interval_seconds)
        age_seconds = self._get_end_seconds() - self._get_due_seconds(interval_seconds)
        if not self.rounds:
            return [age_seconds] if age_seconds > 0 else []
        median_seconds = float(np.median([done.duration_seconds for done in self.rounds]))
        if age_seconds <= UNFINISHED_ROUND_FACTOR * median_seconds + SHUTDOWN_SECONDS:
            return []
        period_seconds = max(interval_seconds, median_seconds) or age_seconds
        round_count = max(int(age_seconds / period_seconds), 1)
        return [age_seconds - index * period_seconds for index in range(round_count)]

    def add_entry(self, entry: history.Entry) -> None:
        seconds = self._advance_clock(entry.time)
        match event := entry.event:
            case history.Vote() | history.Persist():
                pass
            case history.Train():
                self._training_start_seconds.setdefault(event.epoch, seconds)
            case history.Commit():
                if event.cluster_id is not None and self.restarts.has_waiting(entry.devices):
                    self._update_devices(entry.devices, cleared=_RECOVERING)
            case history.Serve():
                self._record_serve(entry.devices, event, seconds)
            case history.WaveEnd():
                self.waves.append((seconds, event))
                self._complete_rounds()
            case history.Propose():
                self._proposals[event.epoch_hash] = event
            case history.Decide():
                self._record_decision(entry, event, seconds)
            case history.Save():
                self._record_save(event, seconds)
            case history.Provision():
                self.provision_devices(entry.node, entry.devices, event.device_ids)
            case history.VisibleRange():
                self.trained_range.add_range(event)
            case history.Start():
                self._record_start(np.array(entry.devices, int), event)
            case history.Stop():
                self.stop_devices(entry.devices)
            case history.Halt():
                self.halt_reasons.append(f"{entry.node}: {event.reason}")
                self.stop_devices(entry.devices)
            case history.Boot():
                self.stop_node(entry.node)
            case history.Traffic():
                self._byte_counts[entry.devices] += np.array(event.byte_counts, int)

    def provision_devices(self, node: str, devices: list[int], device_ids: Sequence[str]) -> None:
        self._extend_arrays(max(devices, default=-1) + 1)
        self._is_unobserved[devices] = False
        self.topology.name_devices(devices, device_ids)
        known = self.node_devices.get(node, np.empty(0, int))
        self.node_devices[node] = np.union1d(known, np.array(devices, int))

    def stop_devices(self, devices: Indexes | list[int]) -> None:
        self.restarts.record_stop(devices)
        self._update_devices(devices, added=_STOPPED, cleared=_PAUSED, served_round=0)
        self._is_topology_stale = True

    def stop_node(self, node: str) -> None:
        """Record a crash, which leaves no entry. Add the node's remaining entries first."""
        if node in self.node_devices:
            self.stop_devices(self.node_devices[node])

    def set_node_paused(self, node: str, is_paused: bool) -> None:
        """Record that a node cannot make progress for now, or that it can again."""
        if node in self.node_devices:
            added, cleared = (_PAUSED, 0) if is_paused else (0, _PAUSED)
            self._update_devices(self.node_devices[node], added=added, cleared=cleared)
            self._refresh_topology()

    def set_cut(self, is_link_cut: CutPredicate | None) -> None:
        """Replace the known cuts. A link that fails in either direction is cut; None heals all."""
        self.topology.is_link_cut = is_link_cut
        self._refresh_topology()

    def _extend_arrays(self, device_count: int) -> None:
        missing_count = device_count - self.device_count
        if missing_count > 0:
            # An enrolled device joins as a restarted one does.
            padding = (0, missing_count)
            self._exclusions = np.pad(self._exclusions, padding, constant_values=_STOPPED)
            self._has_started = np.pad(self._has_started, padding, constant_values=True)
            self._served_rounds = np.pad(self._served_rounds, padding)
            self._served_positions = np.pad(self._served_positions, padding, constant_values=-1)
            self._byte_counts = np.pad(self._byte_counts, padding)
            self._was_in_roster = np.pad(self._was_in_roster, padding)
            self._is_unobserved = np.pad(self._is_unobserved, padding, constant_values=True)

    def _get_end_seconds(self) -> float:
        """Return the end of the run. It extends beyond `end_time` only if the rounds went on."""
        if self.end_time is None or self.start_time is None:
            return self.elapsed_seconds
        end_seconds = min(self.end_time - self.start_time, self.elapsed_seconds)
        has_later_round = self.rounds and (
            self.rounds[-1].start_seconds > end_seconds + SHUTDOWN_SECONDS
        )
        return self.elapsed_seconds if has_later_round else end_seconds

    def _get_due_seconds(self, interval_seconds: float) -> float:
        """Return the latest time at which the next round should start."""
        if not self.rounds:
            return self.epochs.min_due_seconds
        last = self.rounds[-1]
        return max(
            last.start_seconds + interval_seconds, last.elapsed_seconds, self.epochs.min_due_seconds
        )

    def _record_start(self, devices: Indexes, event: history.Start) -> None:
        restarted = devices[self._has_started[devices]]
        if len(restarted) < len(devices):
            self.startup_seconds = self.elapsed_seconds
            self._is_resumed |= event.epoch > 0
        self._has_started[devices] = True
        self._update_devices(devices, cleared=_STOPPED | _PAUSED | _ISOLATED, served_round=0)
        self._is_topology_stale = True
        if len(restarted):
            self.restarts.record_start(restarted)
            self._update_devices(restarted, added=_RECOVERING)
            deadline = self.completed_round + RECOVERY_ROUND_LIMIT
            self._recovery_deadlines.setdefault(deadline, []).append(restarted)

    def _record_decision(self, entry: history.Entry, event: history.Decide, seconds: float) -> None:
        proposal = self._proposals.pop(event.epoch_hash, None)
        if proposal is None or event.epoch < self.epoch:
            return
        if event.epoch > self.epoch:
            self.restarts.round_count += any(h.version == event.epoch for h in proposal.heads)
        self.epochs.add_epoch(proposal, seconds)
        self.epoch_seconds = seconds
        self._update_members(event)
        if self.epochs.take_new_chains(100 - COMPLETION_PERCENT):
            self._reset_completed_round(seconds)
        if entry.node != self.proposer_node:
            self.annotations.append((seconds, f"{entry.node}: hosts the elected proposer"))
        self.proposer_node = entry.node
        if self.bootstrap_seconds is None and self.heads:
            self.bootstrap_seconds = seconds
        # Once per epoch instead of once per stopped device, because it visits every link.
        if self._is_topology_stale:
            self._refresh_topology()
            self._complete_rounds()

    def _update_members(self, decision: history.Decide) -> None:
        self._extend_arrays(max((end for _, end in self.epochs.newest.roster), default=0))
        is_in_roster = build_roster_mask(self.epochs.newest.roster, self.device_count)
        self._was_in_roster |= build_roster_mask(decision.previous_roster, self.device_count)
        is_running = self._has_started & (self._exclusions & _STOPPED == 0)
        is_member, was_member = is_in_roster | (is_running & ~self._was_in_roster), self.is_member
        if (is_member != was_member).any():
            self._update_devices(np.flatnonzero(is_member & ~was_member), cleared=_REMOVED)
            self._update_devices(np.flatnonzero(was_member & ~is_member), added=_REMOVED)
            self._is_topology_stale = True
        self._unobserved_count = int(np.count_nonzero(is_member & self._is_unobserved))

    def _reset_completed_round(self, seconds: float) -> None:
        """Follow the new chains of a repartition, a new horizon or model, or a recovery."""
        if self.completed_round:
            self.annotations.append((seconds, "new chains: the round count follows them"))
        self._recovery_deadlines = {
            deadline - self.completed_round: devices
            for deadline, devices in self._recovery_deadlines.items()
        }
        self.completed_round, self.first_round_index = 0, len(self.rounds)
        self._min_counted_version = self.epoch
        # Position -1 selects the trailing 0.
        versions = np.array([*(served.version for served in self.versions), 0])
        self._served_rounds[versions[self._served_positions] < self.epoch] = 0
        _, self.ahead_count = self._count_devices()
        self._is_topology_stale = True

    def _record_serve(self, devices: list[int], event: history.Serve, seconds: float) -> None:
        if event not in self._version_positions:
            self.versions.append(
                ServedVersion(
                    event.cluster_id, event.version, event.round, event.model_hash, seconds
                )
            )
            self._version_positions[event] = len(self.versions) - 1
            self._round_epochs[event.round] = event.version
        self.restarts.record_serve(devices)
        indexes = np.array(devices, int)
        self._served_positions[indexes] = self._version_positions[event]
        served_round = event.round if event.version >= self._min_counted_version else 0
        self._update_devices(indexes, cleared=_RECOVERING, served_round=served_round)
        isolated = indexes[self._exclusions[indexes] & _ISOLATED != 0]
        if len(isolated) and not self._is_topology_stale:
            linked = self.topology.detect_unknown_links(isolated, event.version)
            self._update_devices(linked, cleared=_ISOLATED)
        self._complete_rounds()

    def _update_devices(
        self,
        devices: Indexes | list[int],
        *,
        added: int = 0,
        cleared: int = 0,
        served_round: int | None = None,
    ) -> None:
        """Change exclusion bits and the served round, and adjust the counts in O(len(devices))."""
        indexes = np.asarray(devices, int)
        connected_before, ahead_before = self._count_devices(indexes)
        self._exclusions[indexes] = self._exclusions[indexes] & (0xFF ^ cleared) | added
        if served_round is not None:
            self._served_rounds[indexes] = served_round
        connected_after, ahead_after = self._count_devices(indexes)
        self.connected_count += connected_after - connected_before
        self.ahead_count += ahead_after - ahead_before

    def _count_devices(self, devices: Indexes | slice = slice(None)) -> tuple[int, int]:
        rounds = self._served_rounds[devices][self._exclusions[devices] == 0]
        return len(rounds), int(np.count_nonzero(rounds > self.completed_round))

    def _refresh_topology(self) -> None:
        exclusions = self._exclusions
        exclusions &= 0xFF ^ _ISOLATED
        is_running = exclusions & (_STOPPED | _PAUSED) == 0
        is_isolated = self.topology.find_isolated_devices(
            is_running, self.node_devices.values(), self.epoch
        )
        exclusions[is_isolated] |= _ISOLATED
        self.connected_count, self.ahead_count = self._count_devices()
        self._is_topology_stale = False

    def _is_next_round_complete(self) -> bool:
        threshold = COMPLETION_PERCENT * self.connected_count
        return self.has_majority and 100 * self.ahead_count >= threshold

    def _complete_rounds(self) -> None:
        while self._is_next_round_complete():
            self.completed_round += 1
            _, self.ahead_count = self._count_devices()
            # Chains may have had rounds before this run, or before they reset the count.
            is_catching_up = len(self.rounds) == self.first_round_index and (
                self._is_resumed or self.first_round_index > 0
            )
            if not (is_catching_up and self._is_next_round_complete()):
                self.rounds.append(self._build_completed_round())
            for devices in self._recovery_deadlines.pop(self.completed_round, ()):
                self._update_devices(devices, cleared=_RECOVERING)

    def _build_completed_round(self) -> CompletedRound:
        positions = self.get_served_positions()
        is_counted = self._exclusions == 0
        counted = positions[is_counted & (self._served_rounds >= self.completed_round)]
        versions = sorted((self.versions[i] for i in np.unique(counted)), key=attrgetter("round"))
        previous_seconds = self.rounds[-1].elapsed_seconds if self.rounds else 0.0
        # A version is trained under the epoch that precedes it.
        training_epoch = self._round_epochs.get(self.completed_round, 0) - 1
        start_seconds = self._training_start_seconds.get(training_epoch, previous_seconds)
        if self.rounds:
            # An election, or epochs that a cluster skipped, may have delayed the training.
            due_seconds = self._get_due_seconds(self.epochs.get_round_interval(math.inf))
            start_seconds = min(start_seconds, due_seconds)
        return CompletedRound(
            round=self.completed_round,
            start_seconds=start_seconds,
            elapsed_seconds=self.elapsed_seconds,
            connected_count=self.connected_count,
            cluster_rounds={version.cluster_id: version.round for version in versions},
            served_positions=positions if len(self.rounds) < self._snapshot_limit else None,
        )
