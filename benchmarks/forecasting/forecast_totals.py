"""Compares `load_kw` with `median_kw` on the held-out range, per device and for the fleet's total.

Each ratio is that of `load_kw` to `median_kw`, at the first lead and over all leads. The RMSE is
taken per device, divided by the device's mean absolute load, and averaged.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.forecast_accuracy import find_clusters, load_workload, train_round
from meshfl.readings.fleet import open_fleet
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.held_out import load_batches


def train_clusters(fleet, round_count: int, **options):
    """Return the settings, and the rows and the model of each cluster."""
    settings, workload = load_workload(fleet, **options)
    clusters = []
    for rows in find_clusters(fleet, workload).values():
        model = None
        for round_number in range(1, round_count + 1):
            model = train_round(workload, rows, model, round_number, len(rows))
        clusters.append((rows, model))
    return settings, clusters


def replay_forecasts(fleet, settings, clusters):
    """Return [mean, median, lower, upper or actual, device, lead, origin], NaN where unscored."""
    parts = []
    for rows, model in clusters:
        forecaster = load_forecaster(settings, "", model)
        for batch in load_batches(fleet, settings, sorted(rows)):
            actual = batch.get_actual_loads()
            loads = np.array([*batch.forecast_served_loads(settings, forecaster), actual])
            parts.append(np.where(np.isfinite(actual) & batch.has_reading[:, None], loads, np.nan))
    loads = np.concatenate(parts, axis=1)
    return loads[:, np.nansum(np.abs(loads[-1, :, 0]), axis=1) > 0]


def measure_errors(forecasts, actual):
    """Return the normalized RMSE, the RMSE in kW, the MAE of the total and the normalized MAE."""
    errors, scales = forecasts - actual, np.nanmean(np.abs(actual), axis=(1, 2))
    return np.array(
        [
            np.mean(np.sqrt(np.nanmean(errors**2, axis=(1, 2))) / scales),
            np.sqrt(np.nanmean(errors**2)),
            np.abs(np.nansum(errors, axis=0)).mean(),
            np.mean(np.nanmean(np.abs(errors), axis=(1, 2)) / scales),
        ]
    )


def format_scores(loads) -> str:
    mean, median, lower, upper, actual = loads
    first, overall = (
        measure_errors(mean[:, leads], actual[:, leads])
        / measure_errors(median[:, leads], actual[:, leads])
        for leads in (slice(1), slice(None))
    )
    ratios = ", ".join(
        f"{name} {first[index]:.3f} / {overall[index]:.3f}"
        for index, name in enumerate(("RMSE", "in kW", "total"))
    )
    bias = np.nansum(mean - actual) / np.abs(np.nansum(actual, axis=0)).sum()
    coverage = ((lower <= actual) & (actual <= upper)).sum() / np.isfinite(actual).sum()
    median_error = measure_errors(median, actual)[-1]
    return f"{ratios}, bias {bias:+.1%}, median's MAE {median_error:.4f}, coverage {coverage:.1%}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleets", nargs="+", type=open_fleet, metavar="FLEET")
    parser.add_argument("--model", default="analog")
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=12)
    arguments = parser.parse_args()
    threadpool_limits(1)
    for fleet in arguments.fleets:
        options = {"model": arguments.model, "horizon": arguments.horizon}
        loads = replay_forecasts(fleet, *train_clusters(fleet, arguments.rounds, **options))
        print(f"{fleet.path.name}: {format_scores(loads)}")


if __name__ == "__main__":
    main()
