"""The similarity graph on supernodes, and Fiedler sweep cuts with their Cheeger bounds."""

from dataclasses import dataclass

import numpy as np

from meshfl.clustering import parameters
from meshfl.clustering.coarsening import Supernodes, compute_squared_distances
from meshfl.clustering.encoding import RESOLUTION, Floats, Indexes

# Keeps the graph connected, so that the Fiedler vector is unique and orders distant components.
_TAIL_WEIGHT = 1e-4
# The lower bound is tight on two supernodes, so it is reduced by the eigensolver's error.
_EIGENVALUE_ERROR = 1e-12


@dataclass(frozen=True, slots=True)
class SweepCut:
    first: Indexes
    second: Indexes
    # Second smallest eigenvalue of the normalized Laplacian.
    eigenvalue: float
    conductance: float

    @property
    def lower_bound(self) -> float:
        """No cut of the part has a lower conductance."""
        return max(0.0, self.eigenvalue - _EIGENVALUE_ERROR) / 2

    @property
    def upper_bound(self) -> float:
        """The sweep finds a cut of at most this conductance."""
        return float(np.sqrt(2 * (self.eigenvalue + _EIGENVALUE_ERROR)))


def build_graph(nodes: Supernodes) -> Floats:
    """Return edge weights under a Gaussian kernel with a local bandwidth per supernode.

    Weights ignore member counts, so a small group has as much volume as its supernodes.
    """
    distances = compute_squared_distances(nodes.centroids, nodes.centroids)
    neighbor_distances = np.sort(distances, axis=1)[:, min(2, len(nodes) - 1)]
    bandwidths = np.sqrt(
        nodes.spreads.sum(axis=1)
        + neighbor_distances / nodes.counts
        + (parameters.MIN_BANDWIDTH * RESOLUTION) ** 2
    )
    scaled = distances / np.outer(bandwidths, bandwidths)
    weights: Floats = np.exp(-scaled / 2) + _TAIL_WEIGHT / (1 + distances / RESOLUTION**2) ** 2
    return weights


def build_mass_graph(nodes: Supernodes, squared_bandwidth: float) -> Floats:
    """Return the contraction of a Cauchy kernel on all device pairs. Its cuts are balanced."""
    distances = compute_squared_distances(nodes.centroids, nodes.centroids)
    kernel = 1 / (1 + distances / squared_bandwidth)
    weights: Floats = kernel * np.outer(nodes.counts, nodes.counts)
    return weights


def find_sweep_cut(graph: Floats, rows: Indexes, sizes: Floats | None = None) -> SweepCut:
    """Return the cut of least conductance along the Fiedler vector of two or more `rows`.

    With `sizes`, by supernode, prefer the cuts that leave a size of at least 1 on each side.
    """
    weights = graph[np.ix_(rows, rows)]
    degrees = weights.sum(axis=1)
    scales = degrees**-0.5
    eigenvalues, eigenvectors = np.linalg.eigh(weights * np.outer(scales, scales))
    order = np.argsort(eigenvectors[:, -2] * scales, kind="stable")
    # Entry k is the weight between the first k + 1 supernodes of `order` and the others.
    cut_weights = np.triu(weights[np.ix_(order, order)].cumsum(axis=0), 1).sum(axis=1)[:-1]
    volumes = degrees[order].cumsum()[:-1]
    conductances = cut_weights / np.minimum(volumes, degrees.sum() - volumes)
    is_uneven = np.zeros(len(conductances), np.bool_)
    if sizes is not None:
        totals = sizes[rows[order]].cumsum()
        is_uneven = np.minimum(totals, totals[-1] - totals)[:-1] < 1
    size = int(np.lexsort((conductances, is_uneven))[0]) + 1
    first, second = sorted((np.sort(rows[order[:size]]), np.sort(rows[order[size:]])), key=min)
    return SweepCut(
        first, second, max(0.0, float(1 - eigenvalues[-2])), float(conductances[size - 1])
    )
