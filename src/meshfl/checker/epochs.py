"""Rules on the epoch log: one record per number, real quorums, one cluster per device."""

import math
from collections import defaultdict
from itertools import pairwise

from pyroaring import AbstractBitMap, BitMap, FrozenBitMap

from meshfl.checker.evidence import Evidence, expand_ranges
from meshfl.checker.verdict import Findings
from meshfl.protocol.history import Commit, Decide, Entry, Propose

NO_DEVICES = FrozenBitMap()


class EpochLog:
    """The epochs that a proposer decided or a device committed."""

    def __init__(self, evidence: Evidence, findings: Findings) -> None:
        self._evidence = evidence
        self._findings = findings
        self._proposals = {event.epoch_hash: event for event in evidence.proposals.devices}
        # One entry for each (number, hash); a fork has two hashes under one number.
        self._entries: dict[tuple[int, str], Entry] = {}
        for commit in evidence.commits.devices:
            self._entries[commit.epoch, commit.epoch_hash] = evidence.commits.get_entry(commit)
        self._decisions: dict[str, list[Decide]] = defaultdict(list)
        for decide in evidence.decisions.devices:
            self._entries[decide.epoch, decide.epoch_hash] = evidence.decisions.get_entry(decide)
            self._decisions[decide.epoch_hash].append(decide)
        self.hashes = dict(sorted(self._entries))
        self._previous_numbers = {number: previous for previous, number in pairwise(self.hashes)}
        # In ascending order. An epoch is absent if its proposer's history is lost.
        self.records: dict[int, Propose] = {
            number: self._proposals[epoch_hash]
            for number, epoch_hash in self.hashes.items()
            if epoch_hash in self._proposals
        }

    def check_epochs(self) -> None:
        for (number, epoch_hash), entry in sorted(self._entries.items()):
            if epoch_hash != self.hashes[number]:
                message = f"two different records were committed as epoch {number}"
                other = self._entries[number, self.hashes[number]]
                self._findings.add_violation("P4", "epoch_fork", message, entry, other)
            self._check_parent(number, epoch_hash)
            if not self._is_formatted(number, epoch_hash):
                self._check_decisions(number, epoch_hash, entry)
        self._check_membership()
        for (epoch_hash, sealed_hashes), entry in self._evidence.vouched_votes.items():
            record = self._proposals.get(epoch_hash)
            if record and record.parent_hash not in sealed_hashes:
                message = f"a vouched vote on epoch {record.epoch} is outside its seal"
                self._findings.add_violation("P2", "expired_seal", message, entry)

    def _is_formatted(self, number: int, epoch_hash: str) -> bool:
        """Return whether `init` or `recover` wrote the epoch, which then needs no votes."""
        is_first = number not in self._previous_numbers and epoch_hash not in self._proposals
        return is_first and number in self._evidence.start_epochs

    def get_parent_number(self, number: int) -> int:
        """Return the number that precedes `number`: a record may skip numbers after a blackout."""
        if record := self.records.get(number):
            return number - 1 - record.gap_length
        return self._previous_numbers.get(number, 0)

    def _check_parent(self, number: int, epoch_hash: str) -> None:
        record, previous = self._proposals.get(epoch_hash), self._previous_numbers.get(number)
        if record is None or previous is None or previous < number - 1 - record.gap_length:
            return
        entries = (
            self._entries[previous, self.hashes[previous]],
            self._evidence.proposals.get_entry(record),
        )
        if record.starts_generation:
            self._check_generation(record, *entries)
        elif previous > number - 1 - record.gap_length:
            message = f"the committed epoch {number} skips the committed epoch {previous}"
            self._findings.add_violation("P4", "skipped_epoch", message, *entries)
        elif (previous, record.parent_hash) not in self._entries:
            message = f"epoch {number} does not extend the committed epoch {previous}"
            self._findings.add_violation("P3", "broken_epoch_link", message, *entries)

    def _check_generation(self, record: Propose, *entries: Entry) -> None:
        """It may skip committed epochs, and so must continue none of their clusters."""
        earlier = (other for other in self.records.values() if other.epoch < record.epoch)
        used_ids = {head.cluster_id for other in earlier for head in other.heads}
        for head in record.heads:
            if head.round or head.cluster_id in used_ids:
                message = f"epoch {record.epoch} starts a generation, but keeps {head.cluster_id}"
                self._findings.add_violation("P2", "reused_cluster_id", message, *entries)
        parent_number = record.epoch - 1 - record.gap_length
        if (
            parent_number in self.hashes
            and (parent_number, record.parent_hash) not in self._entries
        ):
            message = f"epoch {record.epoch} does not extend the committed epoch {parent_number}"
            self._findings.add_violation("P3", "broken_epoch_link", message, *entries)

    def _check_decisions(self, number: int, epoch_hash: str, entry: Entry) -> None:
        for decide in self._decisions[epoch_hash]:
            self._check_quorum(decide)
        if self._decisions[epoch_hash]:
            return
        record = self._proposals.get(epoch_hash)
        roster = expand_ranges(record.roster if record else ())
        may_be_lost = record is None or self._evidence.find_unrecorded_devices(roster, number)
        if may_be_lost and not self._evidence.assume_complete:
            self._findings.unverified_counts["quorums"] += 1
        else:
            message = f"a device committed a record as epoch {number} that no proposer decided"
            self._findings.add_violation("P3", "undecided_commit", message, entry)

    def _check_quorum(self, decide: Decide) -> None:
        """Recount the ballot's votes, in the previous record's roster where that is known."""
        record = self._proposals.get(decide.epoch_hash)
        parent = self._proposals.get(record.parent_hash) if record else None
        roster = expand_ranges(parent.roster if parent else decide.previous_roster)
        if record and record.starts_generation:
            # It may also be decided after an epoch that it skips.
            first_number = record.epoch - 1 - record.gap_length
            heads = (self.records[n] for n in self.records if first_number <= n < record.epoch)
            if any(head.roster == decide.previous_roster for head in heads):
                roster = expand_ranges(decide.previous_roster)
        confirmed, vouched, unconfirmed, empty = (
            self._evidence.voters[decide.epoch_hash, decide.ballot, status] & roster
            for status in ("confirmed", "vouched", "unconfirmed", "empty")
        )
        confirmed |= vouched
        installed = expand_ranges(decide.installed if decide.epoch == 1 else ()) & roster
        unnamed = self._evidence.unnamed_voters[decide.epoch_hash, decide.ballot] & confirmed
        margin = count_halved_voters(self._evidence, unnamed, len(roster), unnamed)
        may_resume = record is None or record.starts_generation
        survivors = expand_ranges(decide.survivors if may_resume else ()) & roster
        others = unconfirmed, empty, installed, margin, survivors
        if is_quorum(len(roster), confirmed, *others):
            return
        unrecorded = self._evidence.find_unrecorded_devices(roster, decide.epoch)
        if is_quorum(len(roster), confirmed | unrecorded, *others):
            self._findings.unverified_counts["quorums"] += 1
            return
        message = (
            f"epoch {decide.epoch} was decided with {len(confirmed)} confirmed, {len(unconfirmed)} "
            f"unconfirmed and {len(empty)} empty voters of a roster of {len(roster)}"
        )
        entry = self._evidence.decisions.get_entry(decide)
        self._findings.add_violation("P4", "no_quorum", message, entry)

    def _check_membership(self) -> None:
        commits = self._evidence.commits
        by_epoch: dict[int, list[Commit]] = defaultdict(list)
        for commit, devices in commits.devices.items():
            if commit.cluster_id is None:
                continue
            record = self._proposals.get(commit.epoch_hash)
            if record and all(head.cluster_id != commit.cluster_id for head in record.heads):
                message = f"a device joined {commit.cluster_id}, which epoch {commit.epoch} lacks"
                entry = commits.get_entry(commit)
                self._findings.add_violation("P3", "unknown_cluster", message, entry)
            for other in by_epoch[commit.epoch]:
                shared = devices & commits.devices[other]
                if shared and other.cluster_id != commit.cluster_id:
                    self._report_two_clusters(shared.min(), other, commit)
            by_epoch[commit.epoch].append(commit)

    def _report_two_clusters(self, device: int, first: Commit, second: Commit) -> None:
        message = (
            f"device index {device} belongs to both {first.cluster_id} and {second.cluster_id} "
            f"in epoch {first.epoch}"
        )
        node = self._evidence.get_node(device)
        entries = (self._evidence.commits.get_entry(commit, node) for commit in (first, second))
        self._findings.add_violation("P3", "two_clusters", message, *entries, device=device)


