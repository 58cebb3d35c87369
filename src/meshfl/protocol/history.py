"""Schema of a history: what the devices of one node did, one JSON object per line.

Checkers, progress displays and reports read histories; the protocol never does. Hashes are
hexadecimal. A device's events appear in the order in which they happened, and before any message
or response that depends on them leaves the node. A restarted node appends to its history.
"""

from msgspec import UNSET, Struct, UnsetType, field

from meshfl.protocol.index_sets import decode_indexes
from meshfl.protocol.policy import SettingValues
from meshfl.protocol.regions import ONLY_REGION, Region

HISTORY_FORMAT_VERSION = 1
# Nodes record a Statement only from this protocol level on, since release 0.5 cannot read it.
STATEMENT_LEVEL = 2


class BaseEvent(Struct, frozen=True, tag_field="type", cache_hash=True):
    pass


class Boot(BaseEvent, frozen=True, tag="boot"):
    """The node process started, which implies that all of its devices had stopped."""

    format_version: int
    fleet_id: str
    failure_domain: int
    # No record names this boot, so a majority with its votes needs a margin.
    is_unnamed: bool = False
    # The name of the process's file under --capture. Releases up to 0.3.0 did not record it.
    capture_file: str = ""
    # Absent for the only region of a fleet.
    region: Region | UnsetType = UNSET

    def get_region(self) -> Region:
        return self.region if isinstance(self.region, Region) else ONLY_REGION


class Provision(BaseEvent, frozen=True, tag="provision"):
    """Names the entry's devices, in order."""

    device_ids: tuple[str, ...]


class VisibleRange(BaseEvent, frozen=True, tag="visible_range"):
    """What the node's devices may train on. Releases up to 0.3.0 did not record this."""

    train_fraction: float
    # The further steps that --replay has revealed since the boot.
    revealed_step_count: int = 0


class Statement(BaseEvent, frozen=True, tag="statement"):
    """The node's verified signed changes hold a StartGeneration that its head has yet to reach."""

    first_epoch: int
    # From encode_indexes: all devices that those changes revoke.
    revoked: bytes


class Start(BaseEvent, frozen=True, tag="start"):
    """The devices started, unconfirmed, with `epoch` on disk (-1 for a blank disk)."""

    epoch: int


class Stop(BaseEvent, frozen=True, tag="stop"):
    """The devices stopped. A crash leaves no such event."""


class Persist(BaseEvent, frozen=True, tag="persist"):
    """What the devices have on disk. The host records it after each fsync and each start."""

    epoch: int
    accepted_hash: str | None
    model_hashes: tuple[str, ...]


class Vote(BaseEvent, frozen=True, tag="vote"):
    """The devices released an accept vote, as confirmed, vouched, unconfirmed or empty."""

    epoch: int
    epoch_hash: str
    voter_status: str = field(name="standing")
    ballot: tuple[int, int] = (0, 0)


class Vouch(BaseEvent, frozen=True, tag="vouch"):
    """A peer vouched for the devices' sealed disk, for the successors of `epoch_hashes`."""

    seal_nonce: int
    epoch_hashes: tuple[str, ...]


class HeadSummary(Struct, frozen=True):
    cluster_id: str
    member_count: int
    version: int
    round: int
    record_hash: str
    parent_hash: str
    model_hash: str
    # Half-open index ranges of the devices that join the cluster by committing the record.
    joiners: tuple[tuple[int, int], ...] = ()
    # See ClusterEntry. Releases up to 0.2.0 did not record it.
    max_member_count: int = 0
    # From encode_indexes. They commit the record in the cluster, but no count includes them.
    learners: bytes = b""
    # See `list_group_ids`. Empty in the histories of releases up to 0.4.0.
    group_id: str = ""

    @property
    def learner_count(self) -> int:
        return len(decode_indexes(self.learners))


class Collect(BaseEvent, frozen=True, tag="collect"):
    """The device, as proposer, created a record. Releases up to 0.3.0 did not record this."""

    epoch_hash: str
    # From encode_indexes: the confirmed voters of the collect wave from which it was built.
    voters: bytes


class ClusterChoice(BaseEvent, frozen=True, tag="cluster_choice"):
    """The device answered a choice wave with a cluster of the planned partition."""

    # The hash of the planned partition.
    partition_id: str
    cluster_index: int


class Choose(BaseEvent, frozen=True, tag="choose"):
    """The device, as proposer, counted a new partition's members."""

    partition_hash: str
    # From encode_indexes: the devices that chose a cluster. They may never commit it.
    choosers: bytes


