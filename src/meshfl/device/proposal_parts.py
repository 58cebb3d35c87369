"""Forwards a long proposal packet by packet on field links.

A hop that stores a whole message adds its airtime to the wave, so each kB would cost about 20 s in
a tree of 200 hops. The root cuts the proposal into parts, and relays forward each as it arrives.
The last part opens the wave. A child that lacks an earlier part gets the proposal whole, and cuts
it again for its own children.
"""

from collections.abc import Iterable
from typing import TypeVar

from msgspec.structs import replace

from meshfl.device.message_checks import check_message
from meshfl.errors import ProtocolError
from meshfl.protocol.effects import Port
from meshfl.protocol.frames import MAX_PART_BYTES, decode_message, deflate_message, encode_message
from meshfl.protocol.round_messages import HeadTransfer, ProposalPart, Propose, Request

_MessageT = TypeVar("_MessageT", Propose, HeadTransfer)


def split_message(message: Propose | HeadTransfer) -> list[bytes]:
    data = deflate_message(encode_message(message))
    return [data[start : start + MAX_PART_BYTES] for start in range(0, len(data), MAX_PART_BYTES)]


def is_long(proposal: Propose) -> bool:
    """Return whether `proposal` may need several packets."""
    return len(encode_message(proposal)) > MAX_PART_BYTES


def join_message(chunks: Iterable[bytes], expected_type: type[_MessageT]) -> _MessageT:
    """Raise ProtocolError unless `chunks` hold a valid message of `expected_type`."""
    message = decode_message(b"".join(chunks))
    if not isinstance(message, expected_type):
        names = expected_type.__name__, type(message).__name__
        raise ProtocolError("the parts of a {} hold a {}".format(*names))
    check_message(message)
    return message


class ProposalRelay:
    """One device's state for one propose wave."""

    __slots__ = ("_parts", "_port", "_receivers")

    def __init__(self, port: Port, children: Iterable[int]) -> None:
        self._port = port
        self._parts: list[ProposalPart] = []
        # The children that get the parts, in the order of sending.
        self._receivers = list(children)

    def split_proposal(self, proposal: Propose) -> None:
        """Send all parts but the last."""
        chunks = split_message(proposal)
        for index, data in enumerate(chunks):
            is_last = index == len(chunks) - 1
            self.add_part(ProposalPart(proposal.header.wave_id, index, is_last, data))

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
        proposal = join_message((part.data for part in self._parts), Propose)
        return replace(proposal, sweep_depth=self._parts[-1].sweep_depth)

    def send_proposal(self, children: Iterable[int], proposal: Request) -> None:
        """Send each of `children` what it lacks of `proposal`."""
        assert isinstance(proposal, Propose)
        last = replace(self._parts[-1], sweep_depth=proposal.sweep_depth)
        for child in children:
            self._port.send(child, last if last.index and child in self._receivers else proposal)
