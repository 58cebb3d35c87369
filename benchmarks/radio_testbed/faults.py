"""Checks the promises over HTTP while nodes on the radio testbed fail under load.

    python -m benchmarks.radio_testbed.faults [--devices 250] [--loss 0.1] [--faults cut kills]

Exits like verification.promise_check.check. No failure is announced to the neighbors.
"""

import argparse
import csv
import subprocess
import sys
import time
from random import Random

from benchmarks.radio_testbed.fleet import add_fleet_options, open_testbed, provision_fleet
from verification.promise_check.check import check_files
from verification.promise_check.fault_log import log_event, prepare_node
from verification.promise_check.stored_readings import record_stored_readings

KILLED_FRACTION = 0.1
ONE_WAY_FRACTION = 0.2
MINORITY_FRACTION = 0.4
# Each healthy phase lasts for the settling time and this many rounds, in which progress is checked.
OBSERVED_ROUND_COUNT = 2
# The load client's requests to all nodes together.
POLLS_PER_SECOND = POSTS_PER_SECOND = 40
# The client posts readings faster than real time, and nodes refuse future ones.
READINGS_AGE_SECONDS = 365 * 86400


class FaultRun:
    def __init__(self, fleet, options):
        self._fleet, self._random = fleet, Random(options.seed)
        self._round_seconds = options.round_seconds
        self._phase_seconds = options.settling_seconds + OBSERVED_ROUND_COUNT * self._round_seconds

    def start_node(self, node, disk):
        directory, config_path = self._fleet.directory, self._fleet.get_config_path(node)
        command = prepare_node(directory, disk, config_path, directory / f"node-{node}")
        self._fleet.start_node(node, command)

    def run_phase(self, kind, minority=()):
        log_event(self._fleet.directory, kind, [f"node-{node}" for node in minority])
        time.sleep(self._phase_seconds)
        rounds = list(map(self._fleet.get_served_round, self._fleet.processes))
        print(f"  after the {kind} phase: rounds {min(rounds)} to {max(rounds)}", flush=True)

    def inject_kills(self):
        """Kill the proposer and random nodes, and return them on the same, old or empty disks."""
        fleet = self._fleet
        proposers = [node for node in fleet.nodes if fleet.clients[node].get_summary().proposer_ids]
        sample = self._random.sample(fleet.nodes, round(KILLED_FRACTION * len(fleet.nodes)))
        nodes = sorted({*proposers, *sample})
        fleet.kill_nodes(nodes)
        self.run_phase("faults")
        for node in nodes:
            self.start_node(node, self._random.choice(["same", "same", "old", "empty"]))

    def inject_cut(self):
        with (self._fleet.directory / "fleet/devices.csv").open() as file:
            positions = [float(row["x"]) for row in csv.DictReader(file)]
        nodes = sorted(self._fleet.nodes, key=positions.__getitem__)
        minority = set(nodes[: round(MINORITY_FRACTION * len(nodes))])
        self._fleet.medium.blocked_links = {
            (source, target)
            for link in self._fleet.links
            for source, target in (link, link[::-1])
            if (source in minority) != (target in minority)
        }
        self.run_phase("cut", minority)

    def inject_one_way_links(self):
        links = self._fleet.links
        sample = self._random.sample(links, round(ONE_WAY_FRACTION * len(links)))
        self._fleet.medium.blocked_links = {tuple(self._random.sample(link, 2)) for link in sample}
        # The other links still connect the mesh, so everything must work as in a healthy one.
        self.run_phase("healthy")

    def inject_blackout(self):
        self._fleet.kill_nodes(self._fleet.nodes)
        for node in self._random.sample(self._fleet.nodes, len(self._fleet.nodes)):
            self.start_node(node, "same")


FAULTS = {
    "kills": FaultRun.inject_kills,
    "cut": FaultRun.inject_cut,
    "one-way": FaultRun.inject_one_way_links,
    "blackout": FaultRun.inject_blackout,
}


def start_load_client(fleet):
    command = [sys.executable, "-m", "verification.promise_check.load_client"]
    command += [fleet.directory / "requests.record", *(client.url for client in fleet.clients)]
    command += ["--token-file", fleet.state_directory / "api.token"]
    for node in range(len(fleet.nodes)):
        command += ["--write-token-file", fleet.get_config_path(node).with_name("write.token")]
    command += ["--ca-file", fleet.state_directory / "ca.crt"]
    command += ["--posts-per-second", str(POSTS_PER_SECOND / len(fleet.nodes))]
    command += ["--poll-seconds", str(len(fleet.nodes) / POLLS_PER_SECOND)]
    return subprocess.Popen(command)


def run_faults(fleet, options):
    run = FaultRun(fleet, options)
    for node in fleet.nodes:
        run.start_node(node, "formatted")
    client = start_load_client(fleet)
    try:
        fleet.wait_for_round(1, options.timeout_seconds)
        for name in options.faults:
            print(name, flush=True)
            log_event(fleet.directory, "faults")
            FAULTS[name](run)
            fleet.medium.blocked_links = set()
            run.run_phase("healthy")
        client.terminate()
        client.wait()
    finally:
        client.kill()


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    add_fleet_options(parser)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    parser.add_argument("--round-seconds", type=float, default=20)
    parser.add_argument(
        "--settling-seconds",
        type=float,
        default=90,
        help="time to notice a silent failure or its end, and to catch up",
    )
    options = parser.parse_args()
    options.init_arguments += ["--round-interval", str(options.round_seconds)]
    with open_testbed(options.devices, options) as fleet:
        provision_fleet(fleet, options, time.time() - READINGS_AGE_SECONDS)
        run_faults(fleet, options)
        fleet.kill_nodes(fleet.nodes)
        directory = fleet.directory
        for node in fleet.nodes:
            data_directory = directory / f"node-{node}/data"
            record_stored_readings(directory, fleet.get_config_path(node), data_directory)
        results = check_files(directory / "requests.record", directory, options.settling_seconds)
    sys.exit(results.get_exit_code())


if __name__ == "__main__":
    main()
