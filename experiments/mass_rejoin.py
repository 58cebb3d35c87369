"""Restart latency if many one-device nodes return together to a deep mesh under churn.

    python -m experiments.mass_rejoin SEED RESTARTED_COUNT CHURN_PER_HOUR

The fleet is that of `deep_rejoin`. Its devices share no nonce, as if each had a node of its own.
See journal/bugs/one-device-nodes-overflow-the-marker-list.md.
"""

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path
from unittest.mock import patch

sys.path.insert(0, str(Path(__file__).parents[1]))

from meshfl.cli.main import GC_THRESHOLD
from meshfl.consensus.freshness import FreshnessRelay
from meshfl.faults.actions import StartNode, StopNode
from meshfl.protocol.history import Decide, Serve, Start, Stop
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation
from meshfl.synthetic import geometry

DEVICE_COUNT, NODE_COUNT = 20_000, 50


def disable_shared_nonces():
    initialize = FreshnessRelay.__init__
    return patch.object(FreshnessRelay, "__init__", lambda *args: initialize(*args[:-1]))


class WaitCounter:
    """Counts the restarts by the epochs from their start to their first version."""

    def __init__(self):
        self.epochs, self.starts, self.counts = set(), {}, Counter()

    def add_entry(self, entry):
        if isinstance(entry.event, Decide):
            self.epochs.add(entry.event.epoch)
        elif isinstance(entry.event, Start) and self.epochs:
            self.starts |= dict.fromkeys(entry.devices, len(self.epochs))
        elif isinstance(entry.event, Serve | Stop):
            for start in filter(None, (self.starts.pop(index, None) for index in entry.devices)):
                if isinstance(entry.event, Serve):
                    self.counts[len(self.epochs) - start] += 1


def main(seed, restarted_count, churn_per_hour):
    gc.set_threshold(GC_THRESHOLD)
    geometry.LINE_ASPECT_RATIO = 100
    fleet = LightFleet(DEVICE_COUNT, NODE_COUNT, 4, "line", round_interval_seconds=0)
    options = SimulationOptions(seed, LINK_PROFILES["datacenter"], churn_per_hour=churn_per_hour)
    nodes, counter = range(restarted_count * NODE_COUNT // DEVICE_COUNT), WaitCounter()
    plan = plan_light_fleet(fleet, options)
    with disable_shared_nonces(), Simulation(plan, keep_history=False) as simulation:

        def run_rounds(round_count):
            last_count = len(counter.epochs) + round_count
            assert simulation.run_until(lambda: len(counter.epochs) >= last_count, 300)

        simulation.entry_listeners.append(counter.add_entry)
        run_rounds(2)
        for node in nodes:
            simulation.apply_action(StopNode(node, "power_loss"))
        run_rounds(1)
        for node in nodes:
            simulation.apply_action(StartNode(node))
        run_rounds(6)
    print("Restarts by the epochs until their first version:", dict(sorted(counter.counts.items())))
    print(
        "Still waiting for over 3:",
        sum(len(counter.epochs) - n > 3 for n in counter.starts.values()),
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("restarted_count", type=int)
    parser.add_argument("churn_per_hour", type=float)
    main(**vars(parser.parse_args()))
