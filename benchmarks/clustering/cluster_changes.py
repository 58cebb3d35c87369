"""Score the clusters where a quarter of the devices changed kind and a fifth is new.

    python benchmarks/clustering/cluster_changes.py
    python benchmarks/clustering/cluster_changes.py FLEET...

A new device has 2.5 to 8 days of readings.
A changed device's earlier readings are those of a device of another kind. A fleet of `named-kinds`
has 4 of the 12 named kinds. Seeds under 1000 were used for tuning.
"""

import argparse
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import (
    build_tree,
    cluster_devices,
    score_assigned_devices,
)
from meshfl.learning.signature import compute_signatures
from meshfl.readings.fleet import open_fleet
from meshfl.readings.series import DAY_SECONDS
from meshfl.synthetic.generator import SCENARIOS, generate_fleet
from meshfl.synthetic.kinds import NAMED_KINDS
from meshfl.synthetic.scenarios import Scenario

# Each has 4 groups.
DEFAULT_SCENARIOS = ["named-kinds", "nuisance", "weekly", "dynamics"]
CHANGED_SHARE = 0.25
SHORT_SHARE = 0.2
SHORT_DAY_RANGE = (2.5, 8)
# The changed devices of a fleet draw their days since the change from one of these ranges.
CHANGE_DAY_RANGES = [(8, 8), (12.5, 12.5), (18, 18), (8, 21)]


def load_fleet(source, seed, generator):
    """Return the tree, the readings and the labels of a fleet directory or a scenario."""
    kinds = tuple(NAMED_KINDS[index] for index in generator.permutation(len(NAMED_KINDS))[:4])
    device_count, days = int(generator.choice([120, 400, 1000])), int(generator.integers(22, 29))
    with (
        patch.dict(SCENARIOS, {"named-kinds": Scenario("", kinds)}),
        tempfile.TemporaryDirectory() as directory,
    ):
        if isinstance(source, Path):
            fleet = open_fleet(source)
        else:
            fleet = generate_fleet(directory, device_count, days=days, seed=seed, scenario=source)
        batch = fleet.load_series(range(len(fleet.device_ids)))
        return build_tree(fleet), batch, np.array(fleet.load_labels())


def rewrite_histories(batch, labels, change_day_range, generator):
    values, day_steps = batch.values.copy(), DAY_SECONDS // batch.step_seconds
    # In half of the fleets, a device keeps its mean absolute load through the change.
    scales = np.nanmean(np.abs(values), axis=1) ** generator.integers(2)
    for row in generator.permutation(len(labels))[: round(CHANGED_SHARE * len(labels))]:
        source = generator.choice(np.flatnonzero(labels != labels[row]))
        stop = -round(generator.uniform(*change_day_range) * day_steps)
        values[row, :stop] = batch.values[source, :stop] * scales[row] / scales[source]
    for row in generator.permutation(len(labels))[: round(SHORT_SHARE * len(labels))]:
        values[row, : -round(generator.uniform(*SHORT_DAY_RANGE) * day_steps)] = np.nan
    return replace(batch, values=values)


def draw_fleet(source, seed):
    generator = np.random.default_rng(seed)
    tree, batch, labels = load_fleet(source, seed, generator)
    change_day_range = CHANGE_DAY_RANGES[seed % len(CHANGE_DAY_RANGES)]
    return tree, rewrite_histories(batch, labels, change_day_range, generator), labels.tolist()


def score_fleet(source, seed):
    with threadpool_limits(1):
        tree, batch, labels = draw_fleet(source, seed)
        return score_assigned_devices(
            labels, cluster_devices(tree, compute_signatures(batch, seed))
        )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("fleets", nargs="*", type=Path, help="default: generate the scenarios")
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--seeds", type=int, default=40)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    with ProcessPoolExecutor(options.workers) as pool:
        for source in options.fleets or DEFAULT_SCENARIOS:
            scores = list(pool.map(partial(score_fleet, source), seeds))
            cluster_counts = [score.cluster_count for score in scores]
            rand_indexes = [score.rand_index for score in scores]
            print(
                f"{Path(source).name}: passed {sum(score.is_passed for score in scores)} of"
                f" {len(scores)}, {min(cluster_counts)} to {max(cluster_counts)} clusters for"
                f" {scores[0].group_count} groups (mean {np.mean(cluster_counts):.1f}),"
                f" ARI mean {np.mean(rand_indexes):.3f}, minimum {min(rand_indexes):.3f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
