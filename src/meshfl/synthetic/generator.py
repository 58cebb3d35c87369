"""Writes a seeded synthetic fleet."""

import os
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from meshfl.errors import InputError
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.readings.fleet import Fleet, create_fleet_directory, open_fleet
from meshfl.readings.fleet_weather import find_weather_file
from meshfl.readings.series import DEFAULT_STEP_SECONDS
from meshfl.readings.sources import FileSource, read_metadata, write_metadata
from meshfl.synthetic import recipe as recipes
from meshfl.synthetic.recipe import Recipe, RecipeSource, format_device_id
from meshfl.synthetic.scenarios import SCENARIOS, Scenario, get_scenario
from meshfl.synthetic.tags import Tag, write_tags
from meshfl.synthetic.weather import IRRADIANCE_UNIT_W_M2, assign_weather_zones, generate_conditions
from meshfl.synthetic.weather_forecasts import ISSUE_INTERVAL_HOURS, simulate_forecasts
from meshfl.weather.issues import HOUR_SECONDS, MAX_LEAD_HOURS

__all__ = ["SCENARIOS", "format_device_id", "generate_fleet"]

# A cluster needs three members to save a version, and a fourth to do so after one failure.
MIN_GROUP_SIZE = 4


def generate_fleet(
    path: str | os.PathLike[str],
    device_count: int,
    *,
    days: int | None = None,
    seed: int = 0,
    scenario: str = "regional",
    mean_degree: float = 20,
    write_readings: bool = False,
    tag_samples: bool = False,
    weather: bool = False,
    overwrite: bool = False,
    report_progress: Callable[[str], None] = lambda _: None,
) -> Fleet:
    """Write a fleet to `path`. `days` defaults to the scenario's own length, usually 28.

    With `weather`, it has weather.parquet, and each device a `weather_zone`.
    An earlier generated fleet without reading files is replaced even without `overwrite`.
    """
    from meshfl.readings.files import write_fleet_file
    from meshfl.readings.topology import write_topology
    from meshfl.readings.weather_file import is_generated_file
    from meshfl.synthetic.geometry import generate_mesh

    path, definition = Path(path), get_scenario(scenario)
    days = definition.days if days is None else days
    _check_range("--devices", device_count, 1, MAX_DEVICE_COUNT)
    _check_range("--days", days, 1, recipes.MAX_DAYS)
    _check_range("--seed", seed, 0, 2**63 - 1)
    _check_range("--mean-degree", mean_degree, 2, 100)
    recipe = Recipe(recipes.RECIPE_FORMAT_VERSION, scenario, seed, days, tag_samples)
    weather_path = path / "weather.parquet"
    is_weather_generated = is_generated_file(weather_path)
    if weather and find_weather_file(path) and not is_weather_generated:
        raise InputError(f"{path} holds a weather file; remove it, or choose another directory")
    with create_fleet_directory(path, overwrite or _holds_only_recipe(path)) as directory:
        report_progress("Building the mesh")
        random = np.random.default_rng([seed, 0])
        positions, links = generate_mesh(device_count, definition.territory, random, mean_degree)
        report_progress("Writing devices and links")
        device_ids = [format_device_id(number) for number in range(device_count)]
        columns = {}
        if weather:
            zone_names = _write_weather(directory, definition, seed, days)
            columns["weather_zone"] = zone_names[assign_weather_zones(positions)]
        write_topology(directory, device_ids, positions, links, columns=columns)
        _write_groups(directory, device_ids, definition, positions, random)
        write_metadata(directory, DEFAULT_STEP_SECONDS, recipes.TIME_ZONE, recipe)
        source = RecipeSource(directory, recipe)
        if tag_samples:
            write_tags(directory, _list_tags(source, device_count, report_progress))
        if write_readings:
            readings = _iterate_readings(source, device_count, report_progress)
            write_fleet_file(directory / "readings.parquet", readings, recipes.TIME_ZONE, "float32")
    if is_weather_generated and not weather:
        weather_path.unlink()
    return open_fleet(path)


def _check_range(option: str, value: float, minimum: int, maximum: int) -> None:
    if not minimum <= value <= maximum:
        raise InputError(f"{option} must be between {minimum} and {maximum:,}, not {value}")


def _holds_only_recipe(path: Path) -> bool:
    return read_metadata(path).recipe is not None and not FileSource(path).list_paths()


