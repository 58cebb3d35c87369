"""Checks histories against the promises P1 to P4.

The checker imports the history schema and no protocol logic. It replays each node's entries in
order, then checks the union of all nodes' events, so no safety rule compares clocks.

A claim such as a quorum is proven, refuted or unverified. It is unverified when the missing
evidence may have been in a lost history, or in the tail of one that ends without a Stop event.
No verdict with an unverified claim is a pass.
"""

from collections import ChainMap, defaultdict
from collections.abc import Iterable
from functools import partial
from itertools import combinations
from pathlib import Path

from meshfl.checker.epochs import EpochLog
from meshfl.checker.evidence import Evidence, expand_ranges
from meshfl.checker.files import (
    HISTORY_PATTERNS,
    find_files,
    map_region_files,
    read_histories,
)
from meshfl.checker.generations import UNVERIFIED_CLAIM, check_statements
from meshfl.checker.liveness import check_connected_lag, check_recovery, check_unserved_devices
from meshfl.checker.members import check_member_counts
from meshfl.checker.replay import NodeReplay
from meshfl.checker.stalls import check_cluster_stalls, check_fleet_stall
from meshfl.checker.verdict import Findings, Status, Verdict, join_regions, merge_verdicts
from meshfl.checker.versions import check_generation_names, check_versions
from meshfl.errors import InputError
from meshfl.protocol.history import Boot, Entry
from meshfl.protocol.regions import Region

__all__ = ["Verdict", "verify_entries", "verify_histories"]

# A fork breaks many other rules as a consequence.
FORK_RULES = ("epoch_fork", "skipped_epoch", "version_fork")


def verify_histories(
    paths: Iterable[Path | str],
    *,
    faults_end_time: float | None = None,
    assume_complete: bool = False,
) -> Verdict:
    """Check history files, result archives and directories of them. See `verify_entries`."""
    verify_files = partial(_verify_files, faults_end_time, assume_complete)
    results = map_region_files(verify_files, find_files(paths, *HISTORY_PATTERNS))
    return join_results(results, faults_end_time, assume_complete)


def _verify_files(
    faults_end_time: float | None, assume_complete: bool, paths: list[Path]
) -> dict[Region, Verdict]:
    try:
        return verify_regions(read_histories(paths), faults_end_time, assume_complete)
    except OverflowError as error:
        raise InputError("a history is corrupt: it has a device index outside uint32") from error


def join_results(
    results: Iterable[dict[Region, Verdict]],
    faults_end_time: float | None = None,
    assume_complete: bool = False,
) -> Verdict:
    """Join the results of `verify_regions` for different regions."""
    if verdicts := dict(ChainMap(*results)):
        return join_regions(verdicts)
    return Generation(assume_complete).check_promises(faults_end_time)


def verify_entries(
    entries: Iterable[Entry], *, faults_end_time: float | None = None, assume_complete: bool = False
) -> Verdict:
    """Check `entries`, which are in order within each node.

    With `faults_end_time`, on the entries' clock, every cluster must save a version after that
    time, and every running device must end at most 3 rounds behind. With `assume_complete`, no
    entry can have been lost, so missing evidence is a violation.
    """
    options = faults_end_time, assume_complete
    return join_results([verify_regions(entries, *options)], *options)


def verify_regions(
    entries: Iterable[Entry], faults_end_time: float | None = None, assume_complete: bool = False
) -> dict[Region, Verdict]:
    """Each region has its own log, so its histories alone prove its promises."""
    regions: dict[Region, dict[str, Generation]] = defaultdict(dict)
    replays: dict[str, NodeReplay] = {}
    for entry in entries:
        if isinstance(boot := entry.event, Boot):
            generations = regions[boot.get_region()]
            if boot.fleet_id not in generations:
                generations[boot.fleet_id] = Generation(assume_complete)
            replays[entry.node] = generations[boot.fleet_id].open_replay(entry.node)
        elif entry.node not in replays:
            raise InputError(
                f"the history of {entry.node} does not start with a boot entry; pass the whole file"
            )
        replays[entry.node].apply_entry(entry)
    return {
        region: _check_generations(generations.values(), faults_end_time)
        for region, generations in regions.items()
    }


def _check_generations(
    generations: Iterable["Generation"], faults_end_time: float | None
) -> Verdict:
    *earlier, newest = sorted(generations, key=lambda item: max(item.evidence.start_epochs))
    for older, newer in combinations([*earlier, newest], 2):
        check_generation_names(older.evidence, newer.evidence, newer.findings)
    verdicts = [generation.check_promises(None) for generation in earlier]
    # A generation that never had a quorum claims nothing.
    verdicts = [verdict for verdict in verdicts if verdict.epoch_count or verdict.violations]
    return merge_verdicts([*verdicts, newest.check_promises(faults_end_time)])


class Generation:
    """The histories under one fleet identifier. `meshfl recover` starts a new generation."""

    def __init__(self, assume_complete: bool) -> None:
        self.evidence, self.findings = Evidence(assume_complete), Findings()
        self._replays: dict[str, NodeReplay] = {}

    def open_replay(self, node: str) -> NodeReplay:
        if node not in self._replays:
            self._replays[node] = NodeReplay(node, self.evidence, self.findings)
        return self._replays[node]

    def check_promises(self, faults_end_time: float | None) -> Verdict:
        evidence, findings = self.evidence, self.findings
        for replay in self._replays.values():
            replay.mark_end()
        log = EpochLog(evidence, findings)
        log.check_epochs()
        check_statements(evidence, log, findings)
        check_versions(evidence, log, findings)
        check_connected_lag(evidence, log, findings)
        check_unserved_devices(evidence, log, findings)
        check_member_counts(evidence, log, findings)
        check_cluster_stalls(evidence, log, findings)
        check_fleet_stall(evidence, log, self._replays.values(), faults_end_time, findings)
        if faults_end_time is not None:
            check_recovery(evidence, log, self._replays.values(), faults_end_time, findings)
        return build_verdict(evidence, log, findings)


def build_verdict(evidence: Evidence, log: EpochLog, findings: Findings) -> Verdict:
    """Histories pass if they cover most devices, and prove every claim."""
    recorded = evidence.get_recorded_devices()
    rosters = {record.roster for record in log.records.values()}
    missing_count = len(recorded.union(*map(expand_ranges, rosters))) - len(recorded)
    epoch_count = len(log.hashes.keys() - {0})
    notes = findings.notes + [
        f"{count:,} {claim} could not be checked, because a history is missing or truncated"
        for claim, count in findings.unverified_counts.items()
    ]
    if missing_count:
        notes.append(f"{missing_count:,} devices of the roster have no history")
    if not epoch_count:
        notes.append("no history records a committed epoch")
    status: Status = "passed"
    if findings.violations:
        status = "violated"
    elif (
        missing_count >= len(recorded)
        or findings.unverified_counts["quorums"] >= epoch_count / 2
        or findings.unverified_counts[UNVERIFIED_CLAIM]
    ):
        status = "incomplete"
    elif findings.unverified_counts or findings.has_unrecorded_claim:
        status = "partial"
    violations = sorted(
        findings.violations.values(),
        key=lambda violation: (
            violation.rule not in FORK_RULES,
            violation.promise == "liveness",
            len(violation.counterexample),
        ),
    )
    saved_versions = {(save.cluster_id, save.version) for save in evidence.saves.devices}
    return Verdict(
        status, tuple(violations), tuple(notes), len(recorded), epoch_count, len(saved_versions)
    )
