"""A mesh cut under churn: the simple design forks the clusters' models, and meshfl does not.

    python verification/split_cluster.py --devices 1000

Both designs train real models in the simulator, with 5% churn per hour, through a 60/40 cut.
"""

import argparse
import logging
import sys
import tempfile
from collections import defaultdict
from contextlib import nullcontext
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from meshfl.checker.verify import verify_entries
from meshfl.faults.schedule import FaultSchedule, Partition
from meshfl.protocol.history import Serve
from meshfl.protocol.settings import FleetSettings
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.synthetic.generator import generate_fleet
from verification.unsafe_variants import remove_quorums

# For churn, one round stands for 15 minutes whatever the interval.
ROUND_INTERVAL_SECONDS = 10
# The cut separates 4 of the 10 nodes. With a duration in rounds, the early rounds of one side could
# end it before a round is due on the other.
CUT = Partition(sides=((0, 1, 2, 3),), at_round=3, duration_seconds=4 * ROUND_INTERVAL_SECONDS)


def simulate_cut(fleet, seed, worker_count):
    settings = FleetSettings(fleet_id="split", round_interval_seconds=ROUND_INTERVAL_SECONDS)
    options = SimulationOptions(
        seed, faults=FaultSchedule((CUT,)), churn_per_hour=0.05, worker_count=worker_count
    )
    with FleetSimulation(fleet, settings, options, node_count=10) as simulation:
        simulation.run_rounds(CUT.at_round)
        simulation.run_for(CUT.duration_seconds + 3 * ROUND_INTERVAL_SECONDS)
    return simulation.entries


def count_forks(entries):
    """Return the numbers of version names, of those with two models, and of their servers."""
    hashes, devices = defaultdict(set), defaultdict(set)
    for entry in entries:
        if isinstance(entry.event, Serve):
            name = entry.event.cluster_id, entry.event.version
            hashes[name].add(entry.event.model_hash)
            devices[name].update(entry.devices)
    forked = [name for name in hashes if len(hashes[name]) > 1]
    return len(hashes), len(forked), len(set().union(*map(devices.get, forked)))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int, default=1)
    arguments = parser.parse_args()
    # Each halted device logs the fork.
    logging.disable()
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(Path(directory, "fleet"), arguments.devices, seed=arguments.seed)
        for design, apply_design in (("simple design", remove_quorums), ("meshfl", nullcontext)):
            with apply_design():
                entries = simulate_cut(fleet, arguments.seed, arguments.workers)
            name_count, forked_count, device_count = count_forks(entries)
            verdict = verify_entries(entries, assume_complete=True)
            print(
                f"{design}: {forked_count} of {name_count} version names have two models, served "
                f"by {device_count:,} devices; checker: {verdict.status}",
                *(violation.rule for violation in verdict.violations),
                flush=True,
            )
    sys.exit(verdict.exit_code)


if __name__ == "__main__":
    main()
