"""The silence after which a stream connection is closed.

Silence is counted in ticks of the event loop, which reads all sockets between two ticks. A node
that is itself paused or overloaded therefore never times out a peer whose bytes have arrived.
"""

TICKS_PER_TIMEOUT = 12
# The timeout is MARGIN times the longest recent silence of the peer, in which one tick passes
# between keepalives anyway, or MARGIN times the local lag, since peers run the same round.
MARGIN = 4
MIN_TIMEOUT_TICKS = 4
MAX_TIMEOUT_TICKS = 5 * TICKS_PER_TIMEOUT
DECAY_PER_TICK = 0.95


class PeerTimeout:
    """Starts at TICKS_PER_TIMEOUT, so a false timeout does not repeat on the next connection."""

    def __init__(self) -> None:
        self.timeout_ticks = float(TICKS_PER_TIMEOUT)
        self._silent_ticks = 0
        self._has_traffic = False

    def record_bytes(self) -> None:
        expected_ticks = min(MARGIN * (self._silent_ticks - 1), TICKS_PER_TIMEOUT)
        self.timeout_ticks, self._silent_ticks = max(self.timeout_ticks, expected_ticks), 0

    def record_traffic(self) -> None:
        """A frame of the peer's devices has arrived."""
        self._has_traffic = True

    def advance_tick(self, lag_ticks: float) -> bool:
        """Return whether the peer has timed out. This tick was `lag_ticks` late."""
        # The punctuality of an idle peer does not predict its delays in the next round.
        if self._has_traffic or self.timeout_ticks * DECAY_PER_TICK >= TICKS_PER_TIMEOUT:
            self.timeout_ticks *= DECAY_PER_TICK
        lag_timeout_ticks = min(MARGIN * lag_ticks, MAX_TIMEOUT_TICKS)
        self.timeout_ticks = max(self.timeout_ticks, MIN_TIMEOUT_TICKS, lag_timeout_ticks)
        self._silent_ticks, self._has_traffic = self._silent_ticks + 1, False
        return self._silent_ticks > self.timeout_ticks