def _count_members(scenario: Scenario, device_count: int) -> NDArray[np.int64]:
    """Return group sizes. A fleet too small for all groups omits the last ones."""
    shares = np.array(scenario.shares or 1 / np.arange(1, len(scenario.kinds) + 1), np.float64)
    shares[max(1, device_count // MIN_GROUP_SIZE) :] = 0
    counts: NDArray[np.int64] = np.ceil(shares / shares.sum() * device_count).astype(np.int64)
    counts[(shares > 0) & (counts < MIN_GROUP_SIZE)] = MIN_GROUP_SIZE
    for _ in range(counts.sum() - device_count):
        counts[counts.argmax()] -= 1
    return counts


def _assign_groups(
    scenario: Scenario, positions: NDArray[np.float64], random: np.random.Generator
) -> NDArray[np.int64]:
    from meshfl.synthetic.geometry import order_by_region

    device_count, group_count = len(positions), len(scenario.kinds)
    size = scenario.region_size
    order = order_by_region(
        positions, device_count // size + 1 if size else 3 * group_count, random
    )
    groups = np.empty(device_count, np.int64)
    groups[order] = np.repeat(np.arange(group_count), _count_members(scenario, device_count))
    is_mixed = random.random(device_count) < scenario.mixed_fraction
    groups[is_mixed] = random.permutation(groups[is_mixed])
    return groups


def _write_groups(
    directory: Path,
    device_ids: list[str],
    scenario: Scenario,
    positions: NDArray[np.float64],
    random: np.random.Generator,
) -> None:
    from meshfl.readings.tables import write_csv

    initial = _assign_groups(scenario, positions, random)
    final = initial.copy()
    for drift in scenario.drifts:
        members = random.permutation(np.flatnonzero(initial == drift.source))
        final[members[: round(len(members) * drift.fraction)]] = drift.target
    table = np.column_stack([initial, final, assign_weather_zones(positions)])
    np.save(directory / recipes.RECIPE_TABLE_NAME, table.astype(np.uint8))
    names = np.array([kind.name for kind in scenario.kinds], object)
    columns = {"device_id": device_ids, "label": names[final]}
    if scenario.drifts:
        columns["initial_label"] = names[initial]
    write_csv(directory / "labels.csv", columns)


def _write_weather(
    directory: Path, scenario: Scenario, seed: int, days: int
) -> NDArray[np.object_]:
    """Write forecasts of the weather that drives the loads. Return the names of the zones."""
    from meshfl.readings.weather_file import write_weather_file

    extra_days, issue_count = -(-MAX_LEAD_HOURS // 24), days * 24 // ISSUE_INTERVAL_HOURS
    temperature, irradiance = (
        values.reshape(len(values), -1, HOUR_SECONDS // DEFAULT_STEP_SECONDS).mean(axis=2)
        for values in generate_conditions(seed, days, scenario.weather_locality, extra_days)
    )
    hours, forecasts = simulate_forecasts(
        {"temperature_c": temperature, "irradiance_w_m2": irradiance * IRRADIANCE_UNIT_W_M2},
        np.random.default_rng([seed, 7]),
    )
    timestamps = recipes.FIRST_STEP * DEFAULT_STEP_SECONDS + hours[:issue_count] * HOUR_SECONDS
    forecasts = {name: values[:, :issue_count] for name, values in forecasts.items()}
    names = [f"zone-{number}" for number in range(len(temperature))]
    write_weather_file(directory / "weather.parquet", names, timestamps, forecasts)
    return np.array(names, object)


def _expand_fleet(
    source: RecipeSource, device_count: int, report_progress: Callable[[str], None]
) -> Iterator[tuple[str, NDArray[np.float32]]]:
    for start in range(0, device_count, 128):
        report_progress(f"Expanding readings: {start:,} of {device_count:,} devices")
        numbers = range(start, min(start + 128, device_count))
        yield from zip(map(format_device_id, numbers), source.expand_devices(numbers), strict=True)


def _list_tags(
    source: RecipeSource, device_count: int, report_progress: Callable[[str], None]
) -> list[Tag]:
    runs = source.list_tag_columns()
    timestamps = ((recipes.FIRST_STEP + runs[:, 0]) * DEFAULT_STEP_SECONDS).tolist()
    return [
        Tag(device_id, timestamp, loads)
        for device_id, values in _expand_fleet(source, device_count, report_progress)
        for timestamp, loads in zip(timestamps, values[runs].tolist(), strict=True)
    ]


def _iterate_readings(
    source: RecipeSource, device_count: int, report_progress: Callable[[str], None]
) -> Iterator[tuple[str, NDArray[np.int64], NDArray[np.float32]]]:
    for device_id, values in _expand_fleet(source, device_count, report_progress):
        columns = np.flatnonzero(~np.isnan(values))
        yield device_id, (recipes.FIRST_STEP + columns) * DEFAULT_STEP_SECONDS, values[columns]
