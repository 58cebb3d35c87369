"""Forwards a long proposal packet by packet on field links.

A hop that stores a whole message adds its airtime to the wave, so each kB would cost about 20 s in
a tree of 200 hops. The root cuts the proposal into parts, and relays forward each as it arrives.
The last part opens the wave. A child that lacks an earlier part gets the proposal whole.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from meshfl.device.message_checks import check_message
from meshfl.errors import ProtocolError
from meshfl.protocol.effects import Port
from meshfl.protocol.frames import MAX_PART_BYTES, decode_message, deflate_message, encode_message
from meshfl.protocol.round_messages import ProposalPart, Propose, Request


class ProposalRelay:
    """One device's state for one propose wave."""

    __slots__ = ("_parts", "_port", "_receivers")

    def __init__(self, port: Port, children: Iterable[int]) -> None:
        self._port = port
        self._parts: list[ProposalPart] = []
        # The children that get the parts, in the order of sending.
        self._receivers = list(children)

    def split_proposal(self, proposal: Propose) -> None:
        """At the root, send all parts but the last."""
        data = deflate_message(encode_message(proposal))
        for index, start in enumerate(range(0, len(data), MAX_PART_BYTES)):
            stop = start + MAX_PART_BYTES
            self.add_part(
                ProposalPart(proposal.header.wave_id, index, stop >= len(data), data[start:stop])
            )

    def add_part(self, part: ProposalPart) -> bool:
        """Return whether `part` is the next one. Unless it is the last, forward it."""
        parts = self._parts
        if part.index != len(parts) or (parts and parts[0].wave_id != part.wave_id):
            return False
        parts.append(part)
        if not part.is_last:
            self._port.multicast(self._receivers, part)
        return True

    def join_parts(self) -> Propose:
        proposal = decode_message(b"".join(part.data for part in self._parts))
        if not isinstance(proposal, Propose):
            raise ProtocolError(f"the parts of a proposal hold a {type(proposal).__name__}")
        check_message(proposal)
        return replace(proposal, sweep_depth=self._parts[-1].sweep_depth)

    def send_proposal(self, children: Iterable[int], proposal: Request) -> None:
        """Send each of `children` what it lacks of `proposal`."""
        assert isinstance(proposal, Propose)
        last = replace(self._parts[-1], sweep_depth=proposal.sweep_depth)
        for child in children:
            self._port.send(child, last if last.index and child in self._receivers else proposal)
