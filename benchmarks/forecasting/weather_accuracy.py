"""What the weather adds to the served forecast, with simulated forecast errors.

    python -m benchmarks.forecasting.weather_accuracy FLEET --actual WEATHER.csv
    python -m benchmarks.forecasting.weather_accuracy FLEET

WEATHER.csv has the weather as it was, in the columns of a weather file. Its zones are the devices'
identifiers unless devices.csv has zones. Without it, the fleet's own weather file is used as it is.
Errors are the MAE of `median_kw` over the device's mean absolute load, relative to no weather.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.forecast_accuracy import load_workload
from benchmarks.forecasting.served_accuracy import train_clusters
from meshfl.learning.calendar import count_slots
from meshfl.learning.weather.zone_weather import ZoneWeather
from meshfl.learning.window import slice_batch
from meshfl.readings.fleet import open_fleet
from meshfl.readings.weather_file import read_weather_file, write_weather_file
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.served_replay import replay_served_loads
from meshfl.synthetic.weather_forecasts import simulate_forecasts
from meshfl.weather.issues import HOUR_SECONDS, VARIABLES, count_hours

ROUND_COUNT = 3
SHORT_LEAD_COUNT = 4


def simulate_issues(observations, seed):
    """Return forecasts of `observations`. Both are issues by zone."""
    issues = [issue for zone in observations.values() for issue in zone]
    end_hour = max(issue.first_hour + count_hours(issue) for issue in issues)
    hours = range(min(issue.first_hour for issue in issues), end_hour)
    weathers = map(ZoneWeather, observations.values())
    actual = np.array([weather.read_hours(end_hour * HOUR_SECONDS, hours) for weather in weathers])
    values = {variable.name: actual[:, index] for index, variable in enumerate(VARIABLES)}
    offsets, forecasts = simulate_forecasts(values, np.random.default_rng(seed))
    with tempfile.TemporaryDirectory() as directory:
        path, timestamps = (
            Path(directory, "weather.parquet"),
            (hours.start + offsets) * HOUR_SECONDS,
        )
        write_weather_file(path, [zone or "all" for zone in observations], timestamps, forecasts)
        return read_weather_file(path)


def shift_issue(issue, hours):
    return replace(
        issue,
        issue_time=issue.issue_time + hours * HOUR_SECONDS,
        first_hour=issue.first_hour + hours,
    )


def delay_issue(issue, hours):
    return replace(issue, issue_time=issue.issue_time + hours * HOUR_SECONDS)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=open_fleet, metavar="FLEET")
    parser.add_argument("--actual", type=Path, help="the weather as it was")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="of the forecast errors")
    parser.add_argument("--start-day", type=int, default=28, help="of the first origin")
    parser.add_argument("--origins", type=int, default=200, help="per device")
    parser.add_argument("--devices", type=int, default=40, help="at most this many are scored")
    parser.add_argument("--horizon", type=int, help="default: a day")
    arguments = parser.parse_args()
    fleet, day_steps = arguments.fleet, count_slots(arguments.fleet.step_seconds)
    horizon, random = arguments.horizon or day_steps, np.random.default_rng(0)
    rows = sorted(random.permutation(len(fleet.device_ids))[: arguments.devices].tolist())
    series, zones = fleet.load_series(rows), fleet.load_weather_zones()
    columns = np.arange(arguments.start_day * day_steps, fleet.step_count - horizon)
    origins = np.sort(random.permutation(columns)[: arguments.origins])
    actual = series.values[:, origins + np.arange(1, horizon + 1)[:, None]]
    is_scored = np.isfinite(actual) & np.isfinite(series.values[:, None, origins])
    scales = np.nanmean(np.abs(slice_batch(series, slice(None), 0, columns[0]).values), axis=1)
    is_scored &= (scales > 0)[:, None, None]
    settings, workload = load_workload(fleet, horizon=horizon)
    model = train_clusters(workload, [rows], ROUND_COUNT)[rows[0]]
    forecaster = load_forecaster(settings, "", model)

    def measure_errors(label, issues, base_errors=None):
        weathers = {zone: ZoneWeather(zone_issues) for zone, zone_issues in issues.items()}
        names = [zones.get(fleet.device_ids[row], fleet.device_ids[row]) for row in rows]
        # Weather of other devices' zones still shows whether unrelated weather does harm.
        fallback = next(iter(weathers.values()), None)
        selected, start_time = [weathers.get(name, fallback) for name in names], time.process_time()
        _, median, lower, upper = replay_served_loads(
            series, origins, horizon, forecaster, selected
        )
        milliseconds = 1000 * (time.process_time() - start_time) / len(rows) / len(origins)
        errors = np.where(is_scored, np.abs(median - actual) / (scales[:, None, None] + 1e-9), 0)
        base_errors = errors if base_errors is None else base_errors
        short, whole = (
            errors[:, :count].sum() / base_errors[:, :count].sum()
            for count in (SHORT_LEAD_COUNT, horizon)
        )
        ratios = (errors.sum(axis=(1, 2)) + 1e-9) / (base_errors.sum(axis=(1, 2)) + 1e-9)
        print(
            f"{label}: {short:.3f} at {SHORT_LEAD_COUNT} leads, {whole:.3f} at {horizon} "
            f"(devices {ratios.min():.3f} to {ratios.max():.3f}), coverage "
            f"{((lower <= actual) & (actual <= upper))[is_scored].mean():.1%}, "
            f"{milliseconds:.2f} ms a forecast",
            flush=True,
        )
        return errors

    variants = {
        "on time": lambda issues: issues,
        "each issue 12 hours late": lambda issues: [delay_issue(issue, 12) for issue in issues],
        "each issue 48 hours late": lambda issues: [delay_issue(issue, 48) for issue in issues],
        "one issue in 3 days": lambda issues: issues[::12],
        "the weather of 9 days earlier": lambda issues: [shift_issue(i, 9 * 24) for i in issues],
    }
    base_errors = measure_errors("no weather", {})
    for seed in arguments.seeds:
        issues = fleet.load_weather()
        if arguments.actual:
            issues = simulate_issues(read_weather_file(arguments.actual), seed)
        for label, edit_issues in variants.items():
            edited = {zone: edit_issues(zone_issues) for zone, zone_issues in issues.items()}
            measure_errors(f"seed {seed}, {label}", edited, base_errors)
            if seed != arguments.seeds[0]:
                break


if __name__ == "__main__":
    with threadpool_limits(1):
        main()
