"""Count the simulated epochs in which churn alone costs some cluster its version.

python benchmarks/runtime/skipped_versions.py --link-profile wisun-150 --round-interval 900
"""

import argparse

from meshfl.device import collect_retry
from meshfl.protocol.history import Decide, Propose, WaveEnd
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation

WARM_UP_EPOCH_COUNT = 2


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=200)
    parser.add_argument("--epochs", type=int, default=1000)
    parser.add_argument("--churn", type=float, default=0.05)
    parser.add_argument("--round-interval", type=float, default=0)
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="lan")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--no-retry", action="store_true", help="never repeat a collect wave")
    arguments = parser.parse_args()
    if arguments.no_retry:
        collect_retry.MAX_RETRY_COUNT = 0
    fleet = LightFleet(arguments.devices, 4, 5, round_interval_seconds=arguments.round_interval)
    profile = LINK_PROFILES[arguments.link_profile]
    options = SimulationOptions(arguments.seed, profile, churn_per_hour=arguments.churn)
    proposals, decided, collect_seconds = {}, {}, []

    def observe_entry(entry):
        match event := entry.event:
            case Propose():
                proposals[event.epoch_hash] = event
            case Decide() if event.epoch > WARM_UP_EPOCH_COUNT:
                decided[event.epoch] = proposals[event.epoch_hash]
            case WaveEnd(kind="collect"):
                collect_seconds.append(event.duration_seconds)

    with Simulation(plan_light_fleet(fleet, options), keep_history=False) as simulation:
        simulation.entry_listeners.append(observe_entry)
        simulation.run_until(lambda: len(decided) >= arguments.epochs)
    skipping = [n for n, record in decided.items() if any(h.version != n for h in record.heads)]
    print(f"{len(skipping)} of {len(decided)} epochs skip a cluster: {skipping}")
    print(f"{len(collect_seconds)} collect waves, the longest {max(collect_seconds):.1f} s")


if __name__ == "__main__":
    main()
