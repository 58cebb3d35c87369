"""Tracks which children lead to holders: the owners of archives with any saved version.

A device tells its parent the holders in its subtree whenever they or the parent change, so routes
follow each repair without a wave. A holder that leaves the tree may be about to join it elsewhere.
The root therefore still expects it for a settling time, during which a search reports it as missed.
"""

import math

from pyroaring import AbstractBitMap, BitMap, FrozenBitMap

from meshfl.archive.wire.messages import HolderRoute
from meshfl.protocol.effects import Port
from meshfl.protocol.index_sets import decode_indexes, encode_indexes
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE
from meshfl.protocol.workload import Platform

# Both ends of a stream link notice its failure within the default peer timeout of 3 s.
STREAM_SETTLING_SECONDS = 5.0
# On field links, an orphan may notice only at the end of the round interval, and then repairs.
FIELD_SETTLING_SECONDS = 30.0
_NO_HOLDERS = FrozenBitMap()


class HolderRoutes:
    __slots__ = (
        "_holders",
        "_informed_parent",
        "_loss_times",
        "_platform",
        "_port",
        "_root_time",
        "_tree",
        "by_child",
        "is_holder",
    )

    def __init__(self, port: Port, platform: Platform, tree: TreeView) -> None:
        self._port = port
        self._platform = platform
        self._tree = tree
        self.is_holder = False
        self.by_child: dict[int, FrozenBitMap] = {}
        # The holders in the subtree, and the neighbor that knows them.
        self._holders, self._informed_parent = _NO_HOLDERS, NO_DEVICE
        # When the device became a root, and when each holder has left its tree since.
        self._root_time = -math.inf
        self._loss_times: dict[int, float] | None = None

    def handle_route(self, source: int, route: HolderRoute) -> None:
        """From the parent, `route` is what it knows of this subtree; see check_route."""
        holders = decode_indexes(route.holders)
        if source != self._tree.parent or source in self._tree.children:
            self.by_child[source] = holders
            self.update_routes()
        elif holders != self._holders:
            self._send_route(source, self._holders)

    def check_route(self, child: int, reported: AbstractBitMap) -> None:
        """Ask `child` to correct its route, if its reply to a search has omitted a holder.

        A lost or reordered HolderRoute would otherwise keep every later search incomplete.
        """
        known = self.by_child.get(child, _NO_HOLDERS)
        if child in self._tree.children and known - reported - self._port.get_revoked_devices():
            self._send_route(child, known)

    def handle_parent_change(self) -> None:
        self._informed_parent = NO_DEVICE
        self.update_routes()

    def start_settling(self) -> None:
        """Call at a new root, which does not know the holders of the former tree."""
        self._root_time = self._port.get_time()
        self.handle_parent_change()

    def finish_settling(self) -> None:
        """Call at the root after a wave that has reached every connected device."""
        self._root_time, self._loss_times = -math.inf, None

    def update_routes(self) -> None:
        """Call after `is_holder`, the children or the parent may have changed."""
        if not (self.is_holder or self.by_child or self._holders):
            return
        tree, previous = self._tree, self._holders
        self.by_child = {
            c: held for c, held in self.by_child.items() if held and c in tree.children
        }
        own = FrozenBitMap([self._port.index] if self.is_holder else ())
        self._holders = holders = own.union(_NO_HOLDERS, *self.by_child.values())
        if tree.is_root and holders != previous:
            losses = self._list_recent_losses() | dict.fromkeys(previous, self._port.get_time())
            self._loss_times = {i: time for i, time in losses.items() if i not in holders}
        known = previous if tree.parent == self._informed_parent else _NO_HOLDERS
        self._informed_parent = tree.parent
        if holders != known and tree.parent != NO_DEVICE:
            self._send_route(tree.parent, holders)

    def list_expected_holders(self) -> BitMap:
        expected = BitMap(self._holders)
        if self._tree.is_root:
            expected.update(self._list_recent_losses())
        return expected - self._port.get_revoked_devices()

    def is_settled_root(self) -> bool:
        return self._tree.is_root and self._is_settled(self._root_time)

    def _send_route(self, neighbor: int, holders: FrozenBitMap) -> None:
        # The shorter encoding takes 0.3 ms for 500 holders, at each hop of each repair.
        encoded = encode_indexes(holders) if self._port.has_field_links else holders.serialize()
        self._port.send(neighbor, HolderRoute(encoded))

    def _list_recent_losses(self) -> dict[int, float]:
        losses = (self._loss_times or {}).items()
        return {index: time for index, time in losses if not self._is_settled(time)}

    def _is_settled(self, change_time: float) -> bool:
        seconds = STREAM_SETTLING_SECONDS
        if self._port.has_field_links:
            seconds = FIELD_SETTLING_SECONDS + self._platform.settings.round_interval_seconds
        return self._port.get_time() >= change_time + seconds
