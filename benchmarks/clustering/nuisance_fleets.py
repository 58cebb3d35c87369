"""Seeded random fleets with separable groups and strong variation within each group.

Written without knowledge of the clustering code or the other generators. Each seed draws the
groups, the layout, the history length and a subset of NUISANCES.
"""

from dataclasses import dataclass, replace

import numpy as np
from scipy.signal import lfilter
from scipy.spatial import Delaunay, KDTree

from meshfl.readings.series import SeriesBatch

DAY_STEPS = 96
NUISANCES = (
    *("shift", "amplitude", "base", "noise", "capacity", "regions", "field"),
    *("spikes", "stuck", "quantized", "gaps", "histories"),
)


@dataclass(frozen=True)
class Group:
    base: float
    # Rows of (center hour, half width in hours, height, exponent).
    peaks: np.ndarray
    # Factor on the peaks, from Monday to Sunday.
    week: tuple = (1,) * 7
    solar: float = 0.0
    thermal: float = 0.0
    noise: float = 0.06
    memory: float = 0.7
    cycle_steps: float = 0.0


def draw_shape(generator):
    uniform = generator.uniform
    peaks = [
        (uniform(0, 24), uniform(1.5, 4), uniform(0.4, 1.2), 2)
        for _ in range(generator.integers(1, 4))
    ]
    if generator.random() < 0.3:
        peaks = [(uniform(0, 24), uniform(2, 8), uniform(0.6, 1.5), 8)]
    weekend = generator.choice([1, 1, 1.15, 0.6, 0.2])
    return Group(
        base=uniform(0.2, 0.7),
        peaks=np.array(peaks),
        week=(1,) * 5 + (weekend,) * 2,
        solar=uniform(0.8, 1.8) * (generator.random() < 0.2),
        thermal=uniform(0, 0.1),
        noise=uniform(0.03, 0.12),
        memory=uniform(0.4, 0.85),
    )


def draw_groups(generator, group_count):
    """Return (name, group) pairs. Some differ from a shape only in the week or the dynamics."""
    groups = []
    while len(groups) < group_count:
        shape, name = draw_shape(generator), f"g{len(groups)}"
        name += "-solar" * bool(shape.solar)
        variant = generator.choice(["none", "week", "memory", "cycle"], p=[0.6, 0.2, 0.1, 0.1])
        if variant == "week":
            weekend = 0.2 if shape.week[-1] > 0.8 else 1.2
            groups.append((f"{name}-week", replace(shape, week=(1,) * 5 + (weekend,) * 2)))
        elif variant == "memory":
            shape = replace(shape, noise=0.12, memory=0.1)
            groups.append((f"{name}-memory", replace(shape, memory=0.93)))
        elif variant == "cycle":
            groups.append((f"{name}-cycle", replace(shape, cycle_steps=generator.uniform(4, 14))))
        groups.append((name, shape))
    return groups[:group_count]


def draw_autoregression(generator, shape, memory):
    shocks = generator.standard_normal(shape, np.float32)
    shocks[..., 1:] *= np.sqrt(1 - memory**2)
    return lfilter([1], [1, -memory], shocks)


def draw_weather(generator, positions, day_count, nuisances):
    """Return the standardized temperature and the clear-sky fraction by [device, step]."""
    station_count = generator.integers(2, 6) if "regions" in nuisances else 12
    distances = ((positions[:, None] - generator.random((station_count, 2))) ** 2).sum(axis=2)
    weights = np.ones_like(distances)
    if "regions" in nuisances:
        weights = 1.0 * (distances == distances.min(axis=1, keepdims=True))
    elif "field" in nuisances:
        weights = np.exp(-distances / 0.1)
    weights /= np.linalg.norm(weights, axis=1, keepdims=True)
    shape = (station_count, day_count * DAY_STEPS)
    daily = draw_autoregression(generator, (station_count, day_count), 0.3).repeat(DAY_STEPS, 1)
    clouds = weights @ (daily + 0.5 * draw_autoregression(generator, shape, 0.9))
    temperature = weights @ draw_autoregression(generator, shape, 0.995)
    return temperature, np.clip(0.7 + 0.2 * clouds, 0.1, 1)


