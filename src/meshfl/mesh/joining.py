"""How a starting device finds its first tree.

It joins its first uplink without waiting for that to have a tree, so all sessions of a new fleet
open in parallel. A device without a live uplink becomes a root after a timeout.
"""

import math
from functools import partial
from typing import Protocol

from meshfl.mesh.neighbors import Neighbors
from meshfl.mesh.position import DETACHED, NO_TREE
from meshfl.mesh.reparenting import TreeMover
from meshfl.mesh.waves import Waves
from meshfl.protocol.effects import Port
from meshfl.protocol.wire import NO_DEVICE

# In a new fleet, a device waits this long for the stream link to an uplink before becoming a root.
# Less lets nodes that start early build trees of their own, which merge into a deeper one.
UPLINK_TIMEOUT_SECONDS = 5.0
# Meanwhile it asks its other neighbors for a tree at this interval, so that its subtree joins the
# first survey. Less makes devices leave the plan whenever an uplink's node starts slightly later.
POLL_INTERVAL_SECONDS = 1.0
# After a restart it waits only this many repair times, since the uplink may be gone for good; and
# as long for its uplink to get a tree that another neighbor has offered.
UPLINK_REPAIR_COUNT = 5
# Only uplinks that form a cycle leave a device with a parent and no tree for this long.
TREE_TIMEOUT_SECONDS = 900.0


class TreeStarter(TreeMover, Protocol):
    neighbors: Neighbors

    def send_beacon(self, neighbor: int) -> None: ...


class Joining:
    __slots__ = ("_has_epoch", "_port", "_tree", "_waves", "contacts")

    def __init__(self, port: Port, waves: Waves, tree: TreeStarter) -> None:
        self._port = port
        self._waves = waves
        self._tree = tree
        self._has_epoch = False
        # The neighbors that expect a beacon once the device has a tree.
        self.contacts: tuple[int, ...] = ()

    def start(self, has_epoch: bool) -> None:
        """`has_epoch` means that the disk holds a committed epoch."""
        self._has_epoch = has_epoch
        self._port.call_later(TREE_TIMEOUT_SECONDS, self._create_tree_unless_joined)
        self.join_next_uplink(NO_DEVICE)

    def join_next_uplink(self, previous: int) -> None:
        if (uplink := self._tree.neighbors.find_next_uplink(previous)) is None:
            self._wait_for_tree()
        else:
            self._tree.set_parent(uplink)

    def add_contact(self, neighbor: int) -> None:
        """Call after a beacon without a tree, in either direction. Stream links need no record."""

    def take_contacts(self) -> tuple[int, ...]:
        """Return the neighbors to invite into the first tree. A wave awaits them only briefly."""
        contacts, self.contacts = self.contacts, ()
        delay_seconds = UPLINK_REPAIR_COUNT * self._waves.get_repair_seconds()
        self._port.call_later(delay_seconds, partial(self._end_invitations, contacts))
        return contacts

    def handle_link_up(self, neighbor: int) -> None:
        if (
            self._waves.position.state is DETACHED
            and neighbor in self._tree.neighbors.list_uplinks()
        ):
            self._tree.set_parent(neighbor)
        elif neighbor in self.contacts:
            self._tree.send_beacon(neighbor)

    def _wait_for_tree(self) -> None:
        neighbors = self._tree.neighbors
        if set(neighbors.list_uplinks()).isdisjoint(neighbors.spec.neighbors):
            self._port.call_later(0.0, self._create_tree_if_detached)
            return
        if self._has_epoch:
            delay_seconds = UPLINK_REPAIR_COUNT * self._waves.get_repair_seconds()
        else:
            delay_seconds = UPLINK_TIMEOUT_SECONDS
            self._port.call_later(POLL_INTERVAL_SECONDS, self._poll_neighbors)
        # A large node would otherwise build a tree of its own before any link could be up.
        delay_seconds = max(delay_seconds, self._port.get_startup_seconds())
        self._port.call_later(delay_seconds, self._create_tree_if_detached)

    def _poll_neighbors(self) -> None:
        """A neighbor that has a tree answers, and this device joins the first."""
        if self._waves.position.state is DETACHED:
            for neighbor in self._tree.neighbors.links:
                self._tree.send_beacon(neighbor)
            self._port.call_later(POLL_INTERVAL_SECONDS, self._poll_neighbors)

    def _end_invitations(self, contacts: tuple[int, ...]) -> None:
        for contact in contacts:
            if contact not in self._waves.children:
                self._waves.remove_child(contact)

    def _create_tree_if_detached(self) -> None:
        if self._waves.position.state is DETACHED:
            self._tree.become_root(0)

    def _create_tree_unless_joined(self) -> None:
        if self._waves.position.tree_id == NO_TREE:
            self._tree.become_root(0)


class FieldJoining(Joining):
    """Without a live uplink, asks a few neighbors for their tree and joins the first to answer.

    A neighbor that has no tree yet answers once it has one. In a fleet without planned uplinks, the
    first root's tree thus floods those few links, and each device joins by its fastest path. The
    timeout grows with the logarithm of the election rank, so that there is one first root.
    """

    __slots__ = ()

    def add_contact(self, neighbor: int) -> None:
        if neighbor not in self.contacts:
            self.contacts += (neighbor,)

    def _wait_for_tree(self) -> None:
        # The link to a neighbor that knew a previous boot goes down and comes up in one step.
        self._port.call_later(0, self._solicit_trees)

    def _solicit_trees(self) -> None:
        if self._waves.position.state is not DETACHED:
            return
        spec = self._tree.neighbors.spec
        rank = spec.election_rank + self._has_epoch
        if rank or spec.uplinks is None:
            self._solicit_next_batch()
        delay_seconds = UPLINK_TIMEOUT_SECONDS * math.log2(1 + rank)
        self._port.call_later(delay_seconds, self._create_tree_if_detached)

    def _solicit_next_batch(self) -> None:
        if self._waves.position.state is not DETACHED:
            return
        candidates = self._tree.neighbors.list_candidates(self.contacts)
        for neighbor in candidates:
            self.add_contact(neighbor)
            self._tree.send_beacon(neighbor)
        if candidates and self._waves.children:
            # They may all be descendants.
            self._port.call_later(UPLINK_TIMEOUT_SECONDS, self._solicit_next_batch)
