"""Buildings, plants, generators and regular patterns, each with a size of about 1."""

import numpy as np

from meshfl.synthetic.diverse.households import generate_charger, generate_timer
from meshfl.synthetic.diverse.region import Region, Values


def generate_building(region: Region, is_closed: Values) -> Values:
    """`is_closed` is 1 on the days of a break that the region's buildings share."""
    random = region.random
    is_residential = region.draw_flag(0.3)
    center = random.normal(19, 2) if is_residential else random.normal(13, 1.2)

    def draw_day() -> Values:
        widths = region.slot_hours - center
        distances = np.abs((widths + 12) % 24 - 12) - random.uniform(3.5, 8)
        plateau = 1 / (1 + np.exp(distances / region.draw_size(0.15, 2)))
        return np.asarray(
            plateau + sum(random.normal(0, 0.2) * region.draw_shape() for _ in range(2))
        )

    working_day = draw_day()
    rest_share = random.uniform(0.7, 1) if is_residential else random.random() ** 2
    rest_day = rest_share * (working_day + random.random() * (draw_day() - working_day))
    # Each weekday has its own timetable, and the last working day often ends early.
    week = np.array(
        [random.normal(0, 1) * region.draw_shape(random.normal(15, 4)) for _ in range(7)]
    )
    week = region.draw_size(0.02, 0.25) * (week + random.normal(0, 0.5, (7, 1)) * working_day)
    week[4] -= random.uniform(0, 0.3) * working_day * (region.slot_hours > random.uniform(12, 17))
    is_open = ~region.is_rest_day | (region.weekdays == 5) & region.draw_flag(0.12)
    days = np.where(is_open[:, None], working_day, rest_day) + week[region.weekdays]
    is_absent = np.maximum(is_closed * region.draw_flag(0.7), region.draw_absences(90, 3))
    occupancy = region.expand_days(1 - random.uniform(0.1, 0.9) * is_absent)
    if region.draw_flag(0.6):
        # People leave and return over several hours.
        kernel = np.ones(round(region.draw_size(3, 30) / region.step_hours))
        occupancy = 1 + np.convolve(occupancy - 1, kernel / len(kernel), "same")
    variation = region.draw_size(0.02, 0.2)
    occupancy *= 1 + variation * region.expand_days(random.normal(0, 0.6, region.day_count))
    occupancy *= 1 + variation * region.draw_noise(region.draw_size(1, 8))
    activity = (
        region.draw_size(0.1, 3) * (days.ravel() + random.uniform(0, 0.6)).clip(0) * occupancy
    )
    loads = 1 + activity
    if region.draw_flag(0.65):
        demand = np.logaddexp(
            0, 3 * (random.choice([-1, 1, 1]) * region.temperatures - random.normal())
        )
        schedule = 1 + random.random() * (days.ravel().clip(0, 1) - 1)
        loads += region.draw_size(0.01, 0.25) * demand * schedule
    if region.draw_flag(0.35):
        loads += region.draw_size(0.03, 0.7) * generate_timer(region)
    if region.draw_flag(0.6):
        loads += region.draw_size(0.02, 0.3) * _generate_equipment(region)
    level = region.draw_size(0.008, 0.07)
    drift = region.draw_noise(region.draw_size(15, 500), is_heavy_tailed=True)
    drift += random.uniform(0.3, 1) * region.draw_noise(
        region.draw_size(1, 8), is_heavy_tailed=True
    )
    noise = level * region.draw_size(0.25, 1.5) * region.draw_noise(0.3, is_heavy_tailed=True)
    return np.asarray(loads * np.exp(level * drift + noise * region.draw_volatility()))


