"""A second fleet generator, used only for testing.

It was written without reading meshfl's own generator or its clustering code, and imports nothing
from meshfl. Load is built bottom-up from end uses: scheduled activity, heating and cooling,
photovoltaics, and rectangular sessions such as charging or pumping.

    python benchmarks/clustering/independent_fleets.py OUTPUT --devices 2000 [--fleet NAME] \\
        [--seed S]

Each fleet is written to OUTPUT/NAME as a fleet directory with readings.parquet and labels.csv.
"""

import argparse
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv as pa_csv
import pyarrow.parquet as pq
from scipy.signal import lfilter
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree
from scipy.special import expit

STEPS_PER_HOUR = 4
STEPS_PER_DAY = 96
BATCH_SIZE = 1000
SQUARE_METERS_PER_DEVICE = 10_000
WEEKDAYS = (1, 1, 1, 1, 1, 0, 0)
WEEKENDS = (0, 0, 0, 0, 0, 1, 1)
DAILY = (1,) * 7


@dataclass(frozen=True)
class Block:
    """Scheduled activity. `day_factors` scales `power` from Monday to Sunday."""

    start_hour: float
    duration_hours: float
    power: float
    day_factors: tuple = DAILY
    ramp_hours: float = 0.5


@dataclass(frozen=True)
class Sessions:
    """Rectangular loads with Poisson arrivals around `mean_hour`."""

    count_per_day: float
    mean_hour: float
    spread_hours: float
    duration_hours: float
    power: float


@dataclass(frozen=True)
class Kind:
    name: str
    base_power: float
    blocks: tuple = ()
    sessions: tuple = ()
    heating_per_kelvin: float = 0.0
    cooling_per_kelvin: float = 0.0
    solar_peak: float = 0.0
    night_lighting: float = 0.0
    noise_level: float = 0.07
    noise_memory_hours: float = 0.75
    cycle_hours: float = 1.0
    cycle_power: float = 0.0


@dataclass(frozen=True)
class FleetRecipe:
    kinds: tuple
    shares: tuple
    # "territory", "city" or "lines".
    geography: str = "territory"
    # Fraction of devices whose kind is independent of their position.
    mixed_fraction: float = 0.2
    patches_per_kind: int = 1
    # A Monday.
    start_date: str = "2025-04-07"
    day_count: int = 28
    # Relative deviation of each end use's size between the devices of one kind.
    variation: float = 0.1
    defect_fraction: float = 0.03
    late_start_fraction: float = 0.0


