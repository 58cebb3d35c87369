"""Passes the root's role on, and joins the trees that a failure leaves. See journal/failover.md.

- After each epoch, the root names a *standby* on another machine. If the root's node fails, that
  device starts a tree of a later term with a collect wave. The other orphans wait for that tree.
- A device that becomes a root has its nearest descendants contact other nodes. Trees thus merge
  next to the failure, and keep their paths elsewhere.
- A root that is far from the center of its tree hands its role to the center.
- A root that cannot load the model, or whose solutions fail, hands it to a node that can solve.
- A root whose disk fails hands it to another machine. On field links, so does one that stops.

Only the last two apply on field links, where the others cost handshakes or bytes in each round.
"""

from msgspec.structs import replace

from meshfl.mesh.reparenting import CENTER_SHARE
from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import Waves
from meshfl.protocol.effects import Port
from meshfl.protocol.locations import has_other_domain
from meshfl.protocol.mesh_messages import BorderSearch, MeshMessage, RootCentering, RootTransfer
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.protocol.wire import NO_DEVICE

# With fewer hops, or inside one node, churn moves the root back and forth.
MIN_HOP_COUNT = 8
# The center accepts only after this long in the tree, which a node in a crash loop does not reach.
MIN_TREE_SECONDS = 5.0
# About the CPU time of a wave. An orphan waits as long as a tree of its own would keep a node busy.
WAVE_MILLISECONDS_PER_DEVICE = 0.1
# A device of level 1 ignores RootTransfer.wait_milliseconds, and would become a second standby.
ORPHAN_WAIT_LEVEL = 2


def _names_standby(transfer: RootTransfer) -> bool:
    return transfer.standby_epoch is not None and not transfer.wait_milliseconds


class Succession:
    """Holds no state of its own, so a device creates one for each use."""

    def __init__(self, port: Port, waves: Waves, tree: Tree) -> None:
        self._port = port
        self._waves = waves
        self._tree = tree

    def plan_succession(self, failure_domain: int, head_epoch: int, node_size: int) -> None:
        """Call at the root after each epoch. `node_size` is the number of its node's devices."""
        if not self._waves.has_field_links:
            if self._tree.get_protocol_level() >= ORPHAN_WAIT_LEVEL:
                wait_milliseconds = 1 + int(WAVE_MILLISECONDS_PER_DEVICE * node_size)
                self._forward_transfer(
                    RootTransfer(failure_domain, head_epoch, False, wait_milliseconds)
                )
            self._forward_transfer(RootTransfer(failure_domain, head_epoch))
            roster_size = self._tree.get_roster_size()
            # A subtree that has moved counts twice, and all of that excess may be in one branch.
            excess_count = max(0, self._waves.measure_subtree()[0] - roster_size)
            min_count = min(int(CENTER_SHARE * roster_size) + excess_count, MAX_DEVICE_COUNT)
            self._forward_centering(RootCentering(min_count, 0, failure_domain))

    def transfer_root(self, failure_domain: int) -> None:
        """Make a device outside `failure_domain` the root, if the subtree has one."""
        self._forward_transfer(RootTransfer(failure_domain))

    def transfer_root_to_solver(self, failure_domain: int) -> None:
        """Make a device whose node can solve models the root, if the tree has one."""
        self._search_solver(RootTransfer(failure_domain, needs_solver=True))

    def leave_tree(self, failure_domain: int) -> None:
        """Call before a planned stop. Stream links report a stop by themselves."""
        if self._waves.has_field_links:
            if self._waves.position.is_root and self._tree.term:
                self.transfer_root(failure_domain)
            self._tree.announce_departure()

    def start_tree(self) -> None:
        """Call at a device that has just become a root, before its first wave."""
        tree = self._tree
        if self._waves.has_field_links or not tree.has_former_tree():
            return
        has_majority = 2 * self._waves.measure_subtree()[0] > tree.get_roster_size()
        tree.is_transfer_target = has_majority or tree.term > 0
        self._search_border(BorderSearch(node_hop_count=1))

    def handle_message(
        self, source: int, message: BorderSearch | RootCentering | RootTransfer, *, can_solve: bool
    ) -> None:
        if source != self._waves.position.parent:
            if isinstance(message, RootTransfer) and source in self._waves.children:
                if message.needs_solver:
                    self._search_solver(message, source)
                elif _names_standby(message):
                    self._forward_transfer(message, source)
            return
        if isinstance(message, RootTransfer):
            self._handle_transfer(message, can_solve)
        elif isinstance(message, RootCentering):
            self._handle_centering(message, can_solve)
        elif not self._port.is_remote(source):
            self._search_border(message)
        elif message.node_hop_count:
            self._search_border(BorderSearch(message.node_hop_count - 1))

    def _search_border(self, search: BorderSearch) -> None:
        port, tree = self._port, self._tree
        port.multicast(self._waves.children, search)
        if not any(map(port.is_remote, tree.links)):
            return
        candidates = tree.neighbors.list_candidates((self._waves.position.parent,))
        if (neighbor := next(filter(port.is_remote, candidates), None)) is not None:
            tree.send_beacon(neighbor)

    def _is_outside(self, failure_domain: int) -> bool:
        return has_other_domain(self._waves.own_domains, failure_domain)

    def _handle_transfer(self, transfer: RootTransfer, can_solve: bool) -> None:
        if transfer.needs_solver and not can_solve:
            self._search_solver(transfer)
        elif not (transfer.needs_solver or self._is_outside(transfer.failure_domain)):
            self._forward_transfer(transfer)
        elif transfer.standby_epoch is not None:
            self._tree.succession = transfer
        else:
            self._tree.take_over_root()

    def _search_solver(self, transfer: MeshMessage, previous_child: int = NO_DEVICE) -> None:
        """Continue a depth-first search at the next child by index, or return it to the parent."""
        waves = self._waves
        children = [
            child
            for child, subtree in waves.children.items()
            if child > previous_child and subtree.subtree_domains != waves.own_domains
        ]
        self._port.send(min(children, default=waves.position.parent), transfer)

    def _forward_transfer(self, transfer: RootTransfer, previous_child: int = NO_DEVICE) -> None:
        """`previous_child` has returned it, since its subtree moved after the last wave."""
        children = self._waves.children
        targets = [
            (subtree.device_count, child)
            for child, subtree in children.items()
            if has_other_domain(subtree.subtree_domains, transfer.failure_domain)
        ]
        if previous_child != NO_DEVICE:
            previous = children[previous_child].device_count, previous_child
            targets = [target for target in targets if target < previous]
        if transfer.wait_milliseconds:
            self._port.multicast([child for _, child in targets], transfer)
        elif targets:
            self._port.send(max(targets)[1], transfer)
        elif _names_standby(transfer):
            self._port.send(self._waves.position.parent, transfer)

    def _handle_centering(self, centering: RootCentering, can_solve: bool) -> None:
        if (
            not self._forward_centering(centering)
            and can_solve
            and centering.hop_count >= MIN_HOP_COUNT
            and self._is_outside(centering.failure_domain)
            and self._port.get_time() - self._waves.entry_time >= MIN_TREE_SECONDS
        ):
            self._tree.take_over_root()

    def _forward_centering(self, centering: RootCentering) -> bool:
        for child, subtree in self._waves.children.items():
            if subtree.device_count > centering.device_count:
                self._port.send(child, replace(centering, hop_count=centering.hop_count + 1))
                return True
        return False
