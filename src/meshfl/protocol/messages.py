"""The wire schema: the closed set of messages that a device sends to its neighbors.

The only fields derived from readings are signatures with their aggregates, model updates with
their validation losses, and models. Messages are immutable, so devices of one process share them.

Tags are unique. New ones: 20 to 39 in mesh_messages, 40 to 59 in round_messages, 60 to 79 here,
80 to 99 in cluster_trees, 100 to 109 in inspection, and 130 to 139 in weather.
"""

from meshfl.archive.wire.messages import ArchiveMessage
from meshfl.cluster_trees.wire.messages import ClusterMessage
from meshfl.groups.wire.messages import BorderTransit
from meshfl.inspection.wire.messages import InspectionMessage
from meshfl.protocol.bundles import Bundle
from meshfl.protocol.mesh_messages import MeshMessage
from meshfl.protocol.round_messages import RoundMessage
from meshfl.protocol.seal_messages import SealMessage
from meshfl.protocol.wire import WireStruct
from meshfl.weather.wire.messages import WeatherMessage


class LinkUp(WireStruct, frozen=True, tag=17):
    """Sent by hosts, not devices: the source device runs and can hear the target."""


class LinkDown(WireStruct, frozen=True, tag=18):
    """Sent by hosts, not devices: the source device stopped."""


class ForkNotice(WireStruct, frozen=True, tag=60):
    """The sender has met a record of another chain; see meshfl.device.forks."""

    head: Bundle
    rival: Bundle | None
    # The sender uses this link for nothing else.
    is_isolated: bool


Message = (
    MeshMessage
    | RoundMessage
    | ClusterMessage
    | ArchiveMessage
    | InspectionMessage
    | WeatherMessage
    | SealMessage
    | BorderTransit
    | ForkNotice
    | LinkUp
    | LinkDown
)
