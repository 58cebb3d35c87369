"""The number of clusters in a continuum, from a pilot to a large fleet."""

import numpy as np
import pytest

from benchmarks.clustering.cluster_pipeline import assign_devices
from meshfl.clustering.partition import decode_partition, plan_partition
from tests.clustering.point_clouds import draw_wide_kinds, summarize_fleet


def assert_one_cluster_per_kind(partition, signatures, counts):
    clusters = assign_devices(partition, signatures)
    pairs = set(zip(np.repeat(range(len(counts)), counts), clusters, strict=True))
    assert len(pairs) == len(set(clusters)) == len(counts)


@pytest.mark.parametrize("counts", [(5, 5), (5, 15), (12, 9), (15, 15), (8, 10, 12)])
@pytest.mark.parametrize("seed", range(3))
def test_pilot_separates_wide_kinds(counts, seed):
    signatures = draw_wide_kinds(*counts, seed=seed)
    partition = plan_partition(summarize_fleet(signatures), None)
    assert_one_cluster_per_kind(partition, signatures, counts)
    assert plan_partition(summarize_fleet(signatures), partition) is None


def test_kind_that_joins_a_running_pilot_gets_its_own_cluster():
    signatures = draw_wide_kinds(7, 8)
    first = plan_partition(summarize_fleet(signatures[:7]), None)
    assert decode_partition(first).is_continuum
    second = plan_partition(summarize_fleet(signatures), first)
    assert_one_cluster_per_kind(second, signatures, (7, 8))


@pytest.mark.parametrize("device_count", [400, 1200])
def test_wide_continuum_gets_at_most_8_clusters(device_count):
    summary = summarize_fleet(draw_wide_kinds(device_count))
    partition = plan_partition(summary, None)
    assert 4 <= len(decode_partition(partition).cluster_ids) <= 8
    assert plan_partition(summary, partition) is None
