"""Compares served forecasts with one LightGBM model that trains centrally on all raw readings.

    pip install '.[benchmark]'
    meshfl simulate FLEET --rounds 40 --predictions predictions.parquet
    python benchmarks/peers/central_lightgbm.py FLEET predictions.parquet

Both are scored on the same sample of the file's origins and leads. LightGBM minimizes the absolute
error of a seasonal forecast, from 53 features of the device's history, in units of its usual error.
"""

import argparse
import sys
import warnings
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from scipy import ndimage, signal

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.forecast_accuracy import TRAIN_FRACTION, find_grown_rows
from meshfl.learning.analog.reductions import compute_median
from meshfl.learning.calendar import build_calendar
from meshfl.readings.fleet import open_fleet

TRAINING_ROW_COUNT = 600_000
SCORED_ROW_COUNT = 600_000
TREE_COUNT = 500
PARAMETERS = {
    "objective": "l1",
    "learning_rate": 0.08,
    "num_leaves": 127,
    "min_data_in_leaf": 100,
    "feature_fraction": 0.5,
    "max_bin": 127,
    "force_col_wise": True,
    "deterministic": True,
    "verbose": -1,
}


def delay_series(series, step_count: int):
    return np.pad(series, [(0, 0), (step_count, 0)], constant_values=np.nan)[:, : series.shape[1]]


def smooth_series(series, span: int):
    """Return the exponential moving mean, ignoring NaN."""
    denominator = [1, 2 / (span + 1) - 1]
    sums, counts = signal.lfilter([1], denominator, [np.nan_to_num(series), series == series])
    return np.float32(sums / counts)


def compute_day_statistics(loads, calendar) -> list[np.ndarray]:
    """Return statistics of each step's time of day on the 28 days before. The mean comes first."""
    ages, steps = np.arange(1, 29), np.arange(loads.shape[1])
    days = np.array([delay_series(loads, age * calendar.slot_count) for age in ages])
    day_types = calendar.step_day_types
    earlier_steps = (steps - ages[:, None, None] * calendar.slot_count).clip(0)
    is_same_type = day_types[earlier_steps] == day_types[steps]
    weights = np.float32(np.where(is_same_type, 1, 0.05) * 0.92 ** ages[:, None, None])
    mean = np.nansum(days * weights, axis=0) / ((days == days) * weights).sum(axis=0)

    parts = np.where(is_same_type, days, np.nan), days[:7], days[6::7]
    others = [
        *(compute_median(np.moveaxis(part, 0, -1)) for part in parts),
        days[0],
        days[6],
        np.nanmean(days[:3], axis=0),
        np.fmin.reduce(days[:7]),
        np.fmax.reduce(days[:7]),
    ]
    return [mean, *(np.where(other == other, other, mean) for other in others)]