HOME_BLOCKS = (
    Block(6, 2.5, 0.5, WEEKDAYS),
    Block(9, 5, 0.5, WEEKENDS),
    Block(17, 5.5, 1.0, ramp_hours=0.7),
)
HOMES = Kind("homes", 0.4, HOME_BLOCKS, heating_per_kelvin=0.01, cooling_per_kelvin=0.02)
SOLAR_HOMES = replace(HOMES, name="solar-homes", solar_peak=2.2)
EV_HOMES = replace(HOMES, name="ev-homes", sessions=(Sessions(7, 23, 1.0, 3.5, 0.3),))
HEAT_PUMPS = replace(HOMES, name="heat-pumps", heating_per_kelvin=0.2)
STORAGE_HEATERS = replace(
    HOMES, name="storage-heaters", blocks=(*HOME_BLOCKS, Block(0.5, 6, 2.5, ramp_hours=0.1))
)
OFFICES = Kind("offices", 0.3, (Block(7.5, 10.5, 1, WEEKDAYS),), cooling_per_kelvin=0.02)
SHOPS = Kind("shops", 0.3, (Block(9, 12, 1, (1, 1, 1, 1, 1, 1.2, 0.8), 0.2),), noise_level=0.04)
SCHOOLS = Kind("schools", 0.12, (Block(7, 7, 1, WEEKDAYS, 0.3),))
FACTORIES = Kind("two-shift-factories", 0.2, (Block(6, 16, 1, WEEKDAYS, 0.1),))
DATA_CENTERS = Kind("data-centers", 1.0, cooling_per_kelvin=0.005, noise_level=0.015)
DAIRIES = Kind("dairies", 0.3, (Block(4.5, 2.5, 1, DAILY, 0.2), Block(15.5, 2.5, 1, DAILY, 0.2)))
IRRIGATION = Kind("irrigation", 0.1, sessions=(Sessions(4, 21, 2.0, 8, 0.5),), noise_level=0.03)
STREET_LIGHTS = Kind("street-lights", 0.05, night_lighting=1.0, noise_level=0.02)
BAKERIES = Kind("bakeries", 0.2, (Block(2, 7, 1, (1, 1, 1, 1, 1, 1, 0), 0.2),))
RESTAURANTS = Kind(
    "restaurants", 0.25, (Block(11, 3, 0.8), Block(17.5, 6, 1, (0.3, 0.8, 0.8, 1, 1.3, 1.4, 1)))
)
COLD_STORES = Kind("cold-stores", 0.7, cycle_hours=2.5, cycle_power=0.6, noise_level=0.03)
FAST_CHARGERS = Kind("fast-chargers", 0.05, sessions=(Sessions(50, 14, 4.0, 0.5, 0.4),))
HOLIDAY_HOMES = Kind("holiday-homes", 0.2, (Block(9, 14, 1, (0.1, 0.1, 0.1, 0.1, 0.5, 1, 0.9)),))
BUS_DEPOTS = Kind("bus-depots", 0.1, (Block(21, 7, 1), Block(10.5, 3, 0.5, WEEKDAYS)))
SOLAR_BARNS = Kind("solar-barns", 0.15, solar_peak=3.0)
SOLAR_OFFICES = replace(OFFICES, name="solar-offices", solar_peak=1.3)
SPORTS_HALLS = Kind("sports-halls", 0.1, (Block(16, 6, 1, WEEKDAYS), Block(8, 9, 1, WEEKENDS)))
NIGHTCLUBS = Kind("nightclubs", 0.15, (Block(21, 8, 1, (0, 0, 0, 0.5, 1, 1, 0)),))
FOUNDRIES = Kind("foundries", 0.3, sessions=(Sessions(8, 12, 24, 1.5, 1.0),))
ALL_KINDS = (
    *(HOMES, SOLAR_HOMES, OFFICES, SHOPS, EV_HOMES, HEAT_PUMPS, FACTORIES, STORAGE_HEATERS),
    *(DAIRIES, SCHOOLS, RESTAURANTS, STREET_LIGHTS, IRRIGATION, COLD_STORES, BAKERIES),
    *(HOLIDAY_HOMES, SOLAR_OFFICES, FAST_CHARGERS, DATA_CENTERS, BUS_DEPOTS, SOLAR_BARNS),
    *(SPORTS_HALLS, NIGHTCLUBS, FOUNDRIES),
)
WORK_WEEKS = {
    "monday-to-friday": WEEKDAYS,
    "monday-to-saturday": (1, 1, 1, 1, 1, 1, 0),
    "every-day": DAILY,
    "wednesday-to-sunday": (0, 0, 1, 1, 1, 1, 1),
}
PLANT = Kind("plant", 1.0, (Block(7, 12, 0.4, ramp_hours=1.0),), noise_level=0.15)

