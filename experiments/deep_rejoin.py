"""Restart latency on paths as long as those of 400,000 devices, at a twentieth of the cost.

    python -m experiments.deep_rejoin SEED ROUND_COUNT CHURN_PER_HOUR

The fleet is a 100:1 strip of 20,000 devices with a trivial model. See journal/rejoining.md.
"""

import argparse
import gc
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

from meshfl.checker.verify import verify_entries
from meshfl.cli.main import GC_THRESHOLD
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from meshfl.synthetic import geometry
from verification.long_run import ContinuityObserver


def main(seed, round_count, churn_per_hour):
    gc.set_threshold(GC_THRESHOLD)
    geometry.LINE_ASPECT_RATIO = 100
    fleet = LightFleet(20_000, 50, 4, "line", round_interval_seconds=0)
    options = SimulationOptions(seed, LINK_PROFILES["datacenter"], churn_per_hour=churn_per_hour)
    observer = ContinuityObserver()
    with Simulation(plan_light_fleet(fleet, options)) as simulation:
        simulation.entry_listeners.append(observer.add_entry)
        simulation.run_until(lambda: observer.restarts.round_count >= round_count)
    print(verify_entries(simulation.entries, assume_complete=True).format_text())
    observer.print_summary()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("round_count", type=int)
    parser.add_argument("churn_per_hour", type=float)
    main(**vars(parser.parse_args()))
