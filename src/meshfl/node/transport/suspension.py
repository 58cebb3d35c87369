"""Takes a starved node out of the rounds, so that they do not wait for it. It is sans-IO.

A starved node says so in its PeerStatus, and a peer that gets far more CPU time *suspends* it. The
node then *withdraws* from its other links too, so that no healthy subtree stays below it. All hosts
see a disconnection, and the tree is repaired around the node. The connections stay open for
statuses and signed changes. If all nodes are starved, none suspends another.

A node that needs a suspended peer resumes it. The peer then stops reporting its starvation to all
nodes, since it may be that node's only path to the others.

Each suspension starts a new generation of the link. A host exchanges frames only while both ends
accept the same generation, so no frame from before a suspension arrives after it.
"""

import logging
import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from msgspec import MsgspecError, Struct, msgpack
from msgspec.structs import replace

from meshfl.errors import ProtocolError
from meshfl.node.transport.starvation import MAX_LOST_SHARE, ProcessClocks, StarvationDetector
from meshfl.protocol.wire import Count

# A node suspends a peer only while it gets this share of the CPU time that it asks for, and
# this many times the peer's share.
MIN_CPU_SHARE = 0.5
MIN_SPEED_RATIO = 3
# Starvation is measured over this share of an epoch.
WINDOW_EPOCH_SHARE = 1 / 4
# Rounds that are further apart than this wait for a starved node. With shorter ones, a cluster
# whose majority needs the node pauses for this long at a time.
MAX_PAUSE_SECONDS = 60.0
# The devices of a node that stays starved get versions as often as at the default round interval.
MAX_SUSPENSION_SECONDS = 900.0
# The quorum needs the peer if no epoch comes for this many epoch times, and for a failover's time.
STALL_EPOCH_COUNT = 4
MIN_STALL_SECONDS = 5.0
# A peer that is needed stays for this many epochs: to catch up, to be counted, and to serve.
RESUMED_EPOCH_COUNT = 3
# The first epoch of a suspension may still hold the updates of the suspended node.
MIN_COMPLETE_EPOCH_COUNT = 2

logger = logging.getLogger(__name__)


class PeerStatus(Struct, frozen=True, array_like=True):
    """A node's share of CPU time and its suspension, sent on each change.

    A new link starts with these defaults at both ends.
    """

    generation: Count = 0
    # Set while the sender is starved and no peer needs it; see StarvationDetector.
    starved_share: float | None = None
    suspends_peer: bool = False
    is_withdrawn: bool = False
    needs_peers: bool = False
    # A cluster gets no version, although all did during this suspension. So a second fault exists.
    has_new_pause: bool = False

    @property
    def accepts_frames(self) -> bool:
        return not (self.suspends_peer or self.is_withdrawn)


class Progress(NamedTuple):
    """Describes the host's newest epoch."""

    epoch_count: int
    # The recent time between epochs; infinite before the first version, which needs every node.
    epoch_seconds: float
    # Some cluster got no version in it.
    has_paused_cluster: bool


@dataclass
class _LinkState:
    sent: PeerStatus
    received: PeerStatus
    is_active: bool = False
    # The epochs since this node suspended the peer in which each cluster got a version.
    complete_epoch_count: int = 0

    def is_suspended(self) -> bool:
        return self.sent.suspends_peer or self.received.is_withdrawn


