"""Carries the exchange between a region's root and its border links. It promises no delivery.

    root --BorderTransit--> border device --border link--> border device --BorderTransit--> root

Between two waves, a device forwards at most MAX_FORWARD_COUNT messages per border and direction.
That bounds what a faulty region, or a loop in a changing tree, can send through this region.
"""

from collections import Counter
from collections.abc import Callable

from meshfl.groups.wire.messages import BorderTransit, GroupMessage, ModelOffer
from meshfl.mesh.waves import Waves
from meshfl.protocol.draws import draw_integer
from meshfl.protocol.effects import Port
from meshfl.protocol.frames import MAX_MODEL_BYTES

# Three messages for each of the four epochs that a new region runs back to back.
MAX_FORWARD_COUNT = 12


class BorderRelay:
    def __init__(
        self,
        port: Port,
        waves: Waves,
        find_next_hop: Callable[[int], int],
        deliver_message: Callable[[str, GroupMessage], None],
    ) -> None:
        """`find_next_hop` returns the child toward a device. A root calls `deliver_message`."""
        self._port, self._waves = port, waves
        self._find_next_hop, self._deliver_message = find_next_hop, deliver_message
        self._wave_id = waves.wave_id
        self._forward_counts: Counter[tuple[str, bool]] = Counter()

    def forward_transit(self, transit: BorderTransit) -> None:
        if self._wave_id != self._waves.wave_id:
            self._wave_id, self._forward_counts = self._waves.wave_id, Counter()
        key = transit.region, transit.device_index is None
        self._forward_counts[key] += 1
        position = self._waves.position
        model = transit.message.model if isinstance(transit.message, ModelOffer) else b""
        if self._forward_counts[key] > MAX_FORWARD_COUNT or len(model) > MAX_MODEL_BYTES:
            return
        if transit.device_index == self._port.index:
            self._cross_border(transit)
        elif transit.device_index is not None:
            self._port.send(self._find_next_hop(transit.device_index), transit)
        elif position.is_root:
            self._deliver_message(transit.region, transit.message)
        else:
            self._port.send(position.parent, transit)

    def _cross_border(self, transit: BorderTransit) -> None:
        """On a link that is down, the message starts a probe instead."""
        states = self._port.get_border_links()
        links = [link for link in states if link.region == transit.region]
        if links := [link for link in links if states[link]] or links:
            link = links[draw_integer(self._wave_id, self._port.index) % len(links)]
            self._port.send_border_message(link, transit.message)
