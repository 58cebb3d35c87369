"""The part of a census or collect answer that concerns other regions."""

from typing import Annotated

from msgspec import Meta

from meshfl.groups.wire.messages import MAX_GROUP_COUNT
from meshfl.protocol.wire import ClusterIndex, Count, DeviceIndex, WireStruct

# Per adjacent region. Each of an epoch's three kinds of message can then take another link.
MAX_CONTACT_COUNT = 3


class BorderContact(WireStruct, frozen=True):
    """A device of this region with a border link, and whether such a link of it is up."""

    index: DeviceIndex
    is_up: bool


Contacts = Annotated[tuple[BorderContact, ...], Meta(min_length=1, max_length=MAX_CONTACT_COUNT)]
GroupIndex = Annotated[int, Meta(ge=0, lt=MAX_GROUP_COUNT)]


class BorderReport(WireStruct, frozen=True):
    """A subtree's border contacts, and its members that fit another group or are new."""

    # By the name of the adjacent region, those that are up first.
    contacts: dict[str, Contacts] | None = None
    # By index in the head's catalog, the members that fit a group without a cluster here.
    group_counts: dict[GroupIndex, Count] | None = None
    # The members whose history lacks several days of the week.
    young_counts: dict[ClusterIndex, Count] | None = None
