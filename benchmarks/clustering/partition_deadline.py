"""Show that simple partitioning designs miss the 15-minute deadline, and coarsened cuts meet it.

    python benchmarks/clustering/partition_deadline.py --devices 400000 --link-profile wisun-150

All designs start from a built tree and computed signatures. Times cover the radio only;
benchmarks/radio/fleet_rounds.py simulates the whole bootstrap. Exits 1 if the coarsened cuts fail.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[2]))

from benchmarks.clustering import cluster_pipeline as pipeline
from benchmarks.clustering.cluster_radio import simulate_coarsened_cuts, simulate_exchange
from experiments import distributed_spectral as distributed
from meshfl.clustering.encoding import decode_signatures
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import generate_fleet

DEADLINE_SECONDS = 900
# Norm of the eigenvector's residual, relative to its eigenvalue, that counts as convergence.
MAX_RESIDUAL = 0.1


def run_power_iteration(graph, max_steps):
    """Iterate toward the Fiedler vector. Return the steps taken and the relative residual."""
    operator = distributed.normalize_graph(graph)
    trivial = np.sqrt(graph.sum(axis=1) / graph.sum())
    vector = np.random.default_rng(0).normal(size=len(trivial))
    for step in range(1, max_steps + 1):
        # Deflation and normalization would each need a wave. They are not charged.
        vector -= trivial * (trivial @ vector)
        vector /= np.linalg.norm(vector)
        product = vector - operator @ vector
        residual = np.linalg.norm(product / (vector @ product) - vector)
        if residual <= MAX_RESIDUAL:
            return step, residual
        vector -= 0.9 * product
    return max_steps, residual


def print_outcome(design, is_met, details):
    print(f"{design}: {'meets' if is_met else 'MISSES'} the deadline; {details}", flush=True)


def compare_designs(fleet, profile):
    print("Computing signatures", flush=True)
    signatures = pipeline.compute_fleet_signatures(fleet, fleet.get_train_step_count(0.8))
    seconds = distributed.compute_collection_seconds(len(signatures), profile)
    details = f"its radio alone needs {seconds:,.0f} s"
    print_outcome("All signatures to one device", seconds <= DEADLINE_SECONDS, details)

    step_seconds = simulate_exchange(fleet.links, distributed.VALUE_BYTES, profile)
    graph = distributed.weight_links(fleet, decode_signatures(signatures))
    steps, residual = run_power_iteration(graph, int(DEADLINE_SECONDS / step_seconds))
    details = (
        f"after {steps:,} steps ({steps * step_seconds:,.0f} s) the first Fiedler vector has"
        f" residual {residual:.2f}, and needs {MAX_RESIDUAL}"
    )
    print_outcome("Power iteration on the device graph", residual <= MAX_RESIDUAL, details)

    clusters, _, seconds = simulate_coarsened_cuts(pipeline.build_tree(fleet), signatures, profile)
    score = pipeline.score_clusters(fleet.load_labels(), clusters)
    details = f"{seconds:,.0f} s, {score.cluster_count} clusters, ARI {score.rand_index:.3f}"
    print_outcome("Coarsened cuts", seconds <= DEADLINE_SECONDS, details)
    return seconds <= DEADLINE_SECONDS and score.is_passed


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=400_000)
    parser.add_argument("--link-profile", choices=["wisun-150", "wisun-50"], default="wisun-150")
    options = parser.parse_args()
    with threadpool_limits(1), tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(directory, options.devices)
        sys.exit(not compare_designs(fleet, LINK_PROFILES[options.link_profile]))


if __name__ == "__main__":
    main()
