"""Keeps what a device knows of its field links across restarts.

That affects speed and cost only, so it causes no write of its own: a device's row goes with each of
its states. It may thus lack a child that joined after the last round.
"""

from collections.abc import Iterable, Mapping

from msgspec import Struct, msgpack

from meshfl.archive.layout import LINK_HINT_PREFIX
from meshfl.device.device import Device
from meshfl.host.packet_exchange import PacketExchange
from meshfl.mesh.link_quality import HOP_COST
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.store import Store


class _Row(Struct, array_like=True):
    # By neighbor, of the sampled links.
    costs: dict[int, int]
    # The parent and the children.
    tree_links: list[int]


def _build_key(index: int) -> bytes:
    return LINK_HINT_PREFIX + index.to_bytes(4)


class LinkHints:
    def __init__(self, store: Store, packets: PacketExchange) -> None:
        self._rows = dict(store.scan_prefix(LINK_HINT_PREFIX))
        self._packets = packets

    def restore_links(self, spec: DeviceSpec, now: float) -> list[int] | None:
        """Restore the costs before a device starts. Return its former tree links, if known.

        A surveyed uplink without a stored cost has no loss.
        """
        costs = dict.fromkeys(spec.uplinks or (), HOP_COST) if spec.has_surveyed_uplinks else {}
        tree_links = None
        if encoded := self._rows.get(_build_key(spec.index)):
            row = msgpack.decode(encoded, type=_Row)
            costs, tree_links = costs | row.costs, row.tree_links
        if costs:
            self._packets.change_links(spec.index).restore_costs(costs, now)
        return tree_links

    def discard_hints(self, index: int) -> None:
        self._rows.pop(_build_key(index), None)

    def list_rows(
        self, indexes: Iterable[int], devices: Mapping[int, Device], now: float
    ) -> dict[bytes, bytes]:
        """Return the rows of those of `indexes` that run and have a link layer."""
        rows = {}
        for index in indexes:
            if index in devices and (links := self._packets.links.get(index)):
                row = _Row(links.list_sampled_costs(now), devices[index].tree.list_tree_links())
                rows[_build_key(index)] = msgpack.encode(row)
        self._rows |= rows
        return rows
