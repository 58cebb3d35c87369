from collections import Counter
from unittest.mock import patch

import numpy as np
import pytest

from benchmarks.clustering.cluster_pipeline import assign_devices
from meshfl.clustering.encoding import encode_signatures
from meshfl.clustering.partition import plan_partition
from meshfl.rounds.training import choose_peer
from tests.clustering.point_clouds import draw_points, summarize_fleet

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def count_members(points):
    signatures = encode_signatures(points)
    partition = plan_partition(summarize_fleet(signatures), None)
    return sorted(Counter(assign_devices(partition, signatures)).values())


def test_conclusive_bounds_need_no_separation_test():
    points = np.vstack([draw_points(100 + axis, axis, deviation=0.03) for axis in range(3)])
    with patch("meshfl.clustering.grouping.measure_separations", side_effect=AssertionError):
        assert count_members(points) == [100, 101, 102]


def test_parallel_elongated_groups_are_separated():
    points = draw_points(400, 0, deviation=0.02)
    points[:, 1] += np.random.default_rng(0).uniform(-2, 2, 400)
    points[:150, 2] += 1.5
    assert count_members(points) == [150, 250]


def test_identical_signatures_form_one_cluster():
    assert count_members(draw_points(300, 0, deviation=0)) == [300]


@pytest.mark.parametrize(
    ("weights", "expected_share"), [({7: 0.9, 3: 0.1}, 0.9), ({7: 0.0, 3: 0.0}, 0.5)]
)
def test_similarity_weights_choose_the_gossip_peer(weights, expected_share):
    share = np.mean([choose_peer(weights, seed) == 7 for seed in range(1000)])
    assert share == pytest.approx(expected_share, abs=0.05)