class FeatureTable:
    """A feature uses no reading after its origin, apart from statistics of the training range."""

    def __init__(self, loads, calendar, train_step_count: int, horizon: int) -> None:
        self.calendar, day = calendar, calendar.slot_count
        sources = np.maximum.accumulate(np.arange(loads.shape[1]) * (loads == loads), axis=1)
        self.loads = np.nan_to_num(np.take_along_axis(loads, sources, axis=1))
        self.day_statistics = compute_day_statistics(loads, calendar)
        self.anomalies = anomalies = loads - self.day_statistics[0]
        self.slopes, self.units = np.ones((2, len(loads), horizon + 1), np.float32)
        for lead in range(1, horizon + 1):
            past, future = (
                anomalies[:, : train_step_count - lead],
                anomalies[:, lead:train_step_count],
            )
            slopes = np.nansum(np.sign(past) * future, 1) / (np.nansum(np.abs(past), 1) + 1e-6)
            errors = np.nanmean(np.abs(future - slopes[:, None] * past), axis=1)
            self.slopes[:, lead], self.units[:, lead] = slopes, np.nan_to_num(errors) + 1e-3
        self.levels = [
            np.array(
                [function(row, size, mode="nearest", origin=(size - 1) // 2) for row in self.loads]
            )
            for size in (8, day)
            for function in (ndimage.minimum_filter, ndimage.median_filter, ndimage.maximum_filter)
        ]
        changes = [anomalies - delay_series(anomalies, lag) for lag in (1, 2, 4, 8)]
        self.states = [
            anomalies,
            *changes,
            *(self.loads - delay_series(self.loads, lag) for lag in (1, 2, 4)),
            *(smooth_series(anomalies, span) for span in (day // 4 + 1, day, 4 * day)),
            *(smooth_series(np.abs(changes[0]), span) for span in (8, 2 * day)),
        ]

    def build_rows(self, devices, origins, leads):
        """Return features, seasonal forecasts and units. The model forecasts the rest in units."""
        calendar, targets, mean = self.calendar, origins + leads, self.day_statistics[0]
        slopes, units = self.slopes[devices, leads], self.units[devices, leads]
        last = self.loads[devices, origins]
        seasonal, *alternatives = (
            series[devices, targets] + slopes * (last - series[devices, origins])
            for series in self.day_statistics[:7]
        )
        seasonal = np.where(seasonal == seasonal, seasonal, last)
        levels = [
            *alternatives,
            *(self.loads[devices, (origins - lag).clip(0)] for lag in range(8)),
            *(series[devices, origins] for series in self.levels),
            *(series[devices, targets] for series in self.day_statistics),
        ]
        following = np.minimum(targets + 1, origins + calendar.slot_count).clip(
            0, mean.shape[1] - 1
        )
        differences = [
            *(level - seasonal for level in levels),
            *(mean[devices, s] - mean[devices, targets] for s in (origins, targets - 1, following)),
            *(series[devices, origins] for series in self.states),
        ]
        weekdays = calendar.weekdays[calendar.cells[targets] // calendar.slot_count]
        columns = [difference / units for difference in differences]
        columns += [seasonal, slopes, units, leads, *calendar.harmonics[:2, targets]]
        columns += [(weekdays - 4).clip(0), weekdays == 0]
        return np.array(columns, np.float32).T, seasonal, units


def forecast_centrally(fleet, loads, rows, horizon: int, thread_count: int):
    import lightgbm

    calendar = build_calendar(
        fleet.first_step, fleet.step_count, fleet.step_seconds, fleet.time_zone
    )
    train_step_count = fleet.get_train_step_count(TRAIN_FRACTION)
    table, random = (
        FeatureTable(loads, calendar, train_step_count, horizon),
        np.random.default_rng(0),
    )
    devices = random.integers(len(loads), size=TRAINING_ROW_COUNT)
    leads = random.integers(1, horizon + 1, TRAINING_ROW_COUNT)
    first_origin = min(7 * calendar.slot_count, train_step_count // 5)
    origins = random.integers(first_origin, train_step_count - leads)
    is_valid = np.isfinite(loads[devices, origins] + loads[devices, origins + leads])
    devices, origins, leads = np.unique(np.array([devices, origins, leads])[:, is_valid], axis=1)
    features, seasonal, units = table.build_rows(devices, origins, leads)
    labels = (loads[devices, origins + leads] - seasonal) / units
    dataset = lightgbm.Dataset(features, labels, weight=units / units.mean())
    model = lightgbm.train(PARAMETERS | {"num_threads": thread_count}, dataset, TREE_COUNT)
    features, seasonal, units = table.build_rows(*rows)
    return seasonal + units * model.predict(features, num_threads=thread_count)


def read_lists(path: Path, column: str):
    lists = pq.read_table(path, columns=[column])[column]
    return pc.list_flatten(lists).to_numpy().reshape(len(lists), -1)


def print_calibration(path: Path, actual) -> None:
    is_scored = actual == actual
    totals = (read_lists(path, "served_kw") * is_scored).sum(axis=0, dtype=float)
    expected = np.nansum(actual, axis=0, dtype=float)
    is_covered = (read_lists(path, "lower_kw") <= actual) & (actual <= read_lists(path, "upper_kw"))
    print(
        f"total {totals.sum() / expected.sum() - 1:+.1%}, at the last lead "
        f"{totals[-1] / expected[-1] - 1:+.1%}; coverage {is_covered.sum() / is_scored.sum():.1%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="FLEET")
    parser.add_argument("predictions", type=Path)
    parser.add_argument("--threads", type=int, default=4)
    arguments = parser.parse_args()
    warnings.simplefilter("ignore", RuntimeWarning)
    fleet, path = open_fleet(arguments.fleet), arguments.predictions
    actual = read_lists(path, "actual_kw")
    print_calibration(path, actual)
    loads = fleet.load_series(range(len(fleet.device_ids))).values
    scales = np.nanmean(np.abs(loads[:, : fleet.get_train_step_count(TRAIN_FRACTION)]), axis=1)
    scales[scales == 0] = np.nan
    sample = np.random.default_rng(1).choice(actual.size, min(SCORED_ROW_COUNT, actual.size), False)
    indexes, columns = np.divmod(sample, actual.shape[1])
    keys = pq.read_table(path, columns=["device_id", "origin"]).take(indexes)
    devices = pc.index_in(keys["device_id"], pa.array(fleet.device_ids)).to_numpy()
    seconds = keys["origin"].to_numpy().astype("datetime64[s]").astype(int)
    rows = devices, seconds // fleet.step_seconds - fleet.first_step, columns + 1
    central = forecast_centrally(
        fleet, loads / scales[:, None], rows, actual.shape[1], arguments.threads
    )
    served = read_lists(path, "median_kw").ravel()[sample] / scales[devices]
    errors = np.abs(np.array([served, central]) - actual.ravel()[sample] / scales[devices])
    sums = np.array([np.bincount(devices, np.nan_to_num(row), len(loads)) for row in errors])
    device_errors = sums / np.bincount(devices, np.isfinite(errors[0]), len(loads))
    ungrown_errors = np.delete(device_errors, sorted(find_grown_rows(fleet)), axis=1)
    for label, selected in [
        ("all devices", device_errors),
        ("without grown loads", ungrown_errors),
    ]:
        served_error, central_error = np.nanmean(selected, axis=1)
        print(
            f"{label} ({np.isfinite(selected[0]).sum()}): served {served_error:.4f}, "
            f"LightGBM {central_error:.4f}, ratio {served_error / central_error:.3f}"
        )


if __name__ == "__main__":
    main()
