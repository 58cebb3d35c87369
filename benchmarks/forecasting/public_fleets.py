"""Imports the public load data in the wheels of `simbench` and `citylearn` as fleets.

    pip download --no-deps --dest wheels simbench==1.6.3 citylearn==2.1.2
    python benchmarks/forecasting/public_fleets.py wheels fleets

docs/reference/benchmarks.md credits the data.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path
from zipfile import ZipFile

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow import csv

PROFILE_PATH = "simbench/networks/1-complete_data-mixed-all-0-sw/LoadProfile.csv"
PROFILE_PEAK_KW = 10.0
# The first day, and the day after the last.
PROFILE_RANGES = {
    "profiles-autumn": ("2016-08-01", "2016-10-24"),
    "profiles-winter": ("2016-01-04", "2016-03-21"),
}
# The profiles of whole grids at low, medium and high voltage.
GRID_NAME_PATTERN = "^(lv_|mv_|hv_|HS)"
GRID_RANGES = {
    "grids-autumn": PROFILE_RANGES["profiles-autumn"],
    "grids-spring": ("2016-04-04", "2016-06-27"),
}
HOME_PATH = "citylearn/data/citylearn_challenge_2022_phase_all/Building_{}.csv"
HOME_COUNT = 17
# The source gives generation in W per installed kW.
SOLAR_CAPACITY_KW = 4


def build_rows(device_id: str, loads, start: str, step_minutes: int) -> pa.Table:
    times = np.datetime64(start, "s") + np.arange(len(loads)) * np.timedelta64(step_minutes, "m")
    timestamps = pa.array(times, pa.timestamp("s", "UTC"))
    return pa.table(
        {"timestamp": timestamps, "device_id": [device_id] * len(loads), "load_kw": loads}
    )


def read_profiles(wheel: ZipFile):
    table = csv.read_csv(wheel.open(PROFILE_PATH), parse_options=csv.ParseOptions(delimiter=";"))
    for name in table.column_names:
        if name.endswith("pload"):
            yield build_rows(name, table[name].to_numpy() * PROFILE_PEAK_KW, "2015-12-31T23:00", 15)


def read_homes(wheel: ZipFile):
    for number in range(1, HOME_COUNT + 1):
        table = csv.read_csv(wheel.open(HOME_PATH.format(number)))
        columns = {name.split()[0]: table[name] for name in table.column_names}
        generation = columns["Solar"].to_numpy() * SOLAR_CAPACITY_KW / 1000
        loads = columns["Equipment"].to_numpy() - generation
        yield build_rows(f"h{number}", loads, "2016-08-01T07:00", 60)


def import_fleet(table: pa.Table, path: Path, time_zone: str) -> None:
    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        pq.write_table(table, file.name)
        arguments = ["import", file.name, "--output", path, "--time-zone", time_zone]
        subprocess.run([sys.executable, "-m", "meshfl", *arguments], check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wheel_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    wheels = {
        path.name.split("-")[0].lower(): ZipFile(path)
        for path in arguments.wheel_directory.glob("*.whl")
    }
    arguments.output_directory.mkdir(exist_ok=True)
    profiles = pa.concat_tables(read_profiles(wheels["simbench"]))
    homes, times = (
        pa.concat_tables(read_homes(wheels["citylearn"])),
        profiles["timestamp"].to_numpy(),
    )
    for name, (start, stop) in (PROFILE_RANGES | GRID_RANGES).items():
        selected = profiles.filter((times >= np.datetime64(start)) & (times < np.datetime64(stop)))
        if name in GRID_RANGES:
            is_grid = pc.match_substring_regex(selected["device_id"], GRID_NAME_PATTERN)
            selected = selected.filter(is_grid)
        import_fleet(selected, arguments.output_directory / name, "Europe/Berlin")
    import_fleet(homes, arguments.output_directory / "homes", "America/Los_Angeles")


if __name__ == "__main__":
    main()
