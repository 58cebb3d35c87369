"""Simulate a fleet on field radio: time to model, then rounds and traffic per 15 minutes.

python benchmarks/radio/fleet_rounds.py --devices 400000 --link-profile wisun-150
python benchmarks/radio/fleet_rounds.py --devices 20000 --scenario bridges --fault cut --intervals 6
python benchmarks/radio/fleet_rounds.py --devices 2000 --line-reach 1 --churn 0
"""

import argparse
import gc
import sys
import tempfile
import time
from collections import Counter, defaultdict, deque
from pathlib import Path
from random import Random

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import shortest_path
from scipy.spatial import KDTree
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.radio.radio_faults import FAULTS, INTERVAL_SECONDS, LINK_FAULTS
from benchmarks.radio.radio_traffic import TrafficCounter
from meshfl.admin.settings import build_settings, convert_values, parse_assignments
from meshfl.checker.verify import verify_entries
from meshfl.faults.schedule import FaultSchedule, LossyLinks
from meshfl.mesh.cadence import WARM_UP_ROUND_COUNT
from meshfl.protocol import history
from meshfl.protocol.frames import MAX_DATAGRAM_BYTES
from meshfl.readings.fleet import open_fleet
from meshfl.readings.topology import write_topology
from meshfl.report.summary import build_summary, describe_delays
from meshfl.report.time_to_model import measure_time_to_model
from meshfl.simulator.fleet_run import FleetSimulation, choose_worker_count
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import SCENARIOS, generate_fleet

MAX_GENERATED_DEGREE = 100
WARM_UP_TIMEOUT_SECONDS = 20_000
# A measured interval begins this long before its round, so that it includes the check-in.
INTERVAL_LEAD_SECONDS = 60
MAX_EARLY_ROUND_COUNT = 3
# A first model needs two epochs of two waves each, and then the commit. For each traversal: the
# share of the devices that it must span, and the payload of its first packet in bytes.
TRAVERSALS = {
    "survey request": (0.99, 0),
    "signatures": (0.99, MAX_DATAGRAM_BYTES),
    "partition": (0.99, MAX_DATAGRAM_BYTES),
    "votes on the partition": (0.99, 0),
    "collect request": (0.99, 0),
    "sums": (0.99, MAX_DATAGRAM_BYTES),
    "proposal": (0.5, 600),
    "votes on the models": (0.5, 0),
    "commit": (0.99, 0),
}


def parse_arguments():
    radio_profiles = [name for name, profile in LINK_PROFILES.items() if profile.radio]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=10_000)
    parser.add_argument("--scenario", choices=SCENARIOS, default="regional")
    parser.add_argument("--degree", type=float, default=20)
    parser.add_argument("--line-reach", type=int, help="one line; a pole reaches this many ahead")
    parser.add_argument("--fleet", type=Path, help="a fleet directory, instead of generating one")
    parser.add_argument("--link-profile", choices=radio_profiles, default="wisun-150")
    parser.add_argument("--message-loss", type=float, default=0, help="on top of the profile's")
    parser.add_argument("--churn", type=float, default=0.05)
    parser.add_argument("--intervals", type=int, default=2, help="with 0, stop after round 1")
    parser.add_argument("--fault", choices=FAULTS, help="from interval 2; see radio_faults.py")
    parser.add_argument("--set", action="append", metavar="NAME=VALUE", help="a fleet setting")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--nodes", type=int)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--list-waves", action="store_true")
    parser.add_argument("--list-messages", action="store_true")
    return parser.parse_args()


def create_fleet(arguments, directory):
    if arguments.fleet:
        return open_fleet(arguments.fleet)
    fleet = generate_fleet(
        directory,
        arguments.devices,
        seed=arguments.seed,
        scenario=arguments.scenario,
        mean_degree=min(arguments.degree, MAX_GENERATED_DEGREE),
    )
    if arguments.degree > MAX_GENERATED_DEGREE:
        tree = KDTree(fleet.positions)
        radius = tree.query(fleet.positions, [int(arguments.degree) + 1])[0].mean()
        links = tree.query_pairs(radius, output_type="ndarray")
        write_topology(directory, fleet.device_ids, fleet.positions, links)
    elif arguments.line_reach:
        rows = np.arange(arguments.devices)
        steps = range(1, arguments.line_reach + 1)
        links = np.concatenate([np.column_stack([rows[:-step], rows[step:]]) for step in steps])
        write_topology(directory, fleet.device_ids, np.column_stack([50.0 * rows, rows % 2]), links)
    return open_fleet(directory)


def create_simulation(arguments, fleet):
    given = convert_values({"seed": arguments.seed, "train_fraction": 0.8})
    settings = build_settings("radio", fleet, given | parse_assignments(arguments.set))
    device_count = len(fleet.device_ids)
    options = SimulationOptions(
        arguments.seed,
        LINK_PROFILES[arguments.link_profile],
        FaultSchedule((LossyLinks(loss=arguments.message_loss),) if arguments.message_loss else ()),
        churn_per_hour=arguments.churn,
        worker_count=arguments.workers or choose_worker_count(device_count),
    )
    node_count = device_count if arguments.fault in LINK_FAULTS else arguments.nodes
    return FleetSimulation(fleet, settings, options, node_count=node_count)