FLEETS = {
    # One kind; scale, local weather and sensor defects must not split it.
    "one-suburb": FleetRecipe(
        (replace(HOMES, cooling_per_kelvin=0.04, solar_peak=0.4),),
        (1,),
        start_date="2025-07-07",
        defect_fraction=0.15,
    ),
    "county": FleetRecipe(
        (HOMES, SOLAR_HOMES, OFFICES, FACTORIES, DAIRIES, SHOPS, STORAGE_HEATERS),
        (35, 22, 14, 10, 8, 7, 4),
    ),
    # One dominant kind, and groups down to 0.5%.
    "rare-loads": FleetRecipe(
        (HOMES, SHOPS, STREET_LIGHTS, BAKERIES, DATA_CENTERS, FAST_CHARGERS),
        (88, 7, 2.5, 1.5, 0.5, 0.5),
        geography="city",
        mixed_fraction=1.0,
        start_date="2025-09-01",
    ),
    "metropolis": FleetRecipe(
        ALL_KINDS, tuple(1 / np.arange(2, 26)), geography="city", patches_per_kind=4
    ),
    # The same working day on different days of the week.
    "work-weeks": FleetRecipe(
        tuple(Kind(name, 0.25, (Block(8, 9, 1, days),)) for name, days in WORK_WEEKS.items()),
        (50, 25, 15, 10),
        mixed_fraction=1.0,
    ),
    # The same mean profile and about the same variance, with different dynamics.
    "process-plants": FleetRecipe(
        (
            replace(PLANT, name="white-noise", noise_memory_hours=0.05),
            replace(PLANT, name="slow-drift", noise_memory_hours=5),
            replace(PLANT, name="cycling", noise_level=0.03, cycle_hours=2, cycle_power=0.35),
        ),
        (45, 35, 20),
        patches_per_kind=6,
    ),
    # Households that differ by one appliance, so that groups lie close together.
    "winter-homes": FleetRecipe(
        (HOMES, HEAT_PUMPS, EV_HOMES, STORAGE_HEATERS, SOLAR_HOMES),
        (40, 25, 15, 10, 10),
        mixed_fraction=0.6,
        start_date="2025-02-03",
        variation=0.18,
    ),
    # Long lines, many defective sensors.
    "farm-lines": FleetRecipe(
        (HOMES, DAIRIES, IRRIGATION, SOLAR_BARNS, COLD_STORES),
        (40, 25, 20, 12, 3),
        geography="lines",
        patches_per_kind=5,
        start_date="2025-06-02",
        defect_fraction=0.25,
    ),
    # Ten days of history at most; half of the sensors were installed during them.
    "new-rollout": FleetRecipe(
        (SOLAR_HOMES, SHOPS), (70, 30), day_count=10, late_start_fraction=0.5
    ),
}


def draw_positions(geography, device_count, rng):
    side = np.sqrt(device_count * SQUARE_METERS_PER_DEVICE)
    if geography == "territory":
        return rng.uniform(0, side, (device_count, 2)) * (1.4, 0.7)
    if geography == "city":
        return rng.normal(0, side / 8, (device_count, 2))
    distances = rng.uniform(0, 2 * side, device_count)
    angles = rng.integers(5, size=device_count) * 1.2 + 0.15 * np.sin(4 * distances / side)
    along_lines = distances[:, None] * np.column_stack([np.cos(angles), np.sin(angles)])
    return along_lines + rng.normal(0, side / 100, (device_count, 2))


def build_links(positions):
    """Link each device to its 18 nearest, then join components at their closest pairs."""
    device_count = len(positions)
    neighbors = KDTree(positions).query(positions, min(19, device_count))[1][:, 1:]
    sources = np.repeat(np.arange(device_count), neighbors.shape[1])
    links = np.column_stack([sources, neighbors.ravel()])
    while True:
        graph = coo_array((np.ones(len(links)), links.T), shape=(device_count, device_count))
        component_count, components = connected_components(graph, directed=False)
        if component_count == 1:
            return np.unique(np.sort(links, axis=1), axis=0)
        is_inside = components == np.bincount(components).argmin()
        inside, outside = np.flatnonzero(is_inside), np.flatnonzero(~is_inside)
        distances, nearest = KDTree(positions[outside]).query(positions[inside])
        closest = np.argsort(distances)[:3]
        links = np.vstack([links, np.column_stack([inside[closest], outside[nearest[closest]]])])


def assign_kinds(recipe, positions, rng):
    """Give each kind its share, and 3 devices at least, in spatially contiguous patches."""
    shares = np.array(recipe.shares) / sum(recipe.shares)
    counts = np.maximum(3, np.round(shares * len(positions)).astype(int))
    counts[0] += len(positions) - counts.sum()
    patches = [
        patch
        for index, count in enumerate(counts)
        for patch in np.array_split(np.full(count, index), recipe.patches_per_kind)
    ]
    kinds = np.empty(len(positions), int)
    spatial_order = KDTree(positions).indices
    kinds[spatial_order] = np.concatenate([patches[i] for i in rng.permutation(len(patches))])
    is_mixed = rng.random(len(kinds)) < recipe.mixed_fraction
    kinds[is_mixed] = rng.permutation(kinds[is_mixed])
    return kinds


