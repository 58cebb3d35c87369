"""Forwards a long proposal packet by packet on field links.

A hop that stores a whole message adds its airtime to the wave, so each kB would cost about 20 s in
a tree of 200 hops. The root cuts the proposal into parts, and relays forward each as it arrives.
The last part opens the wave.

A device that changes its parent keeps its parts, and forwards only those that are new. A member
table takes a minute to pass, in which a relay fails on a quarter of such paths. The repair then
repeats the parts on one link, and not in the whole subtree.
"""

from collections.abc import Iterable, Reversible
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
    """One device's state from the first part of a proposal until its last."""

    __slots__ = ("_children", "_parts", "_port", "_sent_counts")

    def __init__(self, port: Port, children: Reversible[int]) -> None:
        """`children` is the device's own collection, which changes. The last one is sent first."""
        self._port = port
        self._children = children
        self._parts: list[ProposalPart] = []
        # By child, the parts that it has been sent.
        self._sent_counts: dict[int, int] = {}

    def split_proposal(self, proposal: Propose) -> None:
        """Send all parts but the last. They equal the root's."""
        chunks = split_message(replace(proposal, sweep_depth=0))
        for index, data in enumerate(chunks):
            is_last = index == len(chunks) - 1
            self.add_part(ProposalPart(proposal.header.wave_id, index, is_last, data))

    def add_part(self, part: ProposalPart) -> bool:
        """Return False if `part` follows a gap. Forward it, unless it is known or the last."""
        parts, index = self._parts, part.index
        if index > len(parts) or (index and parts[0].wave_id != part.wave_id):
            return False
        if index < len(parts):
            if parts[index] == part:
                return True
            # The proposal is another one, or the new parent deflates it differently.
            self._sent_counts.clear()
        parts[index:] = (part,)
        if not part.is_last:
            for child in reversed(self._children):
                self._send_parts(child, len(parts))
        return True

    def add_child(self, child: int) -> None:
        self._sent_counts.pop(child, None)
        self._send_parts(child, len(self._parts))

    def join_parts(self) -> Propose:
        proposal = join_message((part.data for part in self._parts), Propose)
        return replace(proposal, sweep_depth=self._parts[-1].sweep_depth)

    def send_proposal(self, children: Iterable[int], proposal: Request) -> None:
        """Send each of `children` what it lacks of `proposal`."""
        assert isinstance(proposal, Propose)
        last = replace(self._parts[-1], sweep_depth=proposal.sweep_depth)
        for child in children:
            self._send_parts(child, last.index)
            self._port.send(child, last if last.index else proposal)

    def _send_parts(self, child: int, part_count: int) -> None:
        for part in self._parts[self._sent_counts.get(child, 0) : part_count]:
            self._port.send(child, part)
        self._sent_counts[child] = part_count
