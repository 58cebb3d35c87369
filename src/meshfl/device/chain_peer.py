"""The part of a device that compares its head with those of its neighbors."""

from functools import partial

from meshfl.device.commit_notices import CommitRelay
from meshfl.device.forks import ForkListener, ForkMonitor
from meshfl.device.replica import Replica
from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import Waves
from meshfl.protocol import mesh_messages, round_messages
from meshfl.protocol.effects import Port
from meshfl.protocol.messages import LinkDown, LinkUp
from meshfl.protocol.records import Epoch
from meshfl.protocol.wire import NO_DEVICE


class ChainPeer:
    __slots__ = ("_commit_relay", "_listener", "_port", "_replica", "_tree", "_waves", "forks")

    def __init__(
        self,
        port: Port,
        replica: Replica,
        tree: Tree,
        waves: Waves,
        commit_relay: CommitRelay,
        listener: ForkListener,
    ) -> None:
        self._port = port
        self._replica = replica
        self._tree = tree
        self._waves = waves
        self._commit_relay = commit_relay
        self._listener = listener
        self.forks: ForkMonitor | None = None

    def handle_conflict(self, epoch: Epoch | None) -> None:
        # The caller may be in the middle of a wave, which the removal of a link would end.
        handle_conflict = self.get_fork_monitor().handle_conflict
        self._port.call_later(0, partial(handle_conflict, self._waves.position.parent, epoch))

    def get_fork_monitor(self) -> ForkMonitor:
        if self.forks is None:
            self.forks = ForkMonitor(self._port, self._replica, self._tree, self._listener)
        return self.forks

    def _admit_chain(self, source: int, number: int, branch_id: int) -> bool:
        """Return False, and notify `source`, if its head is provably on another chain."""
        head = self._replica.head
        if number > head.number or not head.record.lineage.excludes_record(number, branch_id):
            return True
        self.get_fork_monitor().handle_conflict(source, None)
        return False

    def handle_link_event(self, neighbor: int, event: LinkUp | LinkDown) -> None:
        (self._tree.handle_link_up if type(event) is LinkUp else self._listener.remove_link)(
            neighbor
        )
        if self.forks is not None:
            self.forks.handle_contact(neighbor, event)

    def handle_beacon(self, source: int, beacon: mesh_messages.Beacon) -> None:
        if not self._admit_chain(source, beacon.head_epoch, beacon.head_branch_id):
            return
        if self.forks is not None:
            self.forks.handle_contact(source)
        is_known_child = source in self._waves.children
        self._tree.handle_beacon(source, beacon)
        if source in self._waves.children and not is_known_child:
            self._commit_relay.repeat_notice(source)
        replica = self._replica
        if beacon.head_epoch > replica.head.number and replica.head_source == NO_DEVICE:
            replica.request_head(source)

    def handle_head_request(self, source: int, request: round_messages.HeadRequest) -> None:
        if self._admit_chain(source, request.head_epoch, request.head_branch_id):
            self._replica.handle_head_request(source, request)
