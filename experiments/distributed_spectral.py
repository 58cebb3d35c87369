"""Compare coarsened cuts with distributed and central spectral clustering.

    python experiments/distributed_spectral.py --devices 20000 --scenario regional

The distributed design is Chebyshev-filtered subspace iteration. Each device holds one row of the
block. A product with the adjacency matrix is one exchange with its neighbors; an orthonormalization
or a k-means step is one wave that sums a small matrix. Both alternatives are given the true number
of groups, which the coarsened cuts are not. See journal/spectral-partitioning.md.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import numpy as np
import scipy.sparse as sparse
from scipy.sparse.csgraph import shortest_path
from sklearn.cluster import KMeans, spectral_clustering
from sklearn.neighbors import kneighbors_graph
from threadpoolctl import threadpool_limits

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.clustering import cluster_pipeline as pipeline
from benchmarks.clustering import cluster_radio as radio
from meshfl.clustering.encoding import RESOLUTION, SIGNATURE_BYTES, decode_signatures
from meshfl.simulator.profiles import LINK_PROFILES
from meshfl.synthetic.generator import SCENARIOS, generate_fleet

PROFILE = LINK_PROFILES["wisun-150"]
VALUE_BYTES = 4
FILTER_DEGREE = 25
GUARD_VECTORS = 4
OVERLAY_NEIGHBORS = 10


def weight_links(fleet, points):
    """Return the mesh with Gaussian similarity weights. A floor keeps it connected."""
    chunks = np.array_split(fleet.links, 64)
    squares = np.concatenate([((points[c[:, 0]] - points[c[:, 1]]) ** 2).sum(1) for c in chunks])
    return pipeline.build_adjacency(fleet, np.exp(-squares / (2 * RESOLUTION**2)) + 1e-4)


def normalize_graph(graph):
    scales = sparse.diags_array(np.ravel(graph.sum(axis=1)) ** -0.5)
    return (scales @ graph @ scales).tocsr()


def filter_block(operator, block, cutoff):
    """Damp the eigenvalues in [-1, cutoff] with a Chebyshev polynomial of FILTER_DEGREE."""
    center, radius = (cutoff - 1) / 2, (cutoff + 1) / 2
    previous, current = block, (operator @ block - center * block) / radius
    for _ in range(FILTER_DEGREE - 1):
        previous, current = current, 2 * (operator @ current - center * current) / radius - previous
    return current


def iterate_subspace(graph, group_count, pass_counts):
    """Yield the clusters, the exchange count and the wave count after each of `pass_counts`."""
    operator, cutoff = normalize_graph(graph), 0.9
    block = np.random.default_rng(0).normal(size=(graph.shape[0], group_count + GUARD_VECTORS))
    for pass_count in range(1, max(pass_counts) + 1):
        block = filter_block(operator, block, cutoff)
        block = block @ np.linalg.inv(np.linalg.cholesky(block.T @ block)).T
        eigenvalues, rotation = np.linalg.eigh(block.T @ (operator @ block))
        block, cutoff = block @ rotation, min(eigenvalues[0], 0.999)
        if pass_count in pass_counts:
            rows = block[:, -group_count:]
            rows = rows / np.linalg.norm(rows, axis=1, keepdims=True)
            means = KMeans(group_count, n_init=5, random_state=0).fit(rows)
            exchange_count = pass_count * (FILTER_DEGREE + 1)
            yield means.labels_.tolist(), exchange_count, pass_count + means.n_iter_


def compute_collection_seconds(device_count, profile):
    """Return a lower bound on collecting all signatures: the airtime of the root's radio."""
    return radio.create_link(profile)(1, 0, device_count * SIGNATURE_BYTES, 0.0)


def compare_designs(fleet, group_count):
    """Yield each design's name, clusters, mean bytes sent per device and radio seconds."""
    signatures = pipeline.compute_fleet_signatures(fleet, fleet.get_train_step_count(0.8))
    points, tree, count = decode_signatures(signatures), pipeline.build_tree(fleet), len(signatures)
    yield "coarsened cuts", *radio.simulate_coarsened_cuts(tree, signatures, PROFILE)

    row_bytes = (group_count + GUARD_VECTORS) * VALUE_BYTES
    wave_bytes = (group_count + GUARD_VECTORS) * row_bytes
    wave_seconds = radio.simulate_convergecast(tree, [wave_bytes] * count, PROFILE)
    wave_seconds += radio.simulate_broadcast(tree, wave_bytes, PROFILE)
    exchange_bytes = row_bytes * 2 * len(fleet.links) / count
    exchange_seconds = radio.simulate_exchange(fleet.links, row_bytes, PROFILE)

    overlay = kneighbors_graph(points, OVERLAY_NEIGHBORS)
    overlay = overlay.maximum(overlay.T)
    sources = [tree.order[0], *range(0, count, count // 100)]
    hops = shortest_path(pipeline.build_adjacency(fleet), unweighted=True, indices=sources)
    # Optimistic: the overlay is found at no cost, and its routes load all links evenly.
    overlay_factor = (
        overlay[sources].multiply(hops).sum() / len(sources) * row_bytes / exchange_bytes
    )
    designs = [
        ("mesh links", weight_links(fleet, points), (1, 10, 100), 1),
        ("nearest-neighbor overlay", overlay, (1, 3), overlay_factor),
    ]
    for name, graph, pass_counts, factor in designs:
        for clusters, exchanges, waves in iterate_subspace(graph, group_count, pass_counts):
            mean_bytes = exchanges * factor * exchange_bytes + 2 * waves * wave_bytes
            seconds = exchanges * factor * exchange_seconds + waves * wave_seconds
            yield f"Chebyshev, {name}, {exchanges} exchanges", clusters, mean_bytes, seconds

    clusters = spectral_clustering(
        overlay, n_clusters=group_count, eigen_solver="lobpcg", random_state=0
    )
    seconds = compute_collection_seconds(count, PROFILE)
    yield (
        "central spectral clustering",
        clusters.tolist(),
        SIGNATURE_BYTES * hops[0].mean(),
        seconds,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=20_000)
    parser.add_argument("--scenario", choices=SCENARIOS, default="regional")
    options = parser.parse_args()
    with threadpool_limits(1), tempfile.TemporaryDirectory() as directory:
        fleet = generate_fleet(directory, options.devices, scenario=options.scenario)
        labels = fleet.load_labels()
        for name, clusters, mean_bytes, seconds in compare_designs(fleet, len(set(labels))):
            score = pipeline.score_clusters(labels, clusters)
            print(
                f"{name:52} ARI {score.rand_index:.3f}  min recall {score.min_recall:.2f}"
                f"  {mean_bytes / 1000:8.1f} kB per device  {seconds:7.0f} s",
                flush=True,
            )


if __name__ == "__main__":
    main()
