"""Checks that no minority trains and no absent cluster is deleted.

These rules need what only a simulation knows: which devices were replaced, and the cluster of each
device that is cut off.
"""

from collections import Counter

from meshfl.faults.actions import Action, ReplaceDevice
from meshfl.protocol.history import Commit, Entry, Propose
from meshfl.simulator.simulation import Simulation


class MinorityCheck:
    def __init__(self, simulation: Simulation) -> None:
        # The first violation of each rule.
        self.violations: dict[str, str] = {}
        self._device_count = len(simulation.plan.placement.device_ids)
        self._replacement_count = 0
        self._proposals: dict[str, Propose] = {}
        # Each device's newest commit as a confirmed member.
        self._commits: dict[int, Commit] = {}
        # Joins of each cluster that its recorded count has never covered. Faults can lose reports.
        self._join_counts: Counter[str] = Counter()
        # By partition hash, the clusters whose members a later partition may have reassigned.
        self._reassigned: set[tuple[str, str | None]] = set()
        simulation.entry_listeners.append(self._observe_entry)
        simulation.action_listeners.append(self._observe_action)

    def _observe_action(self, action: Action) -> None:
        self._replacement_count += isinstance(action, ReplaceDevice)

    def _observe_entry(self, entry: Entry) -> None:
        event = entry.event
        if isinstance(event, Commit) and event.cluster_id is not None:
            for device in entry.devices:
                self._join_counts[event.cluster_id] += self._is_join(device, event)
                self._commits[device] = event
        elif isinstance(event, Propose) and event.epoch_hash not in self._proposals:
            self._proposals[event.epoch_hash] = event
            self._check_roster(event)
            if parent := self._proposals.get(event.parent_hash):
                self._check_clusters(event, parent)

    def _is_join(self, device: int, commit: Commit) -> bool:
        """Return whether `commit` adds `device` to a cluster other than by a repartition."""
        partition_hash = self._get_partition_hash(commit)
        if previous := self._commits.get(device):
            has_moved = previous.cluster_id != commit.cluster_id
            return has_moved and self._get_partition_hash(previous) == partition_hash
        # The device may have missed the bootstrap's survey. Replacements have their own allowance.
        return device < self._device_count

    def _get_partition_hash(self, commit: Commit) -> str:
        return self._proposals[commit.epoch_hash].partition_hash

    def _check_roster(self, record: Propose) -> None:
        voter_count = sum(stop - start for start, stop in record.roster)
        if voter_count < self._device_count - self._replacement_count:
            self.violations.setdefault(
                "fleet_minority",
                f"epoch {record.epoch} has {voter_count} voters for {self._device_count} devices, "
                f"of which {self._replacement_count} were replaced",
            )

    def _check_clusters(self, record: Propose, parent: Propose) -> None:
        member_counts: Counter[str | None] = Counter()
        absent_counts: Counter[str | None] = Counter()
        for commit, count in Counter(self._commits.values()).items():
            if (
                self._get_partition_hash(commit),
                commit.cluster_id,
            ) in self._reassigned and commit.epoch < parent.epoch:
                continue
            member_counts[commit.cluster_id] += count
            absent_counts[commit.cluster_id] += count * (commit.epoch < parent.epoch)
        rounds = {head.cluster_id: head.round for head in record.heads}
        # Members that report leaving lower a count, but none leaves in the first partition's epoch.
        grandparent = self._proposals.get(parent.parent_hash)
        counted_heads = record.heads if grandparent and grandparent.heads else parent.heads
        recorded_counts = {head.cluster_id: head.member_count for head in counted_heads}
        for head in parent.heads:
            absent_count = absent_counts[head.cluster_id] - self._replacement_count
            member_count = member_counts[head.cluster_id]
            recorded_count = min(head.member_count, recorded_counts.get(head.cluster_id, 0))
            uncounted_count = max(0, member_count - recorded_count)
            join_count = min(self._join_counts[head.cluster_id], uncounted_count)
            self._join_counts[head.cluster_id] = join_count
            if 2 * absent_count <= member_count + join_count:
                if record.partition_hash != parent.partition_hash:
                    self._reassigned.update(
                        (p.partition_hash, head.cluster_id)
                        for p in self._proposals.values()
                        if p is not record
                    )
            elif rounds.get(head.cluster_id) != head.round:
                self.violations.setdefault(
                    "cluster_minority" if head.cluster_id in rounds else "deleted_cluster",
                    f"epoch {record.epoch} changes cluster {head.cluster_id}, although "
                    f"{absent_count} of its {member_count} members lack epoch {parent.epoch}",
                )
