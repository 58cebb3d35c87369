"""Writes a fleet in which each device is the sum of random devices of another fleet.

Sums of real meters are as smooth as feeders and substations. A meter enters several sums.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
import pyarrow as pa

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.public_fleets import build_rows, import_fleet
from meshfl.readings.fleet import open_fleet


def interpolate_gaps(loads):
    (steps,) = np.isfinite(loads).nonzero()
    return np.interp(np.arange(len(loads)), steps, loads[steps])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=open_fleet)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--devices", type=int, default=60)
    parser.add_argument("--meters", type=int, nargs=2, default=(30, 300), metavar=("MIN", "MAX"))
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    fleet, random = arguments.fleet, np.random.default_rng(arguments.seed)
    series = fleet.load_series(range(len(fleet.device_ids)))
    loads = np.array([interpolate_gaps(row) for row in series.values])
    start = str(np.datetime64(series.first_step * fleet.step_seconds, "s"))
    tables = []
    for index, meter_count in enumerate(np.geomspace(*arguments.meters, arguments.devices)):
        total = random.choice(loads, round(meter_count), replace=False).sum(axis=0)
        tables.append(build_rows(f"sum{index}", total, start, fleet.step_seconds // 60))
    import_fleet(pa.concat_tables(tables), arguments.output_directory, fleet.time_zone)


if __name__ == "__main__":
    main()