def draw_noise(shape, memory_hours, rng):
    """Return stationary AR(1) noise of unit variance, as [series, step]."""
    decay = np.exp(-1 / (memory_hours * STEPS_PER_HOUR))
    initial = decay * rng.standard_normal((shape[0], 1))
    return lfilter([np.sqrt(1 - decay**2)], [1, -decay], rng.standard_normal(shape), zi=initial)[0]


class Weather:
    """Temperature and irradiance at 46 degrees north, interpolated between 6 stations."""

    def __init__(self, timestamps, positions, rng):
        step_count = len(timestamps)
        self.hours = np.arange(step_count) / STEPS_PER_HOUR
        year_angle = (timestamps - timestamps.astype("M8[Y]")) / np.timedelta64(365, "D")
        year_angle *= 2 * np.pi
        day_angle = 2 * np.pi * self.hours / 24
        declination, latitude = -0.409 * np.cos(year_angle + 0.17), np.radians(46)
        self.sun_height = np.sin(latitude) * np.sin(declination)
        self.sun_height -= np.cos(latitude) * np.cos(declination) * np.cos(day_angle)
        self.stations = positions[rng.choice(len(positions), 6)]
        self.range_meters = positions.std(axis=0).max()
        shared, local = (1, step_count), (6, step_count)
        self.temperature = 12 - 11 * np.cos(year_angle - 0.35) - 5 * np.cos(day_angle - 0.8)
        self.temperature = self.temperature + 3 * draw_noise(shared, 72, rng)
        self.temperature = self.temperature + 1.5 * draw_noise(local, 200, rng)
        clearness = expit(0.8 + 1.5 * draw_noise(shared, 20, rng) + draw_noise(local, 3, rng))
        self.irradiance = np.maximum(self.sun_height, 0) * (0.15 + 0.85 * clearness)

    def interpolate_stations(self, positions):
        distances = np.linalg.norm(positions[:, None] - self.stations, axis=2)
        weights = np.exp(-3 * distances / self.range_meters)
        weights /= weights.sum(axis=1, keepdims=True)
        return weights @ self.temperature, weights @ self.irradiance


def compute_block(block, hours):
    days, offsets = np.divmod(hours - block.start_hour - block.duration_hours / 2 + 12, 24)
    activity = expit((block.duration_hours / 2 - np.abs(offsets - 12)) / block.ramp_hours)
    return block.power * activity * np.array(block.day_factors)[days.astype(int) % 7]


def draw_sessions(sessions, hours, rng):
    offsets = (hours - sessions.mean_hour + 12) % 24 - 12
    density = np.exp(-0.5 * (offsets / sessions.spread_hours) ** 2)
    arrivals = rng.poisson(density * sessions.count_per_day / (density.mean() * STEPS_PER_DAY))
    pulse = np.full(round(sessions.duration_hours * STEPS_PER_HOUR), sessions.power)
    return lfilter(pulse, [1], arrivals)


def draw_loads(kind, variation, positions, weather, rng):
    """Return load in kW as [device, step], for devices of one kind."""
    shape, column = (len(positions), len(weather.hours)), (len(positions), 1)
    temperature, irradiance = weather.interpolate_stations(positions)
    hours = weather.hours + rng.normal(0, 2.5 * variation, column)
    hours = hours + 0.15 * draw_noise(shape, 24, rng)
    cycle_rates = rng.lognormal(0, variation / 2, column) * rng.lognormal(0, 0.15, shape)
    phases = rng.random(column) + cycle_rates.cumsum(axis=1) / (kind.cycle_hours * STEPS_PER_HOUR)
    end_uses = [
        kind.base_power,
        kind.heating_per_kelvin * np.maximum(15 - temperature, 0),
        kind.cooling_per_kelvin * np.maximum(temperature - 21, 0),
        kind.night_lighting * (weather.sun_height < rng.normal(0, 0.02, column)),
        kind.cycle_power * ((phases % 1 < 0.5) - 0.5),
        *(compute_block(block, hours) for block in kind.blocks),
        *(draw_sessions(sessions, hours, rng) for sessions in kind.sessions),
    ]
    loads = sum(end_use * rng.lognormal(0, variation, column) for end_use in end_uses)
    noise_levels = kind.noise_level * rng.lognormal(0, variation, column)
    loads *= 1 + noise_levels * draw_noise(shape, kind.noise_memory_hours, rng)
    loads -= kind.solar_peak * irradiance * rng.lognormal(0, variation, column)
    return loads * rng.lognormal(np.log(30), 0.8, column)


