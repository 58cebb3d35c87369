"""The wire schema: the closed set of messages that a device sends to its neighbors.

The only fields derived from readings are signatures with their aggregates, model updates with
their validation losses, and models. Messages are immutable, so devices of one process share them.
"""

from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from meshfl.protocol.records import NO_BALLOT, WITNESS_COUNT, Ballot, Bundle

MAX_CLUSTER_COUNT = 64
# Lists of failure domains hold one more than a version needs.
MAX_DOMAIN_COUNT = WITNESS_COUNT + 1
NO_DEVICE = -1
# The depth of a device that has no path to the root.
DETACHED = 0xFFFF

Count = Annotated[int, Meta(ge=0, lt=1 << 48)]
Position = Annotated[int, Meta(ge=0, lt=MAX_CLUSTER_COUNT)]
ClusterMask = Annotated[int, Meta(ge=0)]
TreeId = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]


class WireStruct(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    pass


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


class Signature(WireStruct, frozen=True, tag=3):
    signature: bytes


class SavedHeads(WireStruct, frozen=True, cache_hash=True):
    """For clusters by position, the devices that durably hold the head's model and commit."""

    witnesses: tuple[tuple[Position, tuple[str, ...]], ...]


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


class Flush(WireStruct, frozen=True, tag=8):
    """The wave timed out: reply without waiting for local computations or writes."""

    wave_id: int


class ClusterSum(WireStruct, frozen=True):
    position: Position
    member_count: Count
    # Round of the model that `update` was computed from; -1 for the initial model.
    base_round: int
    update: bytes | None
    base_model: bytes | None = None


class Witness(WireStruct, frozen=True):
    device_id: str
    failure_domain: int
    is_member: bool


class TrialResult(WireStruct, frozen=True):
    position: Position
    witnesses: tuple[Witness, ...]
    scored_count: Count
    loss_sums: tuple[float, ...]


class Findings(WireStruct, frozen=True):
    """The parts of a reply that most replies lack."""

    outlier_count: Count = 0
    # Devices whose signature changed since they last contributed it to a summary.
    refreshed_count: Count = 0
    # By cluster position: members that moved out, cut weight and volume.
    totals: dict[Position, tuple[Count, float, float]] | None = None
    summary: bytes | None = None
    trials: tuple[TrialResult, ...] = ()
    # The highest promise that refused the wave's ballot.
    promised: Ballot = NO_BALLOT
    accepted: tuple[Ballot, Bundle] | None = None
    # The newest committed epoch beyond the proposer's.
    newer: tuple[int, Bundle] | None = None


class Answer(WireStruct, frozen=True):
    """The merged answers of some devices of a subtree."""

    sums: tuple[ClusterSum, ...] = ()
    # See meshfl.consensus.quorum.
    votes: bytes | None = None
    # The first few failure domains among the voters.
    domains: tuple[int, ...] = ()
    # If unconfirmed devices answered: the sender's nonce, then its children's.
    nonces: tuple[int, ...] = ()
    findings: Findings | None = None
    # Approximate size of `votes`. It decides when to forward them, and never a quorum.
    vote_count: Count = 0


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


class LinkUp(WireStruct, frozen=True, tag=17):
    """Sent by hosts, not devices: the source device runs and can hear the target."""


class LinkDown(WireStruct, frozen=True, tag=18):
    """Sent by hosts, not devices: the source device stopped."""


class Wake(WireStruct, frozen=True, tag=19):
    """A device joined the sender's subtree. An idle proposer then takes a census early."""


Request = Census | Collect | Trial | Propose
Message = (
    Beacon
    | Shed
    | Signature
    | Request
    | Flush
    | Reply
    | Receipt
    | HeadRequest
    | HeadTransfer
    | ModelRequest
    | ModelTransfer
    | ModelMissing
    | Gossip
    | Wake
    | LinkUp
    | LinkDown
)
