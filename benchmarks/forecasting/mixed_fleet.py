"""Writes one hourly fleet from the devices of several fleets, aligned by local time and weekday.

    python benchmarks/forecasting/mixed_fleet.py MIXED HOUSEHOLDS BUILDINGS SUBSTATIONS HOMES

Each fleet contributes its last whole weeks. A device's label is the name of its fleet.
"""

import argparse
import sys
from datetime import datetime
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.public_fleets import build_rows, import_fleet
from meshfl.readings.fleet import open_fleet

HOUR_SECONDS = 3600
WEEK_HOURS = 168
# A Monday.
START_TIME = "2024-01-01T00:00"
# 1970-01-01 was a Thursday.
EPOCH_HOURS_AFTER_MONDAY = 72


def read_last_weeks(fleet, rows, week_count):
    """Return hourly means by local time, [row, hour], from a Monday at 00:00."""
    series, zone = fleet.load_series(rows), ZoneInfo(fleet.time_zone)
    seconds = (series.first_step + np.arange(series.values.shape[1])) * fleet.step_seconds
    offsets = [
        datetime.fromtimestamp(s, zone).utcoffset().total_seconds() for s in seconds.tolist()
    ]
    hours = (seconds + np.int64(offsets)) // HOUR_SECONDS + EPOCH_HOURS_AFTER_MONDAY
    stop = (hours[-1] + 1) // WEEK_HOURS * WEEK_HOURS
    loads = np.ma.masked_invalid(series.values)
    means = [loads[:, hours == h].mean(axis=1) for h in range(stop - week_count * WEEK_HOURS, stop)]
    return np.ma.array(means).T.filled(np.nan)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("fleets", nargs="+", type=open_fleet, metavar="FLEET")
    parser.add_argument("--weeks", type=int, default=7)
    parser.add_argument("--devices", type=int, default=100, help="at most, from each fleet")
    arguments = parser.parse_args()
    tables, labels = [], ["device_id,label"]
    for fleet in arguments.fleets:
        rows = sorted(
            np.random.default_rng(0).permutation(len(fleet.device_ids))[: arguments.devices]
        )
        for row, loads in zip(rows, read_last_weeks(fleet, rows, arguments.weeks), strict=True):
            device_id = f"{fleet.path.name}-{row}"
            tables.append(build_rows(device_id, loads, START_TIME, 60).filter(np.isfinite(loads)))
            labels.append(f"{device_id},{fleet.path.name}")
    import_fleet(pa.concat_tables(tables), arguments.output_directory, "UTC")
    (arguments.output_directory / "labels.csv").write_text("\n".join([*labels, ""]))


if __name__ == "__main__":
    main()
