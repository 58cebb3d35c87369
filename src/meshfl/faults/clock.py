"""A monotonic clock with skew."""

from meshfl.faults.actions import NodeConditions


class SkewedClock:
    """Maps a driver's reference time to the time that its host sees, which never decreases."""

    def __init__(self, offset_seconds: float = 0.0) -> None:
        self._offset_seconds = offset_seconds
        self._rate = 1.0
        self._jump_seconds = 0.0

    def set_skew(self, conditions: NodeConditions, reference_time: float) -> None:
        jump_seconds = max(0.0, conditions.clock_jump_seconds - self._jump_seconds)
        self._offset_seconds += (self._rate - conditions.clock_rate) * reference_time + jump_seconds
        self._jump_seconds += jump_seconds
        self._rate = conditions.clock_rate

    def get_local_time(self, reference_time: float) -> float:
        return self._offset_seconds + self._rate * reference_time

    def get_reference_time(self, local_time: float) -> float:
        return (local_time - self._offset_seconds) / self._rate
