"""Imports the public load data in the wheels of `simbench` and `citylearn` as fleets.

    pip install pandas
    pip download --no-deps --dest wheels simbench==1.6.3 citylearn==2.1.2
    python benchmarks/public_fleets.py wheels fleets

docs/forecasting.md credits the data.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path
from zipfile import ZipFile

import pandas as pd

PROFILE_PATH = "simbench/networks/1-complete_data-mixed-all-0-sw/LoadProfile.csv"
PROFILE_PEAK_KW = 10
PROFILE_RANGES = {
    "profiles-autumn": slice("2016-08-01", "2016-10-23"),
    "profiles-winter": slice("2016-01-04", "2016-03-20"),
}
HOME_PATH = "citylearn/data/citylearn_challenge_2022_phase_all/Building_{}.csv"
HOME_COUNT = 17
# The source gives generation in W per installed kW.
SOLAR_CAPACITY_KW = 4


def read_profiles(wheel: ZipFile) -> pd.DataFrame:
    loads = pd.read_csv(wheel.open(PROFILE_PATH), sep=";").filter(like="pload") * PROFILE_PEAK_KW
    return loads.set_index(pd.date_range("2015-12-31T23:00Z", periods=len(loads), freq="15min"))


def read_homes(wheel: ZipFile) -> pd.DataFrame:
    loads = pd.DataFrame()
    for number in range(1, HOME_COUNT + 1):
        table = pd.read_csv(wheel.open(HOME_PATH.format(number)))
        demand, generation = (table.filter(like=name).iloc[:, 0] for name in ("Equipment", "Solar"))
        loads[f"h{number}"] = demand - generation * SOLAR_CAPACITY_KW / 1000
    return loads.set_index(pd.date_range("2016-08-01T07:00Z", periods=len(loads), freq="h"))


def import_fleet(loads: pd.DataFrame, path: Path, time_zone: str) -> None:
    table = loads.rename_axis("timestamp").reset_index()
    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        table.melt("timestamp", var_name="device_id", value_name="load_kw").to_parquet(file.name)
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
    profiles, homes = read_profiles(wheels["simbench"]), read_homes(wheels["citylearn"])
    for name, dates in PROFILE_RANGES.items():
        import_fleet(profiles.loc[dates], arguments.output_directory / name, "Europe/Berlin")
    import_fleet(homes, arguments.output_directory / "homes", "America/Los_Angeles")


if __name__ == "__main__":
    main()
