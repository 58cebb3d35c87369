"""The base class, limits and field types of all wire messages."""

from typing import Annotated

from msgspec import Meta, Struct

from meshfl.protocol.records import HOLDER_COUNT
from meshfl.protocol.settings import MAX_DEVICE_COUNT

MAX_CLUSTER_COUNT = 64
# Lists of failure domains hold one more than a version needs.
MAX_DOMAIN_COUNT = HOLDER_COUNT + 1
NO_DEVICE = -1

Count = Annotated[int, Meta(ge=0, lt=1 << 53)]
DeviceIndex = Annotated[int, Meta(ge=0, lt=MAX_DEVICE_COUNT)]
ClusterIndex = Annotated[int, Meta(ge=0, lt=MAX_CLUSTER_COUNT)]
ClusterMask = Annotated[int, Meta(ge=0)]
TreeId = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]


class WireStruct(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    pass
