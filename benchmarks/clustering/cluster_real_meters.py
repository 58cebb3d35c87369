"""Cluster mixtures of real meters: one large fleet, and pilots with two kinds of meter.

    python benchmarks/clustering/cluster_real_meters.py HOUSEHOLDS BUILDINGS
    python benchmarks/clustering/cluster_real_meters.py HOUSEHOLDS BUILDINGS --output DIRECTORY

The arguments are imported fleets. Each is averaged to hours and divided into periods of 28 days
from a Monday. One meter in one period is a device, and its kind is its label, or else its fleet's
name. The large fleet takes a period from each source in turn. A pilot has 5 to 15 devices of one
kind from each of two sources. Seeds under 1000 were used for tuning.
"""

import argparse
import sys
from collections import Counter
from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import zip_longest
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import Tree, cluster_devices, score_clusters
from benchmarks.forecasting.public_fleets import build_rows, import_fleet
from meshfl.learning.signature import compute_signatures
from meshfl.readings.fleet import open_fleet
from meshfl.readings.series import SeriesBatch

HOUR_SECONDS = 3600
PERIOD_HOURS = 28 * 24
TRAIN_HOURS = int(0.8 * PERIOD_HOURS)
FIRST_MONDAY = datetime(2026, 11, 2, tzinfo=UTC)
# A meter is omitted from a period in which a lower share of its hours has a nonzero reading.
MIN_COVERAGE = 0.9


@dataclass
class Meters:
    # Mean kW by [device, hour].
    loads: np.ndarray
    kinds: np.ndarray

    def select_rows(self, rows):
        return Meters(self.loads[rows], self.kinds[rows])


def join_meters(parts):
    return Meters(
        np.vstack([part.loads for part in parts]), np.hstack([part.kinds for part in parts])
    )


def read_periods(path):
    fleet = open_fleet(path)
    batch = fleet.load_series(range(len(fleet.device_ids)))
    device_count, step_count = batch.values.shape
    kinds = np.array(fleet.load_labels() or [path.name] * device_count)
    period_steps = PERIOD_HOURS * HOUR_SECONDS // batch.step_seconds
    zone = ZoneInfo(batch.time_zone)
    times = (
        datetime.fromtimestamp((batch.first_step + column) * batch.step_seconds, zone)
        for column in range(step_count - period_steps + 1)
    )
    mondays = [column for column, time in enumerate(times) if f"{time:%u %H:%M}" == "1 00:00"]
    periods = []
    for start in mondays[::4]:
        values = batch.values[:, start : start + period_steps]
        loads = values.reshape(device_count, PERIOD_HOURS, -1).mean(axis=2)
        is_covered = (np.nan_to_num(loads) != 0).mean(axis=1) >= MIN_COVERAGE
        periods.append(Meters(loads, kinds).select_rows(is_covered))
    return periods


def draw_large_fleet(sources, device_count, seed):
    generator = np.random.default_rng(seed)
    shuffled = (generator.permutation(periods) for periods in sources)
    periods = [period for turn in zip_longest(*shuffled) for period in turn if period]
    return join_meters(periods).select_rows(slice(device_count))


def draw_pilot(sources, seed):
    generator = np.random.default_rng(seed)
    parts = []
    for index in generator.permutation(len(sources))[:2]:
        device_count, rows = generator.integers(5, 16), []
        while len(rows) < device_count:
            period = generator.choice(sources[index])
            rows = np.flatnonzero(period.kinds == generator.choice(period.kinds))
        parts.append(period.select_rows(generator.permutation(rows)[:device_count]))
    return join_meters(parts)


def cluster_meters(meters, seed):
    first_step, rows = int(FIRST_MONDAY.timestamp()) // HOUR_SECONDS, range(len(meters.kinds))
    batch = SeriesBatch(meters.loads[:, :TRAIN_HOURS], first_step, HOUR_SECONDS, "UTC")
    tree = Tree(list(rows), [(row - 1) // 4 for row in rows], [f"{seed}-{row}" for row in rows])
    return cluster_devices(tree, compute_signatures(batch, seed))


def separates_kinds(kinds, clusters):
    """Return whether each kind has most of its devices in clusters where it is the majority."""
    counts, sizes = Counter(zip(kinds, clusters, strict=True)), Counter(clusters)
    majority_counts = Counter()
    for (kind, cluster_id), count in counts.items():
        majority_counts[kind] += count * (2 * count > sizes[cluster_id])
    return all(2 * majority_counts[kind] > count for kind, count in Counter(kinds).items())


def report_pilots(sources, seeds):
    scores, separated_count = [], 0
    for seed in seeds:
        pilot = draw_pilot(sources, seed)
        clusters = cluster_meters(pilot, seed)
        scores.append(score_clusters(pilot.kinds.tolist(), clusters))
        separated_count += separates_kinds(pilot.kinds, clusters)
    histogram = dict(sorted(Counter(score.cluster_count for score in scores).items()))
    print(
        f"pilots: kinds separated in {separated_count} of {len(seeds)}, pilots by cluster count"
        f" {histogram}, mean ARI {np.mean([score.rand_index for score in scores]):.3f}"
    )


def write_fleet(meters, path):
    start = f"{FIRST_MONDAY:%Y-%m-%d}"
    tables = [
        build_rows(f"{meters.kinds[row]}-{row:04}", loads, start, 60)
        for row, loads in enumerate(meters.loads)
    ]
    import_fleet(pa.concat_tables(tables), path, "UTC")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("fleets", nargs="+", type=Path)
    parser.add_argument("--devices", type=int, default=1179, help="size of the large fleet")
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--seeds", type=int, default=60)
    parser.add_argument("--output", type=Path, help="write the first seed's two fleets here")
    options = parser.parse_args()
    sources = list(map(read_periods, options.fleets))
    seeds = range(options.first_seed, options.first_seed + options.seeds)
    if options.output:
        write_fleet(draw_large_fleet(sources, options.devices, seeds[0]), options.output / "large")
        write_fleet(draw_pilot(sources, seeds[0]), options.output / "pilot")
        return
    with threadpool_limits(1):
        report_pilots(sources, seeds)
        cluster_counts = Counter(
            len(set(cluster_meters(draw_large_fleet(sources, options.devices, seed), seed)))
            for seed in seeds
        )
    print(
        f"{options.devices} devices: fleets by cluster count {dict(sorted(cluster_counts.items()))}"
    )


if __name__ == "__main__":
    main()
