"""Towns joined by a few bridge devices: forwarding without merging stalls, and meshfl does not.

    python benchmarks/radio/bridge_load.py --devices 20000

Both designs run on one fleet and one radio model. Only meshfl also faces 5% churn per hour.
"""

import argparse
import sys
import tempfile
from pathlib import Path

from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from experiments.tree_model import RADIO_PROFILES, Mesh, RadioNetwork, TreeBuilder
from experiments.unmerged_forwarding import find_bridges, format_bridge_load, simulate_rounds
from meshfl.checker.verify import verify_entries
from meshfl.protocol.settings import FleetSettings
from meshfl.report.progress import ProgressDisplay
from meshfl.simulator.fleet_run import FleetSimulation, choose_worker_count
from meshfl.simulator.plan import SimulationOptions
from meshfl.synthetic.generator import generate_fleet

ROUND_INTERVAL_SECONDS = 900


def report_simple_design(fleet, profile, round_count):
    mesh = Mesh(fleet)
    network = RadioNetwork(mesh.device_count, profile)
    tree = TreeBuilder(mesh).build_tree(mesh.center)
    results = simulate_rounds(network, tree, round_count, ROUND_INTERVAL_SECONDS)
    load = format_bridge_load(network.sent_bytes / round_count, find_bridges(mesh.rows))
    print(f"Forwarding without merging (simulated), a round every {ROUND_INTERVAL_SECONDS} s")
    print(f"  Bytes per device and round: {load}")
    for number, result in enumerate(results, 1):
        print(
            f"  Round {number}: updates collected after {result.duration_seconds:,.0f} s; "
            f"longest radio queue {result.longest_queue_seconds:,.0f} s",
            flush=True,
        )


def report_product(fleet, options, round_count):
    """Return whether the run's history passes the checker."""
    settings = FleetSettings(fleet_id="bridges", round_interval_seconds=0)
    simulation = FleetSimulation(fleet, settings, options)
    with simulation, ProgressDisplay(simulation.observer, round_count) as display:
        simulation.run_rounds(round_count, lambda: display.refresh(simulation.time))
    byte_counts = simulation.observer.get_byte_counts()
    rounds, bridges = simulation.observer.rounds, find_bridges(simulation.plan.placement.rows)
    durations = (f"{done.duration_seconds:.0f} s" for done in rounds)
    queue_seconds = simulation.get_report_fields()["longest_radio_queue_seconds"]
    verdict = verify_entries(simulation.entries, assume_complete=True)
    print("meshfl (simulated), rounds back to back")
    print(f"  Bytes per device and round: {format_bridge_load(byte_counts / len(rounds), bridges)}")
    print(
        f"  Rounds served after {', '.join(durations)}; longest radio queue {queue_seconds:.1f} s"
    )
    print(f"  {verdict.format_text()}")
    return verdict.passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=20_000)
    parser.add_argument("--link-profile", choices=RADIO_PROFILES, default="wisun-150")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--workers", type=int)
    arguments = parser.parse_args()
    threadpool_limits(1)
    options = SimulationOptions(
        arguments.seed,
        RADIO_PROFILES[arguments.link_profile],
        churn_per_hour=0.05,
        worker_count=arguments.workers or choose_worker_count(arguments.devices),
    )
    with tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(directory, arguments.devices, seed=options.seed, scenario="bridges")
        report_simple_design(fleet, options.profile, arguments.rounds)
        sys.exit(0 if report_product(fleet, options, arguments.rounds) else 1)


if __name__ == "__main__":
    main()
