"""The part of a device that compares its head with those of its neighbors."""

from abc import ABC, abstractmethod
from functools import partial

from meshfl.device.commit_notices import CommitRelay
from meshfl.device.forks import ForkMonitor
from meshfl.device.proposer import EpochDriver
from meshfl.device.replica import Replica
from meshfl.mesh.tree import Tree
from meshfl.mesh.waves import Waves
from meshfl.protocol import mesh_messages, round_messages
from meshfl.protocol.effects import Port
from meshfl.protocol.messages import LinkDown, LinkUp
from meshfl.protocol.records import Epoch
from meshfl.protocol.wire import NO_DEVICE


class ChainPeer(ABC):
    __slots__ = ("_commit_relay", "forks", "port", "proposer", "replica", "tree", "waves")

    _commit_relay: CommitRelay
    forks: ForkMonitor | None
    port: Port
    proposer: EpochDriver | None
    replica: Replica
    tree: Tree
    waves: Waves

    @abstractmethod
    def remove_link(self, neighbor: int) -> None:
        """Stop using a link that is down or isolated."""

    def list_outside_neighbors(self) -> list[int]:
        return self.tree.list_outside_neighbors()

    def handle_conflict(self, epoch: Epoch | None) -> None:
        # The caller may be in the middle of a wave, which the removal of a link would end.
        handle_conflict = self._get_fork_monitor().handle_conflict
        self.port.call_later(0, partial(handle_conflict, self.waves.position.parent, epoch))

    def _get_fork_monitor(self) -> ForkMonitor:
        if self.forks is None:
            self.forks = ForkMonitor(self.port, self.replica, self.tree, self)
        return self.forks

    def _admit_chain(self, source: int, number: int, branch_id: int) -> bool:
        """Return False, and notify `source`, if its head is provably on another chain."""
        head = self.replica.head
        if number > head.number or not head.record.lineage.excludes_record(number, branch_id):
            return True
        self._get_fork_monitor().handle_conflict(source, None)
        return False

    def _handle_link_event(self, neighbor: int, event: LinkUp | LinkDown) -> None:
        (self.tree.handle_link_up if type(event) is LinkUp else self.remove_link)(neighbor)
        if self.forks is not None:
            self.forks.handle_contact(neighbor, event)

    def _handle_beacon(self, source: int, beacon: mesh_messages.Beacon) -> None:
        if not self._admit_chain(source, beacon.head_epoch, beacon.head_branch_id):
            return
        if self.forks is not None:
            self.forks.handle_contact(source)
        is_known_child = source in self.waves.children
        self.tree.handle_beacon(source, beacon)
        if source in self.waves.children and not is_known_child:
            self._commit_relay.repeat_notice(source)
        replica = self.replica
        if beacon.head_epoch > replica.head.number and replica.head_source == NO_DEVICE:
            replica.request_head(source)

    def _handle_head_request(self, source: int, request: round_messages.HeadRequest) -> None:
        if self._admit_chain(source, request.head_epoch, request.head_branch_id):
            self.replica.handle_head_request(source, request)
