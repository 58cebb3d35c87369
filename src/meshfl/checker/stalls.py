"""Rules on a cluster or a fleet that stops training although its majority is connected.

A history does not record cuts, so these rules infer connectivity from votes and waves.
"""

from collections.abc import Collection, Iterator
from itertools import chain, pairwise, takewhile
from statistics import median
from typing import NamedTuple

from pyroaring import BitMap

from meshfl.checker.epochs import EpochLog, count_halved_voters
from meshfl.checker.evidence import Evidence, expand_ranges
from meshfl.checker.liveness import MAX_LAG_ROUNDS, MAX_UNSTABLE_EPOCH_COUNT
from meshfl.checker.members import recount_members
from meshfl.checker.replay import MIN_WAIT_SECONDS, NodeReplay
from meshfl.checker.verdict import Findings
from meshfl.checker.versions import REQUIRED_WITNESS_COUNT
from meshfl.protocol.history import Propose

# Exceeds the longest timeout of a first wave.
MIN_FLEET_STALL_SECONDS = 35.0


class SkippedEpoch(NamedTuple):
    record: Propose
    description: str
    # The members that voted had missed the collect wave.
    is_unstable: bool
    # They are no majority of a count with a surplus that no proposer could rule out.
    has_surplus: bool
    # The cluster has no model to commit again, and too few of them have readings for a first one.
    lacks_readings: bool


def check_cluster_stalls(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    """A cluster may skip at most MAX_LAG_ROUNDS consecutive epochs that heard its majority.

    A longer stall that has an excuse is noted.
    """
    skipped: dict[str, list[SkippedEpoch]] = {}
    for newest in chain(iterate_skipped_clusters(evidence, log), [{}]):
        for cluster_id, skips in skipped.items():
            if cluster_id not in newest and _is_long(skips, evidence):
                findings.notes.append(_describe_excused_stall(cluster_id, skips))
        skipped = {cluster_id: skipped.get(cluster_id, []) for cluster_id in newest}
        for cluster_id, skips in skipped.items():
            skips.append(newest[cluster_id])
            recent = list(takewhile(lambda skip: not skip.has_surplus, reversed(skips)))[::-1]
            unstable = list(takewhile(lambda skip: skip.is_unstable, reversed(recent)))
            # Members that keep missing the collect waves may have enough readings by now.
            if len(unstable) <= MAX_UNSTABLE_EPOCH_COUNT:
                recent = [skip for skip in recent if not skip.lacks_readings]
            stable_count = sum(not skip.is_unstable for skip in recent)
            is_stalled = stable_count > MAX_LAG_ROUNDS or len(recent) > MAX_UNSTABLE_EPOCH_COUNT
            if is_stalled and _is_long(recent, evidence):
                entries = map(evidence.proposals.get_entry, (recent[0].record, recent[-1].record))
                message = _describe_stall(cluster_id, recent)
                findings.add_violation("liveness", "stalled_cluster", message, *entries)
                return


def _is_long(skips: list[SkippedEpoch], evidence: Evidence) -> bool:
    first, last = map(evidence.proposals.get_entry, (skips[0].record, skips[-1].record))
    return len(skips) > MAX_LAG_ROUNDS and abs(last.time - first.time) >= MIN_WAIT_SECONDS


def _describe_stall(cluster_id: str, skips: list[SkippedEpoch]) -> str:
    return (
        f"{cluster_id} got no version in epochs {skips[0].record.epoch} to "
        f"{skips[-1].record.epoch}, although {skips[-1].description}"
    )


def _describe_excused_stall(cluster_id: str, skips: list[SkippedEpoch]) -> str:
    excuse = "its majority missed the collect waves"
    if any(skip.has_surplus for skip in skips):
        excuse = "the member table did not yet name the silent devices"
    if epoch_count := sum(skip.lacks_readings for skip in skips):
        cause = f"too few members had readings for a first model in {epoch_count:,} of those epochs"
        excuse = f"{excuse}, and {cause}" if len(skips) - epoch_count > MAX_LAG_ROUNDS else cause
    return f"{_describe_stall(cluster_id, skips)}; excused because {excuse}"


def iterate_skipped_clusters(
    evidence: Evidence, log: EpochLog
) -> Iterator[dict[str, SkippedEpoch]]:
    """Yield, for each record, the clusters that it skips although their majority voted for it."""
    ineligible = BitMap()
    for record, recounts, _ in recount_members(evidence, log):
        skips, epoch_hash = {}, record.epoch_hash
        collected = evidence.collected.get(epoch_hash)
        # A member that missed the collect wave may not have trained, so its last result holds.
        ineligible = BitMap() if collected is None else ineligible - collected
        ineligible |= evidence.ineligible[record.epoch - record.gap_length - 1]
        for head, voters, member_count, surplus, silent_count, _ in recounts:
            has_counted_majority = _is_majority(len(voters), head.member_count)
            frozen_ids = record.frozen_ids
            is_frozen = (
                has_counted_majority if frozen_ids is None else head.cluster_id in frozen_ids
            )
            has_majority = has_counted_majority or _is_majority(len(voters), member_count)
            if head.version == record.epoch or is_frozen or not has_majority:
                continue
            excused_count = min(head.member_count, member_count + min(surplus, silent_count))
            if collected is not None:
                is_unstable = not _is_majority(len(voters & collected), excused_count)
            else:
                is_unstable = has_counted_majority and (
                    epoch_hash in evidence.unstable_hashes
                    or epoch_hash in evidence.recovered_hashes
                )
            description = (
                f"{len(voters):,} of its at most {member_count:,} members voted; "
                f"the record counts {head.member_count:,} members"
            )
            has_surplus = not _is_majority(len(voters), excused_count)
            # Absent members are presumed to have enough readings.
            eligible_count = min(head.member_count, member_count) - len(voters & ineligible)
            lacks_readings = not (
                head.model_hash or _is_majority(len(voters - ineligible), eligible_count)
            )
            skips[head.cluster_id] = SkippedEpoch(
                record, description, is_unstable, has_surplus, lacks_readings
            )
        yield skips


def _is_majority(present_count: int, member_count: int) -> bool:
    return 2 * present_count > member_count and present_count >= REQUIRED_WITNESS_COUNT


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
    unnamed = BitMap().union(*(replay.devices for replay in replays if replay.is_unnamed))
    halved_count = count_halved_voters(evidence, unnamed & waiting & roster, len(roster), roster)
    max_minority_count = (len(roster) + halved_count) // 2
    if (waiting_count := len(waiting & roster)) <= max_minority_count:
        return
    message = (
        f"no epoch follows epoch {record.epoch}, although {waiting_count:,} of {len(roster):,} "
        f"voters ran for over {timeout_seconds:,.0f} s more"
    )
    reaches_majority = reached_count - (len(roster) - waiting_count) > max_minority_count
    if may_be_cut and not reaches_majority:
        findings.notes.append(f"{message}; unless the mesh was cut, pass --faults-end-time")
    else:
        entry = evidence.proposals.get_entry(record)
        findings.add_violation("liveness", "stalled_fleet", message, entry)
