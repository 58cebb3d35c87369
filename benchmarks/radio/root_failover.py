"""Simulate the death of the root on radio, and time the next saved version.

python benchmarks/radio/root_failover.py --devices 8000 --link-profiles wisun-50 --seeds 20

Each fleet has a link survey and 5% restarts an hour. Its root dies for good at a random time of the
third round. The bound is the detection plus two usual rounds. With `--keep-root`, the first
`--rounds` rounds are timed instead. `--aspect-ratio` applies to the mesh `rural-line`.
"""

import argparse
import gc
import math
import statistics
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from random import Random

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.radio_field.cases import Case
from benchmarks.radio_field.meshes import create_fleet
from benchmarks.radio_field.run import create_simulation
from meshfl.checker.verify import verify_entries
from meshfl.faults.actions import SetDeviceRunning
from meshfl.protocol.history import Propose, Save, WaveEnd
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic import geometry

RADIO_PROFILES = [name for name, profile in LINK_PROFILES.items() if profile.radio]
TIMEOUT_SECONDS = 3600
# A death counts as detected once a tree with this share of the fleet starts a wave.
LARGE_TREE_SHARE = 0.05


class RoundLog:
    """A round lasts from the start of the first collect wave of its epoch until its save."""

    def __init__(self, simulation, device_count):
        self._simulation, self._device_count = simulation, device_count
        self._start_time, self._version = math.inf, 0
        self.root, self.save_time = None, 0.0
        self.round_seconds = []
        # The start time and the root of each wave of a large tree.
        self.wave_starts = []
        simulation.entry_listeners.append(self._add_entry)

    def _add_entry(self, entry):
        event = entry.event
        if isinstance(event, WaveEnd):
            start_time = entry.time - event.duration_seconds
            if event.reply_count > LARGE_TREE_SHARE * self._device_count:
                self.wave_starts.append((start_time, entry.devices[0]))
            if event.kind == "collect" and 4 * event.reply_count > self._device_count:
                self._start_time = min(self._start_time, start_time)
        elif isinstance(event, Propose):
            self.root = entry.devices[0]
            if not any(head.version for head in event.heads if head.round):
                self._start_time = math.inf
        elif isinstance(event, Save) and event.version > self._version:
            self.round_seconds.append(entry.time - self._start_time)
            self._start_time, self._version, self.save_time = math.inf, event.version, entry.time

    def run_round(self):
        """Return False if no version is saved within TIMEOUT_SECONDS."""
        count = len(self.round_seconds)
        return self._simulation.run_until(lambda: len(self.round_seconds) > count, TIMEOUT_SECONDS)


def measure_failover(simulation, log, seed):
    """Return whether the next version met the bound, and a description."""
    usual_seconds, root = statistics.mean(log.round_seconds), log.root
    simulation.run_for(Random(seed).uniform(0.05, 0.8) * min(log.round_seconds))
    placement, death_time = simulation.plan.placement, simulation.time
    simulation.apply_action(SetDeviceRunning(int(placement.device_nodes[root]), root, False))
    seconds = log.save_time - death_time if log.run_round() else math.inf
    starts = [(time, index) for time, index in log.wave_starts if time > death_time]
    detection_seconds = min(starts, default=(death_time,))[0] - death_time
    bound_seconds = detection_seconds + 2 * usual_seconds
    return seconds <= bound_seconds, (
        f"usual round {usual_seconds:.0f} s, detection {detection_seconds:.0f} s, next version "
        f"{seconds:.0f} s, bound {bound_seconds:.0f} s, {len({i for _, i in starts})} roots"
    )


def run_case(arguments, case):
    """Return whether `case` passed, and its line of the report."""
    gc.set_threshold(200_000)
    geometry.LINE_ASPECT_RATIO = arguments.aspect_ratio
    with (
        tempfile.TemporaryDirectory() as directory,
        create_simulation(case, create_fleet(case, Path(directory))) as simulation,
    ):
        log = RoundLog(simulation, case.devices)
        round_count = arguments.rounds if arguments.keep_root else 2
        has_passed = all(log.run_round() for _ in range(round_count))
        if arguments.keep_root or not has_passed:
            has_passed &= max(log.round_seconds, default=0) <= 900
            text = f"rounds of {[round(seconds) for seconds in log.round_seconds]} s"
            text += f", last save at {log.save_time:.0f} s"
        else:
            has_passed, text = measure_failover(simulation, log, case.seed)
    if not (verdict := verify_entries(simulation.entries, assume_complete=True)).passed:
        has_passed, text = False, f"{text}\n{verdict.format_text()}"
    name = f"{case.link_profile}, {case.mesh}, seed {case.seed}"
    return has_passed, f"{name}: {text}{'' if has_passed else ' (MISSED)'}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=2000)
    parser.add_argument("--meshes", nargs="+", default=["regional"])
    parser.add_argument("--aspect-ratio", type=float, default=geometry.LINE_ASPECT_RATIO)
    parser.add_argument(
        "--link-profiles", nargs="+", choices=RADIO_PROFILES, default=RADIO_PROFILES
    )
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--keep-root", action="store_true")
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seeds)
    cases = [
        Case(mesh, arguments.devices, seed, ("restarts", "surveyed"), link_profile=profile)
        for seed, profile, mesh in product(seeds, arguments.link_profiles, arguments.meshes)
    ]
    passed_count = 0
    with ProcessPoolExecutor(arguments.processes, max_tasks_per_child=1) as executor:
        for has_passed, line in executor.map(partial(run_case, arguments), cases):
            passed_count += has_passed
            print(line, flush=True)
    print(f"{passed_count} of {len(cases)} cases passed")


if __name__ == "__main__":
    main()
