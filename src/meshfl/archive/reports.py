"""Merges the archive parts of collect answers."""

from collections.abc import Sequence

from meshfl.archive.wire.reports import ArchiveReport
from meshfl.archive.wire.round_coverage import RoundCoverage, merge_coverage
from meshfl.archive.wire.witness_digests import PairDigest, merge_digests
from meshfl.archive.wire.witness_filter import FILTER_BYTES, encode_filter
from meshfl.protocol.locations import merge_locations

# One device's witness filter, its unmerged digests and its coverage.
OwnVersions = tuple[int, tuple[PairDigest, ...], RoundCoverage | None]
NO_VERSIONS: OwnVersions = 0, (), None


def decode_witness_filter(encoded: bytes) -> int:
    return int.from_bytes(encoded[:FILTER_BYTES])


def merge_archive_reports(
    parts: Sequence[ArchiveReport], own: OwnVersions, head_epoch: int, has_field_links: bool
) -> ArchiveReport:
    witness_filter, own_digests, own_coverage = own
    coverage, digest_sets = None, []
    locations: tuple[int, ...] = ()
    for part in parts:
        if part.witness_filter is not None:
            witness_filter |= decode_witness_filter(part.witness_filter)
        if part.witness_digests is not None:
            digest_sets.append(part.witness_digests)
        if part.coverage is not None:
            coverage = merge_coverage(coverage, part.coverage)
        if part.other_locations:
            locations = merge_locations(locations, part.other_locations)
    digests = None
    if digest_sets or own_digests:
        digests = merge_digests(digest_sets, own_digests, head_epoch, has_field_links)
    return ArchiveReport(
        encode_filter(witness_filter) if witness_filter else None,
        digests,
        merge_coverage(coverage, own_coverage),
        locations,
    )
