"""Message loss, duplication and reordering, as a link model for a host."""

from collections.abc import Callable, Sequence
from random import Random

from msgspec import Struct

# The signature of LinkModel.get_delays.
DelayFunction = Callable[[int, int, int, bool, float], Sequence[float]]


class LinkConditions(Struct, frozen=True, forbid_unknown_fields=True, repr_omit_defaults=True):
    """Probabilities per message. Reordered messages and duplicates get a uniform extra delay."""

    loss: float = 0.0
    duplication: float = 0.0
    reordering: float = 0.0
    max_delay_seconds: float = 0.05

    @property
    def is_faulty(self) -> bool:
        return bool(self.loss or self.duplication or self.reordering)


class FaultyLinks:
    """Applies `conditions` on top of the delays of another link model, if there is one."""

    def __init__(
        self, conditions: LinkConditions, seed: int, get_base_delays: DelayFunction | None = None
    ) -> None:
        self._conditions = conditions
        self._random = Random(seed)
        self._get_base_delays = get_base_delays

    def get_delays(
        self, source: int, target: int, size_bytes: int, is_remote: bool, now: float
    ) -> Sequence[float]:
        conditions, draw = self._conditions, self._random.random
        delays: Sequence[float] = (0.0,)
        if self._get_base_delays:
            delays = self._get_base_delays(source, target, size_bytes, is_remote, now)
        if not delays or draw() < conditions.loss:
            return ()
        if draw() < conditions.reordering:
            delays = [delay + draw() * conditions.max_delay_seconds for delay in delays]
        if draw() < conditions.duplication:
            delays = [*delays, delays[0] + draw() * conditions.max_delay_seconds]
        return delays
