"""Wall and CPU time of the simulator for the bootstrap and the first rounds on radio, with churn.

    python benchmarks/radio/simulator_speed.py --devices 400000

The time covers the placement and the run. The history is verified afterwards.
"""

import argparse
import gc
import os
import sys
import tempfile
from pathlib import Path

from threadpoolctl import threadpool_limits

from meshfl.admin.settings import build_settings
from meshfl.checker.verify import verify_entries
from meshfl.cli.main import GC_THRESHOLD
from meshfl.simulator.fleet_run import FleetSimulation, choose_worker_count
from meshfl.simulator.plan import SimulationOptions
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import generate_fleet


def run_benchmark(arguments, directory):
    fleet = generate_fleet(directory, arguments.devices, seed=arguments.seed)
    settings = build_settings("speed", fleet, {"seed": arguments.seed, "train_fraction": 0.8})
    worker_count = arguments.workers or choose_worker_count(arguments.devices)
    options = SimulationOptions(
        arguments.seed, LINK_PROFILES["wisun-150"], churn_per_hour=0.05, worker_count=worker_count
    )
    start = os.times()
    with FleetSimulation(fleet, settings, options, node_count=arguments.nodes) as simulation:
        for round_number in range(1, arguments.rounds + 1):
            simulation.run_rounds(round_number)
            seconds = os.times().elapsed - start.elapsed
            print(
                f"Round {round_number}: {simulation.time:.1f} virtual seconds in {seconds:.1f} s",
                flush=True,
            )
    end = os.times()
    print(
        f"Wall time: {end.elapsed - start.elapsed:.1f} s on {worker_count} workers; "
        f"CPU time: {sum(end[:4]) - sum(start[:4]):.0f} s, "
        f"of which {sum(end[:2]) - sum(start[:2]):.0f} s in the main process; "
        f"{simulation.get_report_fields()['message_count']:,} messages",
        flush=True,
    )
    verdict = verify_entries(simulation.entries, assume_complete=True)
    print(verdict.format_text())
    return verdict.passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=10_000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--nodes", type=int)
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    threadpool_limits(1)
    gc.set_threshold(GC_THRESHOLD)
    with tempfile.TemporaryDirectory() as directory:
        sys.exit(0 if run_benchmark(arguments, Path(directory)) else 1)


if __name__ == "__main__":
    main()
