"""Run fleet_rounds.py, and measure the CPU time that each device spends on building candidates.

python benchmarks/radio/aggregation_modes.py --devices 4000 \\
        --set aggregation_mode=cluster-aggregators

It takes the options of fleet_rounds.py, and also `--fault aggregator`. It runs on one worker.
The simulator charges no virtual time for building candidates.
"""

import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.radio import fleet_rounds as radio
from benchmarks.radio.radio_faults import FAULTS, set_running
from meshfl.cluster_trees import delegation_task as delegation
from meshfl.device import validation
from meshfl.mesh.cadence import WARM_UP_ROUND_COUNT
from meshfl.protocol.history import Candidate
from meshfl.rounds.candidates import build_candidate_sets


def kill_aggregator(simulation, random, round_seconds, duration_seconds):
    """The aggregator of a random cluster dies in the first half of a round, with its sums."""
    candidates = (e.event for e in simulation.entries if isinstance(e.event, Candidate))
    aggregators = {candidate.cluster_id: candidate.aggregator for candidate in candidates}
    index = random.choice([index for index in aggregators.values() if index is not None])
    return [(random.uniform(0.25, 0.5) * round_seconds, set_running(simulation, index, False))]


def measure_solvers():
    """Return, by round and device, the clusters that the device solved and its CPU seconds."""
    cluster_counts, cpu_seconds = defaultdict(Counter), defaultdict(Counter)

    def build_and_measure(inputs, models, *arguments):
        start_time = time.process_time()
        candidate_sets = build_candidate_sets(inputs, models, *arguments)
        round_number = max(entry.head.round for entry in inputs.entries)
        cpu_seconds[round_number][models] += time.process_time() - start_time
        cluster_counts[round_number][models] += len(candidate_sets)
        return candidate_sets

    for module in (validation, delegation):
        module.build_candidate_sets = build_and_measure
    return cluster_counts, cpu_seconds


def compute_steady_maximum(table):
    """Return the median of the busiest device's value, over the rounds after the warm-up."""
    return median(max(row.values()) for key, row in table.items() if key >= WARM_UP_ROUND_COUNT)


def main():
    FAULTS["aggregator"] = kill_aggregator
    tables = measure_solvers()
    sys.argv += ["--workers", "1"]
    try:
        radio.main()
    finally:
        if WARM_UP_ROUND_COUNT in tables[0]:
            count, seconds = map(compute_steady_maximum, tables)
            print(
                f"Busiest solver in a round: {count} clusters, {1000 * seconds:.1f} ms (measured)"
            )


if __name__ == "__main__":
    main()
