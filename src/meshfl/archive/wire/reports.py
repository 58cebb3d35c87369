"""The archive part of a collect answer, and the answer to a certification wave."""

from meshfl.archive.wire.round_coverage import RoundCoverage
from meshfl.archive.wire.witness_digests import DigestSet
from meshfl.protocol.wire import ClusterIndex, Count, WireStruct


class SavedHeads(WireStruct, frozen=True, cache_hash=True):
    """By cluster index, the devices that durably hold the head's model and commit."""

    witnesses: tuple[tuple[ClusterIndex, tuple[str, ...]], ...]
    # The device index of each identifier in `witnesses`, in the same order.
    indexes: tuple[Count, ...] = ()


class Witness(WireStruct, frozen=True):
    device_id: str
    # See protocol.locations.
    location: int
    is_member: bool
    index: Count = 0


class CertificationAnswer(WireStruct, frozen=True, tag=5):
    witnesses: tuple[tuple[ClusterIndex, Witness], ...] = ()


class ArchiveReport(WireStruct, frozen=True):
    """Merged by meshfl.archive.reports.merge_archive_reports."""

    # The witnesses of the versions that these devices witness; see witness_filter.
    witness_filter: bytes | None = None
    witness_digests: DigestSet | None = None
    coverage: RoundCoverage | None = None
    # The first few locations of the devices that are not voters or have another head.
    other_locations: tuple[int, ...] = ()
