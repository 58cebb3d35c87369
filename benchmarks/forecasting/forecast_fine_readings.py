"""How the first readings of a step change the error, with 15-minute readings at hourly steps.

Each cell is the MAE of `median_kw` and of `load_kw` after that many of the step's four readings,
relative to the MAE before the first, on the targets that both forecasts cover.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.forecast_cold_start import create_empty_buffer
from meshfl.learning.workload import ForecastWorkload
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.fleet import open_fleet

READINGS_PER_STEP = 4
ORIGIN_COUNT = 24


def measure_sensor(settings, timestamps, loads):
    """Return [reading count, median or mean] for `timestamps` and `loads` of [step, reading]."""
    buffer, errors = create_empty_buffer(settings), np.zeros((READINGS_PER_STEP + 1, 2))
    workload, stop = ForecastWorkload(settings, buffer), len(loads) - settings.horizon
    start = stop - ORIGIN_COUNT
    buffer.add_readings(0, timestamps[:start].ravel(), loads[:start].ravel())
    for step in range(start, stop):
        actual = loads[step + 1 : step + settings.horizon].mean(axis=1)
        for count in range(READINGS_PER_STEP + 1):
            if count:
                buffer.add_readings(0, [timestamps[step, count - 1]], [loads[step, count - 1]])
            forecast = workload.compute_forecast(0, None)
            lead = forecast.timestamps.index(timestamps[step + 1, 0])
            forecasts = np.array([forecast.median_kw, forecast.load_kw])[:, lead:][:, : len(actual)]
            errors[count] += np.abs(forecasts - actual).sum(axis=1)
    return errors / np.abs(loads).mean()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleets", nargs="+", type=open_fleet, metavar="FLEET")
    parser.add_argument("--sensors", type=int, default=60)
    parser.add_argument("--days", type=int, default=21, help="length of a history at its end")
    arguments = parser.parse_args()
    threadpool_limits(1)
    for fleet in arguments.fleets:
        settings = FleetSettings(fleet_id="", step_seconds=3600, time_zone=fleet.time_zone)
        series, random = fleet.load_series(range(len(fleet.device_ids))), np.random.default_rng(0)
        offsets, errors = np.arange(96 * arguments.days).reshape(-1, READINGS_PER_STEP), []
        while len(errors) < arguments.sensors:
            row = random.integers(len(series.values))
            start = random.integers(READINGS_PER_STEP, fleet.step_count - offsets.size)
            columns = start - (series.first_step + start) % READINGS_PER_STEP + offsets
            if np.abs(loads := series.values[row, columns]).sum() > 0:
                errors.append(measure_sensor(settings, (series.first_step + columns) * 900, loads))
        totals = np.sum(errors, axis=0)
        print(fleet.path.name, *("{:.3f}/{:.3f}".format(*sums / totals[0]) for sums in totals[1:]))


if __name__ == "__main__":
    main()
