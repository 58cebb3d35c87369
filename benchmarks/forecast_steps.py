"""How forecasts follow a step in the load, and the end of an episode.

Each cell is the percentage of devices whose forecast energy over the horizon is within 20% of the
truth. The event is placed at a random time on each device. The row "unchanged" shows how often
that holds without an event.
"""

import argparse
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.forecast_accuracy import (
    find_clusters,
    load_workload,
    open_or_generate_fleet,
    train_round,
)
from meshfl.report.batch_evaluation import load_forecaster
from meshfl.report.served_replay import replay_served_loads

TOLERANCE = 0.2
ELAPSED_HOURS = (2, 6, 23, 48, 96, 168)
# By name: the factor on the load, and the hours after which it ends.
EVENTS = {
    "unchanged": (1, None),
    "step to 3 times": (3, None),
    "step to 0.3 times": (0.3, None),
    "step to 10 times": (10, None),
    "step to 0.5 times": (0.5, None),
    "outage": (0, None),
    "end of a 5 h outage": (0, 5),
    "end of a 5 day outage": (0, 120),
    "end of 5 h at 10 times": (10, 5),
}


def is_followed(settings, series, forecaster, origin: int, event, elapsed_hours: int) -> bool:
    factor, duration_hours = event
    hour_steps = 3600 // settings.step_seconds
    change = origin + 1 - elapsed_hours * hour_steps
    values = series.values.copy()
    if duration_hours is None:
        values[:, change:] *= factor
    else:
        values[:, change - duration_hours * hour_steps : change] *= factor
    origins = range(origin, origin + 1)
    loads = replay_served_loads(settings, replace(series, values=values), origins, forecaster)
    targets = slice(origin + 1, origin + 1 + settings.horizon)
    error = np.nansum(loads.mean[0, :, 0] - values[0, targets])
    # During an outage, the tolerance is relative to the load without it.
    size = np.nansum(np.abs(values[0, targets])) or np.nansum(np.abs(series.values[0, targets]))
    return abs(error) <= TOLERANCE * size


def report_fleet(fleet, horizon: int, sample_size: int) -> None:
    settings, workload = load_workload(fleet, horizon=horizon)
    forecasters = {}
    for cluster_id, rows in find_clusters(fleet, workload).items():
        model = train_round(workload, rows, None, 1)
        forecasters |= dict.fromkeys(rows, load_forecaster(settings, cluster_id, model))
    random = np.random.default_rng(0)
    cases = []
    for row in random.permutation(len(fleet.device_ids))[:sample_size].tolist():
        series = fleet.load_series([row])
        (steps,) = np.isfinite(series.values[0, :-horizon]).nonzero()
        cases.append((series, forecasters[row], int(random.choice(steps[-len(steps) // 4 :]))))
    print(f"{fleet.path.name:<24}", *(f"{hours:>4} h" for hours in ELAPSED_HOURS))
    for name, event in EVENTS.items():
        shares = [
            np.mean([is_followed(settings, *case, event, hours) for case in cases])
            for hours in ELAPSED_HOURS
        ]
        print(f"  {name:<22}", *(f"{share:6.0%}" for share in shares))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleets", nargs="+", metavar="FLEET", help="directory or scenario")
    parser.add_argument("--devices", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--horizon", type=int, default=4)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, threadpool_limits(1):
        for name in arguments.fleets:
            fleet = open_or_generate_fleet(name, directory, 300, arguments.seed)
            report_fleet(fleet, arguments.horizon, arguments.devices)


if __name__ == "__main__":
    main()
