"""Count the devices that change cluster when signatures and the partition are refreshed daily.

python benchmarks/clustering/cluster_stability.py FLEET... --first-seed 10 --seeds 4
"""

import argparse
import sys
from itertools import product
from pathlib import Path

from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering import cluster_pipeline as pipeline
from meshfl.clustering.partition import plan_partition
from meshfl.readings.fleet import open_fleet
from meshfl.readings.series import DAY_SECONDS

FIRST_DAY = 28


def measure_stability(fleet, seed):
    """Return the share of devices moved per day, and the number of repartitions."""
    day_steps, tree = DAY_SECONDS // fleet.step_seconds, pipeline.build_tree(fleet)
    partition, clusters, moves, repartition_count = None, None, [], 0
    for end_step in range(FIRST_DAY * day_steps, fleet.step_count + 1, day_steps):
        signatures = pipeline.compute_fleet_signatures(fleet, end_step, seed)
        planned = plan_partition(pipeline.run_convergecast(tree, signatures).summary, partition)
        partition, previous = planned or partition, clusters
        clusters = pipeline.assign_devices(partition, signatures, None if planned else previous)
        if previous:
            moves += [old != new for old, new in zip(previous, clusters, strict=True) if old]
            repartition_count += planned is not None
    return sum(moves) / len(moves), repartition_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleets", nargs="+", type=Path, help=f"of over {FIRST_DAY} days")
    parser.add_argument("--first-seed", type=int, default=10)
    parser.add_argument("--seeds", type=int, default=4)
    options = parser.parse_args()
    for path, offset in product(options.fleets, range(options.seeds)):
        with threadpool_limits(1):
            move_rate, count = measure_stability(open_fleet(path), options.first_seed + offset)
        print(f"{path.name}: {move_rate:.2%} of devices moved per day, {count} repartitions")


if __name__ == "__main__":
    main()
