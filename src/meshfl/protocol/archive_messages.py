"""The messages that restore a witness's saved versions, and a device's view of its own."""

from collections.abc import Iterable
from typing import Annotated, Protocol

from msgspec import Meta

from meshfl.protocol.records import Version
from meshfl.protocol.wire import Count, WireStruct

# Bounds the disk reads for one request.
MAX_RESTORE_COUNT = 64
# As a request's `device_id`, asks every witness for the one version whose key is `after_key`.
ANY_WITNESS = ""

# Orders saved versions: the version number, then the cluster's identifier.
VersionKey = tuple[Count, str]


class ArchivedVersion(WireStruct, frozen=True):
    version: Version
    witnesses: tuple[str, ...]
    validation_loss: float | None
    model: bytes

    @property
    def key(self) -> VersionKey:
        return self.version.version, self.version.cluster_id


class RestoreRequest(WireStruct, frozen=True, tag=42):
    """Asks for the first saved versions after `after_key` that name `device_id` as a witness."""

    nonce: int
    device_id: str
    after_key: VersionKey
    max_version: Count
    max_count: Annotated[int, Meta(ge=1, le=MAX_RESTORE_COUNT)]


class RestoreReply(WireStruct, frozen=True, tag=43):
    nonce: int
    # In key order. Fewer than the request's `max_count` means that there are no more.
    versions: tuple[ArchivedVersion, ...]


class Archive(Protocol):
    """The saved versions on a node's disk. A device reads only those that name it as a witness."""

    # By device identifier, the distinct lists of witnesses that name it.
    witness_lists: dict[str, list[tuple[str, ...]]]

    def build_witness_filter(self, device_id: str, head_epoch: int) -> int:
        """Return a filter of the witnesses of the versions that name `device_id`."""

    def read_versions(self, device_id: str, request: RestoreRequest) -> list[ArchivedVersion]:
        """Return the requested versions that also name `device_id`."""

    def add_versions(self, versions: Iterable[ArchivedVersion]) -> None:
        """Write `versions` no later than the next state that a device persists."""


ArchiveMessage = RestoreRequest | RestoreReply
