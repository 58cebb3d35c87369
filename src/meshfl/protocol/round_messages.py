"""The requests that waves carry, and the transfers of records, models and updates."""

from enum import IntEnum

from meshfl.protocol.mesh_messages import WaveHeader
from meshfl.protocol.records import Ballot, Bundle
from meshfl.protocol.wire import NO_DEVICE, ClusterMask, Count, Position, WireStruct


class Signature(WireStruct, frozen=True, tag=3):
    signature: bytes


class Census(WireStruct, frozen=True, tag=4):
    """Counts the reachable voters, spreads a commit and renews the lease."""

    header: WaveHeader


class Collect(WireStruct, frozen=True, tag=5):
    """Paxos phase 1. Members train one round and return their updates."""

    header: WaveHeader
    ballot: Ballot
    needs_summary: bool
    needs_edges: bool
    # Clusters whose head model the proposer lacks; their sums include the base model.
    missing_mask: ClusterMask


class TrialScope(IntEnum):
    SAMPLE = 0
    MEMBERS = 1
    FLEET = 2


class TrialGroup(WireStruct, frozen=True):
    position: Position
    # Number of members to reach in the receiver's subtree, for TrialScope.SAMPLE.
    quota: Count
    model_hashes: tuple[bytes, ...]
    # One in this many of the members that are reached validates the models; none if 0.
    score_stride: Count = 1


class Trial(WireStruct, frozen=True, tag=6):
    """Receivers fetch and durably store the models, and members validate their cluster's."""

    header: WaveHeader
    scope: TrialScope
    groups: tuple[TrialGroup, ...]
    # Failure domains in the receiver's subtree that must get a copy of all groups.
    domains: tuple[int, ...]


class Propose(WireStruct, frozen=True, tag=7):
    """Paxos phase 2. The new heads' models follow as ModelTransfer messages."""

    header: WaveHeader
    ballot: Ballot
    bundle: Bundle


class Receipt(WireStruct, frozen=True, tag=10):
    """The answers with these nonces preceded the creation of the record `epoch_hash`."""

    epoch_hash: bytes
    nonces: tuple[int, ...]
    # A relay that is gone. Its neighbors flood the receipt to reach its former children.
    bypassed: int = NO_DEVICE


class HeadRequest(WireStruct, frozen=True, tag=11):
    """Asks for an epoch above `head_epoch`, without the parts that the sender has."""

    head_epoch: int
    roster_hash: bytes
    partition_hash: bytes


class HeadTransfer(WireStruct, frozen=True, tag=12):
    bundle: Bundle


class ModelRequest(WireStruct, frozen=True, tag=13):
    model_hash: bytes


class ModelTransfer(WireStruct, frozen=True, tag=14):
    model: bytes
    # The receiver forwards the model to the subtrees that hold members of these clusters.
    cluster_mask: ClusterMask = 0


class ModelMissing(WireStruct, frozen=True, tag=15):
    """No device between the sender and the root has the model."""

    model_hash: bytes


class Gossip(WireStruct, frozen=True, tag=16):
    """One side of a pairwise average. An answer without an update declines the offer."""

    epoch: int
    position: Position
    base_round: int
    is_offer: bool
    update: bytes | None


Request = Census | Collect | Trial | Propose
RoundMessage = (
    Request
    | Signature
    | Receipt
    | HeadRequest
    | HeadTransfer
    | ModelRequest
    | ModelTransfer
    | ModelMissing
    | Gossip
)
