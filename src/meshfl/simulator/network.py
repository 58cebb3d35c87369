"""Decides when the connections between nodes open and close."""

import math
from collections.abc import Callable, Iterable
from itertools import count
from random import Random

from meshfl.admin.placement import Placement
from meshfl.faults.actions import SetPaused, StartNode, StopNode
from meshfl.host.sealing import SEAL_TIMEOUT_SECONDS
from meshfl.simulator.events import Connect, Disconnect, Event, SetBlockedPeers
from meshfl.simulator.profiles import LinkProfile

# Two node numbers, the lower first.
Pair = tuple[int, int]


class Network:
    """A connection that stalls in either direction closes after the keepalive timeout.

    Each end notices the closure at its own time. A shorter stall only delays frames.
    Radios have no connections, so nothing tells a node about a cut or another node's end.
    """

    def __init__(
        self,
        placement: Placement,
        profile: LinkProfile,
        seed: int,
        send_event: Callable[[float, int, Event], None],
    ) -> None:
        self.next_deadline = math.inf
        self._profile = profile
        self._random = Random(f"{seed}/network")
        self._send_event = send_event
        self._peers = [
            placement.get_peer_nodes(node) + placement.border_nodes.get(node, [])
            for node in range(len(placement.node_ranges))
        ]
        self._responsive_nodes: set[int] = set()
        self._blocked_pairs: frozenset[tuple[int, int]] = frozenset()
        self._connection_ids: dict[Pair, int] = {}
        self._id_counter = count()
        # When an open, stalled connection closes, or a closed, usable one opens.
        self._transition_times: dict[Pair, float] = {}

    def update_node(self, action: StartNode | StopNode | SetPaused, time: float) -> None:
        node = action.node
        if isinstance(action, StopNode) or (isinstance(action, SetPaused) and action.is_paused):
            self._responsive_nodes.discard(node)
        else:
            self._responsive_nodes.add(node)
        pairs = [(min(node, peer), max(node, peer)) for peer in self._peers[node]]
        # The kernel resets connections when a process ends, and after a reboot.
        if isinstance(action, StartNode) or (
            isinstance(action, StopNode) and action.mode != "power_loss"
        ):
            profile, close_time = self._profile, time
            if isinstance(action, StopNode) and action.mode == "shutdown":
                # The node itself closes them earlier, once it has sealed its disk.
                close_time += SEAL_TIMEOUT_SECONDS
            for pair in pairs:
                self._close_connection(pair, close_time, profile.hop_seconds)
        self._schedule_transitions(pairs, time)

    def set_cuts(self, blocked_pairs: frozenset[tuple[int, int]], time: float) -> None:
        self._blocked_pairs = blocked_pairs
        for node, peers in enumerate(self._peers):
            blocked_peers = frozenset(peer for peer in peers if (node, peer) in blocked_pairs)
            self._send_event(time, node, SetBlockedPeers(blocked_peers))
            self._schedule_transitions(((node, peer) for peer in peers if node < peer), time)

    def advance(self, time: float) -> None:
        if time < self.next_deadline:
            return
        for pair in [pair for pair, due_time in self._transition_times.items() if due_time <= time]:
            del self._transition_times[pair]
            if pair in self._connection_ids:
                self._close_connection(pair, time, self._profile.keepalive_timeout_seconds / 4)
            else:
                connection_id = self._connection_ids[pair] = next(self._id_counter)
                for node, peer in (pair, pair[::-1]):
                    self._send_event(time, node, Connect(peer, connection_id))
        self.next_deadline = min(self._transition_times.values(), default=math.inf)

    def _schedule_transitions(self, pairs: Iterable[Pair], time: float) -> None:
        if self._profile.radio:
            return
        for pair in pairs:
            is_blocked = pair in self._blocked_pairs or pair[::-1] in self._blocked_pairs
            is_usable = self._responsive_nodes.issuperset(pair) and not is_blocked
            if is_usable == (pair in self._connection_ids):
                self._transition_times.pop(pair, None)
            elif pair not in self._transition_times:
                delay = self._profile.keepalive_timeout_seconds
                if is_usable:
                    # The first dial of a run succeeds, since all nodes start together.
                    delay = self._random.random() * self._profile.redial_seconds if time else 0.0
                self._transition_times[pair] = time + delay
                self.next_deadline = min(self.next_deadline, time + delay)

    def _close_connection(self, pair: Pair, time: float, spread_seconds: float) -> None:
        if (connection_id := self._connection_ids.pop(pair, None)) is not None:
            self._transition_times.pop(pair, None)
            for node, peer in (pair, pair[::-1]):
                notice_time = time + self._random.random() * spread_seconds
                self._send_event(notice_time, node, Disconnect(peer, connection_id))
