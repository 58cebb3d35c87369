"""Keeps two chains apart, and spreads the news of a fork. meshfl.consensus.forks has the rules.

A device *isolates* a link if the neighbor is on another chain, or if the device itself is halted.
The tree treats a link as down while either end isolates it, until the neighbor restarts.

A ForkNotice states the sender's head, its rival and whether it isolates the link. It crosses a link
only if the rival, the resolution or the isolation has changed since the last one. A rival is
replaced only by a more severe or a newer one, which bounds the flood.
"""

import math
from collections.abc import Iterable
from typing import Protocol

from meshfl.consensus.forks import ForkState, assess_fork, is_conflicting
from meshfl.device.proposer import EpochDriver
from meshfl.device.replica import Replica
from meshfl.mesh.tree import Tree
from meshfl.protocol import history
from meshfl.protocol.bundles import build_bundle, open_bundle
from meshfl.protocol.effects import Port
from meshfl.protocol.messages import ForkNotice, LinkDown, LinkUp, Message
from meshfl.protocol.records import NO_EPOCH, Epoch

# A probe of an isolated field link, at about 0.3 kB, shows that the neighbor was rejoined.
ISOLATED_PROBE_SECONDS = 120.0


class ForkListener(Protocol):
    proposer: EpochDriver | None

    def remove_link(self, neighbor: int) -> None: ...


