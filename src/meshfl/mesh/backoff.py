"""The backoff of every repeated attempt in this package."""

# Trickle (RFC 6206) doubles. Tripling gives 7 censuses instead of 10 in a radio's first 15 minutes.
BACKOFF_FACTOR = 3


class Backoff:
    """As in Trickle, the delay grows up to a ceiling until the caller resets it after a change."""

    __slots__ = ("_min_seconds", "delay_seconds")

    def __init__(self, min_seconds: float) -> None:
        self._min_seconds = self.delay_seconds = min_seconds

    def reset_delay(self) -> None:
        self.delay_seconds = self._min_seconds

    def take_delay(self, max_seconds: float) -> float:
        delay_seconds = self.delay_seconds
        self.delay_seconds = min(BACKOFF_FACTOR * delay_seconds, max_seconds)
        return delay_seconds
