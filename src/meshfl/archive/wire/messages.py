"""The messages that list and pull saved versions, and a device's view of its node's archive."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Annotated, Protocol

from msgspec import Meta
from pyroaring import BitMap

from meshfl.archive.wire.reports import SaveAck
from meshfl.archive.wire.round_coverage import RoundCoverage
from meshfl.protocol.records import Epoch, Model, Version
from meshfl.protocol.wire import Count, WireStruct

# These bound the disk reads for one request, and the size of its reply.
MAX_PULL_COUNT = 64
MAX_LISTED_COUNT = 128
# JSON clients represent integers exactly up to this value. It allows about 9,000 recoveries.
MAX_VERSION = (1 << 53) - 1
# A VersionQuery that may have missed a holder is repeated for this long.
QUERY_TIMEOUT_SECONDS = 60.0

# Orders saved versions: the version number, then the cluster's identifier.
VersionKey = tuple[Count, str]


class ArchivedVersion(WireStruct, frozen=True):
    """A saved version with its holders and, on request, its model."""

    version: Version
    holders: tuple[str, ...]
    validation_loss: float | None
    # Empty in a listing.
    model: bytes
    # From level 2, it can replace `model` in a pull; see meshfl.archive.version_deltas.
    delta: bytes = b""

    @property
    def key(self) -> VersionKey:
        return self.version.version, self.version.cluster_id


class RangeRequest(WireStruct, frozen=True, tag=42):
    """Asks device `supplier` for the first `max_count` of `rounds`, or all archives for offers."""

    nonce: int
    rounds: RoundCoverage
    supplier: Count | None
    max_count: Annotated[int, Meta(ge=1, le=MAX_PULL_COUNT)]


class VersionQuery(WireStruct, frozen=True, tag=75):
    """Asks all archives for each cluster's newest `max_count` versions in a closed range."""

    nonce: int
    cluster_id: str | None
    min_version: Count
    max_version: Count
    max_count: Annotated[int, Meta(ge=1, le=MAX_LISTED_COUNT)]
    includes_model: bool = False
    # If set, asks for this model instead. The reply gives it the version number 0.
    model_hash: bytes = b""


class SearchReply(WireStruct, frozen=True, tag=43):
    """Answers a RangeRequest or a VersionQuery."""

    nonce: int
    versions: tuple[ArchivedVersion, ...] = ()
    # For a RangeRequest: the most requested rounds in one archive, and the index of its owner.
    offer: tuple[Count, Count] | None = None
    # The request reached a root that has had the time to learn of all holders.
    has_settled_root: bool = False
    # The holders that answered, and those that a relay knows and that did not. From encode_indexes.
    reached: bytes = b""
    missed: bytes = b""

    @property
    def is_complete(self) -> bool:
        return self.has_settled_root and not self.missed


class HolderRoute(WireStruct, frozen=True, tag=74):
    """Tells the parent the owners of archives in the sender's subtree, after each change.

    A parent returns a route that it doubts.
    """

    # For decode_indexes.
    holders: bytes


class SaveNotice(WireStruct, frozen=True, tag=76):
    """From level 2: acknowledgments for the root or, from the parent, the saved versions."""

    acks: tuple[SaveAck, ...]


class Archive(Protocol):
    """See meshfl.archive.node_archive."""

    owner_index: int | None
    owner_epoch: int
    awaited_number: int | None

    @property
    def rounds(self) -> Mapping[str, BitMap]:
        """The saved rounds, by cluster identifier."""

    @property
    def final_rounds(self) -> Mapping[str, int]:
        """Former clusters' last rounds in the epoch that a recovery retired."""

    def list_candidates(self) -> list[Version]: ...

    def add_candidate(self, base: Epoch, version: Version, model: Model, device_id: str) -> None:
        """Store `model` as the `version` that the successor of `base` may commit."""

    def is_candidate_durable(self, version: Version) -> bool: ...

    def decide_candidates(self, epoch: Epoch) -> bool: ...

    def add_versions(self, versions: Iterable[ArchivedVersion]) -> None: ...

    def list_acks(self, epoch: Epoch) -> tuple[SaveAck, ...]:
        """Acknowledge the durable versions that `epoch` does not show as saved."""

    def add_announcement(self, acks: Iterable[SaveAck]) -> bool:
        """Take the versions that all holders have acknowledged. Return whether a write is due."""

    def read_rounds(self, coverage: RoundCoverage) -> Iterator[ArchivedVersion]: ...

    def query_versions(self, query: VersionQuery) -> tuple[ArchivedVersion, ...]: ...


SearchRequest = RangeRequest | VersionQuery
ArchiveMessage = SearchRequest | SearchReply | HolderRoute | SaveNotice
