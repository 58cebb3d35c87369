"""Messages that build the spanning tree and run waves on it."""

from typing import Annotated

from msgspec import Meta

from meshfl.protocol.answers import Answer, SavedHeads
from meshfl.protocol.wire import DETACHED, ClusterMask, Count, TreeId, WireStruct


class Beacon(WireStruct, frozen=True, tag=1):
    """The sender's position in a spanning tree. Naming the receiver as parent joins it."""

    tree_id: TreeId
    depth: Annotated[int, Meta(ge=0, le=DETACHED)]
    parent: int
    # The newest wave of this tree that the sender has seen.
    sequence: Count
    head_epoch: int
    # Statistics of the sender's subtree, as in Reply.
    device_count: Count
    height: Count
    cluster_mask: ClusterMask
    subtree_domains: tuple[int, ...]
    # The sender still owes a reply to wave `sequence`.
    is_pending: bool
    # From the same counter as Reply.serial, so that a late beacon cannot remove a child.
    serial: int


class Shed(WireStruct, frozen=True, tag=2):
    """The sender has too many children; the receiver moves to another parent if it has one."""


class WaveHeader(WireStruct, frozen=True):
    tree_id: TreeId
    # Orders the waves of a tree. Wave 0 is the flood of beacons that builds it.
    sequence: Count
    # Unique across proposers and boots; replies name it.
    wave_id: int
    # The next wave follows within this time, unless the path to the root is broken.
    lease_seconds: Count
    hop_microseconds: Count
    # The proposer's newest committed epoch.
    head_epoch: int
    head_hash: bytes
    saved: SavedHeads | None = None
    # Present and required voters, if the previous wave found no quorum.
    shortfall: tuple[int, int] | None = None


class Flush(WireStruct, frozen=True, tag=8):
    """The wave timed out: reply without waiting for local computations or writes."""

    wave_id: int


class Reply(WireStruct, frozen=True, tag=9):
    # 0 in a reply that only updates the statistics.
    wave_id: int
    # Increases with each reply of the sender, so that a duplicate is not counted.
    serial: int
    # If False, the sender will reply again.
    is_final: bool
    # Statistics of the sender's whole subtree.
    device_count: Count
    height: Count
    cluster_mask: ClusterMask
    # The nearest few failure domains.
    subtree_domains: tuple[int, ...]
    answer: Answer | None = None


class Wake(WireStruct, frozen=True, tag=19):
    """A device joined the sender's subtree. An idle proposer then takes a census early."""


MeshMessage = Beacon | Shed | Flush | Reply | Wake