def compute_floor(plan, traversals=TRAVERSALS):
    """Return the radius of the mesh in hops, and a lower bound on the time of `traversals`.

    The bound holds for any protocol that makes these traversals and forwards whole packets. It
    omits handshakes, queues, loss, disks, computation and validation.
    """
    placement, profile = plan.placement, plan.options.profile
    targets, radio = placement.neighbor_indexes, profile.radio
    graph = csr_array((np.ones(len(targets)), targets, placement.neighbor_offsets))
    hops = shortest_path(graph, unweighted=True, indices=placement.election_ranks.argmin())
    hops = hops[np.isfinite(hops)]
    byte_seconds = 8 / radio.bits_per_second / radio.unicast_share
    seconds = sum(
        np.quantile(hops, share)
        * (profile.hop_seconds + (radio.header_bytes + payload_bytes) * byte_seconds)
        for share, payload_bytes in traversals.values()
    )
    return int(hops.max()), seconds


class RadioRun:
    def __init__(self, arguments, simulation, traffic=None):
        self.first_model_bytes = None
        self._arguments = arguments
        self._simulation = simulation
        self._observer = simulation.observer
        self._actions = deque()
        self._fault_round_start = 0.0
        self._connected_counts = {}
        simulation.entry_listeners.append(self._count_connected_devices)
        self._traffic = traffic

    def run(self):
        arguments = self._arguments
        duration_seconds = arguments.intervals * INTERVAL_SECONDS
        if arguments.fault in LINK_FAULTS:
            self._schedule_fault(0, 0, duration_seconds + 3 * INTERVAL_SECONDS)
        self._finish_round(1)
        if self._simulation.plan.options.worker_count == 1:
            hosts = self._simulation.get_hosts().values()
            self.first_model_bytes = sum(host.counters.bytes_sent for host in hosts)
        if not arguments.intervals:
            return
        self._finish_round(WARM_UP_ROUND_COUNT)
        self._run_until_next_round()
        self._take_byte_counts()
        for interval in range(1, arguments.intervals + 1):
            round_seconds = self._report_interval(interval)
            if interval == 1 and arguments.fault and arguments.fault not in LINK_FAULTS:
                start_time = self._simulation.time + INTERVAL_LEAD_SECONDS
                self._schedule_fault(start_time, round_seconds[0], duration_seconds)

    def _run_until_next_round(self):
        """Stop before a round that is due. An early round, as after a rollout, moves that time."""
        for _ in range(MAX_EARLY_ROUND_COUNT + 1):
            round_start = self._list_round_starts(0)[-1]
            self._run_until(round_start + INTERVAL_SECONDS - INTERVAL_LEAD_SECONDS)
            if self._list_round_starts(0)[-1] == round_start:
                break
        print(f"Rounds before the first interval: {self._observer.completed_round}", flush=True)

    def _schedule_fault(self, start_time, round_seconds, duration_seconds):
        plan_fault, random = FAULTS[self._arguments.fault], Random(self._arguments.seed)
        actions = plan_fault(self._simulation, random, round_seconds, duration_seconds)
        self._fault_round_start = start_time
        actions.sort(key=lambda pair: pair[0])
        self._actions.extend((start_time + seconds, action) for seconds, action in actions)

    def _run_until(self, end_time, condition=lambda: False):
        simulation, actions = self._simulation, self._actions
        while actions and actions[0][0] < end_time:
            if simulation.run_until(condition, actions[0][0] - simulation.time):
                return True
            simulation.apply_action(actions.popleft()[1])
        return simulation.run_until(condition, end_time - simulation.time)

    def _finish_round(self, round_number):
        def is_finished():
            return self._observer.has_finished_round(round_number)

        if not self._run_until(WARM_UP_TIMEOUT_SECONDS, is_finished):
            sys.exit(f"round {round_number} did not finish in {WARM_UP_TIMEOUT_SECONDS} s")

    def _list_fleet_waves(self, start_time):
        """Return the waves since `start_time`, without those of small orphaned subtrees."""
        min_count = self._observer.device_count / 10
        waves = self._observer.waves
        return [
            (end, wave) for end, wave in waves if end > start_time and wave.tree_size > min_count
        ]

    def _list_round_starts(self, start_time):
        waves = self._list_fleet_waves(start_time)
        return [
            end - wave.duration_seconds
            for end, wave in waves
            if wave.kind == "collect" and 2 * wave.tree_size > self._observer.device_count
        ]

    def _take_byte_counts(self):
        """Return the bytes that each device sent since the previous call."""
        previous_counts = self._observer.get_byte_counts()
        self._simulation.record_traffic()
        return self._observer.get_byte_counts() - previous_counts

    def _describe_rounds(self, start_time, entries):
        """A round lasts from its first collect wave until 99% of its final servers serve it."""
        update_counts, serve_times, rounds = {}, defaultdict(list), []
        for entry in entries:
            if isinstance(entry.event, history.Serve):
                serve_times[entry.event.version] += [entry.time] * len(entry.devices)
        for entry in entries:
            if isinstance(event := entry.event, history.Candidate):
                update_counts[event.cluster_id] = event.update_count
            elif isinstance(event, history.Decide) and (times := serve_times.pop(event.epoch, 0)):
                round_start = min(self._list_round_starts(start_time), default=start_time)
                if self._arguments.fault == "proposer" and start_time < self._fault_round_start:
                    # A collect wave whose root died has no entry.
                    round_start = min(round_start, self._fault_round_start)
                seconds = times[len(times) * 99 // 100] - round_start
                share = sum(update_counts.values()) / self._connected_counts[event.epoch]
                text = f"{len(update_counts)} models in {seconds:.1f} s, {share:.1%} of the updates"
                rounds.append((seconds, text))
                start_time, update_counts = entry.time, {}
        return rounds

    def _count_connected_devices(self, entry):
        if isinstance(entry.event, history.Decide):
            self._connected_counts[entry.event.epoch] = self._observer.connected_count

    def _report_interval(self, interval):
        """Run one interval, and return the durations of the rounds that it completed."""
        simulation = self._simulation
        start_time, entry_count = simulation.time, len(simulation.entries)
        if self._traffic is not None:
            self._traffic.clear_counts()
        self._run_until(start_time + INTERVAL_SECONDS)
        byte_counts = self._take_byte_counts()
        rounds = self._describe_rounds(start_time, simulation.entries[entry_count:])
        mean, busiest = byte_counts[byte_counts > 0].mean(), byte_counts.max()
        print(
            f"Interval {interval}: {', '.join(text for _, text in rounds) or 'no round'}; "
            f"{len(self._list_fleet_waves(start_time))} waves; "
            f"mean {mean / 1000:.2f} kB, busiest {busiest / 1000:.1f} kB "
            f"({busiest / mean:.1f} times)",
            flush=True,
        )
        if self._traffic is not None:
            print(self._traffic.format_report())
        return [seconds for seconds, _ in rounds]


def describe_unserved_devices(entries):
    """Explain the devices that never served a version."""
    served, boot_epochs, epoch = set(), {}, 0
    for entry in entries:
        match entry.event:
            case history.Decide():
                epoch = entry.event.epoch
            case history.Serve():
                served.update(entry.devices)
            case history.Start():
                boot_epochs |= dict.fromkeys(entry.devices, epoch)
            case history.Stop():
                boot_epochs |= dict.fromkeys(entry.devices)
    counts = Counter(
        "stopped" if boot_epoch is None else f"running for {epoch - boot_epoch} epochs"
        for index, boot_epoch in boot_epochs.items()
        if index not in served
    )
    return "Never served: " + (", ".join(f"{n} {text}" for text, n in counts.items()) or "none")


def run_benchmark(arguments, fleet):
    start_time = time.monotonic()
    header_bytes = LINK_PROFILES[arguments.link_profile].radio.header_bytes
    traffic = TrafficCounter(header_bytes) if arguments.list_messages else None
    simulation = create_simulation(arguments, fleet)
    observer, run = simulation.observer, RadioRun(arguments, simulation, traffic)
    print(f"Simulated: {observer.device_count:,} devices, {arguments.link_profile}", flush=True)
    try:
        with simulation:
            run.run()
            print(describe_unserved_devices(simulation.entries), flush=True)
    finally:
        for seconds, wave in observer.waves if arguments.list_waves else ():
            print(
                f"{seconds:8.1f} s  {wave.kind} {wave.tree_size} in {wave.duration_seconds:.1f} s"
            )
    fields = simulation.get_report_fields()
    summary = build_summary(observer, fleet, simulation.plan.settings)
    for line in describe_delays(summary):
        print(line)
    print(f"{len(observer.heads)} clusters, adjusted Rand index {summary['adjusted_rand_index']}")
    print(
        f"Sessions opened per device: {2 * fields['handshake_count'] / observer.device_count:.2f}"
    )
    if run.first_model_bytes:
        print(f"Sent until round 1: {run.first_model_bytes / observer.device_count / 1000:.1f} kB")
    print(f"Longest radio queue: {fields['longest_radio_queue_seconds']:.1f} s")
    print(
        f"Wall time (measured): {time.monotonic() - start_time:.0f} s "
        f"on {simulation.plan.options.worker_count} workers; {fields['message_count']:,} messages",
        flush=True,
    )
    verdict = verify_entries(simulation.entries, assume_complete=True)
    print(verdict.format_text(), flush=True)
    print("Floor (computed): {} hops, {:.1f} s to a model".format(*compute_floor(simulation.plan)))
    result = measure_time_to_model(observer, fleet, simulation.plan.settings, simulation.read_model)
    print(result.format_text())
    return verdict.passed and result.seconds is not None


def main():
    arguments = parse_arguments()
    threadpool_limits(1)
    # The history holds millions of entries, which full collections would traverse.
    gc.set_threshold(200_000)
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(0 if run_benchmark(arguments, create_fleet(arguments, Path(directory))) else 1)


if __name__ == "__main__":
    main()
