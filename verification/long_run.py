"""Check that a fleet keeps training under churn: rejoin times, lag and skipped versions.

    python verification/long_run.py --devices 400000 --nodes 1000 --rounds 100 --seed 1
    python verification/long_run.py --history STATE_OR_RESULTS_DIRECTORY

The first form simulates back-to-back rounds on stream links. A restart's latency is the number of
epochs decided between the device's start and its first served version. A device that stops again
or still waits at the end enters with the epochs that it has waited, if those exceed 3.
Exits 1 if the histories do not prove the promises, or if a latency or a lag exceeds 3.
"""

import argparse
import gc
import heapq
import sys
import tempfile
from collections import Counter, defaultdict
from operator import attrgetter
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from meshfl.admin.settings import build_settings, parse_assignments
from meshfl.checker.files import HISTORY_PATTERNS, find_files, read_history
from meshfl.checker.verify import verify_entries, verify_histories
from meshfl.cli.main import GC_THRESHOLD
from meshfl.protocol import history
from meshfl.protocol.settings import MAX_DEVICE_COUNT
from meshfl.report.restarts import RestartTracker
from meshfl.simulator.fleet_run import FleetSimulation, choose_worker_count
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import generate_fleet

MAX_LAG = 3


class ContinuityObserver:
    def __init__(self):
        self.epoch_counts = {}
        # By device, the epoch count of its served version.
        self.served_counts = np.full(MAX_DEVICE_COUNT, -1, np.int32)
        self.restarts, self.lags = RestartTracker(), Counter()
        self.save_times, self.wave_seconds = defaultdict(dict), defaultdict(list)

    def add_entry(self, entry):
        event, devices = entry.event, entry.devices
        if isinstance(event, history.Decide) and event.epoch not in self.epoch_counts:
            served_counts = self.served_counts[self.served_counts >= 0]
            self.lags.update((len(self.epoch_counts) - served_counts).tolist())
            self.epoch_counts[event.epoch] = len(self.epoch_counts) + 1
            self.restarts.round_count += 1
        elif isinstance(event, history.Start) and self.save_times:
            self.restarts.record_start(np.array(devices))
            self.served_counts[devices] = -1
        elif isinstance(event, history.Stop):
            self.restarts.record_stop(devices)
            self.served_counts[devices] = -1
        elif isinstance(event, history.Serve):
            self.restarts.record_serve(devices)
            self.served_counts[devices] = self.epoch_counts.get(event.version, -1)
        elif isinstance(event, history.Save):
            self.save_times[event.cluster_id].setdefault(event.version, entry.time)
        elif isinstance(event, history.WaveEnd) and self.save_times:
            self.wave_seconds[event.kind].append(event.duration_seconds)

    def print_summary(self):
        """Return whether no latency or lag exceeds MAX_LAG."""
        gaps, skipped_count = [], 0
        for times in self.save_times.values():
            gaps += np.diff(list(times.values())).tolist()
            skipped_count += sum(
                min(times) < number < max(self.epoch_counts) and number not in times
                for number in self.epoch_counts
            )
        print(f"{len(self.epoch_counts)} epochs; {skipped_count} versions skipped")
        for kind, seconds in self.wave_seconds.items():
            print_percentiles(f"Wave {kind} (s)", seconds)
        print_percentiles("Gap between a cluster's saved versions (s)", gaps)
        print("Restart latency (epochs):", latencies := self.restarts.summarize_waits())
        print(
            "Serving devices by epochs behind, at each decision:", dict(sorted(self.lags.items()))
        )
        return bool(gaps) and max(latencies["max"] or 0, *self.lags) <= MAX_LAG


def print_percentiles(name, values):
    p50, p99, worst = np.percentile(values or [np.nan], [50, 99, 100], method="higher")
    print(f"{name}: p50 {p50:.3g}, p99 {p99:.3g}, max {worst:.3g}, of {len(values):,}")


def simulate_fleet(arguments, directory, observer):
    """Yield the history round by round. Kept whole, it takes 120 MB a round at full size."""
    fleet = generate_fleet(directory, arguments.devices, seed=arguments.seed)
    overrides = {"seed": arguments.seed, "train_fraction": 0.8, "round_interval_seconds": 0}
    settings = build_settings("long-run", fleet, overrides | parse_assignments(arguments.set))
    options = SimulationOptions(
        arguments.seed,
        LINK_PROFILES[arguments.link_profile],
        churn_per_hour=arguments.churn,
        worker_count=arguments.workers or choose_worker_count(arguments.devices),
    )
    entries = []
    with FleetSimulation(
        fleet, settings, options, node_count=arguments.nodes, keep_history=False
    ) as simulation:
        simulation.entry_listeners += observer.add_entry, entries.append
        for round_number in range(1, arguments.rounds + 1):
            simulation.run_rounds(round_number)
            progress = f"Round {round_number} at {simulation.time:.2f} s; restart latency"
            print(progress, observer.restarts.summarize_waits(), file=sys.stderr, flush=True)
            yield from entries
            entries.clear()
    yield from entries


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--history", type=Path, nargs="+", help="analyze a run on real nodes")
    parser.add_argument("--devices", type=int, default=20_000)
    parser.add_argument("--nodes", type=int)
    parser.add_argument("--rounds", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--churn", type=float, default=0.05, help="fraction per hour")
    parser.add_argument("--link-profile", choices=LINK_PROFILES, default="lan")
    parser.add_argument("--set", action="append", metavar="NAME=VALUE", help="a fleet setting")
    parser.add_argument("--workers", type=int)
    arguments, observer = parser.parse_args(), ContinuityObserver()
    threadpool_limits(1)
    gc.set_threshold(GC_THRESHOLD)
    if arguments.history:
        paths = find_files(arguments.history, *HISTORY_PATTERNS)
        for entry in heapq.merge(*map(read_history, paths), key=attrgetter("time")):
            observer.add_entry(entry)
        verdict = verify_histories(paths)
    else:
        with tempfile.TemporaryDirectory() as directory:
            entries = simulate_fleet(arguments, Path(directory), observer)
            verdict = verify_entries(entries, assume_complete=True)
    print(verdict.format_text())
    sys.exit(0 if observer.print_summary() and verdict.is_mostly_proven else 1)


if __name__ == "__main__":
    main()
