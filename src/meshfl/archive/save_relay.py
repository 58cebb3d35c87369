"""Carries the holders' acknowledgments to the root, and its announcement to all archives.

This only shortens the time until a version is listed: the next record repairs any loss; see
meshfl.archive.save_ledger. A device forwards only what is new to it, so a loop in the tree ends a
notice. For example, 3 holders each send one notice up, and the root sends one down the routes.
"""

from collections.abc import Callable, Iterable

from meshfl.archive.holder_routes import HolderRoutes
from meshfl.archive.save_ledger import list_new_heads, list_unsaved_rounds, merge_acks
from meshfl.archive.wire.messages import SaveNotice
from meshfl.archive.wire.reports import SaveAck
from meshfl.protocol.effects import Port
from meshfl.protocol.records import Epoch
from meshfl.protocol.tree_view import TreeView
from meshfl.protocol.wire import NO_DEVICE

# The root waits for the time of this many hops to announce all clusters' versions in one notice.
BATCH_HOP_COUNT = 100
_NO_ANNOUNCEMENT = SaveNotice(())


class SaveRelay:
    __slots__ = (
        "_acks",
        "_announcement",
        "_batch_seconds",
        "_get_head",
        "_has_timer",
        "_on_announcement",
        "_port",
        "_routes",
        "_tree",
    )

    def __init__(
        self,
        port: Port,
        tree: TreeView,
        routes: HolderRoutes,
        hop_seconds: float,
        get_head: Callable[[], Epoch],
        on_announcement: Callable[[SaveNotice], None],
    ) -> None:
        self._port = port
        self._tree = tree
        self._routes = routes
        self._batch_seconds = BATCH_HOP_COUNT * hop_seconds
        self._get_head = get_head
        self._on_announcement = on_announcement
        # Of the subtree, for each cluster's newest round.
        self._acks: dict[str, SaveAck] = {}
        self._announcement = _NO_ANNOUNCEMENT
        self._has_timer = False

    def handle_notice(self, source: int, notice: SaveNotice) -> None:
        if source == self._tree.parent:
            self._spread_announcement(notice)
        else:
            self.add_acks(notice.acks)

    def add_acks(self, acks: Iterable[SaveAck]) -> None:
        changed = {}
        for ack in acks:
            known = self._acks.get(ack.cluster_id)
            if known is not None and known.round >= ack.round:
                ack = merge_acks((known, ack))[0]
            if ack != known:
                self._acks[ack.cluster_id] = changed[ack.cluster_id] = ack
        self._forward_acks(changed.values())

    def handle_parent_change(self) -> None:
        self._forward_acks(filter(self._is_awaited, self._acks.values()))

    def repeat_announcement(self, child: int) -> None:
        """Call when `child` has become a route."""
        if any(map(self._is_awaited, self._announcement.acks)):
            self._port.send(child, self._announcement)

    def _is_awaited(self, ack: SaveAck) -> bool:
        head = self._get_head()
        is_unsaved = ack.round in list_unsaved_rounds(head).get(ack.cluster_id, ())
        return is_unsaved or ack.round > head.last_rounds.get(ack.cluster_id, 0)

    def _forward_acks(self, acks: Iterable[SaveAck]) -> None:
        if not (unannounced := tuple(ack for ack in acks if ack not in self._announcement.acks)):
            return
        if self._tree.parent != NO_DEVICE:
            self._port.send(self._tree.parent, SaveNotice(unannounced))
        elif self._tree.is_root and not all(ack.pending_mask for ack in unannounced):
            heads = list_new_heads(self._get_head())
            if all(self._acks.get(h.cluster_id) == SaveAck(h.cluster_id, h.round) for h in heads):
                self._announce_saves()
            elif not self._has_timer:
                self._has_timer = True
                self._port.call_later(self._batch_seconds, self._handle_timer)

    def _handle_timer(self) -> None:
        self._has_timer = False
        self._announce_saves()

    def _announce_saves(self) -> None:
        acks = (ack for ack in self._acks.values() if not ack.pending_mask)
        if saved := tuple(filter(self._is_awaited, acks)):
            self._spread_announcement(SaveNotice(saved))

    def _spread_announcement(self, notice: SaveNotice) -> None:
        if set(notice.acks) <= set(self._announcement.acks):
            return
        self._announcement = notice
        self._on_announcement(notice)
        if self._routes.by_child:
            self._port.multicast(sorted(self._routes.by_child), notice)
