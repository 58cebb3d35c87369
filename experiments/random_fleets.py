"""Development fleets whose kinds, nuisance variation and defects are all drawn from the seed.

The clustering defaults were tuned on these and on the built-in scenarios, so that they depend on
no single generator's scales. Some draws have groups that are not separable.
"""

import numpy as np
from scipy.signal import lfilter

from meshfl.readings.series import SeriesBatch

# Readings start on a Thursday, so that even 5 days include a weekend.
FIRST_STEP = 7 * 2900 * 96


def draw_autoregression(random, shape, radius, period=None):
    poles = [1, -2 * radius * np.cos(2 * np.pi / period), radius**2] if period else [1, -radius]
    noise = lfilter([1], poles, random.normal(size=shape))
    return noise / noise.std()


def draw_kind(random):
    pulse_count = random.integers(1, 4)
    week = np.ones(7)
    week[[[], [5, 6], [5, 6], [6], [4, 5]][random.integers(5)]] = random.uniform(0.1, 0.7)
    return {
        "pulses": random.uniform([0, 1, 0.3], [24, 4.5, 1.3], (pulse_count, 3)),
        "sharpness": random.choice([2, 2, 8]),
        "week": week,
        "base": random.uniform(0.15, 1),
        "solar": random.uniform(0.7, 2) * (random.random() < 0.2),
        "heating": random.choice([0, 0.05, 0.1, 0.3]),
        "memory": random.uniform(0.3, 0.97),
        "period": random.uniform(3, 16) if random.random() < 0.2 else None,
        "noise": random.uniform(0.03, 0.15),
        "bursts": random.uniform(0.4, 1.5) * (random.random() < 0.25),
    }


def draw_kinds(random):
    kinds = [draw_kind(random) for _ in range(random.choice([1, 1, 2, 3, 5, 8, 12, 16, 22]))]
    if len(kinds) > 1 and random.random() < 0.5:
        kinds[0] |= {"memory": 0.92, "period": None, "bursts": 0, "solar": 0, "noise": 0.12}
        kinds.append(kinds[0] | {"memory": 0.2})
        kinds[1] |= {"week": np.ones(7)}
        kinds.append(kinds[1] | {"week": np.array([1, 1, 1, 1, 1, 0.3, 0.3])})
    return kinds


def draw_load(random, kind, variation, noise_level, weather):
    steps = np.arange(weather.shape[1])
    hours = steps / 4 + random.normal(0, 0.5 * variation)
    factors = iter(np.exp(random.normal(0, 0.15 * variation, 12)))
    load = np.zeros(len(steps))
    for center, width, amplitude in kind["pulses"]:
        distance = np.abs((hours - center + 12) % 24 - 12) / (width * next(factors) ** 0.5)
        load += amplitude * next(factors) * np.exp(-0.5 * distance ** kind["sharpness"])
    load = load * kind["week"][(steps // 96 + 3) % 7] + kind["base"] * next(factors)
    sun = np.maximum(0, -np.cos(steps * np.pi / 48)) * np.clip(0.65 + 0.25 * weather[0], 0.1, 1)
    load += kind["heating"] * next(factors) ** 2 * weather[1] - kind["solar"] * next(factors) * sun
    noise = draw_autoregression(random, len(steps), kind["memory"], kind["period"])
    load += noise_level * next(factors) * kind["noise"] * noise + random.normal(
        0, 0.015, len(steps)
    )
    bursts = lfilter(np.ones(6), 1, random.random(len(steps)) < 0.015 * next(factors))
    return (load + kind["bursts"] * bursts) * random.lognormal(2, 1)


def add_defect(random, load):
    start, deviation = random.integers(len(load)), load.std()
    interval = slice(start, start + random.integers(len(load) // 8))
    match random.integers(8):
        case 0:
            load[random.random(len(load)) < 0.01] *= 10
        case 1:
            load[interval] = load[start]
        case 2:
            load[interval] = 0
        case 3:
            load[random.random(len(load)) < 0.2] = np.nan
        case 4:
            load[:] = np.rint(load / deviation * 3) * deviation / 3
        case 5:
            load[random.random(len(load)) < 0.02] = 0
        case 6:
            load += 0.3 * np.abs(load).mean()
        case 7:
            load += random.normal(0, random.uniform(0.05, 0.2) * deviation, len(load))


def draw_fleet(seed, positions, max_kinds=None):
    """Return a description, the labels and the readings of devices at `positions`."""
    random = np.random.default_rng(seed)
    kinds, count = draw_kinds(random)[:max_kinds], len(positions)
    days, variation = random.choice([5, 7, 11, 14, 22, 28]), random.choice([0.2, 0.6, 1, 1, 1.6])
    noise_level, defect_share = random.choice([0.5, 1, 1, 2]), random.choice([0, 0.03, 0.15])
    shares = np.arange(1, len(kinds) + 1) ** -random.uniform(0.3, 2.5)
    shares = np.maximum(shares / shares.sum(), max(0.006, 8 / count))
    quantiles = (positions.argsort(axis=0).argsort(axis=0) + 0.5) / count
    labels = np.searchsorted(shares.cumsum() / shares.sum(), quantiles[:, 0])
    is_mixed = random.random(count) < random.choice([0.2, 1])
    labels[is_mixed] = random.permutation(labels[is_mixed])
    zone_count = random.choice([1, 3, 12])
    weather = draw_autoregression(random, (zone_count, 2, days * 96), 0.99)
    values = np.empty((count, days * 96), np.float32)
    for row, zone in enumerate((quantiles[:, 1] * zone_count).astype(int)):
        values[row] = draw_load(random, kinds[labels[row]], variation, noise_level, weather[zone])
        if random.random() < defect_share:
            add_defect(random, values[row])
    description = (
        f"days={days} variation={variation} noise={noise_level} defects={defect_share}"
        f" zones={zone_count}"
    )
    return description, labels.tolist(), SeriesBatch(values, FIRST_STEP, 900, "UTC")