def generate_plant(region: Region) -> Values:
    """Return shifts of production, with batches that start and stop at random."""
    random, production = region.random, np.zeros(region.step_count)
    days = np.flatnonzero(region.draw_active_days() & ~region.draw_absences(50, 10))
    start = random.choice([0, *range(4, 10)])
    for shift in range(random.integers(1, 4)):
        starts = 24 * days + random.normal(
            start + 8 * shift, region.draw_size(0.02, 0.5), len(days)
        )
        durations = random.normal(8, region.draw_size(0.02, 1), len(days))
        powers = random.uniform(0.4, 1) * random.lognormal(
            0, region.draw_size(0.01, 0.3), len(days)
        )
        production += region.integrate_pulses(starts, durations, powers)
    production *= 1 + random.uniform(-0.5, 0.5) * _generate_equipment(region)
    loads = production + region.draw_size(0.02, 1)
    return np.asarray(loads * np.exp(region.draw_size(0.01, 0.25) * region.draw_noise(0.4)))


def generate_solar_output(region: Region) -> Values:
    random = region.random
    clouds = region.draw_smooth_noise(22) + 0.5 * region.draw_smooth_noise(70)
    clouds += region.draw_size(0.15, 1) * region.draw_noise(
        region.draw_size(0.5, 5), is_heavy_tailed=True
    )
    clearness = 1 / (1 + np.exp(random.uniform(-2.5, 0.5) - region.draw_size(0.4, 2.5) * clouds))
    return np.asarray(np.minimum(region.daylight * (0.1 + 0.9 * clearness), random.uniform(0.6, 2)))


def generate_wind_output(region: Region) -> Values:
    speeds = (
        0.7 * region.draw_smooth_noise(region.draw_size(12, 50))
        + 0.6 * region.draw_noise(12, is_heavy_tailed=True) * region.draw_volatility()
    )
    speeds += 0.5 * region.draw_smooth_noise(250) + region.draw_size(0.03, 0.3) * region.draw_noise(
        0.7
    )
    return np.asarray(1 / (1 + np.exp(region.random.uniform(0, 3) - 2 * speeds)))


def generate_pattern(region: Region) -> Values:
    """Return a few daily peaks on weekly schedules, without noise."""
    random = region.random
    loads = np.full(region.step_count, random.choice([0, 0.1, 0.3, 1, 1, 1]))
    if region.draw_flag(0.4):
        angles = (region.slot_hours - random.uniform(0, 24)) * np.pi / 12
        loads += region.draw_size(0.05, 3) * region.repeat_shape(1 + np.cos(angles))
    for _ in range(random.integers(not loads.any(), 4)):
        days = np.maximum(region.draw_active_days(), random.choice([0, 0, 0.3, 0.7]))
        loads += region.draw_size(0.1, 10) * np.outer(days, region.draw_shape()).ravel()
    if region.draw_flag(0.12):
        # The whole site shuts down on some weekdays.
        loads *= region.expand_days(np.maximum(region.draw_active_days(), random.choice([0, 0.15])))
    return loads


def add_noise(region: Region, pattern: Values) -> Values:
    """Return `pattern` with drift and noise of any size and correlation."""
    random, loads, deviation = region.random, pattern.copy(), region.draw_size(0.003, 0.2)
    if region.draw_flag(0.6):
        drift = deviation * region.draw_size(0.2, 3) * region.draw_noise(region.draw_size(1, 200))
        loads += drift * (loads if region.draw_flag(0.6) else loads.mean() * (loads > 0.01))
    if region.draw_flag(0.15):
        loads *= np.exp(deviation * region.draw_smooth_noise(region.draw_size(1, 30)))
    if region.draw_flag(0.16):
        loads *= np.exp(-random.uniform(0, 0.4) * region.draw_lagged_temperatures())
        if region.draw_flag(0.5):
            return np.asarray(loads * random.gamma(region.draw_size(0.7, 5), 1, region.step_count))
        return np.asarray(loads * random.lognormal(0, random.uniform(0.3, 1), region.step_count))
    noise = (
        deviation
        * random.choice([0.2, 1, 1, 1, 4])
        * region.draw_noise(region.draw_size(0.03, 1))
        * region.draw_volatility()
    )
    return np.asarray(
        loads * np.exp(noise) if region.draw_flag(0.75) else loads + loads.mean() * noise
    )


