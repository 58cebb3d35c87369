"""The part of a device that compares its head with those of its neighbors."""

from functools import partial

from meshfl.device.forks import ForkListener, ForkMonitor
from meshfl.device.wave_participant import WaveParticipant
from meshfl.mesh.tree import Tree
from meshfl.protocol import mesh_messages, round_messages
from meshfl.protocol.messages import LinkDown, LinkUp
from meshfl.protocol.records import Epoch
from meshfl.protocol.wire import NO_DEVICE


class ChainPeer:
    __slots__ = ("_listener", "_participant", "_replica", "_tree", "forks")

    def __init__(self, participant: WaveParticipant, tree: Tree, listener: ForkListener) -> None:
        self._participant = participant
        self._replica = participant.replica
        self._tree = tree
        self._listener = listener
        self.forks: ForkMonitor | None = None

    def handle_conflict(self, epoch: Epoch | None) -> None:
        # The caller may be in the middle of a wave, which the removal of a link would end.
        handle_conflict = self.get_fork_monitor().handle_conflict
        parent = self._participant.waves.position.parent
        self._participant.port.call_later(0, partial(handle_conflict, parent, epoch))

    def get_fork_monitor(self) -> ForkMonitor:
        if self.forks is None:
            port = self._participant.port
            self.forks = ForkMonitor(port, self._replica, self._tree, self._listener)
        return self.forks

    def _admit_chain(self, source: int, number: int, branch_id: int) -> bool:
        """Return False, and notify `source`, if its head is provably on another chain."""
        head = self._replica.head
        if number > head.number or (number == head.number and branch_id == head.branch_id):
            return True
        if not head.record.lineage.excludes_record(number, branch_id):
            return True
        self.get_fork_monitor().handle_conflict(source, None)
        return False

    def handle_link_event(self, neighbor: int, event: LinkUp | LinkDown) -> None:
        if type(event) is LinkUp:
            self._tree.handle_link_up(neighbor)
        else:
            self._listener.remove_link(neighbor)
        if self.forks is not None:
            self.forks.handle_contact(neighbor, event)

    def handle_beacon(self, source: int, beacon: mesh_messages.Beacon) -> None:
        if not self._admit_chain(source, beacon.head_epoch, beacon.head_branch_id):
            return
        if self.forks is not None:
            self.forks.handle_contact(source)
        children = self._participant.waves.children
        is_known_child = source in children
        self._tree.handle_beacon(source, beacon)
        if source in children and not is_known_child:
            self._participant.handle_new_child(source)
        replica = self._replica
        if beacon.head_epoch > replica.head.number and replica.head_source == NO_DEVICE:
            replica.request_head(source)

    def handle_head_request(self, source: int, request: round_messages.HeadRequest) -> None:
        if self._admit_chain(source, request.head_epoch, request.head_branch_id):
            self._replica.handle_head_request(source, request)
