"""The events that simulated nodes receive from each other and from the controller."""

from msgspec import Struct

from meshfl.faults.actions import NodeAction
from meshfl.inspection.wire.messages import Query
from meshfl.protocol.settings import DeviceSpec
from meshfl.simulator.weather import PostWeather

# The source of the events that no node sends.
CONTROLLER = -1
# Rises with each boot of a device: its node's boot count, and a sequence number in that boot.
BootId = tuple[int, int]


class Frame(Struct, frozen=True, tag=True):
    connection_id: int
    data: bytes
    # The number of the sender's boot.
    boot_count: int
    # Set in a message about signed changes, which is valid for one boot of the receiver.
    target_boot_count: int | None = None


class RadioCharges(Struct, frozen=True, tag=True):
    """The (device, airtime in seconds, sent bytes) that devices of the receiving node incurred."""

    charges: list[tuple[int, float, int]]


class Connect(Struct, frozen=True, tag=True):
    """A connection to `peer` opened. It replaces any earlier one."""

    peer: int
    connection_id: int


class Disconnect(Struct, frozen=True, tag=True):
    peer: int
    connection_id: int


class SetBlockedPeers(Struct, frozen=True, tag=True):
    """Frames to `peers` are lost on radio. On a connection they wait until it closes."""

    peers: frozenset[int]


class Enroll(Struct, frozen=True, tag=True):
    """The device `spec` on `node` is new, and has the readings of `source_index`."""

    node: int
    source_index: int
    spec: DeviceSpec


class Revoke(Struct, frozen=True, tag=True):
    index: int


class SwitchIncarnation(Struct, frozen=True, tag=True):
    """Suspends the node's process and resumes the other, which first starts on a blank disk."""

    # The other process starts on a copy of the disk instead, with the same incarnation.
    is_copy: bool = False


class PostChanges(Struct, frozen=True, tag=True):
    signed_changes: list[bytes]
    # The enrolled device whose node directory holds them, if they are not posted to an API.
    device: int | None = None
    # The signed bodies of enrollments that come with them.
    signed_bodies: list[bytes] = []


class ChangePacket(Struct, frozen=True, tag=True):
    """A message about signed changes on radio. Without `data`, it stands for a new session."""

    source: int
    target: int
    source_boot_id: BootId
    target_boot_id: BootId | None
    data: bytes


class StartQuery(Struct, frozen=True, tag=True):
    """An operator queries the mesh through the device `index`."""

    index: int
    query: Query


class WriteDone(Struct, frozen=True, tag=True):
    """The fsync that the node started during its boot number `boot_count` has completed."""

    boot_count: int


Event = (
    Frame
    | RadioCharges
    | Connect
    | Disconnect
    | SetBlockedPeers
    | Enroll
    | Revoke
    | SwitchIncarnation
    | PostChanges
    | ChangePacket
    | StartQuery
    | PostWeather
    | WriteDone
    | NodeAction
)
# (time, source, sequence number of the source, target node, event). The first three fields order
# all envelopes, whichever process created them.
Envelope = tuple[float, int, int, int, Event]
