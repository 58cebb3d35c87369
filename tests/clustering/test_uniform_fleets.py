"""One kind of load gets one cluster."""

import pytest

from benchmarks.clustering.cluster_ablation import draw_random_fleet
from benchmarks.clustering.cluster_pipeline import cluster_devices
from meshfl.clustering.encoding import encode_signatures
from meshfl.clustering.partition import decode_partition, plan_partition
from meshfl.learning.signature import compute_signatures
from tests.clustering.point_clouds import draw_groups, draw_points, summarize_fleet


@pytest.mark.parametrize("outlier_count", [1, 2, 3])
def test_devices_that_are_too_few_for_a_cluster_do_not_split_the_others(outlier_count):
    outliers = draw_points(outlier_count, 1)
    outliers[:, 1:12] += 2
    summary = summarize_fleet([*draw_groups(7), *encode_signatures(outliers)])
    assert len(decode_partition(plan_partition(summary, None)).cluster_ids) == 1


SPLIT_XFAIL = pytest.mark.xfail(
    strict=True, reason="a weather zone or a wide spread splits one kind of load"
)


@pytest.mark.parametrize(
    "seed", [3026, *(pytest.param(seed, marks=SPLIT_XFAIL) for seed in (3006, 3060))]
)
def test_a_random_uniform_fleet_gets_one_cluster(seed):
    tree, _, batch = draw_random_fleet(seed)
    assert len(set(cluster_devices(tree, compute_signatures(batch, seed)))) == 1
