"""What the packages beside meshfl.mesh may know of the spanning tree."""

from collections.abc import Mapping
from typing import Protocol

from meshfl.protocol.mesh_messages import Beacon, Reply

# By child, the newest message with the statistics of its subtree.
Children = Mapping[int, Beacon | Reply]


class TreeView(Protocol):
    """A device's tree links. They are in use, so a message on them costs no handshake."""

    is_root: bool
    # NO_DEVICE if the device has none.
    parent: int
    # The child that replied last comes last.
    children: dict[int, Beacon | Reply]
