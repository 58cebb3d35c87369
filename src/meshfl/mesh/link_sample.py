"""Measures the loss of a field link, without a timer.

A *sample* is a burst of echo requests, which are not retransmitted, followed by one probe, which
is. A radio keeps the order of its frames, so an echo that has not arrived by the probe's
acknowledgment is lost, however long the queues are.
"""

import math
from dataclasses import dataclass

from meshfl.mesh.link import Link
from meshfl.protocol.packets import NO_INCARNATION, Packet

# With their echoes, these take as many bytes as a handshake. A link that loses 15% of the round
# trips passes them in 27% of the samples.
BURST_PACKET_COUNT = 8
# With at least one loss and at most this many, a second burst tells a lossy link from a good one.
MAX_AMBIGUOUS_LOSS_COUNT = 2


@dataclass(slots=True)
class LinkSample:
    request_count: int = 0
    echo_count: int = 0
    burst_time: float = -math.inf

    def take_requests(self, link: Link, now: float) -> list[Packet] | None:
        """Return the echo requests that are due, or None once `link.quality` has the result."""
        is_waiting = self.request_count and link.delivery_time <= self.burst_time
        if is_waiting or link.peer_incarnation == NO_INCARNATION:
            return []
        lost_count = max(0, self.request_count - self.echo_count)
        is_ambiguous = 0 < lost_count <= MAX_AMBIGUOUS_LOSS_COUNT
        if self.request_count > BURST_PACKET_COUNT * is_ambiguous:
            link.quality.add_sample(self.request_count, lost_count)
            return None
        self.request_count, self.burst_time = self.request_count + BURST_PACKET_COUNT, now
        link.queue_message(b"")
        return BURST_PACKET_COUNT * [build_echo(link, is_request=True)]


def build_echo(link: Link, *, is_request: bool) -> Packet:
    """An echo acknowledges nothing, or it could overtake the other echoes of its burst."""
    incarnations = link.incarnation, link.peer_incarnation
    return Packet(*incarnations, needs_immediate_ack=is_request, fragments=(b"",))
