"""Border links, and the closed set of messages that cross one.

A border link joins devices of two regions. Its schema shares no type with protocol.messages, so no
wave, vote, marker or record can cross. Tags are 110 to 119 in groups, and 120 and up elsewhere.
"""

from msgspec import Struct

from meshfl.groups.wire.messages import GroupMessage
from meshfl.inspection.wire.messages import BorderReply, BorderRequest
from meshfl.weather.wire.messages import BorderWeather


class BorderLink(Struct, frozen=True, array_like=True, order=True):
    """One end's view of a provisioned border link."""

    # The index of the device in this region.
    device: int
    # The other device's region, its index there, and its node.
    region: str
    neighbor: int
    node: str


BorderMessage = BorderRequest | BorderReply | GroupMessage | BorderWeather
