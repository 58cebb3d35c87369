"""Households as sums of appliances, in kW."""

import numpy as np

from meshfl.synthetic.diverse.region import Region, Values


def generate_household(region: Region, switch_hours: Values) -> Values:
    """`switch_hours` holds the times of day at which the utility releases or blocks heaters."""
    standby = region.draw_size(0.03, 0.4)
    loads = standby * np.exp(
        region.draw_size(0.03, 0.3) * region.draw_noise(region.draw_size(1, 50))
    )
    loads += _generate_thermostat(region, region.draw_size(0.04, 0.2), np.array(0.4), 0.5, 1.5)
    is_home = ~region.draw_absences(region.draw_size(10, 150), 12)
    loads += _generate_activity(region) * region.expand_days(is_home)
    if region.draw_flag(0.7):
        loads += _generate_heating(region, switch_hours)
    if region.draw_flag(0.55):
        start_hour = switch_hours[0] if region.draw_flag(0.7) else region.random.uniform(0, 24)
        loads += _generate_storage_heater(region, start_hour, 0.3 + 0.7 * is_home)
    if region.draw_flag(0.15):
        loads += _generate_thermostat(region, region.draw_size(1, 5), np.array(0.08), 4, 30)
    if region.draw_flag(0.12):
        loads += generate_charger(region)
    if region.draw_flag(0.15):
        loads += region.draw_size(0.1, 3) * generate_timer(region)
    return loads


def generate_charger(region: Region) -> Values:
    random = region.random
    is_used = random.random(region.day_count) < random.uniform(0.1, 1)
    days = np.flatnonzero(is_used & region.draw_active_days())
    starts = 24 * days + random.normal(random.uniform(6, 24), region.draw_size(0.1, 4), len(days))
    durations = region.draw_size(0.7, 5) * random.lognormal(0, 0.5, len(days))
    return region.integrate_pulses(starts, durations, region.draw_size(3, 22))


def generate_timer(region: Region) -> Values:
    """Return a load of 1 that runs at fixed times of day, for one step up to 14 hours."""
    random, days = region.random, np.flatnonzero(region.draw_active_days())
    start, duration = (
        random.uniform(0, 24),
        region.draw_size(0.15, 14 if region.draw_flag(0.7) else 1),
    )
    if region.draw_flag(0.7):
        start, duration = (
            np.ceil(np.array([start, duration]) / region.step_hours) * region.step_hours
        )
    jitter = region.draw_size(0.02, 0.7) * region.draw_flag(0.3)
    # Single runs start up to 3 hours early or late.
    jitters = np.where(random.random(len(days)) < 0.15 * region.draw_flag(0.3), 1.5, jitter)
    return region.integrate_pulses(24 * days + random.normal(start, jitters), duration, 1)


def _generate_activity(region: Region) -> Values:
    """Return appliances that people start: each has usual times of day, a power and a duration."""
    random, loads = region.random, np.zeros(region.step_count)
    day_rates = random.gamma(4, 1 / 4, region.day_count)
    day_rates *= random.lognormal(0, 0.25, 7)[region.weekdays]
    # The uses per day, and the ranges of kW and of hours: lights, cooking, laundry and the rest.
    for use_count, powers, hours, usual_hours in (
        (4, (0.05, 0.4), (1, 3), (7, 18, 19, 20)),
        (2, (0.8, 3), (0.2, 0.7), (7, 11.5, 18, 18.5)),
        (1, (1, 3), (0.3, 1.2), (9, 13, 16, 20)),
        (6, (0.2, 1.5), (0.05, 0.4), (7, 12, 17, 21)),
    ):
        counts = random.poisson(use_count * region.draw_size(0.3, 2) * day_rates)
        days = np.arange(region.day_count).repeat(counts)
        habits = random.normal(usual_hours, 0.8)[random.integers(4, size=len(days))]
        spreads = region.draw_size(0.3, 2.5) * (1 + region.is_rest_day[days])
        habits += 1.5 * (region.is_rest_day[days] & (habits < 10))
        loads += region.integrate_pulses(
            24 * days + random.normal(habits, spreads),
            region.draw_size(*hours) * random.lognormal(0, 0.5, len(days)),
            region.draw_size(*powers) * random.lognormal(0, 0.35, len(days)),
        )
    return loads


def _generate_heating(region: Region, switch_hours: Values) -> Values:
    """Return a heat pump or a heater that follows the weather, and pauses while it is blocked."""
    random, power = region.random, region.draw_size(1, 8)
    demand = np.exp(
        -region.draw_size(0.1, 0.45) * region.draw_lagged_temperatures()
    ) * random.uniform(0.12, 0.55)
    demand *= region.repeat_shape(1 + random.uniform(-0.8, 0.8) * region.draw_shape())
    is_released = np.ones(region.day_steps, np.bool_)
    for start in switch_hours[1:][random.random(len(switch_hours) - 1) < 0.35]:
        is_released &= (region.slot_hours - start) % 24 > random.choice([1, 1, 2])
    # The heat that was withheld is made up afterward.
    rebound = np.roll(~is_released, max(region.day_steps // 24, 1)) & is_released
    demand *= region.repeat_shape(1 + random.uniform(0, 1.5) * rebound)
    if region.draw_flag(0.15):
        loads = power * demand * np.exp(region.draw_size(0.03, 0.4) * region.draw_noise(0.5))
    else:
        loads = _generate_thermostat(region, power, demand.clip(0.01, 1), 0.5, 5)
    if region.draw_flag(0.4):
        loads += _generate_thermostat(
            region, power * random.uniform(0.5, 1.5), np.array(0.05), 5, 26
        )
    return loads * region.repeat_shape(is_released)


def _generate_thermostat(
    region: Region, power: float, duty: Values, min_period_hours: float, max_period_hours: float
) -> Values:
    """Return a load that is on for the share `duty` of each of its irregular cycles."""
    random, period = region.random, region.draw_size(min_period_hours, max_period_hours)
    duties = np.broadcast_to(duty, region.step_count)
    # Either the run time stays constant as the demand changes, or the period does.
    rates = (duties / duties.mean()) ** random.uniform(0, 1) / period
    phases = np.cumsum(rates) * region.step_hours
    irregularity = region.draw_size(0.03, 0.35)
    cycles = random.lognormal(0, irregularity, int(phases[-1]) + 2)
    times = np.arange(region.step_count) * region.step_hours
    starts = np.interp(np.cumsum(cycles) - random.random(), phases, times)
    shares = np.interp(starts[:-1], times, duties)
    shares *= random.lognormal(0, irregularity * random.random(), len(shares))
    powers = power * random.lognormal(0, region.draw_size(0.01, 0.15), len(shares))
    return region.integrate_pulses(starts[:-1], np.diff(starts) * shares.clip(0, 1), powers)


def _generate_storage_heater(region: Region, start_hour: float, usage: Values) -> Values:
    """Return a heater that starts daily at `start_hour`, and runs until it is charged."""
    random = region.random
    durations = region.draw_size(0.5, 4) * usage
    durations *= random.lognormal(0, region.draw_size(0.08, 0.5), region.day_count)
    durations *= np.exp(-random.uniform(0, 0.25) * region.temperatures[:: region.day_steps])
    durations *= random.random(region.day_count) > 0.3 * random.random() ** 3
    jitter = region.draw_size(0.05, 1) * region.draw_flag(0.35)
    starts = 24 * np.arange(region.day_count) + random.normal(start_hour, jitter, region.day_count)
    return region.integrate_pulses(starts, durations, region.draw_size(1.5, 12))
