"""Keeps the costs of sampled field links across restarts.

They are hints, so they cause no write of their own: a device's row goes with each of its states.
"""

from collections.abc import Iterable

from msgspec import msgpack

from meshfl.archive.layout import LINK_COST_PREFIX
from meshfl.host.packet_exchange import PacketExchange
from meshfl.mesh.link_quality import HOP_COST
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.store import Store


def _build_key(index: int) -> bytes:
    return LINK_COST_PREFIX + index.to_bytes(4)


class StoredLinkCosts:
    def __init__(self, store: Store, packets: PacketExchange) -> None:
        self._rows = dict(store.scan_prefix(LINK_COST_PREFIX))
        self._packets = packets

    def restore_costs(self, spec: DeviceSpec, now: float) -> None:
        """Call before the device starts. A surveyed uplink without a stored cost has no loss."""
        costs = dict.fromkeys(spec.uplinks or (), HOP_COST) if spec.has_surveyed_uplinks else {}
        if row := self._rows.get(_build_key(spec.index)):
            costs |= msgpack.decode(row, type=dict[int, int])
        if costs:
            self._packets.change_links(spec.index).restore_costs(costs, now)

    def discard_costs(self, index: int) -> None:
        self._rows.pop(_build_key(index), None)

    def list_rows(self, indexes: Iterable[int], now: float) -> dict[bytes, bytes]:
        """Return the rows of those devices that have a link layer."""
        links = self._packets.links
        rows = {
            _build_key(index): msgpack.encode(links[index].list_sampled_costs(now))
            for index in indexes
            if index in links
        }
        self._rows |= rows
        return rows
