"""Rejected changes to the signature and to the order of joins (journal/exact-covariances.md).

    python experiments/grouping_variants.py [--first-seed 3000] [--seeds 150]

The options and the output are those of benchmarks/clustering/cluster_ablation.py.
"""

import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.clustering import cluster_ablation
from meshfl.clustering.agglomeration import join_inseparable_parts
from meshfl.clustering.encoding import BLOCK_SIZES
from meshfl.clustering.separation import measure_separations
from meshfl.clustering.spectral import find_sweep_cut
from meshfl.learning.signature import _build_time_probes, _distill_load_head

# Prior variance of each harmonic of the weekend effect, in units of the load's variance.
EFFECT_VARIANCE = 0.15


def distill_with_linear_shrinkage(statistics):
    """Replace the weekend block's garrote with a Wiener filter, whose noise is Gaussian."""
    profiles, counts, interval_means, *_ = statistics
    probes = _build_time_probes(profiles.shape[-1], BLOCK_SIZES["weekend"])
    day_counts = counts @ probes + 1e-3
    powers = (np.abs(np.fft.rfft(interval_means, norm="ortho")) ** 2).sum(axis=(1, 2))
    factors = np.minimum((1 / day_counts).sum(axis=1), 3) / day_counts.sum(axis=1)
    gains = EFFECT_VARIANCE / (EFFECT_VARIANCE + powers * factors.mean(axis=1, keepdims=True))
    effects = (profiles[:, 1] - profiles[:, 0]) @ probes * (day_counts.min(axis=1) > 0.2)
    return _distill_load_head(statistics) | {"weekend": np.fft.irfft(gains * np.fft.rfft(effects))}


def join_along_recursion(partitioner, rows, hysteresis):
    """Cut down to single vertices, and join the parts of each cut's sides as it returns."""
    if len(rows) == 1:
        return [partitioner._build_part(rows)]
    cut = find_sweep_cut(partitioner._graph, rows)
    parts = join_along_recursion(partitioner, cut.first, hysteresis)
    parts += join_along_recursion(partitioner, cut.second, hysteresis)
    return join_inseparable_parts(parts, partitioner._build_part, measure_separations)


cluster_ablation.ABLATIONS = {
    "product": cluster_ablation.ABLATIONS["product"],
    "linear weekend shrinkage": (
        "learning.signature._distill_load_head",
        distill_with_linear_shrinkage,
    ),
    "lower spectral floor": ("learning.signature._RELATIVE_RIDGE", 0.005),
    "joins along the recursion": (
        "clustering.grouping._Partitioner._split_at_valleys",
        join_along_recursion,
    ),
}

if __name__ == "__main__":
    cluster_ablation.main()
