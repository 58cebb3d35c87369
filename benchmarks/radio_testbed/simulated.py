"""Runs the simulator of `meshfl simulate` on a testbed's fleet, settings and radio."""

from collections import Counter
from dataclasses import replace

from benchmarks.radio_testbed.fleet import POLL_SECONDS, build_radio_profile
from meshfl.faults.actions import StartNode, StopNode
from meshfl.node.config import read_config
from meshfl.readings.fleet import open_fleet
from meshfl.simulator.fleet_run import FleetSimulation
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES


class SimulatedRun:
    """Has the methods of measure.RealRun."""

    def __init__(self, fleet, options):
        # The testbed loses each frame independently, so no burst may span two frames.
        radio = replace(build_radio_profile(options), burst_seconds=1e-6)
        profile = replace(LINK_PROFILES["wisun-150"], radio=radio)
        self.simulation = FleetSimulation(
            open_fleet(fleet.directory / "fleet"),
            read_config(fleet.get_config_path(0)).settings,
            SimulationOptions(options.seed, profile),
            node_count=options.devices,
        )

    def replay_boots(self, boot_times):
        """Start each node at the time at which the real one had finished loading."""
        for node in boot_times:
            self.simulation.apply_action(StopNode(node, "power_loss"))
        for node in sorted(boot_times, key=boot_times.get):
            self.wait_seconds(boot_times[node] - self.get_time())
            self.simulation.apply_action(StartNode(node))

    def get_time(self):
        return self.simulation.time

    def wait_seconds(self, seconds):
        self.simulation.run_for(seconds)

    def wait_for_round(self, round_number, timeout_seconds):
        deadline = self.get_time() + timeout_seconds
        while self.get_time() < deadline:
            self.wait_seconds(POLL_SECONDS)
            statuses = self.simulation.get_statuses().values()
            if all(status.serving and status.serving.round >= round_number for status in statuses):
                return True
        return False

    def count_traffic(self):
        hosts = self.simulation.get_hosts().items()
        return {"node": Counter({node: host.counters.bytes_sent for node, host in hosts})}
