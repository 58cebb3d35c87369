"""What a device reports about itself to local clients."""

from typing import Literal

from msgspec import Struct

from meshfl.protocol.records import Version

State = Literal["bootstrapping", "recovering", "insufficient_history", "training", "paused"]
# Starts the reason of a device whose side of the mesh cannot decide an epoch.
NO_QUORUM = "no quorum"
# Starts it while the device does not know yet whether its side can.
ELECTING = "electing a proposer"
# In the other states a device may have missed versions.
CURRENT_STATES = ("training", "insufficient_history")


class DeviceStatus(Struct, frozen=True):
    state: State
    reason: str | None
    epoch: int | None
    cluster_id: str | None
    serving: Version | None
    served_model: bytes | None
    # The served version is of a cluster that the device's signature selected.
    has_own_cluster: bool = False
    # Why the served version may be older than its cluster's newest, or than the round interval.
    stale_reason: str | None = None
    # `reason` reports a fork of the chain.
    has_fork: bool = False
    # The cluster whose entry in the next record decides `state`; None if another cause does.
    deciding_cluster_index: int | None = None


def describe_freeze(cluster_id: str | None) -> str:
    """Return the reason of a device that is paused by the operator, and by no fault."""
    return f"cluster {cluster_id} is frozen until `meshfl fleet resume`"


def is_cluster_pause(reason: str | None, cluster_id: str | None) -> bool:
    """Return whether only its cluster pauses a device with `reason`, which follows the epochs."""
    prefixes = f"cluster {cluster_id} ", f"too few members of cluster {cluster_id}:"
    return reason is not None and reason.startswith(prefixes)
