"""Seeded weather on a grid of zones that covers the territory."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from meshfl.readings.series import DAY_SECONDS, DEFAULT_STEP_SECONDS

DAY_STEPS = DAY_SECONDS // DEFAULT_STEP_SECONDS
ZONES_PER_AXIS = 4
IRRADIANCE_UNIT_W_M2 = 750


class Weather(NamedTuple):
    """Drivers of load, indexed by [zone, step], in the units of the LoadKind fields."""

    solar: NDArray[np.float32]
    heating: NDArray[np.float32]
    cooling: NDArray[np.float32]


def assign_weather_zones(
    positions: NDArray[np.float64], zones_per_axis: int = ZONES_PER_AXIS
) -> NDArray[np.int64]:
    relative = (positions - positions.min(axis=0)) / (np.ptp(positions, axis=0) + 1)
    cells: NDArray[np.int64] = (relative * zones_per_axis).astype(np.int64)
    return cells[:, 0] * zones_per_axis + cells[:, 1]


def generate_weather(seed: int, days: int, locality: float) -> Weather:
    temperature, irradiance = generate_conditions(seed, days, locality)
    return Weather(
        solar=(-irradiance).astype(np.float32),
        heating=(np.maximum(16 - temperature, 0) / 10).astype(np.float32),
        cooling=(np.maximum(temperature - 18, 0) / 10).astype(np.float32),
    )


def generate_conditions(
    seed: int, days: int, locality: float, extra_days: int = 0
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the temperature in °C, and the irradiance in IRRADIANCE_UNIT_W_M2, as [zone, step].

    They start in early April. `locality` weights each zone's own part. `extra_days` extends the
    weather, and changes none of the first `days`.
    """
    random, extra_random = (np.random.default_rng([seed, purpose]) for purpose in (1, 8))
    hours = np.arange((days + extra_days) * DAY_STEPS) * 24 / DAY_STEPS

    def draw_field(period_hours: float) -> NDArray[np.float64]:
        knots = np.arange(0, hours[-1] + period_hours, period_hours)
        count = np.count_nonzero(knots < hours[days * DAY_STEPS - 1] + period_hours)
        row_count = ZONES_PER_AXIS**2 + 1
        extra_draws = extra_random.standard_normal((row_count, len(knots) - count))
        draws = np.hstack([random.standard_normal((row_count, count)), extra_draws])
        zones = np.sqrt(1 - locality**2) * draws[0] + locality * draws[1:]
        return np.array([np.interp(hours, knots, zone) for zone in zones])

    season = np.sin(2 * np.pi * hours / (365 * 24))
    temperature = 14 + 9 * season + 5 * np.cos(2 * np.pi * (hours - 15) / 24) + 3.5 * draw_field(48)
    elevation = np.cos(2 * np.pi * (hours - 12.5) / 24) + 0.1 + 0.25 * season
    clearness = np.clip(0.72 + 0.22 * draw_field(24) + 0.1 * draw_field(1), 0.1, 1)
    return temperature, np.maximum(elevation, 0) * clearness
