"""Times `meshfl fleet weather` on 4 real one-device nodes, and prints their resident memory.

    python benchmarks/runtime/weather_nodes.py --zones 16

The first run of the command has 28 days of forecasts, with three variables, and the second one more
issue. The gateway is node 0, and `--zones 0` publishes nothing.
"""

import argparse
import subprocess
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.runtime.forecast_memory import ROUND_COUNT, read_megabytes
from meshfl.readings.fleet import open_fleet
from meshfl.readings.weather_file import write_weather_file
from meshfl.synthetic.weather_forecasts import ISSUE_INTERVAL_HOURS
from meshfl.weather.issues import HOUR_SECONDS, MAX_LEAD_HOURS, VARIABLES
from tests.support.process_fleet import ProcessFleet
from tests.support.waiting import wait_until

DAY_COUNT = 28
NODES = range(4)


def publish_issues(fleet, zone_count, issue_hours):
    path, zones = fleet.directory / "weather.parquet", [f"zone-{i}" for i in range(zone_count)]
    timestamps = (issue_hours[:, None] + np.arange(MAX_LEAD_HOURS)) * HOUR_SECONDS
    shape, random = (zone_count, *timestamps.shape), np.random.default_rng(0)
    values = {v.name: random.uniform(v.minimum, v.maximum, shape) for v in VARIABLES}
    write_weather_file(path, zones, timestamps, values)
    command = [sys.executable, "-m", "meshfl", "fleet", "weather", path, "--state", fleet.state]
    start_time = time.monotonic()
    subprocess.run(command, check=True, capture_output=True)
    command_seconds = time.monotonic() - start_time
    for client in map(fleet.get_client, NODES):
        wait_until(
            lambda client=client: (
                (zones := client.get_weather().zones)
                and all(zone.forecast_range[1] == timestamps[-1, 0] for zone in zones)
            )
        )
    print(
        f"{np.prod(shape):,} rows: the command took {command_seconds:.1f} s, and all nodes had "
        f"the weather after {time.monotonic() - start_time:.1f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--zones", type=int, default=16, help="0, or at least 16")
    parser.add_argument("--horizon", default="96")
    arguments = parser.parse_args()
    options = len(NODES), len(NODES), "uniform", "dtls", ["--horizon", arguments.horizon]
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(ProcessFleet(Path(directory), *options, days=DAY_COUNT, weather=True)) as fleet,
    ):
        Path(directory, "fleet", "weather.parquet").unlink()
        first_hour = open_fleet(Path(directory, "fleet")).first_step // 4
        hours = first_hour + np.arange(0, 24 * DAY_COUNT, ISSUE_INTERVAL_HOURS)
        fleet.start_all()
        for issue_hours in (hours[:-1], hours[-1:]) if arguments.zones else ():
            publish_issues(fleet, arguments.zones, issue_hours)
        clients = list(map(fleet.get_client, NODES))
        wait_until(lambda: clients[0].list_devices()[0].serving.round > ROUND_COUNT)
        assert all(client.list_forecasts() for client in clients)
        peaks = [read_megabytes(fleet.processes[node].pid, "VmHWM") for node in NODES]
        print(f"Peak memory by node: {', '.join(f'{peak:.1f} MB' for peak in peaks)}")


if __name__ == "__main__":
    main()
