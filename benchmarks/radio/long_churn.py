"""Simulate days of permanent churn and mesh cuts on field radio, and count the saving rounds.

A round is a 15-minute interval. It has a majority if, throughout, one mesh component holds more
than half of the devices that exist. That definition does not depend on the protocol's roster.

python benchmarks/radio/long_churn.py --hours 48
"""

import argparse
import sys
from collections import deque
from dataclasses import dataclass
from random import Random

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.checker.verify import Verdict, verify_entries
from meshfl.faults.actions import ReplaceDevice, SetCuts
from meshfl.faults.churn import NOMINAL_ROUND_SECONDS, ROUNDS_PER_HOUR
from meshfl.faults.schedule import FaultSchedule, Partition
from meshfl.mesh.cadence import WARM_UP_ROUND_COUNT
from meshfl.protocol.history import Propose, Save
from meshfl.simulator.durability import DurabilityCheck
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from meshfl.synthetic.geometry import label_components

REQUIRED_SHARE = 0.95
CUT_INTERVAL_HOURS = 3
# The first rounds run back to back in about this time. Each gets a whole round's churn.
WARM_UP_SECONDS = 60


@dataclass
class ChurnResult:
    majority_round_count: int = 0
    # Rounds with a majority in which some cluster, and in which every cluster, saved a version.
    saving_round_count: int = 0
    complete_round_count: int = 0
    replacement_count: int = 0
    largest_roster_size: int = 0
    lost_version_count: int = 0
    verdict: Verdict | None = None

    @property
    def passed(self):
        is_live = self.saving_round_count >= REQUIRED_SHARE * self.majority_round_count
        return is_live and self.verdict.passed and not self.lost_version_count


def draw_cuts(hours, node_count, seed):
    """Return a two-way or three-way cut of 10 to 90 minutes in every CUT_INTERVAL_HOURS."""
    random, cuts = Random(seed), []
    for hour in range(0, hours, CUT_INTERVAL_HOURS):
        first, second = sorted(random.sample(range(1, node_count), 2))
        sides = (tuple(range(first)), tuple(range(first, second)))
        cuts.append(
            Partition(
                sides=sides[: random.choice([1, 1, 2])],
                at_seconds=3600 * (hour + random.uniform(0.2, 1.2)),
                duration_seconds=60 * random.uniform(10, 90),
            )
        )
    return cuts


def draw_replacements(device_count, hours, churn_per_hour, seed):
    """Return (time, site) in order of time. Their number depends on neither `seed` nor the run."""
    random, replacements = Random(f"{seed}/replacements"), []
    count_per_round = churn_per_hour * device_count / ROUNDS_PER_HOUR
    periods = (WARM_UP_SECONDS, WARM_UP_ROUND_COUNT), (3600 * hours, ROUNDS_PER_HOUR * hours)
    for end_seconds, round_count in periods:
        replacements += [
            (random.uniform(0, end_seconds), random.randrange(device_count))
            for _ in range(round(count_per_round * round_count))
        ]
    return sorted(replacements)


def has_majority(placement, blocked_pairs):
    device_count = len(placement.device_ids)
    sources = np.repeat(np.arange(device_count), np.diff(placement.neighbor_offsets))
    links = np.column_stack([sources, placement.neighbor_indexes])
    is_up = [tuple(pair) not in blocked_pairs for pair in placement.get_nodes(links).tolist()]
    return 2 * np.bincount(label_components(device_count, links[is_up])).max() > device_count


def simulate_churn(device_count, node_count, hours, churn_per_hour, seed):
    replacements = deque(draw_replacements(device_count, hours, churn_per_hour, seed))
    faults = FaultSchedule(tuple(draw_cuts(hours, node_count, seed)))
    fleet = LightFleet(
        device_count, node_count, group_count=4, round_interval_seconds=NOMINAL_ROUND_SECONDS
    )
    options = SimulationOptions(seed, LINK_PROFILES["wisun-150"], faults)
    simulation = Simulation(plan_light_fleet(fleet, options))
    durability, result = DurabilityCheck(simulation), ChurnResult()
    observed, cuts, cluster_ids = [], [frozenset()], set()
    simulation.action_listeners.append(observed.append)
    simulation.entry_listeners.append(lambda entry: observed.append(entry.event))
    with simulation:
        for round_number in range(1, hours * ROUNDS_PER_HOUR + 1):
            observed.clear()
            end_time = round_number * NOMINAL_ROUND_SECONDS
            while replacements and replacements[0][0] < end_time:
                time, site = replacements.popleft()
                simulation.run_for(time - simulation.time)
                simulation.apply_action(ReplaceDevice(site))
            simulation.run_for(end_time - simulation.time)
            cuts = cuts[-1:] + [cut.blocked_pairs for cut in observed if isinstance(cut, SetCuts)]
            saved_ids = {save.cluster_id for save in observed if isinstance(save, Save)}
            for proposal in (event for event in observed if isinstance(event, Propose)):
                cluster_ids = {head.cluster_id for head in proposal.heads}
                roster_size = sum(stop - start for start, stop in proposal.roster)
                result.largest_roster_size = max(result.largest_roster_size, roster_size)
            result.replacement_count += sum(isinstance(a, ReplaceDevice) for a in observed)
            if all(has_majority(simulation.plan.placement, pairs) for pairs in cuts):
                result.majority_round_count += 1
                result.saving_round_count += bool(saved_ids)
                result.complete_round_count += saved_ids >= cluster_ids
                if not saved_ids:
                    print(f"round {round_number} had a majority and saved nothing", file=sys.stderr)
            if round_number % (6 * ROUNDS_PER_HOUR) == 0:
                print(f"{round_number // ROUNDS_PER_HOUR} of {hours} hours", file=sys.stderr)
    result.lost_version_count = len(list(durability.find_losses()))
    result.verdict = verify_entries(simulation.entries, assume_complete=True)
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=500)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--hours", type=int, default=48)
    parser.add_argument("--churn", type=float, default=0.05)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    threadpool_limits(1)
    result = simulate_churn(
        arguments.devices, arguments.nodes, arguments.hours, arguments.churn, arguments.seed
    )
    print(result.verdict.format_text())
    print(
        f"{result.replacement_count:,} devices replaced; largest roster "
        f"{result.largest_roster_size:,}; {result.lost_version_count} lost versions"
    )
    majority_count = result.majority_round_count
    print(
        f"Of {majority_count} rounds with a majority (simulated), every cluster saved a version in "
        f"{result.complete_round_count / majority_count:.1%}, and at least one in "
        f"{result.saving_round_count / majority_count:.1%}"
    )
    sys.exit(0 if result.passed else 1)


if __name__ == "__main__":
    main()
