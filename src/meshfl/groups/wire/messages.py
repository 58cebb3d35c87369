"""What the roots of two adjacent regions tell each other: centroids and models."""

from typing import Annotated

from msgspec import Meta

from meshfl.protocol.wire import MAX_CLUSTER_COUNT, Count, WireStruct

MAX_GROUP_COUNT = MAX_CLUSTER_COUNT

GroupId = Annotated[str, Meta(min_length=1, max_length=256)]


class CatalogEntry(WireStruct, frozen=True):
    """The cluster that names a group; see meshfl.groups.catalog."""

    group_id: GroupId
    # The bit length of its member count.
    size_class: Annotated[int, Meta(ge=0, le=32)]
    # One signed byte for each coordinate of a signature.
    centroid: bytes
    age: Count = 0


Catalog = Annotated[tuple[CatalogEntry, ...], Meta(max_length=MAX_GROUP_COUNT)]


class CatalogOffer(WireStruct, frozen=True, tag=110):
    catalog: Catalog
    # The sender does not know that the receiver has the same catalog.
    needs_reply: bool
