"""Provisioned configuration: the settings of a fleet and the identity of a device."""

from struct import unpack_from
from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

MAX_DEVICE_COUNT = 1 << 23
# Further clusters reuse these planned trees. With 8 trees for 24 clusters, the busiest device sends
# 85% more. Each tree costs a device 16 bytes of hints.
CLUSTER_TREE_COUNT = 24
# A relay that has lost all of these parents loads the shared tree with a sum, up to the root.
CLUSTER_UPLINK_COUNT = 4

AggregationMode = Literal["shared-tree", "cluster-parents", "cluster-aggregators"]


class FleetSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Settings that are identical on every device of a fleet."""

    fleet_id: str
    # Fixes the signature's target network and probes, and the initial model.
    seed: int = 0
    step_seconds: Annotated[int, Meta(gt=0)] = 900
    # IANA name; calendar features use it.
    time_zone: str = "UTC"
    # ISO 3166 code of the country or subdivision that sets the weekend and holidays, or empty.
    holidays: str = ""
    horizon: Annotated[int, Meta(gt=0)] = 4
    # "analog", "linear", "mlp" or "module:Class".
    model: str = "analog"
    # Devices see only this leading fraction of the fleet directory's time range.
    train_fraction: Annotated[float, Meta(gt=0, le=1)] = 1.0
    # Time between the starts of two rounds; 0 means back to back.
    round_interval_seconds: Annotated[float, Meta(ge=0)] = 900.0
    # Pairwise averaging steps in a round, before the exact sum.
    gossip_steps: Annotated[int, Meta(ge=0)] = 1
    # Each cluster tries other clusters' models once in this many rounds; 0 disables the exchange.
    exchange_interval_rounds: Annotated[int, Meta(ge=0)] = 16
    # About this many members of a cluster train in a round; 0 means all.
    training_sample_size: Annotated[int, Meta(ge=0, le=MAX_DEVICE_COUNT)] = 256
    # Has no effect. Stored configurations of release 0.1 contain it.
    eviction_timeout_seconds: float | UnsetType = UNSET
    # Relays forward each cluster's sum as soon as it is complete, instead of all sums at once.
    pipelined_waves: bool = True
    # "cluster-parents" gives each cluster its own tree for sums and models, and
    # "cluster-aggregators" also its own device to solve and validate.
    aggregation_mode: AggregationMode = "shared-tree"
    # Once in this many rounds, a cluster proposes its mean with a cluster of its group in an
    # adjacent region; 0 disables that.
    averaging_interval_rounds: Annotated[int, Meta(ge=0)] = 16

    @property
    def has_cluster_trees(self) -> bool:
        return self.aggregation_mode != "shared-tree"


class DeviceSpec(Struct, frozen=True, array_like=True):
    """All that a device is told about itself and the mesh."""

    # Position in vote sets; assigned in mesh order and below MAX_DEVICE_COUNT.
    index: int
    device_id: str
    # Indexes of the mesh neighbors.
    neighbors: tuple[int, ...]
    # Devices stand for election in ascending rank. Low ranks are central and spread over
    # failure domains. The rank affects speed only: any device can become the proposer.
    election_rank: int
    # The neighbors to prefer as parent, best first. They lead to the device of rank 0 without a
    # cycle, and affect speed only. None stands for the neighbors with a lower index.
    uplinks: tuple[int, ...] | None = None
    # The same for each of CLUSTER_TREE_COUNT trees: little-endian 32-bit indexes, or -1. Empty
    # unless the device was provisioned with a fleet that has cluster trees.
    cluster_uplinks: bytes = b""
    # Selects the device's rows of the weather. The empty zone is that of a file without zones.
    weather_zone: str = ""
    # `uplinks` were planned on a link survey, so the device need not measure their loss.
    has_surveyed_uplinks: bool = False

    def list_cluster_uplinks(self, cluster_index: int) -> tuple[int, ...] | None:
        if not self.cluster_uplinks:
            return None
        offset = 4 * CLUSTER_UPLINK_COUNT * cluster_index % len(self.cluster_uplinks)
        return unpack_from(f"<{CLUSTER_UPLINK_COUNT}i", self.cluster_uplinks, offset)
