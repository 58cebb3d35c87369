"""The messages that compare, restore and list saved versions, and a device's view of its own."""

from collections.abc import Iterable, Mapping
from typing import Annotated, Protocol

from msgspec import Meta, field
from pyroaring import AbstractBitMap

from meshfl.archive.wire.round_coverage import RoundCoverage
from meshfl.archive.wire.witness_digests import PairDigest
from meshfl.protocol.locations import LocationCounts
from meshfl.protocol.mesh_messages import WaveHeader
from meshfl.protocol.records import Version
from meshfl.protocol.wire import ClusterIndex, Count, WireStruct

# These bound the disk reads for one request, and the size of its reply.
MAX_RESTORE_COUNT = 64
MAX_LISTED_COUNT = 128
# JSON clients represent integers exactly up to this value. It allows about 9,000 recoveries.
MAX_VERSION = (1 << 53) - 1
# A VersionQuery that may have missed a holder is repeated for this long.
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

    def list_devices(self) -> list[str]:
        return list(dict.fromkeys(self.saved + self.named))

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
    # It also visits the subtrees whose witness filter rules `device_id` out.
    is_exhaustive: bool = True
    # If not empty, it visits only the subtrees of these holders. From encode_indexes.
    targets: bytes = b""


class VersionQuery(WireStruct, frozen=True, tag=75):
    """Asks all witnesses for each cluster's newest `max_count` versions in a closed range."""

    nonce: int
    cluster_id: str | None
    min_version: Count
    max_version: Count
    max_count: Annotated[int, Meta(ge=1, le=MAX_LISTED_COUNT)]
    includes_model: bool = False
    # As in RestoreRequest.
    includes_copies: bool = False
    # If set, asks for this model instead. The reply gives it the version number 0.
    model_hash: bytes = b""


class WitnessPoll(WireStruct, frozen=True, tag=73):
    """Asks which of `device_ids` run, and for devices that can succeed the others."""

    nonce: int
    device_ids: tuple[str, ...]
    # The sender has named these as further witnesses, so they start a pass.
    successor_ids: tuple[str, ...]
    # For this many hops, the poll also visits subtrees without a holder.
    hop_count: Count
    # As in RestoreRequest. They include the sender.
    targets: bytes = b""


class PolledDevice(WireStruct, frozen=True):
    device_id: str
    index: Count
    # See protocol.locations.
    location: int
    is_holder: bool
    is_restoring: bool


class RestoreReply(WireStruct, frozen=True, tag=43):
    """Answers a SearchRequest."""

    nonce: int
    # In key order.
    versions: tuple[ArchivedVersion, ...]
    # A custodian withheld a requested version, since `includes_copies` was not set.
    has_copies: bool = False
    # The request reached a root that has had the time to learn of all holders.
    has_settled_root: bool = False
    # The holders that answered, and those that a relay knows and that did not. From encode_indexes.
    reached: bytes = b""
    missed: bytes = b""
    # For a RestoreRequest, that of the custodians that answered.
    coverage: RoundCoverage | None = None
    # For a WitnessPoll.
    devices: tuple[PolledDevice, ...] = ()

    @property
    def is_complete(self) -> bool:
        return self.has_settled_root and not self.missed


class HolderRoute(WireStruct, frozen=True, tag=74):
    """Tells the parent the witnesses and custodians in the sender's subtree, after each change."""

    # From encode_indexes.
    holders: bytes


class FilterRequest(WireStruct, frozen=True, tag=76):
    """Asks the parent for the witness filter of a proposal that the sender missed."""

    min_head_epoch: int


class FilterReply(WireStruct, frozen=True, tag=77):
    witness_filter: bytes
    head_epoch: int


