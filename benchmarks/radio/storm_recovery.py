"""Simulate a blackout that destroys random devices, and time the operator's way out of the pause.

python -m benchmarks.radio.storm_recovery --devices 2000
"""

import argparse
import sys
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.radio.mesh_queries import WARM_UP_SECONDS, count_sent_bytes, list_absent_devices
from meshfl.admin.recovery import EPOCH_STRIDE
from meshfl.faults.actions import SetDeviceRunning
from meshfl.protocol.history import Serve
from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation

ROUND_INTERVAL_SECONDS = 900
PAUSE_SECONDS = 3600


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--destroyed-share", type=float, default=0.3)
    parser.add_argument("--link-profile", default="wisun-150", choices=LINK_PROFILES)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    fleet = LightFleet(arguments.devices, 1, round_interval_seconds=ROUND_INTERVAL_SECONDS)
    options = SimulationOptions(arguments.seed, LINK_PROFILES[arguments.link_profile])
    indexes = range(arguments.devices)
    survivor_count = round((1 - arguments.destroyed_share) * arguments.devices)
    survivors, serving = Random(arguments.seed).sample(indexes, survivor_count), set()

    def add_entry(entry):
        if isinstance(entry.event, Serve) and entry.event.version > EPOCH_STRIDE:
            serving.update(entry.devices)

    with Simulation(plan_light_fleet(fleet, options), keep_history=False) as simulation:
        simulation.entry_listeners.append(add_entry)
        simulation.run_for(WARM_UP_SECONDS)
        for devices, is_running in ((indexes, False), (survivors, True)):
            for index in devices:
                simulation.apply_action(SetDeviceRunning(0, index, is_running))
            simulation.run_for(PAUSE_SECONDS)
        absent, pages = list_absent_devices(simulation, survivors[0])
        print(
            f"list: {len(absent):,} absent, {len(absent.keys() & survivors)} of them running, "
            f"in {sum(page.seconds for page in pages):.0f} s"
        )
        start_time, start_bytes = simulation.time, count_sent_bytes(simulation)
        simulation.declare_destroyed(0, sorted(absent.keys() - survivors), EPOCH_STRIDE)
        for share in (0.99, 1):
            count = share * survivor_count
            simulation.run_until(lambda count=count: len(serving) >= count, PAUSE_SECONDS)
            kilobytes = (count_sent_bytes(simulation) - start_bytes) / survivor_count / 1000
            print(
                f"{len(serving):,} of {survivor_count:,} survivors serve a new version after "
                f"{simulation.time - start_time:.0f} s and {kilobytes:.1f} kB per device"
            )


if __name__ == "__main__":
    main()