class ForkMonitor:
    """A device has one only after it has met a fork."""

    def __init__(self, port: Port, replica: Replica, tree: Tree, listener: ForkListener) -> None:
        self._port = port
        self._replica = replica
        self._tree = tree
        self._listener = listener
        self.state = ForkState.CONTINUING
        # What local clients are told; None if the device knows no other chain.
        self.reason: str | None = None
        # By neighbor: the head and the flag of its newest notice, and the content of the last sent.
        self._received: dict[int, tuple[Epoch, bool]] = {}
        self._sent: dict[int, tuple[Epoch | None, int, bool]] = {}
        # The links that are up, but removed from the tree.
        self._removed: set[int] = set()

    def handle_conflict(self, neighbor: int, epoch: Epoch | None) -> None:
        """Take the conflicting `epoch`. Without one, have `neighbor` compare the heads."""
        if epoch is not None:
            self.update_state(epoch)
        else:
            self._sent.pop(neighbor, None)
            self._send_notices([neighbor])

    def _handle_notice(self, source: int, notice: ForkNotice) -> None:
        replica = self._replica
        epochs = [open_bundle(bundle, NO_EPOCH) for bundle in (notice.head, notice.rival) if bundle]
        committed = [epoch for epoch in epochs if epoch is not None]
        if len(committed) < len(epochs):
            raise ValueError("a record of a ForkNotice lacks a part")
        if not self._is_up(source):
            return
        self._received[source] = committed[0], notice.is_isolated
        # A device without a chain of its own must not adopt a halted one.
        is_halted = self._assess_fork(committed[0], committed[-1]) is ForkState.HALTED
        for epoch in committed[is_halted:]:
            if not is_conflicting(replica.head, epoch):
                replica.commit_epoch(epoch)
        self.update_state(*committed)
        self._send_notices([source])

    def handle_contact(self, neighbor: int, message: Message | None = None) -> None:
        """Call for a notice, link event, beacon or new parent, and for a removed link's message."""
        if type(message) is ForkNotice:
            self._handle_notice(neighbor, message)
        elif type(message) in (LinkUp, LinkDown):
            self._removed.discard(neighbor)
            self._received.pop(neighbor, None)
            self._sent.pop(neighbor, None)
            self.update_state()
        if self._replica.rival is not None:
            self._send_notices([neighbor])

    def update_state(self, *candidates: Epoch) -> None:
        """Apply a new head, and those of `candidates` that conflict with it."""
        replica, head = self._replica, self._replica.head
        known = replica.rival, *candidates, *(epoch for epoch, _ in self._received.values())
        state, rival = max(
            ((self._assess_fork(head, e), e) for e in known if e and is_conflicting(head, e)),
            key=lambda pair: (pair[0], pair[1].number),
            default=(ForkState.CONTINUING, NO_EPOCH),
        )
        reason = None if rival is NO_EPOCH else _describe_fork(state, rival)
        if reason != self.reason:
            common_number = None
            if reason is not None and state is ForkState.HALTED:
                self._port.record_event(history.Halt(reason))
                common_number = head.record.lineage.find_common_number(rival.record.lineage)
            self._port.report_fork(reason, common_number)
        self.state, self.reason = state, reason
        unresolved = None if state is ForkState.CONTINUING else rival
        if unresolved is not replica.rival:
            replica.set_rival(unresolved)
            if unresolved is not None and self._listener.proposer is not None:
                self._listener.proposer.check_directives()
        self._update_links()

    def _assess_fork(self, head: Epoch, rival: Epoch) -> ForkState:
        return assess_fork(head, rival, self._port.get_revoked_devices())

    def _is_up(self, neighbor: int) -> bool:
        return neighbor in self._tree.links or neighbor in self._removed

    def _is_isolated(self, neighbor: int) -> bool:
        neighbor_head, _ = self._received.get(neighbor, (NO_EPOCH, False))
        return self.state is ForkState.HALTED or is_conflicting(self._replica.head, neighbor_head)

    def _update_links(self) -> None:
        tree = self._tree
        tree_links = tree.list_tree_links()
        self._send_notices(sorted(self._removed & self._sent.keys()))
        if self.state is not ForkState.CONTINUING:
            self._send_notices(tree_links)
        if self.state is ForkState.HALTED:
            self._send_notices(tree.list_session_links())
        other_links = sorted({*self._removed, *tree.links} - {*tree_links})
        # The parent is last, so that the search for another one uses no isolated link.
        for neighbor in (*other_links, *tree_links[::-1]):
            _, is_isolated = self._received.get(neighbor, (NO_EPOCH, False))
            is_isolated |= self._is_isolated(neighbor)
            if is_isolated and neighbor in tree.links:
                self._send_notices(self._received.keys() & {neighbor})
                self._removed.add(neighbor)
                self._listener.remove_link(neighbor)
            elif not is_isolated and neighbor in self._removed:
                self._removed.remove(neighbor)
                self._port.watch_link(neighbor, math.inf)
                tree.handle_link_up(neighbor)
        probe_seconds = math.inf if self.state is ForkState.HALTED else ISOLATED_PROBE_SECONDS
        for neighbor in sorted(self._removed):
            self._port.watch_link(neighbor, probe_seconds)

    def _send_notices(self, neighbors: Iterable[int]) -> None:
        head, rival = self._replica.head, self._replica.rival
        for neighbor in filter(self._is_up, neighbors):
            is_isolated = self._is_isolated(neighbor)
            content = rival, head.record.lineage.resolution_number, is_isolated
            if self._sent.get(neighbor) != content:
                self._sent[neighbor] = content
                rival_bundle = None if rival is None else build_bundle(rival)
                self._port.send(neighbor, ForkNotice(build_bundle(head), rival_bundle, is_isolated))


def _describe_fork(state: ForkState, rival: Epoch) -> str:
    remedy = "run `meshfl recover --rejoin` on"
    if state is ForkState.HALTED:
        return (
            f"halted: fork: another chain has superseded this one at epoch "
            f"{rival.record.lineage.resolution_number}; stop this node and {remedy} its data"
        )
    if state is ForkState.UNRESOLVED:
        return (
            f"fork: another chain has reached epoch {rival.number}; "
            "the one with over half of the devices of both rosters will continue; "
            "if neither has that many, stop all nodes and run `meshfl recover`"
        )
    return f"fork: a neighbor is on a superseded chain; {remedy} the nodes of that chain"
