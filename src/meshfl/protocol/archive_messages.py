"""The messages that compare, restore and list saved versions, and a device's view of its own."""

from collections.abc import Iterable
from typing import Annotated, Protocol

from msgspec import Meta

from meshfl.protocol.records import Version
from meshfl.protocol.wire import Count, WireStruct
from meshfl.protocol.witness_digests import PairDigest

# These bound the disk reads for one request, and the size of its reply.
MAX_RESTORE_COUNT = 64
MAX_LISTED_COUNT = 128
MAX_VERSION = (1 << 48) - 1
# A VersionQuery that a broken link interrupts gets no reply.
QUERY_TIMEOUT_SECONDS = 60.0

# Orders saved versions: the version number, then the cluster's identifier.
VersionKey = tuple[Count, str]


class WitnessGroup(WireStruct, frozen=True):
    """The witnesses of a version, as far as one disk knows them."""

    cluster_id: str
    # Of the certifications that are known to have succeeded.
    saved: tuple[str, ...] = ()
    # Of those with an unknown outcome. Empty if `saved` has them all.
    named: tuple[str, ...] = ()

    def get_rank(self, first_id: str, second_id: str) -> int:
        """Return 2 if both devices are in `saved`, else 1 if both are in `named`, else 0."""
        if first_id in self.saved and second_id in self.saved:
            return 2
        return int(first_id in self.named and second_id in self.named)


class ArchivedVersion(WireStruct, frozen=True):
    version: Version
    witnesses: tuple[str, ...]
    validation_loss: float | None
    # Empty in a listing.
    model: bytes
    named_witnesses: tuple[str, ...] = ()

    @property
    def key(self) -> VersionKey:
        return self.version.version, self.version.cluster_id


class RestoreRequest(WireStruct, frozen=True, tag=42):
    """Asks for the first versions after `after_key` that name `device_id` and that it lacks."""

    nonce: int
    device_id: str
    after_key: VersionKey
    max_version: Count
    max_count: Annotated[int, Meta(ge=1, le=MAX_RESTORE_COUNT)]
    # What the device holds in this range: for each group, a bitmap of version numbers.
    held: tuple[tuple[WitnessGroup, bytes], ...] = ()
    # Custodians supply their nodes' copies too. Otherwise only witnesses send models.
    includes_copies: bool = False


class VersionQuery(WireStruct, frozen=True, tag=75):
    """Asks all witnesses for each cluster's newest `max_count` versions in a closed range."""

    nonce: int
    cluster_id: str | None
    min_version: Count
    max_version: Count
    max_count: Annotated[int, Meta(ge=1, le=MAX_LISTED_COUNT)]

    @property
    def includes_model(self) -> bool:
        return self.cluster_id is not None and self.min_version == self.max_version


class RestoreReply(WireStruct, frozen=True, tag=43):
    """Answers a RestoreRequest or a VersionQuery."""

    nonce: int
    # In key order.
    versions: tuple[ArchivedVersion, ...]
    # The devices that were reached and share any version with the requester.
    holder_count: Count = 0
    # A custodian withheld a requested version, since `includes_copies` was not set.
    has_copies: bool = False


class FilterRequest(WireStruct, frozen=True, tag=76):
    """Asks the parent for the witness filter of a proposal that the sender missed."""

    min_head_epoch: int


class FilterReply(WireStruct, frozen=True, tag=77):
    witness_filter: bytes
    head_epoch: int


class Archive(Protocol):
    """The versions on a node's disk, as far as they concern one of its devices."""

    def is_witness(self, device_id: str) -> bool: ...

    def claim_custody(self, device_id: str, head_epoch: int) -> bool:
        """Return whether `device_id`, which is answering a collect wave, is the node's custodian.

        A node also holds versions that name none of its devices. One device answers for them.
        """

    def build_witness_filter(self, device_id: str, head_epoch: int) -> int:
        """Return a filter of the witnesses of the versions that `device_id` can supply."""

    def count_expected_versions(self) -> dict[str, int]:
        """Return, by witness, a lower bound of the number of saved versions that name it."""

    def build_digests(self, device_id: str, head_epoch: int) -> list[PairDigest]:
        """Return the total of `device_id`, and both digests for each of its peers."""

    def describe_held_versions(self, request: RestoreRequest) -> RestoreRequest:
        """Return `request` with its `held`, and a `max_version` up to which that is complete."""

    def read_versions(self, device_id: str, request: RestoreRequest) -> RestoreReply:
        """Return the requested versions that `device_id` supplies as a witness or custodian."""

    def query_versions(self, device_id: str, query: VersionQuery) -> RestoreReply:
        """Return the matching versions of the clusters for which `device_id` is a witness."""

    def add_versions(self, versions: Iterable[ArchivedVersion]) -> None:
        """Write `versions` no later than the next state that a device persists."""


ArchiveMessage = RestoreRequest | VersionQuery | RestoreReply | FilterRequest | FilterReply
