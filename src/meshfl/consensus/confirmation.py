"""Routes receipts, which prove to a restarted device that a record is newer than its boot.

Votes that include an unconfirmed device carry a fresh nonce of their sender. When the proposer
creates a record, each relay echoes the nonces of the votes that it merged. Votes also list the
children's nonces, so that a receipt can bypass a relay that has since died.
"""

from collections.abc import Collection, Container, Sequence

from msgspec import Struct

from meshfl.protocol.round_messages import Receipt
from meshfl.protocol.wire import NO_DEVICE

# Bounds the nonces that await a receipt. A relay issues about one per batch of votes, and at most
# 7 batches per wave, so this covers two competing waves.
MAX_ENTRY_COUNT = 16

# A child and the nonces of its votes.
Source = tuple[int, tuple[int, ...]]


class Ready(Struct, frozen=True):
    # The receipt echoes a nonce of this boot.
    is_verified: bool
    # Receipts to send, each with its targets.
    messages: list[tuple[Collection[int], Receipt]]


class ReceiptRouter:
    __slots__ = ("_flooded", "_neighbors", "_nonce", "_sources")

    def __init__(self, neighbors: Container[int], boot_nonce: int) -> None:
        self._neighbors = neighbors
        self._nonce = boot_nonce
        self._sources: dict[int, Sequence[Source]] = {}
        self._flooded: tuple[Receipt, ...] = ()

    def draw_nonce(self) -> int:
        """Return a number that no other device or boot uses."""
        self._nonce += 1
        return self._nonce

    def issue_nonces(self, sources: Sequence[Source]) -> tuple[int, ...]:
        """Return the nonces of votes that merge those of `sources`."""
        nonce = self.draw_nonce()
        self._sources[nonce] = sources
        if len(self._sources) > MAX_ENTRY_COUNT:
            del self._sources[next(iter(self._sources))]
        return (nonce, *[nonces[0] for _, nonces in sources])

    def route_receipt(
        self, receipt: Receipt, links: Container[int], flood_links: Collection[int]
    ) -> Ready:
        """Pass `receipt` on. `links` are up, and a bypass uses only `flood_links` among them."""
        messages: list[tuple[Collection[int], Receipt]] = []
        is_bypass = receipt.bypassed != NO_DEVICE and receipt.bypassed in self._neighbors
        if is_bypass and receipt not in self._flooded:
            self._flooded = (receipt, *self._flooded)[:MAX_ENTRY_COUNT]
            messages.append((flood_links, receipt))
        entry_count = len(self._sources)
        for nonce in receipt.nonces:
            for child, nonces in self._sources.pop(nonce, ()):
                if child in links:
                    messages.append(((child,), Receipt(receipt.epoch_hash, nonces[:1])))
                elif len(nonces) > 1:
                    messages.append((flood_links, Receipt(receipt.epoch_hash, nonces[1:], child)))
        return Ready(len(self._sources) < entry_count, messages)