def count_halved_voters(
    evidence: Evidence, unnamed: BitMap, roster_size: int, sized_devices: BitMap
) -> int:
    """Return how many of `unnamed`, the confirmed voters on unnamed nodes, count half.

    A node's size is its share of `sized_devices`. The protocol takes the roster devices that the
    boot has started, so the voters give a lower bound, and the roster gives an upper bound.
    """
    if not unnamed:
        return 0
    voting_nodes = filter(unnamed.intersect, evidence.node_devices.values())
    node_size = max(map(sized_devices.intersection_cardinality, voting_nodes), default=0)
    return min(len(unnamed), max(math.ceil(roster_size / 100), node_size), roster_size - 1)


def is_quorum(
    roster_size: int,
    confirmed: BitMap,
    unconfirmed: BitMap,
    empty: BitMap,
    installed: BitMap,
    halved_count: int = 0,
    survivors: AbstractBitMap = NO_DEVICES,
) -> bool:
    """Apply the quorum rule. It is restated here so that the checker shares no protocol logic."""
    full_voters = confirmed | unconfirmed
    if len(full_voters & installed) > max(roster_size / 2, len(installed) * 3 / 4):
        return True
    full_count, empty_count = len(survivors & full_voters), len(survivors & empty - full_voters)
    if full_count > roster_size / 2 and full_count + empty_count / 2 > len(survivors) * 3 / 4:
        return True
    weight = len(full_voters) + len(empty - full_voters) / 2
    return len(confirmed) - halved_count / 2 > roster_size / 2 or weight > roster_size * 3 / 4
