"""Checks that no minority trains, no count is too low, and no absent cluster is deleted.

These rules need what only a simulation knows: which devices were revoked, and the cluster of each
device that is cut off.
"""

from collections import Counter, defaultdict
from itertools import chain, starmap

from pyroaring import BitMap

from meshfl.checker.members import list_learners
from meshfl.protocol.history import (
    Choose,
    ClusterChoice,
    Commit,
    Entry,
    HeadSummary,
    Propose,
    Train,
)
from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.records import get_cluster_number
from meshfl.simulator.simulation import Simulation


def _is_rename(record: Propose, parent: Propose) -> bool:
    """Return whether `record` restarts all chains under new identifiers, as a new horizon does."""
    return len(record.heads) == len(parent.heads) and all(
        new.round == 0
        and new.cluster_id != old.cluster_id
        and get_cluster_number(new.cluster_id) == get_cluster_number(old.cluster_id)
        for new, old in zip(record.heads, parent.heads, strict=True)
    )


class MinorityCheck:
    def __init__(self, simulation: Simulation) -> None:
        # The first violation of each rule.
        self.violations: dict[str, str] = {}
        self._first_roster = BitMap(range(len(simulation.plan.placement.device_ids)))
        self._revoked = simulation.revoked_devices
        # By epoch hash.
        self._proposals: dict[str, Propose] = {}
        self._rosters: dict[str, BitMap] = {}
        # Each device's newest commit as a member.
        self._commits: dict[int, Commit] = {}
        # By epoch hash and cluster identifier, the devices that committed the epoch as members.
        self._members: dict[tuple[str, str], BitMap] = defaultdict(BitMap)
        # By epoch number and cluster identifier.
        self._learners: dict[tuple[int, str], BitMap] = defaultdict(BitMap)
        # The cluster index that each device chose: by partition hash; the same, if the choice
        # reached the proposer; and by the hash of the record that counted it.
        self._choices: dict[str, dict[int, int]] = defaultdict(dict)
        self._counted_choices: dict[str, dict[int, int]] = {}
        self._record_choices: dict[str, dict[int, int]] = {}
        self._newest_epoch = 0
        simulation.entry_listeners.append(self._observe_entry)

    def _observe_entry(self, entry: Entry) -> None:
        event = entry.event
        if isinstance(event, Commit) and event.epoch_hash in self._proposals:
            self._observe_commit(entry.devices, event)
        elif isinstance(event, Train):
            if learners := self._learners[event.epoch, event.cluster_id] & BitMap(entry.devices):
                message = f"device index {learners[0]} trains as a learner in epoch {event.epoch}"
                self.violations.setdefault("learner_training", message)
        elif isinstance(event, ClusterChoice):
            self._choices[event.partition_id] |= dict.fromkeys(entry.devices, event.cluster_index)
        elif isinstance(event, Choose):
            self._observe_choose(event)
        elif isinstance(event, Propose) and event.epoch_hash not in self._proposals:
            self._proposals[event.epoch_hash] = event
            self._rosters[event.epoch_hash] = BitMap(chain(*starmap(range, event.roster)))
            self._check_roster(event)
            parent = self._proposals.get(event.parent_hash)
            if parent and parent.partition_hash != event.partition_hash:
                choices = self._counted_choices.get(event.partition_hash, {})
                self._record_choices[event.epoch_hash] = choices
            # A record whose parent already has a committed successor is never decided.
            if parent and parent.epoch >= self._newest_epoch:
                self._check_clusters(event, parent)

    def _observe_commit(self, devices: list[int], commit: Commit) -> None:
        record = self._proposals[commit.epoch_hash]
        self._newest_epoch = max(self._newest_epoch, commit.epoch)
        if commit.cluster_id is not None:
            learners = self._learners[commit.epoch, commit.cluster_id] = list_learners(record)
            members = [device for device in devices if device not in learners]
            for device in learners & BitMap(devices):
                self._commits.pop(device, None)
            self._commits.update(dict.fromkeys(members, commit))
            self._check_count(members, record, commit.cluster_id)
            if outsiders := BitMap(members) - self._rosters[commit.epoch_hash] - self._revoked:
                self.violations.setdefault(
                    "fleet_minority",
                    f"device index {outsiders[0]} is a member but no voter in epoch {commit.epoch}",
                )
            return
        for device in self._commits.keys() & devices:
            if not self._has_partition_of(self._commits[device], record):
                # The device missed a survey, and has left its cluster to ask for another.
                del self._commits[device]

    def _check_count(self, devices: list[int], record: Propose, cluster_id: str) -> None:
        members = self._members[record.epoch_hash, cluster_id]
        members |= BitMap(devices) & self._rosters[record.epoch_hash]
        head = next(head for head in record.heads if head.cluster_id == cluster_id)
        if len(members) > head.max_member_count:
            self.violations.setdefault(
                "undercount",
                f"epoch {record.epoch} counts at most {head.max_member_count} members of cluster "
                f"{cluster_id}, but {len(members)} committed it",
            )

    def _check_known_members(self, record: Propose, head: HeadSummary, member_count: int) -> None:
        """`member_count` includes the absent members, which commit nothing."""
        if member_count > head.max_member_count:
            self.violations.setdefault(
                "undercount",
                f"epoch {record.epoch} counts at most {head.max_member_count} members of cluster "
                f"{head.cluster_id}, but it has {member_count}",
            )

    def _has_partition_of(self, commit: Commit, record: Propose) -> bool:
        return self._proposals[commit.epoch_hash].partition_hash == record.partition_hash

    def _check_roster(self, record: Propose) -> None:
        former = self._rosters.get(record.parent_hash, self._first_roster)
        if evicted := former - self._rosters[record.epoch_hash] - self._revoked:
            self.violations.setdefault(
                "fleet_minority",
                f"epoch {record.epoch} removes {len(evicted)} voters that were not revoked",
            )

    def _observe_choose(self, event: Choose) -> None:
        choices = self._choices[event.partition_hash]
        self._counted_choices[event.partition_hash] = {
            device: choices[device] for device in decode_indexes(event.choosers)
        }

    def _find_chosen_clusters(self, record: Propose) -> dict[int, str]:
        """Return the clusters in `record` of the devices that chose one after their last commit."""
        cluster_ids: dict[int, str] = {}
        while parent := self._proposals.get(record.parent_hash):
            for device, cluster_index in self._record_choices.get(record.epoch_hash, {}).items():
                if device in self._commits and self._commits[device].epoch < record.epoch:
                    cluster_ids.setdefault(device, record.heads[cluster_index].cluster_id)
            record = parent
        return cluster_ids

    def _check_clusters(self, record: Propose, parent: Propose) -> None:
        member_counts: Counter[str] = Counter()
        absent_counts: Counter[str] = Counter()
        survivor_counts: Counter[str] = Counter()
        chosen_ids, learners = self._find_chosen_clusters(parent), list_learners(parent)
        learner_numbers = {
            device: get_cluster_number(head.cluster_id)
            for head in record.heads
            for device in decode_indexes(head.learners)
        }
        # A generation labels each joiner of its parent, whatever that device has committed.
        joiner_numbers = {
            device: get_cluster_number(head.cluster_id)
            for head in parent.heads
            for device in chain(*starmap(range, head.joiners))
        }
        for device, commit in self._commits.items():
            is_absent = commit.epoch < parent.epoch
            if not ((is_absent and device in self._revoked) or device in learners):
                number = get_cluster_number(chosen_ids.get(device, commit.cluster_id or ""))
                member_counts[number] += 1
                next_number = joiner_numbers.get(device, number)
                absent_counts[next_number if record.starts_generation else number] += is_absent
                survivor_counts[next_number] += device in self._rosters[record.epoch_hash]
                if learner_numbers.get(device) == number:
                    message = f"epoch {record.epoch} makes member index {device} a learner"
                    self.violations.setdefault("demoted_member", message)
        rounds = {head.cluster_id: head.round for head in record.heads}
        is_rename = _is_rename(record, parent)
        for index, head in enumerate(parent.heads):
            number = get_cluster_number(head.cluster_id)
            absent_count, member_count = absent_counts[number], member_counts[number]
            self._check_known_members(parent, head, member_count)
            if record.starts_generation:
                self._check_known_members(record, record.heads[index], survivor_counts[number])
            if is_rename and record.heads[index].member_count >= absent_count:
                continue
            if 2 * absent_count >= member_count > 0 and rounds.get(head.cluster_id) != head.round:
                self.violations.setdefault(
                    "cluster_minority" if head.cluster_id in rounds else "deleted_cluster",
                    f"epoch {record.epoch} changes cluster {head.cluster_id}, although "
                    f"{absent_count} of its {member_count} members lack epoch {parent.epoch}",
                )
