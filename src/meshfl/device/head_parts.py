"""Forwards a long epoch packet by packet on field links, as meshfl.device.proposal_parts does.

A subtree that has missed a proposal fetches its epoch hop by hop. With a member table of 80 kB,
each hop that stored it whole would take 8 s. So a device passes each part on to the neighbors that
wait for the same transfer.
"""

from collections.abc import Iterable

from meshfl.device.proposal_parts import join_message, split_message
from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import HeadPart, HeadTransfer


def send_transfer(port: Port, neighbor: int, transfer: HeadTransfer) -> None:
    chunks = split_message(transfer) if port.has_field_links else ()
    if len(chunks) <= 1:
        port.send(neighbor, transfer)
        return
    for index, data in enumerate(chunks):
        port.send(neighbor, HeadPart(index, index == len(chunks) - 1, data))


class HeadRelay:
    """One device's state for one transfer from `source`."""

    __slots__ = ("_parts", "_port", "sent_counts", "source")

    def __init__(self, port: Port, source: int) -> None:
        self._port = port
        self.source = source
        self._parts: list[HeadPart] = []
        # By neighbor, the parts that it has been sent.
        self.sent_counts: dict[int, int] = {}

    def add_part(self, part: HeadPart, receivers: Iterable[int]) -> HeadTransfer | None:
        """Send each of `receivers` the parts that it lacks. Return the transfer once complete."""
        if part.index != len(self._parts):
            return None
        self._parts.append(part)
        for neighbor in receivers:
            for unsent in self._parts[self.sent_counts.get(neighbor, 0) :]:
                self._port.send(neighbor, unsent)
            self.sent_counts[neighbor] = len(self._parts)
        return join_message((p.data for p in self._parts), HeadTransfer) if part.is_last else None