class Archive(Protocol):
    """The versions on a node's disk, as far as they concern one of its devices."""

    # Of the connected fleet, at the newest comparison or poll.
    fleet_counts: LocationCounts
    # It increases with each change that outdates a running poll's locations or versions.
    location_revision: int

    def set_fleet_counts(
        self, counts: LocationCounts, voter_counts: LocationCounts | None = None
    ) -> None:
        """`voter_counts` is what the witnesses of the next certifications must span."""

    def has_fleet_grown(self) -> bool:
        """Return whether the witnesses of some version may span less than `fleet_counts`."""

    def is_empty(self) -> bool: ...

    def is_witness(self, device_id: str) -> bool: ...

    def is_custodian(self, device_id: str) -> bool: ...

    def is_holder(self, device_id: str) -> bool:
        """Return whether `device_id` supplies any version, as a witness or as the custodian."""

    def claim_custody(self, device_id: str, head_epoch: int) -> bool:
        """Return whether `device_id`, which has reached `head_epoch`, is the node's custodian.

        A node also holds versions that name none of its devices. One device answers for them.
        """

    def build_witness_filter(self, device_id: str, head_epoch: int) -> int:
        """Return a filter of the witnesses of the versions that `device_id` can supply."""

    def count_expected_versions(self) -> dict[str, int]:
        """Return, by witness, a lower bound of the number of saved versions that name it."""

    def build_digests(self, device_id: str, head_epoch: int) -> list[PairDigest]:
        """Return the total of `device_id`, and both digests for each of its peers."""

    def build_coverage(self, device_id: str) -> RoundCoverage | None:
        """Return the node's held and lost rounds, if `device_id` is its custodian."""

    def has_copies(self, device_id: str) -> bool:
        """Return whether the node holds a version that does not name `device_id`."""

    def add_lost_rounds(self, lost_rounds: RoundCoverage) -> None: ...

    def list_groups(self) -> list[WitnessGroup]: ...

    def list_unannounced_versions(self) -> list[tuple[int, WitnessGroup]]:
        """Return each group without `saved` witnesses, after its lowest version number."""

    def mark_saved(self, number: int, cluster_id: str, witnesses: tuple[str, ...]) -> None: ...

    def name_successors(self, group: WitnessGroup, device_ids: Iterable[str]) -> bool:
        """Add `device_ids` to one batch of the versions of `group`. Return whether any remain."""

    def get_witness_indexes(self) -> Mapping[str, int]: ...

    def set_witness_indexes(self, indexes: Mapping[str, int]) -> None:
        """Store device indexes by identifier. NO_DEVICE marks a witness that has its successors."""

    def list_possibly_revoked(self, revoked_indexes: AbstractBitMap) -> list[str]:
        """Return the witnesses whose index is unknown or in `revoked_indexes`."""

    def needs_witness_poll(self, revoked: AbstractBitMap) -> bool:
        """Return whether no poll has finished with `revoked` and the `fleet_counts`."""

    def record_witness_poll(self, revoked: AbstractBitMap, *, is_finished: bool) -> None:
        """Note that each version survives the loss of one disk, without the `revoked` devices.

        `is_finished` means that no version needs a further successor.
        """

    def describe_held_versions(self, request: RestoreRequest) -> RestoreRequest:
        """Return `request` with its `held`, and a `max_version` up to which that is complete."""

    def read_versions(self, device_id: str, request: RestoreRequest) -> RestoreReply:
        """Return the requested versions that `device_id` supplies as a witness or custodian."""

    def query_versions(self, device_id: str, query: VersionQuery) -> RestoreReply:
        """Return the matching versions of the clusters that `device_id` supplies."""

    def add_versions(self, versions: Iterable[ArchivedVersion]) -> None:
        """Write `versions` no later than the next state that a device persists."""


SearchRequest = RestoreRequest | VersionQuery | WitnessPoll
ArchiveMessage = SearchRequest | RestoreReply | HolderRoute | FilterRequest | FilterReply


class Certification(WireStruct, frozen=True, tag=41):
    """The named devices durably store the commit, and keep their cluster's head for good."""

    header: WaveHeader
    # Cluster indexes, each with the identifier of a device in the receiver's subtree.
    witnesses: tuple[tuple[ClusterIndex, str], ...]
    # The other witnesses of those clusters. A witness stores them, as it may miss the announcement.
    other_witnesses: tuple[tuple[ClusterIndex, str], ...] = ()
    # The device index of each of these witnesses, by which its peers recognize its revocation.
    indexes: dict[str, Count] = field(default_factory=dict)
