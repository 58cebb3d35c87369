"""Messages of the trees per cluster. A fleet that uses only the shared tree sends none."""

from meshfl.protocol.wire import ClusterIndex, ClusterMask, Count, WireStruct
from meshfl.rounds.wire.reports import ClusterSum


class ClusterJoin(WireStruct, frozen=True, tag=80):
    """Makes the sender a child in a cluster's tree, and asks for a SumRequest."""

    cluster_index: ClusterIndex
    # 0 to join only for later waves.
    wave_id: int
    # The updates that the sender expects its sum to hold.
    update_count: Count


class SumRequest(WireStruct, frozen=True, tag=81):
    """The sender is in collect wave `wave_id`, and waits for one SumReply."""

    cluster_index: ClusterIndex
    wave_id: int


class SumReply(WireStruct, frozen=True, tag=82):
    """A subtree's sum of one cluster's updates. From a leaf, it is one device's update."""

    cluster_index: ClusterIndex
    wave_id: int
    # None if the sender is no longer the receiver's child.
    cluster_sum: ClusterSum | None = None


class ClusterModelRequest(WireStruct, frozen=True, tag=83):
    """A ModelRequest that follows a cluster's tree."""

    cluster_index: ClusterIndex
    model_hash: bytes


class Retain(WireStruct, frozen=True, tag=84):
    """The receiver leads to these clusters' aggregators, so it keeps their sums in `wave_id`."""

    wave_id: int
    cluster_mask: ClusterMask


ClusterMessage = ClusterJoin | SumRequest | SumReply | ClusterModelRequest | Retain