class PeerSuspension:
    def __init__(
        self, send_status: Callable[[str, bytes], None], set_active: Callable[[str, bool], None]
    ) -> None:
        """`set_active` connects the named peer to the host, or disconnects it."""
        # Unless this is set, the node is never starved.
        self.sample_node: Callable[[], tuple[ProcessClocks, Progress]] | None = None
        self._send_status, self._set_active = send_status, set_active
        self._detector = StarvationDetector()
        self._links: dict[str, _LinkState] = {}
        self._progress = Progress(0, math.inf, False)
        # When the newest epoch arrived, and when this node last had no peer suspended.
        self._epoch_time = self._suspension_time = 0.0
        self._has_new_epochs = self._is_withdrawn = False
        # Peers are needed until both are reached.
        self._needed_epoch_count, self._needed_time = 0, -math.inf

    def is_active(self, name: str) -> bool:
        return name in self._links and self._links[name].is_active

    def get_reason(self) -> str | None:
        """Return the cause of the devices' lag, if a peer has suspended this node."""
        if self._is_withdrawn:
            return "the node is slow: it gets too little CPU time, so rounds do not wait for it"
        return None

    def add_link(self, name: str) -> None:
        """The status precedes the host's first frame, so a starved node never joins the tree."""
        self._links[name] = _LinkState(PeerStatus(), PeerStatus())
        self.update_links()

    def remove_link(self, name: str) -> None:
        if self._links.pop(name).is_active:
            self._set_active(name, False)

    def receive_status(self, name: str, payload: bytes) -> None:
        try:
            self._links[name].received = msgpack.decode(payload, type=PeerStatus)
        except MsgspecError:
            raise ProtocolError("malformed peer status") from None
        self.update_links()

    def update_links(self) -> None:
        """Call this every SAMPLE_SECONDS."""
        previous_epoch_count = self._progress.epoch_count
        needs_peers = self.sample_node is not None and self._add_sample(*self.sample_node())
        detector, statuses = self._detector, [link.received for link in self._links.values()]
        is_needed = any(status.needs_peers for status in statuses)
        is_dispensable = self._progress.epoch_seconds < MAX_PAUSE_SECONDS and not is_needed
        starved_share = detector.starved_share if is_dispensable else None
        self._is_withdrawn = any(status.suspends_peer for status in statuses)
        is_equally_slow = detector.is_starved or detector.cpu_share < 1 - MAX_LOST_SHARE
        is_new_epoch = self._progress.epoch_count != previous_epoch_count
        has_pause = self._progress.has_paused_cluster
        # A peer that returned during a collect wave would start to train late, and be awaited.
        may_resume = is_new_epoch or not self._has_new_epochs
        for name, link in self._links.items():
            peer_share = link.received.starved_share
            if needs_peers or is_equally_slow:
                suspends_peer = False
            elif link.sent.suspends_peer:
                suspends_peer = peer_share is not None or not may_resume
            else:
                suspends_peer = peer_share is not None and self._is_faster(peer_share)
            if not suspends_peer:
                link.complete_epoch_count = 0
            elif is_new_epoch and not has_pause:
                link.complete_epoch_count += 1
            has_new_pause = has_pause and link.complete_epoch_count >= MIN_COMPLETE_EPOCH_COUNT
            status = PeerStatus(
                0, starved_share, suspends_peer, self._is_withdrawn, needs_peers, has_new_pause
            )
            self._update_link(name, status)

    def _is_faster(self, peer_share: float) -> bool:
        return self._detector.cpu_share >= max(MIN_CPU_SHARE, MIN_SPEED_RATIO * peer_share)

    def _update_link(self, name: str, status: PeerStatus) -> None:
        link = self._links[name]
        generation = link.sent.generation + (link.sent.accepts_frames and not status.accepts_frames)
        status = replace(status, generation=max(generation, link.received.generation))
        if status.suspends_peer != link.sent.suspends_peer:
            action = "suspending %s, which is slow" if status.suspends_peer else "resuming %s"
            logger.info(action, name)
        if status != link.sent:
            link.sent = status
            self._send_status(name, msgpack.encode(status))
        is_accepted = status.accepts_frames and link.received.accepts_frames
        is_active = is_accepted and status.generation == link.received.generation
        if is_active != link.is_active:
            link.is_active = is_active
            self._set_active(name, is_active)

    def _add_sample(self, clocks: ProcessClocks, progress: Progress) -> bool:
        """Return whether this node needs its starved peers."""
        now, epoch_seconds = clocks.now, min(progress.epoch_seconds, MAX_PAUSE_SECONDS)
        is_urgent = any(link.received.has_new_pause for link in self._links.values())
        window_seconds = WINDOW_EPOCH_SHARE * epoch_seconds
        self._detector.add_sample(clocks, window_seconds, skips_backoff=is_urgent)
        if progress.epoch_count != self._progress.epoch_count:
            self._epoch_time = now
        self._progress = progress
        if not any(link.is_suspended() for link in self._links.values()):
            self._suspension_time = now
        min_epoch_time = max(self._suspension_time, now - 2 * epoch_seconds)
        self._has_new_epochs = self._epoch_time > min_epoch_time
        suspended_seconds = now - self._suspension_time
        stall_seconds = max(MIN_STALL_SECONDS, STALL_EPOCH_COUNT * epoch_seconds)
        lacks_quorum = min(suspended_seconds, now - self._epoch_time) > stall_seconds
        max_seconds = MAX_PAUSE_SECONDS if progress.has_paused_cluster else MAX_SUSPENSION_SECONDS
        if lacks_quorum or suspended_seconds > max_seconds:
            self._needed_epoch_count = progress.epoch_count + RESUMED_EPOCH_COUNT
            self._needed_time = now + lacks_quorum * MAX_PAUSE_SECONDS
        return progress.epoch_count < self._needed_epoch_count or now < self._needed_time
