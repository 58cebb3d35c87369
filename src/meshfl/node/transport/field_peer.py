"""What the field transport keeps about one peer, and when it dials that peer."""

import asyncio
import math
import time
from collections import deque
from dataclasses import dataclass, field
from functools import partial

from meshfl.node.transport.carrier import HANDSHAKE_TIMEOUT_SECONDS, Session

# Datagrams that wait for a handshake: more than the link layer's window.
MAX_HELD_RECORD_COUNT = 8
# A silent peer is dialed for this long after the newest datagram for it, which gives a lone probe
# of a dead neighbor two attempts.
DIAL_DEMAND_SECONDS = 3.0
# A datagram within this time of the peer's last record may be an acknowledgment, which gets no
# answer. Any later one does.
ACKNOWLEDGMENT_SECONDS = 1.0
# A peer that owes an answer for this long is dialed again, before the link layer gives up after
# about 10 s. Less would add handshakes on a radio whose queue is merely long.
UNANSWERED_SECONDS = 5.0
# A peer that sent no valid record after this many handshakes probably refuses this node. Further
# dials wait, since each refusal would otherwise cause the next handshake at once.
MAX_FAILED_DIAL_COUNT = 2
REFUSAL_BACKOFF_SECONDS = 10.0


@dataclass(eq=False)
class Peer:
    name: str
    # Established sessions, oldest first.
    sessions: list[Session] = field(default_factory=list)
    held_records: deque[bytes] = field(default_factory=partial(deque, maxlen=MAX_HELD_RECORD_COUNT))
    held_time: float = -math.inf
    # Answered dials since the peer's last valid record.
    dial_count: int = 0
    dialer: asyncio.Task[None] | None = None
    host_check: asyncio.Task[None] | None = None
    # When a session was last requested without a held record, such as after a host mismatch.
    mismatch_time: float = -math.inf
    # When the newest session that this node dialed was established.
    dialed_session_time: float = -math.inf
    receive_time: float = -math.inf
    # When the oldest datagram that awaits an answer was sent.
    request_time: float = math.inf

    def record_answer(self) -> None:
        self.receive_time, self.request_time = time.monotonic(), math.inf

    def record_request(self) -> None:
        if (now := time.monotonic()) - self.receive_time > ACKNOWLEDGMENT_SECONDS:
            self.request_time = min(self.request_time, now)

    def is_unanswered(self) -> bool:
        return time.monotonic() - self.request_time > UNANSWERED_SECONDS

    def has_recent_dial(self) -> bool:
        """Return whether a dial of the peer may be its host check of this node's own dial."""
        age_seconds = time.monotonic() - self.dialed_session_time
        return age_seconds < REFUSAL_BACKOFF_SECONDS + HANDSHAKE_TIMEOUT_SECONDS and any(
            session.dialed_name is not None for session in self.sessions
        )

    async def wait_after_refusals(self) -> None:
        if self.dial_count >= MAX_FAILED_DIAL_COUNT:
            await asyncio.sleep(REFUSAL_BACKOFF_SECONDS)

    def needs_session(self) -> bool:
        demand_time = max(self.held_time if self.held_records else -math.inf, self.mismatch_time)
        return time.monotonic() - demand_time < DIAL_DEMAND_SECONDS
