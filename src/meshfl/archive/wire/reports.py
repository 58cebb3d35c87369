"""The archive's parts of the answers to collect and validation waves."""

from meshfl.archive.wire.round_coverage import RoundCoverage
from meshfl.protocol.wire import Count, WireStruct


class VersionHolder(WireStruct, frozen=True):
    """A device that has stored a validation's candidates, and so can be named a holder."""

    device_id: str
    # See protocol.locations.
    location: int
    is_member: bool


class ReplicaReport(WireStruct, frozen=True):
    """The rounds of each chain that one replica stores."""

    location: int
    device_index: Count
    # By cluster, the round up to which the replica lacks none.
    match_indexes: dict[str, Count]


class SaveAck(WireStruct, frozen=True):
    """The holders that have fsynced a committed version; see meshfl.archive.save_ledger."""

    cluster_id: str
    round: Count
    # Bit i is clear once the i-th holder that the record names has acknowledged it.
    pending_mask: Count = 0


class ArchiveReport(WireStruct, frozen=True):
    """The rounds that a subtree's nodes store; see meshfl.archive.reports."""

    coverage: RoundCoverage | None = None
    replicas: tuple[ReplicaReport, ...] = ()
    # From level 2.
    acks: tuple[SaveAck, ...] = ()
