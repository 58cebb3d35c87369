"""Accuracy of what devices serve after rounds of the simulated protocol, on held-out origins.

    OTHER_RELEASE/bin/python benchmarks/forecasting/served_accuracy.py FLEET --output old.npy
    python benchmarks/peers/chronos_peer.py FLEET chronos.npy
    python benchmarks/forecasting/served_accuracy.py FLEET --peers old.npy chronos.npy

Each forecast is that of a node whose readings end at the origin. Error is the MAE of `median_kw`
over the device's mean absolute load in the training range. Devices whose load grows over fivefold
are omitted. A peer's file holds its medians for the first origins of the same sample.
"""

import argparse
import sys
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.forecasting.forecast_accuracy import (
    TRAIN_FRACTION,
    find_grown_rows,
    load_workload,
    train_round,
)
from meshfl.learning.calendar import count_slots
from meshfl.learning.workload import ForecastWorkload
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.fleet import open_fleet
from meshfl.readings.series import Series
from meshfl.report.served import collect_served_models
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions

ORIGIN_COUNT = 6000
BATCH_SIZE = 64
BOOTSTRAP_COUNT = 1000


class OriginSample:
    """Held-out readings that a whole day follows. It is also a source of histories, by origin."""

    def __init__(self, fleet, train_fraction=TRAIN_FRACTION):
        self.fleet, split = fleet, fleet.get_train_step_count(train_fraction)
        self.loads = fleet.load_series(range(len(fleet.device_ids))).values
        scales = np.ma.masked_invalid(np.abs(self.loads[:, :split])).mean(axis=1).filled(0)
        is_origin = np.isfinite(self.loads) & (scales > 0)[:, None]
        is_origin[sorted(find_grown_rows(fleet))] = False
        is_origin[:, :split] = is_origin[:, -count_slots(fleet.step_seconds) :] = False
        origins = np.random.default_rng(0).permutation(np.argwhere(is_origin))[:ORIGIN_COUNT]
        self.rows, self.columns = origins.T
        self.scales = scales[self.rows]

    def get_history(self, index):
        return self.loads[self.rows[index], : self.columns[index] + 1]

    def load_series(self, device_ids, step_seconds):
        return [Series(self.fleet.first_step, self.get_history(int(name))) for name in device_ids]

    def get_actual_loads(self, horizon):
        return self.loads[self.rows[:, None], self.columns[:, None] + np.arange(1, horizon + 1)]

    def measure_errors(self, medians):
        """Return the error of each of the first len(`medians`) origins."""
        count, horizon = medians.shape
        errors = np.nansum(np.abs(medians - self.get_actual_loads(horizon)[:count]), axis=1)
        return errors / self.scales[:count] / horizon

    def forecast_loads(self, settings, models):
        """Return [mean, median, lower or upper; origin; lead]."""
        forecasts = self.list_forecasts(settings, models)
        loads = [(f.load_kw, f.median_kw, f.lower_kw, f.upper_kw) for f in forecasts]
        return np.swapaxes(loads, 0, 1)

    def list_forecasts(self, settings, models):
        """Return the forecast of each origin. `models` is by row of the fleet."""
        groups, results = defaultdict(list), {}
        for index, row in enumerate(self.rows.tolist()):
            groups[models.get(row)].append(index)
        timing = {"step_seconds": settings.step_seconds, "time_zone": settings.time_zone}
        for model, group in groups.items():
            for start in range(0, len(group), BATCH_SIZE):
                indexes = group[start : start + BATCH_SIZE]
                devices = dict(enumerate(map(str, indexes)))
                buffer = ReadingBuffer(self, devices, train_fraction=1, **timing)
                forecasts = ForecastWorkload(settings, buffer).compute_forecasts([*devices], model)
                results.update(zip(indexes, forecasts, strict=True))
        return [results[index] for index in range(len(results))]


def simulate_models(fleet, settings, round_count, seed):
    """Return the served model by row of the fleet."""
    start_time = time.process_time()
    with FleetSimulation(
        fleet, settings, SimulationOptions(seed), keep_history=False
    ) as simulation:
        simulation.run_rounds(round_count)
    observer = simulation.observer
    served = collect_served_models(observer, observer.get_served_positions(), simulation.read_model)
    print(
        f"{fleet.path.name}, horizon {settings.horizon}: {len(set(served.values()))} clusters, "
        f"{time.process_time() - start_time:.1f} s of CPU time for {round_count} rounds"
    )
    return {row: model for row, (_, model) in served.items()}


def train_clusters(workload, clusters, round_count):
    """Return the model by row of the fleet. Every candidate is committed, without the protocol."""
    models = {}
    for rows in clusters:
        model, member_count = None, 1 << len(rows).bit_length() >> 1
        for round_number in range(1, round_count + 1):
            model = train_round(workload, rows, model, round_number, member_count)
        models |= dict.fromkeys(rows, model)
    return models


def print_scores(sample, loads):
    mean, median, lower, upper = loads
    actual = sample.get_actual_loads(median.shape[1])
    is_scored = np.isfinite(actual)
    print(
        f"  error {sample.measure_errors(median).mean():.4f}, "
        f"coverage {((lower <= actual) & (actual <= upper))[is_scored].mean():.1%}, "
        f"bias of the total {mean[is_scored].sum() / actual[is_scored].sum() - 1:+.1%}"
    )


def print_ratio(sample, medians, name, peer_medians):
    count, horizon = len(peer_medians), medians.shape[1]
    errors = np.array([sample.measure_errors(m[:count, :horizon]) for m in (medians, peer_medians)])
    draws = np.random.default_rng(0).integers(count, size=(BOOTSTRAP_COUNT, count))
    low, high = np.percentile(np.divide(*errors[:, draws].mean(axis=2)), [2.5, 97.5])
    text = f"  over {name}: {np.divide(*errors.mean(axis=1)):.3f} (95%: {low:.3f} to {high:.3f})"
    if labels := sample.fleet.load_labels():
        origin_labels = np.array(labels)[sample.rows[:count]]
        for label in np.unique(origin_labels):
            text += f", {label} {np.divide(*errors[:, origin_labels == label].mean(axis=1)):.3f}"
    print(text, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=open_fleet, metavar="FLEET")
    parser.add_argument("--horizon", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=200)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--model", help="default: that of the release")
    parser.add_argument("--output", type=Path, help="a .npy file for the medians")
    parser.add_argument("--peers", type=Path, nargs="*", default=[])
    parser.add_argument(
        "--collaboration",
        action="store_true",
        help="compare with no model, with training alone and with one model for all",
    )
    arguments = parser.parse_args()
    fleet, sample = arguments.fleet, OriginSample(arguments.fleet)
    options = {"model": arguments.model} if arguments.model else {}
    with threadpool_limits(1):
        settings, workload = load_workload(fleet, horizon=arguments.horizon, **options)
        models = simulate_models(fleet, settings, arguments.rounds, arguments.seed)
        loads = sample.forecast_loads(settings, models)
        print_scores(sample, loads)
        if arguments.output:
            np.save(arguments.output, loads[1])
        for path in arguments.peers:
            print_ratio(sample, loads[1], path.stem, np.load(path))
        if arguments.collaboration:
            rows = sorted(models)
            baselines = {"no model": [], "alone": [[r] for r in rows], "one model for all": [rows]}
            for name, clusters in baselines.items():
                models = train_clusters(workload, clusters, arguments.rounds)
                print_ratio(sample, loads[1], name, sample.forecast_loads(settings, models)[1])


if __name__ == "__main__":
    main()
