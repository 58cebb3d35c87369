"""Rules on model versions: a single chain per cluster, and three witnesses per saved version."""

import math
from collections import defaultdict
from itertools import chain

from pyroaring import BitMap

from meshfl.checker.epochs import EpochLog
from meshfl.checker.evidence import Evidence
from meshfl.checker.members import list_learners
from meshfl.checker.verdict import Findings
from meshfl.protocol.history import Entry, HeadSummary, Propose, Save, Serve

REQUIRED_WITNESS_COUNT = 3


def check_versions(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    uses: list[tuple[Serve | Save, Entry]] = [
        *((event, evidence.serves.get_entry(event)) for event in evidence.serves.devices),
        *((event, evidence.saves.get_entry(event)) for event in evidence.saves.devices),
    ]
    check_unique_names(uses, findings)
    for use, entry in uses:
        check_committed(use, entry, evidence, log, findings)
    check_chains(evidence, log, findings)
    check_witnesses(evidence, log, findings)


def get_identity(version: Serve | Save | HeadSummary) -> tuple[str, int, int, str]:
    return version.cluster_id, version.version, version.round, version.model_hash


def check_unique_names(uses: list[tuple[Serve | Save, Entry]], findings: Findings) -> None:
    first_uses: dict[tuple[str, str], tuple[Serve | Save, Entry]] = {}
    for use, entry in uses:
        for name in (f"version {use.version}", f"round {use.round}"):
            first_use, first_entry = first_uses.setdefault((use.cluster_id, name), (use, entry))
            if get_identity(first_use) != get_identity(use):
                message = f"cluster {use.cluster_id} has two different models as {name}"
                findings.add_violation("P2", "version_fork", message, first_entry, entry)


def check_generation_names(older: Evidence, newer: Evidence, findings: Findings) -> None:
    """A generation starts all chains anew, so it must serve none under an earlier name."""
    if any(commit.epoch == 1 for commit in newer.commits.devices):
        # Only `meshfl init` leads to epoch 1, so this is an unrelated fleet.
        return
    older_serves = {serve.cluster_id: serve for serve in older.serves.devices}
    for serve in newer.serves.devices:
        if older_serve := older_serves.pop(serve.cluster_id, None):
            message = f"cluster {serve.cluster_id} has a second chain after `meshfl recover`"
            entries = older.serves.get_entry(older_serve), newer.serves.get_entry(serve)
            findings.add_violation("P2", "reused_cluster_id", message, *entries)


def check_committed(
    use: Serve | Save, entry: Entry, evidence: Evidence, log: EpochLog, findings: Findings
) -> None:
    """Check that the epoch whose number is the version has that model as a head."""
    record = log.records.get(use.version)
    if record is None and not evidence.assume_complete:
        findings.unverified_counts["epoch records of versions"] += 1
    elif record is None or get_identity(use) not in map(get_identity, record.heads):
        message = f"no committed epoch has this model as {use.cluster_id} version {use.version}"
        findings.add_violation("P2", "uncommitted_version", message, entry)


def check_chains(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    newest: dict[str, tuple[Propose, HeadSummary]] = {}
    last_record = None
    for record in log.records.values():
        for head in record.heads:
            old_record, old_head = newest.get(head.cluster_id, (record, head))
            newest[head.cluster_id] = record, head
            if old_record is not record and old_record is not last_record:
                rule, problem = "reused_cluster_id", "reuses the identifier of a removed cluster"
            elif not is_extension(old_head, old_record, head, record):
                rule, problem = "broken_chain", f"does not extend epoch {old_record.epoch}'s head"
            else:
                continue
            message = f"the head of {head.cluster_id} in epoch {record.epoch} {problem}"
            entries = map(evidence.proposals.get_entry, (old_record, record))
            findings.add_violation("P2", rule, message, *entries)
        last_record = record


def is_extension(old: HeadSummary, old_record: Propose, new: HeadSummary, record: Propose) -> bool:
    """Return whether `new` can follow `old`, at one round per epoch at most."""
    if (new.record_hash, get_identity(new)) == (old.record_hash, get_identity(old)):
        return True
    round_count = new.round - old.round
    is_linked = round_count > 1 or new.parent_hash == old.record_hash
    if record.parent_hash == old_record.epoch_hash:
        return is_linked and round_count == 1 and new.version == record.epoch
    is_in_range = old_record.epoch + round_count <= new.version <= record.epoch
    return is_linked and round_count > 0 and is_in_range


def find_last_epochs(evidence: Evidence, log: EpochLog) -> dict[tuple[str | None, int], int]:
    """Return, by cluster and witness, the newest epoch that it committed as a voting member."""
    witness_ids = {device_id for save in evidence.saves.devices for device_id in save.witnesses}
    witnesses = BitMap(
        index for key in witness_ids for index in evidence.device_indexes.get(key, ())
    )
    unseen: dict[str | None, BitMap] = defaultdict(witnesses.copy)
    last_epochs: dict[tuple[str | None, int], int] = {}
    for commit in sorted(evidence.commits.devices, key=lambda commit: -commit.epoch):
        members = evidence.commits.devices[commit] & unseen[commit.cluster_id]
        if members and (record := log.records.get(commit.epoch)):
            members -= list_learners(record)
        unseen[commit.cluster_id] -= members
        last_epochs |= {(commit.cluster_id, device): commit.epoch for device in members}
    return last_epochs


def check_witnesses(evidence: Evidence, log: EpochLog, findings: Findings) -> None:
    """Recount each saved version's witnesses from their own Persist and Commit events."""
    last_epochs = find_last_epochs(evidence, log)
    for save in evidence.saves.devices:
        indexes = [evidence.device_indexes.get(device_id, ()) for device_id in set(save.witnesses)]
        named = BitMap(chain.from_iterable(indexes))
        # Witnesses store the candidate under the epoch that precedes the version.
        parent_number = log.get_parent_number(save.version)
        proven = BitMap(
            device
            for device in named & evidence.model_holders[save.model_hash]
            if last_epochs.get((save.cluster_id, device), -math.inf) >= parent_number
        )
        proven_count = count_witnesses(indexes, proven)
        if proven_count >= REQUIRED_WITNESS_COUNT:
            continue
        possible = proven | evidence.find_unrecorded_devices(named, save.version)
        possible |= evidence.find_unrecorded_devices(named, evidence.save_epochs[save])
        possible_count = count_witnesses(indexes, possible)
        if not evidence.assume_complete:
            possible_count += indexes.count(())
        if possible_count >= REQUIRED_WITNESS_COUNT:
            findings.unverified_counts["witness sets"] += 1
            continue
        message = (
            f"{save.cluster_id} version {save.version} was reported saved with {proven_count} "
            f"members holding it durably, expected at least {REQUIRED_WITNESS_COUNT}"
        )
        findings.add_violation("P1", "too_few_witnesses", message, evidence.saves.get_entry(save))


def count_witnesses(witness_indexes: list[tuple[int, ...]], devices: BitMap) -> int:
    """Count each identifier once, if any of its indexes is in `devices`."""
    return sum(any(index in devices for index in indexes) for indexes in witness_indexes)
