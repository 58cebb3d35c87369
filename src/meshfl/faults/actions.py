"""The primitive operations that a driver performs for the fault injector."""

from typing import Literal

from msgspec import Struct

from meshfl.faults.links import LinkConditions
from meshfl.faults.schedule import Disk

StopMode = Literal["shutdown", "crash", "power_loss"]


class NodeConditions(Struct, frozen=True, forbid_unknown_fields=True, repr_omit_defaults=True):
    """The faults that act inside a node's process. The defaults mean no fault."""

    links: LinkConditions = LinkConditions()
    is_disk_full: bool = False
    write_delay_seconds: float = 0.0
    clock_rate: float = 1.0
    # Sum of all forward jumps so far, so that applying the same conditions twice changes nothing.
    clock_jump_seconds: float = 0.0
    # In addition to the run's --churn.
    churn_per_hour: float = 0.0
    churn_wipe_share: float = 0.0


class BaseAction(Struct, frozen=True, tag=True):
    pass


class StopNode(BaseAction, frozen=True):
    """Stop a running or paused node."""

    node: int
    mode: StopMode


class StartNode(BaseAction, frozen=True):
    """Start a stopped node. An old disk is the copy made by SnapshotDisk with `snapshot_id`."""

    node: int
    disk: Disk = "same"
    snapshot_id: int = 0


class SnapshotDisk(BaseAction, frozen=True):
    """Copy the store of a node in any state, replacing an earlier copy with `snapshot_id`."""

    node: int
    snapshot_id: int


class SetPaused(BaseAction, frozen=True):
    node: int
    is_paused: bool


class SetConditions(BaseAction, frozen=True):
    """Issued only for a node that is neither stopped nor paused, and again after each start."""

    node: int
    conditions: NodeConditions


class SetDeviceRunning(BaseAction, frozen=True):
    """Stop or start one device. It has no effect on a stopped node or a device in that state.

    A stop is issued again after each start of the node.
    """

    node: int
    device: int
    is_running: bool
    wipe: bool = False
    # The devices that its annotation covers. Of a large group, only the first action has one.
    annotated_count: int = 1


class SetCuts(BaseAction, frozen=True):
    """Block exactly these (sending node, receiving node) pairs."""

    blocked_pairs: frozenset[tuple[int, int]]


class ReplaceDevice(BaseAction, frozen=True):
    """Retire the device at the mesh position of the initial index `site`, and enroll a new one."""

    site: int
    # The number of the region of `site`.
    region: int = 0


NodeAction = StopNode | StartNode | SnapshotDisk | SetPaused | SetConditions | SetDeviceRunning
Action = NodeAction | SetCuts | ReplaceDevice
