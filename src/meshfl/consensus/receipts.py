"""Routes receipts, which prove to a restarted device that a record is newer than its boot.

An answer that includes an unconfirmed device carries a fresh nonce of its sender. When the
proposer creates a record, each relay echoes the nonces of the answers that it merged. An answer
also lists the children's nonces, so that a receipt can bypass a relay that has since died.
"""

from collections.abc import Sequence

from meshfl.mesh.tree import Tree
from meshfl.protocol.effects import Port
from meshfl.protocol.round_messages import Receipt
from meshfl.protocol.wire import NO_DEVICE

_MAX_ENTRY_COUNT = 16

# A child and the nonces of its answer.
Source = tuple[int, tuple[int, ...]]


class Receipts:
    __slots__ = ("_flooded", "_neighbors", "_nonce", "_port", "_sources", "_tree")

    def __init__(self, port: Port, tree: Tree, neighbors: tuple[int, ...], boot_nonce: int) -> None:
        self._port = port
        self._tree = tree
        self._neighbors = neighbors
        self._nonce = boot_nonce
        self._sources: dict[int, Sequence[Source]] = {}
        self._flooded: tuple[Receipt, ...] = ()

    def draw_nonce(self) -> int:
        """Return a number that no other device or boot uses."""
        self._nonce += 1
        return self._nonce

    def issue_nonces(self, sources: Sequence[Source]) -> tuple[int, ...]:
        """Return the nonces of an answer that merges those of `sources`."""
        nonce = self.draw_nonce()
        self._sources[nonce] = sources
        if len(self._sources) > _MAX_ENTRY_COUNT:
            del self._sources[next(iter(self._sources))]
        return (nonce, *[nonces[0] for _, nonces in sources])

    def route_receipt(self, receipt: Receipt) -> bool:
        """Pass `receipt` on, and return whether it echoes a nonce of this boot."""
        links = self._tree.neighbor_depths
        if (
            receipt.bypassed != NO_DEVICE
            and receipt.bypassed in self._neighbors
            and receipt not in self._flooded
        ):
            self._flooded = (receipt, *self._flooded)[:_MAX_ENTRY_COUNT]
            self._port.multicast(links, receipt)
        own_nonces = self._sources.keys() & receipt.nonces
        for nonce in sorted(own_nonces):
            for child, nonces in self._sources.pop(nonce):
                if child in links:
                    self._port.send(child, Receipt(receipt.epoch_hash, nonces[:1]))
                elif len(nonces) > 1:
                    self._port.multicast(links, Receipt(receipt.epoch_hash, nonces[1:], child))
        return bool(own_nonces)
