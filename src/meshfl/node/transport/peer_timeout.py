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
# The initial timeout falls to the minimum in 22 ticks. One that a delay has raised takes 5 times as
# long, since delays recur about once per round.
INITIAL_DECAY_PER_TICK = 0.95
MEASURED_DECAY_PER_TICK = 0.99


class PeerTimeout:
    """Starts at TICKS_PER_TIMEOUT, so a false timeout does not repeat on the next connection."""

    def __init__(self) -> None:
        self.timeout_ticks = float(TICKS_PER_TIMEOUT)
        self._silent_ticks = 0
        self._decay_per_tick = INITIAL_DECAY_PER_TICK
        self._has_traffic = False

    def record_bytes(self) -> None:
        self._raise_timeout(min(MARGIN * (self._silent_ticks - 1), TICKS_PER_TIMEOUT))
        self._silent_ticks = 0

    def record_traffic(self) -> None:
        """A frame of the peer's devices has arrived."""
        self._has_traffic = True

    def advance_tick(self, lag_ticks: float) -> bool:
        """Return whether the peer has timed out. This tick was `lag_ticks` late."""
        if self.timeout_ticks > TICKS_PER_TIMEOUT:
            self.timeout_ticks = max(self.timeout_ticks * INITIAL_DECAY_PER_TICK, TICKS_PER_TIMEOUT)
        elif self._has_traffic:
            # An idle peer's silences do not predict its delays in the next round.
            self.timeout_ticks = max(self.timeout_ticks * self._decay_per_tick, MIN_TIMEOUT_TICKS)
        self._raise_timeout(min(MARGIN * lag_ticks, MAX_TIMEOUT_TICKS))
        self._silent_ticks, self._has_traffic = self._silent_ticks + 1, False
        return self._silent_ticks > self.timeout_ticks

    def _raise_timeout(self, timeout_ticks: float) -> None:
        if timeout_ticks > MIN_TIMEOUT_TICKS:
            self._decay_per_tick = MEASURED_DECAY_PER_TICK
            self.timeout_ticks = max(self.timeout_ticks, timeout_ticks)
