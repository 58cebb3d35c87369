"""Rules on a cluster or a fleet that stops training although its majority is connected.

A history does not record cuts, so these rules infer connectivity from votes and waves.
"""

from collections.abc import Collection, Iterator
from itertools import pairwise
from statistics import median
from typing import NamedTuple

from pyroaring import BitMap

from meshfl.checker.epochs import EpochLog
from meshfl.checker.evidence import Evidence, expand_ranges
from meshfl.checker.liveness import MAX_LAG_ROUNDS
from meshfl.checker.replay import MIN_WAIT_SECONDS, NodeReplay
from meshfl.checker.verdict import Findings
from meshfl.checker.versions import REQUIRED_WITNESS_COUNT
from meshfl.protocol.history import Commit, Propose
from meshfl.protocol.records import decode_indexes, get_cluster_number

# Exceeds the longest timeout of a first wave.
MIN_FLEET_STALL_SECONDS = 35.0
# While the tree changes, a member that votes may have missed the epoch's earlier waves.
MAX_UNSTABLE_EPOCH_COUNT = 4 * MAX_LAG_ROUNDS


class SkippedEpoch(NamedTuple):
    record: Propose
    description: str
    # A changing tree may explain the skip.
    is_unstable: bool


def check_cluster_stalls(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    """A cluster may skip at most MAX_LAG_ROUNDS consecutive epochs for which its majority votes."""
    skipped: dict[str, list[SkippedEpoch]] = {}
    for newest in iterate_skipped_clusters(evidence, log):
        skipped = {cluster_id: skipped.get(cluster_id, []) for cluster_id in newest}
        for cluster_id, skips in skipped.items():
            skips.append(newest[cluster_id])
            records = skips[0].record, skips[-1].record
            first, last = map(evidence.proposals.get_entry, records)
            stable_count = sum(not skip.is_unstable for skip in skips)
            is_stalled = stable_count > MAX_LAG_ROUNDS or len(skips) > MAX_UNSTABLE_EPOCH_COUNT
            if is_stalled and abs(last.time - first.time) >= MIN_WAIT_SECONDS:
                message = (
                    f"{cluster_id} got no version in epochs {records[0].epoch} to "
                    f"{records[1].epoch}, although {skips[-1].description}"
                )
                findings.add_violation("liveness", "stalled_cluster", message, first, last)
                return


def iterate_skipped_clusters(
    evidence: Evidence, log: EpochLog
) -> Iterator[dict[str, SkippedEpoch]]:
    """Yield, for each record, the clusters that it skips although their majority voted for it.

    Members are recounted from the devices' own commits, since a record's count may be wrong. A
    device whose cluster is unknown counts as an absent member of every cluster. No proposer
    can know of a device's move before its next vote, so until then it counts in both clusters,
    whether or not it has committed the move.

    No proposer can rule out that a silent device without a label is a member. That excuses as many
    surplus members as the partition's first count had, and one more for each device that joined a
    cluster or was revoked before it had a label.
    """
    voters = evidence.merge_voters("confirmed")
    # By cluster number, so that absent members stay counted across a rename.
    members: dict[str, BitMap] = {}
    known, relabeled = BitMap(), BitMap()
    first_surpluses: dict[str, int] = {}
    for parent, record in pairwise(log.records.values()):
        current = {
            head.cluster_id: evidence.commits.devices.get(
                Commit(parent.epoch, parent.epoch_hash, head.cluster_id), BitMap()
            )
            for head in parent.heads
        }
        assigned, roster = BitMap().union(*current.values()), expand_ranges(parent.roster)
        reported = assigned & voters[record.epoch_hash]
        known |= reported
        former_members, members = members, {}
        counts = {get_cluster_number(h.cluster_id): h.max_member_count for h in record.heads}
        for head in parent.heads:
            number = get_cluster_number(head.cluster_id)
            absent = (former_members.get(number, BitMap()) | expand_ranges(head.joiners)) - reported
            members[number] = (absent | current[head.cluster_id]) & roster
            first_surpluses.setdefault(
                number, max(0, counts.get(number, 0) - len(members[number] & known))
            )
        unlabeled = BitMap(decode_indexes(parent.unlabeled))
        joiners = BitMap().union(*(expand_ranges(head.joiners) for head in record.heads))
        relabeled |= unlabeled & joiners | (unlabeled - expand_ranges(record.roster))
        if record.parent_hash != parent.epoch_hash:
            members, known = {}, BitMap()
        elif record.partition_hash != parent.partition_hash:
            # A device that answered the survey may be counted in a cluster that it never commits.
            known, current = known - assigned, {}
            first_surpluses, relabeled = {}, BitMap()
        skips, epoch_hash = {}, record.epoch_hash
        is_unstable = (
            epoch_hash in evidence.unstable_hashes or epoch_hash in evidence.recovered_hashes
        )
        for head in record.heads:
            cluster_id, number = head.cluster_id, get_cluster_number(head.cluster_id)
            if head.version == record.epoch or number not in members or cluster_id not in current:
                continue
            present_count = current[cluster_id].intersection_cardinality(voters[epoch_hash])
            possible = members[number] | (roster - known)
            member_count = min(
                len(possible | (unlabeled - voters[epoch_hash])),
                len(possible) + first_surpluses[number] + len(relabeled),
            )
            has_counted_majority = 2 * present_count > head.member_count
            has_majority = has_counted_majority or 2 * present_count > member_count
            frozen_ids = record.frozen_ids
            may_be_frozen = has_counted_majority if frozen_ids is None else cluster_id in frozen_ids
            if has_majority and present_count >= REQUIRED_WITNESS_COUNT and not may_be_frozen:
                description = (
                    f"{present_count:,} of its at most {member_count:,} members voted; "
                    f"the record counts {head.member_count:,} members"
                )
                skips[cluster_id] = SkippedEpoch(
                    record, description, is_unstable and has_counted_majority
                )
        yield skips


def check_fleet_stall(
    evidence: Evidence,
    log: EpochLog,
    replays: Collection[NodeReplay],
    faults_end_time: float | None,
    findings: Findings,
) -> None:
    """A confirmed majority may not outlive the last epoch by over MAX_LAG_ROUNDS rounds.

    Each node measures that time by its own clock. Without `faults_end_time`, the stall is only
    noted if a root's censuses reach no such majority, since a cut may explain it.
    """
    record = log.records.get(max(log.hashes, default=0))
    if record is None or record.round_interval_seconds is None:
        return
    times = [evidence.proposals.get_entry(other).time for other in log.records.values()]
    epoch_seconds = median([abs(end - start) for start, end in pairwise(times)] or [0.0])
    round_seconds = max(record.round_interval_seconds, epoch_seconds)
    timeout_seconds = MIN_FLEET_STALL_SECONDS + (MAX_LAG_ROUNDS + 1) * round_seconds
    waiting, may_be_cut, reached_count = BitMap(), False, 0
    for replay in replays:
        start_time = replay.commit_time
        if faults_end_time is not None:
            start_time = max(start_time, faults_end_time)
        elif replay.census_time > start_time + record.round_interval_seconds:
            may_be_cut = True
        if replay.census_time > start_time + timeout_seconds:
            reached_count = max(reached_count, replay.census_count)
        waiting |= replay.find_confirmed_devices(start_time + timeout_seconds)
    roster = expand_ranges(record.roster)
    if 2 * (waiting_count := len(waiting & roster)) <= len(roster):
        return
    message = (
        f"no epoch follows epoch {record.epoch}, although {waiting_count:,} of {len(roster):,} "
        f"voters ran for over {timeout_seconds:,.0f} s more"
    )
    reaches_majority = reached_count - (len(roster) - waiting_count) > len(roster) / 2
    if may_be_cut and not reaches_majority:
        findings.notes.append(f"{message}; unless the mesh was cut, pass --faults-end-time")
    else:
        entry = evidence.proposals.get_entry(record)
        findings.add_violation("liveness", "stalled_fleet", message, entry)
