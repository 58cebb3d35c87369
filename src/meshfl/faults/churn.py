"""Temporary churn among the devices of one host.

One round stands for 15 minutes. A round's departures are spread over the duration of the previous
round, and each device returns one such duration later. During the bootstrap,
and whenever no epoch arrives for 15 minutes, devices leave at the rate per clock hour. On field
radio they always do, since a round there takes its real time.
"""

import heapq
import math
from collections.abc import Mapping
from itertools import count
from operator import itemgetter
from random import Random
from typing import Protocol

from meshfl.protocol.records import Epoch
from meshfl.protocol.settings import DeviceSpec
from meshfl.protocol.status import DeviceStatus

NOMINAL_ROUND_SECONDS = 900.0
ROUNDS_PER_HOUR = 4

_get_sequence_number = itemgetter(1)


class DeviceHost(Protocol):
    """The part of a host that churn controls."""

    @property
    def specs(self) -> Mapping[int, DeviceSpec]: ...

    @property
    def newest_epoch(self) -> Epoch: ...

    def get_status(self, index: int) -> DeviceStatus | None: ...

    def stop_device(self, index: int, now: float) -> None: ...

    def start_device(self, index: int, now: float, *, wipe: bool = False) -> None: ...


class DepartureProcess:
    """A Poisson process whose intensity is fixed per round, whatever the round's duration."""

    def __init__(self, departures_per_hour: float, random: Random, now: float) -> None:
        self.round_seconds = NOMINAL_ROUND_SECONDS
        self._random = random
        self._round_start = now
        self._is_round_driven = False
        self.set_rate(departures_per_hour, now)

    @property
    def next_deadline(self) -> float:
        if self._times:
            return self._times[-1]
        return self._plan_end if self._departures_per_round else math.inf

    def set_rate(self, departures_per_hour: float, now: float) -> None:
        self._departures_per_round = departures_per_hour / ROUNDS_PER_HOUR
        self._plan_departures(now)

    def start_round(self, now: float) -> None:
        """Plan a round. Departures left from a round that ended early become due at once."""
        overdue_count = len(self._times) if self._is_round_driven else 0
        self.round_seconds = min(now - self._round_start, NOMINAL_ROUND_SECONDS)
        self._round_start, self._is_round_driven = now, True
        self._plan_departures(now)
        self._times += [now] * overdue_count

    def take_due_count(self, now: float) -> int:
        due_count = 0
        while self._times and self._times[-1] <= now:
            self._times.pop()
            due_count += 1
        if now >= self._plan_end:
            self.round_seconds, self._is_round_driven = NOMINAL_ROUND_SECONDS, False
            self._plan_departures(now)
        return due_count

    def _plan_departures(self, now: float) -> None:
        self._plan_end = now + NOMINAL_ROUND_SECONDS
        self._times: list[float] = []
        intensity, fraction = self._departures_per_round, 0.0
        while intensity and (fraction := fraction + self._random.expovariate(intensity)) < 1:
            self._times.append(now + fraction * self.round_seconds)
        self._times.reverse()


class Churn:
    """Call `advance` after each Host.advance and at `next_deadline`; it is O(1) when idle."""

    def __init__(
        self,
        host: DeviceHost,
        fraction_per_hour: float,
        seed: int,
        now: float,
        *,
        follows_rounds: bool = True,
    ) -> None:
        # The share of the returning devices whose disk is blank.
        self.wipe_share = 0.0
        self._host = host
        self._follows_rounds = follows_rounds
        self._random = Random(seed)
        self._fraction_per_hour = fraction_per_hour
        self._departures = DepartureProcess(fraction_per_hour * len(host.specs), self._random, now)
        self._epoch_number = host.newest_epoch.number
        # A heap of the return time, the departure's sequence number and the device index.
        self._returns: list[tuple[float, int, int]] = []
        self._sequence_numbers = count()
        # The host's devices, listed anew in each round and whenever their number changes.
        self._indexes: list[int] = []
        self._update_deadline()

    def set_rate(self, fraction_per_hour: float, now: float) -> None:
        if fraction_per_hour != self._fraction_per_hour:
            self._fraction_per_hour = fraction_per_hour
            self._departures.set_rate(fraction_per_hour * len(self._host.specs), now)
            if not fraction_per_hour:
                self._returns = sorted((now, number, index) for _, number, index in self._returns)
            self._update_deadline()

    def advance(self, now: float) -> None:
        if self._follows_rounds and self._host.newest_epoch.number > self._epoch_number:
            self._epoch_number = self._host.newest_epoch.number
            self._start_round(now)
        elif self.next_deadline is None or now < self.next_deadline:
            return
        self._start_due_devices(now)
        self._stop_devices(self._departures.take_due_count(now), now)
        self._update_deadline()

    def _start_round(self, now: float) -> None:
        self._departures.start_round(now)
        self._indexes.clear()
        round_seconds = self._departures.round_seconds
        returns, self._returns = self._returns, []
        for return_time, number, index in sorted(returns, key=_get_sequence_number):
            is_late = return_time > now + round_seconds
            time = now + self._random.random() * round_seconds if is_late else return_time
            heapq.heappush(self._returns, (time, number, index))

    def _start_due_devices(self, now: float) -> None:
        due = []
        while self._returns and self._returns[0][0] <= now:
            due.append(heapq.heappop(self._returns))
        for _, _, index in sorted(due, key=_get_sequence_number):
            if index in self._host.specs and self._host.get_status(index) is None:
                wipe = self.wipe_share > 0 and self._random.random() < self.wipe_share
                self._host.start_device(index, now, wipe=wipe)

    def _stop_devices(self, device_count: int, now: float) -> None:
        if len(self._indexes) != len(self._host.specs):
            self._indexes = list(self._host.specs)
        for index in self._random.sample(self._indexes, min(device_count, len(self._indexes))):
            if self._host.get_status(index) is not None:
                self._host.stop_device(index, now)
                return_time = now + self._departures.round_seconds
                heapq.heappush(self._returns, (return_time, next(self._sequence_numbers), index))

    def _update_deadline(self) -> None:
        return_time = self._returns[0][0] if self._returns else math.inf
        deadline = min(self._departures.next_deadline, return_time)
        self.next_deadline = deadline if deadline < math.inf else None