def add_sensor_defects(loads, recipe, rng):
    """Add dropouts, late installations, outages, stuck values, spikes and coarse resolution."""
    device_count, step_count = loads.shape
    for row in np.flatnonzero(rng.random(device_count) < recipe.defect_fraction):
        series, start = loads[row], rng.integers(step_count)
        interval = slice(start, start + rng.integers(8, step_count // 12))
        match rng.integers(4):
            case 0:
                series[interval] = np.nan
            case 1:
                series[interval] = series[start]
            case 2:
                series[rng.integers(step_count, size=4)] *= rng.uniform(5, 30)
            case 3:
                resolution = np.abs(series).mean() / 8
                series[:] = np.round(series / resolution) * resolution
    for row in np.flatnonzero(rng.random(device_count) < recipe.late_start_fraction):
        loads[row, : rng.integers(step_count // 2)] = np.nan
    loads[rng.random(loads.shape) < 0.003] = np.nan


def write_fleet(output_directory, recipe, device_count, seed=0):
    rng = np.random.default_rng(seed)
    positions = draw_positions(recipe.geography, device_count, rng)
    kinds, links = assign_kinds(recipe, positions, rng), build_links(positions)
    device_ids = pa.array([f"pole-{index:07d}" for index in range(device_count)])
    tables = {
        "devices": {"device_id": device_ids, **dict(zip("xy", positions.round(1).T, strict=True))},
        "links": {"source": device_ids.take(links[:, 0]), "target": device_ids.take(links[:, 1])},
        "labels": {"device_id": device_ids, "label": [recipe.kinds[kind].name for kind in kinds]},
    }
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, columns in tables.items():
        pa_csv.write_csv(pa.table(columns), output_directory / f"{name}.csv")

    steps = np.arange(recipe.day_count * STEPS_PER_DAY)
    timestamps = np.datetime64(recipe.start_date, "ms") + steps * np.timedelta64(15, "m")
    weather = Weather(timestamps, positions, rng)
    schema = pa.schema(
        {"device_id": pa.string(), "timestamp": pa.timestamp("ms", "UTC"), "load_kw": pa.float32()}
    )
    with pq.ParquetWriter(output_directory / "readings.parquet", schema) as writer:
        for start in range(0, device_count, BATCH_SIZE):
            batch = np.arange(start, min(start + BATCH_SIZE, device_count))
            loads = np.empty((len(batch), len(steps)), np.float32)
            for kind in np.unique(kinds[batch]):
                is_member = kinds[batch] == kind
                loads[is_member] = draw_loads(
                    recipe.kinds[kind], recipe.variation, positions[batch[is_member]], weather, rng
                )
            add_sensor_defects(loads, recipe, rng)
            rows, present = np.nonzero(~np.isnan(loads))
            columns = [device_ids.take(batch[rows]), timestamps[present], loads[rows, present]]
            writer.write_table(pa.table(columns, schema=schema))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--fleet", action="append", choices=FLEETS, help="default: all")
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    if arguments.devices < 150:
        parser.error("--devices must be at least 150, to give each of 24 kinds 3 devices")
    for name in arguments.fleet or FLEETS:
        path = arguments.output_directory / name
        write_fleet(path, FLEETS[name], arguments.devices, arguments.seed)
        print(f"{path}: {arguments.devices} devices, {len(FLEETS[name].kinds)} groups", flush=True)


if __name__ == "__main__":
    main()