def draw_loads(generator, group, steps, weather, nuisances):
    temperature, clear_sky = weather
    device_count = len(temperature)

    def draw_factors(nuisance, deviation):
        return generator.lognormal(0, deviation * nuisances.get(nuisance, 0), (device_count, 1))

    hours = np.arange(DAY_STEPS) / 4
    shifts = generator.uniform(-1, 1, (device_count, 1)) * nuisances.get("shift", 0)
    profile = sum(
        height
        * draw_factors("amplitude", 0.2)
        * np.exp(-((np.abs((hours - shifts - center + 12) % 24 - 12) / width) ** exponent))
        for center, width, height, exponent in group.peaks
    )
    loads = profile[:, steps % DAY_STEPS] * np.array(group.week)[(steps // DAY_STEPS + 3) % 7]
    loads += group.base * draw_factors("base", 0.3) + group.thermal * temperature
    sun = np.maximum(0, np.sin((hours - 6) * np.pi / 12))[steps % DAY_STEPS]
    loads -= group.solar * draw_factors("capacity", 0.3) * sun * clear_sky
    noise = draw_autoregression(generator, loads.shape, group.memory)
    loads += group.noise * draw_factors("noise", 0.4) * noise
    if group.cycle_steps:
        periods = group.cycle_steps * generator.lognormal(0, 0.04, (device_count, 1))
        loads += 0.3 * ((steps / periods + generator.random((device_count, 1))) % 1 < 0.5) - 0.15
    return loads * generator.lognormal(2, 0.8, (device_count, 1))


def add_defects(generator, values, nuisances):
    step_count = values.shape[1]
    for series in values:
        peak = np.abs(series).max()
        if "spikes" in nuisances and generator.random() < 0.08:
            spikes = generator.random(step_count) < 0.004 * nuisances["spikes"]
            series[spikes] += peak * generator.uniform(1, 8, spikes.sum())
        if "stuck" in nuisances and generator.random() < 0.05:
            start = generator.integers(step_count)
            series[start : start + generator.integers(8, min(288, step_count // 4))] = series[start]
        if "quantized" in nuisances and generator.random() < 0.1:
            resolution = 0.1 * peak * nuisances["quantized"]
            series[:] = np.round(series / resolution) * resolution
        if "gaps" in nuisances:
            series[generator.random(step_count) < generator.uniform(0, 0.05)] = np.nan
            start = generator.integers(4 * step_count)
            series[start : start + generator.integers(DAY_STEPS)] = np.nan
        if "histories" in nuisances and generator.random() < 0.2:
            series[: generator.integers(step_count - 4 * DAY_STEPS + 1)] = np.nan


def draw_labels(generator, positions, group_count):
    device_count = len(positions)
    minimum = max(6, device_count // 200)
    shares = generator.dirichlet(np.full(group_count, generator.choice([0.4, 1, 5])))
    sizes = minimum + generator.multinomial(device_count - minimum * group_count, shares)
    mixing = generator.choice([0.01, 0.2, 10])
    ranks = (positions[:, 0] + generator.normal(0, mixing, device_count)).argsort().argsort()
    return np.repeat(np.arange(group_count), sizes)[ranks]


@dataclass
class NuisanceFleet:
    batch: SeriesBatch
    labels: list[str]
    positions: np.ndarray
    links: np.ndarray
    # Strength of each nuisance that is present, up to 1.
    nuisances: dict[str, float]

    @property
    def device_ids(self):
        return range(len(self.labels))


def draw_fleet(seed):
    generator = np.random.default_rng(seed)
    group_count = generator.choice([1, 1, 2, 3, 4, 6, 8, 12, 16, 24])
    device_count = max(generator.choice([200, 400, 1000, 2000, 5000]), 20 * group_count)
    day_count = generator.choice([4, 7, 11, 14, 22, 28])
    probability = generator.choice([0.3, 0.6, 0.9])
    nuisances = {
        name: generator.uniform(0.5, 1)
        for name in NUISANCES
        if generator.random() < probability * (0.5 if name == "regions" else 1)
    }
    positions = generator.random((device_count, 2))
    groups = draw_groups(generator, group_count)
    labels = draw_labels(generator, positions, group_count)
    steps = generator.integers(20_000, 20_365) * DAY_STEPS + np.arange(day_count * DAY_STEPS)
    weather = draw_weather(generator, positions, day_count, nuisances)
    values = np.empty((device_count, len(steps)), np.float32)
    for label, (_, group) in enumerate(groups):
        local_weather = [part[labels == label] for part in weather]
        values[labels == label] = draw_loads(generator, group, steps, local_weather, nuisances)
    add_defects(generator, values, nuisances)
    neighbors = KDTree(positions).query(positions, 17)[1][:, 1:]
    links = np.c_[np.arange(device_count).repeat(16), neighbors.ravel()]
    links = np.unique(np.sort(np.r_[links, Delaunay(positions).simplices[:, :2]]), axis=0)
    batch = SeriesBatch(values, int(steps[0]), 900, "UTC")
    return NuisanceFleet(batch, [groups[label][0] for label in labels], positions, links, nuisances)


def extract_features(batch):
    """Return the hourly profile, the weekend's difference and the residual autocorrelations."""
    values = np.clip(batch.values, *np.nanquantile(batch.values, [0.01, 0.99], 1, keepdims=True))
    values = (values - np.nanmean(values, 1, keepdims=True)) / np.nanstd(values, 1, keepdims=True)
    days = np.ma.masked_invalid(values.reshape(len(values), -1, DAY_STEPS))
    is_weekend = (batch.first_step // DAY_STEPS + np.arange(days.shape[1]) + 3) % 7 >= 5
    weekday = days[:, ~is_weekend].mean(axis=1).filled(0)
    weekend = np.zeros_like(weekday)
    if is_weekend.any():
        weekend = (days[:, is_weekend].mean(axis=1) - weekday).filled(0)
    residuals = days - weekday[:, None] - is_weekend[:, None] * weekend[:, None]
    residuals = residuals.filled(0).reshape(len(values), -1)
    covariances = [(residuals[:, lag:] * residuals[:, :-lag]).sum(1) for lag in (1, 2, 3, 4, 6, 8)]
    profiles = np.c_[weekday, weekend / 2].reshape(len(values), -1, 4).mean(axis=2)
    return np.c_[profiles, 3 * (covariances / (residuals**2).sum(axis=1)).T]


def measure_separability(fleet):
    """Return the accuracy and the lowest recall of a leave-one-out 3-nearest-neighbor vote."""
    features, labels = extract_features(fleet.batch), np.array(fleet.labels)
    distances = (features**2).sum(axis=1) - 2 * features @ features.T
    np.fill_diagonal(distances, np.inf)
    votes = labels[np.argpartition(distances, (0, 1, 2), axis=1)[:, :3]]
    is_correct = np.where(votes[:, 1] == votes[:, 2], votes[:, 1], votes[:, 0]) == labels
    return is_correct.mean(), min(is_correct[labels == label].mean() for label in set(fleet.labels))
