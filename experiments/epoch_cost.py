"""CPU time, bytes and round time of an epoch in which 4% of the devices train, as at 400,000.

Run it with and without experiments/sparse_collect.patch. See journal/one-convergecast.md.
"""

import argparse
import gc
import time
from dataclasses import replace

from msgspec import structs

from meshfl.simulator.light_fleet import LightFleet, plan_light_fleet
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.simulator.simulation import Simulation

GROUP_COUNT = 3
EPOCH_COUNT = 8


def measure_epochs(profile, device_count, interval_seconds):
    fleet = LightFleet(device_count, 4, GROUP_COUNT, round_interval_seconds=interval_seconds)
    options = SimulationOptions(profile=LINK_PROFILES[profile], churn_per_hour=0.05)
    plan = plan_light_fleet(fleet, options)
    sample_size = round(0.04 * device_count / GROUP_COUNT)
    plan = replace(plan, settings=structs.replace(plan.settings, training_sample_size=sample_size))
    with Simulation(plan, keep_history=False) as simulation:
        simulation.run_for(0.1)
        hosts = list(simulation.get_hosts().values())

        def run_to_epoch(number):
            simulation.run_until(lambda: hosts[0].newest_epoch.number >= number)
            byte_count = sum(host.counters.bytes_sent for host in hosts)
            microseconds = 1e6 * time.process_time()
            return microseconds / device_count, byte_count / device_count, simulation.time

        pairs = zip(run_to_epoch(5), run_to_epoch(5 + EPOCH_COUNT), strict=True)
        return [(end - start) / EPOCH_COUNT for start, end in pairs]


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", type=str)
    parser.add_argument("device_count", type=int)
    parser.add_argument("interval_seconds", type=float)
    gc.disable()
    result = measure_epochs(**vars(parser.parse_args()))
    print("{:.0f} us and {:.0f} bytes per device-epoch; {:.3f} s per epoch".format(*result))
