"""The loads of a fleet directory as one array, and sums of its meters."""

from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path

import numpy as np

from meshfl.learning.calendar import build_calendar, count_slots
from meshfl.readings.fleet import open_fleet

TRAIN_FRACTION = 0.8
MAX_LOAD_GROWTH = 5
SUM_COUNT = 100


@dataclass(frozen=True)
class Meters:
    # [meter, step], in kW. NaN is a gap.
    loads: np.ndarray
    first_step: int
    step_seconds: int
    time_zone: str

    @property
    def day_steps(self) -> int:
        return count_slots(self.step_seconds)

    @property
    def train_step_count(self) -> int:
        return int(TRAIN_FRACTION * self.loads.shape[1])

    @cached_property
    def scales(self) -> np.ndarray:
        """The mean absolute load of each meter in the training range."""
        return np.nanmean(np.abs(self.loads[:, : self.train_step_count]), axis=1)

    @cached_property
    def local_times(self) -> tuple[np.ndarray, np.ndarray]:
        """The local hour of the day and the weekday of each step, with Monday as 0."""
        timing = self.first_step, self.loads.shape[1], self.step_seconds, self.time_zone
        calendar = build_calendar(*timing)
        days, slots = np.divmod(calendar.cells, self.day_steps)
        return slots * 24 / self.day_steps, calendar.weekdays[days]

    def select_rows(self, rows) -> "Meters":
        return replace(self, loads=self.loads[rows])

    def draw_sums(self, minimum: int, maximum: int, random) -> "Meters":
        """Return SUM_COUNT sums of a log-uniform number of meters from `minimum` to `maximum`."""
        sizes = np.exp(random.uniform(np.log(minimum), np.log(maximum + 1), SUM_COUNT)).astype(int)
        rows = [random.permutation(len(self.loads))[:size] for size in sizes]
        return replace(self, loads=np.array([self.loads[row].sum(axis=0) for row in rows]))


def read_meters(fleet_path: Path, rows: slice) -> Meters:
    """Return `rows` of the devices, sorted by identifier.

    Meters without load are omitted, as are those that grow over MAX_LOAD_GROWTH times.
    """
    fleet = open_fleet(fleet_path)
    batch = fleet.load_series(np.argsort(fleet.device_ids)[rows].tolist())
    meters = Meters(batch.values, batch.first_step, batch.step_seconds, batch.time_zone)
    test_scales = np.nanmean(np.abs(meters.loads[:, meters.train_step_count :]), axis=1)
    is_usable = (meters.scales > 0) & (test_scales <= MAX_LOAD_GROWTH * meters.scales)
    return meters.select_rows(is_usable)
