"""The error of a sensor that starts without history, relative to repeating its last reading.

Each sensor starts at a random time and posts one reading per step to the serving path. It serves
its cluster's model from two days on. A cell is the normalized MAE of `median_kw` and of `load_kw`
at the first lead, then the same over all leads. `--all-origins` also scores single sensors, against
the last reading as forecasts see it, rounded to 8 bits.
"""

import argparse
import sys
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.forecast_totals import train_clusters
from meshfl.learning.rounding import round_readings
from meshfl.learning.workload import ForecastWorkload
from meshfl.readings.buffer import load_buffer
from meshfl.readings.fleet import open_fleet

AGE_HOURS = (0, 2, 6, 24, 48, 72, 168)
SIGNATURE_HOURS = 48
ORIGINS_PER_AGE = 12


def create_empty_buffer(settings):
    timing = {"step_seconds": settings.step_seconds, "time_zone": settings.time_zone}
    with TemporaryDirectory() as directory:
        return load_buffer(directory, {0: "new"}, train_fraction=1, **timing)


def measure_sensor(settings, model, first_step: int, loads, random, origin_count):
    """Return summed absolute errors as [age, median, mean, last or rounded last reading, lead]."""
    buffer, hour_steps = create_empty_buffer(settings), 3600 // settings.step_seconds
    workload, posted_count = ForecastWorkload(settings, buffer), 0
    errors = np.zeros((len(AGE_HOURS) - 1, 4, settings.horizon))
    for age, hours in enumerate(pairwise(AGE_HOURS)):
        origins = np.arange(*np.multiply(hours, hour_steps))
        origins = random.permutation(origins[np.isfinite(loads[origins])])[:origin_count]
        for origin in sorted(origins):
            steps, posted_count = np.arange(posted_count, origin + 1), origin + 1
            buffer.add_readings(0, (first_step + steps) * settings.step_seconds, loads[steps])
            is_clustered = origin >= SIGNATURE_HOURS * hour_steps
            forecast = workload.compute_forecast(0, model if is_clustered else None)
            repeated = np.full(settings.horizon, loads[origin])
            forecasts = forecast.median_kw, forecast.load_kw, repeated, round_readings(repeated)
            errors[age] += np.nan_to_num(abs(forecasts - loads[origin + 1 :][: settings.horizon]))
    return errors / np.nanmean(np.abs(loads))


def measure_fleet(fleet, settings, clusters, sensor_count: int, seed: int, origin_count):
    random, errors = np.random.default_rng(seed), []
    models = {row: model for rows, model in clusters for row in rows}
    series = fleet.load_series(range(len(fleet.device_ids)))
    step_count = AGE_HOURS[-1] * 3600 // fleet.step_seconds + settings.horizon
    while len(errors) < sensor_count:
        row, start = random.integers([len(models), fleet.step_count - step_count])
        loads = series.values[row, start : start + step_count]
        if np.nansum(np.abs(loads)):
            sensor = models[row], series.first_step + start, loads
            errors.append(measure_sensor(settings, *sensor, random, origin_count))
    return np.array(errors)


def format_worst_sensors(errors) -> str:
    """A sensor whose load is constant has no ratio."""
    parts, age = [], AGE_HOURS.index(SIGNATURE_HOURS)
    for name, ages in (("days 1 and 2", slice(age)), ("days 3 to 7", slice(age, None))):
        sums = errors[:, ages, :, 0].sum(axis=1)
        sums = sums[sums[:, 2] > 0]
        ratios = sums[:, :2] / sums[:, 3:]
        worst, counts = ratios.max(axis=0), (ratios > 1.01).sum(axis=0)
        parts.append(
            f"{name}: worst {worst[0]:.3f}/{worst[1]:.3f},"
            f" {counts[0]}/{counts[1]} of {len(sums)} over 1.01"
        )
    return "; ".join(parts)


def format_ratios(errors) -> str:
    totals = errors[:, :, :3].sum(axis=0)
    ratios = np.hstack([sums[:, :2] / sums[:, 2:] for sums in (totals[..., 0], totals.sum(axis=2))])
    return "  ".join("{:.2f}/{:.2f} {:.2f}/{:.2f}".format(*row) for row in ratios)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleets", nargs="+", type=open_fleet, metavar="FLEET")
    parser.add_argument("--sensors", type=int, default=200)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--all-origins", action="store_true", help="takes ten times as long")
    arguments = parser.parse_args()
    origin_count = None if arguments.all_origins else ORIGINS_PER_AGE
    threadpool_limits(1)
    print(" " * 16, *(f"{f'{start} to {stop} h':<20}" for start, stop in pairwise(AGE_HOURS)))
    for fleet in arguments.fleets:
        trained = train_clusters(fleet, 12, horizon=arguments.horizon)
        errors = measure_fleet(fleet, *trained, arguments.sensors, arguments.seed, origin_count)
        print(f"{fleet.path.name:<16}", format_ratios(errors), flush=True)
        if arguments.all_origins:
            print(" " * 16, format_worst_sensors(errors), flush=True)


if __name__ == "__main__":
    main()
