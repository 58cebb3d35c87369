"""Builds and merges the archive parts of collect answers."""

from collections.abc import Sequence
from functools import reduce

from pyroaring import BitMap

from meshfl.archive.readiness import find_unlisted_rounds
from meshfl.archive.save_ledger import merge_acks
from meshfl.archive.wire.messages import Archive
from meshfl.archive.wire.reports import ArchiveReport, ReplicaReport
from meshfl.archive.wire.round_coverage import (
    FINAL_PREFIX,
    decode_rounds,
    encode_coverage,
    merge_coverage,
)
from meshfl.protocol.records import Epoch


def build_report(
    archive: Archive, head: Epoch, location: int, device_index: int
) -> ArchiveReport | None:
    """A node that is no replica reports only the rounds that `head` does not account for."""
    unlisted = find_unlisted_rounds(archive, head).items()
    reported = {FINAL_PREFIX + cluster_id: BitMap([last]) for cluster_id, last in unlisted}
    for cluster_id, held in archive.rounds.items():
        if (chain := head.chains.get(cluster_id)) and (chain.missing_rounds or chain.lost_rounds):
            gaps = decode_rounds(chain.missing_rounds) | decode_rounds(chain.lost_rounds)
            reported[cluster_id] = held & gaps
    match_indexes = {}
    for cluster_id in head.replicated_ids.get(location, ()):
        held = reported[cluster_id] = archive.rounds.get(cluster_id, BitMap())
        lacking = BitMap(range(1, head.last_rounds[cluster_id] + 2)) - held
        lacking -= decode_rounds(head.chains[cluster_id].lost_rounds)
        match_indexes[cluster_id] = lacking.min() - 1 if lacking else held.max()
    coverage, acks = encode_coverage(reported), archive.list_acks(head)
    replicas = (ReplicaReport(location, device_index, match_indexes),) if match_indexes else ()
    return ArchiveReport(coverage, replicas, acks) if coverage or replicas or acks else None


def merge_reports(parts: Sequence[ArchiveReport]) -> ArchiveReport:
    replicas = {replica.location: replica for part in parts for replica in part.replicas}
    coverage = reduce(merge_coverage, (part.coverage for part in parts), None)
    acks = merge_acks(ack for part in parts for ack in part.acks)
    return ArchiveReport(coverage, tuple(replicas.values()), acks)
