"""What the roots of two adjacent regions tell each other: centroids and models."""

from typing import Annotated

from msgspec import Meta

from meshfl.protocol.wire import MAX_CLUSTER_COUNT, Count, DeviceIndex, WireStruct

MAX_GROUP_COUNT = MAX_CLUSTER_COUNT
# The coordinates of a signature; see meshfl.clustering.encoding.
CENTROID_BYTES = 48

# A group has the identifier of one of its clusters.
ClusterId = Annotated[str, Meta(min_length=1, max_length=128)]
Centroid = Annotated[bytes, Meta(min_length=CENTROID_BYTES, max_length=CENTROID_BYTES)]


class CatalogEntry(WireStruct, frozen=True):
    """The cluster that names a group; see meshfl.groups.catalog."""

    group_id: ClusterId
    # The bit length of its member count.
    size_class: Annotated[int, Meta(ge=0, le=32)]
    centroid: Centroid
    # The borders that the entry has crossed, and the intervals that it has been stored.
    age: Count = 0
    # From level 2: the leading bits of its member count, which order the entries of a size class.
    rounded_count: Count = 0


Catalog = Annotated[tuple[CatalogEntry, ...], Meta(max_length=MAX_GROUP_COUNT)]


class CatalogOffer(WireStruct, frozen=True, tag=110):
    """A region's catalog of groups, for an adjacent region."""

    catalog: Catalog
    # The sender does not know that the receiver has the same catalog.
    needs_reply: bool


class ModelQuery(WireStruct, frozen=True, tag=111):
    """Asks for the head model of the receiver's mature cluster that is nearest to `cluster`."""

    cluster: CatalogEntry
    # If set, only a cluster of this group and of at least the same size class qualifies.
    group_id: ClusterId | None


class ModelOffer(WireStruct, frozen=True, tag=112):
    """A saved version's model, in answer to a ModelQuery."""

    # The cluster of the query.
    cluster_id: ClusterId
    model: bytes


GroupMessage = CatalogOffer | ModelQuery | ModelOffer


class BorderTransit(WireStruct, frozen=True, tag=61):
    """Carries `message` inside a region, between its root and its border with `region`."""

    region: str
    # The border device of a message that leaves; None for one that ascends to the root.
    device_index: DeviceIndex | None
    message: GroupMessage
