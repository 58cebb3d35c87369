"""Wave timeouts of a root, derived from measured wave times."""

from meshfl.mesh.election import estimate_traversal_seconds

# By wave kind: a constant for local work in seconds, and a multiple of the traversal time.
_INITIAL_TIMEOUTS = {
    "census": (5, 8),
    "collect": (30, 30),
    "trial": (10, 15),
    "save-trial": (10, 15),
    "wide-trial": (10, 20),
    "propose": (5, 20),
}
MIN_TIMEOUT_SECONDS = 2.0
# A timeout is this multiple of the recent wave time.
_MARGIN = 3
# After timeouts, a timeout grows to at most this multiple of its initial or measured value.
_MAX_BACKOFF = 4


def compute_initial_timeout(kind: str, device_count: int, hop_seconds: float) -> float:
    constant_seconds, traversal_count = _INITIAL_TIMEOUTS[kind]
    traversal_seconds = estimate_traversal_seconds(device_count, hop_seconds)
    return constant_seconds + traversal_count * traversal_seconds


class WaveTimeouts:
    def __init__(self, device_count: int, hop_seconds: float) -> None:
        self._current = {
            kind: compute_initial_timeout(kind, device_count, hop_seconds)
            for kind in _INITIAL_TIMEOUTS
        }
        self._ceilings = {kind: _MAX_BACKOFF * value for kind, value in self._current.items()}

    def get_timeout(self, kind: str) -> float:
        return self._current[kind]

    def add_duration(self, kind: str, duration_seconds: float) -> None:
        """Rise to a slow wave at once, and fall by at most half after a quick one."""
        measured = MIN_TIMEOUT_SECONDS + _MARGIN * duration_seconds
        self._current[kind] = max(measured, self._current[kind] / 2)
        self._ceilings[kind] = max(self._ceilings[kind], measured)

    def back_off(self, kind: str) -> None:
        self._current[kind] = min(1.5 * self._current[kind], self._ceilings[kind])
