"""Rules on progress: connected devices keep up, and the fleet resumes once faults have ended."""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise

from pyroaring import BitMap

from meshfl.checker.epochs import EpochLog
from meshfl.checker.evidence import Evidence, expand_ranges
from meshfl.checker.replay import NodeReplay
from meshfl.checker.verdict import Findings
from meshfl.protocol.history import Commit, Propose, Serve
from meshfl.protocol.records import get_cluster_number

MAX_LAG_ROUNDS = 3
# The limit for devices that keep up with the epochs, but miss the waves that count their answers.
MAX_UNSTABLE_EPOCH_COUNT = 4 * MAX_LAG_ROUNDS


def check_connected_lag(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    """Check the lag bound without clocks.

    A member that commits each of its cluster's consecutive rounds is connected. By the time it has
    committed MAX_LAG_ROUNDS + 2 of them, it must have served one.
    """
    servers: dict[tuple[str | None, int], BitMap] = defaultdict(BitMap)
    for serve, devices in evidence.serves.devices.items():
        servers[serve.cluster_id, serve.version] |= devices
    # For each cluster and round, the members that committed the round and never served it.
    skipped: dict[str, list[BitMap]] = defaultdict(list)
    window_size = MAX_LAG_ROUNDS + 2
    for number, record in log.records.items():
        for cluster_id in (head.cluster_id for head in record.heads if head.version == number):
            commit = Commit(number, record.epoch_hash, cluster_id)
            members = evidence.commits.devices.get(commit, BitMap())
            skipped[cluster_id].append(members - servers[cluster_id, number])
            window = skipped[cluster_id][-window_size:]
            if len(window) == window_size and (lagging := BitMap.intersection(*window)):
                device = lagging.min()
                message = (
                    f"device index {device} committed {window_size} consecutive rounds of "
                    f"{cluster_id}, up to epoch {number}, and served none of them"
                )
                entry = evidence.commits.get_entry(commit, evidence.get_node(device))
                findings.add_violation("P4", "connected_lag", message, entry, device=device)


def check_unserved_devices(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    """Once it has caught up, a device may commit at most MAX_LAG_ROUNDS rounds without a version.

    A round counts if the device voted for its first proposal, which shows that it was connected.
    Until the device is a member, that may be a round of any cluster. After a round that it
    missed while running, its next vote shows only that it has reconnected, possibly too late for
    that round's collect wave. That exempts one round per wait, so a device cannot hide a lag by
    voting only in alternate rounds. Whatever its votes, the limit is MAX_UNSTABLE_EPOCH_COUNT.
    """
    _check_waits(evidence, log, evidence.unserved_voters, MAX_LAG_ROUNDS, findings)
    _check_waits(evidence, log, evidence.unserved_commits, MAX_UNSTABLE_EPOCH_COUNT, findings)


def _check_waits(
    evidence: Evidence,
    log: EpochLog,
    voters: dict[str, BitMap],
    max_rounds: int,
    findings: Findings,
) -> None:
    """`voters` holds, by epoch hash, the devices that count as connected."""
    # At index n, the devices that have waited for at least n rounds.
    waiting = [BitMap() for _ in range(max_rounds + 2)]
    commits, previous = evidence.commits, None
    disconnected, exempted = BitMap(), BitMap()
    for number, record in log.records.items():
        unserved, continuing = evidence.unserved_commits[record.epoch_hash], BitMap()
        if previous is not None and record.parent_hash == previous.epoch_hash:
            continuing = unserved - evidence.restarts[previous.epoch]
            continuing -= evidence.first_commits[record.epoch_hash]
        voting = continuing & voters[record.epoch_hash]
        advancing, exempted = voting - disconnected, (exempted | voting & disconnected) & continuing
        disconnected = continuing - voting - exempted
        has_version = any(head.version == number for head in record.heads)
        if not has_version or record.epoch_hash in evidence.recovered_hashes:
            advancing = BitMap()
        for head in record.heads:
            if head.version != number:
                commit = Commit(number, record.epoch_hash, head.cluster_id)
                advancing = advancing - commits.devices.get(commit, BitMap())
        longer = (fewer & advancing | same & continuing for fewer, same in pairwise(waiting))
        waiting, previous = [unserved, *longer], record
        if late := (waiting[-1] & advancing) - evidence.starting_commits[record.epoch_hash]:
            message = (
                f"{len(late):,} connected devices, such as index {late.min()}, had no version for "
                f"over {max_rounds} rounds, up to epoch {number}"
            )
            commit = next(
                commit
                for commit, devices in commits.devices.items()
                if commit.epoch_hash == record.epoch_hash and late.min() in devices
            )
            entry = commits.get_entry(commit, evidence.get_node(late.min()))
            findings.add_violation("P4", "no_version", message, entry, device=late.min())
            return


def check_recovery(
    evidence: Evidence,
    log: EpochLog,
    replays: Iterable[NodeReplay],
    faults_end_time: float,
    findings: Findings,
) -> None:
    """Check the final state of a run that had time to recover after `faults_end_time`."""
    serves, cluster_ids = evidence.serves, {"the fleet"}
    if last := log.records.get(max(log.records, default=0)):
        cluster_ids = {head.cluster_id for head in last.heads}.difference(last.frozen_ids or ())
    active_clusters = {
        save.cluster_id
        for save in evidence.saves.devices
        if evidence.saves.get_entry(save).time > faults_end_time
    }
    if stuck := sorted(cluster_ids - active_clusters):
        message = f"{', '.join(stuck)} saved no version after faults ended at {faults_end_time}"
        findings.add_violation("liveness", "stuck", message)

    # A revoked device leaves the roster, and stops while the others continue. If it was cut off,
    # it learns of its revocation only after the faults have ended, and cannot catch up before.
    removed, last_proposal_time = BitMap(), 0.0
    if last:
        rosters = {record.roster for record in log.records.values()}
        removed = removed.union(*map(expand_ranges, rosters)) - expand_ranges(last.roster)
        last_proposal_time = evidence.proposals.get_entry(last).time
    unchecked, stop_times = BitMap(), dict[int, float]()
    for replay in replays:
        stop_times |= replay.stop_times
        running = find_running_devices(replay, faults_end_time)
        running -= BitMap(
            device
            for device in running & removed
            if replay.stop_times.get(device, math.inf) < last_proposal_time
        )
        unchecked |= running & replay.serving
        if idle := running - replay.serving:
            message = f"device index {idle.min()} is running but serves no version at the end"
            findings.add_violation("liveness", "not_serving", message)
    for serve in sorted(serves.devices, key=lambda event: -event.version):
        devices = serves.devices[serve] & unchecked
        unchecked -= devices
        if not devices or (record := _find_record_beyond_lag(log, serve)) is None:
            continue
        # A device cannot follow the rounds after its own stop.
        time = evidence.proposals.get_entry(record).time
        if lagging := [device for device in devices if stop_times.get(device, math.inf) > time]:
            message = (
                f"device index {lagging[0]} ends at round {serve.round} of {serve.cluster_id}, "
                f"over {MAX_LAG_ROUNDS} rounds behind epoch {record.epoch}"
            )
            entry = serves.get_entry(serve, evidence.get_node(lagging[0]))
            findings.add_violation("P4", "final_lag", message, entry, device=lagging[0])


def _find_record_beyond_lag(log: EpochLog, serve: Serve) -> Propose | None:
    """Return the first record that is over MAX_LAG_ROUNDS rounds ahead of `serve`, if any.

    After a rename, the rounds under the new identifier count, and after a merge those of all.
    """
    lag_rounds, number = 0, get_cluster_number(serve.cluster_id)
    for record in (record for record in log.records.values() if record.epoch > serve.version):
        heads = [head for head in record.heads if get_cluster_number(head.cluster_id) == number]
        if heads and heads[0].cluster_id == serve.cluster_id:
            lag_rounds = heads[0].round - serve.round
        else:
            lag_rounds += all(head.version == record.epoch for head in heads or record.heads)
        if lag_rounds > MAX_LAG_ROUNDS:
            return record
    return None


def find_running_devices(replay: NodeReplay, faults_end_time: float) -> BitMap:
    """Return the devices that ran after faults ended. A node that was silent since has crashed."""
    if replay.last_time <= faults_end_time:
        return BitMap()
    stopped_later = (device for device, time in replay.stop_times.items() if time > faults_end_time)
    return replay.running | BitMap(stopped_later)
