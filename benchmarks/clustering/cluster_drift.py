"""Replay one day of readings per round in the simulator, and list how the clusters follow.

    python benchmarks/clustering/cluster_drift.py --devices 1000
    python benchmarks/clustering/cluster_drift.py --scenarios regional nuisance

The fleet starts with 14 of 56 days. The drift scenarios change on day 14.
"""

import argparse
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering.cluster_pipeline import score_clusters
from meshfl.checker.verdict import Verdict
from meshfl.checker.verify import verify_entries
from meshfl.protocol.settings import FleetSettings
from meshfl.readings.series import DAY_SECONDS
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.synthetic.generator import SCENARIOS, generate_fleet
from meshfl.synthetic.scenarios import CHANGE_FRACTION

DEFAULT_SCENARIOS = ["regional", "drift-move", "drift-new-kind", "drift-merge", "late-start"]
DAY_COUNT = 56
FIRST_DAY = round(CHANGE_FRACTION * DAY_COUNT)


@dataclass
class Replay:
    # By device index.
    labels: list[str]
    # Days of readings -> the cluster of each device, or None while it has too little history.
    clusters: dict[int, list[str | None]]
    verdict: Verdict

    def count_moves(self):
        return sum(
            old is not None and old != new
            for before, after in pairwise(self.clusters.values())
            for old, new in zip(before, after, strict=True)
        )


def run_to_epoch(simulation, epoch):
    simulation.run_rounds(None, should_stop=lambda: simulation.observer.epoch >= epoch)


def replay_scenario(directory, scenario, device_count, *, seed=0, days_per_round=1):
    fleet = generate_fleet(directory, device_count, days=DAY_COUNT, seed=seed, scenario=scenario)
    settings = FleetSettings(
        fleet_id="drift", seed=seed, train_fraction=CHANGE_FRACTION, round_interval_seconds=0
    )
    replay_steps = days_per_round * DAY_SECONDS // fleet.step_seconds
    clusters = {}
    options = SimulationOptions(seed)
    with FleetSimulation(fleet, settings, options, replay_steps=replay_steps) as simulation:
        # The replay follows epochs. Rounds would not do, since a new cluster restarts at round 0.
        for epoch, day in enumerate(range(FIRST_DAY, DAY_COUNT + 1, days_per_round), 2):
            run_to_epoch(simulation, epoch)
            clusters[day] = [
                None if status.state == "insufficient_history" else status.cluster_id
                for _, status in sorted(simulation.get_statuses().items())
            ]
    labels = fleet.load_labels()
    verdict = verify_entries(simulation.entries, assume_complete=True)
    return Replay([labels[row] for row in simulation.plan.placement.rows], clusters, verdict)


def report_replay(replay):
    """Print the member counts of each day on which they changed. Return whether the run passed."""
    previous_counts = None
    for day, clusters in replay.clusters.items():
        counts = sorted(Counter(cluster_id or "none" for cluster_id in clusters).items())
        if counts != previous_counts:
            print(f"  day {day}:", *(f"{cluster_id}={count}" for cluster_id, count in counts))
        previous_counts = counts
    score = score_clusters(replay.labels, clusters)
    move_rate = replay.count_moves() / len(clusters) / (DAY_COUNT - FIRST_DAY)
    print(
        f"  {move_rate:.3%} of devices moved per day; at the end {score.cluster_count} clusters for"
        f" {score.group_count} groups, ARI {score.rand_index:.3f}; checker {replay.verdict.status}"
    )
    return score.is_passed and replay.verdict.passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=DEFAULT_SCENARIOS)
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    outcomes = []
    for scenario in options.scenarios:
        print(scenario, flush=True)
        with threadpool_limits(1), tempfile.TemporaryDirectory() as directory:
            replay = replay_scenario(directory, scenario, options.devices, seed=options.seed)
        outcomes.append(report_replay(replay))
    sys.exit(not all(outcomes))


if __name__ == "__main__":
    main()
