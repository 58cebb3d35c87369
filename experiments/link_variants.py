"""Compare settings of the link layer under the real protocol, one change at a time.

Each run simulates a cold start and the 3 warm-up rounds under 5% churn per hour.
"""

import argparse
import tempfile
from functools import partial
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.host.packet_exchange import FieldLinkOptions
from meshfl.mesh.link import WINDOW_PACKET_COUNT, LinkOptions
from meshfl.protocol.settings import FleetSettings
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import generate_fleet

# The options and the window, in packets per link.
VARIANTS = {
    "default": (LinkOptions(), WINDOW_PACKET_COUNT),
    "immediate acknowledgments": (LinkOptions(ack_delay_seconds=0.0), WINDOW_PACKET_COUNT),
    "acknowledgments after 0.5 s": (LinkOptions(ack_delay_seconds=0.5), WINDOW_PACKET_COUNT),
    "no early retries": (LinkOptions(early_retry_count=0), WINDOW_PACKET_COUNT),
    "3 attempts": (LinkOptions(attempt_count=3), WINDOW_PACKET_COUNT),
    "timeouts ignore queued bytes": (LinkOptions(seconds_per_byte=0.0), WINDOW_PACKET_COUNT),
    "stop and wait": (LinkOptions(), 1),
}


def measure_run(fleet, profile, seed):
    """Return the seconds until round 3 is served, and the mean kB sent per device."""
    options = SimulationOptions(seed, profile, churn_per_hour=0.05)
    with FleetSimulation(fleet, FleetSettings(fleet_id="links"), options) as simulation:
        simulation.run_rounds(3)
        byte_count = sum(host.counters.bytes_sent for host in simulation.get_hosts().values())
    return simulation.observer.rounds[2].elapsed_seconds, byte_count / len(fleet.device_ids) / 1e3


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=250)
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="wisun-150")
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    profile = LINK_PROFILES[arguments.link_profile]
    threadpool_limits(1)
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(directory, arguments.devices, days=7)
        for name, (link, window) in VARIANTS.items():
            create_options = partial(FieldLinkOptions, link=link)
            with (
                patch("meshfl.simulator.process.FieldLinkOptions", create_options),
                patch("meshfl.mesh.link.WINDOW_PACKET_COUNT", window),
            ):
                runs = [measure_run(fleet, profile, seed) for seed in range(arguments.seeds)]
            (seconds, kilobytes), worst_seconds = np.median(runs, axis=0), max(runs)[0]
            print(f"{name}: {seconds:.0f} s (worst {worst_seconds:.0f}), {kilobytes:.1f} kB")


if __name__ == "__main__":
    main()
