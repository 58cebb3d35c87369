"""Simulate a silent 60/40 cut on radio with short rounds, and time each side's election.

python benchmarks/radio/radio_election.py --devices 200 --seeds 6
"""

import argparse
from itertools import product

from meshfl.faults.actions import SetCuts
from meshfl.protocol.history import WaveEnd
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation

HOST_COUNT = 5
ROUND_SECONDS = 20
CUT_SECONDS = 90
TIMEOUT_SECONDS = 600
# An election has ended when one wave reaches this share of the side.
REACHED_SHARE = 0.9


def measure_election(device_count, profile, seed):
    """Return the size of the side without the proposer, and the seconds until it has a root."""
    fleet = LightFleet(device_count, HOST_COUNT, 1, round_interval_seconds=ROUND_SECONDS)
    with Simulation(plan_light_fleet(fleet, SimulationOptions(seed, profile))) as simulation:
        simulation.run_for(CUT_SECONDS + seed)
        hosts = simulation.get_hosts()
        sides = [range(2 + seed % 2), range(2 + seed % 2, HOST_COUNT)]
        side = next(s for s in sides if not any(hosts[node].get_proposers() for node in s))
        devices = {index for node in side for index in hosts[node].specs}
        elections = []

        def record_election(entry):
            if isinstance(entry.event, WaveEnd) and entry.devices[0] in devices:
                elections.append(entry.event.reply_count >= REACHED_SHARE * len(devices))

        simulation.entry_listeners.append(record_election)
        start_time = simulation.time
        simulation.apply_action(SetCuts(frozenset((*product(*sides), *product(*sides[::-1])))))
        simulation.run_until(lambda: any(elections), TIMEOUT_SECONDS)
        return len(devices), simulation.time - start_time


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=200)
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="wisun-150")
    parser.add_argument("--seeds", type=int, default=6)
    arguments = parser.parse_args()
    profile = LINK_PROFILES[arguments.link_profile]
    for seed in range(arguments.seeds):
        device_count, seconds = measure_election(arguments.devices, profile, seed)
        print(f"Seed {seed}: {device_count} devices elected a root in {seconds:.0f} s", flush=True)


if __name__ == "__main__":
    main()
