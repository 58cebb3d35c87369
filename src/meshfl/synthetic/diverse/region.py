"""The calendar and weather that a group of series shares, and the random processes they use."""

from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.signal import lfilter

# One value for each step.
Values = NDArray[np.float64]


class Region:
    def __init__(
        self,
        random: np.random.Generator,
        day_steps: int,
        weekdays: NDArray[np.int64],
        is_rest_day: NDArray[np.bool_],
    ) -> None:
        """`weekdays` and `is_rest_day` have one value for each day."""
        self.random, self.day_steps = random, day_steps
        self.weekdays, self.is_rest_day = weekdays, is_rest_day
        self.day_count, self.step_count = len(weekdays), len(weekdays) * day_steps
        self.step_hours = 24 / day_steps
        # The middle of each step of a day, in hours.
        self.slot_hours = (np.arange(day_steps) + 0.5) * self.step_hours

    def draw_size(self, minimum: float, maximum: float) -> float:
        """Draw from a log-uniform distribution."""
        return float(minimum * (maximum / minimum) ** self.random.random())

    def draw_flag(self, probability: float) -> bool:
        return self.random.random() < probability

    def draw_noise(self, correlation_hours: float, is_heavy_tailed: bool = False) -> Values:
        """Return autocorrelated noise with a variance of about 1."""
        shocks = self.random.standard_normal(self.step_count)
        if is_heavy_tailed:
            shocks *= 0.2 + 0.6 * self.random.standard_exponential(self.step_count)
        decay = np.exp(-self.step_hours / correlation_hours)
        shocks[0] /= np.sqrt(1 - decay**2)
        # A reading is a mean over its step, which correlates successive changes.
        lag_weight = decay * self.random.uniform(0, 0.6)
        weights = np.array([1, lag_weight]) * np.sqrt(1 - decay**2) / (1 + lag_weight)
        return np.asarray(lfilter(weights, [1, -decay], shocks))

    def draw_volatility(self) -> Values:
        """Return a factor for the size of noise, which changes over days and weeks."""
        return np.exp(self.random.uniform(0, 0.6) * self.draw_smooth_noise(self.draw_size(30, 500)))

    def draw_smooth_noise(self, knot_hours: float) -> Values:
        """Return interpolated normal values, at a random phase to the day."""
        positions = np.arange(self.step_count) * self.step_hours / knot_hours + self.random.random()
        knots = self.random.standard_normal(int(positions[-1]) + 2)
        return np.asarray(np.interp(positions, np.arange(len(knots)), knots))

    def draw_shape(self, center_hour: float | None = None) -> Values:
        """Return one day with a peak of height 1, between a bell curve and a rectangle."""
        center_hour = self.random.uniform(0, 24) if center_hour is None else center_hour
        distances = np.abs((self.slot_hours - center_hour + 12) % 24 - 12)
        ratios = np.minimum(distances / self.draw_size(0.7, 7), 3)
        return np.asarray(np.exp(-(ratios ** self.random.choice([2, 2, 3, 6, 40]))))

    def draw_active_days(self) -> NDArray[np.bool_]:
        """Return the days of a weekly schedule: all, working days, six days, or any subset."""
        choice = self.random.random()
        if choice < 0.35:
            return np.ones(self.day_count, np.bool_)
        if choice < 0.7:
            return ~self.is_rest_day
        is_active = np.arange(7) < 6 if choice < 0.82 else self.random.random(7) < 0.45
        return is_active[self.weekdays]

    def draw_absences(self, interval_days: float, maximum_days: float) -> NDArray[np.bool_]:
        """Return the days of vacations or shutdowns, which no calendar lists."""
        is_absent = np.zeros(self.day_count, np.bool_)
        count = self.random.poisson(self.day_count / interval_days)
        for start in self.random.integers(self.day_count, size=count):
            is_absent[start : start + round(self.draw_size(1, maximum_days))] = True
        return is_absent

    def integrate_pulses(
        self, starts: Values, durations: Values | float, powers: Values | float
    ) -> Values:
        """Return the mean power in each step of pulses whose times are in hours."""
        edges = np.concatenate([starts, starts + durations]) / self.step_hours
        edges = edges.clip(0, self.step_count)
        changes = np.broadcast_to(powers, starts.shape)
        changes = np.concatenate([changes, -changes])
        indexes, size = edges.astype(np.intp), self.step_count + 2
        late_changes = changes * (edges - indexes)
        steps = np.bincount(indexes, changes - late_changes, size)
        loads = np.cumsum(steps + np.bincount(indexes + 1, late_changes, size))
        # Rounding makes the load between two pulses exactly 0.
        return np.asarray(loads[: self.step_count].round(9), np.float64)

    def expand_days(self, values: ArrayLike) -> Values:
        return np.repeat(np.asarray(values, np.float64), self.day_steps)

    def repeat_shape(self, shape: ArrayLike) -> Values:
        return np.tile(np.asarray(shape, np.float64), self.day_count)

    def draw_lagged_temperatures(self) -> Values:
        """Return the temperatures as the thermal mass of a building smooths them."""
        decay, first = np.exp(-self.step_hours / self.draw_size(3, 50)), self.temperatures[0]
        return np.asarray(first + lfilter([1 - decay], [1, -decay], self.temperatures - first))

    @cached_property
    def temperatures(self) -> Values:
        """The deviation from the usual temperature, with a variance of about 1."""
        cycle = self.repeat_shape(np.cos((self.slot_hours - 15) * np.pi / 12))
        cycle *= self.random.uniform(0.2, 0.9) * (1 + 0.35 * self.draw_smooth_noise(30))
        fronts = 0.7 * self.draw_smooth_noise(55) + 0.35 * self.draw_smooth_noise(17)
        return cycle + fronts + 0.8 * self.draw_smooth_noise(500) + 0.1 * self.draw_noise(3)

    @cached_property
    def daylight(self) -> Values:
        """The clear-sky irradiance, with a peak of about 1."""
        angles = (self.slot_hours - self.random.normal(12.5, 0.7)) * np.pi / 12
        season = np.linspace(0, self.random.uniform(-0.003, 0.003), self.step_count)
        elevations = self.repeat_shape(np.cos(angles)) + self.random.uniform(-0.4, 0.4)
        elevations += season * self.day_count
        return np.asarray(elevations.clip(0) ** self.random.uniform(1, 1.6))
