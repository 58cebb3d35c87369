"""Groups of series of one family in one region, as a cluster of devices would hold them."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from meshfl.synthetic.diverse import sites
from meshfl.synthetic.diverse.households import generate_household
from meshfl.synthetic.diverse.region import Region, Values

# Coarser steps are means of hourly loads.
_MIN_DAY_STEPS = 24


def generate_group(
    random: np.random.Generator,
    series_count: int,
    day_steps: int,
    weekdays: NDArray[np.int64],
    is_rest_day: NDArray[np.bool_],
    is_irregular: bool = False,
) -> NDArray[np.float32]:
    """Return [series, step] for the days in `weekdays`. `day_steps` under 24 must divide 24.

    With `is_irregular`, the family is one whose mean lies above its median.
    """
    if random.random() < 0.08:
        # The fleet's settings name the wrong weekend.
        shift = random.choice([-1, 1, 2])
        weekdays, is_rest_day = np.roll(weekdays, shift), np.roll(is_rest_day, shift)
    region = Region(random, max(day_steps, _MIN_DAY_STEPS), weekdays, is_rest_day)
    families = _IRREGULAR_SHARES if is_irregular else _FAMILY_SHARES
    generators, shares = zip(*families.items(), strict=True)
    loads = generators[random.choice(len(shares), p=shares)](region, series_count)
    loads = loads.reshape(series_count, len(weekdays) * day_steps, -1).mean(-1)
    for series in loads:
        # Some meters count generation as positive.
        series *= -1 if region.draw_flag(0.03) else 1
        if region.draw_flag(0.3) and (size := np.abs(series).mean()):
            resolution = size * region.draw_size(0.003, 0.3) * region.draw_size(0.1, 1)
            series[:] = np.round(series / resolution) * resolution
    return np.asarray(loads, np.float32)


def _generate_households(region: Region, count: int) -> Values:
    switch_hours = np.round(4 * region.random.normal([24, 11, 17, 22], [2, 0.5, 1.5, 3])) / 4
    loads = np.array([generate_household(region, switch_hours) for _ in range(count)])
    if region.draw_flag(0.15):
        for series in loads:
            series -= region.draw_size(1, 10) * sites.generate_solar_output(region)
    return loads


def _generate_buildings(region: Region, count: int) -> Values:
    is_closed = region.draw_absences(45, 25).astype(np.float64)
    return np.array(
        [
            sites.generate_plant(region)
            if region.draw_flag(0.12)
            else sites.generate_building(region, is_closed)
            for _ in range(count)
        ]
    )


def _sum_households(region: Region, count: int) -> Values:
    """Other weeks of the same households stand in for further ones, and get this week's weather."""
    households, sums = _generate_households(region, count), np.zeros((count, region.step_count))
    random, week_steps = region.random, 7 * region.day_steps
    for series in sums:
        size = round(region.draw_size(2, 200))
        series += households[random.permutation(count)[:size]].sum(0)
        weather = np.exp(-region.draw_size(0.05, 0.3) * region.draw_lagged_temperatures())
        for index in range(count, size):
            shift = week_steps * (index // count) % region.step_count
            series += np.roll(households[index % count], shift) * weather
    return sums


def _sum_buildings(region: Region, count: int) -> Values:
    buildings = _generate_buildings(region, count) * region.random.lognormal(0, 0.8, (count, 1))
    sizes = [round(region.draw_size(2, count)) for _ in range(count)]
    return np.array([buildings[region.random.permutation(count)[:size]].sum(0) for size in sizes])


def _generate_substations(region: Region, count: int) -> Values:
    loads = _sum_buildings(region, count)
    loads /= loads.mean(1, keepdims=True)
    for series in loads:
        series += region.draw_size(0.1, 1) * region.repeat_shape(region.draw_shape(19))
        if region.draw_flag(0.8):
            series -= region.draw_size(0.3, 15) * sites.generate_solar_output(region)
        if region.draw_flag(0.6):
            series -= region.draw_size(0.7, 15) * sites.generate_wind_output(region)
    return loads


def _generate_patterns(region: Region, count: int) -> Values:
    patterns = [sites.generate_pattern(region) for _ in range(count)]
    if region.draw_flag(0.35):
        # A cluster of one kind, whose model knows more than each member's history.
        share = region.draw_size(0.01, 0.3)
        patterns = [
            patterns[0] + share * own / (own.mean() + 0.01) * patterns[0].mean() for own in patterns
        ]
    return np.array([sites.add_noise(region, pattern) for pattern in patterns])


def _generate_single_loads(region: Region, count: int) -> Values:
    return np.array([sites.generate_single_load(region) for _ in range(count)])


def _generate_intermittent_loads(region: Region, count: int) -> Values:
    return np.array([sites.generate_intermittent_load(region) for _ in range(count)])


def _generate_skewed_loads(region: Region, count: int) -> Values:
    return np.array([sites.generate_skewed_load(region) for _ in range(count)])


_FAMILY_SHARES: dict[Callable[[Region, int], Values], float] = {
    _generate_households: 0.24,
    _sum_households: 0.12,
    _generate_buildings: 0.17,
    _sum_buildings: 0.08,
    _generate_substations: 0.1,
    _generate_patterns: 0.17,
    _generate_single_loads: 0.07,
    _generate_intermittent_loads: 0.05,
}
_IRREGULAR_SHARES: dict[Callable[[Region, int], Values], float] = {
    _generate_households: 0.45,
    _sum_households: 0.1,
    _generate_skewed_loads: 0.35,
    _generate_intermittent_loads: 0.1,
}