def generate_skewed_load(region: Region) -> Values:
    """Return a daily pattern times skewed noise, or a base load with appliances at random times."""
    random = region.random
    pattern = generate_pattern(region) + region.draw_size(0.1, 3)
    pattern *= np.exp(-random.uniform(0, 0.25) * region.draw_lagged_temperatures())
    if region.draw_flag(0.35):
        return np.asarray(pattern * random.gamma(region.draw_size(0.5, 6), 1, region.step_count))
    hours = region.draw_size(0.1, 2)
    rates = pattern / pattern.mean() * region.draw_size(0.03, 0.6) * region.step_hours / hours
    steps = np.arange(region.step_count).repeat(random.poisson(rates))
    starts = region.step_hours * (steps + region.draw_flag(0.7) * random.random(len(steps)))
    durations, powers = (random.lognormal(0, random.uniform(0, 0.8), len(steps)) for _ in range(2))
    noise = region.draw_size(0.03, 0.4) * region.draw_noise(region.draw_size(0.05, 2))
    base = region.draw_size(0.02, 0.7) * np.exp(noise)
    return np.asarray(base + region.integrate_pulses(starts, hours * durations, powers))


def generate_intermittent_load(region: Region) -> Values:
    """Return a load that is idle most of the time, and whose next run cannot be foreseen."""
    if region.draw_flag(0.35):
        loads = sum(generate_charger(region) for _ in range(region.random.integers(1, 4))) / 10
    else:
        random, hours = region.random, region.draw_size(0.1, 3)
        count = random.poisson(24 * region.day_count / hours * region.draw_size(0.02, 0.4))
        starts = random.uniform(0, 24 * region.day_count, count)
        powers = random.lognormal(0, random.random(), count)
        loads = region.integrate_pulses(starts, hours * random.lognormal(0, 0.5, count), powers)
    if region.draw_flag(0.5):
        loads += region.draw_size(0.005, 0.2) * np.exp(
            0.3 * region.random.random() * region.draw_noise(1)
        )
    return np.asarray(loads)


def generate_single_load(region: Region) -> Values:
    """Return a meter of one timer, charger, machine or generator, or one without a daily cycle."""
    random, choice = region.random, region.random.random()
    if choice < 0.42:
        loads = generate_timer(region) + region.draw_flag(0.3) * random.random() * generate_timer(
            region
        )
        loads = loads.max() - loads if region.draw_flag(0.15) else loads
    elif choice < 0.55:
        loads = generate_charger(region) / 10
    elif choice < 0.7:
        loads = _generate_equipment(region)
    elif choice < 0.84:
        loads = -generate_solar_output(region)
    elif choice < 0.93:
        loads = np.exp(region.draw_size(0.03, 0.5) * region.draw_noise(region.draw_size(3, 300)))
    else:
        loads = np.full(region.step_count, random.choice([-1.0, 1.0]))
    loads += region.draw_flag(0.6) * region.draw_size(0.002, 0.3)
    deviation = region.draw_flag(0.7) * region.draw_size(0.002, 0.06)
    return np.asarray(loads * np.exp(deviation * region.draw_noise(region.draw_size(0.03, 1))))


def _generate_equipment(region: Region) -> Values:
    """Return machines that each run for a random time, with a power of about 1."""
    random, hours = region.random, region.draw_size(0.3, 150 if region.draw_flag(0.6) else 3)
    count = random.poisson(24 * region.day_count / hours * region.draw_size(0.05, 1))
    starts = random.uniform(-hours, 24 * region.day_count, count)
    powers = random.lognormal(-0.3, 0.5 * random.random(), count)
    return region.integrate_pulses(starts, hours * random.lognormal(0, 0.8, count), powers)
