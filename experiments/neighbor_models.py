"""What a region's small or young cluster gains from its neighbors' models, without the protocol.

    python -m experiments.neighbor_models FLEET [--members 4] [--days 3]

Each cluster of one log is divided into regional clusters of --members devices, which form a ring.
With --days, those have only that much history, and the donor has all of it. Error is the served
MAE in the two days after training, over that of one log. See journal/gossip-between-regions.md.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.forecasting.forecast_accuracy import (
    TRAIN_FRACTION,
    find_clusters,
    find_grown_rows,
    load_workload,
    open_or_generate_fleet,
    train_round,
)
from meshfl.learning.workload import ForecastWorkload
from meshfl.readings.buffer import ReadingBuffer
from meshfl.readings.series import Series

REGION_COUNT = 4
ORIGINS_PER_DEVICE = 24
AVERAGING_INTERVAL_ROUNDS = 16


class Histories:
    """A source of readings. A device's identifier is its row and the end of its history."""

    def __init__(self, fleet, settings):
        self.fleet, self.settings = fleet, settings
        self.loads = fleet.load_series(range(len(fleet.device_ids))).values
        self.split = fleet.get_train_step_count(TRAIN_FRACTION)
        self.day_steps = 86_400 // fleet.step_seconds
        self.scales = np.nanmean(np.abs(self.loads[:, : self.split]), axis=1)
        self.starts = np.zeros(len(self.loads), int)

    def load_series(self, device_ids, step_seconds):
        pairs = [map(int, name.split()) for name in device_ids]
        return [
            Series(
                self.fleet.first_step + int(start := self.starts[row]), self.loads[row, start:end]
            )
            for row, end in pairs
        ]

    def build_workload(self, pairs):
        devices = {index: f"{row} {end}" for index, (row, end) in enumerate(pairs)}
        timing = {"step_seconds": self.settings.step_seconds, "time_zone": self.settings.time_zone}
        buffer = ReadingBuffer(self, devices, train_fraction=1, **timing)
        buffer.load_histories(list(devices))
        return ForecastWorkload(self.settings, buffer)

    def forecast_rows(self, rows, model):
        """Return [served median or actual load; origin; lead], in units of each device's scale."""
        results, horizon = [], self.settings.horizon
        for row in rows:
            steps = np.random.default_rng(row).permutation(2 * self.day_steps)[:ORIGINS_PER_DEVICE]
            ends = [self.split + step for step in steps.tolist()]
            workload = self.build_workload([(row, end) for end in ends])
            forecasts = workload.compute_forecasts(range(len(ends)), model)
            pairs = zip(forecasts, ends, strict=True)
            loads = [(f.median_kw, self.loads[row, end : end + horizon]) for f, end in pairs]
            results.append(np.array(loads) / self.scales[row])
        return np.concatenate(results).swapaxes(0, 1)


def train_ring(workload, regions, round_count, mix_models=None):
    """Return each region's model. `mix_models` gets its candidate and a neighbor's last version."""
    models = [None] * len(regions)
    for number in range(1, round_count + 1):
        previous, pairs = models, zip(regions, models, strict=True)
        models = [train_round(workload, rows, m, number, len(rows)) for rows, m in pairs]
        if mix_models and number % AVERAGING_INTERVAL_ROUNDS == 2 < number:
            side = 1 if number // AVERAGING_INTERVAL_ROUNDS % 2 else -1
            neighbors = previous[side:] + previous[:side]
            models = list(map(mix_models, models, neighbors))
    return models


def compare_variants(histories, workload, rows, arguments):
    """Return the models of the regions of one group, by variant."""
    count, aggregation = arguments.members, workload.aggregation
    regions = [rows[start : start + count] for start in range(0, REGION_COUNT * count, count)]
    variants = {
        "one log": train_ring(workload, [rows], arguments.rounds) * REGION_COUNT,
        "alone": train_ring(workload, regions, arguments.rounds),
        "averaging": train_ring(
            workload,
            regions,
            arguments.rounds,
            lambda own, other: aggregation.build_damped_candidate(own, other, 1),
        ),
    }
    [donor] = train_ring(workload, [rows[REGION_COUNT * count :]], arguments.rounds)
    variants["the donor's model"] = [donor] * REGION_COUNT
    variants["halfway to the donor"] = [
        aggregation.build_damped_candidate(own, donor, 1) for own in variants["alone"]
    ]
    variants["a round from the donor's"] = [
        train_round(workload, members, donor, arguments.rounds + 1, count) for members in regions
    ]
    for members, own in zip(regions, variants["alone"], strict=True):
        own_loss, donor_loss = np.sum(
            [*filter(None, workload.score_models(members, [own, donor]))], 0
        )
        histories.loss_ratios.append(donor_loss / own_loss)
    return regions, variants


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", metavar="SCENARIO_OR_FLEET")
    parser.add_argument("--members", type=int, default=4)
    parser.add_argument("--days", type=int)
    parser.add_argument("--rounds", type=int, default=97)
    parser.add_argument("--model", default="analog")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        fleet = open_or_generate_fleet(arguments.fleet, directory, 1200, seed=1)
        settings, workload = load_workload(fleet, model=arguments.model)
        histories = Histories(fleet, settings)
        omitted_rows = find_grown_rows(fleet) | set(np.flatnonzero(histories.scales == 0).tolist())
        groups = [
            np.random.default_rng(1).permutation(sorted(set(rows) - omitted_rows)).tolist()[:96]
            for rows in find_clusters(fleet, workload).values()
        ]
    regional_count = REGION_COUNT * arguments.members
    groups = [rows for rows in groups if len(rows) >= regional_count + 16]
    for rows in groups if arguments.days else ():
        histories.starts[rows[:regional_count]] = (
            histories.split - arguments.days * histories.day_steps
        )
    workload = histories.build_workload(
        [(row, histories.split) for row in range(len(histories.loads))]
    )
    errors, disagreements, histories.loss_ratios = {}, {}, []
    for rows in groups:
        regions, variants = compare_variants(histories, workload, rows, arguments)
        for name, models in variants.items():
            forecasts = list(map(histories.forecast_rows, regions, models))
            errors.setdefault(name, []).append(
                np.nanmean(np.abs(np.diff(np.hstack(forecasts), axis=0)))
            )
            other_medians = histories.forecast_rows(regions[0], models[2])[0]
            disagreements.setdefault(name, []).append(
                np.abs(forecasts[0][0] - other_medians).mean()
            )
    print(f"{vars(arguments)}: {len(groups)} groups")
    reference = np.array(errors["one log"])
    for name, values in errors.items():
        print(
            f"  {name:25} error {np.mean(values / reference):.4f}, "
            f"worst group {np.max(values / reference):.4f}, "
            f"disagreement {np.mean(disagreements[name] / reference):.1%} of the error"
        )
    quantiles = np.quantile(histories.loss_ratios, [0, 0.1, 0.5, 0.9, 1]).round(3)
    print(f"  validation loss of the donor's model over the region's own: {quantiles}")


if __name__ == "__main__":
    main()