class Propose(BaseEvent, frozen=True, tag="propose"):
    """The device, as proposer, sent out a record. `roster` holds half-open index ranges."""

    epoch: int
    epoch_hash: str
    parent_hash: str
    roster: tuple[tuple[int, int], ...]
    partition_hash: str
    heads: tuple[HeadSummary, ...]
    # Epoch numbers left out between the parent record and this one.
    gap_length: int = 0
    # Clusters that are frozen, or wait for a rollback. Releases up to 0.2.0 recorded neither field.
    frozen_ids: tuple[str, ...] | None = None
    round_interval_seconds: float | None = None
    # From encode_indexes: the devices whose cluster the member table does not name.
    unlabeled: bytes = b""
    # The values of MODEL_SETTINGS and of `meshfl fleet set`, and Policy.min_version. Releases up to
    # 0.3.0 recorded neither field.
    settings: SettingValues = ()
    min_version: int = 0
    # The gap may hide committed epochs of the former generation.
    starts_generation: bool = False
    # The record's protocol level.
    level: int = 1


class Decide(BaseEvent, frozen=True, tag="decide"):
    """The device, as proposer, counted a quorum of accept votes in the previous epoch's roster."""

    epoch: int
    epoch_hash: str
    previous_roster: tuple[tuple[int, int], ...]
    ballot: tuple[int, int] = (0, 0)
    # For epoch 1, the devices of `meshfl fleet start`.
    installed: tuple[tuple[int, int], ...] = ()
    # For the start of a generation, the devices of `previous_roster` that are not revoked.
    survivors: tuple[tuple[int, int], ...] = ()


class Commit(BaseEvent, frozen=True, tag="commit"):
    """The devices hold the epoch durably. `cluster_id` is None until they are confirmed members."""

    epoch: int
    epoch_hash: str
    cluster_id: str | None


class Confirm(BaseEvent, frozen=True, tag="confirm"):
    """`epoch` confirmed the devices' boot, but no cluster counts them yet."""

    epoch: int


class Serve(BaseEvent, frozen=True, tag="serve"):
    """The devices began to serve a version."""

    cluster_id: str
    version: int
    round: int
    model_hash: str


class Train(BaseEvent, frozen=True, tag="train"):
    """The devices began a round's local training under the epoch."""

    epoch: int
    cluster_id: str


class SkipUpdate(BaseEvent, frozen=True, tag="skip_update"):
    """The devices had too few readings for an update under the epoch.

    Releases up to 0.3.0 did not record this.
    """

    epoch: int


class Candidate(BaseEvent, frozen=True, tag="candidate"):
    """The device, as proposer, chose the model that it will propose for a cluster's `round`."""

    cluster_id: str
    round: int
    model_hash: str
    # Members whose update it holds, and members that are not known to lack enough history.
    update_count: int
    eligible_count: int
    # The index of the device that solved and validated it, if the proposer delegated that.
    aggregator: int | None = None


class Save(BaseEvent, frozen=True, tag="save"):
    """The device, as proposer, reported a version saved. `witnesses` holds device identifiers."""

    cluster_id: str
    version: int
    round: int
    model_hash: str
    witnesses: tuple[str, ...]


class WaveEnd(BaseEvent, frozen=True, tag="wave"):
    """The device, as root of a tree, closed a wave. meshfl.mesh.runner lists the kinds."""

    kind: str
    # The distinct voters or holders in the answer. Up to release 0.3.0, it was `tree_size`.
    reply_count: int
    duration_seconds: float
    timed_out: bool
    # An estimate, in which a subtree that has just moved counts twice.
    tree_size: int = 0


class Halt(BaseEvent, frozen=True, tag="halt"):
    """The devices saw conflicting records and stopped."""

    reason: str


class Traffic(BaseEvent, frozen=True, tag="traffic"):
    """Bytes that each of the entry's devices sent since its previous such event.

    Bytes sent before the device first committed a partition are left out.
    """

    byte_counts: tuple[int, ...]


Event = (
    Boot
    | Provision
    | VisibleRange
    | Statement
    | Start
    | Stop
    | Persist
    | Vote
    | Vouch
    | Collect
    | ClusterChoice
    | Choose
    | Propose
    | Decide
    | Commit
    | Confirm
    | Serve
    | Train
    | SkipUpdate
    | Candidate
    | Save
    | WaveEnd
    | Halt
    | Traffic
)


class Entry(Struct, frozen=True):
    """One line of a history: an event that happened on each of `devices` (indexes)."""

    # Unix time on real nodes, virtual time in the simulator. No safety check depends on it.
    time: float
    node: str
    devices: list[int]
    event: Event
